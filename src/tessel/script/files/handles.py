"""The open files of a run that a later one has replaced. Their buffers must not reach its files."""

import fcntl
import os
import shutil
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import cached_property
from os import lstat, readlink  # By name, because the ones in `os` get wrapped.
from stat import S_ISREG, S_IWUSR

import psutil

from tessel.script.files import rights
from tessel.script.files.journal import Journal
from tessel.script.files.stashes import sync_tree
from tessel.wire.durable import sync_path


def stop_writing(is_wanted: Callable[[str, bool, bool], bool]) -> None:
    """From now on, what this process writes to some of its open files goes nowhere.

    `is_wanted` gets a path, whether it is open to append, and whether the file ends elsewhere than
    where this process would write next.
    """
    nowhere = os.open(os.devnull, os.O_RDWR)
    for number in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):
            if number > 2 and (flags := fcntl.fcntl(number, fcntl.F_GETFL)) & os.O_ACCMODE:
                is_adrift = os.lseek(number, 0, os.SEEK_CUR) != os.fstat(number).st_size
                path = readlink(f"/proc/self/fd/{number}")
                if is_wanted(path, bool(flags & os.O_APPEND), is_adrift):
                    os.dup2(nowhere, number, inheritable=False)
    os.close(nowhere)


class Rivals:
    """The job's earlier runs that are alive on this machine.

    One that is paused may write as it wakes, before it hears of this run. So a file that only they
    hold open gives way to a copy. Each run is known by the name of an empty file in its memory.
    """

    def __init__(self, home: str) -> None:
        name = f"tessel-{os.path.basename(home)}-"
        self._any, self._own = f"/memfd:{name}", f"/memfd:{name}{os.getpid()} (deleted)"
        with suppress(OSError, AttributeError):  # Some builds of Python lack it.
            os.memfd_create(f"{name}{os.getpid()}")

    @cached_property
    def files(self) -> set[str]:
        """Those that they, and no other process in sight, have open for writing."""
        theirs, others = set[str](), set[str]()
        for pid in psutil.pids():
            written = _written_by(pid)
            is_rival = any(each.startswith(self._any) and each != self._own for each in written)
            (theirs if is_rival else others).update(written)
        return theirs - others

    def detach(self, paths: Iterable[str], journal: Journal) -> None:
        for path in [path for path in paths if path in self.files]:
            self.files.remove(path)
            with suppress(OSError):
                status = lstat(path)
                if S_ISREG(status.st_mode) and status.st_nlink == 1 and rights.can_pass_for(status):
                    shutil.copy2(path, copy := journal.temporary(folder := os.path.dirname(path)))
                    os.chown(copy, -1, status.st_gid)
                    sync_tree(copy)
                    os.rename(copy, path)
                    sync_path(folder)


def _written_by(pid: int) -> list[str]:
    paths = []
    with suppress(OSError):
        for name in os.listdir(folder := f"/proc/{pid}/fd"):
            with suppress(OSError):  # The link's mode says how the file is open.
                if lstat(f"{folder}/{name}").st_mode & S_IWUSR:
                    paths.append(readlink(f"{folder}/{name}"))
    return paths
