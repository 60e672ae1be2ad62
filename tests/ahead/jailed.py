"""What the scripts in `test_jail.py` share. They use a jail with no job around it."""

import os
import pickle
import posix
import sys
import time
import traceback
from pathlib import Path

from tessel.script.ahead.jail import Jail

jail = Jail()


def start(work, *args):
    """Run a function in a new scout. Return it, and a function that waits for the result."""
    reading, writing = os.pipe()
    if (child := jail.fork({writing, *KEPT})) is None:
        try:
            outcome = work(*args)
        except BaseException as error:
            error.add_note(traceback.format_exc())
            outcome = error
        os.write(writing, pickle.dumps(outcome))
        posix._exit(0)
    os.close(writing)

    def result():
        with open(reading, "rb") as pipe:
            outcome = pickle.load(pipe)
        if isinstance(outcome, BaseException):
            raise outcome
        return outcome

    return child, result


def scouted(work, *args):
    child, result = start(work, *args)
    try:
        return result()
    finally:
        child.wait()


class Latch:
    """A pipe that scouts keep. Make it before they are forked."""

    def __init__(self):
        self._reading, self._writing = os.pipe()
        KEPT.update((self._reading, self._writing))

    def send(self, number=0):
        os.write(self._writing, number.to_bytes(8, sys.byteorder))

    def receive(self):
        return int.from_bytes(os.read(self._reading, 8), sys.byteorder)


def wait_until(holds):
    while not holds():
        time.sleep(0.01)


def trees():
    """Return the scouts' private folders."""
    return list(Path(os.environ["TMPDIR"]).glob("scouts-*/*"))


def is_alive(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except OSError:
        return False


KEPT = set()
