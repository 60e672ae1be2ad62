"""Jobs that run at once share files, as the tasks of a batch array do."""

import sqlite3
from contextlib import ExitStack, closing

from tests.support.scripts import SCRIPT, write_files

MEMBER = """
import contextlib, os, sqlite3, sys, time
from pathlib import Path
from tessel import WriteDir, barrier, task, untracked

member, gates = sys.argv[1], untracked(Path("../gates").resolve())

def meet(turn):
    (gates / f"{turn}-{member}").touch()
    while len(list(gates.glob(f"{turn}-*"))) < 3 and not (gates / "ended").exists():
        time.sleep(0.001)

@task
def add_row(year):
    with open("table", "a") as table:
        print(member, year, file=table)
    meet(f"row{year}")

@task
def commit(year):
    with contextlib.closing(sqlite3.connect("data/db", timeout=60)) as database, database:
        database.execute("insert into results values (?, ?)", (member, year))
    meet(f"commit{year}")

@task
def save(folder: WriteDir):
    folder.mkdir(exist_ok=True)
    (folder / member).touch()
    meet("folder")

with contextlib.ExitStack() as ending:
    ending.callback((gates / "ended").touch)
    for year in range(10):
        add_row(year), barrier(), commit(year), barrier()
    save(Path("results")), barrier()
"""


def test_no_job_loses_anothers_rows_or_files(cluster, tmp_path):
    write_files(work := tmp_path / "work", {SCRIPT: MEMBER, "table": "header\n", "data/db": ""})
    (tmp_path / "gates").mkdir()
    with closing(sqlite3.connect(work / "data/db")) as database:
        database.execute("create table results (member, year)")
    with ExitStack() as stack:
        runs = [stack.enter_context(cluster.runner.start(work, args=[each])) for each in "abc"]
        for run in runs:
            assert run.wait() == 0, str(run)
    rows = [(member, year) for member in "abc" for year in range(10)]
    header, *lines = (work / "table").read_text().splitlines()
    assert (header, sorted(lines)) == ("header", [f"{member} {year}" for member, year in rows])
    with closing(sqlite3.connect(work / "data/db")) as database:
        assert sorted(database.execute("select * from results")) == rows
    assert sorted(path.name for path in work.glob("results/*")) == [*"abc"]
