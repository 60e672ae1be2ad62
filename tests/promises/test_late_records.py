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
        return os.urandom(2**20)

    @tessel.task
    def mark(value, signals):
        Path(signals, "read").touch()
        while not Path(signals, "end").exists():
            time.sleep(0.02)
        return value[:8]

    value = draw(tessel.untracked(sys.argv[1]))
    start = mark(value, sys.argv[1])
    print(tessel.sync(start) == tessel.sync(value)[:8])
"""
HOLDING_MASTER = """
    import asyncio, sys
    from pathlib import Path

    if "tessel.master" in sys.orig_argv:
        from tessel.core.ledger import read_batches
        from tessel.net.head_client import HeadClient

        async def append(client, job, index, entry, premise, send=HeadClient.append):
            signals = Path(__file__).parents[1]
            while next(read_batches([entry])).units and not Path(signals, "end").exists():
                Path(signals, "formed").touch()
                await asyncio.sleep(0.02)
            return await send(client, job, index, entry, premise)

        HeadClient.append = append
"""


def test_a_batch_formed_before_its_holders_were_lost_is_refused(testbed):
    runner = Runner((*TESSEL, "run", "--cluster", str(testbed.cluster)))
    work, signals, [head] = testbed.folder / "work", testbed.folder, testbed.heads
    write_files(work, {"script.py": SCRIPT})
    write_files(signals, {"site/sitecustomize.py": HOLDING_MASTER})
    with runner.start(work, args=[signals], env={"PYTHONPATH": str(signals / "site")}) as script:
        script.wait_for(Path(signals, "formed").exists, "the first task's batch")
        script.wait_for(Path(signals, "read").exists, "the second task")
        head.kill()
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
