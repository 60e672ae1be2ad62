"""Stories in which a drawn program fails or is stopped, and is run until it ends."""

import contextlib
import signal
from types import SimpleNamespace

import psutil

from tests.promises.faults.desks import any_desk, shared_desk
from tests.promises.faults.members import bounce
from tests.promises.faults.turn import fault
from tests.promises.studies import Study
from tests.promises.testbed import await_recovery, send
from tests.support.cases import STARTS_AGAIN, as_advised
from tests.support.scripts import write_files

CALLS = 150
MOVES = """objects chain accumulate look pending_values pending_paths run_directory rows folders
    undeclared own_writes with_options""".split()  # noqa: SIM905
EMBEDDED_MOVES = ["gpus", "teams"]  # The testbed has no GPU, and no node is ever idle.
MESH = """
_grid = None
def grid(step):
    global _grid
    if _grid is None:
        _grid = [step * i for i in range(4)]
    return sum(_grid)
"""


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


@fault(2, "testbed")
def harm_telling_trial(turn):
    """The trial has to find that calls depend on what others left in a library."""
    study, run = _harm_trial(turn, "depends")
    if run["status"]:  # A node that was lost cannot vouch that the run may start again.
        run["harm"] = "the verdict"
        study.desk.env |= as_advised(SimpleNamespace(**run))
        study.start()
        study.end()


@fault(2, "testbed")
def harm_idle_trial(turn):
    """The calls depend on nothing, and so must stay on the nodes."""
    _, run = _harm_trial(turn, "independent")
    assert STARTS_AGAIN not in run["stderr"], run["stderr"]


def _harm_trial(turn, kind):
    """Kill the worker of a trial, or kill or pause its node. Return the study and that run."""
    nodes, name, found = turn.testbed.nodes, f"trial {turn.random.randrange(10**9)}", []
    turn.claim("disks", *nodes)
    desk = shared_desk(turn, "tried.py", [name, kind])
    write_files(desk.root, {"site-packages/mesh.py": MESH})
    study = turn.enter_context(Study(desk, turn.load.history, turn.name, "fixed"))
    study.fail_from(0)
    study.start()

    def is_tried():
        for node in nodes:
            for process in node.family():
                with contextlib.suppress(psutil.NoSuchProcess):
                    found.extend([(node, process)] * (process.name() == name))
        return found or not study.running

    await_recovery(is_tried, f"a trial of {study.record['name']}")
    for node, worker in found[:1]:
        match turn.pick(["kill worker", "kill node", "pause node"]):
            case "kill worker":
                turn.strike(worker.pid)
                send([worker], signal.SIGKILL)
            case "kill node":
                bounce(turn, [node])
            case "pause node":
                turn.strike(node.name)
                turn.pause(node.family())
    (desk.root / "harmed").touch()
    run = study.end()
    assert found, f"no trial was seen: {run['stderr']}"
    return study, run
