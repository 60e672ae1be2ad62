"""A resume undoes the changes of functions that were looked up before `import tessel`."""

import subprocess

import pytest

from tests.support.scripts import PYTHON, SCRIPT, write_files

LIBRARIES = {
    "ctypes": "libc = ctypes.CDLL('libc.so.6')",
    "cffi": """
ffi = cffi.FFI()
ffi.cdef("int open(char *, int); long write(int, char *, long); int close(int);")
libc = ffi.dlopen(None)
""",
}
SOURCE = """
import gc, os, {name}
{library}
found = libc.open, libc.write, libc.close
gc.freeze()
import tessel
found[1](file := found[0](b"rows", os.O_WRONLY | os.O_APPEND), b"x", 1)
found[2](file)
tessel.sync(tessel.task(lambda: 0)())
assert not os.path.exists("../stop")
"""


@pytest.mark.parametrize("name", LIBRARIES)
def test_a_row_is_added_once(name, tmp_path):
    pytest.importorskip(name)
    source = SOURCE.format(name=name, library=LIBRARIES[name])
    write_files(work := tmp_path / "work", {SCRIPT: source, "rows": "", "../stop": ""})
    assert "AssertionError" in PYTHON.run(work).stderr
    (tmp_path / "stop").unlink()
    outcome = PYTHON.run(work)
    assert (outcome.status, (work / "rows").read_text()) == (0, "x"), str(outcome)


MODEL = """
#include <dlfcn.h>
#include <stdlib.h>
static int (*own[2])(long, long, long), (**kept)(long, long, long);
void begin(int on_heap) {
    kept = on_heap ? malloc(sizeof own) : own;
    kept[0] = dlsym(0, "open"), kept[1] = dlsym(0, "write");
}
void add(int flags) { kept[1](kept[0]((long)"rows", flags, 0), (long)"x", 1); }
"""
USE = """
import ctypes, os
(model := ctypes.CDLL("../model.so")).begin({on_heap})
import tessel
model.add(os.O_WRONLY | os.O_APPEND)
tessel.sync(tessel.task(lambda: 0)())
assert not os.path.exists("../stop")
"""


@pytest.mark.parametrize("on_heap", [False, True])
def test_a_librarys_own_look_up_is_redirected_or_the_resume_asks(on_heap, tmp_path):
    files = {SCRIPT: USE.format(on_heap=on_heap), "rows": "", "../stop": "", "../model.c": MODEL}
    write_files(work := tmp_path / "work", files)
    subprocess.check_call("cc -shared -fPIC model.c -ldl -o model.so", shell=True, cwd=tmp_path)
    assert "AssertionError" in PYTHON.run(work).stderr
    (tmp_path / "stop").unlink()
    outcome = PYTHON.run(work)
    assert (bool(outcome.status), (work / "rows").read_text()) == (on_heap, "x"), str(outcome)
    assert ("loaded model.so" in outcome.stderr) == on_heap


NUMBERS = """
import ctypes, gc, os
libc = ctypes.CDLL("libc.so.6")
kept = [{form}(ctypes.cast(libc[name] if {is_forgotten} else getattr(libc, name),
                           ctypes.c_void_p).value) for name in ("open", "write")]
gc.collect()
import tessel
start, write = (ctypes.CFUNCTYPE(ctypes.c_int)(int(each)) for each in kept)
write(start(b"rows", os.O_WRONLY | os.O_APPEND), b"x", 1)
tessel.sync(tessel.task(lambda: 0)())
assert not os.path.exists("../stop")
"""


@pytest.mark.parametrize("form", ["int", "str"])
def test_a_resume_asks_if_an_address_was_kept_as_a_number(form, tmp_path):
    source = NUMBERS.format(form=form, is_forgotten=form == "int")
    write_files(work := tmp_path / "work", {SCRIPT: source, "rows": "", "../stop": ""})
    assert "AssertionError" in PYTHON.run(work).stderr
    (tmp_path / "stop").unlink()
    outcome = PYTHON.run(work)
    assert "libc before" in outcome.stderr and (work / "rows").read_text() == "x", str(outcome)


PLAIN = """
import os, sqlite3, ssl, numpy, tessel
with tessel.intercept.observer.paused():
    open("notes", "w").close()
tessel.sync(tessel.task(lambda: 0)())
assert not os.path.exists("../stop")
"""


def test_early_imports_alone_make_no_resume_ask_about_anothers_file(tmp_path):
    write_files(work := tmp_path / "work", {SCRIPT: PLAIN, "../stop": ""})
    assert "AssertionError" in PYTHON.run(work).stderr
    (tmp_path / "stop").unlink()
    outcome = PYTHON.run(work)
    assert outcome.status == 0 and "notes changed with no record" in outcome.stderr, str(outcome)
