"""Other programs and other accounts use the folders that tasks write."""

import os
import stat
import struct
import sys

import pytest

from tessel.trees.tree import Packed
from tests.support.folders import shared_folder
from tests.support.scripts import EMBEDDED, ORACLE, SCRIPT, Runner, read_files, write_files

PRELUDE = """
import os, shutil, time
from pathlib import Path
from tessel import ReadWriteDir, ReadWriteFile, WriteFile, barrier, task, untracked

untracked("../hold"), untracked("../called")

def hold():
    Path("../called").touch()
    while os.path.exists("../hold"):
        time.sleep(0.01)

@task
def step(run: ReadWriteDir, name="restart"):
    with open(f"{run}/{name}", "a") as file:
        file.write("task")

@task
def clear(run: ReadWriteDir):
    shutil.rmtree(f"{run}/old")

@task
def add(table: ReadWriteFile):
    with open(table, "a") as file:
        file.write("task")

@task
def save(path: WriteFile, text="task"):
    with open(path, "w") as file:
        file.write(text)

@task
def slow():
    hold()
"""
COLLEAGUE, ANN = 61001, 61002
ACCESS, DEFAULT = "system.posix_acl_access", "system.posix_acl_default"
#: Root with none of its rights stands for an ordinary account.
ORDINARY = ("setpriv", "--bounding-set=-all", "--inh-caps=-all", sys.executable)
as_root = pytest.mark.skipif(os.geteuid() != 0, reason="it needs files of two accounts")


@pytest.fixture
def work(tmp_path):
    return tmp_path / "work"


def while_pending(cluster, work, call, meanwhile):
    """An earlier task holds up the call's outputs, and the script holds up its own end."""
    (hold := work.parent / "hold").touch()
    lines = f"slow()\n{call}\nPath('../submitted').touch()\nhold()\n"
    write_files(work, {SCRIPT: PRELUDE + lines})
    with cluster.runner.start(work) as running:
        running.wait_for((work.parent / "submitted").exists, "the call")
        meanwhile()
        hold.unlink()
        return running.finish()


def contents(folder):
    return {name: data for name, (_, data) in read_files(folder).items() if data is not None}


def test_others_changes_to_a_pending_folder_stay(cluster, work):
    run = work / "run"
    write_files(run, {"restart": "old ", "notes": "old", "core": "junk", "log": "1"})
    with open(run / "log", "a", buffering=1) as log:

        def meanwhile():
            write_files(run, {"notes": "edited", "plots/map": "new"})
            (run / "core").unlink()
            log.write("2\n")

        outcome = while_pending(cluster, work, "step('run'), step('run')", meanwhile)
        log.write("3\n")
    assert outcome.status == 0, str(outcome)
    assert contents(run) == {
        "restart": b"old tasktask",
        "notes": b"edited",
        "plots/map": b"new",
        "log": b"12\n3\n",
    }


@pytest.mark.parametrize(
    ("call", "name"), [("step('run')", "restart"), ("clear('run')", "old/new")]
)
def test_a_change_that_the_tasks_would_undo_stops_the_run(cluster, work, call, name):
    run, files = work / "run", {"restart": b"old", "old/file": b"old"}
    write_files(run, files)
    lines = f"step('run', 'other'), {call}"
    outcome = while_pending(cluster, work, lines, lambda: write_files(run, {name: "edited"}))
    assert outcome.status == 1
    assert f"run/{name} was changed" in outcome.stderr
    assert contents(run) == files | {name: b"edited"}


@pytest.mark.parametrize("call", ["add('run/table')", "step('run', 'table')"])
def test_a_file_that_another_program_holds_stays_the_same_file(cluster, work, call):
    write_files(work, {SCRIPT: PRELUDE + call, "run/table": "old "})
    with open(work / "run/table", "a") as table:
        outcome = cluster.runner.run(work)
        table.write(" later")
    assert outcome.files["run/table"][1] == b"old task", str(outcome)
    assert (work / "run/table").read_text() == "old task later"


