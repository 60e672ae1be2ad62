"""A site's cleaner of old files passes over the nodes' data while a task runs."""

import os
import shutil
import subprocess

import pytest

from tests.promises.snippets import HEADER
from tests.support.clusters import running_cluster
from tests.support.scripts import write_files

SOURCE = """
import glob, shutil
from pathlib import Path

@task
def extend(folder: tessel.ReadWriteDir, marks):
    restart = max(glob.glob(f"{folder}/*"), key=os.path.getmtime)
    Path(marks, "begun").touch()
    while not os.path.exists(f"{marks}/go"):
        time.sleep(0.02)
    os.system(f"echo ended > log; mkdir -p {folder}; echo {restart} > {folder}/2002")
    os.system(f"touch {folder}/work; rm {folder}/work")

@task
def unpack(folder: tessel.ReadWriteDir, marks):
    shutil.copy2("archive", f"{folder}/2002")
    Path(marks, "begun").touch()
    while not os.path.exists(f"{marks}/go"):
        time.sleep(0.02)

@task
def move(folder: tessel.ReadWriteDir, marks):
    os.path.getmtime(f"{folder}/2000")
    os.rename(folder, "aside")
    Path(marks, "begun").touch()
    while not os.path.exists(f"{marks}/go"):
        time.sleep(0.02)
    os.rename("aside", folder)
    shutil.copy2("archive", f"{folder}/draft")
    os.rename(f"{folder}/draft", f"{folder}/2002")

@task
def contain(folder: tessel.ReadWriteDir, marks):
    unpack(folder, marks)
    assert os.system(f"./apptainer {folder}") == 0

globals()[sys.argv[2]]("run", tessel.untracked(sys.argv[1]))
"""


@pytest.mark.parametrize(
    ("function", "way"),
    [
        *((function, "half way") for function in ("extend", "unpack", "move", "contain")),
        *((function, "old files") for function in ("extend", "unpack")),
        ("extend", "everything"),
    ],
)
def test_what_a_cleaner_takes_is_not_the_tasks_own_removal(tmp_path, function, way):
    (marks := tmp_path / "marks").mkdir()
    old = {"run/2000": "data", "run/2001": "data", "archive": "data"}
    write_files(work := tmp_path / "work", {"script.py": HEADER + SOURCE, **old})
    if function == "contain":
        build = ["cc", "-static", "-xc", "-", "-o", work / "apptainer"]
        subprocess.run(build, input=b"int main() {}", check=True)
    for days, name in enumerate(old, 1):
        os.utime(work / name, (days * 86400, days * 86400))
    with running_cluster(tmp_path / "cluster", 2, 1) as cluster:
        args = [marks, function]
        with cluster.runner.start(work, args=args) as script:
            script.wait_for((marks / "begun").exists, "the task")
            for folder in (tmp_path / "cluster").glob("data/*/work"):
                if way == "everything":
                    shutil.rmtree(folder)
                else:
                    tests = "-type", "f", "-name", "200?" if way == "half way" else "*"
                    subprocess.run(["find", folder, *tests, "-mtime", "+30", "-delete"])
            (marks / "go").touch()
            outcome = script.finish()
    assert outcome.status == 0, str(outcome)
    assert sorted(os.listdir(work / "run")) == ["2000", "2001", "2002"]


def test_a_containers_own_removal_stands(cluster, tmp_path):
    source = """
@task
def consume(folder: tessel.ReadWriteDir):
    assert os.system(f"./apptainer {folder}/2000 {folder}") == 0

consume("run")
"""
    write_files(tmp_path, {"script.py": HEADER + source, "run/2000": "", "run/2001": ""})
    os.utime(tmp_path / "run/2000", (1, 1))
    code = b"int unlink(char *); int main(int count, char **words) { return unlink(words[1]); }"
    build = ["cc", "-static", "-xc", "-", "-o", tmp_path / "apptainer"]
    subprocess.run(build, input=code, check=True)
    outcome = cluster.runner.run(tmp_path)
    assert (outcome.status, os.listdir(tmp_path / "run")) == (0, ["2001"]), str(outcome)
