"""A task's failure ends the run. The script has run ahead, and its later changes go back."""

import gzip

import pytest

from tests.support.scripts import PYTHON, SCRIPT, run_with_oracle, write_files

START = """
import atexit, contextlib, gzip, os, sys, time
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

@tessel.task
def add_row(path: tessel.ReadWriteFile, text):
    append(path, text)

@tessel.task
def add_file(folder: tessel.ReadWriteDir, name):
    append(f"{folder}/{name}", name)

@tessel.task
def count(total: tessel.Accumulate[list]):
    total.append(1)

def let_it_fail():
    Path(GATE).touch()
"""
FILES = {"table": "head\n", "inputs/a": "1", "inputs/b": "2", "state": "0000"}
LIBRARY = """
import contextlib
from pathlib import Path

@contextlib.contextmanager
def marking(path, is_wanted):
    try:
        yield
    finally:
        if is_wanted:
            Path(path).touch()

def once(function, member):
    with marking("marker", member):
        function()

def each(function):
    for member in range(3):
        try:
            function(member)
        finally:
            if member:
                Path("marker").touch()

def members():
    for member in range(2):
        with marking("marker", member):
            yield member
"""
FILES["site-packages/library.py"] = LIBRARY
FILES["site-packages/library-1.dist-info/RECORD"] = "library.py,,"
RESET = """
Path(GATE).unlink(missing_ok=True)
sys.path.append(os.path.abspath("site-packages"))
import library
"""
CASES = {
    "a-later-calls-error-was-caught": """
atexit.register(append, "table", "at the exit")
model(True, "log")
append("table", "between")
let_it_fail()
try:
    model(True, "later log")
except FloatingPointError:
    append("table", "in the handler")
Path("done").touch()
""",
    "a-later-task-replaced-the-scripts-file": """
append("readings", "42")
model(True, "log")
append("readings", "!")
for name in "readings", "table", "readings":
    add_row(name, "later")
    tessel.sync(name)
let_it_fail()
""",
    "earlier-outputs-were-only-on-disk-in-later-ones": """
for year in "0123":
    add_row("table", year)
    add_file("inputs", year)
    add_row("inputs/a", year)
    model(year == "1", "log")
tessel.sync(["table", "inputs"])
let_it_fail()
""",
    "a-later-file-was-synced-with-an-earlier-folder": """
add_file("inputs", "c")
model(True, "log")
add_row("inputs/a", "later")
tessel.sync("inputs")
let_it_fail()
""",
    "tasks-follow-the-exception": """
result, total = model(True, "log"), []
os.remove("inputs/b")
count(total)
let_it_fail()
try:
    tessel.sync(result)
finally:
    tessel.barrier()
""",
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
    "rows in an open file": """
with open("report", "w") as report, open("table", "a") as table, open("state", "r+b") as state:
    for member in range(6):
        print(member, "é" * 3000, file=report)
        model(member == 3, f"log{member}")
        print(member, file=table, flush=member % 2)
        state.write(b"x")
os.rename("report", "final")
let_it_fail()
""",
    "a file that is never closed": """
report = open("report", "w")
atexit.register(lambda: report.write("exited\\n"))
for member in range(4):
    report.write(f"{member}\\n")
    model(member == 1, f"log{member}")
late = open("state", "w")
late.write("after")
let_it_fail()
""",
    "a file that is opened for each call": """
for member in range(4):
    with open("progress", "w") as progress:
        progress.write(f"began {member}")
        model(member == 1, f"log{member}")
        progress.write(" and ended")
let_it_fail()
""",
    "files that the exception closes": """
with open("report", "w") as report:
    report.write("heading\\n")
    results = [model(member == 2, f"log{member}") for member in range(4)]
    with gzip.open("rows.gz", "wt") as rows, open("table", "a") as table:
        let_it_fail()
        for result in results:
            for file in report, rows, table:
                print(tessel.sync(result), file=file)
""",
    "a library's file, with no line ahead": """
let_it_fail()
with gzip.GzipFile("rows.gz", "w", mtime=0) as rows:
    try:
        model(True, "log")
    except FloatingPointError:
        rows.write(b"failed")
        raise
""",
    "the clean-up of each call": """
for member in range(4):
    try:
        model(member == 1, f"log{member}")
        append("table", f"{member} went well\\n")
    finally:
        append("table", f"{member} ended\\n")
        Path("state").write_text(f"{member} ended")
let_it_fail()
""",
    "clean-up only in a later turn": """
for member in range(3):
    try:
        if member < 2:
            model(member == 0, f"log{member}")
    finally:
        if member:
            Path(f"marker{member}").touch()
let_it_fail()
""",
    "clean-up of one turn's calls": """
def run(group):
    with library.marking(f"marker{group}", group):
        for member in range(2):
            with contextlib.nullcontext():
                model((group, member) == (1, 0), f"log{group}{member}")
        with contextlib.nullcontext():
            pass

def outer(number):
    with library.marking(f"outer{number}", number):
        for group in range(3):
            run(group + 3 * number)

outer(0), outer(1)
let_it_fail()
""",
    "a generator's clean-up in a later turn": """
def members():
    try:
        for member in range(4):
            try:
                yield member
            finally:
                with contextlib.nullcontext():
                    if member:
                        Path(f"marker{member}").touch()
    finally:
        Path("ended").touch()

for member in members():
    model(member == 1, f"log{member}")
let_it_fail()
""",
    "a library's clean-up in a later call": """
for member in range(3):
    library.once(lambda: [model(member == 0, f"log{member}")].clear(), member)
let_it_fail()
""",
    "a library's clean-up in a later turn": """
let_it_fail()
library.each(lambda member: [model(member == 0, f"log{member}")].clear())
""",
    "clean-up that begins after the call": """
model(True, "log")
try:
    append("table", "after\\n")
finally:
    os.remove("inputs/a")
let_it_fail()
""",
    "a manager's lines that an exception passes": """
@contextlib.contextmanager
def marked():
    yield
    Path("done").touch()

def members():
    Path("lock").touch()
    try:
        yield from range(3)
    finally:
        os.remove("lock")

with marked():
    for member in members():
        model(member == 1, f"log{member}")
let_it_fail()
""",
}


