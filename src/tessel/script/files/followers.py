"""The script's open files follow a task that renames them, as they do line by line.

A renamed file reaches the disk as a new one. So the worker says where each file went, and the
script's descriptors are then pointed there.
"""

import fcntl
import os
import struct
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from os import readlink  # By name, because the one in `os` gets wrapped.

from tessel.script.files import databases
from tessel.script.files.merge import changed_meanwhile
from tessel.script.files.programs import Programs
from tessel.wire import reading

_KEPT_FLAGS = os.O_ACCMODE | os.O_APPEND | os.O_SYNC
_RANGE = struct.Struct("hhqqi0q")  # C's `struct flock`.


class Followers:
    def __init__(self, programs: Programs) -> None:
        self._programs = programs
        self.reached: set[str] = set()  #: The paths that descriptors have been pointed to.
        self._told: tuple[int, dict[str, str]] = 0, {}
        #: While a call's outputs are published: where its task has left files that the script has
        #: open for writing, if that is known and they can follow. Empty for one that it removed.
        self.places: dict[str, str] = {}

    def note(self, ticket: int, moves: tuple[tuple[str, str], ...]) -> None:
        self._told = ticket, self._moves_of(ticket) | dict(moves)

    @contextmanager
    def following(self, ticket: int) -> Iterator[list[str]]:
        """Yield the paths that must be on disk when the block ends."""
        moves = self._moves_of(ticket)
        held = [(number, path) for number, path in _writers() if path in moves] if moves else []
        self.places = {
            path: moves[path]
            for _, path in held
            if moves[path] in ("", path) or self._can_follow(path)
        }
        moved = {old: new for old, new in self.places.items() if new not in ("", old)}
        locks = [(number, path, _locks(number)) for number, path in held if path in moved]
        try:
            yield list(moved.values())
        finally:
            self.places = {}
        for number, path in held:
            if path in moved and os.path.isfile(moved[path]):
                _point(number, moved[path])
                self.reached.add(moved[path])
        # Only now, since closing any descriptor of a file gives up some kinds.
        taken: set[tuple[str, ...]] = set()  # Descriptors may have shared one.
        for number, path, found in locks:
            for lock in found if os.path.isfile(moved[path]) else ():
                if (key := (path, *lock)) not in taken:
                    taken.add(key)
                    _lock(number, moved[path], *lock)

    def _moves_of(self, ticket: int) -> dict[str, str]:
        return self._told[1] if self._told[0] == ticket else {}

    def _can_follow(self, path: str) -> bool:
        """A mapping or another process would stay with the old file."""
        with open("/proc/self/maps", "rb") as maps:
            is_mapped = b" %s\n" % os.fsencode(path) in maps.read()
        is_bound = is_mapped or databases.is_database(path)
        return not is_bound and not self._programs.are_running()


def _writers() -> Iterator[tuple[int, str]]:
    reading.close_unlocked()
    for number in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):
            if fcntl.fcntl(number, fcntl.F_GETFL) & os.O_ACCMODE:
                yield number, readlink(f"/proc/self/fd/{number}")


def _locks(number: int) -> list[tuple[str, str, str, str]]:
    """Return the kind of each, whether it is to READ or to WRITE, and its first and last byte."""
    with open(f"/proc/self/fdinfo/{number}") as facts:
        lines = [line.split() for line in facts if line.startswith("lock:")]
    return [(words[2], words[4], words[-2], words[-1]) for words in lines]


def _lock(number: int, path: str, kind: str, use: str, first: str, last: str) -> None:
    try:
        if kind == "FLOCK":
            fcntl.flock(number, fcntl.LOCK_NB | (fcntl.LOCK_SH if use == "READ" else fcntl.LOCK_EX))
        elif kind in ("POSIX", "OFDLCK"):
            size = 0 if last == "EOF" else int(last) + 1 - int(first)
            how = fcntl.F_RDLCK if use == "READ" else fcntl.F_WRLCK
            command = fcntl.F_SETLK if kind == "POSIX" else fcntl.F_OFD_SETLK
            fcntl.fcntl(number, command, _RANGE.pack(how, os.SEEK_SET, int(first), size, 0))
    except (BlockingIOError, PermissionError):
        raise changed_meanwhile(path) from None


def _point(number: int, path: str) -> None:
    mode = os.stat(path).st_mode
    if is_protected := not os.access(path, os.R_OK | os.W_OK):  # That binds no open file.
        os.chmod(path, mode | 0o600)
    try:
        other = os.open(path, fcntl.fcntl(number, fcntl.F_GETFL) & _KEPT_FLAGS)
    finally:
        if is_protected:
            os.chmod(path, mode)
    os.lseek(other, os.lseek(number, 0, os.SEEK_CUR), os.SEEK_SET)
    os.dup2(other, number, os.get_inheritable(number))
    os.close(other)
