"""Calls on a folder that the script, or a program of its, is using; and what a failure leaves."""

import pytest

from tests.files.test_sharing_folders import PRELUDE, contents, while_pending
from tests.support.scripts import SCRIPT, write_files

MORE = """
import multiprocessing

@task
def fail():
    raise ValueError("it blew up")
"""
USES = pytest.mark.parametrize(
    "use", ["pool = multiprocessing.get_context('fork').Pool(1)", "log = open('run/log', 'a')"]
)


@pytest.fixture
def work(tmp_path):
    return tmp_path / "work"


def run(cluster, work, lines, files):
    write_files(work, {SCRIPT: PRELUDE + MORE + lines, **files})
    return cluster.runner.run(work)


@USES
def test_a_call_after_a_failure_changes_nothing(cluster, work, use):
    files = {"run/old/raw": "raw", "run/log": ""}
    outcome = run(cluster, work, f"{use}\nfail()\nclear('run')\n", files)
    assert "it blew up" in outcome.stderr
    assert contents(work / "run") == {"old/raw": b"raw", "log": b""}


@USES
def test_a_call_takes_a_folder_and_paths_in_it(cluster, work, use):
    lines = f"""
@task
def year(run: ReadWriteDir, member: ReadWriteDir, output: WriteFile):
    for path in f"{{run}}/progress", f"{{member}}/restart", output:
        Path(path).write_text(output[-1])
{use}
for name in "12":
    year("run", "run/member", f"run/member/{{name}}")
"""
    outcome = run(cluster, work, lines, {"run/member/restart": "0", "run/log": ""})
    assert outcome.status == 0, str(outcome)
    member = {"member/restart": b"2", "member/1": b"1", "member/2": b"2"}
    assert contents(work / "run") == {"log": b"", "progress": b"2", **member}


def test_a_folder_that_has_appeared_is_updated_while_a_pool_is_open(cluster, work):
    lines = """
@task
def year(run: ReadWriteDir, name):
    os.makedirs(run, exist_ok=True)
    Path(run, name).write_text("done")
pool = multiprocessing.get_context("fork").Pool(1)
year("run", "1")
hold()
year("run", "2")
"""
    (hold := work.parent / "hold").touch()
    write_files(work, {SCRIPT: PRELUDE + MORE + lines})
    with cluster.runner.start(work) as running:
        running.wait_for((work / "run/1").exists, "the first version")
        hold.unlink()
        outcome = running.finish()
    assert outcome.status == 0, str(outcome)
    assert contents(work / "run") == {"1": b"done", "2": b"done"}


def test_a_failure_keeps_others_files_in_a_folder_that_a_later_call_took_in(cluster, work):
    write_files(member := work / "run/member", {"input": "in"})
    # Unless a call has read `run`, the last may wait for `slow`, in case that writes there unseen.
    calls = MORE + "from tessel import ReadDir\n@task\ndef read(run: ReadDir): pass\nread('run')\n"
    calls += "step('run/member', '1'), fail(), step('run/member', '2'), step('run')"
    outcome = while_pending(cluster, work, calls, lambda: write_files(member, {"notes": "mine"}))
    assert "it blew up" in outcome.stderr
    assert contents(member) == {"input": b"in", "1": b"task", "notes": b"mine"}


@pytest.mark.parametrize(
    "deed",
    [
        "os.rename('run/now', 'run/1990')",
        "print('end', file=open('run/now/log', 'a')), os.rename('run/now/log', 'run/1990')",
        "os.rename('run/now/log', 'run/now/log.1'), Path('run/now/log').touch()",
    ],
)
def test_a_task_may_not_move_a_log_from_under_the_script(cluster, work, deed):
    lines = f"@task\ndef move(run: ReadWriteDir):\n    {deed}\n"
    lines += "log = open('run/now/log', 'a')\nmove('run')\nlog.write('later')\n"
    outcome = run(cluster, work, lines, {"run/now/log": "first"})
    assert "close the file before the call" in outcome.stderr
    assert contents(work / "run") == {"now/log": b"first"}


def test_a_task_may_remove_or_add_to_a_log_that_is_open(cluster, work):
    lines = "logs = open('run/old/log', 'a'), open('run/log', 'a')\n"
    lines += "step('run', 'log'), clear('run')\n"
    outcome = run(cluster, work, lines, {"run/old/log": "old", "run/log": "first "})
    assert outcome.status == 0, str(outcome)
    assert contents(work / "run") == {"log": b"first task"}


@pytest.mark.parametrize(
    ("lines", "left"),
    [
        (
            "with open('run/table', 'a') as file:\n    file.write(' row')\n    print(fail() + 1)\n",
            {"table": b"task row"},
        ),
        (
            "try:\n    fail()\nexcept ValueError:\n"
            "    shutil.copy('run/table', 'run/saved')\n    raise\n",
            {"table": b"task", "saved": b"task"},
        ),
    ],
    ids=["with", "handler"],
)
def test_what_the_script_writes_as_a_failure_unwinds_stays(cluster, work, lines, left):
    (work / "run").mkdir(parents=True)
    outcome = run(cluster, work, "save('run/table')\n" + lines, {})
    assert "it blew up" in outcome.stderr
    assert contents(work / "run") == left


def test_unwinding_publishes_no_write_from_after_the_failure(cluster, work):
    lines = "result = fail()\nsave('run/table')\n"
    lines += "with open('run/table', 'a') as file:\n    file.write(' row')\n    print(result + 1)\n"
    outcome = run(cluster, work, lines, {"run/table": "last month's"})
    assert "it blew up" in outcome.stderr
    assert contents(work / "run") == {"table": b"last month's"}


@pytest.mark.parametrize("call", ["insert('run/db')", "read('run/db')", "step('run')"])
def test_the_scripts_database_keeps_its_locks(cluster, work, call):
    lines = f"""
import sqlite3, subprocess, sys
from tessel import ReadFile
@task
def insert(path: ReadWriteFile):
    db = sqlite3.connect(path, isolation_level=None)
    db.execute("insert into t values (0)")
    db.close()
@task
def read(path: ReadFile):
    pass
db = sqlite3.connect("run/db", isolation_level=None)
db.executescript("pragma journal_mode=wal; create table t(x)")
{call}
other = "import sqlite3; sqlite3.connect('run/db', isolation_level=None)"
other += ".execute('insert into t values (1)').connection.close()"
for _ in range(3):
    subprocess.run([sys.executable, "-c", other], check=True)
    db.execute("insert into t values (1)")
db.close()
print(*sqlite3.connect("run/db").execute("select sum(x) from t").fetchone())
"""
    outcome = run(cluster, work, lines, {"run/log": ""})
    assert outcome.stdout == "6\n", str(outcome)
