"""Memory that a worker shares with its node, to show when a task's own code is running.

It is no message, so a node that looks late, as after a pause, still sees how things stand now.
"""

import ctypes
import mmap
import os
import struct
from typing import BinaryIO, NamedTuple

_LAYOUT = struct.Struct("3q")
_TURNS, _BASELINE, _SIGNALLED = range(3)
_CLOSE_ON_EXEC = 1
_libc = ctypes.CDLL(None, use_errno=True)  # Conda's Python has no `os.memfd_create`.


class Reading(NamedTuple):
    turns: int  #: How often the worker has entered or left a task's code.
    baseline: int  #: Its `own_bytes` as it last entered a task with a `memory`, and any set aside.
    signalled: int  #: The last turn in which it sent a signal.

    @property
    def is_in_task(self) -> bool:
        return bool(self.turns % 2)


def create() -> BinaryIO:
    if (descriptor := _libc.memfd_create(b"gauge", _CLOSE_ON_EXEC)) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    os.ftruncate(descriptor, _LAYOUT.size)
    return open(descriptor, "rb", buffering=0)


def read(file: BinaryIO) -> Reading:
    return Reading(*_LAYOUT.unpack(os.pread(file.fileno(), _LAYOUT.size, 0)))


def own_bytes(pid: int | str) -> int:
    """Return what one process has in memory, apart from mapped files."""
    with open(f"/proc/{pid}/statm", "rb", buffering=0) as file:
        _, resident, shared, *_ = file.read(256).split()
    return (int(resident) - int(shared)) * mmap.PAGESIZE


class Gauge:
    """The worker's side. It takes the descriptor over."""

    def __init__(self, descriptor: int) -> None:
        self._cells = memoryview(mmap.mmap(descriptor, _LAYOUT.size)).cast("q")
        os.close(descriptor)
        os.register_at_fork(after_in_child=self._detach)

    def enter(self, *, measured: bool) -> None:
        if measured:
            self._cells[_BASELINE] = own_bytes("self")
        self._cells[_TURNS] += 1

    def leave(self) -> None:
        self._cells[_TURNS] += 1

    def set_aside(self, size: int) -> None:
        self._cells[_BASELINE] += size

    def note_signal(self) -> None:
        self._cells[_SIGNALLED] = self._cells[_TURNS]

    @property
    def has_signalled(self) -> bool:
        """Whether the task that has just ended sent a signal."""
        return self._cells[_SIGNALLED] >= self._cells[_TURNS] - 1

    def _detach(self) -> None:
        """A child that the task has forked may return from it too."""
        self._cells = memoryview(bytearray(_LAYOUT.size)).cast("q")
