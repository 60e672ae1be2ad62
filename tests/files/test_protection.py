"""A file that the user has protected against writing."""

import os
import sys

import pytest

from tests.support.scripts import SCRIPT, Runner, write_files

#: Root may write any file, unless it gives up that right.
ORDINARY = ("setpriv", "--bounding-set=-dac_override") if os.geteuid() == 0 else ()
SOURCE = """
import os
from tessel import WriteFile, task

@task
def overwrite(path: WriteFile):
    open(path, "w").write("new")

@task
def replace(path: WriteFile):
    open(path + ".part", "w").write("new")
    os.replace(path + ".part", path)

for name in "kept", "replaced":
    os.chmod(name, 0o444)
replace("replaced")
try:
    overwrite("kept")
except PermissionError as error:
    print(error)
print(open("kept").read(), open("replaced").read(), os.access("replaced", os.W_OK))
"""


def test_a_task_meets_the_protection_as_it_would_line_by_line(tmp_path):
    write_files(tmp_path, {SCRIPT: SOURCE, "kept": "old", "replaced": "old"})
    outcome = Runner((*ORDINARY, sys.executable)).run(tmp_path)
    assert outcome.stdout == "[Errno 13] Permission denied: 'kept'\nold new True\n", str(outcome)


FOLDERS = """
import os
from pathlib import Path
from tessel import barrier, task

@task
def run(folder):
    os.mkdir(folder)
    Path(folder, "history").write_text("output")
    os.chmod(folder, 0o555)
    return folder

@task
def add(folder, mode):
    os.chmod(folder, 0o755)
    Path(folder, "notes").write_text("more")
    os.chmod(folder, mode)

run("kept")
add(run("again"), 0o555)
add(run("opened"), 0o755)
barrier()
for name in "kept", "again", "opened":
    print(os.access(name, os.W_OK), len(os.listdir(name)))
"""


def test_a_task_protects_a_folder_that_it_has_made(tmp_path):
    write_files(tmp_path, {SCRIPT: FOLDERS})
    outcome = Runner((*ORDINARY, sys.executable)).run(tmp_path)
    assert outcome.stdout == "False 1\nFalse 2\nTrue 2\n", str(outcome)


HOLDERS = """
import os
from pathlib import Path
from tessel import WriteFile, barrier, task

@task
def run(history: WriteFile, restart: WriteFile):
    history.parent.mkdir()
    history.write_text("history"), restart.write_text("restart")
    history.parent.chmod(0o555)

for folder in map(Path, ("kept", "opened")):
    run(folder / "history", folder / "restart")
barrier()
os.chmod("opened", 0o755)
Path("opened/notes").write_text("more")
assert os.path.exists("../go")
for name in "kept", "opened":
    print(os.access(name, os.W_OK), len(os.listdir(name)))
"""


@pytest.mark.parametrize("stops", [False, True])
def test_a_task_protects_the_folder_that_it_made_for_its_outputs(tmp_path, stops):
    write_files(work := tmp_path / "work", {SCRIPT: HOLDERS})
    runner = Runner((*ORDINARY, sys.executable))
    if stops:
        assert "AssertionError" in runner.run(work).stderr
    (tmp_path / "go").touch()
    outcome = runner.run(work)
    assert outcome.stdout == "False 2\nTrue 3\n", str(outcome)


def test_a_task_protects_the_scripts_folder_around_its_outputs(tmp_path):
    source = HOLDERS.replace("history.parent.mkdir()", "pass")
    write_files(work := tmp_path / "work", {SCRIPT: source, "kept/restart": "old", "../go": ""})
    (work / "opened").mkdir()
    outcome = Runner((*ORDINARY, sys.executable)).run(work)
    assert outcome.stdout == "False 2\nTrue 3\n", str(outcome)
    assert outcome.files["kept/restart"][1] == b"restart"


UNREADABLE = """
import os, time, tessel

@tessel.task
def check(gate):
    limit = time.monotonic() + 2  # If all is well, the script waits for this call.
    while not os.path.exists(gate) and time.monotonic() < limit:
        time.sleep(0.01)
    raise ValueError

check(gate := tessel.untracked(os.path.abspath("gate")))
for name in "secret", "other":
    open(name, "w").close()
os.mkdir(gate)
"""


