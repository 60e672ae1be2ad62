"""A fence that the node puts up from outside, against a process with a worker's table."""

import signal
import subprocess
import sys

import pytest

from tessel.intercept.preload import with_preload
from tessel.node import fences

WORKER = """
import sys
from tessel.worker.files.table import Table
from tessel.worker.speculating import reach_out

table = Table(sys.argv[1])
with table:
    print("ready", flush=True)
    for _ in sys.stdin:
        reach_out()
        print("outside", flush=True)
"""


@pytest.fixture
def worker(tmp_path):
    words, pipe = [sys.executable, "-c", WORKER, tmp_path], subprocess.PIPE
    with subprocess.Popen(words, stdin=pipe, stdout=pipe, env=with_preload({}), bufsize=0) as one:
        assert one.stdout.readline() == b"ready\n"
        yield one


def goes_outside(worker):
    worker.stdin.write(b"\n")
    return worker.stdout.readline() == b"outside\n"


def test_a_fenced_worker_ends_before_its_effect(worker):
    assert fences.put_up(worker.pid)
    assert not goes_outside(worker) and worker.wait() == -signal.SIGKILL
    assert not fences.take_down(worker.pid)


def test_one_that_has_been_outside_cannot_be_fenced(worker):
    assert goes_outside(worker)
    assert not fences.put_up(worker.pid)
    assert goes_outside(worker)


def test_a_fence_can_be_taken_down(worker):
    assert fences.put_up(worker.pid)
    assert fences.take_down(worker.pid)
    assert goes_outside(worker)


def test_a_process_with_no_table_cannot_be_fenced():
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as other:
        assert not fences.put_up(other.pid)
    assert not fences.put_up(other.pid)


@pytest.mark.parametrize(
    ("opening", "is_door"),
    [
        ("socket.socket()", True),
        ("open('log', 'a')", True),
        ("open(sys.executable, 'rb'), open(os.devnull, 'w'), os.pipe()", False),
        ("__import__('numpy')", False),
    ],
)
def test_what_imports_leave_open_is_noticed(opening, is_door, tmp_path):
    lines = "import os, socket, sys", "from tessel.worker import doors", "with doors.noting():"
    text = "\n".join([*lines, f"    kept = {opening}", "print(doors.are_open)"])
    said = subprocess.check_output([sys.executable, "-c", text], cwd=tmp_path, text=True)
    assert said == f"{is_door}\n"
