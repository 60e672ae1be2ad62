"""A job's tasks run on one kind of processor, in all of its runs."""

import contextlib
import os
import signal
import sys

import pytest

from tests.support.clusters import running_cluster
from tests.support.commands import Command, wait_until
from tests.support.scripts import SCRIPT, write_files

ODD_NODE = """
from tessel.cli import main
from tessel.system import processor
kind = processor.kind()
processor.kind = lambda: kind + " sve3"
main()
"""
ENSEMBLE = """
    import os, sys, time
    import psutil, tessel
    board = tessel.untracked(sys.argv[1])

    @tessel.task
    def kind(member):
        while member == 39 and not os.path.exists(f"{board}/go"):
            time.sleep(0.01)
        time.sleep(0.02)
        return "odd" if "odd" in psutil.Process().parent().parent().cmdline() else "usual"

    first = tessel.sync([kind(member) for member in range(20)])
    rest = [kind(member) for member in range(20, 40)]
    open(f"{board}/half", "w").close()
    print(*{*first, *tessel.sync(rest)})
"""
WARNING = "differ in sve3, so floats may differ in their last digits"


class Pool:
    """Two nodes of one core each, with the script's kind of processor."""

    def __init__(self, folder, stack):
        self._folder, self._stack = folder, stack
        self.cluster = stack.enter_context(running_cluster(folder / "cluster", 2, 1))
        write_files(folder / "job", {SCRIPT: ENSEMBLE})
        self._board = folder / "board"
        self._board.mkdir()

    def add_odd_node(self, slots):
        words = "node", "--cluster", self.cluster.folder, "--name", "odd", "--slots", slots
        node = self._stack.enter_context(Command([sys.executable, "-c", ODD_NODE, *words]))
        node.wait_for(lambda: "odd" in self.nodes(), "the node joins")

    def nodes(self):
        return {each["name"]: each for each in self.cluster.status()["nodes"] if each["alive"]}

    def kill_odd_node(self):
        os.kill(self.nodes()["odd"]["pid"], signal.SIGKILL)
        wait_until(lambda: "odd" not in self.nodes(), "the node to be missed")

    def start(self, env=None):
        running = self.cluster.runner.start(self._folder / "job", args=[self._board], env=env)
        return self._stack.enter_context(running)

    def run_half(self):
        running = self.start()
        running.wait_for((self._board / "half").exists, "half of the tasks are done")
        return running

    def finish(self, running):
        (self._board / "go").touch()
        return running.finish()


@pytest.fixture
def pool(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Pool(tmp_path, stack)


def test_a_job_takes_the_scripts_kind_and_refuses_others_by_name(pool):
    pool.add_odd_node(4)
    run = pool.finish(pool.start())
    assert run.stdout == "usual\n", run
    assert "node odd cannot run this job's tasks" in run.stderr and WARNING not in run.stderr


def test_neither_a_new_node_nor_a_resume_changes_the_kind(pool):
    running = pool.run_half()
    pool.add_odd_node(5)
    running.wait_for(lambda: "node odd cannot run" in running.stderr, "the node is refused")
    running.kill()
    run = pool.finish(pool.start())
    assert run.stdout == "usual\n" and "node odd cannot run" in run.stderr, run


def test_a_job_takes_a_much_larger_kind_and_outlasts_its_loss(pool):
    pool.add_odd_node(5)
    running = pool.run_half()
    pool.kill_odd_node()
    usual = ", ".join(sorted(pool.nodes()))
    pool.add_odd_node(1)
    run = pool.finish(running)
    assert run.stdout == "odd\n", run
    assert WARNING in run.stderr and f"nodes {usual} cannot run" in run.stderr


def test_a_resume_without_its_kind_stops_unless_it_may_mix(pool):
    pool.add_odd_node(5)
    pool.run_half().kill()
    pool.kill_odd_node()
    run = pool.finish(pool.start())
    assert run.status and not run.stdout and "TESSEL_IGNORE_ENV=processor" in run.stderr, run
    run = pool.finish(pool.start({"TESSEL_IGNORE_ENV": "processor"}))
    assert sorted(run.stdout.split()) == ["odd", "usual"], run


def test_a_kind_that_cannot_be_reached_is_given_up(pool):
    pool.add_odd_node(5)
    os.kill(pool.nodes()["odd"]["pid"], signal.SIGSTOP)
    assert pool.finish(pool.start()).stdout == "usual\n"