def test_a_change_as_the_call_reads_the_file_stops_the_run(cluster, work):
    lines = """
import sys
def interfere(event, arguments):  # Stands for another program, just before the file is set aside.
    if event == "os.rename" and arguments[0] == os.getcwd() + "/table":
        with open("table", "a") as file:
            file.write("other")
sys.addaudithook(interfere)
add("table")
"""
    write_files(work, {SCRIPT: PRELUDE + lines, "table": "old "})
    outcome = cluster.runner.run(work)
    assert "table was changed" in outcome.stderr, str(outcome)
    assert (work / "table").read_text() == "old other"


def test_a_file_added_to_a_folder_that_has_appeared_stays(cluster, work):
    (hold := work.parent / "hold").touch()
    write_files(work, {SCRIPT: PRELUDE + "step('run')\nhold()\nstep('run')", "run/restart": ""})
    with cluster.runner.start(work) as running:
        running.wait_for((work / "run/restart").read_text, "the first step")
        write_files(work, {"run/notes": "mine"})
        hold.unlink()
        assert running.wait() == 0, str(running)
    assert contents(work / "run") == {"restart": b"tasktask", "notes": b"mine"}


def test_a_caught_crash_keeps_what_earlier_tasks_put_in_the_folder(cluster, work):
    lines = """
from tessel import TaskCrashed
@task(timeout=0.1)
def hang(run: ReadWriteDir):
    time.sleep(600)
step("run"), step("run"), save("run/history"), save("other/history")
for folder in "run", "other":
    try:
        hang(folder)
    except TaskCrashed:
        print(sorted(os.listdir(folder)))
"""
    write_files(work, {SCRIPT: PRELUDE + lines, "run/restart": "", "other/input": ""})
    outcome = cluster.runner.run(work)
    assert outcome.stdout == "['history', 'restart']\n['history', 'input']\n", str(outcome)
    assert outcome.status == 0, str(outcome)
    assert contents(work / "run") == {"restart": b"tasktask", "history": b"task"}


def test_an_input_that_is_cut_short_as_it_is_read_is_an_error(tmp_path):
    (path := tmp_path / "input").write_bytes(b"x" * 2**22)
    pieces = iter(Packed(str(path)))
    first = next(pieces)
    os.truncate(path, 0)
    assert isinstance(first, bytes)  # To touch a mapping now would kill this process.
    with pytest.raises(RuntimeError, match="cut short"):
        list(pieces)


def test_files_may_vanish_as_a_folder_is_read(tmp_path):
    class Remover:
        def __contains__(self, path):
            if path.endswith("swap"):
                os.unlink(path)

    write_files(tmp_path, {"data": "", "swap": ""})
    assert [name for name, _, _ in Packed(str(tmp_path), Remover()).items] == ["", "/data"]


def test_no_listing_shows_a_store(tmp_path):
    lines = """
add("a.txt")
barrier()
print(list(Path().glob(".tessel*")), list(Path("/dev/shm").glob(".tessel-undo-*")))
print([name for top in (".", "/dev/shm") for name in os.listdir(top) if ".tessel-undo" in name])
"""
    with shared_folder() as folder:
        write_files(folder, {SCRIPT: PRELUDE + lines, "a.txt": "old"})
        outcome = EMBEDDED.run(folder, env={"TESSEL_HOME": str(tmp_path)})
    assert outcome.stdout == "[] []\n[]\n", str(outcome)


def test_no_task_finds_a_draft_in_a_folder(cluster, work):
    lines = """
import subprocess
@task
def look():
    return os.listdir("out"), subprocess.getoutput("ls -A out")
print(look())
"""
    write_files(
        work, {SCRIPT: PRELUDE + lines, "out/a": "", "out/.tessel-0123456789abcdef.new": ""}
    )
    assert cluster.runner.run(work).stdout == "(['a'], 'a')\n"


