"""A resumed script leaves the files of an unbroken run, whatever it skips by or makes."""

import sqlite3
from contextlib import closing

import pytest

from tests.files.test_second_runs import Study

HELPERS = """
import json, socket, sqlite3

def reach(moment):
    if moment == open("../stop").read():
        pause()

def bump(name="balance"):
    Path(name).write_text(Path(name).read_text() + "+")

untracked("../programs")

def program(number):
    os.system(f"echo {number} >> ../programs")

def is_done(number):
    return os.path.exists(f"done{number}")
"""
SKIP = "for n in range(4):\n    if is_done(n): continue\n    "
DONE = '\n    reach(f"in {n}")\n    Path(f"done{n}").touch()\n    reach(f"after {n}")\n'
DATABASE = 'base = sqlite3.connect("base"); base.execute("create table if not exists t (n)")\n'
INSERT = 'base.execute("insert into t values (?)", [n]); base.commit()'
SHOW = 'print(base.execute("select * from t").fetchall()); base.close(); os.remove("base")'
#: Each may be stopped at "in 2" or "after 2".
SCRIPTS = {
    "update-above-the-markers": "bump()\n" + SKIP + "pass" + DONE,
    "update-under-a-marker": SKIP + "bump()" + DONE,
    "updates-above-and-under": "bump()\n" + SKIP + "bump()" + DONE + "bump()",
    "update-by-a-task": SKIP + 'deposit("balance"); sync("balance")' + DONE,
    "pending-output": SKIP + 'write(f"out{n}")' + DONE,
    "rows": SKIP + 'print("row", file=open("rows", "a"))' + DONE,
    "rows-by-a-handle": 'file = open("rows", "a", 1)\n' + SKIP + 'file.write("row\\n")' + DONE,
    "list-of-what-is-left": """done = glob.glob("done*")
for n in [n for n in range(4) if f"done{n}" not in done]:
    write(f"out{n}"); bump()"""
    + DONE,
    "folder-as-a-claim": """for n in range(4):
    try:
        os.mkdir(f"run{n}")
    except FileExistsError:
        continue
    reach(f"in {n}"); write(f"run{n}/out"); reach(f"after {n}")""",
    "inputs-moved-when-done": """os.makedirs("old", exist_ok=True)
for name in sorted(glob.glob("m/*")):
    write("out"); shutil.move(name, "old")
reach("in 2"); reach("after 2")""",
    "input-moved-into-a-new-folder": """os.mkdir("run"); shutil.move("balance", "run")
deposit("run/balance"); barrier(); reach("in 2"); reach("after 2")""",
    "new-counter": """count = int(open("count").read()) if os.path.exists("count") else 0
Path("count").write_text(str(count + 1))
reach("in 2"); reach("after 2")""",
    "programs-between-updates": """for n in range(4):
    os.system("true"); bump(); reach(f"in {n}"); reach(f"after {n}")""",
    "database": DATABASE + SKIP + INSERT + DONE + SHOW,
    "database-with-a-log": DATABASE
    + 'base.execute("pragma journal_mode=wal")\nfor n in range(4):\n    '
    + INSERT
    + DONE
    + SHOW,
    "folders": """os.makedirs("archive/all")
for n in range(4):
    (run := Path(f"run/{n}")).mkdir(parents=True)
    print(os.listdir(run), sorted(os.listdir("archive/all")))
    model(run); sync(run); reach(f"in {n}")
    shutil.move(run / "restart", f"archive/all/{n}"); shutil.rmtree(run); reach(f"after {n}")""",
}
#: These start a program for each member, and no resume may start one again.
WITH_PROGRAMS = {
    "update-above": "bump()\n" + SKIP + "program(n)" + DONE,
    "update-under": SKIP + "program(n); bump()" + DONE,
    "update-by-a-task": SKIP + 'program(n); deposit("balance"); sync("balance")' + DONE,
    "pending-output": SKIP + 'program(n); write(f"out{n}")' + DONE,
    "folders": SKIP + 'os.mkdir(f"run{n}"); program(n); Path(f"run{n}/out").touch()' + DONE,
    "marker-by-the-program": SKIP
    + """reach(f"in {n}"); program(n); os.system(f"touch done{n}")
    bump(); print(n, file=open("rows", "a")); reach(f"after {n}")""",
    "download-then-members": """if not os.path.exists("input"):
    for n in range(4): program(n)
    Path("input").touch()
"""
    + SKIP
    + 'bump(); write(f"out{n}")'
    + DONE,
    "list-of-what-is-done": """done = open("done").read() if os.path.exists("done") else ""
for n in range(4):
    if str(n) in done: continue
    program(n); reach(f"in {n}"); print(n, file=open("done", "a")); reach(f"after {n}")""",
    "database-as-progress": DATABASE
    + f"""for n in range(4):
    if base.execute("select * from t where n = ?", [n]).fetchall(): continue
    program(n); reach(f"in {{n}}"); {INSERT}; reach(f"after {{n}}")
"""
    + SHOW,
}


@pytest.fixture
def study(cluster, tmp_path):
    return Study(cluster.runner, tmp_path)


def stop(study, lines, moment):
    (study.work / "../stop").write_text(moment)
    study.crash(HELPERS + lines)
    (study.work / "../stop").write_text("")


def check_resume(study, lines, tmp_path):
    unbroken = Study(study.runner, tmp_path / "unbroken")
    (unbroken.work / "../stop").write_text("")
    resumed = study.run(HELPERS + lines)
    assert resumed.stdout == unbroken.run(HELPERS + lines, "--sequential").stdout
    assert study.files() == unbroken.files()
    assert study.is_tidy()


