"""A full disk and a loss of power, on a small loop device, and another account."""

import contextlib
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from tessel.system.durable import sync_path
from tessel.system.removal import remove
from tessel.undo.records import Head, Log
from tests.support.commands import wait_until
from tests.undo.harness import KILLED, NO_WATCHER, Project
from tests.undo.test_kills import CHANGES, SHOW, prepare

MEGABYTE = 1 << 20
NOBODY = 65534


class Disk:
    def __init__(self, folder):
        self.image, self.top = folder / "image", folder / "disk"
        self.top.mkdir()
        with open(self.image, "wb") as image:
            image.truncate(48 * MEGABYTE)
        subprocess.run(["mkfs.ext4", "-q", "-m0", "-b4096", self.image], check=True)

    def mount(self):
        """With so long a commit interval, only what is synced reaches the image."""
        words = ["mount", "-o", "loop,commit=600", self.image, self.top]
        return subprocess.run(words, capture_output=True).returncode == 0

    def unmount(self):
        subprocess.run(["umount", "--lazy", self.top], check=True)

    def read(self):
        return self.image.read_bytes()

    def at_one_moment(self):
        """A read takes time, and can have a write but lack one that was synced before it.

        No loss of power leaves that. If two reads agree, the device held just that between them.
        """
        last = self.read()
        while (content := self.read()) != last:
            last = content
        return content

    @contextlib.contextmanager
    def power_cut(self):
        """Lose all that is not on the device as this begins. End the processes inside it."""
        (lost := self.image.with_name("after")).write_bytes(self.at_one_moment())
        yield
        self.unmount()
        os.replace(lost, self.image)
        assert self.mount()

    def fill(self, leaving=0):
        with contextlib.suppress(OSError), open(self.top / "filler", "wb", buffering=0) as file:
            while True:
                file.write(bytes(4096))
        os.truncate(self.top / "filler", (self.top / "filler").stat().st_size - leaving)


@pytest.fixture
def disk(tmp_path):
    if os.geteuid() or not shutil.which("mkfs.ext4") or not (disk := Disk(tmp_path)).mount():
        pytest.skip("this account cannot mount a loop device")
    yield disk
    disk.unmount()


@pytest.fixture
def project(disk):
    return Project(disk.top)


@pytest.mark.parametrize("flush", ["", "os.fsync(os.open('.', 0))", "os.fsync(os.open('rows', 0))"])
def test_a_run_is_undone_after_a_power_cut(disk, project, flush):
    """With a flush, names reach the disk whose records do not."""
    prepare(project)
    project.write(f"{SHOW}{CHANGES}Path('late').touch(); Path('later').mkdir()\n{flush}")
    subprocess.run(["sync", "-f", disk.top], check=True)
    began = project.stop("--setup", NO_WATCHER).stdout
    with disk.power_cut():
        pass
    assert project.run().stdout == began


def test_a_run_is_undone_after_a_cut_as_its_log_is_synced(disk, project, monkeypatch):
    """The records, and then the head that counts them, are synced while the device is read."""
    project.write("""
        from tessel.undo.records import Log
        print(os.path.exists("new"), flush=True)
        if not run.is_resumed:
            input()
            os.mkdir("new")
            Log(run.log_folder + "/log").sync()
            print("synced", flush=True)
            input()
    """)
    subprocess.run(["sync", "-f", disk.top], check=True)

    def read_during_the_sync():
        monkeypatch.setattr(disk, "read", disk.image.read_bytes)
        start = disk.read()[: 6 * MEGABYTE]  # It has the journal's commits, and no file's bytes.
        print(file=running.stdin, flush=True)
        assert running.stdout.readline() == "synced\n"
        return start + disk.read()[len(start) :]

    monkeypatch.setattr(disk, "read", read_during_the_sync)
    with project.start("--setup", NO_WATCHER) as running:
        assert running.stdout.readline() == "False\n"
        with disk.power_cut():
            running.kill()
            running.wait()
    assert project.run().stdout == "False\n"


def test_a_power_cut_takes_nobody_elses_temporary_file(disk, project, tmp_path):
    (shared := tmp_path / "tmp").mkdir()
    shared.chmod(0o1777)
    theirs = f"with undo.paused(): Path(f'{shared}/theirs{{os.getpid()}}').touch()"
    project.write(f"from tessel import undo\nPath('{shared}/ours').touch()\n{theirs}\n")
    subprocess.run(["sync", "-f", disk.top], check=True)
    project.stop("--setup", NO_WATCHER)
    with disk.power_cut():
        pass
    assert "theirs" not in project.run().stderr  # It would say that the file was moved.
    assert len(list(shared.glob("theirs*"))) == 2


