"""Whether a task found at its undeclared paths what it would have line by line.

Values are compared, so a verdict is the same on a resume, and needs no shared file system. But a
worker takes its sight of a path when the task ends, and the task may have seen something else. So a
read is also stale if the path may have changed while the task ran, which tickets tell, not clocks.
Declared outputs reach the disk at any time, so a worker also names what moved under a listing.

A scout's attempt ran before its call, so it gets a resumed task's checks as well. What a scout gave
it is only a guess, and is compared like anything else.
"""

from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from enum import Enum, auto
from os import R_OK, W_OK, access, stat_result  # By name, because the ones in `os` get wrapped.
from stat import S_IFMT, S_IFREG, S_ISDIR, S_ISREG, S_IWUSR
from typing import NamedTuple

from tessel.paths.dates import this_run
from tessel.paths.names import parents
from tessel.paths.probes import exists
from tessel.paths.undeclared.past import Held, Past
from tessel.paths.undeclared.written import MAX_REMEMBERED, Written
from tessel.protocol.script import Report
from tessel.protocol.variables import digest_of, is_waived
from tessel.script.retirement.keepers import Keepers, keeping_of
from tessel.script.retirement.order import Order
from tessel.trees import sights
from tessel.trees.sights import FOLDER, MISSING, SMALL_FILE_BYTES, UNSTEADY, Shape, Sight
from tessel.trees.tree import FRESH, Tree
from tessel.trees.wildcards import matching
from tessel.values import origin
from tessel.values.uses import Deed, Old, Read, Reading, Shown, Uses, Write, path_of

_DOUBTFUL = Old.ASSUMED, Old.COVERED
_SIZED = Shape.FILE, Shape.MISSING


@dataclass
class Settled:
    """A task that waits to retire."""

    report: Report
    uses: Uses | None = None  #: Once they have been loaded.


class Cause(Enum):
    TASK = auto()  #: An earlier task's write had not arrived.
    SCRIPT = auto()  #: The script has changed the path since the call.
    RESUME = auto()  #: The path has changed since an earlier run.
    LOGIN = auto()  #: A setting of the login has, whose name stands for the path.
    NODE = auto()  #: None of those, so the node may not have the script's files.
    OLD = auto()  #: It only writes the path, and a stand-in for the older file would not do.
    HELD = auto()  #: It tried a lock, and did not find the script's own as they were.
    SIZE = auto()  #: It added to the file, and asked for a size that earlier tasks have changed.
    IMPORT = auto()  #: A library found something else as its node imported it.
    OPENED = auto()  #: Such a program may have opened the disk's file, and not the task's.
    KEPT = auto()  #: A library in its worker may have kept another content.
    UNTRIED = auto()  #: Line by line, one may have.
    TRIED = auto()  #: It has passed a trial for that, but the result is spoilt.
    UNSEEN = auto()  #: It ran a program whose reads are not known.
    TIME = auto()  #: It read times that were not in program order, or not the script's.
    LOCK = auto()  #: It took this lock, and was not the oldest task.
    GONE = auto()  #: An unfollowed program has removed an old file, or else a cleaner has.
    SPLIT = auto()  #: It changed the file in a copy, while it still had the disk's open.


class Stale(NamedTuple):
    path: str
    is_listed: bool
    cause: Cause
    writers: list[int]  #: The tickets of unretired tasks whose writes it needs.
    patterns: Sequence[str] = ()
    old: Old = Old.NONE
    size: int = 0  #: The right one, for `Cause.SIZE`.
    times: Sequence[Shown] = ()  #: Those that it read, for `Cause.TIME`.


def restamps(write: Write, content: Tree, status: stat_result | None) -> bool:
    """Whether a write gives a file other permissions or sets its time, which no sight shows."""
    if write.deed is not Deed.PUT or write.sight.shape is not Shape.FILE:
        return False
    if status is None or status.st_size != write.sight.size:
        return False
    return content.items[0][1] != status.st_mode or write.mtime_ns not in (None, status.st_mtime_ns)