def test_a_file_that_may_not_be_read_is_not_destroyed_ahead_of_a_call(tmp_path):
    write_files(tmp_path, {SCRIPT: UNREADABLE, "secret": "old", "other": "old"})
    (tmp_path / "secret").chmod(0o200)
    blind = ORDINARY and (ORDINARY[0], f"{ORDINARY[1]},-dac_read_search")
    with Runner((*blind, sys.executable)).start(tmp_path) as running:
        assert running.wait() == 1 and "ValueError" in running.stderr, str(running)
    assert [(tmp_path / name).stat().st_size for name in ("secret", "other")] == [3, 3]


@pytest.mark.skipif(not ORDINARY, reason="only root can give a file away")
def test_a_task_may_replace_anothers_file_but_not_write_it(tmp_path):
    source = SOURCE.replace("os.chmod(name, 0o444)", "os.chown(name, 65534, 65534)")
    write_files(tmp_path, {SCRIPT: source, "kept": "old", "replaced": "old"})
    outcome = Runner((*ORDINARY, sys.executable)).run(tmp_path)
    assert outcome.stdout.startswith("[Errno 13] Permission denied: 'kept'\nold new"), str(outcome)


OVERTAKEN = """
import os, time
from pathlib import Path
from tessel import task, untracked

gate = untracked(Path("gate"))

@task
def protect(folder):
    while not gate.exists():
        time.sleep(0.01)
    os.chmod(folder, 0o555)

protect("archive")
"""


def test_a_later_task_meets_a_folders_new_protection(tmp_path):
    rest = 'task(lambda: os.system("rm -f archive/1990; touch gate"))()'
    write_files(tmp_path, {SCRIPT: OVERTAKEN + rest, "archive/1990": ""})
    outcome = Runner((*ORDINARY, sys.executable)).run(tmp_path)
    assert (outcome.status, os.listdir(tmp_path / "archive")) == (0, ["1990"]), str(outcome)


def test_the_scripts_later_mode_is_not_replaced_by_a_tasks(cluster, tmp_path):
    rest = 'os.chmod("archive", 0o700); gate.touch()'
    write_files(tmp_path, {SCRIPT: OVERTAKEN + rest, "archive/1990": ""})
    outcome = cluster.runner.run(tmp_path)
    assert outcome.status == 1 and "tessel.barrier()" in outcome.stderr, str(outcome)
    assert (tmp_path / "archive").stat().st_mode & 0o777 == 0o700


ARRIVING = """
import os, sys, time
from pathlib import Path
from tessel import barrier, task, untracked
from tessel.intercept.preload import loaded

STARTED = untracked(Path("../started").resolve())

@task
def hold():
    while not STARTED.exists():
        time.sleep(0.01)

@task
def run(folder):
    os.mkdir(folder)
    Path(folder, "history").write_text("output")
    os.chmod(folder, 0o555)
    return folder

def await_disk(folder):
    STARTED.touch()
    loaded().tessel_view_pause(1)
    while not os.path.exists(folder) or os.access(folder, os.W_OK):
        time.sleep(0.01)
    loaded().tessel_view_pause(-1)

@task
def add(folder, when):
    if when == "before":
        await_disk(os.path.abspath(folder))
    os.chmod(folder, 0o755)
    if when == "after":
        await_disk(os.path.abspath(folder))
    Path(folder, "notes").write_text("more")

hold()
add(run("opened"), sys.argv[1])
barrier()
print(os.access("opened", os.W_OK), len(os.listdir("opened")))
"""


@pytest.mark.parametrize("when", ["before", "after"])
def test_a_task_opens_a_protected_folder_that_reaches_the_disk_meanwhile(tmp_path, when):
    write_files(work := tmp_path / "work", {SCRIPT: ARRIVING})
    runner = Runner((*ORDINARY, sys.executable), {"TESSEL_SLOTS": "3"})
    outcome = runner.run(work, args=[when])
    assert outcome.stdout == "True 2\n", str(outcome)
