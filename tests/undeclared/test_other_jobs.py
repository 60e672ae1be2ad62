"""Jobs that run at once share files, as the tasks of a batch array do."""

import sqlite3
from contextlib import ExitStack, closing

from tests.support.scripts import SCRIPT, write_files

MEMBER = """
import contextlib, os, sqlite3, sys, time
from pathlib import Path
from tessel import WriteDir, barrier, task, untracked

member, gates = sys.argv[1], untracked(Path("../gates").resolve())

def await_all(turn):
    while len(list(gates.glob(f"{turn}-*"))) < 3 and not (gates / "ended").exists():
        time.sleep(0.002)

def together(turn, function, *args):
    (gates / f"ready{turn}-{member}").touch()
    await_all(f"ready{turn}")
    function(turn, *args)
    (gates / f"{turn}-{member}").touch()
    barrier()

@task
def add_row(turn, year):
    with open("table", "a") as table:
        print(member, year, file=table)
    await_all(turn)

@task
def commit(turn, year):
    with contextlib.closing(sqlite3.connect("data/db", timeout=60)) as database, database:
        database.execute("insert into results values (?, ?)", (member, year))
    await_all(turn)

@task
def claim(turn, year):
    with contextlib.suppress(FileExistsError):
        os.mkdir(f"year{year}")
        Path(f"year{year}", member).touch()
    await_all(turn)

@task
def save(turn, folder: WriteDir):
    folder.mkdir(exist_ok=True)
    (folder / member).touch()
    await_all(turn)

with contextlib.ExitStack() as ending:
    ending.callback((gates / "ended").touch)
    for year in range(4):
        for function in add_row, commit, claim:
            together(f"{function.__name__}{year}", function, year)
    together("folder", save, Path("results"))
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
    rows = [(member, year) for member in "abc" for year in range(4)]
    header, *lines = (work / "table").read_text().splitlines()
    assert (header, sorted(lines)) == ("header", [f"{member} {year}" for member, year in rows])
    with closing(sqlite3.connect(work / "data/db")) as database:
        assert sorted(database.execute("select * from results")) == rows
    assert len([*work.glob("year*/*")]) == 4
    assert sorted(path.name for path in work.glob("results/*")) == [*"abc"]
