"""What the observer saw a program do, and whether a later one would find the same."""

import fcntl
import os
import posix  # The script's process wraps `os.stat`.
import stat
from collections.abc import Collection, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NamedTuple, cast

from tessel.intercept import observer
from tessel.undo import files
from tessel.undo.records import Record

_LOOK, _WROTE = "l", "w"
_ASKS, _ASKS_LINK, _READS = "a", "k", "r"


class Look(NamedTuple):
    path: str
    how: str
    sight: int  #: See `observer.sight`.
    time_ns: int = 0  #: Of a file that was there before the job. `make` looks at nothing else.
    is_exempt: bool = False  #: It is or leads to an installed file or the like, known by its time.


@dataclass
class Uses:
    looks: list[Look] = field(default_factory=list)
    read: set[str] = field(default_factory=set)  #: But for installed files, and the like.
    written: set[str] = field(default_factory=set)
    untracked: set[str] = field(default_factory=set)  #: It wrote these too. No resume undoes that.
    others_inodes: set[int] = field(default_factory=set)  #: Written by descriptor, meanwhile.


def gather(records: Iterable[Record], number: int, *, is_awaited: bool) -> Uses | None:
    """Return a call's uses, or None if they are not all that it did, or not its own alone."""
    uses, others = Uses(), list[Record]()
    absent, own, installed = set[str](), set[str](), set[str]()
    for record in records:
        path = record.path
        if record.mark != number:
            others.append(record)
        elif record.kind == _WROTE and not path:
            continue
        elif record.kind == _WROTE:
            (uses.untracked if record.c else uses.written).add(path)
            own |= absent & {path}
        elif record.kind != _LOOK:
            return None
        elif not files.is_within(path, own):  # Where its own link leads has a look too.
            uses.looks.append(Look(path, chr(record.a), record.b, is_exempt=bool(record.c)))
            uses.read |= {path} if chr(record.a) == _READS and not record.c else set()
            installed |= {path} if record.c and chr(record.a) == _READS else set()
            absent |= set() if record.b else {path}
    known = {None, *map(_inode, installed)}  # A link such as /lib leads to them too.
    uses.read = {path for path in uses.read if _inode(path) not in known}
    names = set(map(os.path.basename, uses.untracked))
    uses.looks = [
        look
        for look in uses.looks
        if os.path.basename(look.path) not in names or _real(look.path) not in uses.untracked
    ]
    seen = {look.path for look in uses.looks}
    for record in others:
        if record.kind == _WROTE:
            uses.others_inodes.add(record.inode)
            if record.path in uses.written or record.path in seen:
                return None
        elif record.path in uses.written and not is_awaited:  # It may have waited for that path.
            return None
    return uses


def _followed(path: str) -> os.stat_result | None:
    with suppress(OSError):
        return posix.stat(path)
    return None


def _inode(path: str) -> tuple[int, int] | None:
    return (status.st_dev, status.st_ino) if (status := _followed(path)) else None


def _real(path: str) -> str:
    folder, name = os.path.split(path)
    return os.path.join(os.path.realpath(folder), name)


def has_left_processes(log_folder: str, number: int) -> bool:
    with open(f"{log_folder}/call-{number}", "ab") as held:
        try:
            fcntl.flock(held, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError:
            return True
    os.unlink(held.name)
    return False


class Sights:
    """Compares looks with the files as they are."""

    def __init__(self, began_ns: int) -> None:
        self._began_ns = began_ns  # Of this run.
        #: A large file is known by its time, and a replay gives it a new one. These are the first.
        self._firsts: dict[int, int] = {}

    def now(self, path: str, how: str = _READS, is_exempt: bool = False) -> int:
        sight = observer.sight(path, cast(observer.How, how), is_exempt=is_exempt)
        return self._firsts.get(sight, sight)

    def note_replayed(self, path: str, first: int) -> None:
        self._firsts[observer.sight(path, "r")] = first

    def settle(self, looks: list[Look], written: Collection[str]) -> list[Look] | None:
        """Return the looks of a program that has just ended, or None if they cannot be trusted."""
        settled, own = [], {_inode(path) for path in written}
        for path, how, sight, _, is_exempt in looks:
            look = Look(path, how, self._firsts.get(sight, sight), is_exempt=is_exempt)
            status = _followed(path)
            if status and stat.S_ISREG(status.st_mode):
                if path not in written and _inode(path) not in own:
                    if self.now(path, how, is_exempt) != look.sight:
                        return None
                    look = look._replace(time_ns=self._old_time(look))
            elif status and not stat.S_ISDIR(status.st_mode) and how in (_READS, _ASKS_LINK):
                return None  # A pipe's content is not in its sight.
            settled.append(look)
        return settled

    def hold(self, looks: list[Look]) -> bool:
        return all(
            self.now(look.path, look.how, look.is_exempt) == look.sight
            and look.time_ns in (0, self._old_time(look))
            for look in looks
        )

    def _old_time(self, look: Look) -> int:
        if look.how not in (_ASKS, _ASKS_LINK) or not look.sight:
            return 0
        status = posix.stat(look.path, follow_symlinks=look.how == _ASKS)
        is_old = stat.S_ISREG(status.st_mode) and status.st_mtime_ns < self._began_ns
        return status.st_mtime_ns if is_old else 0
