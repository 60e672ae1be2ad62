"""Real scripts whose calls a scout has made first: what is adopted, and how it is counted."""

import json

import pytest

from tessel.intercept.preload import loaded
from tests.support.scripts import SCRIPT, assert_same, run_with_oracle, write_files

pytestmark = pytest.mark.skipif(
    loaded().tessel_jail_landlock_version() < 3, reason="the kernel has no Landlock"
)
TURNS = 40
AHEAD = {"TESSEL_AHEAD": "1", "TESSEL_AHEAD_FORCED": "patient"}
# The script waits only so long for a forced scout, so a thread's call first waits for the workers.
START = f"""
import os, threading
from pathlib import Path
import tessel
from tessel import ReadFile, WriteFile, task

@task
def warm():
    pass

thread = threading.Thread(target=lambda: tessel.sync(warm()))
thread.start()
thread.join()
TURNS = {TURNS}
"""
NUMBERS = """
@task
def square(x):
    if x % 3 == 0:
        print("in the task", x)
    return x * x / 7

for i in range(TURNS):
    print(i, square(i))
"""
FILES = """
@task
def model(namelist: ReadFile, out: WriteFile):
    out.write_text(namelist.read_text() * 2000)

times = []
for i in range(TURNS):
    namelist, out = Path(f"in{i}.nml"), Path(f"out{i}.txt")
    namelist.write_text(f"n = {i:5}")
    model(namelist, out)
    print(i, len(out.read_text()))
    times += namelist.stat().st_mtime_ns, out.stat().st_mtime_ns
print(times == sorted(times))
"""
EQUAL_CALLS = """
@task
def begin():
    return [0]

@task
def step(state, x):
    return [*state, x]

for i in range(TURNS // 2):
    print(step(begin(), i))
"""
# Only a scout has a process group of its own, so from here on it guesses wrongly.
ASTRAY = """
@task
def square(x):
    return x * x

group = os.getpgrp()
for i in range(TURNS):
    print(i, square(i + (i % 7 == 6 and os.getpgrp() != group)))
"""


def run(cluster, tmp_path, text, **how):
    expected, actual = run_with_oracle(cluster.runner, tmp_path, {SCRIPT: START + text}, **how)
    assert_same(expected, actual)
    return actual.report


@pytest.mark.parametrize("text", [NUMBERS, FILES, ASTRAY], ids=["numbers", "files", "astray"])
def test_promised_results_are_the_line_by_line_ones(cluster, tmp_path, text):
    report = run(cluster, tmp_path, text, env=AHEAD)
    assert report["ahead: adopted"] >= report["ahead: promised"] > 0
    assert report["executed"] == TURNS + 1


def test_equal_calls_each_adopt_an_attempt_of_their_own(cluster, tmp_path):
    report = run(cluster, tmp_path, EQUAL_CALLS, env=AHEAD)
    assert report["ahead: renamed"] > 0 and report["executed"] == TURNS + 1


def test_a_trace_tells_attempts_from_calls(cluster, tmp_path):
    report = run(cluster, tmp_path, NUMBERS, env=AHEAD, options=["--trace", tmp_path / "trace"])
    events = json.loads((tmp_path / "trace").read_text())
    events = events["traceEvents"] if isinstance(events, dict) else events
    sorts = [event["cat"] for event in events if event["name"] == "square"]
    assert sorts.count("task,ahead") >= report["ahead: adopted"] > 0
    assert sorts.count("task") == TURNS - report["ahead: adopted"]


def test_a_later_run_reuses_what_was_adopted(cluster, tmp_path):
    first = run(cluster, tmp_path, EQUAL_CALLS, env=AHEAD, options=["--reuse"])
    write_files(folder := tmp_path / "work", {SCRIPT: START + EQUAL_CALLS})
    second = cluster.runner.run(folder, env=AHEAD, options=["--reuse"])
    assert first["ahead: adopted"] and second.status == 0, second
    assert (second.report["executed"], second.report["skipped"]) == (0, TURNS + 1)


KILLED = """
@task
def begin():
    pass

@task
def look():
    return Path("tool").read_text(), os.access("tool", os.X_OK)

group = os.getpgrp()
begin()
is_scout = os.getpgrp() != group
if not (is_scout or os.path.exists("../again")):
    os.kill(os.getpid(), 9)
Path("tool").write_text("text")
os.chmod("tool", {} if is_scout else 0o644)
print(look())
"""


@pytest.mark.parametrize(("mode", "executed"), [(0o644, 0), (0o755, 1)])
def test_a_resume_checks_the_mode_of_a_file_that_a_scout_gave(cluster, tmp_path, mode, executed):
    write_files(folder := tmp_path / "work", {SCRIPT: START + KILLED.format(mode)})
    assert cluster.runner.run(folder, env=AHEAD).status != 0
    (tmp_path / "again").touch()
    resumed = cluster.runner.run(folder, env={"TESSEL_AHEAD": "0"})
    assert resumed.stdout == "('text', False)\n", resumed
    assert resumed.report["executed"] == executed
