"""Progress in a batch log, and on a terminal, which an emulator stands in for."""

import contextlib
import fcntl
import os
import re
import select
import signal
import struct
import subprocess
import termios

import pyte
import pytest

from tests.support.clusters import running_cluster
from tests.support.commands import TESSEL, wait_until
from tests.support.scripts import EMBEDDED, PYTHON, write_files

ROWS, COLUMNS = 12, 100
SCRIPT = """
    import os, subprocess, sys, time
    import tessel
    from tessel import Accumulate, task

    def await_file(name):
        while not os.path.exists(tessel.untracked(name)):
            time.sleep(0.02)

    @task
    def held(folder):
        await_file(os.path.join(folder, "release"))

    @task
    def add(total: Accumulate[list], number):
        print("task", number)
        total.append(number)

    @task
    def bad():
        raise ValueError("no \\x1b[2J good")

    total = []
    for number in range(3):
        add(total, number)
    tessel.sync(total)
"""
# However busy the machine is, the run always seems one second old.
STOPPED_CLOCK = """
    import types
    from tessel.script.printing import progress

    progress.time = types.SimpleNamespace(perf_counter=lambda: 1.0)
    progress.Progress._started = property(lambda _: 0.0, lambda *_: None)
"""
ONE_HELD = SCRIPT + "    held(os.getcwd())\n"


def test_a_batch_log_gets_plain_lines_failures_as_they_happen_and_a_summary(tmp_path):
    write_files(tmp_path, {"script.py": ONE_HELD + "    bad()\n"})
    with PYTHON.start(tmp_path) as running:
        # The failure comes later in the program than a task that is still running.
        running.wait_for(lambda: "raised ValueError: no" in running.stderr, "the failure")
        state = "3/5 done, 1 failed, 1 running, 0 waiting"
        running.wait_for(lambda: state in running.stderr, "a line of progress")
        assert "script.py:27" in running.stderr
        assert "\x1b" not in running.stderr
        (tmp_path / "release").touch()
        outcome = running.finish()
    assert outcome.stdout == "task 0\ntask 1\ntask 2\n"
    assert re.search(
        r"4 of 5 tasks done, 1 failed, in .*% of ideal speed on 4 slots", outcome.stderr
    )


def test_an_interrupted_run_says_how_to_resume_and_the_next_counts_its_tasks(tmp_path):
    write_files(tmp_path, {"script.py": ONE_HELD + "    tessel.barrier()\n"})
    with EMBEDDED.start(tmp_path) as running:
        running.wait_for(lambda: "3/4 done" in running.stderr, "a line of progress")
        running.interrupt()
        stderr = running.finish().stderr
    assert "the same command resumes the job" in stderr
    assert "threading.py" not in stderr
    (tmp_path / "release").touch()
    report = EMBEDDED.run(tmp_path).report
    assert (report["skipped"], report["executed"]) == (3, 1)


def test_a_full_window_is_shown(tmp_path):
    write_files(tmp_path, {"script.py": SCRIPT + "    [held(os.getcwd()) for _ in range(999)]\n"})
    with EMBEDDED.start(tmp_path, options=["--window", "10kB"]) as running:
        running.wait_for(lambda: "window full, 4 running" in running.stderr, "the window")


def test_a_script_is_quiet_if_it_is_short_or_told_to_be(tmp_path):
    write_files(tmp_path, {"script.py": STOPPED_CLOCK + SCRIPT})
    assert EMBEDDED.run(tmp_path).stderr == ""
    write_files(tmp_path, {"script.py": ONE_HELD})
    with (
        EMBEDDED.start(tmp_path, args=["1"], options=["--quiet"]) as by_option,
        PYTHON.start(tmp_path, args=["2"], env={"TESSEL_PROGRESS": "Off"}) as by_variable,
    ):
        wait_until(lambda: by_option.stdout and by_variable.stdout, "both to start")
        with PYTHON.start(tmp_path) as loud:
            loud.wait_for(lambda: "3/4 done" in loud.stderr, "a later run's progress")
        (tmp_path / "release").touch()
        assert by_option.finish().stderr == by_variable.finish().stderr == ""


def test_a_script_says_that_it_waits_for_a_cluster_which_is_down(tmp_path):
    write_files(tmp_path, {"script.py": SCRIPT})
    with running_cluster(tmp_path / "cluster") as cluster:
        cluster.down()
        with cluster.runner.start(tmp_path) as running:
            running.wait_for(lambda: "waiting for the cluster" in running.stderr, "the notice")


def test_an_unknown_style_is_refused(tmp_path):
    write_files(tmp_path, {"script.py": SCRIPT})
    outcome = PYTHON.run(tmp_path, env={"TESSEL_PROGRESS": "loud"})
    assert outcome.status == 1
    assert outcome.stderr == "tessel: TESSEL_PROGRESS must be auto, plain or off, not 'loud'\n"


