"""The user's files when a run is killed, paused or overtaken."""

import os
import re
import shutil
import signal
from pathlib import Path

import pytest

from tessel.protocol.files import STAGED_BYTES
from tests.support.commands import wait_until
from tests.support.scripts import SCRIPT, read_files, write_files
from tests.support.stores import await_seals, kill_with_watcher, stores_of

PRELUDE = """
import os, time
from pathlib import Path
from tessel import *

untracked("../hold"), untracked("../paused")

def hold():
    while os.path.exists("../hold"):
        time.sleep(0.01)

def pause():
    if os.path.exists("../hold"):
        Path("../paused").touch()
    hold()

@task
def stall():  # It keeps the files of later tasks from appearing.
    hold()

@task
def append(path: ReadWriteFile, text):
    with open(path, "a") as file:
        file.write(text)

@task
def fill(folder: WriteDir):
    os.mkdir(folder)
    Path(folder, "a").write_text("a")

@task
def write_deep(path: WriteFile):
    os.mkdir(os.path.dirname(path))
    Path(path).write_text("deep")
"""


@pytest.fixture
def work(tmp_path):
    return tmp_path / "work"


def start_paused(cluster, work, lines, **how):
    write_files(work, {SCRIPT: PRELUDE + lines, "state": "0"})
    (work / "../hold").touch()
    running = cluster.runner.start(work, **how)
    running.wait_for((work / "../paused").exists, "the pause")
    return running


def finish(cluster, work, **how):
    (work / "../hold").unlink(missing_ok=True)
    outcome = cluster.runner.run(work, **how)
    assert outcome.status == 0, str(outcome)
    return outcome


def test_old_file_is_back_soon_after_a_kill(cluster, work):
    with start_paused(cluster, work, 'stall(); append("state", "1"); pause()') as running:
        assert not (work / "state").exists()
        running.kill()
    wait_until((work / "state").is_file, "the old file")
    await_seals(work)
    assert sorted(read_files(work)) == [SCRIPT, "state"]
    assert (work / "state").read_text() == "0"


@pytest.mark.parametrize("options", [[], ["--fresh"]])
def test_next_run_tidies_up_after_a_power_cut(options, cluster, work):
    with start_paused(cluster, work, 'stall(); append("state", "1"); pause()') as running:
        kill_with_watcher(running)
    assert finish(cluster, work, options=options).files["state"][1] == b"01"


@pytest.mark.parametrize("state", ["as-left", "pristine", "edited"])
def test_resume_in_a_renamed_folder_from_another_home(state, cluster, work, tmp_path):
    lines = 'print(open("state").read()); append("./state", "1"); barrier(); pause()'
    job = ["--job", tmp_path.name]
    with start_paused(cluster, work, lines, options=job) as running:
        running.interrupt()
        running.wait()
    moved = work.rename(tmp_path / "moved")
    if state != "as-left":
        (moved / "state").write_text("0" if state == "pristine" else "edited")
    (tmp_path / "hold").unlink()
    outcome = cluster.runner.run(moved, options=job, env={"TESSEL_HOME": str(tmp_path / "empty")})
    if state == "edited":
        assert "so has someone else" in outcome.stderr
        assert outcome.files["state"][1] == b"edited"
    else:
        assert (outcome.stdout, outcome.files["state"][1]) == ("0\n", b"01"), str(outcome)
        assert outcome.report["executed"] == 0


def test_runs_may_take_turns_between_two_homes(cluster, work, tmp_path):
    lines = """
append("state", "1"); barrier()
if os.path.exists("../further"):
    append("state", "2"); barrier()
pause()
"""
    homes = [{"TESSEL_HOME": str(tmp_path / name)} for name in ("one", "two")]
    write_files(work, {SCRIPT: PRELUDE + lines, "state": "0", "../hold": ""})
    for home in homes:
        with cluster.runner.start(work, env=home) as running:
            running.wait_for((tmp_path / "paused").exists, "the pause")
            running.interrupt()
            running.wait()
        (tmp_path / "paused").rename(tmp_path / "further")
    assert finish(cluster, work, env=homes[0]).files["state"][1] == b"012"


