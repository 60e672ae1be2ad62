"""Finished files appear in their folders while the script goes on."""

import os
from pathlib import Path

import pytest

from tests.support.commands import wait_until
from tests.support.scripts import ORACLE, SCRIPT, assert_same, read_files, write_files
from tests.support.stores import await_seals, stores_of

PRELUDE = """
import os, shutil, time
from pathlib import Path
from tessel import *

untracked("../hold"), untracked("../late")

def hold(name="../hold"):
    while os.path.exists(name):
        time.sleep(0.01)

@task
def write(path: WriteFile, text, times=1):
    os.makedirs(os.path.dirname(path) or ".", exist_ok=True)
    Path(path).write_text(text * times)

@task
def fill(folder: WriteDir, text):
    os.makedirs(folder, exist_ok=True)
    Path(folder, "inside").write_text(text * 50_000)

@task
def read(path: ReadFile):
    return Path(path).read_text()[:9]

@task
def list_all(folder: ReadDir):
    return sorted(str(path) for path in Path(folder).rglob("*"))

@task
def renew(folder: ReadWriteDir):
    os.remove(f"{folder}/state")
    Path(folder, "state").touch()

@task
def slow(name="../hold"):
    hold(name)

@task
def fail():
    raise ValueError("no")
"""


@pytest.fixture
def work(tmp_path):
    (tmp_path / "hold").touch()
    return tmp_path / "work"


def start(cluster, work, lines, **how):
    write_files(work, {SCRIPT: PRELUDE + lines})
    return cluster.runner.start(work, **how)


def holds(path, text):
    return lambda: path.is_file() and path.read_text() == text


def line_by_line(work, lines):
    write_files(expected := work.with_name("expected"), {SCRIPT: PRELUDE + lines})
    return ORACLE.run(expected)


@pytest.mark.parametrize(
    "doing",
    [
        "hold()",
        "sync(slow())",
        "slow()",
        "slow(); os.listdir('out')",
        "while os.path.exists('../hold'): slow()",
    ],
)
def test_files_appear_whatever_the_script_is_doing_and_stay_after_ctrl_c(doing, cluster, work):
    lines = """
write("out/small", "a"), write("out/large", "b", 2_000_000), fill("out/folder", "c")
write("out/moved.tmp", "d")
os.replace("out/moved.tmp", "out/moved")
sync(read("out/moved"))
@task
def last(path: WriteFile): hold()
last("out/last")
"""
    with start(cluster, work, lines + doing, options=["--window", "1MB"]) as running:
        running.wait_for(holds(work / "out/moved", "d"), "the last finished file")
        assert (work / "out/large").read_text() == "b" * 2_000_000
        running.interrupt()
        assert running.wait() != 0
    await_seals(work)
    made = {"out", "out/small", "out/large", "out/folder", "out/folder/inside", "out/moved"}
    assert set(read_files(work)) == {SCRIPT, *made}


def test_files_wait_for_earlier_tasks_and_none_follows_a_failure(cluster, work):
    lines = """
@task
def fail_late():
    hold("../late")
    raise ValueError("no")
write("first", "a", 100_000), fail_late()
sync([write("second", "b", 100_000), write("third", "c")])
Path("written").touch()
hold()
"""
    (work.parent / "late").touch()
    with start(cluster, work, lines) as running:
        running.wait_for((work / "written").exists, "the later tasks")
        running.wait_for((work / "first").exists, "the first file")
        (work.parent / "late").unlink()
        (work.parent / "hold").unlink()
        outcome = running.finish()
    assert "ValueError: no" in outcome.stderr
    assert set(outcome.files) == {SCRIPT, "first"}


def test_files_go_on_appearing_after_a_failure_that_the_script_survives(cluster, work):
    lines = "try:\n    fail()\nexcept ValueError:\n    pass\nwrite('after', 'a')\nhold()"
    with start(cluster, work, lines) as running:
        running.wait_for(holds(work / "after", "a"), "the file")


def test_a_shown_file_that_is_written_again_cannot_pass_for_the_new_one(cluster, work):
    lines = """
@task
def rewrite(path: WriteFile):
    hold("../late")
    Path(path).write_text("new")
write("state", "old")
hold()
rewrite("state")
print(read("state"))
"""
    (work.parent / "late").touch()
    with start(cluster, work, lines) as running:
        running.wait_for(holds(work / "state", "old"), "the first version")
        (work.parent / "hold").unlink()
        running.wait_for((work / "state").is_symlink, "its withdrawal")
        assert not (work / "state").exists()
        running.interrupt()
        running.wait()
    assert (work / "state").read_text() == "old"
    (work.parent / "late").unlink()
    assert cluster.runner.run(work).stdout == "new\n"


