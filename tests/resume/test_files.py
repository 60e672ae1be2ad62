"""A resumed run finds files as the first one did, whatever that did to them."""

from collections import Counter

import pytest

from tests.resume.jobs import Job
from tests.support.scripts import SCRIPT
from tests.support.stores import await_seals

FILE_OPERATIONS = """
    import os
    import shutil

    from control import pause, ran
    from tessel import *

    @task
    def append(path: ReadWriteFile, text):
        ran("append")
        with open(path, "a") as file:
            file.write(text)

    @task
    def write(path: WriteFile, text):
        ran("write")
        with open(path, "w") as file:
            file.write(text)

    @task
    def advance(folder: ReadWriteDir):
        ran("advance")
        with open(os.path.join(folder, str(len(os.listdir(folder)))), "w") as file:
            file.write("made")

    @task
    def read(path: ReadFile):
        ran("read")
        return open(path).read()

    {}
    pause()
    append("state.txt", "end")
"""
BEFORE_THE_STOP = {
    "sync-of-a-read-write-file": 'append("state.txt", "a"); print(open(sync("state.txt")).read())',
    "read-then-overwritten": 'print(read("state.txt")); append("state.txt", "a"); barrier()',
    "script-reads-then-task-writes": (
        'print(open("state.txt").read()); append("state.txt", "a"); barrier()'
    ),
    "rename-of-an-input": (
        'append("state.txt", "a"); os.rename("state.txt", "old.txt"); print(sync(read("old.txt")))'
    ),
    "removal-of-an-input": 'print(sync(read("state.txt"))); os.remove("state.txt")',
    "script-appends-between-tasks": (
        'append("state.txt", "a"); open("state.txt", "a").write("b");'
        ' print(sync(read("state.txt")))'
    ),
    "read-write-directory": 'advance("run"); advance("run"); print(sorted(os.listdir("run")))',
    "new-output-is-tested-for": 'print(os.path.exists("new")); write("new", "a"); barrier()',
    "script-reads-then-task-overwrites": (
        'print(open("state.txt").read()); write("state.txt", "a"); barrier()'
    ),
    "restart-file-is-rotated": (
        'write("next", read("state.txt") + "+"); os.replace("next", "state.txt"); barrier()'
    ),
    "outputs-land-in-a-listed-directory": (
        'print(os.listdir("run")); write("run/output", "a"); barrier()'
    ),
    "file-then-its-directory": (
        'append("run/log", "a"); advance("run"); barrier(); append("run/log", "b"); barrier();'
        ' advance("run"); barrier()'
    ),
    "directory-then-a-file-in-it-then-the-directory": (
        'advance("run"); write("run/log", "a"); barrier(); append("run/log", "b");'
        ' print(open("run/log").read()); print(sync(advance("run")))'
    ),
    "output-is-tested-for": (
        'print(os.path.exists("new.txt")); append("new.txt", "a"); print(open("new.txt").read())'
    ),
}


@pytest.mark.parametrize("lines", BEFORE_THE_STOP)
def test_files_are_not_updated_twice(lines, cluster, tmp_path):
    script = FILE_OPERATIONS.format(BEFORE_THE_STOP[lines])
    job = Job(tmp_path, cluster.runner, {SCRIPT: script, "state.txt": "start", "run/input": ""})
    job.stop_part_way()
    assert job.finish()[1] == Counter(append=1)


def test_file_that_the_user_edits_after_the_stop_is_not_lost(cluster, tmp_path):
    script = FILE_OPERATIONS.format('append("state.txt", "a"); barrier()')
    job = Job(tmp_path, cluster.runner, {SCRIPT: script, "state.txt": "start"})
    job.stop_part_way()
    await_seals(job.folder)  # Until then, an edit counts as made during the run.
    job.write({"state.txt": "corrected by hand"})
    refused, _ = job.run()
    assert refused.status == 1 and "--keep" in refused.stderr, str(refused)
    job.finish(options=["--keep", "state.txt"])


THROUGH_LINKS = {
    "file": 'append("state.txt", "a"); barrier()',
    "both-names": 'append("state.txt", "a"); append("twin.txt", "b"); barrier()',
    "directory": 'append("run/inner.txt", "a"); advance("run"); barrier()',
    "directory-first": 'advance("run"); append("run/inner.txt", "a"); barrier()',
}


@pytest.mark.parametrize("lines", THROUGH_LINKS)
def test_a_resumed_run_keeps_hard_links(lines, cluster, tmp_path):
    show = 'print(open("twin.txt").read(), open("outer.txt").read())'
    script = FILE_OPERATIONS.format(f"{show}; {THROUGH_LINKS[lines]}; {show}")
    files = {SCRIPT: script, "state.txt": "start", "run/inner.txt": "start"}
    job = Job(tmp_path, cluster.runner, files)
    pairs = {job.folder / "twin.txt": "state.txt", job.folder / "outer.txt": "run/inner.txt"}
    for link, name in pairs.items():
        link.hardlink_to(job.folder / name)
    job.stop_part_way()
    outcome = job.run()[0]
    twin = {"file": "starta", "both-names": "startab"}.get(lines, "start")
    outer = "starta" if "directory" in lines else "start"
    assert (outcome.status, outcome.stdout) == (0, f"start start\n{twin} {outer}\n")
    assert (job.folder / "twin.txt").read_text() == twin + "end"
    assert all(link.samefile(job.folder / name) for link, name in pairs.items())