@as_root
@pytest.mark.parametrize("call", ["save('run/hers')", "add('run/hers')", "step('run', 'hers')"])
def test_a_colleagues_file_is_not_replaced(work, call):
    write_files(work, {SCRIPT: PRELUDE + call, "run/hers": "hers"})
    os.chown(work / "run/hers", COLLEAGUE, COLLEAGUE)
    outcome = Runner(ORDINARY).run(work)
    assert outcome.status == 1
    assert "PermissionError" in outcome.stderr
    assert (work / "run/hers").read_text() == "hers"


@as_root
def test_a_colleagues_files_stay_hers(work):
    write_files(work, {SCRIPT: PRELUDE + "step('run')\nadd('all')", "run/plots/map": "", "all": ""})
    for name in "run/plots", "run/plots/map", "all":
        os.chown(work / name, COLLEAGUE, COLLEAGUE)
    os.chmod(work / "all", 0o666)
    outcome = Runner(ORDINARY).run(work)
    assert outcome.status == 0, str(outcome)
    assert (work / "all").read_text() == (work / "run/restart").read_text() == "task"
    assert {(work / name).stat().st_uid for name in ("run/plots/map", "all")} == {COLLEAGUE}


@as_root
@pytest.mark.parametrize("call", ["save('run/final')", "step('run', 'final')"])
def test_nodes_that_run_as_root_meet_a_files_protection(cluster, work, call):
    lines = f"try:\n    {call}\nexcept PermissionError:\n    print('refused')"
    write_files(work, {SCRIPT: PRELUDE + lines, "run/final": "published"})
    os.chmod(work / "run/final", 0o444)
    outcome = Runner((*ORDINARY[:-1], *cluster.runner.words), cluster.runner.env).run(work)
    assert (outcome.status, outcome.stdout) == (0, "refused\n"), str(outcome)
    assert (work / "run/final").read_text() == "published"


def give_list(path, attribute, most):
    """Let the owner and Ann in, and nobody else."""
    rows = (1, most, -1), (2, most, ANN), (4, 0, -1), (0x10, most, -1), (0x20, 0, -1)
    value = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *row) for row in rows)
    try:
        os.setxattr(path, attribute, value)
    except OSError:
        pytest.skip("the file system keeps no access lists")


def rights_in(folder):
    return {
        str(path.relative_to(folder)): (
            stat.filemode(path.stat().st_mode),
            {name: os.getxattr(path, name) for name in {ACCESS, DEFAULT} & {*os.listxattr(path)}},
        )
        for path in folder.rglob("*")
    }


def test_outputs_get_the_access_lists_that_they_do_line_by_line(cluster, tmp_path):
    lines = """
save("old"), save("listed/new"), save("listed/large", "x" * 2**21), barrier()
save("listed/new"), step("run", "old"), step("run", "listed/new")
"""
    found = []
    for runner in ORACLE, cluster.runner:
        work = tmp_path / str(len(found))
        write_files(work, {SCRIPT: PRELUDE + lines, "old": "", "run/old": ""})
        for folder in work, work / "run":
            give_list(folder / "old", ACCESS, 6)
            (folder / "listed").mkdir()
            give_list(folder / "listed", DEFAULT, 7)
        assert runner.run(work).status == 0
        found.append(rights_in(work))
    assert found[1] == found[0]


def test_outputs_take_no_access_list_from_the_nodes_folder(tmp_path, work):
    (home := tmp_path / "home").mkdir()
    give_list(home, DEFAULT, 7)
    write_files(work, {SCRIPT: PRELUDE + "os.umask(0o077)\nsave('new')"})
    outcome = EMBEDDED.run(work, env={"TESSEL_HOME": str(home)})
    assert outcome.files["new"][0] == "-rw-------", str(outcome)
