"""A second run, of the same script or an edited one, loses no file and repeats no update."""

import os
import subprocess
from pathlib import Path

import pytest

from tests.support.commands import TESSEL
from tests.support.scripts import SCRIPT, read_files, write_files
from tests.support.stores import await_seals, kill_with_watcher, stores_of

PRELUDE = """
import glob, os, shutil, subprocess, time
from pathlib import Path
from tessel import *

def pause():
    Path("../paused").touch()
    time.sleep(600)

@task
def model(folder: ReadWriteDir, name="history"):
    Path(folder, name).write_text("a week")
    with open(Path(folder, "restart"), "a") as file:
        file.write("+")

@task
def roll(folder: ReadWriteDir, year):
    Path(folder, f"year{year}").touch()
    Path(folder, f"year{year - 1}").unlink(missing_ok=True)

@task
def plot(folder: ReadWriteDir):
    Path(folder, "plot").write_text(Path(folder, "history").read_text())

@task
def fill(folder: WriteDir, name):
    os.makedirs(folder, exist_ok=True)
    Path(folder, name).write_text(name)

@task
def deposit(path: ReadWriteFile):
    Path(path).write_text(Path(path).read_text() + "+")

@task
def write(path: WriteFile):
    Path(path).write_text("written")

@task
def read(path: ReadFile):
    return open(path).read()

"""
FAIL = "\nbarrier()\nraise NameError"
BEFORE = {"m/restart": "0", "balance": "0"}
AFTER_MODEL = BEFORE | {"m/restart": "0+", "m/history": "a week"}


class Study:
    def __init__(self, runner, root):
        self.runner, self.work, self.home = runner, root / "work", root / "home"
        write_files(self.work, BEFORE)

    def start(self, lines, *options, folder=None):
        write_files(folder or self.work, {SCRIPT: PRELUDE + lines})
        env = {"TESSEL_HOME": str(self.home)}
        return self.runner.start(folder or self.work, options=options, env=env)

    def run(self, lines, *options, status=0, **where):
        with self.start(lines, *options, **where) as running:
            outcome = running.finish()
        await_seals(where.get("folder", self.work))
        assert outcome.status == status, str(outcome)
        return outcome

    def fail(self, lines, *options):
        assert "NameError" in self.run(lines + FAIL, *options, status=1).stderr

    def crash(self, lines):
        with self.start(lines + "\npause()") as running:
            running.wait_for((self.work / "../paused").exists, "the pause")
            kill_with_watcher(running)
        (self.work / "../paused").unlink()

    def files(self):
        found = read_files(self.work).items()
        return {n: data.decode() for n, (_, data) in found if data is not None and n != SCRIPT}

    def is_tidy(self):
        return not stores_of(self.work) and not os.listxattr(self.work)

    def saved(self):
        files = (path for path in self.home.glob("rolled-back/**/*") if path.is_file())
        return sorted(f"{path.name}={path.read_text()}" for path in files)


@pytest.fixture
def study(cluster, tmp_path):
    return Study(cluster.runner, tmp_path)


ANALYSES = {
    "open": 'print(open("m/history").read())',
    "glob": 'print(*[open(name).read() for name in glob.glob("m*/hist*")])',
    "exists": 'print("a week" * os.path.exists("m/history"))',
    "overwritten": 'print(open("m/restart").read().replace("0+", "a week"))',
    "task": 'print(read("m/history"))',
    "program": 'print(subprocess.getoutput("cat m/h*"))',
    "renamed": 'os.rename("m", "n"); print(open("n/history").read()); os.rename("n", "m")',
}


@pytest.mark.parametrize("synced", ['"balance"', '["m", "balance"]'])
@pytest.mark.parametrize("inserted", ["", 'write("other")'])
def test_a_sync_before_any_path_is_pending_is_no_new_use(synced, inserted, study):
    lines = f'sync({synced})\nprint(open("balance").read())\ndeposit("balance"); model("m")'
    study.fail(lines)
    assert study.run(f"{inserted}\n{lines}").stdout == "0\n"
    assert study.files().items() >= (AFTER_MODEL | {"balance": "0+"}).items()


