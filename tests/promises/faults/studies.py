"""Stories in which a drawn program fails or is stopped, and is run until it ends."""

import signal

from tests.promises.faults.desks import any_desk
from tests.promises.faults.turn import fault
from tests.promises.studies import Study

CALLS = 150
MOVES = """objects chain accumulate look pending_values pending_paths run_directory rows folders
    undeclared own_writes with_options""".split()  # noqa: SIM905
EMBEDDED_MOVES = ["gpus", "teams"]  # The testbed has no GPU, and no node is ever idle.


def _draw(turn, nonces):
    desk = any_desk(turn, "study.py")
    moves = turn.random.sample(MOVES + EMBEDDED_MOVES * (not desk.cluster), 6)
    desk.args = [str(turn.random.randrange(10**6)), str(CALLS), "updates", "libraries", *moves]
    desk.env |= {"TESSEL_SLOTS": "4", "CUDA_VISIBLE_DEVICES": "0,1", "PYTHONUNBUFFERED": "1"}
    study = turn.enter_context(Study(desk, turn.load.history, turn.name, nonces))
    turn.strike(study.record["name"])
    return study


@fault(3, "testbed")
def fail_study(turn):
    """Its tasks are repeatable, or the files from before the failure could not be made again."""
    study = _draw(turn, "fixed")
    for call in turn.random.randrange(CALLS // 2, CALLS), 0:
        study.fail_from(call)
        study.start()
        study.end()


@fault(3, "testbed")
def stop_study(turn):
    """Between its runs come dry runs, a new name for its folder, and comments."""
    study, draw = _draw(turn, "random"), turn.random
    options = ["--reuse"] * (not study.desk.cluster and draw.random() < 0.5)
    study.fail_from(0)
    for share in sorted(draw.uniform(0.05, 0.85) for _ in range(draw.randint(1, 3))):
        study.start(*options)
        study.reach_share(share)
        study.stop(how := turn.pick([signal.SIGKILL, signal.SIGINT, signal.SIGTERM]))
        if how == signal.SIGINT:
            study.start(*options, "--dry-run")
            study.end()
        if draw.random() < 0.25:
            study.folder = study.folder.rename(f"{study.folder}x")
        if draw.random() < 0.3:
            study.desk.edit("import contextlib\n", "# A remark.\nimport contextlib\n")
    study.start(*options)
    study.end()
