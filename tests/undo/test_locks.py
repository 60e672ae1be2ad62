"""Runs of one job take turns, with locks or without."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from tessel.undo import tidying
from tessel.undo.jobs import locked
from tests.undo.test_strangers import PAUSE, ROW

#: As on Lustre, if it is mounted without `flock`.
NO_LOCKS = """
import errno, fcntl
from tessel.undo import watcher
refusal = "def refuse(*args): raise OSError(errno.ENOSYS, 'no locks')\\nfcntl.flock = refuse\\n"
exec(refusal)
watcher._MAIN = f"import errno, fcntl\\n{refusal}{watcher._MAIN}"
"""


def test_a_run_that_ends_cannot_take_the_store_from_one_that_starts(tmp_path):
    store, inside = str(tmp_path / ".tessel-undo-0/job"), []

    def come_and_go():
        for _ in range(60):
            with locked(store):
                inside.append(1)
                time.sleep(0)
                assert inside == [1]
                inside.pop()
            tidying.remove_if_unused(store)

    with ThreadPoolExecutor(3) as pool:
        for run in [pool.submit(come_and_go) for _ in range(3)]:
            run.result()
    assert not list(tmp_path.glob("*/*"))


def test_a_live_run_is_ended_and_undone_where_there_are_no_locks(project):
    project.flags = ["--setup", NO_LOCKS]
    project.write(ROW.format("job") + f"if not run.is_resumed: {PAUSE}", rows="old\n")
    with project.start() as first:
        first.stdout.readline()
        first.send_signal(signal.SIGSTOP)
        project.run()
        assert first.wait() == -signal.SIGKILL
    assert project.read("rows") == "old\njob\n"
    assert project.is_tidy()