@pytest.mark.parametrize("stop", ["none", "fail", "crash"])
def test_what_is_not_made_again_comes_back(stop, study):
    study.fail('model("m"); deposit("balance")')
    if stop != "none":
        getattr(study, stop)("")
    study.run("")
    assert study.files() == AFTER_MODEL | {"balance": "0+"}


def test_files_of_other_names_in_a_declared_folder_are_saved_and_can_be_put_back(study):
    study.fail('model("m", "low"); fill("out", "low")')
    notices = study.run('model("m", "high"); fill("out", "high")').stderr
    made = BEFORE | {"m/high": "a week", "out/high": "high", "m/restart": "0+"}
    assert study.files() == made
    command = notices.partition("whose paths are free: ")[2].splitlines()[0]
    subprocess.run(command, shell=True, check=True)
    assert study.files() == made | {"m/low": "a week", "out/low": "low"}


@pytest.mark.parametrize("start", ['model("m")', 'shutil.rmtree("m"); fill("m", "first")'])
def test_files_that_the_job_makes_again_and_removes_stay_away(start, study):
    study.fail(f'{start}\nfor year in range(3): roll("m", year)')
    study.run(f'{start}\nfor year in range(6): roll("m", year)')
    assert [name for name in study.files() if "year" in name] == ["m/year5"]


@pytest.mark.parametrize("folder", ["run", "run/member"])
def test_so_they_do_in_a_folder_that_the_script_made(folder, study):
    start = f'os.makedirs("{folder}")'
    study.crash(f'{start}\nfor year in range(3): roll("{folder}", year)\nbarrier()')
    study.run(f'{start}\nfor year in range(6): roll("{folder}", year)')
    assert [name for name in study.files() if "year" in name] == [f"{folder}/year5"]


def test_an_edited_line_still_sees_the_original(study):
    study.fail('print(open("balance").read())\ndeposit("balance")')
    assert study.run('print(open("balance").read(), 1)\ndeposit("balance")').stdout == "0 1\n"
    assert study.files()["balance"] == "0+"


SET_UPS = {
    "own-absence": 'if os.path.exists("new"):\n    open("new").read()\nelse:\n    {}',
    "marker": 'if not os.path.exists("../ready"):\n    {}; Path("../ready").touch()',
}


@pytest.mark.parametrize("guard", SET_UPS)
def test_a_file_that_the_script_sets_up_once_is_updated_once(guard, study):
    lines = SET_UPS[guard].format('Path("new").write_text("0")') + '\ndeposit("new")'
    study.fail(lines)
    study.run(lines)
    assert study.files()["new"] == "0+"


def test_a_script_that_clears_its_folder_if_it_is_there_resumes(study):
    lines = """
if os.path.exists("runs"):
    shutil.rmtree("runs")
os.makedirs("runs/0")
model("runs/0")"""
    study.fail(lines)
    assert study.run(lines).report["executed"] == 0
    assert (study.files()["runs/0/restart"], study.saved()) == ("+", [])


def test_a_note_added_to_a_folder_does_not_repeat_its_update(study):
    study.fail('model("m")')
    (study.work / "m/notes").write_text("mine")
    study.run('model("m")')
    assert study.files() == AFTER_MODEL | {"m/notes": "mine"}


def test_a_touched_file_is_not_updated_twice(study):
    study.fail('deposit("balance")')
    os.utime(study.work / "balance", (1, 1))
    study.run('deposit("balance")')
    assert study.files()["balance"] == "0+"


def test_an_original_that_an_edit_keeps_out_is_saved(study):
    study.fail('deposit("balance")')
    (study.work / "balance").write_text("edited")
    assert "--keep" in study.run('deposit("balance")', status=1).stderr
    study.run('deposit("balance")', "--keep=balance")
    assert (study.files()["balance"], study.saved()) == ("edited+", ["balance=0"])