def touches(write: Write) -> bool:
    """Whether a write gives a file a new time, even if it changes no byte."""
    return write.deed is Deed.PUT and write.sight.shape is Shape.FILE


class Checker:
    """Checks a run of tasks in program order, with the writes of each laid over the `Past`."""

    def __init__(self, past: Past, written: Written, keepers: Keepers, order: Order) -> None:
        self._past, self._written, self.keepers, self._order = past, written, keepers, order
        self._ahead: dict[str, tuple[int, Deed, Sight]] = {}
        self._ahead_in: dict[str, set[str]] = {}
        self._modes: dict[str, int] = {}  # Of what those writes put in place.
        self._added: Counter[str] = Counter()  # Bytes, to what those writes or the disk have.
        self._sizes: dict[str, int] = {}  # Of what they put in place.
        self._removed: dict[str, int] = {}
        self._restamped: set[str] = set()
        self._set_modes: set[str] = set()
        self._has_twins = False  # Whether a write may show at another path too.
        self._on_disk: dict[str, Held] = {}

    def add_writes(self, task: Settled) -> None:
        if (uses := task.uses) is None:
            return
        self._has_twins |= any(read.twins for read in uses.reads)
        for index, write in enumerate(uses.writes):
            path, ticket = write.path, task.report.ticket
            if write.sets_folder_mode:
                self._set_modes.add(path)
            if write.deed is not Deed.REMOVE:
                keeps_mode = write.deed is not Deed.PUT and not write.sets_folder_mode
                kept = self._mode_at(path, ticket) if keeps_mode else 0
                self._modes[path] = kept or uses.content(index).items[0][1]
            if (status := sights.status_of(path)) and restamps(write, uses.content(index), status):
                self._restamped.add(path)
            self._has_twins |= bool(status and S_ISREG(status.st_mode) and status.st_nlink > 1)
            if write.deed is not Deed.APPEND or self._is_removed(path):
                self._sizes[path], self._added[path] = write.sight.size, 0
            else:
                self._added[path] += write.sight.size
            self._ahead[path] = ticket, write.deed, write.sight
            self._ahead_in.setdefault(path.rpartition("/")[0], set()).add(path)
            if write.deed is Deed.REMOVE:
                self._removed[path] = ticket

    def is_written(self, path: str) -> bool:
        """Whether what is at a path comes from a task of this run of them."""
        return path in self._ahead or bool(self._last_removal(path))

    def can_tell(self, task: Settled) -> bool:
        """What earlier appends leave is not known until they are on disk, nor writers' removals."""
        reads, ticket = task.uses.reads if task.uses else (), task.report.ticket
        if self._has_twins:
            return False
        assumed = (read.path for read in reads if read.old in (*_DOUBTFUL, Old.PERMISSIONS))
        if not all(self._past.knows_replaced(path, ticket) for path in assumed):
            return False
        if not self._ahead:
            return True
        folders = self._modes.keys() & _folders_written(task.uses) if task.uses else ()
        if not all(self._modes[folder] & S_IWUSR for folder in folders):
            return False
        paths = (r.path for r in reads if r.sight.shape is not Shape.ANYTHING and not r.is_of_size)
        return not any(self._ahead.get(path, (0, None))[1] is Deed.APPEND for path in paths)

    def is_as_replaced(self, task: Settled) -> bool:
        """Say quickly whether it only wrote over pending files, and kept their modes."""
        uses, ticket = task.uses, task.report.ticket
        if not uses or uses.writes or self._has_twins or self._ahead:
            return False
        for read in uses.reads:
            if read != Read(read.name, sights.UNSTEADY, mode=read.mode, old=Old.PERMISSIONS):
                return False
            left = self._past.replaced(read.path, ticket)
            if not (left and left.mode == read.mode and left.mode & S_IWUSR):
                return False
        return True

    def knows_times(self, read: Read) -> bool:
        """A file gets its time as it reaches the disk."""
        return not (read.times and any(path_of(each.name) in self._ahead for each in read.times))

    def stale_reads(self, task: Settled) -> list[Stale]:
        reads = task.uses.reads if task.uses else ()
        awaited = self._awaited(reads, task.report.ticket)
        reads = [read for read in reads if read.path not in awaited and not read.keeping]
        stale = [each for read in reads if (each := self._check(read, task.report))]
        troubles = {each.path: each for each in self._troubles(reads, task.report)}
        known = {each.path for each in stale} | troubles.keys()
        others = *self._blind_writes(task), *self._other_modes(task), *self._protected(task)
        stale = [each for each in stale if each.is_listed or each.path not in troubles]
        return [*stale, *troubles.values(), *(each for each in others if each.path not in known)]

    def doubts(self, task: Settled) -> list[Stale]:
        """Return a file that a library may have kept, if that could change the task's results."""

        def is_current(reading: Reading) -> bool:
            read = Read(reading.name, reading.sight)
            return self._is_same(read, self._at(read.path, task.report.ticket)[1], task.report)

        for name in self.keepers.outdated(keeping := keeping_of(task.uses), is_current):
            return [Stale(path_of(name), False, Cause.KEPT, [])]
        for name in self.keepers.untried(keeping):
            return [Stale(path_of(name), False, Cause.UNTRIED, [])]
        return [Stale("", False, Cause.TRIED, [])] * keeping.is_spoilt

    def _awaited(self, reads: Sequence[Read], ticket: int) -> set[str]:
        """Return the paths that came or went under a task's eyes, by a thread of the script's."""
        moved = {read.path for read in reads if read.has_moved and not read.is_listing}
        moved.update(f"{read.path}/{name}" for read in reads for name in read.moved_names)
        awaited = {path for path in moved if self._past.may_be_awaited(path, ticket)}
        for path in awaited:
            self._past.date_back(path, ticket)
        return awaited

    def _blind_writes(self, task: Settled) -> Iterator[Stale]:
        """Writing a file keeps its mode, obeys it and follows a link, so those are reads too."""
        if (uses := task.uses) is None:
            return
        removed = {write.path for write in uses.writes if write.deed is Deed.REMOVE}
        for index, write in enumerate(uses.writes):
            path, found = write.path, write.found_mode
            if found is None or write.sets_folder_mode or not removed.isdisjoint(parents(path)):
                continue
            if (mode := self._mode_at(path, task.report.ticket)) is None or mode == found:
                continue
            if not mode:
                is_harmless = found == self._past.usual_mode(S_IFREG)
            elif write.deed is Deed.APPEND:
                is_harmless = S_ISREG(mode) and bool(mode & S_IWUSR)
            else:
                is_harmless = mode == uses.content(index).items[0][1] and bool(mode & S_IWUSR)
            if not is_harmless:
                yield self._of_other_mode(path, task.report)

    def _other_modes(self, task: Settled) -> Iterator[Stale]:
        """Yield what earlier tasks left with other modes, and folders copied with too wide ones.

        A task that has run ahead may have found any folder with a scout's mode, or an older one.
        """
        if (uses := task.uses) is None:
            return
        folders = (pair for pair in enumerate(uses.writes) if pair[1].deed is Deed.MAKE_FOLDER)
        made = {write.path: uses.content(index).items[0][1] for index, write in folders}
        copied = set(made.values())
        for read in (read for read in uses.reads if read.mode and not read.old):
            is_tasks = (path := read.path) in self._ahead or path in self._written.set_modes
            is_tasks |= self._written.changed_at(path) > 0
            is_tasks |= task.report.is_ahead and S_ISDIR(read.mode)
            if not (is_tasks or (read.is_listing and read.mode in copied)):
                continue
            mode = self._mode_at(path, task.report.ticket) or read.mode
            bits = (read.mode ^ mode) & 0o777 if is_tasks else read.mode & ~mode & 0o077
            if bits and made.get(path) != mode and not self._past.are_alike(path, read.mode, mode):
                yield self._of_other_mode(path, task.report)

    def _protected(self, task: Settled) -> Iterator[Stale]:
        """Yield the folders whose names a task has changed, though an earlier one forbade that."""
        known = self._written.set_modes
        for folder in known & _folders_written(task.uses) if known and task.uses else ():
            if not self.is_written(folder) and exists(folder) and not access(folder, W_OK):
                yield self._of_other_mode(folder, task.report)

    def _of_other_mode(self, path: str, report: Report) -> Stale:
        writer = max(self._ahead.get(path, (0,))[0], self._last_removal(path))
        if writer or 0 <= report.floor <= self._written.changed_at(path):
            return Stale(path, False, Cause.TASK, [writer] if writer else [])
        cause = _other_cause(report, bool(self._past.later(path, report.ticket)))
        return Stale(path, False, Cause.TASK if path in self._written.set_modes else cause, [])

    def _troubles(self, reads: list[Read], report: Report) -> Iterator[Stale]:
        """Yield what a task cannot use in place, though its node may have the right thing."""
        for read in reads:
            if read.is_split:
                writer = self._at(read.path, report.ticket)[0]
                yield Stale(read.path, False, Cause.SPLIT, [writer] if writer else [])
            elif read.denied is not None and self._allows(read.path, read.denied, report.ticket):
                is_listed = read.sight.shape is Shape.FOLDER and read.denied == R_OK
                writers = [self._ahead[read.path][0]] if read.path in self._ahead else []
                yield Stale(read.path, is_listed, Cause.NODE, writers)

    def _allows(self, path: str, how: int, ticket: int) -> bool:
        if path in self._set_modes:
            return self._modes[path] >> 6 & how == how
        held = self._at(path, ticket)[1]
        return bool(held.place and access(held.place, how))

    def _mode_at(self, path: str, ticket: int) -> int | None:
        if self._is_removed(path):
            return 0
        if path in self._ahead:
            return 0 if self._ahead[path][1] is Deed.REMOVE else self._modes[path]
        return self._past.mode_at(path, ticket)

    def _covers(self, path: str, ticket: int, size: int) -> bool:
        """Whether a task that wrote so much over a bait has done as with the older file."""
        was_empty = not self._past.replaces_more(path, ticket, 0)
        return not (self._past.replaces_more(path, ticket, size) or (size and was_empty))

    def _check(self, read: Read, report: Report) -> Stale | None:
        path, ticket = read.path, report.ticket
        if read.variable:
            (setting, digest), environment = read.variable, origin.environment
            is_other = report.floor < 0 and digest != digest_of(setting, environment)
            is_stale = is_other and not is_waived(setting, environment)
            return Stale(setting, False, Cause.LOGIN, []) if is_stale else None
        if read.vanished:
            is_own = self._past.confirms_removal(report, *read.vanished[1:])
            return None if is_own else Stale(path_of(read.vanished[0]), False, Cause.GONE, [])
        if read.builds:
            upgraded = self._past.upgraded(read.builds, is_earlier=report.floor < 0)
            return Stale(upgraded, False, Cause.RESUME, []) if upgraded else None
        if read.twins or read.guarded or not self.knows_times(read):
            return None
        if read.folders or read.draws:
            for name, time_ns, counts in read.folders:
                self._past.saw_time(time_ns)
                if report.is_early and self._past.is_redated(path_of(name), time_ns, counts=counts):
                    return Stale(path_of(name), False, Cause.RESUME, [])
            return None
        if read.times and (report.floor >= 0 or any(each.exact_at for each in read.times)):
            misplaced = self._order.misplaced(read.times, ticket)
            return Stale(misplaced, False, Cause.TIME, [], times=read.times) if misplaced else None
        if read.program and read.name:
            return Stale(path, False, Cause.OPENED, [])
        if read.locks is not None:
            locks = self._past.locks
            has_raced = report.floor >= 0 and locks.may_have_changed(
                path, ticket * (not report.is_ahead)
            )
            is_same = read.locks == locks.at(path, ticket) and (read.was_given or not has_raced)
            return None if is_same else Stale(path, False, Cause.HELD, [])
        if read.old is Old.PERMISSIONS and not read.mode:
            return Stale(path, False, Cause.OLD, [], old=read.old)
        if read.old is Old.PERMISSIONS:
            left = self._past.replaced(path, ticket)
            is_writable = left and left.mode & S_IWUSR
            if not (left and S_ISREG(left.mode)) or (left.mode == read.mode and is_writable):
                return None
            return Stale(path, False, Cause.OLD, [], old=read.old if is_writable else Old.NEEDED)
        if read.old in _DOUBTFUL and not self._past.replaces_nothing(path, ticket):
            if read.old is Old.COVERED and not self._covers(path, ticket, read.sight.size):
                return Stale(path, False, Cause.OLD, [], old=Old.NEEDED)
            return None
        if read.old or read.is_lock:
            cause = Cause.OLD if read.old else Cause.LOCK
            return None if read.was_given else Stale(path, False, cause, [], old=read.old)
        if read.is_of_import:
            held = self._past.at(path, ticket)
            is_known = held.sight.shape in _SIZED and self._written.changed_at(path) < 0
            is_other = is_known and not self._is_same(read, held, report)
            return Stale(path, False, Cause.IMPORT, []) if is_other else None
        if read.is_of_size:
            return self._check_size(read, report)
        writer, held = self._at(path, ticket)
        if read.sight.size > SMALL_FILE_BYTES and len(self._written.large_reads) < MAX_REMEMBERED:
            self._written.large_reads[path] = ticket
        if read.is_listing:
            return self._check_listing(read, report, writer, held)
        was_written = report.floor >= 0 and self._written.changed_at(path) >= report.floor
        is_restamped = path in self._restamped or (was_written and path in self._written.restamped)
        if is_restamped and report.floor >= 0 and read.sight.shape is Shape.FILE:
            return Stale(path, False, Cause.TASK, [writer] if writer else [])
        is_touched = writer or 0 <= report.floor <= self._written.touched.get(path, -1)
        if is_touched and read.time_ns is not None and not read.was_given and report.floor >= 0:
            return Stale(path, False, Cause.TASK, [writer] if writer else [])
        changes = self._past.later(path, ticket)
        # What a program outside the job does meanwhile, the task may see line by line too.
        is_ours = writer or was_written or changes or held.is_declared or report.is_early
        is_ours = is_ours or (read.has_moved and self._past.may_have_moved(path, ticket))
        is_same = self._is_same(read, held, report) or (read.or_folder and held.sight == FOLDER)
        if is_same and not (read.has_moved and is_ours):
            # What is missing, a folder or was given cannot have been mistaken.
            if read.was_given or read.sight.shape in (Shape.MISSING, Shape.FOLDER, Shape.ANYTHING):
                return None
            since = [each.old.sight for each in changes[1:]]
            since += [self._past.now(path).sight] if changes else []
            is_steady = not (report.is_ahead and _is_newer(held, read))
            if is_steady and not was_written and (report.floor < 0 or held.sight not in since):
                return None
        if writer or was_written or held.is_declared:
            return Stale(path, False, Cause.TASK, [writer] if writer else [])
        return Stale(path, False, _other_cause(report, held.place != path), [])

    def _check_size(self, read: Read, report: Report) -> Stale | None:
        path, is_removed = read.path, self._is_removed(read.path)
        if is_removed or path in self._sizes:
            size = 0 if is_removed else self._sizes[path] + self._added[path]
        elif (sight := self._past.at(path, report.ticket).sight).shape in _SIZED:
            size = sight.size + self._added[path]
        else:
            return Stale(path, False, _other_cause(report, by_script=True), [])
        writer, held = self._at(path, report.ticket)
        if held.sight == MISSING and read.sight != MISSING:
            return Stale(path, False, Cause.TASK, [writer] if writer else [])
        return None if size == read.sight.size else Stale(path, False, Cause.SIZE, [], size=size)

    def _is_removed(self, path: str) -> bool:
        return self._last_removal(path) > self._ahead.get(path, (0,))[0]

    def _check_listing(self, read: Read, report: Report, writer: int, held: Held) -> Stale | None:
        folder, ticket = read.path, report.ticket
        is_on_disk = held.sight == FOLDER and not self._last_removal(folder)
        names = self._past.names_in(folder, held) if is_on_disk else set()
        writers, by_script, by_task = {writer} - {0}, False, held.is_declared
        has_returned = bool(read.moved_names) and report.is_early
        for path in {*self._past.unsettled(folder), *self._ahead_in.get(folder, ())}:
            if (name := path[len(folder) + 1 :]) in read.declared_names or not matching(
                [name], read.patterns
            ):
                continue
            its_writer, its = self._at(path, ticket)
            was_there, is_there = its.sight != MISSING, name in names
            (names.add if was_there else names.discard)(name)
            writers.update([its_writer] if its_writer else ())
            by_task |= its.is_declared
            by_script |= bool(changes := self._past.later(path, ticket))
            if was_there == is_there and name not in read.given_names and report.floor >= 0:
                has_returned |= any((each.old.sight != MISSING) != was_there for each in changes)
                if was_there and (its_writer or any(each.line for each in changes)):
                    on_disk = status.st_mode if (status := sights.status_of(path)) else 0
                    has_returned |= S_IFMT(self._mode_at(path, ticket) or on_disk) != S_IFMT(
                        on_disk
                    )
        arrived = self._written.names_since(folder, report.floor) if report.floor >= 0 else set()
        arrived = matching(arrived.difference(read.given_names, read.declared_names), read.patterns)
        for name in read.moved_names:
            if self._past.may_have_moved(path := f"{folder}/{name}", ticket):
                arrived.add(name)
            has_returned |= bool(self._past.later(path, ticket))
        names = matching(names.difference(read.declared_names), read.patterns)
        is_same = read.sight == sights.listing(names)
        is_folder = held.sight == FOLDER or (read.or_folder and held.sight.shape is not Shape.FILE)
        if is_same and is_folder and not (arrived or has_returned):
            return None
        is_tasks = writers or arrived or by_task
        cause = Cause.TASK if is_tasks else _other_cause(report, by_script)
        return Stale(folder, True, cause, sorted(writers), read.patterns)

    def _at(self, path: str, ticket: int) -> tuple[int, Held]:
        """Return the ticket of the unretired task that left what is at a path, or 0; and that."""
        removal = self._last_removal(path)
        writer, deed, sight = self._ahead.get(path, (0, Deed.PUT, MISSING))
        if removal > writer:
            return removal, Held(MISSING)
        if writer and (deed is not Deed.MAKE_FOLDER or removal):
            return writer, Held(sight)
        if path in self._on_disk:
            held = self._on_disk[path]
        elif (held := self._past.at(path, ticket)).place == path and self._past.is_settled(path):
            self._on_disk[path] = held
        return (writer, Held(FOLDER)) if writer and held.sight != FOLDER else (0, held)

    def _last_removal(self, path: str) -> int:
        removed = self._removed
        return max(removed.get(step, 0) for step in (path, *parents(path))) if removed else 0

    def _is_same(self, read: Read, held: Held, report: Report) -> bool:
        seen, sight = read.sight, held.sight
        if seen.shape is Shape.ANYTHING:
            return sight not in (MISSING, UNSTEADY)
        if seen.shape is not sight.shape or seen.size != sight.size or seen == UNSTEADY:
            return False
        if seen.shape is Shape.FILE and self._has_other_status(read, held, report):
            return False
        is_large = report.floor < 0 and read.changed_ns
        digest = seen.digest or (is_large and self._past.recall_large(read))
        if digest and sight.digest:
            return digest == sight.digest
        # Since an earlier run, `cp -p` may have put another file of the same size and time there.
        status = sights.status_of(held.place) if report.is_early and held.place else None
        is_replaced = status is not None and read.changed_ns not in (0, status.st_ctime_ns)
        is_replaced = is_replaced and not (status and self._past.was_restored(status))
        if seen.mtime_ns == sight.mtime_ns and (seen.mtime_ns or not seen.size) and not is_replaced:
            is_made = seen.mtime_ns in this_run() or self._written.ticket_of(read.path) > 0
            if is_made and read.changed_ns and not seen.digest and held.place:
                self._past.remember_large(read, held.place)
            return True
        if not digest or held.place is None:
            return False
        whole = self._past.viewer.sight(held.place, sights.status_of(held.place), whole=True)
        return whole.digest == digest

    def _has_other_status(self, read: Read, held: Held, report: Report) -> bool:
        """Whether a file has another time than the task read, or new permissions since its run."""
        is_resumed = report.is_early
        if not is_resumed and (read.time_ns is None or read.was_given):
            self._past.saw_time(read.time_ns or 0)
            return False
        if status := sights.status_of(held.place) if held.place else None:
            mode, time_ns = status.st_mode, status.st_mtime_ns
        elif held.content and held.mtime_ns is not None:
            mode, time_ns = held.content.items[0][1], held.mtime_ns
        else:
            return False
        is_unsure = read.is_guess or (is_resumed and not read.was_given)
        if is_unsure and read.mode not in (0, mode):
            return True
        if read.time_ns is None or read.time_ns == time_ns:
            self._past.saw_time(read.time_ns or 0)
            return False
        if report.is_ahead and read.was_given and read.may_ignore_time and not read.keeps_time:
            # As with a declared file, only the order of such times counts, and `Order` checks that.
            return not all(each in this_run() for each in (read.time_ns, time_ns))
        may_pass = report.floor < 0 and not read.keeps_time
        return not (may_pass and self._past.is_written_in_each_run(read.time_ns, time_ns))


