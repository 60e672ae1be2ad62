"""A program that the script starts changes a file that the job has read."""

import pytest

from tessel.script.files.commands import plainly_written
from tests.support.scripts import SCRIPT, write_files

START = """
import os, subprocess, sys
import tessel

@tessel.task
def look(path: tessel.ReadFile):
    return open(path).read()
"""
END = """
print(tessel.sync(look("restart")))
sys.exit(3 * os.path.exists(tessel.untracked("stop")))
"""
BY_TASK, BY_SCRIPT = "print(tessel.sync(look('restart')))\n", "print(open('restart').read())\n"
APPEND = "os.system('printf + >> restart')\n"


def resume(runner, folder, lines):
    write_files(folder, {SCRIPT: START + lines + END, "restart": "0", "stop": ""})
    first = runner.run(folder)
    assert first.status == 3, str(first)
    (folder / "stop").unlink()
    second = runner.run(folder)
    assert second.status == 0, str(second)
    assert (folder / "restart").read_text() == "0+"
    return second.stdout.split()


@pytest.mark.parametrize("read", [BY_TASK, BY_SCRIPT])
@pytest.mark.parametrize("change", [APPEND, "subprocess.run(['sed', '-i', 's/$/+/', 'restart'])\n"])
def test_a_resume_undoes_it(read, change, cluster, tmp_path):
    assert resume(cluster.runner, tmp_path, read + change) == ["0", "0+"]


@pytest.mark.parametrize("read", [BY_TASK, BY_SCRIPT])
@pytest.mark.parametrize("is_marked_first", [False, True])
def test_it_stands_with_its_marker(read, is_marked_first, cluster, tmp_path):
    mark = "open('done', 'w').close()\n"
    lines = (mark, read, APPEND) if is_marked_first else (read, APPEND, mark)
    guarded = "    ".join(("if not os.path.exists('done'):\n", *lines))
    assert resume(cluster.runner, tmp_path, guarded) == ["0+"]


def test_it_stands_if_the_shell_keeps_the_marker(cluster, tmp_path):
    lines = BY_TASK + "os.system('test -e done || { printf + >> restart; touch done; }')\n"
    assert resume(cluster.runner, tmp_path, lines)[-1] == "0+"


@pytest.mark.parametrize(
    ("command", "paths"),
    [
        ("model <in >'a b' 2>>log", ["a b", "log"]),
        ("model 2>&1 | tee -a log", ["log"]),
        ("""grep '>' a; grep ">" b; grep \\> c""", []),
        ("cd run && model > out", []),
        ("sed -f edits in", []),
        (["sed", "-i", "-f", "edits", "in"], ["in"]),
        (["/bin/sh", "-c", "true\necho>out"], ["out"]),
        (["echo", ">", "out"], []),
    ],
)
def test_what_a_command_plainly_writes(command, paths):
    assert plainly_written(command) == paths
