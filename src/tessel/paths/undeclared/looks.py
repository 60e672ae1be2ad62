"""The script's own uses of files, while earlier tasks may yet turn out to write them.

A use either waits for those tasks, or is noted, and is an error if one of them does change what it
saw. Waiting is always right, but may make a loop serial. So a line waits once if that seems wise,
and again only if it was of use.
"""

import os
import sys
import threading
import time
from dataclasses import dataclass
from enum import Enum, auto
from itertools import count, takewhile
from pathlib import PosixPath
from stat import S_ISDIR, S_ISREG, S_IWUSR
from traceback import walk_stack
from types import CodeType, FrameType
from typing import Any
from weakref import WeakKeyDictionary

from tessel.client.link import Link
from tessel.paths.disk import Disk
from tessel.paths.hooks import Handler, is_serving_libraries
from tessel.paths.merge import is_folder
from tessel.paths.names import parents
from tessel.paths.probes import exists
from tessel.paths.snapshots import Snapshots
from tessel.paths.temporaries import Temporaries
from tessel.paths.undeclared.hints import Hints
from tessel.paths.undeclared.open_files import OpenFiles
from tessel.paths.undeclared.past import Past
from tessel.paths.undeclared.written import Written
from tessel.trees import sights, tree
from tessel.trees.sights import SMALL_FILE_BYTES
from tessel.trees.wildcards import matching, pattern_at
from tessel.usercode.gating import sources
from tessel.values import origin
from tessel.values.untracked import is_untracked

_FIRST_SWEEP, _MAX_LOOKS = 4096, 400_000
_TICK_NS = 10**7  # By which the times of files can lag.
_SPELLINGS = str, bytes, PosixPath
#: Functions of the standard library that look at a path, and go the same way whatever they find.
_INDIFFERENT = {"realpath", "resolve", "makedirs", "mkdir", "islink", "is_symlink", "getcwd"}
_TESTING = {"exists", "lexists", "isfile", "isdir", "is_file", "is_dir", "access"}
_TOOLING = (
    *(
        "importlib",
        "_frozen_importlib",
        "linecache",
        "tessel.values",
        "tessel.trees",
        "tessel.system.clocks",
        "tessel.launch",
    ),
    "IPython.core.history",  # While its thread waits, no cell can start.
)
_LOCKING = "fcntl.flock", "fcntl.lockf", "fcntl.fcntl"
_STARTING = "_thread.start_new_thread", "_thread.start_joinable_thread"
_passed_over: set[str] = set()  # Tessel's own files, whose frames are in every stack.


class How(Enum):
    TEST = auto()  #: Whether anything is there.
    ASK = auto()
    READ = auto()
    LIST = auto()
    DECLARE = auto()  #: As a call's input, with all that is in it.
    PASS = auto()  #: To a library, which may do anything with it.
    AWAIT = auto()  #: The folder of a call's output, which the task may also make itself.
    WRITE = auto()
    REMOVE = auto()
    MOVE = auto()  #: A folder, with all that should be in it by then.
    CHMOD = auto()
    UTIME = auto()

    __hash__ = object.__hash__  # An Enum's own is Python code.


_CHANGING = How.WRITE, How.REMOVE, How.PASS


class _Line(Enum):
    EARLY = auto()  # It first ran with no task unsettled, so it is part of a loop of calls.
    LENIENT = auto()  # And its path was missing then, so it does not mind that.
    WAITS = auto()
    GOES_ON = auto()


@dataclass(slots=True)
class Look:
    ticket: int  #: The next one, at the latest such look.
    code: CodeType | None
    number: int
    patterns: set[str] | None = None  #: Of a listing that wants only the names that match one.
    is_relayed: bool = False  #: A library's thread makes it, and many more, for the script's line.

    @property
    def line(self) -> str:
        return f"{self.code.co_filename}:{self.number}" if self.code else "a later line"


