"""A signal that ends the script's wait for its write to a pending path does not double it."""

import pytest

from tests.support.scripts import SCRIPT, write_files

SOURCE = """
import sys
from pathlib import Path
from tessel import WriteFile, sync, task

@task
def begin(path: WriteFile):
    Path(path).write_text("first ")

@task
def fail():
    raise ValueError

def interrupt(frame, event, _):
    '''Raise as a signal's handler would, once the bytes are on their way.'''
    if event == "call" and frame.f_code.co_name == "value_of":
        while frame := frame.f_back:
            if frame.f_code.co_qualname == "Draft.write":
                raise KeyboardInterrupt

def log():
    with open("log.txt", {mode!r}) as file:
        file.write("second ")
        sys.setprofile(interrupt)
        {rest}

try:
    sync(fail())
except ValueError:
    pass
begin("log.txt")
try:
    log()
except KeyboardInterrupt:
    print("interrupted")
print(Path("log.txt").read_text())
"""
GO_ON = """try:
            file.flush()
        except KeyboardInterrupt:
            file.write("third ")
            raise"""


@pytest.mark.parametrize(
    ("mode", "rest", "text"),
    [
        ("a", "pass", "first second "),
        ("w", "file.flush()", "second "),
        ("a", GO_ON, "first second third "),
    ],
    ids=["close", "flush", "write on"],
)
def test_an_interrupted_write_is_made_once(cluster, tmp_path, mode, rest, text):
    write_files(tmp_path, {SCRIPT: SOURCE.format(mode=mode, rest=rest)})
    outcome = cluster.runner.run(tmp_path)
    assert (outcome.status, outcome.stdout) == (0, f"interrupted\n{text}\n"), str(outcome)
    assert (tmp_path / "log.txt").read_text() == text


ANYWHERE = """
import itertools, signal, sys
from pathlib import Path
from tessel import WriteFile, task

@task
def begin(path: WriteFile):
    Path(path).write_text("first ")

def interrupt(frame, event, _):
    '''Press Ctrl-C at a point where Python runs handlers, once the bytes may be written.'''
    global left, has_begun
    has_begun |= event == "return" and frame.f_code.co_name in ("before_call", "on_disk")
    if has_begun and event in ("call", "c_return") and not frame.f_code.co_flags & 32:
        if (left := left - 1) < 0:
            sys.setprofile(None)
            signal.raise_signal(signal.SIGINT)

signal.signal(signal.SIGINT, signal.default_int_handler)
first, step = int(sys.argv[1]), int(sys.argv[2])
for point in itertools.count(first, step):
    begin(path := f"log{point}")
    left, has_begun = point, False
    with open(path, "a") as file:
        file.fileno() if sys.argv[3] == "on disk" else None
        file.write("second ")
        try:
            sys.setprofile(interrupt)
            file.flush()
            sys.setprofile(None)
        except KeyboardInterrupt:
            print("interrupted", end=": ")
    print(Path(path).read_text())
    if left >= 0:
        break
"""


#: How many cases share the points, in turn. A write to a pending path has hundreds of them.
STEPS = {"pending": 8, "on disk": 1}


@pytest.mark.parametrize(
    ("where", "first"), [(where, first) for where, step in STEPS.items() for first in range(step)]
)
def test_so_it_is_wherever_the_signal_comes(cluster, tmp_path, where, first):
    write_files(tmp_path, {SCRIPT: ANYWHERE})
    outcome = cluster.runner.run(tmp_path, args=[str(first), str(STEPS[where]), where])
    assert outcome.status == 0, str(outcome)
    *texts, past_the_last_point = outcome.stdout.splitlines()
    assert set(texts) == {"interrupted: first second "} and texts[1:], str(outcome)
    assert past_the_last_point == "first second ", str(outcome)
