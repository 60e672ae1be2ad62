"""What the observer keeps, what that costs in room, and what it does when it cannot."""

import errno
import os
import tempfile
from pathlib import Path

import netCDF4
import pytest

from tessel.intercept.layout import BLOCK_BYTES, Head
from tests.intercept.observed import Observed

as_root = pytest.mark.skipif(os.geteuid() != 0, reason="it needs files of two accounts")


def test_two_changed_records_of_a_large_netcdf_file_cost_only_their_blocks(observed):
    with netCDF4.Dataset(observed / "large.nc", "w") as data:
        data.set_fill_off()
        data.createDimension("t", 2048), data.createDimension("x", 1 << 17)
        values = data.createVariable("v", "f8", ("t", "x"), contiguous=True)
        values[100] = values[2047] = 1
    assert (observed / "large.nc").stat().st_size > 2 << 30
    observed.run("""
        import netCDF4
        with netCDF4.Dataset("large.nc", "r+") as data:
            data["v"][100] = data["v"][2047] = 2
    """)
    copied = sum(each.b for each in observed.records("b"))
    assert 2 << 20 <= observed.kept_bytes() <= copied + BLOCK_BYTES <= (2 << 20) + 5 * BLOCK_BYTES


@pytest.mark.parametrize(
    "change", ["os.remove('old')", "open('old', 'w')", "open('old', 'a').write('x')"]
)
def test_a_large_file_is_not_copied_to_lose_its_name_or_to_grow(observed, change):
    (observed / "old").write_bytes(os.urandom(2 << 20))
    inode = (observed / "old").stat().st_ino
    observed.run(change)
    assert {item.stat().st_ino for item in (observed.folder / "items").iterdir()} <= {inode}
    assert [each.inode for each in observed.records("os")] == [inode]
    assert observed.log[Head.SYNCED] > 0


def test_new_files_and_failed_calls_keep_nothing(observed):
    (observed / "old").write_text("old")
    (observed / "full").mkdir(), (observed / "full/file").touch()
    observed.run("""
        os.makedirs("new/inner")
        for _ in range(3):
            Path("new/inner/a").write_text("a"), os.replace("new/inner/a", "new/b")
        for call in "os.rmdir('full')", "os.rename('old', 'full')", "os.rename('new', 'full')":
            try: exec(call)
            except OSError: pass
        open("old", "r+").close()
    """)
    assert observed.noted("nodsm") == [("n", "new")]
    assert not observed.kept_bytes() and (observed / "old").stat().st_nlink == 1


def test_keeping_a_block_does_not_drop_the_programs_lock(observed):
    (observed / "old").write_text("old")
    observed.run("""
        import fcntl
        fcntl.lockf(file := os.open("old", os.O_WRONLY), fcntl.LOCK_EX)
        os.write(file, b"new")
        taker = "import fcntl; fcntl.lockf(open('old', 'a'), fcntl.LOCK_EX | fcntl.LOCK_NB)"
        assert b"BlockingIOError" in subprocess.run([sys.executable, "-c", taker], stderr=-1).stderr
    """)
    assert observed.noted("b")


def test_the_log_and_the_table_grow_while_many_processes_write(observed):
    observed.run("""
        set_head(Head.SKIPS_SYNC, 1)
        children = []
        for child in range(4):
            if not (process := os.fork()):
                for number in range(3000):
                    os.mknod(f"{child}-{number}")
                os._exit(0)
            children.append(process)
        assert not any(os.waitpid(process, 0)[1] for process in children)
    """)
    assert sorted(name for _, name in observed.noted("n")) == sorted(os.listdir(observed.work))
    assert len(observed.noted("n")) == 12000


def test_a_writer_that_is_killed_at_any_point_leaves_whole_records(observed):
    observed.run("""
        import itertools
        for child in range(60):
            ready, tell = os.pipe()
            if not (process := os.fork()):
                for number in itertools.count():
                    os.mknod(f"{child}-{number}")
                    number == child % 5 and os.write(tell, b"x")
            os.read(ready, 1), os.kill(process, 9), os.waitpid(process, 0)
    """)
    assert observed.log.whole_bytes() == observed.log[Head.LENGTH]
    assert {name for _, name in observed.noted("n")} >= set(os.listdir(observed.work))
    assert not observed.noted("f")


@pytest.mark.parametrize(
    ("change", "culprit"),
    [
        ("os.pwrite(os.open('old', os.O_WRONLY), b'new', 1 << 21)", "old"),
        ("[os.mknod(f'{number:0200}') for number in range(9000)]", ""),
    ],
    ids=["image", "log"],
)
def test_what_cannot_be_kept_is_said_and_the_script_goes_on(observed, change, culprit):
    (observed / "old").write_bytes(os.urandom(3 << 20))
    observed.run(f"""
        import resource
        resource.setrlimit(resource.RLIMIT_FSIZE, ((1 << 21) + 9, (1 << 21) + 9))
        {change}
    """)
    assert observed.log[Head.GAVE_UP] == errno.EFBIG
    assert observed.log.culprit().endswith(culprit)
    assert observed.log.whole_bytes() == observed.log[Head.LENGTH]


def test_a_fenced_run_changes_nothing(observed, build):
    (observed / "a").write_text("old"), (observed / "b").write_text("old")
    observed.run(f"""
        file = os.open("a", os.O_WRONLY)
        set_head(Head.FENCED, 1)
        for call in "os.write(file, b'x')", "os.remove('a')", "os.mkdir('c')", "open('b', 'w')":
            try: exec(call)
            except OSError as error: assert error.errno == {errno.EROFS}
        assert subprocess.run(["rm", "b"]).returncode
        assert subprocess.run([{build("changes.c", "-static")!r}]).returncode
    """)
    assert {path.name: path.read_text() for path in observed.work.iterdir()} == {
        "a": "old",
        "b": "old",
    }


@as_root
def test_an_ordinary_account_keeps_a_file_that_it_may_not_link():
    with tempfile.TemporaryDirectory(dir="/tmp") as top:  # Only root can enter pytest's folders.
        observed = Observed(Path(top))
        (observed / "anothers").write_text("old"), (observed / "own").write_text("old")
        for path in top, observed.work, observed / "own":
            os.chown(path, 65534, 65534)
        observed.run(
            "os.remove('anothers'); open('own', 'w')",
            setup="os.setresgid(*[65534] * 3); os.setresuid(*[65534] * 3)",
        )
        assert [Path(each.other).read_text() for each in observed.records("ob")] == ["old"] * 2
