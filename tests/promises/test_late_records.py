"""A master that wakes with a batch in its hand cannot record what has been lost meanwhile."""

import shutil
import signal
from pathlib import Path

import psutil

from tests.promises.jobs import TESSEL
from tests.promises.testbed import send
from tests.support.scripts import Runner, write_files

SCRIPT = """
    import os, sys, time
    from pathlib import Path
    import tessel

    @tessel.task
    def draw(signals):
        Path(signals, "running").touch()
        while not Path(signals, "go").exists():
            time.sleep(0.02)
        return os.urandom(2**20)

    @tessel.task
    def mark(value, signals):
        time.sleep(0.5)  # For the input to be stored, and its batch formed.
        Path(signals, "stored").touch()
        while not Path(signals, "end").exists():
            time.sleep(0.02)
        return value[:8]

    value = draw(tessel.untracked(sys.argv[1]))
    start = mark(value, sys.argv[1])
    print(tessel.sync(start) == tessel.sync(value)[:8])
"""


def test_a_batch_formed_before_its_holders_were_lost_is_refused(testbed):
    runner = Runner((*TESSEL, "run", "--cluster", str(testbed.cluster)))
    work, signals, [head] = testbed.folder / "work", testbed.folder, testbed.heads
    write_files(work, {"script.py": SCRIPT})
    with runner.start(work, args=[signals]) as script:
        script.wait_for(Path(signals, "running").exists, "the first task")
        head.kill()  # So that the batch stays in the master's hand.
        Path(signals, "go").touch()
        script.wait_for(Path(signals, "stored").exists, "the second task")
        master = psutil.Process(script.pid).children()
        send(master, signal.SIGSTOP)
        head.start()
        for node in testbed.nodes:
            node.kill()
            shutil.rmtree(node.disk)
            node.start()
        testbed.await_ready(testbed.members)
        Path(signals, "end").touch()
        send(master, signal.SIGCONT)
        outcome = script.finish()
    assert (outcome.status, outcome.stdout) == (0, "True\n"), str(outcome)
    assert "runs again" not in outcome.stderr