@pytest.mark.parametrize("name", SCRIPTS)
def test_the_files_are_those_of_an_unbroken_run(name, study, tmp_path):
    stop(study, SCRIPTS[name], "after 2")
    stop(study, SCRIPTS[name], "in 2")
    check_resume(study, SCRIPTS[name], tmp_path)


@pytest.mark.parametrize("name", ["updates-above-and-under", "folders", "database"])
def test_so_they_are_from_another_home(name, study, tmp_path):
    stop(study, SCRIPTS[name], "after 2")
    study.home = tmp_path / "another"
    check_resume(study, SCRIPTS[name], tmp_path)


@pytest.mark.parametrize("name", WITH_PROGRAMS)
def test_programs_that_have_finished_do_not_run_again(name, study, tmp_path):
    stop(study, WITH_PROGRAMS[name], "after 1")
    stop(study, WITH_PROGRAMS[name], "in 2")
    check_resume(study, WITH_PROGRAMS[name], tmp_path)
    assert (tmp_path / "programs").read_text().split() == list("0123")


@pytest.mark.parametrize(
    ("cache", "printed"), [('untracked("cache")', ""), ('"cache"', "making it\n")]
)
def test_a_cache_is_made_again_unless_it_is_untracked(cache, printed, study):
    lines = (
        f"os.makedirs({cache}, exist_ok=True)"
        + """
if not os.path.exists("cache/grid"):
    print("making it")
    Path("cache/grid").write_text("3")
for n in range(int(open("cache/grid").read())):
    write(f"out{n}"); deposit("balance")
"""
    )
    study.fail(lines)
    assert study.run(lines).stdout == printed
    assert study.files()["balance"] == "0+++"


def test_updates_above_and_under_markers_of_programs_are_made_once(study):
    lines = "bump()\n" + SKIP + "program(n); bump()" + DONE
    stop(study, lines, "after 1")
    study.run(HELPERS + lines)
    assert study.files()["balance"] == "0+++++"


def test_a_new_line_that_lists_the_markers_does_not_make_members_be_skipped(study):
    stop(study, SCRIPTS["update-under-a-marker"], "after 1")
    study.run(HELPERS + 'glob.glob("done*")\n' + SCRIPTS["update-under-a-marker"])
    assert study.files()["balance"] == "0++++"


def test_an_analysis_reads_what_is_in_a_folder_that_the_script_made(study):
    lines = 'os.mkdir("run"); write("run/out"); Path("run/note").write_text("!")'
    study.fail(lines)
    (study.work / "run/mine").write_text("mine")
    analysis = 'print(open("run/out").read())\nraise NameError'
    assert "--keep" in study.run(analysis, status=1).stderr
    assert study.run(analysis, "--keep", status=1).stdout == "written\n"
    study.run(lines.replace('os.mkdir("run")', 'os.makedirs("run", exist_ok=True)'))
    found = {name: text for name, text in study.files().items() if name.startswith("run/")}
    assert found == {"run/out": "written", "run/note": "!", "run/mine": "mine"}


@pytest.mark.parametrize("is_edited", [False, True])
def test_what_is_made_again_in_such_a_folder_is_saved_only_if_edited(is_edited, study):
    lines = 'os.mkdir("run"); Path("run/note").write_text("the same")'
    study.fail(lines)
    if is_edited:
        (study.work / "run/note").write_text("mine")
        assert "--undo" in study.run(lines, status=1).stderr
    study.run(lines, *["--undo"] * is_edited)
    assert study.saved() == ["note=mine"] * is_edited


def test_a_file_of_any_size_is_updated_once(study):
    with open(study.work / "large", "wb") as file:
        file.truncate(2**28 + 1)
    lines = """with open("large", "r+b") as file:
    first = file.read(1)[0]; file.seek(0); file.write(bytes([first + 1]))
"""
    study.fail(lines)
    assert study.run(lines + 'print(first); os.remove("large")').stdout == "0\n"


def test_rows_of_a_database_that_another_job_uses_stay(study):
    lines = f"import sqlite3\n{DATABASE}n = {{}}\n{INSERT}\nbase.close()\n"
    (study.work / "../other.py").write_text(lines.format(7))
    other = 'subprocess.run([sys.executable, "-m", "tessel", "run", "../other.py"], check=True)'
    study.fail(lines.format(1) + f"import sys; {other}")
    assert "so has someone else" in study.run(lines.format(1), status=1).stderr
    study.run(lines.format(1), "--keep", "base")
    with closing(sqlite3.connect(study.work / "base")) as base:
        assert (7,) in base.execute("select * from t").fetchall()


AS_SHELVE_DOES = """
import sqlite3
Path("a shelf").touch()
base = sqlite3.connect(Path("a shelf").absolute().as_uri() + "?mode=rw", uri=True)
base.execute("create table if not exists t (n)")
base.execute("insert into t values (1)"); base.commit()
print(base.execute("select * from t").fetchall()); base.close()
"""


@pytest.mark.parametrize("is_there", [False, True])
def test_a_database_that_is_touched_first_is_updated_once(is_there, study):
    if is_there:
        with closing(sqlite3.connect(study.work / "a shelf")) as base:
            base.execute("create table t (n)")
    study.fail(AS_SHELVE_DOES)
    assert study.run(AS_SHELVE_DOES).stdout == "[(1,)]\n"