def cut_after(disk, project, script, then=lambda: None):
    """Lose the run and its watcher, and all but the names of files."""
    project.write(script, tas="300")
    subprocess.run(["sync", "-f", disk.top], check=True)
    project.stop("--setup", NO_WATCHER)
    then()
    sync_path(project.work)
    with disk.power_cut():
        pass


def test_a_name_that_another_made_as_the_power_failed_stays(disk, project):
    cut_after(disk, project, "os.mkdir('a'); os.mkdir('b')", (project / "theirs").touch)
    project.run()
    assert (project / "theirs").exists()


def test_names_that_were_made_in_haste_are_asked_about(disk, project):
    script = """
        from tessel import undo
        from tessel.undo.records import Head, Log
        with undo.paused():
            Path("unlogged").touch()
        (log := Log(run.log_folder + "/log"))[Head.SKIPS_SYNC] = 1  # However slow the disk is.
        for number in range(1000):
            os.mkdir(str(number))
        log.sync()
    """
    cut_after(disk, project, script)
    assert "unlogged changed as the last run's machine was lost" in project.refusal()
    project.run("--undo")


def test_a_change_after_the_lease_is_asked_about(disk, project):
    def edit():
        lease = Log(str(project.runs()[0] / "log"))[Head.LEASE]
        wait_until(lambda: time.time_ns() > lease + 20_000_000, "the lease's end")
        project.write(tas="31")
        sync_path(project / "tas")

    cut_after(disk, project, "Path('tas').write_text('27')", edit)
    assert "so has someone else" in project.refusal()


@pytest.mark.parametrize("flush", ["", "os.fsync(os.open('.', 0))", "observer.sync()"])
def test_files_are_set_aside_with_no_sync_and_survive_a_cut(disk, project, flush):
    """The renames may reach the disk without their records, or the records without them."""
    project.write(
        f"""
        from tessel.intercept import observer
        from tessel.undo import placeholder_for
        from tessel.undo.records import Head, Log
        print([Path(name).read_text() for name in "ab"])
        os.mkdir("first")
        synced = (log := Log(run.log_folder + "/log"))[Head.SYNCED]
        for path in map(os.path.abspath, "ab"):
            os.symlink(placeholder_for(run.set_aside(path)), path)
        print(log[Head.SYNCED] - synced, flush=True)
        {flush}
        """,
        a="one",
        b="two",
    )
    subprocess.run(["sync", "-f", disk.top], check=True)
    project.stop("--setup", NO_WATCHER)
    with disk.power_cut():
        pass
    assert project.stop().stdout == "['one', 'two']\n0\n"


def test_a_line_that_a_full_disk_tore_spoils_no_other(project):
    script = """
        import contextlib
        print(Path("tas").read_text(), flush=True)
        Path("tas").write_text("27")
        if not run.is_resumed:
            run.exempt(os.path.abspath("../filler"))
            subprocess.run("dd if=/dev/zero of=../filler bs=4k", shell=True)
            with contextlib.suppress(OSError):
                run.exempt("/long" * 200_000)
                print("there was room")
            os.remove("../filler")
            os.makedirs("new/cache")
            run.exempt(os.path.abspath("new/cache"))
        print(os.path.exists("new/cache"), flush=True)
    """
    project.write(script, tas="300")
    assert project.stop().stdout == project.run().stdout == "300\nTrue\n"


def test_a_folder_that_is_a_mount_point_is_restored_in_place(project, tmp_path):
    (project / "volume").mkdir(), (source := tmp_path / "source").mkdir()
    (source / "a").write_text("a")
    project.write("""
        import shutil
        print({path.name: path.read_text() for path in Path("volume").iterdir()}, flush=True)
        shutil.rmtree("volume", ignore_errors=True)
        Path("volume/b").write_text("b")
    """)
    subprocess.run(["mount", "--bind", source, project / "volume"], check=True)
    try:
        assert project.stop().stdout == project.run().stdout == "{'a': 'a'}\n"
        assert os.listdir(source) == ["b"]
    finally:
        subprocess.run(["umount", "--lazy", project / "volume"], check=True)


@pytest.mark.parametrize("step", range(6, 60, 5))
def test_an_undo_goes_on_after_a_power_cut(disk, project, step):
    prepare(project)
    began = project.stop().stdout
    subprocess.run(["sync", "-f", disk.top], check=True)
    project.run("--stop", "--kill-in", "begin", "--step", step, status=KILLED)
    with disk.power_cut():
        pass
    assert project.run().stdout == began
    assert ("new", "new") in project.saved()


def test_a_finished_job_keeps_its_results_through_a_power_cut(disk, project):
    project.write('Path("new").write_text("27"); os.replace("new", "tas")', tas="300")
    subprocess.run(["sync", "-f", disk.top], check=True)
    project.run()
    with disk.power_cut():
        pass
    assert project.read("tas") == "27"


