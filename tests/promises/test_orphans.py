"""Tasks of every sort outlast their master's pause, start once, and have their effects once."""

import contextlib
import ctypes
import json
import os
import signal
import socket
from functools import partial

import psutil
import pytest

from tests.promises.jobs import TESSEL
from tests.promises.testbed import is_alive, send
from tests.support.commands import wait_until
from tests.support.scripts import ORACLE, Runner, assert_same, write_files

SCRIPT = """
    import os, sys, time
    from pathlib import Path
    import numpy as np
    import tessel
    from tessel import Accumulate, ReadFile, ReadWrite, ReadWriteFile, WriteFile, task

    signals = Path(tessel.untracked(sys.argv[1]))

    def work(name):
        if hasattr(tessel, "__path__"):
            (signals / f"worker-{os.getpid()}").touch()
        with open(signals / "starts", "a") as starts:
            starts.write(name + "\\n")
        print(name, "begins")
        time.sleep(0.6)  # Nodes do not keep track of a shorter one once it has ended.
        while not (signals / "go").exists():
            time.sleep(0.02)
        print(name, "ends")
        print(name, "has ended", file=sys.stderr, flush=True)

    @task
    def prelude():
        time.sleep(0.5)

    @task
    def field(_):
        work("field")
        return np.arange(300_000.0)

    @task
    def step(state: ReadWrite[np.ndarray], number):
        if number == 20:
            work("chain")
        state += number

    @task
    def model(forcing: ReadFile, restart: ReadWriteFile, history: WriteFile):
        work("model")
        Path(history).write_bytes(Path(forcing).read_bytes() * 300_000)
        with open(restart, "a") as file:
            file.write("one more leg\\n")

    @task
    def post(raw: WriteFile):
        work("scratch")
        Path(raw).write_text("raw")

    @task
    def size(raw: ReadFile):
        return len(Path(raw).read_text())

    @task
    def names_its_own_files():
        text = Path("forcing").read_text()
        work("undeclared")
        Path("own").write_text(text)
        with open("log", "a") as log:
            log.write("once\\n")

    @task
    def add(total: Accumulate[np.ndarray]):
        work("accumulate")
        total += 0.1

    state, total = np.zeros(1000), np.zeros(3)
    for number in range(40):
        step(state, number)
    model("forcing", "restart", "history")
    post(raw := tessel.scratch("raw"))
    names_its_own_files()
    add(total)
    shifted = field(prelude()) + np.ones(300_000)  # A unit whose second call reads a blob.
    shifted, state, total, length = tessel.sync([shifted, state, total, size(raw)])
    print(shifted.sum(), state.sum(), total, length)
"""
FILES = {"script.py": SCRIPT, "forcing": "forcing\n", "restart": "a leg\n", "log": "before\n"}
NAMES = ["accumulate", "chain", "field", "model", "scratch", "undeclared"]
PIDFD_OPEN, PIDFD_GETFD = 434, 438


class Job:
    def __init__(self, testbed):
        self._testbed, self.signals = testbed, testbed.folder / "signals"
        self._folder = testbed.folder / "work"
        self.signals.mkdir()
        (self.signals / "go").touch()
        write_files(self._folder, FILES)
        self._expected = ORACLE.run(self._folder, args=[self.signals])
        self._folder.rename(testbed.folder / "expected")
        write_files(self._folder, FILES)
        (self.signals / "go").unlink()
        (self.signals / "starts").write_text("")

    def start(self):
        runner = Runner((*TESSEL, "run", "--cluster", str(self._testbed.cluster)))
        return runner.start(self._folder, args=[self.signals])

    @contextlib.contextmanager
    def under_way(self):
        """Yield a run whose tasks have all started, with its script's and its master's process."""
        with self.start() as run:
            run.wait_for(lambda: len(self._starts()) == len(NAMES), "the tasks to start")
            script = psutil.Process(run.pid)
            yield run, [script, *script.children()]

    def let_tasks_end(self):
        (self.signals / "go").touch()
        wait_until(lambda: not self._busy_cores(), "the tasks to end")

    def check(self, run):
        outcome = run.finish()
        assert_same(self._expected, outcome)
        assert sorted(self._starts()) == NAMES, outcome.stderr
        assert all(outcome.stderr.count(f"{name} has ended") == 1 for name in NAMES), outcome.stderr

    def _starts(self):
        return (self.signals / "starts").read_text().split()

    def _busy_cores(self):
        nodes = json.loads(self._testbed.command("status", "--json").stdout)["nodes"]
        return sum(node["busy_cores"] for node in nodes)


@pytest.fixture
def job(testbed):
    return Job(testbed)


def test_the_next_run_ends_the_old_tasks_and_runs_its_own(job):
    with job.under_way() as (_, processes):
        old = [psutil.Process(int(path.name[7:])) for path in job.signals.glob("worker-*")]
        assert len(old) == len(NAMES)
        send(processes[::-1], signal.SIGKILL)
    with job.start() as run:
        run.wait_for(lambda: len(job._starts()) == 2 * len(NAMES), "the tasks to start again")
        wait_until(lambda: not any(map(is_alive, old)), "the old tasks to end")
        job.let_tasks_end()
        assert_same(job._expected, run.finish())


SETTING = """
    import subprocess, sys, time
    from pathlib import Path
    import tessel

    @tessel.task
    def ask(signals):
        answer = subprocess.check_output("echo $SETTING", shell=True, text=True)
        Path(signals, answer.strip()).touch()
        while not Path(signals, "go").exists():
            time.sleep(0.02)
        return answer

    print(tessel.sync(ask(tessel.untracked(sys.argv[1]))), end="")
"""


