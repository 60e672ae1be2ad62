"""What a live run's watcher leaves for the case that it is lost too."""

import json
import os
import shutil
import time

import pytest

from tessel.undo import survivors
from tessel.undo.jobs import Index
from tests.support.commands import wait_until
from tests.undo.harness import Project

WRITES = """
    Path("table").write_text("1"); os.mkdir("out"); Path("old").write_text("1")
    print(flush=True)
    while not run.is_resumed:
        {}
"""
BUSY = (
    'open("rows", "a").write("x"); Path("next").write_text("1"); os.rename("next", "table");'
    ' Path("old").write_text("1"); import time; time.sleep(0.001)'
)


def lose_machine(project, turn="input()", meanwhile=lambda: None):
    project.write(WRITES.format(turn), old="0")
    with project.start() as process:
        try:
            process.stdout.readline()
            meanwhile()
            (run,), since = project.runs(), time.time_ns()
            note = run / "inspection"
            wait_until(lambda: note.exists() and json.loads(note.read_text())[0] > since, "it")
            while survivors.kill(f"{run}/watch"):
                pass
        finally:
            process.kill()
    (index := Index.load(str(run.parent))).runs[0].cache = "another machine's"
    index.save()


@pytest.mark.parametrize("name", ["table", "old", "out/theirs"])
def test_a_strangers_change_is_asked_about(project, name):
    lose_machine(project, meanwhile=lambda: (project / name).write_text("2"))
    assert f"--keep {project / name}" in project.refusal()


def test_so_is_a_removal(project):
    lose_machine(project, meanwhile=(project / "old").unlink)
    assert "has removed it" in project.refusal()


@pytest.mark.parametrize("turn", ["input()", BUSY], ids=["idle", "busy"])
def test_the_runs_own_changes_are_not(project, turn):
    lose_machine(project, turn)
    project.run()
    assert sorted(os.listdir(project.work)) == ["old", "out", "s.py", "table"]


@pytest.mark.parametrize("is_lost", [True, False])
def test_a_plain_copy_of_a_killed_jobs_folder_is_known_anywhere(project, is_lost):
    if is_lost:
        lose_machine(project)
    else:
        project.write(WRITES.format("break"), old="0")
        project.stop()
    far = Project(project.top.with_name("far"))
    for path in filter(lambda path: path.is_file(), project.work.iterdir()):
        shutil.copyfile(path, far / path.name)
    assert f"--moved-from {project.work}" in far.refusal()
    far.write("print(sorted(os.listdir()))")
    assert (
        far.run("--keep").stdout
        == f"{sorted(os.listdir(far.work))}\n"
        == "['old', 's.py', 'table']\n"
    )


def test_a_script_that_ends_by_itself_leaves_no_marker(project):
    project.write(WRITES.format("input()"), old="0")
    with project.start() as process:
        wait_until(lambda: list(project.work.glob(".tessel-*")), "the marker")
        process.communicate()
    project.await_watchers()
    assert sorted(os.listdir(project.work)) == ["old", "out", "s.py", "table"]