def test_other_job_is_told_where_the_old_file_is(cluster, work):
    with start_paused(cluster, work, 'stall(); append("state", "1"); pause()'):
        write_files(work, {"other.py": PRELUDE + 'append("state", "2")'})
        outcome = cluster.runner.run(work, "other.py")
    assert outcome.status != 0
    assert "another Tessel job is writing" in outcome.stderr


def test_other_job_puts_back_what_a_dead_one_set_aside(cluster, work):
    with start_paused(cluster, work, 'stall(); append("state", "1"); pause()') as running:
        kill_with_watcher(running)
    write_files(work, {"other.py": PRELUDE + 'append("state", "2")'})
    assert finish(cluster, work, script="other.py").files["state"][1] == b"02"


def test_edit_between_runs_is_respected(cluster, work):
    with start_paused(cluster, work, 'append("state", "1"); barrier(); pause()') as running:
        running.interrupt()
        running.wait()
    (work / "state").write_text("edited")
    assert "--keep" in cluster.runner.run(work).stderr
    assert finish(cluster, work, options=["--keep=state"]).files["state"][1] == b"edited1"


@pytest.mark.parametrize("stop", ["interrupt", "kill"])
def test_edit_while_the_run_is_alive_is_not_rolled_back(stop, cluster, work):
    with start_paused(cluster, work, 'append("state", "1"); barrier(); pause()') as running:
        (work / "state").write_text("edited")
        getattr(running, stop)()
        running.wait()
    (work / "../hold").unlink()
    refused = cluster.runner.run(work)
    assert (refused.status, refused.files["state"][1]) == (1, b"edited")
    assert finish(cluster, work, options=["--keep=state"]).files["state"][1] == b"edited1"


@pytest.mark.parametrize(
    ("call", "name"),
    [
        ('append("state", LARGE)', "state"),
        ('append("new", LARGE)', "new"),
        ('fill_deep("top", LARGE)', "top/deep/a"),
        ('fill_deep("top", "small")', "top/deep/a"),
    ],
    ids=["updated", "new", "large folder", "small folder"],
)
def test_edit_of_a_staged_output_that_keeps_its_size_is_not_rolled_back(call, name, cluster, work):
    """The script's process only gives such a file its name and its time."""
    lines = f"""
LARGE = "1" * {STAGED_BYTES}

@task
def fill_deep(folder: WriteDir, text):
    os.makedirs(folder + "/deep")
    for name in "ab":
        Path(folder, "deep", name).write_text(text)

{call}; barrier(); pause()
"""
    with start_paused(cluster, work, lines) as running:
        with open(work / name, "r+") as file:
            file.write("edit")
        running.interrupt()
        running.wait()
    (work / "../hold").unlink()
    refused = cluster.runner.run(work)
    assert (refused.status, (work / name).read_text()[:4]) == (1, "edit"), refused.stderr
    assert f"--keep {work / name}." in refused.stderr


def test_edit_of_a_file_that_the_script_has_open_is_saved(cluster, work):
    lines = 'append("state", "1"); print(2, end="", file=open("state", "a+"), flush=True); pause()'
    with start_paused(cluster, work, lines) as running:
        (work / "state").write_text("edited")
        running.interrupt()
        running.wait()
    assert "--undo" in cluster.runner.run(work).stderr
    outcome = finish(cluster, work, options=["--undo"])
    assert outcome.files["state"][1] == b"012"
    assert Path(re.search(r"is now in (\S+)", outcome.stderr)[1]).read_text() == "edited"


def test_file_added_to_a_published_folder_is_kept(cluster, work):
    with start_paused(cluster, work, 'fill("a"); barrier(); pause()') as running:
        (work / "a/notes").write_text("mine")
        running.interrupt()
        running.wait()
    assert "a/notes" in cluster.runner.run(work).stderr
    outcome = finish(cluster, work, options=["--undo"])
    assert outcome.files["a/a"][1] == b"a"
    assert outcome.files["a/notes"][1] == b"mine"