@pytest.mark.parametrize("room", [0, 4096, 16384, 65536])
def test_an_undo_on_a_full_disk_stops_and_can_be_repeated(disk, project, room):
    prepare(project, CHANGES + 'open("rows", "a").write("x" * 40_000)')
    began = project.stop().stdout
    disk.fill(leaving=room)
    assert "No space left" in project.run(status=3).stderr
    remove(str(disk.top / "filler"))
    assert project.run().stdout == began


@pytest.mark.parametrize(
    "copy", ["Path(out).write_bytes(Path(old).read_bytes())", "subprocess.run(['cp', old, out])"]
)
def test_a_run_with_no_room_for_its_originals_stops_and_keeps_them(project, copy):
    (project / "in").mkdir()
    for number in range(6):
        (project / f"in/{number}").write_bytes(b"x" * 4 * MEGABYTE)
    script = f"""
        import contextlib
        print(len(os.listdir("in")), flush=True)
        for old, out in ((f"in/{{number}}", f"out{{number}}") for number in range(6)):
            with contextlib.suppress(OSError):
                {copy}
            os.remove(old)
        """
    project.write(script)
    stopped = project.attempt()
    assert stopped.returncode and "tessel.untracked" in stopped.stderr
    for name in "out0", "out1":
        (project / name).unlink()
    project.write(
        script.replace("import contextlib", "import contextlib; run.exempt(f'{os.getcwd()}/in')")
    )
    assert project.run().stdout == "6\n"
    assert [path.stat().st_size for path in project.work.glob("out*")] == [4 * MEGABYTE] * 6


def test_a_disk_that_another_fills_costs_no_original(disk, project):
    (project / "tas").write_bytes(b"0" * 4 * MEGABYTE)
    project.write("""
        print(Path("tas").read_text()[0], flush=True)
        Path("tas").write_text("1")
        print(flush=True)
        run.is_resumed or input()
    """)
    with project.start() as running:
        assert running.stdout.read(3) == "0\n\n"
        disk.fill(leaving=65536)
        for _ in range(2):
            (beat := project.runs()[0] / "beat").unlink(missing_ok=True)
            wait_until(beat.exists, "the watcher's beat")
        running.kill()
    remove(str(disk.top / "filler"))
    assert project.run().stdout == "0\n\n"


def test_a_rehearsal_ends_before_it_loses_an_original(project):
    (project / "big").write_bytes(b"0" * 24 * MEGABYTE)
    project.write(f"""
        from tessel.undo import rehearsals
        print(Path("big").read_text()[-1], flush=True)
        if not run.is_resumed:
            rehearsals.confine(run)
            Path("big").write_bytes(b"1" * {24 * MEGABYTE})
    """)
    project.run(status=KILLED)
    assert project.run().stdout == "0\n"


def test_a_resume_needs_no_room_for_the_same_outputs_twice(project):
    project.write(f"for name in 'abcdef': Path(name).write_text(name * {4 * MEGABYTE})")
    project.stop()
    project.run()
    assert [len(project.read(name)) for name in "abcdef"] == [4 * MEGABYTE] * 6


def test_outputs_that_made_room_come_back_if_the_run_is_withdrawn(project):
    outputs = f"for name in 'abcdef': Path(name).write_text(name * {4 * MEGABYTE})\n"
    project.write(outputs + "Path('done').touch()")
    project.stop()
    made_room = "assert os.path.exists(run.folder + '/run-0/doubles')\n"
    project.write(outputs + made_room + "os.path.exists('done')")
    text = project.refusal()
    assert "looked for" in text and "cannot come back" not in text
    assert all(project.read(name) == name * 4 * MEGABYTE for name in "abcdef")


def test_a_clean_finish_outlasts_a_power_cut(disk, project):
    project.write("open('rows', 'a').write('+')", rows="0")
    subprocess.run(["sync", "-f", disk.top], check=True)
    project.run()
    with disk.power_cut():
        pass
    project.run()
    assert project.read("rows") == "0++"


def test_recorded_programs_go_first(project):
    project.write(
        f"""
        print(Path("tas").read_text(), flush=True)
        Path("tas").write_text("27")
        if not run.is_resumed:
            os.mkdir(run.folder + "/calls")
            Path(run.folder, "calls/output").write_bytes(bytes({20 * MEGABYTE}))
            Path("out").write_bytes(bytes({20 * MEGABYTE}))
        """,
        tas="300",
    )
    assert project.stop().stdout == project.run().stdout == "300\n"


def test_a_job_that_fills_the_disk_by_itself_can_still_be_undone(project):
    project.write(
        f"""
        print(Path("tas").read_text(), flush=True)
        Path("tas").write_text("27")
        if not run.is_resumed:
            Path("out").write_bytes(bytes({60 * MEGABYTE}))
        """,
        tas="300",
    )
    assert "No space left" in project.run(status=1).stderr
    (project / "out").unlink()
    assert project.run().stdout == "300\n"