def test_nothing_is_taken_from_another_environment_though_the_ledger_is_empty(testbed):
    folder, signals = testbed.folder / "work", testbed.folder / "signals"
    write_files(folder, {"script.py": SETTING})
    signals.mkdir()
    runner = Runner((*TESSEL, "run", "--cluster", str(testbed.cluster)))
    with runner.start(folder, args=[signals], env={"SETTING": "old"}) as run:
        run.wait_for((signals / "old").exists, "the task to start")
    (signals / "go").touch()
    assert runner.run(folder, args=[signals], env={"SETTING": "new"}).stdout == "new\n"


def test_a_paused_master_takes_what_had_ended_before_the_nodes_missed_it(job):
    with job.under_way() as (run, processes):
        send(processes, signal.SIGSTOP)
        job.let_tasks_end()
        lines = processes[1].net_connections
        wait_until(lambda: all(one.status != "ESTABLISHED" for one in lines()), "all to hang up")
        send(processes, signal.SIGCONT)
        job.check(run)


def lose_what_is_unread(process):
    """Empty its connections, as when a break takes what was on its way."""
    call = ctypes.CDLL(None).syscall
    handle = call(PIDFD_OPEN, process.pid, 0)
    for line in process.net_connections():
        if (copy := call(PIDFD_GETFD, handle, line.fd, 0)) < 0:
            pytest.skip("another process's sockets are out of reach")
        with socket.socket(fileno=copy) as sock, contextlib.suppress(OSError):
            while sock.recv(2**20, socket.MSG_DONTWAIT):
                pass
    os.close(handle)


def test_standard_error_that_was_lost_on_its_way_is_sent_again(job):
    with job.under_way() as (run, processes):
        send(processes, signal.SIGSTOP)
        job.let_tasks_end()
        lines = processes[1].net_connections
        wait_until(lambda: all(one.status != "ESTABLISHED" for one in lines()), "all to hang up")
        lose_what_is_unread(processes[1])
        send(processes, signal.SIGCONT)
        job.check(run)


PRIVATE = """
    import os, sys, time
    from pathlib import Path
    import tessel

    gate, rows = sys.argv[1], tessel.untracked(sys.argv[2])

    @tessel.task
    def model(name, forcing: tessel.ReadFile, history: tessel.WriteFile):
        first = Path("setting").read_text() if name == "reads first" else ""
        began = time.time()
        time.sleep(4)  # A shorter one would not be worth passing on.
        os.write(2, b"under way\\n")
        while not os.path.exists(gate):
            time.sleep(0.05)
        if name == "has an effect":
            with open(rows, "a") as file:
                file.write("row\\n")
        print(name, first, Path("setting").read_text() if name == "reads last" else "")
        found = os.stat(forcing).st_mtime_ns if "time" in name else Path(forcing).read_text()
        Path(history).write_text(str(found))
        return began

    Path("setting").write_text(Path(sys.argv[3]).read_text())
    Path("forcing").write_text("forcing")
    started = time.time()
    names = "private", "reads first", "reads last", "has an effect", "reads a time"
    began = tessel.sync([model(name, "forcing", f"{name}.out") for name in names])
    tessel.barrier()
    assert Path("private.out").stat().st_mtime >= Path("setting").stat().st_mtime
    assert Path("reads a time.out").read_text() == str(os.stat("forcing").st_mtime_ns)
    print([name for name, when in zip(names, began) if when < started])
"""


@pytest.mark.parametrize("with_master", [False, True])
def test_the_next_run_takes_over_only_what_cannot_have_met_it(testbed, gate, with_master):
    folder, rows, source = (testbed.folder / name for name in ("work", "rows", "source"))
    write_files(folder, {"script.py": PRIVATE})
    runner = Runner((*TESSEL, "run", "--cluster", str(testbed.cluster)))
    source.write_text("old")
    (library := testbed.folder / "library").mkdir()
    start = partial(
        runner.start, folder, args=[gate, rows, source], env={"PYTHONPATH": str(library)}
    )
    with start() as run:
        run.wait_for(lambda: run.stderr.count("under way") == 5, "the tasks to start")
        script = psutil.Process(run.pid)
        (master,) = (each for each in script.children() if "tessel.master" in each.cmdline())
        send([master, script] if with_master else [script], signal.SIGKILL)
        wait_until(lambda: not is_alive(master), "the master to end")
    source.write_text("new")
    with start() as run:
        run.wait_for(lambda: "carrying on with" in run.stderr, "an adoption")
        gate.touch()
        outcome = run.finish()
    lines = "private  ", "reads first new ", "reads last  new", "has an effect  ", "reads a time  "
    assert outcome.stdout.splitlines() == [*lines, "['private']"], outcome.stderr
    assert rows.read_text() == "row\n" and (folder / "private.out").read_text() == "forcing"


def test_cancel_ends_the_tasks_that_a_killed_script_has_left(testbed, gate):
    folder, source = testbed.folder / "work", testbed.folder / "source"
    write_files(folder, {"script.py": PRIVATE})
    source.touch()

    def busy_cores():
        nodes = json.loads(testbed.command("status", "--json").stdout)["nodes"]
        return sum(node["busy_cores"] for node in nodes)

    runner = Runner((*TESSEL, "run", "--cluster", str(testbed.cluster)))
    with runner.start(folder, args=[gate, testbed.folder / "rows", source]) as run:
        run.wait_for(lambda: run.stderr.count("under way") == 5, "the tasks to start")
        os.kill(run.pid, signal.SIGKILL)
        wait_until(lambda: busy_cores() == 4, "the one that has read a file to end")
    assert testbed.command("cancel", "script.py").returncode == 0
    wait_until(lambda: not busy_cores(), "the others to end")
