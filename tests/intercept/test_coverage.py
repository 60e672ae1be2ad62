"""However a library or a program changes files, an undo gives back the first tree.

Each case's libraries are loaded before the observer joins, and all run as on an old kernel.
"""

import os
import shutil
import subprocess
import sys

import pytest

FIRST = """
import duckdb, netCDF4, os, sqlite3, zarr
os.mkdir("d"); os.symlink("a", "l")
for name in "a", "b", "d/x": open(name, "w").write(name * 3)
open("large", "wb").write(os.urandom(3 << 20))
c = sqlite3.connect("s.db"); c.execute("create table t(v)")
c.executemany("insert into t values(?)", [("x" * 999,)] * 300); c.commit()
c = duckdb.connect("duck.db"); c.sql("create table t as select 1 v"); c.close()
for name, kind in ("four.nc", "NETCDF4"), ("three.nc", "NETCDF3_CLASSIC"):
    with netCDF4.Dataset(name, "w", format=kind) as d:
        d.createDimension("t"); d.createDimension("x", 1000)
        d.createVariable("v", "f8", ("t", "x"))[:30] = 1
zarr.create_array("z", shape=9, chunks=2, dtype="f8")[:] = 1
"""

MAP = """
c = ctypes.CDLL(None); c.mmap.restype = ctypes.c_void_p
def map(rights): return ctypes.c_void_p(c.mmap(None, 9, rights, 1, os.open("large", 2), None))
"""

#: By name: what comes before the run, and then the changes.
LIBRARIES = {
    "polars": (
        "import polars",
        'polars.DataFrame({"v": [1]}).write_csv("a")\n'
        'polars.LazyFrame({"v": [1]}).sink_parquet("b")',
    ),
    "arrow": (
        "",
        "import pyarrow.parquet as q, pyarrow\n"
        'q.write_to_dataset(pyarrow.table({"y": [1, 2], "v": [1, 2]}), "d", partition_cols=["y"])',
    ),
    "duckdb": (
        "import duckdb",
        'c = duckdb.connect("duck.db"); c.sql("insert into t values (2)")\n'
        "c.sql(\"copy t to 'a' (format csv)\"); c.sql('checkpoint')",
    ),
    "sqlite-with-a-log-left-open": (
        "import sqlite3",
        'c = sqlite3.connect("s.db"); c.execute("pragma journal_mode=wal")\n'
        'c.execute("update t set v = 1 where rowid = 7"); c.commit()',
    ),
    "sqlite-opened-before": (
        'import sqlite3; c = sqlite3.connect("s.db")',
        'c.execute("delete from t"); c.commit(); c.execute("vacuum")',
    ),
    "netcdf": (
        "import netCDF4",
        'for name in "three.nc", "four.nc":\n'
        '    with netCDF4.Dataset(name, "a") as d: d["v"][3] = d["v"][30] = 9',
    ),
    "h5py": ("import h5py", 'with h5py.File("four.nc", "r+") as f: f["v"][5] = 2; f["w"] = [1]'),
    "zarr": (
        "import zarr",
        'z = zarr.open_array("z", mode="r+"); z[3] = 7; z.append([1, 2]); z.resize(2)',
    ),
    "numpy": (
        "import numpy",
        'numpy.memmap("large", mode="r+")[1_500_000] ^= 1; numpy.ones(9).tofile(open("a", "r+b"))',
    ),
    "mapped-before": (
        'import mmap; m = mmap.mmap(os.open("large", os.O_RDWR), 0)',
        "m[1_500_000] ^= 1",
    ),
    "made-writable": ("", MAP + "c.mprotect(at := map(1), 9, 3); ctypes.memset(at, 0, 9)"),
    "made-writable-after-removal": (
        MAP + "at = map(1)",
        'os.remove("large"); c.mprotect(at, 9, 3); ctypes.memset(at, 0, 9)',
    ),
    "mapping-that-grows": (
        "import mmap",
        'm = mmap.mmap(os.open("large", os.O_RDWR), 9); m.resize(3 << 20); m[1_500_000] ^= 1',
    ),
    "cut-and-emptied": ("", 'os.truncate("b", 1); open("a", "a+").truncate(1); open("large", "w")'),
    "emptied-while-open": (
        "",
        'reader = open("large", "rb"); open("large", "w"); assert not reader.read()',
    ),
    "emptied-under-a-program": (
        "",
        'with open("large", "a") as log: cat = subprocess.Popen(["cat"], stdin=-1, stdout=log)\n'
        'open("large", "w"); cat.communicate(b"row"); assert open("large").read() == "row"',
    ),
    "written-after-removal": (
        "",
        'f = open("large", "r+b", buffering=0); os.remove("large"); f.write(b"gone")',
    ),
    "written-where-exempt": (
        "",
        'os.rename("a", away := os.environ["CONTROL"] + "/a"); open(away, "w").write("x")\n'
        "os.remove(away)",
    ),
    "ctypes": (
        "",
        'c = ctypes.CDLL("libc.so.6"); c.unlink(b"a"); c.mkdir(b"q", 511)\n'
        "c.popen.restype = ctypes.c_void_p\n"
        'c.pclose(ctypes.c_void_p(c.popen(b"rm b", b"r")))',
    ),
    "ctypes-in-a-program": (
        "import sys",
        """code = 'import ctypes; ctypes.CDLL("libc.so.6").unlink(b"a")'\n"""
        'subprocess.run([sys.executable, "-c", code])',
    ),
    "links-and-attributes": (
        "",
        'os.setxattr("a", "user.x", b"1"); os.chmod("a", 0o400); os.utime("d/x", (1, 1))\n'
        'os.link("b", "c"); open("c", "a").write("x")\n'
        'os.remove("l"); os.symlink("b", "l"); open("l", "w")',
    ),
    "folders": (
        "",
        'os.mkdir("n"); os.rename("d", "n/d"); os.rename("n", "m"); open("m/d/x", "a").write("x")\n'
        'import shutil; shutil.rmtree("m"); os.mkdir("d")',
    ),
    "sockets-and-pipes": (
        "",
        'import socket; socket.socket(socket.AF_UNIX).bind("socket"); os.mkfifo("pipe")',
    ),
    "shared-memory": (
        "from multiprocessing.shared_memory import SharedMemory",
        'm = SharedMemory(create=True, size=9); m.buf[0] = 1; m.unlink(); os.remove("a")',
    ),
    "one-descriptor-in-many-processes": (
        "",
        'file = os.open("large", os.O_WRONLY); script = os.getpid(); os.fork()\n'
        "for _ in range(15): os.write(file, bytes(1 << 16))\n"
        "os.wait() if os.getpid() == script else os._exit(0)",
    ),
    "pools": (
        "",
        "import multiprocessing as m, sys; del sys.modules['__main__'].__file__\n"
        'for way, name in ("spawn", "a"), ("fork", "b"):\n'
        "    with m.get_context(way).Pool(1) as pool: pool.map(os.remove, [name])",
    ),
}

