"""A job that arrives while tasks that never end have every core. Nothing depends on speed."""

import contextlib

from tests.support.clusters import running_cluster
from tests.support.commands import wait_until
from tests.support.scripts import write_files

NODES = 8

SITTER = """
    import sys, time
    from pathlib import Path
    import psutil, tessel

    @tessel.task
    def sit(board, number):
        mark = Path(board, f"{psutil.Process().parent().ppid()}.{number}")
        mark.touch()
        while mark.exists():
            time.sleep(0.05)

    tessel.untracked(sys.argv[1])
    tessel.sync([sit(sys.argv[1], number) for number in range(int(sys.argv[2]))])
"""

LATECOMER = """
    import tessel

    @tessel.task
    def double(number):
        return 2 * number

    print(sum(tessel.sync([double(number) for number in range(3)])))
"""


def test_a_latecomer_finds_the_one_core_that_comes_free(tmp_path):
    board = tmp_path / "board"
    board.mkdir()
    write_files(tmp_path / "first", {"script.py": SITTER})
    write_files(tmp_path / "late", {"script.py": LATECOMER})
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(running_cluster(tmp_path / "cluster", NODES, 1))
        start = cluster.runner.start
        first = stack.enter_context(start(tmp_path / "first", args=[board, NODES]))
        wait_until(lambda: len(list(board.iterdir())) == NODES, "every core to be taken")
        max(board.iterdir()).unlink()
        with start(tmp_path / "late", env={"LOGNAME": "bo"}) as late:
            assert late.finish().stdout == "6\n"
        for mark in list(board.iterdir()):
            mark.unlink()
        assert first.finish().status == 0
