"""The script's signal handlers never find Tessel in the middle of a step."""

import signal

import pytest

from tests.support.scripts import SCRIPT, write_files

START = """
import os, signal, sys, time, tessel
from pathlib import Path

STARTED, GO = (Path(tessel.untracked(name)) for name in ("started", "go"))

@tessel.task
def step(state: tessel.ReadWrite[dict], log: tessel.ReadWriteFile, waits=False):
    while waits and not GO.exists():
        STARTED.touch()
        time.sleep(0.01)
    state["year"] += 1
    Path(log).write_text(str(state["year"]))

state = {"year": 0}
Path("log").write_text("0")
"""


def run(cluster, folder, lines):
    write_files(folder, {SCRIPT: START + lines})
    return cluster.runner.run(folder)


def test_a_handler_uses_what_calls_write_wherever_it_comes(cluster, tmp_path):
    lines = """
def report(*_):
    seen.append(state["year"])
    assert Path("log").read_text() == str(seen[-1])

def send(frame, event, _):
    global left
    if event in ("call", "c_return") and (left := left - 1) == 0:
        sys.setprofile(None)
        sys.call_tracing(signal.raise_signal, (signal.SIGALRM,))

signal.signal(signal.SIGALRM, report)
assert signal.getsignal(signal.SIGALRM) is report
seen = []
for left in range(1, 61):
    step(state, "log")
    sys.setprofile(send)
    step(state, "log")
    tessel.sync([state, "log"])
print(len(seen), state, Path("log").read_text())
"""
    outcome = run(cluster, tmp_path, lines)
    assert outcome.stdout == "60 {'year': 120} 120\n", str(outcome)


@pytest.mark.parametrize(
    "wait", ["tessel.sync(state)", "tessel.sync('log')", "for _ in range(20_000): idle(state)"]
)
def test_a_handler_runs_while_the_script_waits(wait, cluster, tmp_path):
    lines = f"""
def go_on(*_):
    GO.touch()
    print(state["year"], Path("log").read_text())
    step(state, "log")
    if "idle" in {wait!r}:
        sys.exit(99)

signal.signal(signal.SIGUSR1, go_on)
idle = tessel.task(lambda state: None)
step(state, "log", waits=True)
{wait}
print(state["year"], Path("log").read_text())
"""
    write_files(tmp_path, {SCRIPT: START + lines})
    with cluster.runner.start(tmp_path, options=["--window", "1MB"]) as running:
        running.wait_for((tmp_path / "started").exists, "the task")
        running.process.send_signal(signal.SIGUSR1)
        outcome = running.finish()
    expected = (99, "1 1\n") if "idle" in wait else (0, "1 1\n2 2\n")
    assert (outcome.status, outcome.stdout) == expected, str(outcome)


def test_a_handlers_exit_is_not_lost_in_a_fork(cluster, tmp_path):
    lines = """
def load(script):
    if os.getpid() == script:
        signal.raise_signal(signal.SIGTERM)
    return 0

class Field:
    def __reduce__(self):
        return load, (SCRIPT,)

SCRIPT = os.getpid()
signal.signal(signal.SIGTERM, lambda *_: sys.exit(print("handled") or 99))

@tessel.task
def fill(state: tessel.ReadWrite[dict]):
    state["field"] = Field()

fill(state)
os.fork() or os.kill(os.getpid(), 9)
time.sleep(60)
"""
    outcome = run(cluster, tmp_path, lines)
    assert (outcome.status, outcome.stdout) == (99, "handled\n"), str(outcome)


def test_a_timers_handler_loses_no_update(cluster, tmp_path):
    lines = """
@tessel.task
def count(state: tessel.ReadWrite[dict]):
    state["year"] += 1

def report(*_):
    state["year"]
    signal.setitimer(signal.ITIMER_REAL, pause)

pause = 0.005
signal.signal(signal.SIGALRM, report)
report()
for _ in range(5000):
    count(state)
signal.setitimer(signal.ITIMER_REAL, pause := 0)
print(state)
"""
    outcome = run(cluster, tmp_path, lines)
    assert outcome.stdout == "{'year': 5000}\n", str(outcome)
