"""The script's open files follow a task that renames them, as they do line by line.

A renamed file reaches the disk as a new one. So the worker says where each file went, and the
script's descriptors are then pointed there.
"""

import fcntl
import glob
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from os import readlink  # By name, because the one in `os` gets wrapped.

from tessel.paths import databases
from tessel.paths.merge import changed_meanwhile
from tessel.paths.programs import Programs
from tessel.system import reading
from tessel.values import locks

_KEPT_FLAGS = os.O_ACCMODE | os.O_APPEND | os.O_SYNC


class Followers:
    def __init__(self, programs: Programs) -> None:
        self._programs = programs
        self.reached: set[str] = set()  #: The paths that descriptors have been pointed to.
        self._told: tuple[int, dict[str, str]] = 0, {}
        #: While a call's outputs are published: where its task has left files that the script has
        #: open for writing, if that is known. Empty for one that it removed.
        self.places: dict[str, str] = {}

    def note(self, ticket: int, moves: tuple[tuple[str, str], ...]) -> None:
        self._told = ticket, self._moves_of(ticket) | dict(moves)

    @contextmanager
    def following(self, ticket: int) -> Iterator[list[str]]:
        """Yield the paths that must be on disk when the block ends."""
        moves = self._moves_of(ticket)
        held = [(number, path) for number, path in _writers() if path in moves] if moves else []
        self.places = {path: moves[path] for _, path in held}
        moved = {old: new for old, new in self.places.items() if new not in ("", old)}
        taken = [(number, path, locks.held_by(number)) for number, path in held if path in moved]
        try:
            for path in filter(self._is_bound, moved):
                raise RuntimeError(
                    f"a task moved {path} to {moved[path]} while the script had it"
                    " open for writing; close the file before the call"
                )
            yield list(moved.values())
        finally:
            self.places = {}
        for number, path in held:
            if path in moved and os.path.isfile(moved[path]):
                _point(number, moved[path])
                self.reached.add(moved[path])
        # Only now, since closing any descriptor of a file gives up some kinds.
        once = {(path, lock): number for number, path, found in taken[::-1] for lock in found}
        for (path, lock), number in once.items():  # Descriptors may have shared one.
            try:
                if os.path.isfile(moved[path]):
                    locks.take(number, lock)
            except (BlockingIOError, PermissionError):
                raise changed_meanwhile(moved[path]) from None

    def _moves_of(self, ticket: int) -> dict[str, str]:
        return self._told[1] if self._told[0] == ticket else {}

    def _is_bound(self, path: str) -> bool:
        """A mapping or another process would stay with the old file."""
        with open("/proc/self/maps", "rb") as maps:
            is_mapped = b" %s\n" % os.fsencode(path) in maps.read()
        is_shared = self._programs.are_running() and _is_open_elsewhere(path)
        return is_mapped or is_shared or databases.is_database(path)


def _is_open_elsewhere(path: str) -> bool:
    for link in glob.iglob("/proc/[0-9]*/fd/*"):
        with suppress(OSError):
            if readlink(link) == path and int(link.split("/")[2]) != os.getpid():
                return True
    return False


def _writers() -> Iterator[tuple[int, str]]:
    reading.close_unlocked()
    for number in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):
            if fcntl.fcntl(number, fcntl.F_GETFL) & os.O_ACCMODE:
                yield number, readlink(f"/proc/self/fd/{number}")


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