class Looks:
    def __init__(
        self,
        link: Link,
        disk: Disk,
        snapshots: Snapshots,
        past: Past,
        written: Written,
        hints: Hints,
        temporaries: Temporaries,
    ) -> None:
        self.is_pretending = False  #: A scout's last wait has ended with no true results.
        self._link, self._disk, self._snapshots, self._past = link, disk, snapshots, past
        self._written, self._hints, self._temporaries = written, hints, temporaries
        self.open_files = OpenFiles(link, disk, past, temporaries.may_be_in_use)
        self._looks: dict[How, dict[str, Look]] = {how: {} for how in How}
        # Lines go by number, since to hash code takes as long as to hash all that it defines.
        self._numbers: dict[tuple[object, ...], int] = {}
        self._unused = count()
        self._lines: dict[int, _Line] = {}
        self._last: dict[int, str] = {}  # By line, its last path.
        self._needless = 0, -1  # The tickets between which a look last waited in vain.
        self._began = WeakKeyDictionary[threading.Thread, int]()  # The next ticket, at its start.
        self._sought: set[str] = set()  # By threads, while tasks were unsettled.
        self.signals: set[str] = set()  #: The running task's files that threads have been shown.
        self._sweep_at, self._started_ns = _FIRST_SWEEP, time.time_ns()

    def before(self, how: How, path: str, *, may_wait: bool = True) -> bool:
        """The script is about to use a path on disk. Return whether the line will wait again."""
        is_unkept = False  # Earlier tasks could not be given the old permissions or time.
        if how in (How.CHMOD, How.UTIME):
            is_file = (status := sights.status_of(path)) is not None and S_ISREG(status.st_mode)
            how = How.WRITE if status and _is_small_file(status) else How.READ
            is_unkept = is_file and how is How.READ
        if (caller := _find_caller(how)) is None or is_untracked(path):
            return False
        how, look = caller
        for step in (
            (path, *parents(path)) if self._past.reserved and may_wait and _may_wait() else ()
        ):
            self._link.wait(self._past.reserved.pop(step, 0))
        if how is How.WRITE:
            self.open_files.saw_open(path, look.line)
        link = self._link
        line = self._numbers.setdefault((how, look.code, look.number), next(self._unused))
        is_repeated, self._last[line] = self._last.get(line) == path, path
        settled = link.settled  # Read once: a call that settles from here on counts as awaited.
        unawaited = max(link.waited, link.fetched) + 1  # Later ones only happen to be done.
        if settled >= link.next_ticket:
            if line not in self._lines:
                is_strict = look.is_relayed or sights.status_of(path)
                self._lines[line] = _Line.EARLY if is_strict else _Line.LENIENT
                if self._came(how, path, look, unawaited):
                    self._lines[line] = _Line.WAITS
            since, until = self._needless
            if until == link.next_ticket and self._came(how, path, look, since):
                self._lines[line] = _Line.WAITS  # The look that waited for it will not next time.
            return self._lines[line] is _Line.WAITS
        is_threads = not (_is_main() or look.is_relayed)
        if is_threads and len(self._sought) < _MAX_LOOKS:
            self._sought.add(path)
        if line not in self._lines and self._hints.is_in_loop(look.code, look.number):
            self._lines[line] = _Line.EARLY
        is_first = line not in self._lines
        is_wise = may_wait and self._should_wait(how, path, self._lines.get(line), is_repeated)
        is_wise |= may_wait and look.is_relayed and is_first and self._hints.has_writers
        is_wise |= may_wait and is_first and self._hints.share(_called_object())
        is_at_stake = self._is_unfilled(how, path) or (is_unkept and self._may_be_read(path))
        if may_wait and self._is_handed_to_tasks(how, path):
            is_wise |= self._lines.get(line) is not _Line.GOES_ON
            is_at_stake |= self._hints.has_writers or how in (How.WRITE, How.REMOVE)
        if is_first and may_wait and how is How.REMOVE and is_folder(path):
            is_wise |= _is_discarding() and path not in self._snapshots.known
        follows = self._follows(how, path, look)
        if (is_wise or (may_wait and is_at_stake)) and follows < link.next_ticket:
            link.wait(follows - 1)
        elif (is_wise or (may_wait and is_at_stake)) and _may_wait():
            link.wait(unless=lambda: is_threads and bool(self.signals))
            if self._came(how, path, look, min(settled, unawaited)):
                self._lines[line] = _Line.WAITS
            elif is_wise:
                self._lines[line], self._needless = _Line.GOES_ON, (settled, link.next_ticket)
        if (
            is_threads
            and how not in _CHANGING
            and any(path in _and_folder(s) for s in [*self.signals])
        ):
            return False
        look.ticket = link.next_ticket
        if link.settled < look.ticket:
            status = sights.status_of(path)
            lacking = [] if status else [*takewhile(lambda each: not exists(each), parents(path))]
            for folder in lacking:
                self._note(How.AWAIT, folder, look)
            if how in _CHANGING:
                self._note_change(how, path, look, follows, status)
            elif how is not How.AWAIT:
                self._note(how, path, look)
            if how is How.WRITE and may_wait and lacking:
                self._note(How.TEST, lacking[0], look)  # It will fail for want of that.
        return self._lines.get(line) is _Line.WAITS

    def forget_lines(self) -> None:
        """A cell that is run again may follow other calls than it did."""
        self._lines = {line: way for line, way in self._lines.items() if way is _Line.WAITS}

    def is_sought(self, path: str) -> bool:
        """Whether a thread of the script has looked for a file."""
        return not self._sought.isdisjoint(_and_folder(path))

    def let_through(self, path: str) -> None:
        """A running task has made that file. Line by line too, the earlier looks missed it."""
        self.signals.add(path)
        for how, looks in self._looks.items():
            looks.pop(os.path.dirname(path) if how is How.LIST else path, None)

    def before_move(self, source: str, target: str) -> None:
        """The script is about to rename a folder, whose own paths have been told of."""
        if self._link.settled < self._link.next_ticket:
            if (caller := _find_caller(How.MOVE)) and is_folder(source):
                caller[1].ticket = self._link.next_ticket
                self._note(How.MOVE, source, caller[1])
            for name, _ in tree.walk(source)[1:]:
                self.before(How.REMOVE, source + name, may_wait=False)
                self.before(How.WRITE, target + name, may_wait=False)

    def handlers(self) -> dict[str, Handler]:
        """Return those for removing or write-protecting a folder, for locks and for threads."""
        return {
            "shutil.rmtree": lambda event: self._before_closing(event[0]),
            "os.chmod": self._before_chmod,
            **dict.fromkeys(_LOCKING, lambda event: self.open_files.saw_lock(event[0])),
            **dict.fromkeys(_STARTING, self._before_thread),
        }

    def _before_thread(self, event: tuple[Any, ...]) -> None:
        if isinstance(thread := getattr(event[0], "__self__", None), threading.Thread):
            self._began[thread] = self._link.next_ticket

    def _follows(self, how: How, path: str, look: Look) -> int:
        """Return the first call that may be waiting for a change. It runs beside the thread."""
        if how not in (How.WRITE, How.REMOVE) or look.is_relayed or _is_main():
            return sys.maxsize
        if (status := sights.status_of(path)) and not _is_small_file(status):
            return sys.maxsize
        return self._began.get(threading.current_thread(), 0)

    def _before_chmod(self, event: tuple[Any, ...]) -> None:
        if not event[1] & S_IWUSR:
            self._before_closing(event[0])

    def _before_closing(self, path: Any) -> None:
        if self._link.settled >= self._link.next_ticket or type(path) not in _SPELLINGS:
            return
        if "\0" in (text := os.fsdecode(path)):
            return
        if (folder := os.path.realpath(text)) in self._snapshots.known:
            return
        if is_folder(folder) and not is_untracked(folder) and _find_caller(How.REMOVE):
            status = sights.status_of(folder)
            is_own = status is not None and status.st_mtime_ns >= self._started_ns - _TICK_NS
            is_safe = (
                self._temporaries.is_discarded_for_good(folder) and not self._hints.has_writers
            )
            if is_own and not is_safe and _may_wait():
                self._link.wait()

    def before_program(self) -> None:
        """Another program may use any file."""
        if self._link.settled < self._link.next_ticket and _find_caller(How.PASS) and _may_wait():
            self._link.wait()

    def before_sync(self, path: str) -> None:
        """The script wants a path, and no call has declared that it writes it."""
        if self._hints.has_writers or self._hints.name(path):
            self._link.wait()

    def too_early(self, path: str, ticket: int, *, is_new_or_gone: bool) -> Look | None:
        """Return a look that should have seen a task's change to a path, and came before it."""
        looks, (folder, _, name) = self._looks, path.rpartition("/")
        found = [looks[how].get(path) for how in (How.READ, How.ASK)]
        found += [looks[How.DECLARE].get(step) for step in (path, *parents(path))]
        found += map(looks[How.MOVE].get, parents(path)) if looks[How.MOVE] else ()
        if snapshot := self._snapshots.known.get(path):
            found.append(Look(snapshot.reused_at, None, 0))
        if is_new_or_gone:
            listing = looks[How.LIST].get(folder)
            found += [looks[How.TEST].get(path), looks[How.LIST].get(path)]
            found.append(listing if listing and _wants(listing, name) else None)
        return next((look for look in found if look and look.ticket > ticket), None)

    def passed_after(self, link: str, ticket: int) -> Look | None:
        """The same for a new link, and a look that took it for a missing folder."""
        look = self._looks[How.AWAIT].get(link)
        return look if look and look.ticket > ticket else None

    def asked_after(self, path: str, ticket: int) -> Look | None:
        """The same for a change to nothing but its time."""
        look = self._looks[How.ASK].get(path)
        return look if look and look.ticket > ticket else None

    def _should_wait(self, how: How, path: str, line: _Line | None, is_repeated: bool) -> bool:
        if line in (_Line.WAITS, _Line.GOES_ON):
            return line is _Line.WAITS
        hints, status, is_new = self._hints, sights.status_of(path), line is None
        # A loop that prepares each member's folder uses the same names as its tasks do.
        is_own = status is None or status.st_mtime_ns >= self._started_ns
        is_named = hints.name(path) and (is_new or hints.spell(path) or (is_repeated and is_own))
        if status is None:
            is_wanted = hints.has_writers and line is not _Line.LENIENT
            return is_named or (is_wanted and self._may_come(how, path, is_new))
        if how is How.LIST:
            return hints.has_writers and (is_new or is_named or path == os.getcwd())
        if S_ISDIR(status.st_mode) and how not in (How.REMOVE, How.DECLARE):
            return False
        if path in self._snapshots.known:
            return False  # Calls declare it.
        if is_named or self._would_be_lost(how, path, status):
            return True
        # Skipped tasks retire at once, so there the maker's end says nothing of the script's waits.
        if not is_new or (self._written.is_as_made(path) and not self._disk.run.is_resumed):
            return False
        return hints.start(path) or (hints.has_writers and is_own)

    def _is_handed_to_tasks(self, how: How, path: str) -> bool:
        """Whether a path is temporary or a cache. Tasks use those with no word in their code."""
        if not (self._temporaries.may_be_in_use(path) or "/.cache/" in path):
            return False
        is_new = how in (How.WRITE, How.REMOVE, How.AWAIT) and sights.status_of(path) is None
        return not is_new and self._may_be_read(path)

    def _may_be_read(self, path: str) -> bool:
        """Whether a path is undeclared, and the script has not written it since the last call."""
        written = self._looks[How.WRITE].get(path)
        is_fresh = written and written.ticket == self._link.next_ticket
        return not (is_fresh or self._is_declared(path))

    def _is_unfilled(self, how: How, path: str) -> bool:
        """Whether the script takes away an empty folder, which it may have made for a task."""
        if how is not How.REMOVE or not self._hints.has_writers or path in self._snapshots.known:
            return False
        is_empty = is_folder(path) and os.access(path, os.R_OK) and not sights.names_in(path)
        return is_empty and not _is_discarding()

    def _may_come(self, how: How, path: str, is_new: bool) -> bool:
        """Whether the script seems to want a missing path that a task is making."""
        if how is How.WRITE:
            return sights.status_of(os.path.dirname(path)) is None
        if how in (How.ASK, How.PASS):
            return is_new and self._hints.start(path)
        # Libraries look for their settings in many places.
        is_near = path.startswith(origin.directory) and "/." not in path[len(origin.directory) :]
        is_likely = is_near or self._hints.suffix(path) or how is How.DECLARE
        return is_likely and (is_new or how is not How.TEST)

    def _would_be_lost(self, how: How, path: str, status: os.stat_result) -> bool:
        """Whether a task may have yet to read a file that is too large to keep for it."""
        if how not in _CHANGING or status.st_size <= SMALL_FILE_BYTES:
            return False
        was_read = path in self._written.large_reads or self._hints.mention(path)
        return was_read and (how is not How.PASS or status.st_mtime_ns >= self._started_ns)

    def _came(self, how: How, path: str, look: Look, since: int) -> bool:
        if self.is_pretending:  # A line stops waiting once a wait has brought nothing.
            return True
        with self._disk.lock:
            names = self._written.names_since(path, since)
            has_entries = how in (How.LIST, How.DECLARE, How.REMOVE)
            is_wanted = has_entries and any(_wants(look, name) for name in names)
            is_wanted |= (
                how in (How.WRITE, How.REMOVE) and self._written.large_reads.get(path, 0) >= since
            )
            is_wanted |= (
                how is How.WRITE and self._written.ticket_of(os.path.dirname(path)) >= since
            )
            return is_wanted or self._written.ticket_of(path) >= since

    def _note_change(
        self, how: How, path: str, look: Look, follows: int, status: os.stat_result | None
    ) -> None:
        if crowding := self._past.crowding:
            self._link.wait(crowding)
            status = sights.status_of(path)
        if how is not How.PASS or not (status and S_ISDIR(status.st_mode)):
            with self._disk.lock:
                self._past.before_change(
                    path, look.line, is_sure=how is not How.PASS, follows=follows
                )
                is_own = status and status.st_mtime_ns >= self._disk.run.began_ns - _TICK_NS
                if how is How.WRITE and is_own and not self._is_declared(path):
                    self._past.reused.add(path)

    def _is_declared(self, path: str) -> bool:
        return not self._snapshots.known.keys().isdisjoint((path, *parents(path)))

    def _note(self, how: How, path: str, look: Look) -> None:
        looks = self._looks[how]
        if look.patterns and (earlier := looks.get(path)) and earlier.ticket > self._link.settled:
            look.patterns = earlier.patterns and look.patterns | earlier.patterns
        looks[path] = look
        if len(looks) > self._sweep_at:
            self._sweep(looks)

    def _sweep(self, looks: dict[str, Look]) -> None:
        if len(looks) > _MAX_LOOKS:
            self._link.wait(sorted(look.ticket for look in looks.values())[len(looks) // 4] - 1)
        settled = self._link.settled
        for path in [path for path, look in looks.copy().items() if look.ticket <= settled]:
            looks.pop(path, None)
        self._sweep_at = _FIRST_SWEEP + 3 * max(map(len, self._looks.values())) // 2


def _and_folder(path: str) -> tuple[str, str]:
    return path, os.path.dirname(path)


def _is_small_file(status: os.stat_result) -> bool:
    return S_ISREG(status.st_mode) and status.st_size <= SMALL_FILE_BYTES


def _wants(listing: Look, name: str) -> bool:
    return bool(matching([name], listing.patterns or ()))


def _find_caller(how: How) -> tuple[How, Look] | None:
    """Return what the script is really doing, and where. None if its result cannot matter."""
    frame: FrameType | None = sys._getframe(2)
    look = Look(0, None, 0)
    while frame:
        if (code := frame.f_code).co_filename in _passed_over:
            frame = frame.f_back
            continue
        if sources.is_users(code.co_filename):
            break
        module = frame.f_globals.get("__name__") or ""
        if module.startswith(_TOOLING):
            return None
        if module.partition(".")[0] in sys.stdlib_module_names:
            if how in (How.ASK, How.TEST) and code.co_name in _INDIFFERENT:
                return None
            if how is How.READ and code.co_name == "touch":
                return None
            how = How.TEST if how is How.ASK and code.co_name in _TESTING else how
        elif module.startswith("tessel."):
            _passed_over.add(code.co_filename)
        frame = frame.f_back
    if how is How.LIST and (pattern := pattern_at(sys._getframe(2))):
        look.patterns = {pattern}
    if not frame and not _is_main() and (frame := _waiting_frame()):
        look.is_relayed = True
        while frame and not sources.is_users((code := frame.f_code).co_filename):
            frame = frame.f_back
    if frame:
        look.code, look.number = code, frame.f_lineno
    return how, look


def _called_object() -> object:
    """Return the library's object whose method the user's code has called, if any."""
    called = None
    for frame, _ in walk_stack(sys._getframe()):
        if sources.is_users(frame.f_code.co_filename):
            break
        called = called if frame.f_code.co_filename in _passed_over else frame
    return called.f_locals.get("self") if called else None


def _is_discarding() -> bool:
    """Whether a folder goes whatever it holds, or is one that `Temporaries` has just replaced."""
    codes = (frame.f_code for frame, _ in walk_stack(sys._getframe()))
    return any(code.co_name == "rmtree" or code is Temporaries.make.__code__ for code in codes)


def _is_main() -> bool:
    return threading.current_thread() is threading.main_thread()


def _may_wait() -> bool:
    """A thread that is showing tasks' output, by writing to a log, say, holds up their settling."""
    frame: FrameType | None = sys._getframe()
    while frame and frame.f_globals.get("__name__") != "tessel.script.printing.output":
        frame = frame.f_back
    return frame is None


def _waiting_frame() -> FrameType | None:
    """Return the main thread's frame if it is in a library that does its work on other threads."""
    frame = sys._current_frames().get(threading.main_thread().ident or 0)
    if is_serving_libraries():
        return frame
    while frame and frame.f_globals.get("__name__", "").partition(".")[0] != "zarr":
        frame = frame.f_back
    return frame
