"""The user's files come back though the journal's disk is full, or their folder has moved."""

import errno
import os
import shutil
import signal
from pathlib import Path

import pytest

from tessel.script.files.journal import Journal
from tessel.script.files.sealing import seal
from tessel.script.files.stashes import PLACEHOLDER
from tests.files.test_second_runs import Study
from tests.files.test_stopped_runs import finish, start_paused
from tests.support.scripts import EMBEDDED, write_files


@pytest.fixture
def journal(tmp_path):
    write_files(tmp_path, {"top/run/a": "a", "top/run/b": "b"})
    journal = Journal(f"{tmp_path}/home/originals/job/job.1.log")
    journal.record("directory", str(tmp_path))
    for name in "ab":
        assert journal.set_aside(f"{tmp_path}/top/run/{name}")
    yield journal
    journal.close(delete=False)


def fill_disk(patch, room):
    def write(descriptor, data, write=os.write):
        nonlocal room
        if not room:
            raise OSError(errno.ENOSPC, "No space left on device")
        room -= (count := write(descriptor, data[:room]))
        return count

    patch.setattr(os, "write", write)


def test_files_come_back_when_nothing_can_be_logged(journal, tmp_path, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(OSError, match="No space"):
        fill_disk(patch, 0)
        seal(journal)
    assert [(tmp_path / "top/run" / name).read_text() for name in "ab"] == ["a", "b"]


def test_half_a_line_is_an_error_and_spoils_no_other(journal, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(OSError, match="No space"):
        fill_disk(patch, 5)
        journal.record("created", "/lost")
    journal.record("created", "/kept")
    assert Journal.parse(journal.file, Path(journal.file).read_bytes()).created == {"/kept"}


@pytest.mark.parametrize(
    ("old", "new", "folder"),
    [("top/run", "top/x", "top/x"), ("top", "x", "x/run"), ("top/run", "top/x/run", "top/x/run")],
)
def test_files_come_back_into_a_renamed_folder(old, new, folder, journal, tmp_path):
    os.renames(tmp_path / old, tmp_path / new)
    seal(journal)
    assert [(tmp_path / folder / name).read_text() for name in "ab"] == ["a", "b"]
    assert not (tmp_path / old).exists()


def test_another_jobs_placeholder_is_left_alone(journal, tmp_path):
    (path := tmp_path / "top/run/a").unlink()
    path.symlink_to(f"{tmp_path}/.tessel-other{PLACEHOLDER}")
    seal(journal)
    assert path.is_symlink()
    assert [each.read_text() for each in tmp_path.glob("home/rolled-back/**/a")] == ["a"]


def test_a_folder_that_cannot_be_renamed_is_restored_in_place(journal, tmp_path, monkeypatch):
    def rename(source, target, rename=os.rename):
        if source == folder:
            raise OSError(errno.EBUSY, "as for a mount point")
        rename(source, target)

    write_files(folder := f"{tmp_path}/volume", {"a": "a"})
    monkeypatch.setattr(os, "rename", rename)
    item = journal.expect_leftover(folder, is_doubtful=False)
    journal.displace(folder)
    assert Path(folder, "a").read_text() == Path(item, "a").read_text() == "a"


def test_a_cluster_that_is_put_back_from_a_copy_may_use_an_epoch_again(tmp_path):
    study = Study(EMBEDDED, tmp_path)
    jobs, backup = study.home / "jobs", tmp_path / "backup"
    study.fail('deposit("balance")')
    shutil.copytree(jobs, backup, symlinks=True)
    study.fail(lines := 'deposit("balance"); deposit("balance")')
    shutil.rmtree(jobs)
    backup.rename(jobs)
    study.run(lines)
    assert study.files()["balance"] == "0++"


def test_a_woken_script_does_not_overwrite_its_successors_file(cluster, tmp_path):
    lines = 'stall(); pause(); time.sleep(1.1); Path("state").write_text(os.environ["TESSEL_WHO"])'
    with start_paused(cluster, work := tmp_path / "work", lines, env={"TESSEL_WHO": "old"}) as old:
        os.killpg(old.pid, signal.SIGSTOP)
        finish(cluster, work, env={"TESSEL_WHO": "new"})
        os.killpg(old.pid, signal.SIGCONT)
        outcome = old.finish()
    assert (outcome.status, outcome.files["state"][1]) == (1, b"new"), str(outcome)