@pytest.mark.parametrize("how", ["fresh", "discard"])
def test_giving_a_job_up_keeps_both_contents(how, study, cluster):
    name = study.work.parent.name
    study.fail('model("m")', "--job", name)
    if how == "fresh":
        study.run("", "--job", name, "--fresh")
    else:
        words = [TESSEL, "discard", "--cluster", cluster.folder, name]
        subprocess.run(words, env=os.environ | {"TESSEL_HOME": str(study.home)}, check=True)
    assert (study.files(), study.saved()) == (AFTER_MODEL, ["restart=0"])


def test_the_same_job_name_in_another_folder_leaves_this_one_alone(study):
    other, job = study.work.with_name("other"), ("--job", study.work.parent.name)
    write_files(other, BEFORE)
    study.fail('model("m")', *job)
    study.run('model("m")', *job, folder=other)
    assert study.files() == AFTER_MODEL
    study.run('model("m")', *job)
    assert study.files() == AFTER_MODEL


@pytest.mark.parametrize("what", ["folder", "placeholder"])
def test_what_others_do_to_a_pending_path_is_saved(what, study):
    lines = """
streams = {"stdin": subprocess.PIPE, "stdout": subprocess.DEVNULL}  # Or else the call would wait.
shell = subprocess.Popen("read go; %s", shell=True, cwd="m", **streams)
%s
os.write(shell.stdin.fileno(), b"\\n")
shell.wait()
"""
    if what == "folder":
        study.run(lines % ("printf mine > notes", 'model("m")'))
        assert (Path(study.work, "m/notes").read_text(), study.saved()) == ("mine", [])
    else:
        replace = "printf new > ../new; mv ../new ../balance"
        study.run(lines % (replace, 'write("balance")'), status=1)
        study.run("", "--fresh")
        assert (Path(study.work, "balance").read_text(), study.saved()) == ("new", ["balance=0"])


KILLER = """
import os, signal, sys, psutil

def count_steps(frame, event, function, left=[int(sys.stdin.read() or 0)]):
    if event == "c_return" and function.__module__ == "posix":
        left[0] -= function.__name__ in ("write", "rename", "link", "unlink", "mkdir", "rmdir")
        if not left[0]:
            for child in psutil.Process().children()[: None if %s else 0]:
                child.kill()
            os.kill(os.getpid(), signal.SIGKILL)

sys.setprofile(count_steps)
"""
SECOND_RUNS = {
    "analysis": ANALYSES["open"],
    "one-stage": 'model("m", "history"); fill("out", "a"); barrier()',
}


@pytest.mark.parametrize("step", range(1, 110, 1 if os.environ.get("EVERY_STEP") else 19))
@pytest.mark.parametrize("second", SECOND_RUNS)
def test_a_second_run_can_be_killed_at_any_step(second, step, study):
    first = 'model("m"); deposit("balance"); fill("out", "a"); fill("out/b", "b")'
    study.fail(first)
    source = KILLER % (step % 2) + PRELUDE + SECOND_RUNS[second] + "\nraise NameError"
    write_files(study.work, {SCRIPT: source})
    study.runner.run(study.work, stdin=str(step), env={"TESSEL_HOME": str(study.home)})
    study.run(first if step % 3 else "")
    assert study.files() == AFTER_MODEL | {"balance": "0+", "out/a": "a", "out/b/b": "b"}


NETCDF = """
import netCDF4

def year_in(path):
    with netCDF4.Dataset(path) as data:
        return int(data.year)

@task
def save(path: WriteFile, year):
    with netCDF4.Dataset(path, "w") as data:
        data.year = year
"""


def test_compiled_code_sees_the_original_or_what_was_left_as_python_does(study):
    study.run(NETCDF + 'save("restart.nc", 0)')
    step = NETCDF + 'save("restart.nc", year_in("restart.nc") + 1)'
    study.fail(step)
    study.fail(step)
    analysis = step.replace("\nsave(", "\n# save(") + '\nprint(year_in("restart.nc"))'
    assert study.run(analysis).stdout == "1\n"


