"""Nix and the software stacks of some sites keep the C library outside /lib."""

import re
import shutil
from pathlib import Path

from tests.support.scripts import PYTHON, write_files

SCRIPT = """
import os
from tessel import task

@task
def process():
    with open("script.py") as file:
        file.read()  # The C library has functions of these names.
    return os.getpid()

print("in the script" if process() == os.getpid() else "on a worker")
"""


def test_the_c_library_is_not_taken_for_a_model(tmp_path):
    libc = re.search(r"/\S*/libc[-.]\S*", Path("/proc/self/maps").read_text())[0]
    write_files(tmp_path, {"work/script.py": SCRIPT})
    (stack := tmp_path / "stack").mkdir()
    shutil.copy(libc, stack / "libc.so.6")
    outcome = PYTHON.run(tmp_path / "work", env={"LD_LIBRARY_PATH": str(stack)})
    assert (outcome.status, outcome.stdout) == (0, "on a worker\n"), str(outcome)
