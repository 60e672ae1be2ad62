"""An unfinished job's input is put back as it was at an earlier step."""

import os
import shutil

import pytest

from tests.support.scripts import SCRIPT, write_files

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