@pytest.mark.parametrize("case", CASES)
def test_the_files_are_those_of_the_line_by_line_run(case, cluster, tmp_path):
    files = FILES | {SCRIPT: START + RESET + CASES[case]}
    expected, actual = run_with_oracle(cluster.runner, tmp_path, files)
    assert "blew up" in expected.stderr and "blew up" in actual.stderr, str(actual)
    assert actual.files == expected.files
    assert "may hold" not in actual.stderr
    assert {path.stat().st_nlink for path in tmp_path.glob("**/inputs/*")} == {1}


def test_files_that_were_open_before_the_import_go_back(tmp_path):
    early = 'rows, table = open("rows", "w"), open("table", "a")\nrows.write("heading")\n'
    lines = """
for member in range(4):
    print(member, file=rows)
    print(member, file=table, flush=True)
    model(member == 1, f"log{member}")
let_it_fail()
"""
    files = FILES | {SCRIPT: early + START + RESET + lines}
    expected, actual = run_with_oracle(PYTHON, tmp_path, files)
    assert "blew up" in actual.stderr and "may hold" not in actual.stderr, str(actual)
    assert actual.files == expected.files


def test_a_librarys_file_that_was_open_before_the_import_is_named(tmp_path):
    early = 'import gzip\nrows = gzip.open("rows.gz", "wt")\n'
    lines = 'model(True, "log")\nrows.write("after")\nlet_it_fail()\n'
    write_files(work := tmp_path / "work", {SCRIPT: early + START + lines})
    assert "rows.gz may hold" in PYTHON.run(work).stderr


def test_the_clean_up_of_a_librarys_generator_is_named(cluster, tmp_path):
    lines = "for member in library.members():\n    model(member == 0, 'log')\nlet_it_fail()\n"
    write_files(work := tmp_path / "work", FILES | {SCRIPT: START + RESET + lines})
    assert "marker may hold" in cluster.runner.run(work).stderr


@pytest.mark.parametrize("use", ["pass", "tessel.sync(result)"])
def test_a_librarys_open_file_stays_whole_and_is_named(use, cluster, tmp_path):
    lines = f"""
with gzip.open("rows.gz", "wt") as rows:
    result = model(True, "log")
    rows.write("after")
    let_it_fail()
    {use}
"""
    write_files(work := tmp_path / "work", {SCRIPT: START + lines})
    assert "rows.gz may hold what the script wrote after" in cluster.runner.run(work).stderr
    assert gzip.decompress((work / "rows.gz").read_bytes()) == b"after"


def test_so_does_a_file_with_two_handles(cluster, tmp_path):
    lines = """
with open("table", "a") as one, open("table", "a") as other:
    one.write("1"), other.write("2")
    model(True, "log")
let_it_fail()
"""
    write_files(work := tmp_path / "work", {SCRIPT: START + lines})
    assert "table may hold" in cluster.runner.run(work).stderr
    assert (work / "table").read_text() == "21"
