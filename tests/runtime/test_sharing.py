"""Several users' scripts on one cluster. Tasks wait for files, so nothing depends on speed."""

import contextlib

from tests.support.clusters import running_cluster
from tests.support.commands import wait_until
from tests.support.scripts import write_files

NODES, SLOTS = 12, 2

# Each task shows that it is running, and on which node, until the next round is called.
GREEDY = """
    import os, sys, time
    from pathlib import Path
    import psutil, tessel

    @tessel.task(cores=int(sys.argv[2]))
    def hold(board, user, number):
        began = Path(board, "round").read_text()
        mark = Path(board, f"{user}.{psutil.Process().parent().ppid()}.{os.getpid()}")
        mark.touch()
        while began != "end" and Path(board, "round").read_text() == began:
            time.sleep(0.02)
        mark.unlink()
        return number

    tessel.untracked(sys.argv[1])
    print(sum(tessel.sync([hold(sys.argv[1], os.environ["LOGNAME"], n) for n in range(5000)])))
"""


class Board:
    def __init__(self, folder):
        self.folder, self.rounds = folder, 0
        folder.mkdir()
        self.call("0")

    def call(self, name):
        (self.folder / "next").write_text(name)
        (self.folder / "next").replace(self.folder / "round")

    def nodes_of(self, user):
        """One entry for each of the user's running tasks."""
        return [mark.name.split(".")[1] for mark in self.folder.glob(f"{user}.*")]

    def turn_over_until(self, condition, what):
        def look():
            with contextlib.suppress(AssertionError):
                return wait_until(condition, what, timeout=1)
            self.rounds += 1
            self.call(str(self.rounds))

        wait_until(look, what)


def test_users_get_equal_shares_and_wide_tasks_get_nodes_of_their_own(tmp_path):
    board = Board(tmp_path / "board")
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(running_cluster(tmp_path / "cluster", NODES, SLOTS))

        def start(user, job, cores=1):
            write_files(tmp_path / job, {"script.py": GREEDY})
            how = {"args": [board.folder, cores], "env": {"LOGNAME": user}}
            return stack.enter_context(cluster.runner.start(tmp_path / job, **how))

        def running(*users):
            return [len(board.nodes_of(user)) for user in users]

        def all_share():
            wide, narrow = board.nodes_of("cy"), board.nodes_of("ada") + board.nodes_of("bo")
            return len(wide) == 4 and running("ada", "bo") == [8, 8] and not {*wide} & {*narrow}

        scripts = [start("ada", "first"), start("ada", "second")]
        board.turn_over_until(lambda: running("ada") == [24], "one user to fill the cluster")
        scripts.append(start("bo", "third"))
        board.turn_over_until(lambda: running("ada", "bo") == [12, 12], "two equal shares")
        wide = start("cy", "fourth", cores=SLOTS)
        board.turn_over_until(all_share, "three equal shares")
        wide.kill()
        board.turn_over_until(lambda: running("ada", "bo") == [12, 12], "its cores to be used")
        board.call("end")
        assert [script.finish().stdout for script in scripts] == [f"{sum(range(5000))}\n"] * 3