COMMANDS = {
    "env": "env -i /bin/sh -c 'echo >> a; /bin/rm b'",
    "bash": "bash -c 'echo x 1<> large; exec 3> a; printf y >&3'",
    "gzip": "mv a c && gzip c && sed -i s/b/c/ b && tar cf t d && rm -r d && tar xf t",
    "git": "git init -q && git add a && cp -a d e && dd if=a of=large conv=notrunc status=none",
    "perl": "perl -pi -e s/b/c/ b && find d -type f | xargs rm",
    "ncatted": "ncatted -a u,v,c,c,K four.nc && ncap2 -O -s v=v+1 three.nc three.nc",
    "node": """node -e 'fs.promises.appendFile("a", "x"); fs.promises.rename("b", "c")'""",
}

PROGRAMS = {
    "dynamic": ("changes.c",),
    "static": ("changes.c", "-static"),
    "go": ("changes.go",),
    "fortran": ("changes.f90",),
    "static-fortran": ("changes.f90", "-static"),
    "own-calls": ("own_calls.c",),
    "optimized-own-calls": ("own_calls.c", "-O2"),
    "rare-calls": ("rare_calls.c",),
    "static-rare-calls": ("rare_calls.c", "-static"),
}


@pytest.fixture(scope="module")
def first(tmp_path_factory):
    subprocess.run(
        [sys.executable, "-c", FIRST], cwd=(top := tmp_path_factory.mktemp("first")), check=True
    )
    return top


@pytest.fixture
def check(project, first, build):
    def undo_after(changes, setup=""):
        shutil.copytree(first, project.work, symlinks=True, dirs_exist_ok=True)
        project.write("exec(os.environ.get('CHANGES', ''), os.scope | globals()); stop()")
        before, old_kernel = project.files(times=True), build("old_kernel.c", "-shared", "-fPIC")
        limits = f"import ctypes, os; ctypes.CDLL({old_kernel!r}); os.scope = globals()\n"
        project.stop("--setup", f"{limits}os.environ['CHANGES'] = {changes!r}\n{setup}")
        assert project.files(times=True) != before
        project.stop("--setup", limits)
        assert project.files(times=True) == before

    return undo_after


@pytest.mark.parametrize("name", LIBRARIES)
def test_a_librarys_changes_go_back(check, name):
    check(*reversed(LIBRARIES[name]))


@pytest.mark.parametrize("name", COMMANDS)
def test_a_commands_changes_go_back(check, name):
    if not shutil.which(name):
        pytest.skip(f"it needs {name}")
    check(f"assert not os.system({COMMANDS[name]!r})")


@pytest.mark.parametrize("name", PROGRAMS)
def test_a_programs_changes_go_back(check, build, name):
    check(f"subprocess.run([{build(*PROGRAMS[name])!r}], env={{}}, check=True)")


def test_a_librarys_own_system_calls_make_the_resume_ask(project, build):
    library = build("own_calls.c", "-O2", "-shared", "-fPIC")
    project.write(f"import ctypes; ctypes.CDLL({library!r}).main()", a="")
    project.stop()
    assert "loaded own_calls, whose work Tessel cannot see" in project.refusal()


def test_local_ranks_changes_go_back_unasked(check, build, top, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(top))  # Other tests' launchers would be strangers there.
    options = ["--oversubscribe", "-n", "2", *["--allow-run-as-root"] * (not os.geteuid())]
    words = ["mpirun", *options, build("ranks.c", compiler="mpicc")]
    check(
        f"assert not os.path.exists('done'); subprocess.run({words}, check=True); open('done', 'w')"
    )


def test_a_users_preloaded_library_stays_in_front(check, build, monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", library := build("in_front.c", "-shared", "-fPIC", "-ldl"))
    check(
        "os.remove('a'); os.system('unlink b')\n"
        f"assert subprocess.getoutput('echo $LD_PRELOAD') == {library!r}"
    )