UNDECLARED = """
@task
def run(member):
    Path(f"m/history{member}").write_text("a week")
    with open("balance", "a") as file:
        file.write("+")
"""


def test_a_script_may_clear_the_folder_that_its_last_run_made(study):
    lines = """
if os.path.isdir("new"):
    for path in glob.glob("new/*"):
        if os.path.isfile(path):
            os.remove(path)
os.makedirs("new", exist_ok=True)
Path("new/restart").write_text("0")
deposit("new/restart")"""
    study.fail(lines)
    study.run(lines)
    assert (study.files(), study.saved()) == (BEFORE | {"new/restart": "0+"}, [])


def test_a_resumed_run_may_be_cut_off_once_it_has_written_a_path_anew(study):
    write, update = 'Path("tape").write_text("0")\n', 'deposit("tape")'
    study.fail(write + update)
    study.crash(write)
    study.run(write + update)
    assert study.files() == BEFORE | {"tape": "0+"}


def test_an_analysis_by_tasks_that_declare_nothing_sees_what_was_left(study):
    study.fail(UNDECLARED + "run(0)")
    analysis = 'print(task(lambda: (glob.glob("m/hist*"), open("balance").read()))())'
    assert study.run(analysis).stdout == "(['m/history0'], '0+')\n"


def test_what_tasks_do_not_declare_is_updated_once_and_comes_back(study):
    study.fail(UNDECLARED + 'print(os.listdir("m"))\nrun(0)')
    study.run(UNDECLARED + "run(1)")
    made = {"balance": "0+", "m/history0": "a week", "m/history1": "a week"}
    assert study.files() == BEFORE | made


@pytest.mark.parametrize("way", ANALYSES)
def test_an_edited_script_reads_what_the_last_run_left(way, study):
    study.fail('print(os.listdir("."), open("m/restart").read())\nmodel("m")')
    lines = '# print(os.listdir("."), open("m/restart").read())\n' + ANALYSES[way]
    if options := ["--keep"] * (way == "renamed"):  # That changes the stopped run's files.
        assert "--keep" in study.run(lines, status=1).stderr
    assert study.run(lines, *options).stdout == "a week\n"
    assert (study.files(), study.saved()) == (AFTER_MODEL, [])


@pytest.mark.parametrize("way", ["open", "glob"])
@pytest.mark.parametrize("home", ["home", "another"])
def test_the_whole_script_can_follow_an_analysis(way, home, study):
    study.fail('model("m")')
    study.home = study.home.with_name(home)
    assert (
        study.run(ANALYSES[way] + "\nif Path('m/history').exists(): 1 / 0", status=1).stdout
        == "a week\n"
    )
    study.run('model("m")')
    assert (study.files(), study.saved()) == (AFTER_MODEL, [])


def test_a_new_look_before_an_update_sees_the_original(study):
    study.fail('deposit("balance")')
    assert study.run('print(open("balance").read())\ndeposit("balance")').stdout == "0\n"
    assert study.files()["balance"] == "0+"


def test_a_later_stage_alone_is_not_applied_twice(study):
    study.fail('roll("m", 0); model("m")')
    study.run('model("m")')
    assert study.files() == AFTER_MODEL
    assert [path.read_text() for path in study.work.parent.rglob("year0")] == [""]  # It is saved.


def test_another_task_builds_on_what_the_last_run_left(study):
    study.fail('model("m")')
    study.run('plot("m")' + FAIL, status=1)
    assert study.run('plot("m")').report["executed"] == 0
    assert (study.files(), study.saved()) == (AFTER_MODEL | {"m/plot": "a week"}, [])


@pytest.mark.parametrize("home", ["home", "another"])
def test_the_whole_script_can_follow_an_analysis_that_was_killed(home, study):
    study.fail('model("m")')
    study.home = study.home.with_name(home)
    study.crash(ANALYSES["glob"])
    study.run('model("m")')
    assert (study.files(), study.saved()) == (AFTER_MODEL, [])
