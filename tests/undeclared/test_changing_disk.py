"""A task is judged by what it found when it looked, whatever the disk holds by the time it ends."""

import pytest

from tests.resume.jobs import Job
from tests.support.scripts import SCRIPT

# The task does BEFORE, then the script makes its CHANGE, and then the task does AFTER.
SOURCE = """
import os, shutil, time
from pathlib import Path
import control
from tessel import *

def signal(name):
    Path(control.FOLDER, name).touch()

def wait(name):
    while os.path.exists(control.FOLDER + "/staged") and not Path(control.FOLDER, name).exists():
        time.sleep(0.01)

def attempt(deed, *arguments):
    try:
        return deed(*arguments)
    except FileNotFoundError:
        return "missing"

@task
def earlier():
    wait("looked")
    {earlier}

@task
def later(a, b):
    found = {before}
    signal("looked")
    wait("changed")
    return found, {after}

first = earlier()
result = later(Path("d/e"), Path("d/e/b"))
sync(first)
wait("looked")
{change}
signal("changed")
print(sync(result))
"""
WRITE = "attempt(b.write_text, 'new')"
CASES = {
    "its-folder-goes-after-a-write": ({"d/e/a": ""}, "shutil.rmtree('d/e')", WRITE, "", "0"),
    "its-folder-comes-after-a-failed-write": ({"d/a": ""}, "os.mkdir('d/e')", WRITE, "", "0"),
    "the-script-makes-a-folder-between-two-writes": (
        {"d/a": ""},
        "pass",
        WRITE,
        "os.mkdir('d/e')",
        WRITE,
    ),
    "the-script-makes-a-file-between-two-looks": (
        {"d/e/a": ""},
        "pass",
        "b.exists()",
        "Path('d/e/b').write_text('late')",
        "attempt(b.read_text)",
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_a_change_while_the_task_runs(case, cluster, tmp_path):
    files, earlier, before, change, after = CASES[case]
    source = SOURCE.format(earlier=earlier, before=before, change=change, after=after)
    job = Job(tmp_path, cluster.runner, {SCRIPT: source, **files})
    (job.control / "staged").touch()
    job.finish()


def test_a_marker_of_another_program_may_come_and_go(cluster, tmp_path):
    source = """
        import os, time
        from control import ran
        from tessel import task

        @task
        def submit():
            was_there = os.path.exists("busy")
            ran("submitted")
            while not (was_there or os.path.exists("busy")):
                time.sleep(0.01)
            ran("seen")
            while os.path.exists("busy"):
                time.sleep(0.01)

        submit()
    """
    job = Job(tmp_path, cluster.runner, {SCRIPT: source})
    (log := job.control / "ran").touch()
    with cluster.runner.start(job.folder) as running:
        running.wait_for(lambda: "submitted" in log.read_text(), "the task")
        (job.folder / "busy").touch()
        running.wait_for(lambda: "seen" in log.read_text(), "its look")
        (job.folder / "busy").unlink()
        assert running.finish().status == 0
    assert log.read_text().split() == ["submitted", "seen"]