@pytest.mark.parametrize("first_run_is_slow", [False, True])
def test_calls_are_the_same_whether_or_not_files_were_shown(first_run_is_slow, cluster, work):
    """One run makes its later calls once the files have appeared, and the other before."""
    lines = """
gate = slow("../late")
os.makedirs("top", exist_ok=True)
write("top/made/deep/a", "a"), write("other/b", "b"), write("third/c", "c", 100_000)
write("other/c", "c"), write("third/b", "b"), write("gone/c", "c"), write("gone/d", "d")
Path("private").touch(0o600), os.makedirs("run", exist_ok=True), shutil.copy("private", "run/state")
renew("run"), write("marker", "m")
hold("../pause")
results = [list_all("top"), list_all("other")]
fill("third", "x")
shutil.rmtree("gone")
shutil.copy("private", "run/state")
os.replace("top/made/deep/a", "top/made/deep/z")
results += [list_all("third"), read("top/made/deep/z"), write("gone/e", "e")]
Path("../called").touch()
print(sync([gate, *results]), flush=True)
barrier()
hold()
"""
    lines = "untracked('../pause'), untracked('../called')" + lines
    pause, late, called = (work.parent / name for name in ("pause", "late", "called"))
    (pause if first_run_is_slow else late).touch()
    with start(cluster, work, lines) as running:
        running.wait_for((work / "marker" if first_run_is_slow else called).exists, "the pause")
        pause.unlink(missing_ok=True), late.unlink(missing_ok=True)
        running.wait_for((work / "gone/e").exists, "the last file")
        running.wait_for(lambda: running.stdout, "the results")
        running.interrupt()
        running.wait()
    (work.parent / "hold").unlink()
    (work / "marker").unlink()
    if not first_run_is_slow:
        pause.touch()
    with cluster.runner.start(work) as running:
        running.wait_for((work / "marker").exists, "the files again")
        pause.unlink(missing_ok=True)
        outcome = running.finish()
    assert_same(line_by_line(work, lines), outcome)
    assert outcome.report["executed"] == 0, outcome.stderr


def test_a_path_that_is_rewritten_in_step_with_its_tasks_is_seldom_fetched(cluster, work):
    lines = "for n in range(300): sync(write('state', str(n % 10), 10_000))"
    (work.parent / "hold").unlink()
    with start(cluster, work, lines) as running:
        outcome = running.finish()
    assert outcome.files["state"][1] == b"9" * 10_000
    assert outcome.report["script_file_bytes"] <= 12 * 10_000


def test_a_change_to_a_shown_file_is_not_passed_over(cluster, work):
    with start(cluster, work, "write('a', 'a'), write('b', 'b')\nhold()\nprint(read('b'))") as run:
        wait_until(holds(work / "b", "b"), "the files")
        os.rename(work / "a", work.parent / "taken")  # That is the user's right.
        (work / "b").write_text("edited")
        (work.parent / "hold").unlink()
        outcome = run.finish()
    assert outcome.status != 0
    assert "/b was changed by compiled code or another program" in outcome.stderr


def test_a_resume_needs_no_freed_version_of_a_folder_that_was_shown(cluster, work):
    lines = """
@task
def grow(folder: ReadWriteDir):
    Path(folder, str(len(os.listdir(folder)))).write_text("grown")
untracked("../called")
grow("data")
hold("../late")
sync([grow("data"), grow("data")]), sync(slow("../nothing"))
Path("../called").touch()
hold()
"""
    write_files(work, {"data/0": "0", "../late": ""})
    with start(cluster, work, lines) as running:
        running.wait_for((work / "data/1").exists, "the first version")
        (work.parent / "late").unlink()
        running.wait_for((work.parent / "called").exists, "the later versions")
        running.kill()
        running.wait()
    (work.parent / "hold").unlink()
    outcome = cluster.runner.run(work)
    assert sorted(os.listdir(work / "data")) == ["0", "1", "2", "3"]
    assert outcome.report["executed"] == 0, outcome.stderr


def test_a_folder_that_holds_only_one_pending_file_can_be_read(cluster, work):
    lines = "write('only/a', 'a')\nprint(list_all('only'))"
    with start(cluster, work, lines) as running:
        assert_same(line_by_line(work, lines), running.finish())


@pytest.mark.parametrize("then", ["", "hold()", "os.system('true'); hold()", "barrier()"])
def test_small_files_are_written_ahead_of_their_turn_and_out_of_sight(then, cluster, work):
    lines = """
slow("../late")
write("out/a", "ahead", 1000), fill("out/folder", "c"), write("out/b", "old"), write("out/c", "c")
hold("../pause")
write("out/b", "new")
Path("../late").unlink(missing_ok=True)
"""
    lines = "untracked('../pause')" + lines + then
    write_files(work, {"../late": "", "../pause": ""})

    def is_staged():
        walks = (each for store in stores_of(work) for each in os.walk(store))
        found = [Path(top, name) for top, _, names in walks for name in names]
        return any(path.name.isdigit() and path.read_bytes()[:5] == b"ahead" for path in found)

    with start(cluster, work, lines) as running:
        running.wait_for(is_staged, "the staged file")
        assert not (work / "out").exists()
        (work.parent / "pause").unlink()
        running.wait_for(holds(work / "out/b", "new"), "the last file")
        (work.parent / "hold").unlink()
        outcome = running.finish()
    assert_same(line_by_line(work, lines), outcome)
    assert (work / "out/a").stat().st_nlink == 1
    assert (work / "out/a").stat().st_mtime_ns < (work / "out/c").stat().st_mtime_ns


@pytest.mark.parametrize("mode", ["ReadWriteDir", "WriteDir"])
@pytest.mark.parametrize("second", "ab", ids=["synced", "only shown"])
def test_no_file_of_a_shown_folder_comes_back_once_a_later_task_removes_it(
    mode, second, cluster, work
):
    """Two runs stop with different versions shown, and the last publishes an earlier one first."""
    lines = f"""
@task
def replace_all(folder: {mode}, name):
    shutil.rmtree(folder, ignore_errors=True)
    os.mkdir(folder)
    Path(folder, name).write_text(name)
os.makedirs("out", exist_ok=True)
for name in "abcd":
    replace_all("out", name)
    if name == "a":
        barrier()
    hold(untracked("../hold-" + name))
"""
    for names in "bc", second:
        for name in names:
            (work.parent / f"hold-{name}").touch()
        with start(cluster, work, lines) as running:
            for name in names:
                running.wait_for(holds(work / "out" / name, name), "the folder")
                if name == names[-1]:
                    running.interrupt()
                    running.wait()
                (work.parent / f"hold-{name}").unlink()
    assert_same(line_by_line(work, lines), cluster.runner.run(work))
