"""A signal's exception, which the script catches, leaves its files watched and no lock held."""

from tests.support.scripts import SCRIPT, write_files

SOURCE = """
import contextlib, os, signal, threading, tessel
from tessel.intercept.observer import paused
from tessel.paths.hooks import unwatched
from tessel.system.conditions import Condition

def interrupt(*_):
    raise TimeoutError

@tessel.task
def write(path: tessel.WriteFile):
    with open(path, "w") as file:
        file.write("new")

signal.signal(signal.SIGALRM, interrupt)
locks = threading.RLock(), Condition()
for manager in [unwatched, paused(), threading.Lock(), *locks] * 200:
    with contextlib.suppress(TimeoutError):
        signal.setitimer(signal.ITIMER_REAL, 1e-4)
        for _ in iter(int, 1):
            with manager:
                pass
    assert not getattr(manager, 'locked', bool)()
assert not any(lock._is_owned() for lock in locks)
write("result")
with open("rows", "a") as rows:
    print(unwatched.depth, open("result").read(), file=rows)
assert not os.path.exists("../stop")
"""


def test_signals_in_tessels_own_blocks(cluster, tmp_path):
    files = {SCRIPT: SOURCE, "result": "old", "../stop": ""}
    write_files(work := tmp_path / "work", files)
    assert "AssertionError" in cluster.runner.run(work).stderr
    (tmp_path / "stop").unlink()
    outcome = cluster.runner.run(work)
    assert (outcome.status, (work / "rows").read_text()) == (0, "0 new\n"), str(outcome)
