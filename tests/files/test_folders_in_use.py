"""Calls on a folder that the script, or a program of its, is using; and what a failure leaves."""

import pytest

from tests.files.test_sharing_folders import PRELUDE, contents, while_pending
from tests.support.scripts import SCRIPT, assert_same, run_with_oracle, write_files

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


MOVES = [
    "os.rename('run/now', 'run/1990')",
    "print('end', file=open('run/now/log', 'a')), os.rename('run/now/log', 'run/1990')",
    "os.rename('run/now/log', 'run/now/log.1'), Path('run/now/log').touch()",
]
OTHER_DEEDS = [
    "Path('run/now/log').write_text('anew'), os.rename('run/now/log', 'run/1990')",
    "os.system('mv run/now/log archive')",
    "os.remove('run/now/log'), Path('run/now/log.csv').write_text('first')",
    "shutil.copy('run/now/log', 'run/1990'), os.truncate('run/now/log', 0)",
]


def moving(deed):
    return f"@task\ndef move(run: ReadWriteDir):\n    {deed}\n"


@pytest.mark.parametrize("deed", MOVES + OTHER_DEEDS)
def test_an_open_log_follows_a_task_that_moves_it(cluster, tmp_path, deed):
    lines = "log = open('run/now/log', 'a')\nlog.write('buffered')\nmove('run')\n"
    lines += "print('later', file=log, flush=True)\nstep('run')\nlog.write('last')\nlog.close()\n"
    files = {SCRIPT: PRELUDE + moving(deed) + lines, "run/now/log": "first"}
    assert_same(*run_with_oracle(cluster.runner, tmp_path, files))


@pytest.mark.parametrize("lock", ["flock", "lockf"])
def test_an_open_log_takes_its_lock_along(cluster, tmp_path, lock):
    lines = f"""
import fcntl, subprocess, sys
@task
def archive(run: ReadWriteDir):
    if "{lock}" == "flock":  # Line by line, this would give up the other kind.
        Path(run, "log").write_text("archived")
    os.rename(f"{{run}}/log", f"{{run}}/log.1990")
def is_free():
    probe = "import fcntl; fcntl.{lock}(open('run/log.1990', 'a'), fcntl.LOCK_EX | fcntl.LOCK_NB)"
    return subprocess.run([sys.executable, "-c", probe], capture_output=True).returncode == 0
with open("run/log", "a") as log:
    fcntl.{lock}(log, fcntl.LOCK_EX)
    archive("run")
    print(is_free())
    log.write("later")
print(is_free())
"""
    files = {SCRIPT: PRELUDE + lines, "run/log": "first"}
    assert_same(*run_with_oracle(cluster.runner, tmp_path, files))


def test_an_open_log_follows_a_task_to_another_output(cluster, tmp_path):
    lines = """
@task
def archive(log: ReadWriteFile, out: WriteFile):
    os.rename(log, out)
with open("log", "w") as log:
    for year in range(3):
        print(year, file=log, flush=True)
        archive(f"log{year - 1}" if year else "log", f"log{year}")
    print("end", file=log)
"""
    assert_same(*run_with_oracle(cluster.runner, tmp_path, {SCRIPT: PRELUDE + lines}))


def test_a_task_removes_an_empty_open_log_and_writes_a_file_of_its_stem(cluster, tmp_path):
    lines = moving("os.remove('run/run.log'), Path('run/run.csv').write_text('rows')")
    lines += "with open('run/run.log', 'a') as log:\n    move('run')\n    log.write('later')\n"
    files = {SCRIPT: PRELUDE + lines, "run/run.log": ""}
    assert_same(*run_with_oracle(cluster.runner, tmp_path, files))


def test_a_resumed_run_moves_its_log_again(cluster, work):
    lines = moving(MOVES[1]) + "log = open('run/now/log', 'a')\nmove('run')\n"
    lines += "print('later', file=log, flush=True)\nassert os.path.exists('../go')\n"
    assert "AssertionError" in run(cluster, work, lines, {"run/now/log": "first"}).stderr
    (work.parent / "go").touch()
    outcome = cluster.runner.run(work)
    assert (outcome.status, outcome.report["executed"]) == (0, 0), str(outcome)
    assert contents(work / "run") == {"1990": b"firstend\nlater\n"}


@pytest.mark.parametrize("deed", MOVES)
def test_a_task_may_not_move_a_log_that_a_pool_shares(cluster, work, deed):
    lines = moving(deed) + "log = open('run/now/log', 'a')\n"
    lines += "pool = multiprocessing.get_context('fork').Pool(1)\nmove('run')\nlog.write('later')\n"
    outcome = run(cluster, work, lines, {"run/now/log": "first"})
    assert "close the file before the call" in outcome.stderr
    assert contents(work / "run") == {"now/log": b"first"}


def test_a_daemon_finds_what_a_task_has_written(cluster, work):
    lines = """
reader = "until [ -e go ]; do sleep 0.02; done; cp run/log draft; mv draft seen"
os.system(f"setsid -f timeout 60 sh -c '{reader}' > /dev/null 2>&1")
@task
def slow(run: ReadWriteDir):
    time.sleep(0.5)
    Path(run, "log").write_text("new")
slow("run")
Path("go").touch()
while not os.path.exists("seen"):
    time.sleep(0.02)
print(Path("seen").read_text())
"""
    outcome = run(cluster, work, lines, {"run/log": "old"})
    assert outcome.stdout == "new\n", str(outcome)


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


@pytest.mark.parametrize("stops", [1, 2])
def test_a_resume_does_not_bring_back_a_new_log_that_a_task_renamed(cluster, work, stops):
    lines = """
@task
def archive(run: ReadWriteDir):
    os.rename(f"{run}/log", f"{run}/log.1990")
log = open("run/log", "a")
print("a", file=log, flush=True)
archive("run")
print("b", file=log, flush=True)
open("run/log.1990").close()
if os.path.exists("../stop"):
    raise RuntimeError("stop here")
"""
    write_files(work, {SCRIPT: PRELUDE + lines, "run/input": "", "../stop": ""})
    for _ in range(stops):
        assert "stop here" in cluster.runner.run(work).stderr
    (work.parent / "stop").unlink()
    assert (outcome := cluster.runner.run(work)).status == 0, str(outcome)
    assert contents(work / "run") == {"input": b"", "log.1990": b"a\nb\n"}
