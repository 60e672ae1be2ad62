"""Libraries in the script change files that no line of it names."""

import sqlite3
from contextlib import closing

import pytest

from tests.files.test_second_runs import BEFORE, Study
from tests.support.scripts import write_files

LOG = """import logging.handlers
handler = logging.handlers.RotatingFileHandler("log", maxBytes=7, backupCount=%d)
logging.basicConfig(level=logging.INFO, handlers=[handler], format="%%(message)s")
for year in range(%d):
    logging.info("y%%d", year)
    sync(read("balance"))
"""
OLD = {"log": "o2\n", "log.1": "o0\no1\n"}


@pytest.fixture
def study(cluster, tmp_path):
    return Study(cluster.runner, tmp_path)


@pytest.mark.parametrize(
    ("old", "backups", "logs"),
    [
        ({}, 9, ["y4\ny5\n", "y2\ny3\n", "y0\ny1\n"]),
        (OLD, 9, ["y5\n", "y3\ny4\n", "y1\ny2\n", "o2\ny0\n", "o0\no1\n"]),
        (OLD, 2, ["y5\n", "y3\ny4\n", "y1\ny2\n"]),
    ],
)
def test_a_rotated_log_has_each_record_once(old, backups, logs, study):
    write_files(study.work, old)
    study.fail(LOG % (backups, 3))
    study.crash(LOG % (backups, 5))
    study.run(LOG % (backups, 6))
    assert study.files() == BEFORE | {f"log.{n}" if n else "log": t for n, t in enumerate(logs)}


@pytest.mark.parametrize(
    ("attach", "mode"),
    [("f\"attach '../{NAME}' as x\"", "delete"), ('"attach ? as x", ["../old"]', "wal")],
)
def test_an_old_database_that_is_attached_gets_its_row_once(attach, mode, study):
    with closing(sqlite3.connect(study.work / "../old")) as base:
        base.executescript(f"pragma journal_mode = {mode}; create table t (n)")
    lines = f"""import sqlite3
NAME, base = "old", sqlite3.connect(":memory:")
base.execute({attach})
base.execute("insert into x.t values (1)"); base.commit()
print(base.execute("select * from x.t").fetchall())"""
    study.fail(lines)
    study.crash(lines)
    assert study.run(lines).stdout == "[(1,)]\n"


def test_a_folder_that_one_line_looks_for_and_makes_keeps_what_the_user_adds(study):
    lines = 'os.path.isdir("new") or os.makedirs("new")\nprint(os.listdir("new"))'
    study.fail(lines)
    write_files(study.work, {"new/mine": ""})
    assert study.run(lines).stdout == "['mine']\n"