def test_published_folder_is_recognised_after_a_power_cut(cluster, work):
    lines = 'fill("a"); barrier(); append("a/a", "b"); barrier(); pause()'
    with start_paused(cluster, work, lines) as running:
        kill_with_watcher(running)
    outcome = finish(cluster, work)
    assert (outcome.report["executed"], outcome.files["a/a"][1]) == (0, b"ab")


def test_published_folders_do_not_make_their_tasks_run_again(cluster, work):
    with start_paused(cluster, work, 'fill("a"); write_deep("b/c"); barrier(); pause()') as running:
        running.interrupt()
        running.wait()
    outcome = finish(cluster, work)
    assert (outcome.report["executed"], outcome.files["b/c"][1]) == (0, b"deep")


@pytest.mark.parametrize("name", ["new", "state"])
def test_outside_changes_to_a_pending_working_directory_survive(name, cluster, work):
    lines = """
@task
def add(folder: ReadWriteDir):
    Path(folder, "made").touch()
add("."); pause()
"""
    with start_paused(cluster, work, lines) as running:
        (work / name).write_text("mine")
        (work / "../hold").unlink()
        outcome = running.finish()
    assert outcome.files[name][1] == b"mine"
    assert outcome.status == 0 and "made" in outcome.files, str(outcome)


def test_overtaken_run_publishes_nothing(cluster, work):
    lines = 'sync(append("state", os.environ.pop("MARK"))); pause(); barrier()'
    with start_paused(cluster, work, lines, env={"MARK": "old"}) as old:
        os.killpg(old.pid, signal.SIGSTOP)
        assert finish(cluster, work, env={"MARK": "new"}).files["state"][1] == b"0new"
        os.killpg(old.pid, signal.SIGCONT)
        outcome = old.finish()
    assert outcome.status != 0
    assert sorted(outcome.files) == [SCRIPT, "state"]
    assert outcome.files["state"][1] == b"0new"


def test_update_is_applied_once_after_a_kill_of_all(cluster, work):
    lines = 'append("state", "1"); barrier(); stall(); append("state", "2"); pause()'
    with start_paused(cluster, work, lines) as running:
        kill_with_watcher(running)
    assert finish(cluster, work).files["state"][1] == b"012"
    assert not stores_of(work)


@pytest.mark.parametrize("store", ["in-reach", "lost"])
def test_large_original_comes_from_its_store_or_is_asked_for(store, cluster, work, tmp_path):
    original, empty = "0" * 17 * 2**20, {"TESSEL_HOME": str(tmp_path / "empty")}
    write_files(work, {"large": original})
    with start_paused(cluster, work, 'append("large", "1"); barrier(); pause()') as running:
        running.interrupt()
        running.wait()
    if store == "lost":
        await_seals(work)
        shutil.rmtree(*stores_of(work))
        refused = cluster.runner.run(work, env=empty)
        assert refused.status == 1 and "missing or out of reach" in refused.stderr
        assert (work / "large").read_text() == original + "1"
        (work / "large").write_text(original)
    outcome = finish(cluster, work, env=empty, options=["--keep"] * (store == "lost"))
    assert (work / "large").read_text() == original + "1"
    assert outcome.report["executed"] == 0


def test_a_paused_script_does_not_overwrite_its_successors_file(cluster, work):
    lines = 'stall(); pause(); Path("state").write_text(os.environ["TESSEL_WHO"])'
    with start_paused(cluster, work, lines, env={"TESSEL_WHO": "old"}) as old:
        os.killpg(old.pid, signal.SIGSTOP)
        finish(cluster, work, env={"TESSEL_WHO": "new"})
        os.killpg(old.pid, signal.SIGCONT)
        outcome = old.finish()
    assert (outcome.status, outcome.files["state"][1]) == (-signal.SIGKILL, b"new"), str(outcome)