class Terminal:
    def __init__(self, descriptor):
        self.screen = pyte.HistoryScreen(COLUMNS, ROWS, history=1000)
        self._stream, self._descriptor = pyte.ByteStream(self.screen), descriptor
        self._poll = select.poll()
        self._poll.register(descriptor, select.POLLIN)

    def lines(self):
        """All that has been shown, with what has scrolled away."""
        while self._poll.poll(0):
            self._stream.feed(os.read(self._descriptor, 65536))
        gone = ("".join(row[x].data for x in range(COLUMNS)) for row in self.screen.history.top)
        return [line.rstrip() for line in (*gone, *self.screen.display)]

    def scrolls_whole(self):
        self.lines()
        return self.screen.margins in (None, (0, ROWS - 1))


@contextlib.contextmanager
def on_terminal(folder):
    ours, theirs = os.openpty()
    fcntl.ioctl(theirs, termios.TIOCSWINSZ, struct.pack("4H", ROWS, COLUMNS, 0, 0))
    streams = dict.fromkeys(("stdin", "stdout", "stderr"), theirs)
    env = os.environ | {"TERM": "xterm"}
    with subprocess.Popen([TESSEL, "run", "script.py"], cwd=folder, env=env, **streams) as process:
        try:
            yield Terminal(ours), process
        finally:
            process.kill()
            os.close(ours)
            os.close(theirs)


def test_the_live_line_garbles_nothing(tmp_path):
    ending = """
    await_file("release")
    for number in range(3, 23):
        print("half", end=" ", flush=True)
        time.sleep(0.06)
        print("a line")
        add(total, number)
    subprocess.run(["echo", "child"])
    print("error", file=sys.stderr)
    """
    write_files(tmp_path, {"script.py": SCRIPT + ending})
    with on_terminal(tmp_path) as (terminal, process):
        wait_until(lambda: terminal.lines()[-1].startswith("tessel: 3/3 done"), "the live line")
        (tmp_path / "release").touch()
        wait_until(lambda: terminal.lines() and process.poll() is not None, "the end")
        lines = terminal.lines()
        assert terminal.scrolls_whole()
    expected = ["task 0", "task 1", "task 2"]
    expected += [line for number in range(3, 23) for line in ("half a line", f"task {number}")]
    assert lines[:45] == [*expected, "child", "error"]
    assert lines[45].startswith("tessel: 23 of 23 tasks done in ")
    assert not any("running" in line for line in lines)


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM])
def test_a_killed_script_gives_the_terminal_back(tmp_path, number):
    write_files(tmp_path, {"script.py": ONE_HELD})
    with on_terminal(tmp_path) as (terminal, process):
        wait_until(lambda: "1 running" in terminal.lines()[-1], "the live line")
        assert not terminal.scrolls_whole()
        process.send_signal(number)
        wait_until(lambda: terminal.scrolls_whole() and not terminal.lines()[-1], "a whole screen")


READS_TOO_EARLY = """
    import os, time
    import tessel

    tessel.untracked("release")

    @tessel.task
    def make(name):
        while not os.path.exists("release"):
            time.sleep(0.02)
        with open(name[::-1], "w") as file:
            file.write("made")

    @tessel.task
    def load(name):
        return open(name[::-1]).read()

    make("atad")
    print(tessel.sync(load("atad")))
    time.sleep(0.5)
"""


def test_a_failure_that_is_run_again_is_not_told(tmp_path):
    write_files(tmp_path, {"script.py": READS_TOO_EARLY})
    with PYTHON.start(tmp_path) as running:
        running.wait_for(lambda: "1 running" in running.stderr, "a line of progress")
        (tmp_path / "release").touch()
        outcome = running.finish()
    assert (outcome.status, outcome.stdout) == (0, "made\n"), str(outcome)
    assert "Error" not in outcome.stderr


def test_an_error_in_a_part_of_a_sum_is_not_named_before_the_earliest_is_known(tmp_path):
    sums = """
    import numpy as np

    def checked():
        return np.errstate(all="raise")

    @task
    def strict(total: Accumulate[np.ndarray], row, terms):
        for term in terms:
            with checked():
                total[row] += np.full(50_000, term)

    total = np.zeros((2, 50_000))
    for number in range(400):
        if number == 50:
            strict(total, 1, [1e308] * 2)
        strict(total, 0, [np.inf, -np.inf] if number == 60 else [1.0])
    await_file("release")
    """
    write_files(tmp_path, {"script.py": SCRIPT + sums})
    with EMBEDDED.start(tmp_path) as running:
        running.wait_for(lambda: "tessel.replay_rows" in running.stderr, "the failure")
        (tmp_path / "release").touch()
        stderr = running.finish().stderr
    assert "overflow" in stderr and "invalid" not in stderr
