"""A resume undoes the changes of functions that were looked up before `import tessel`."""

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
