"""An unfinished job's input is put back as it was at an earlier step."""

import os
import subprocess

import pytest

from tests.support.scripts import EMBEDDED, SCRIPT, write_files
from tests.support.stores import await_seals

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
def test_the_resume_asks_before_it_undoes_that(decorator, mode, path, cluster, tmp_path):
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
    outcome = cluster.runner.run(tmp_path, options=["--undo"])
    assert (outcome.status, count.read_text()) == (0, "106")


@pytest.mark.parametrize("restored", ["home", "home .tessel-undo-*"])
def test_records_that_are_older_than_the_files_update_nothing_twice(restored, tmp_path):
    tmp_path.chmod(0o1777)  # The store is then made in the folder below.
    top = tmp_path / "top"
    work, home = top / "work", top / "home"
    source = SOURCE.format(decorator="@tessel.task", mode="ReadWriteFile", path="run/count")
    write_files(work, {SCRIPT: source, "run/count": "100", "stop1": "", "stop3": ""})

    def run(*options):
        outcome = EMBEDDED.run(work, options=options, env={"TESSEL_HOME": str(home)})
        return outcome.status, (work / "run/count").read_text(), "backup" in outcome.stderr

    assert run() == (3, "102", False)
    await_seals(work)
    subprocess.run(f"tar cf backup.tar {restored}", shell=True, cwd=top, check=True)
    os.remove(work / "stop1")
    assert run() == (3, "104", False)
    os.remove(work / "stop3")
    await_seals(work)
    subprocess.run(f"rm -r {restored}; tar xf backup.tar", shell=True, cwd=top, check=True)
    if restored == "home":
        assert run() == (1, "104", True)  # Once, since done tasks have been forgotten.
        assert run() == (0, "106", False)
        return
    assert run() == run() == (1, "104", True)
    (work / "run/count").write_text("100")
    assert run("--keep") == (0, "106", False)
