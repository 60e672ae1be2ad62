"""Finding a job's store again, and stopping when it cannot be found."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path
from types import SimpleNamespace

import pytest

from tessel.system.removal import remove
from tessel.undo import machines, watcher
from tessel.undo.jobs import Index
from tests.undo.test_strangers import CONVERT

#: A stand-in for NFS, which may have no times of birth, attributes, leases or locks.
BARE = """
import errno, fcntl, os
from tessel.undo import machines
def refuse(*args, **options):
    raise OSError(errno.EOPNOTSUPP, "not supported")
os.setxattr = os.getxattr = os.listxattr = os.removexattr = fcntl.fcntl = refuse
machines.birth_of = lambda path: 0
"""


@pytest.fixture(params=["", BARE], ids=["local", "bare"])
def stopped(project, request):
    project.flags = ["--setup", request.param]
    project.write(CONVERT, tas="300")
    project.stop()
    return project


def store_of(project):
    return project.runs()[0].parent


def test_the_script_does_not_meet_the_store(project):
    project.write(
        'os.remove("a"); print(os.listdir(), os.listdir("..").count(".tessel-undo-0"))', a=""
    )
    assert project.run().stdout == "['s.py'] 0\n"


def test_a_renamed_folder_resumes_and_a_new_one_has_its_own_job(stopped):
    old = stopped.work
    stopped.work = old.rename(stopped.top / "renamed")
    old.mkdir()
    renamed, stopped.work = stopped.work, old
    stopped.write(CONVERT, tas="400")
    stopped.run()
    assert stopped.read("tas") == "127"
    stopped.work = renamed
    stopped.run()
    assert stopped.read("tas") == "27"
    assert stopped.is_tidy()


def test_the_folder_that_holds_the_store_may_be_renamed(stopped):
    stopped.top = stopped.top.rename(stopped.top.with_name("other"))
    stopped.work = stopped.top / "work"
    stopped.run()
    assert stopped.read("tas") == "27"


def test_a_job_that_moves_again_and_again_takes_its_latest_log(stopped):
    """Each move leaves a copy of the store, and those are listed in any order."""
    for number in range(6):
        old, stopped.work = stopped.work, stopped.top / f"copy{number}"
        subprocess.run(["cp", "-r", old, stopped.work], check=True)
        stopped.stop("--moved-from", stopped.top)
    stopped.run()
    assert stopped.read("tas") == "27"


def test_a_copy_resumes_if_told_where_it_is_from(stopped):
    old, stopped.work = stopped.work, stopped.top / "copy"
    subprocess.run(["cp", "-r", old, stopped.work], check=True)
    stopped.run("--moved-from", old)
    assert stopped.read("tas") == "27"
    stopped.work = old
    stopped.run()
    assert stopped.read("tas") == "27"


def test_a_copy_with_the_flag_does_not_update_twice(project):
    project.write(CONVERT, tas="300")
    project.stop()
    old, project.work = project.work, project.top / "copy"
    shutil.copytree(old, project.work)
    assert f"--moved-from {old}" in project.refusal()


def test_a_copy_on_another_file_system_brings_its_store(stopped):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other:
        old, stopped.top = stopped.work, Path(other, "top")
        shutil.copytree(old.parent, stopped.top, symlinks=True)
        shutil.rmtree(old.parent)
        stopped.work = stopped.top / "work"
        stopped.run("--moved-from", old)
        assert stopped.read("tas") == "27"


def test_a_copy_at_the_same_path_resumes(stopped):
    subprocess.run(
        "cp -r work copy; rm -r work; mv copy work", shell=True, cwd=stopped.top, check=True
    )
    stopped.run()
    assert stopped.read("tas") == "27"


def test_a_missing_store_stops_the_run(stopped):
    remove(str(store_of(stopped).parent))
    assert "missing or out of reach" in stopped.refusal()
    remove(str(stopped / "out"))
    stopped.run("--keep")
    assert stopped.read("tas") == "-246"
    assert stopped.is_tidy()


@pytest.mark.parametrize("part", ["log", "items", "../index"])
def test_a_missing_part_stops_the_run(stopped, part):
    remove(str(stopped.runs()[0] / part))
    assert "missing" in stopped.refusal()


def test_a_log_that_was_cut_short_stops_the_run(stopped):
    with open(stopped.runs()[0] / "log", "r+b") as log:
        log.truncate(4200)
    assert "older than" in stopped.refusal()


def test_a_store_from_a_backup_stops_the_run(stopped):
    backup = shutil.copytree(store := store_of(stopped), stopped.control / "backup")
    stopped.stop()
    shutil.rmtree(store)
    backup.rename(store)
    assert "older than" in stopped.refusal()


def test_a_token_stands_for_a_lost_flag(project):
    project.write("pass")
    assert "missing" in project.refusal("--expected", "0123456789ab.1")


def test_originals_stay_on_their_own_file_system(project):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other:
        (data := Path(other, "data")).mkdir()
        (data / "tas").write_text("300")
        inode = (data / "tas").stat().st_ino
        project.write(
            f"""
            os.chdir({str(data)!r})
            print(os.stat("tas").st_ino, os.listdir(), flush=True)
            os.remove("tas"); os.mkdir("out")
            """
        )
        assert project.stop().stdout == project.run().stdout == f"{inode} ['tas']\n"
        assert [path.name for path in Path(other).iterdir()] == ["data"]


def test_a_folder_may_be_renamed_before_its_run_is_sealed(project):
    project.write(CONVERT, tas="300")
    project.stop()
    (project.runs()[0] / "seal").unlink()
    project.work = project.work.rename(project.top / "renamed")
    project.run()
    assert project.read("tas") == "27"


def test_a_folder_may_be_renamed_while_its_run_is_being_sealed(project, monkeypatch):
    project.write(CONVERT, tas="300")
    project.stop()
    (seal := project.runs()[0] / "seal").unlink()

    def rename_and_identify(folder):  # The watcher's last look at the folder, before it saves.
        project.work = project.work.rename(project.top / "renamed")
        return machines.identity_of(folder)

    stand_in = SimpleNamespace(is_same=machines.is_same, identity_of=rename_and_identify)
    monkeypatch.setattr(watcher, "machines", stand_in)
    directory = os.open(project.work, os.O_PATH)
    watcher._seal(Index.load(str(store_of(project))).logged()[0], f"/proc/self/fd/{directory}")
    os.close(directory)
    assert seal.exists()
    project.run()
    assert project.read("tas") == "27"


def test_a_purged_original_that_was_set_aside_stops_the_run(project):
    project.write("run.set_aside(os.path.abspath('a')); Path('a').write_text('new')", a="old")
    project.stop()
    (item,) = project.runs()[-1].glob("aside/**/work/a")
    item.unlink()
    assert f"changed {project / 'a'}, and its original is missing" in project.refusal()
    project.run("--keep-path", "a")
