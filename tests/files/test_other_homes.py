"""A run with none of the ledgers or homes of an earlier one does not repeat its updates."""

import os
import shutil
import signal

import pytest

from tests.files.test_endings import SOURCE, discard_lost_job
from tests.files.test_second_runs import Study
from tests.support.clusters import running_cluster
from tests.support.scripts import EMBEDDED, SCRIPT, write_files

NO_ATTRIBUTES = """
import os
def refuse(*_):
    raise OSError(95, "Operation not supported")
os.setxattr = refuse
"""


@pytest.fixture
def work(tmp_path):
    write_files(tmp_path / "work", {SCRIPT: SOURCE, "balance": "0"})
    return tmp_path / "work"


def run(runner, work, home, kill_at="", options=()):
    env, stdin = {"TESSEL_HOME": str(work.parent / home)}, f"{kill_at} {signal.SIGKILL:d}"
    outcome = runner.run(work, stdin=stdin, env=env, options=options)
    return outcome.status, (work / "balance").read_text(), "twice" in outcome.stderr


@pytest.mark.parametrize("moment", ["after", "exit"])
@pytest.mark.parametrize("attributes", [True, False])
def test_after_a_kill_at_the_end(moment, attributes, cluster, work):
    write_files(work, {SCRIPT: SOURCE if attributes else NO_ATTRIBUTES + SOURCE})
    assert run(cluster.runner, work, "one", moment)[1] == "0++"
    for _ in range(2):
        assert run(cluster.runner, work, "two") == (1, "0++", True)
    assert run(cluster.runner, work, "two", options=["--fresh"]) == (0, "0++++", False)
    assert run(cluster.runner, work, "three") == (0, "0++++++", False)
    assert not os.listxattr(work)


def test_after_the_only_head_has_lost_the_job(work, tmp_path):
    with running_cluster(tmp_path / "cluster", slots=1) as cluster:
        records = cluster.status()["heads"][0]["data_dir"]
        run(cluster.runner, work, "one", "middle")
        cluster.down()
        shutil.rmtree(records)
        cluster.up()
        discard_lost_job(cluster, work, {"TESSEL_HOME": str(work.parent / "two")})
        assert run(cluster.runner, work, "two") == (0, "0++", False)


def test_an_embedded_job_is_not_repeated_elsewhere(cluster, work):
    run(EMBEDDED, work, "one", "middle")
    run(EMBEDDED, work, "two", "middle")
    assert run(cluster.runner, work, "one") == (0, "0++", False)


@pytest.mark.parametrize("who", ["user", "script"])
def test_a_file_that_is_made_anew_may_be_updated_when_fresh(who, cluster, work):
    if who == "script":
        write_files(work, {SCRIPT: 'open("balance", "w").write("0")\n' + SOURCE})
    run(cluster.runner, work, "one", "after")
    if who == "user":
        (work / "balance").write_text("0")
    assert run(cluster.runner, work, "two") == (1, "0" if who == "user" else "0++", True)
    assert run(cluster.runner, work, "two", options=["--fresh"]) == (0, "0++", False)
    assert not os.listxattr(work)


RUN_DIRECTORY = """
import os, shutil, signal, sys
from pathlib import Path
from tessel import ReadWriteDir, barrier, task
@task
def simulate(folder: ReadWriteDir):
    with open(f"{folder}/log", "a") as log:
        log.write(Path(folder, "settings").read_text())
is_killed = input().startswith("middle")
print(os.path.exists("run"))
for leg in "ab":
    shutil.rmtree("run", ignore_errors=True)
    os.makedirs("run", exist_ok=True)
    Path("run/settings").write_text(leg)
    if leg == "b" and is_killed:
        os.kill(os.getpid(), signal.SIGKILL)
    simulate("run")
    barrier()
"""


def test_a_folder_that_the_job_began_without_goes_away_whatever_it_holds(cluster, work):
    write_files(work, {SCRIPT: RUN_DIRECTORY})
    assert run(cluster.runner, work, "one", "middle")[0] == -signal.SIGKILL
    (work / "run" / "notes").write_text("the user's")
    how = {"stdin": "-", "env": {"TESSEL_HOME": str(work.parent / "two")}}
    assert "run/notes" in cluster.runner.run(work, **how).stderr
    outcome = cluster.runner.run(work, options=["--undo"], **how)
    assert (outcome.status, outcome.stdout) == (0, "False\n"), str(outcome)
    assert (work / "run" / "log").read_text() == "b"
    assert [path.read_text() for path in work.parent.rglob("notes")] == ["the user's"]


ROWS = """
for number in range(int(open(untracked("../count")).read())):
    print(number, file=open("rows", "a"))
    deposit("balance"); barrier()
"""


class TwoMachines(Study):
    """Their homes have the same path, and neither can reach the other's."""

    def go_to(self, machine, count):
        (self.work / "../count").write_text(str(count))
        (disk := self.home.with_name(machine)).mkdir(exist_ok=True)
        if self.home.exists():
            self.home.rename(self.home.with_name(self.machine))
        disk.rename(self.home)
        self.machine = machine


@pytest.mark.parametrize("stop", ["fail", "crash"])
def test_a_job_that_comes_back_to_its_first_machine_adds_its_rows_once(stop, cluster, tmp_path):
    study = TwoMachines(cluster.runner, tmp_path)
    for machine, count in ("one", 1), ("two", 2), ("one", 3):
        study.go_to(machine, count)
        getattr(study, stop)(ROWS)
    study.go_to("two", 4)
    study.run(ROWS)
    assert (study.files()["rows"].split(), study.files()["balance"]) == (list("0123"), "0++++")


@pytest.mark.parametrize(
    ("stop", "options"), [("fail", ()), ("crash", ()), ("fail", ("--reuse",))], ids=str
)
def test_a_job_that_finished_elsewhere_is_not_undone_by_the_next(stop, options, cluster, tmp_path):
    study = TwoMachines(cluster.runner, tmp_path)
    study.go_to("one", 2)
    getattr(study, stop)(ROWS, *options)
    for machine in "two", "one":
        study.go_to(machine, 2)
        study.run(ROWS, *options)
    assert (study.files()["rows"].split(), study.files()["balance"]) == (list("0101"), "0++++")
    assert not os.listxattr(study.work)


def test_a_cluster_that_is_put_back_from_a_copy_may_use_an_epoch_again(tmp_path):
    study = Study(EMBEDDED, tmp_path)
    jobs, backup = study.home / "jobs", tmp_path / "backup"
    study.fail('deposit("balance")')
    shutil.copytree(jobs, backup, symlinks=True)
    study.fail(lines := 'deposit("balance"); deposit("balance")')
    shutil.rmtree(jobs)
    backup.rename(jobs)
    assert "backup" in study.run(lines, status=1).stderr
    assert study.files()["balance"] == "0++"
    study.run(lines)
    assert study.files()["balance"] == "0++"
