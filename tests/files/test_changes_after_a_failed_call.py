"""A task's failure ends the run. The script has run ahead, and its later changes go back."""

import pytest

from tests.support.scripts import SCRIPT, run_with_oracle

START = """
import atexit, contextlib, os, time
from pathlib import Path
import tessel

GATE = tessel.untracked("../gate")

@tessel.task
def model(fails: bool, log: tessel.WriteFile):
    Path(log).write_text("began")
    while fails and hasattr(tessel, "__path__") and not os.path.exists(GATE):
        time.sleep(0.01)
    if fails:
        raise FloatingPointError("the model blew up")

def append(path, text):
    with open(path, "a") as file:
        file.write(text)

def let_it_fail():
    Path(GATE).touch()
"""
FILES = {"table": "head\n", "inputs/a": "1", "inputs/b": "2", "state": "0000"}
CASES = {
    "rows": """
for member in range(4):
    model(member == 2, f"log{member}")
    append("table", f"{member}\\n")
    append("new", f"{member}\\n")
let_it_fail()
""",
    "names": """
os.mkdir("before")
model(True, "log")
os.rename("inputs/a", "before/a")
os.remove("inputs/b")
os.makedirs("after/deep")
os.symlink("state", "link")
os.chmod("table", 0o600)
let_it_fail()
""",
    "rewrites": """
for member in range(4):
    Path("progress").write_text(f"at {member}")
    model(member == 1, f"log{member}")
    with open("state", "r+") as state:
        state.seek(member)
        state.write("x")
let_it_fail()
""",
    "a later task's synced file": """
model(True, "log")
model(False, "later")
print(end=Path("later").read_text()[:0])
let_it_fail()
""",
    "a sync, and a handler": """
try:
    result = model(True, "log")
    append("table", "submitted\\n")
    let_it_fail()
    tessel.sync(result)
finally:
    append("ends", "cleaned up\\n")
""",
    "clean-up that ran early": """
@contextlib.contextmanager
def claimed():
    Path("claim").touch()
    try:
        yield
    finally:
        os.remove("claim")

atexit.register(append, "ends", "exited\\n")
Path("lock").touch()
try:
    with claimed():
        model(True, "log")
finally:
    os.remove("lock")
    let_it_fail()
append("table", "after\\n")
""",
    "a file that is open at the call": """
with open("report", "w") as report:
    report.write("heading\\n")
    model(True, "log")
append("table", "after\\n")
let_it_fail()
""",
}


@pytest.mark.parametrize("case", CASES)
def test_the_files_are_those_of_the_line_by_line_run(case, cluster, tmp_path):
    files = FILES | {SCRIPT: START + "Path(GATE).unlink(missing_ok=True)\n" + CASES[case]}
    expected, actual = run_with_oracle(cluster.runner, tmp_path, files)
    assert "blew up" in expected.stderr and "blew up" in actual.stderr, str(actual)
    assert actual.files == expected.files
