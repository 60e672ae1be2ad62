"""Runs with no cluster of the job's, beside a stopped job: `--sequential`, `--check`, `graph`."""

import sqlite3
from contextlib import closing

import pytest

from tests.files.test_second_runs import Study
from tests.support.commands import TESSEL, tessel
from tests.support.scripts import CHECK, EMBEDDED, SCRIPT, SEQUENTIAL, Runner, write_files

GRAPH = Runner((TESSEL, "graph"))
COUNTER = """
    import os, subprocess, sys
    import tessel

    def add(path):
        count = int(open(path).read())
        with open(path, "w") as file:
            file.write(str(count + 1))

    @tessel.task
    def in_file(path: tessel.ReadWriteFile):
        add(path)

    @tessel.task
    def by_program(folder: tessel.ReadWriteDir):
        subprocess.run("echo $(($(cat count) + 1)) > new; mv new count", shell=True, cwd=folder)

    for step in range(4):
        UPDATE
        tessel.barrier()
        if step == 1 and os.path.exists(tessel.untracked("../stop")):
            sys.exit(3)
"""
UPDATES = ["in_file('run/count')", "by_program('run')", "add('run/count')"]


@pytest.fixture
def stop(tmp_path):
    def stop(runner, update=UPDATES[0]):
        files = {SCRIPT: COUNTER.replace("UPDATE", update), "run/count": "100", "../stop": ""}
        write_files(folder := tmp_path / "work", files)
        outcome = runner.run(folder)
        assert (outcome.status, count(folder)) == (3, 102), str(outcome)
        (tmp_path / "stop").unlink()
        return folder

    return stop


def count(folder):
    return int((folder / "run/count").read_text())


@pytest.mark.parametrize(
    ("inline", "update"), [(CHECK, UPDATES[0]), *((SEQUENTIAL, update) for update in UPDATES)]
)
def test_it_repeats_no_update(inline, update, stop, cluster):
    folder = stop(cluster.runner, update)
    outcome = inline.run(folder)
    assert (outcome.status, count(folder)) == (0, 104), str(outcome)
    assert (cluster.runner.run(folder).status, count(folder)) == (0, 108)
    assert (inline.run(folder).status, count(folder)) == (0, 112)


def test_it_goes_on_from_a_replaced_file_or_when_fresh(stop, cluster):
    folder = stop(cluster.runner)
    assert (SEQUENTIAL.run(folder, options=["--fresh"]).status, count(folder)) == (0, 106)
    write_files(folder, {"run/count": "7"})
    assert (SEQUENTIAL.run(folder).status, count(folder)) == (0, 11)


def test_it_may_read_what_the_job_left_under_keep(stop, cluster):
    folder = stop(cluster.runner)
    write_files(folder, {SCRIPT: COUNTER.replace("UPDATE", "print(open('run/count').read())")})
    refused = SEQUENTIAL.run(folder)
    assert (refused.status, count(folder)) == (1, 102) and "--keep" in refused.stderr, str(refused)
    assert SEQUENTIAL.run(folder, options=["--keep"]).stdout == "102\n" * 4


def test_it_leaves_a_running_job_alone(cluster, tmp_path):
    source = "import os, time, tessel\nopen('began', 'a').write('+')\ngo = tessel.untracked('go')\n"
    write_files(tmp_path, {SCRIPT: source + "while not os.path.exists(go): time.sleep(0.02)"})
    with cluster.runner.start(tmp_path) as running:
        running.wait_for((tmp_path / "began").exists, "its start")
        assert "is running" in SEQUENTIAL.run(tmp_path).stderr
        (tmp_path / "go").touch()
        assert running.finish().files["began"][1] == b"+"


def test_a_graph_that_stops_leaves_its_updates_to_be_undone(stop):
    folder = stop(GRAPH)
    assert (EMBEDDED.run(folder).status, count(folder)) == (0, 104)


def test_a_graph_draws_the_tasks_that_it_skips(stop):
    outcome = GRAPH.run(folder := stop(GRAPH))
    assert (outcome.status, count(folder)) == (0, 104), str(outcome)
    assert all(f"in_file #{number}" in outcome.stdout for number in (1, 2, 3, 4))


def test_a_graph_that_stops_with_nothing_to_undo_leaves_no_job(tmp_path):
    write_files(tmp_path, {SCRIPT: "import tessel\ntessel.sync(tessel.task(lambda: 1 / 0)())"})
    home = {"TESSEL_HOME": str(tmp_path / "home")}
    assert "ZeroDivisionError" in GRAPH.run(tmp_path, env=home).stderr
    assert "No unfinished jobs" in tessel("jobs", env=home)


def test_it_may_write_anew_what_the_job_left(cluster, tmp_path):
    study = Study(cluster.runner, tmp_path)
    study.fail(lines := 'os.system("true"); write("balance"); print(open("balance").read())\n')
    assert study.run(lines + 'write("balance")', "--sequential").stdout == "written\n"


@pytest.mark.parametrize("option", ["--sequential", "--check"])
def test_it_adds_to_a_database_once(option, cluster, tmp_path):
    study = Study(cluster.runner, tmp_path)
    with closing(sqlite3.connect(study.work / "base")) as base:
        base.execute("create table t (n)")
    connect = 'import sqlite3; base = sqlite3.connect("base")\n'
    add = connect + 'base.execute("insert into t values (1)"); base.commit(); base.close()'
    study.fail(add)
    study.run(add, option)
    show = connect + 'print(base.execute("select * from t").fetchall())'
    assert study.run(show, option).stdout == "[(1,)]\n"


@pytest.mark.parametrize("header", ["", "title\n"])
def test_its_rows_do_not_end_up_among_the_jobs(header, cluster, tmp_path):
    study = Study(cluster.runner, tmp_path)
    lines = f"""
for member in range(%d):
    with open("rows", "a") as rows:
        rows.write({header!r} * (not rows.tell()) + f"{{member}}\\n")"""
    study.fail(lines % 2)
    study.run(lines % 4, "--sequential")
    study.run(lines % 4)
    assert study.files()["rows"] == header + "0\n1\n2\n3\n" * 2