@pytest.mark.parametrize(
    "request_", ["0x40049409, source", "0x4020940D, struct.pack('4q', source, 0, 4096, 1 << 17)"]
)
def test_a_reflink_over_an_old_file_is_undone(tmp_path, request_):
    if os.geteuid() or not shutil.which("mkfs.xfs"):
        pytest.skip("it needs root, and XFS")
    command = "truncate -s 320M image && mkfs.xfs -q image && mkdir xfs && mount -o loop image xfs"
    subprocess.run(command, shell=True, cwd=tmp_path, check=True)
    try:
        (project := Project(tmp_path / "xfs")).write(
            f"""
            import fcntl, struct
            print("n" in Path("old").read_text(), end=" ")
            source = os.open("new", os.O_RDONLY)
            fcntl.ioctl(os.open("old", os.O_WRONLY), {request_})
            print("n" in Path("old").read_text(), flush=True)
            """,
            old="o" * MEGABYTE,
            new="n" * MEGABYTE,
        )
        assert project.stop().stdout == project.run().stdout == "False True\n"
    finally:
        subprocess.run(["umount", "--lazy", tmp_path / "xfs"], check=True)


#: Its files may be out of that account's reach, so all is loaded first.
AS_NOBODY = f"""
import encodings.latin_1, os, shutil, tempfile
{NO_WATCHER}
from tessel.intercept import preload
os.setgroups([]); os.setgid({NOBODY}); os.setuid({NOBODY})
import ctypes; ctypes.CDLL(None).prctl(4, 1)  # PR_SET_DUMPABLE, for /proc/self.
"""
CLOSED = """
os.chmod("sealed", 0o755); Path("sealed/new").write_text("new"); os.chmod("sealed", 0o555)
os.makedirs("made/deep"); Path("made/deep/f").write_text("f")
os.chmod("made/deep", 0o555); os.chmod("made", 0o555)
Path("mine").write_text("changed"); os.chmod("mine", 0o444)
os.remove("roots"); open("everyones", "a").write("job")
"""


def test_an_account_that_is_not_root():
    with tempfile.TemporaryDirectory() as folder:
        project = Project(Path(folder).resolve())
        prepare(project, CHANGES + CLOSED)
        (project / "sealed").mkdir(0o555)
        project.write(mine="mine", roots="not ours", everyones="old")
        (project / "everyones").chmod(0o666)
        if not os.geteuid():
            project.flags = ["--setup", AS_NOBODY]
            subprocess.run(["chown", "-R", f"{NOBODY}:{NOBODY}", folder], check=True)
            for name in "roots", "everyones":
                os.chown(project / name, 0, 0)
        began = project.stop().stdout
        left = {name: each[0] for name, each in project.files().items()}
        assert project.stop().stdout == began
        project.run("--keep")
        assert {name: each[0] for name, each in project.files().items()} == left
        assert project.is_tidy()


PUBLISHED = """
if not os.path.exists("out"):
    run.saw_declared(os.path.abspath("out"), is_update=False)
    with run.acting_for(0):
        Path("draft").write_text("whole"); os.{}("draft", "out")
    os.fsync(os.open(".", 0))
"""


@pytest.mark.parametrize("way", ["link", "rename"])
@pytest.mark.parametrize("flags", [[], ["--keep"]])
def test_keep_takes_no_output_that_a_power_cut_has_emptied(disk, project, way, flags):
    project.write(PUBLISHED.format(way))
    subprocess.run(["sync", "-f", disk.top], check=True)
    project.stop("--setup", NO_WATCHER, *flags)
    with disk.power_cut():
        pass
    if not flags:
        assert "out may be incomplete" in project.refusal("--keep")
    project.run(*flags)
    assert project.read("out") == "whole"


def test_nobody_is_told_to_delete_others_rows_for_room(project):
    (project / "old").write_bytes(b"x" * 4 * MEGABYTE)
    project.write(f"""
        open("rows", "a").write("job\\n"); stop()
        os.remove("old"); Path("new").write_bytes(bytes({48 * MEGABYTE}))
    """)
    project.stop()
    project.write(rows="job\ntheirs\n")
    text = project.run(status=1).stderr
    assert "the disk is full" in text and "may delete" not in text


def test_another_disk_that_is_full_is_the_scripts_own_error(disk, tmp_path):
    (other := tmp_path / "other").mkdir()
    small = Disk(other)
    assert small.mount()
    try:
        (project := Project(disk.top)).write(
            f"os.remove('old'); Path('{small.top}/new').write_bytes(bytes({48 * MEGABYTE}))",
            old="x" * 4 * MEGABYTE,
        )
        assert "OSError" in project.run(status=1).stderr
    finally:
        small.unmount()
