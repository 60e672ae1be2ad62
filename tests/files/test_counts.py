"""The quick looks that a worker takes after each call with files."""

import os
import subprocess
import sys

import pytest

from tessel.worker.files._counts import count_names

OPENER = """
import os, socket, sys
from tessel.worker.files._counts import has_open_file
others = os.pipe(), socket.socketpair(), os.memfd_create("m"), open("/proc/self/stat")
os.mkfifo("queue")
print(has_open_file())
for name, flags in ("file", os.O_CREAT), (".", os.O_RDONLY), ("queue", os.O_RDWR):
    descriptor = os.open(name, flags)
    name == "file" and os.unlink(name)
    print(has_open_file())
    os.close(descriptor)
"""


@pytest.mark.parametrize("count", [0, 1, 500])
def test_all_names_are_counted(count, tmp_path):
    for number in range(count):
        (tmp_path / f".{'é' * (number % 100)}{number}").touch()
    assert count_names(str(tmp_path)) == count == len(os.listdir(tmp_path))
    with pytest.raises(FileNotFoundError):
        count_names(str(tmp_path / "gone"))


def test_only_what_lies_on_a_disk_is_an_open_file(tmp_path):
    printed = subprocess.check_output(
        [sys.executable, "-c", OPENER], cwd=tmp_path, input=b"", stderr=subprocess.STDOUT
    )
    assert printed.split() == [b"False", b"True", b"True", b"True"]
