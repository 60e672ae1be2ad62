"""An unfinished job's input is put back as it was at an earlier step."""

import os
import shutil
import subprocess

import pytest

from tests.support.scripts import EMBEDDED, SCRIPT, write_files

SOURCE = """
    import os, sys, tessel

    {decorator}
    def step(path: tessel.{mode}):
        count = int(open("run/count").read())
        with open("run/count", "w") as file:
            file.write(str(count + 1))

    for number in range(6):
        step("{path}")
        tessel.barrier()
        if os.path.exists(tessel.untracked(f"stop{{number}}")):
            sys.exit(3)
"""


@pytest.mark.parametrize(
    ("decorator", "mode", "path"),
    [
        ("@tessel.task", "ReadWriteFile", "run/count"),
        ("@tessel.task", "ReadWriteDir", "run"),
        ("", "ReadWriteFile", "run/count"),
    ],
)
def test_the_resume_stops_until_it_has_the_original(decorator, mode, path, cluster, tmp_path):
    files = {SCRIPT: SOURCE.format(decorator=decorator, mode=mode, path=path), "run/count": "100"}
    write_files(tmp_path, files | {"stop1": "", "stop3": ""})
    count = tmp_path / "run/count"
    assert (cluster.runner.run(tmp_path).status, count.read_text()) == (3, "102")
    os.remove(tmp_path / "stop1")
    assert (cluster.runner.run(tmp_path).status, count.read_text()) == (3, "104")
    os.remove(tmp_path / "stop3")
    count.write_text("102")
    outcome = cluster.runner.run(tmp_path)
    assert (outcome.status, count.read_text()) == (1, "102"), str(outcome)
    original = outcome.stderr.partition("back from ")[2].partition(", ")[0]
    shutil.move(tmp_path / path, tmp_path / "spare")
    shutil.move(original, tmp_path / path)
    assert (cluster.runner.run(tmp_path).status, count.read_text()) == (0, "106")


def test_records_that_are_older_than_the_files_stop_the_resume(tmp_path):
    work, home = tmp_path / "work", tmp_path / "home"
    source = SOURCE.format(decorator="@tessel.task", mode="ReadWriteFile", path="run/count")
    write_files(work, {SCRIPT: source, "run/count": "100", "stop1": "", "stop3": ""})

    def run():
        outcome = EMBEDDED.run(work, env={"TESSEL_HOME": str(home)})
        return outcome.status, (work / "run/count").read_text(), "backup" in outcome.stderr

    assert run() == (3, "102", False)
    subprocess.run(["tar", "cf", "backup.tar", "home"], cwd=tmp_path, check=True)
    os.remove(work / "stop1")
    assert run() == (3, "104", False)
    os.remove(work / "stop3")
    shutil.rmtree(home)
    subprocess.run(["tar", "xf", "backup.tar"], cwd=tmp_path, check=True)
    assert run() == run() == (1, "104", True)
    (work / "run/count").write_text("100")
    assert run() == (0, "106", False)
