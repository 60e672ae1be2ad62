"""`timeout` and `memory` measure a task's own code, and only that code can fail it."""

import os
import signal

import pytest

from tessel.node.stopwatch import Sample, Stopwatch
from tests.promises.snippets import HEADER, run
from tests.support.scripts import write_files


def test_loading_and_storing_are_not_the_tasks(cluster, tmp_path):
    body = """
        def load():
            time.sleep(1.5)
            return Heavy()

        class Heavy:
            def __reduce__(self):
                if os.getpid() != SCRIPT:
                    held = b"x" * 100_000_000
                    time.sleep(1.5)
                return load, ()

        SCRIPT = os.getpid()

        @task(timeout=1, memory="50MB")
        def make():
            return Heavy()

        @task(timeout=1, memory="50MB")
        def name(value):
            return type(value).__name__

        print(tessel.sync(name(make())))
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.stdout == "Heavy\n", str(outcome)


@pytest.mark.parametrize(
    ("step", "state", "ran", "held", "charged"),
    [
        (0.5, "S", 0.0, 0.0, 5.0),
        (0.5, "R", 0.5, 0.0, 5.0),
        (0.5, "R", 0.125, 0.375, 1.25),
        (0.5, "R", 0.0, 0.0, 0.0),
        (0.5, "T", 0.0, 0.0, 0.0),
        (60.0, "S", 0.0, 0.0, 5.0),
    ],
    ids=["asleep", "computing", "crowded", "starved", "stopped", "node-paused"],
)
def test_what_the_stopwatch_charges(step, state, ran, held, charged):
    watch = Stopwatch(timeout=10)
    for look in range(11):
        watch.look(Sample(look * step, state, 1 + look * ran, look * held))
    assert watch.seconds == charged


HELD = """
import signal
from pathlib import Path

@task(timeout=1 if sys.argv[2] == "stop" else None)
def held(signals, stops):
    if not os.listdir(signals):
        Path(signals, str(os.getpid())).touch()
        if stops:
            os.kill(os.getpid(), signal.SIGSTOP)
        time.sleep(600)
    return "again"

print(tessel.sync(held(tessel.untracked(sys.argv[1]), sys.argv[2] == "stop")))
"""


@pytest.mark.parametrize("how", ["interrupt", "stop"])
def test_a_signal_to_its_worker_is_not_the_tasks_error(cluster, tmp_path, how):
    (signals := tmp_path / "signals").mkdir()
    write_files(tmp_path / "work", {"script.py": HEADER + HELD})
    with cluster.runner.start(tmp_path / "work", args=[signals, how]) as script:
        script.wait_for(lambda: os.listdir(signals), "the task")
        if how == "interrupt":
            os.kill(int(os.listdir(signals)[0]), signal.SIGINT)
        outcome = script.finish()
    assert outcome.stdout == "again\n", str(outcome)


def test_a_tasks_own_interrupt_is_an_exception(cluster, tmp_path):
    body = """
        import signal

        @task
        def interrupted():
            try:
                signal.raise_signal(signal.SIGINT)
            except KeyboardInterrupt:
                return "caught"

        print(tessel.sync(interrupted()))
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.stdout == "caught\n", str(outcome)


def test_an_accumulators_log_is_not_the_tasks_memory(cluster, tmp_path):
    body = """
        @task(memory="40MB")
        def add(total: Accumulate[np.ndarray]):
            for number in range(50):
                total += np.full(250_000, number)
            time.sleep(0.5)

        add(total := np.zeros(250_000, int))
        print(tessel.sync(total)[0])
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.stdout == "1225\n", str(outcome)