class Unchecked(Checker):
    """For a scout. Its disk is not the script's, which checks each attempt that it adopts."""

    def stale_reads(self, task: Settled) -> list[Stale]:
        return []

    def doubts(self, task: Settled) -> list[Stale]:
        return []


def _is_newer(held: Held, read: Read) -> bool:
    """Whether this run has changed a file since an attempt found it, perhaps as that read it.

    Nothing is noted of the script's changes before a call, and a node's cache may hide them.
    """
    status = sights.status_of(held.place) if held.place else None
    changed_ns = status.st_ctime_ns if status else held.changed_ns
    is_other = read.sight.shape is Shape.FILE and changed_ns != read.changed_ns
    return is_other and (not changed_ns or changed_ns in this_run())


def _folders_written(uses: Uses) -> set[str]:
    """Return those in which a task has made, replaced or removed a name, but for its own."""
    folders, own = set(), set()
    for index, write in enumerate(uses.writes):
        if write.deed is Deed.MAKE_FOLDER:
            own.add(write.path)
        if not write.found_mode or uses.content(index).stamps.get("", FRESH).is_replaced:
            folders.add(write.path.rpartition("/")[0])
    return folders - own


def _other_cause(report: Report, by_script: bool) -> Cause:
    return Cause.SCRIPT if by_script else Cause.RESUME if report.is_early else Cause.NODE
