"""A resumed run finds files as the first one did, whatever that did to them."""

from collections import Counter

import pytest

from tests.resume.jobs import Job
from tests.support.scripts import SCRIPT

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
        'append("state.txt", "a"); os.rename("state.txt", "old.txt"); print(read("old.txt"))'
    ),
    "removal-of-an-input": 'print(read("state.txt")); os.remove("state.txt")',
    "script-appends-between-tasks": (
        'append("state.txt", "a"); open("state.txt", "a").write("b"); print(read("state.txt"))'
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
    job.write({"state.txt": "corrected by hand"})
    job.finish()
