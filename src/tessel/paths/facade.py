"""The one object through which the rest of the script's process deals with files."""

import heapq
import marshal
import os
import sys
import threading
from collections.abc import Callable, Iterator
from pathlib import Path, PosixPath
from typing import Any, NamedTuple

from tessel.client.link import JobStopped, Link
from tessel.paths import change_times, databases, deeds, grounds, hooks, spent
from tessel.paths.ahead import Ahead
from tessel.paths.dates import Dates
from tessel.paths.describe import Describer, Paths
from tessel.paths.disk import Disk
from tessel.paths.history import History
from tessel.paths.hooks import unwatched
from tessel.paths.names import Names, parents
from tessel.paths.operands import GONE
from tessel.paths.past_failure import PastFailure
from tessel.paths.publish import Publisher
from tessel.paths.renamed import keeping_links
from tessel.paths.repeats import Repeats, SitesPaths
from tessel.paths.scouting import ForScouts
from tessel.paths.scratch import Scratch
from tessel.paths.showing import Shower
from tessel.paths.snapshots import Snapshots
from tessel.paths.staging import Staging
from tessel.paths.table import Table
from tessel.paths.temporaries import Temporaries
from tessel.paths.transaction import Transaction
from tessel.paths.twins import Twins
from tessel.paths.undeclared.hints import Hints
from tessel.paths.undeclared.looks import Looks
from tessel.paths.undeclared.past import Past
from tessel.paths.undeclared.written import Written
from tessel.paths.updates import OWN_NAMES
from tessel.paths.watcher import Watcher
from tessel.paths.whereabouts import Whereabouts
from tessel.protocol.peeks import Layer
from tessel.protocol.script import Report
from tessel.protocol.work import SCRATCH_MARK
from tessel.system.conditions import acquire_if_free
from tessel.trees import tree
from tessel.undo.choices import named
from tessel.usercode.sites import Sites
from tessel.values import origin
from tessel.values._audit import count_own_looks
from tessel.values._guard import Guard
from tessel.values.errors import blame
from tessel.values.uses import path_of

_SCRATCH = SCRATCH_MARK.decode()
#: The events in which the script can tell whether two names are one file.
_USES = "open", "os.rename", "os.truncate", "os.chmod", "os.utime", "tessel.stat", "tessel.lstat"
_MAX_LISTINGS = 100_000  # Between two prunings.
# A pending path takes about 400 bytes. Past this many, the script waits for the oldest.
_MAX_PENDING = 500_000


class Parts(NamedTuple):
    """Those that retirement works with."""

    disk: Disk
    table: Table
    names: Names
    dates: Dates
    past: Past
    written: Written
    looks: Looks
    hints: Hints
    twins: Twins


class Files:
    """One run's files. `describe` and `commit` are for one thread at a time."""

    def __init__(
        self,
        link: Link,
        transaction: Transaction,
        resolve: Callable[[object], object],
        fail: Callable[[Report], None],
        sites: Sites,
        cleared: Callable[[], int],
    ) -> None:
        """Start watching the script.

        `resolve` gives the value of a future, and `fail` raises a failed task's exception.
        `cleared` gives the first task whose files may not appear yet.
        """
        self.active = True  #: Whether the script's uses of paths are watched.
        self._link, self._resolve = link, resolve
        self._lock = threading.RLock()
        self._unneeded: list[int] = []  # Versions to drop once no unsubmitted call can read them.
        self._freed: list[int] = []  # Scratch folders to remove from the disk.
        self._linked: list[str] = []  # Paths of the last call that others may use meanwhile.
        # Those as they were on disk, by its ticket, if a failure has kept them pending.
        self._held_back: dict[int, dict[str, tree.Signature]] = {}
        self._sources: dict[int, dict[str, str]] = {}  # By ticket; see `keeping_links`.
        self._publish_at = _MAX_PENDING
        self._stopped_at = 0
        self._spent: dict[str, int] = {}  # See `spent.paths_to_remake`.
        self._fault: str | None = None
        self._sites, self._has_left_out = sites, False
        self._stuck: set[int] = set()  # Versions that `publish_done` has said it cannot publish.
        self._checked = False
        self._listings: dict[str, bytes] = {}  # Hashes of the names in folders.
        self._idle_listings: tuple[int, dict[str, bytes]] = 0, {}
        self._prune_at = _MAX_LISTINGS
        self._unlisted: dict[int, str] = {}  # Scratch folders that tasks write, by version.
        discard = self._unneeded.append
        self._table = table = Table()
        names = Names(table.covers)
        with unwatched:
            self._disk = disk = Disk(link, transaction)
        self.programs, self.lock, self.disk_lock = disk.programs, self._lock, disk.lock
        self._snapshots = snapshots = Snapshots(link, table, disk, discard)
        staging = Staging(link, disk)
        self._is_flushed = False
        self.has_pending = False  #: Whether any path has ever been pending.
        self._history = history = History(link, table, disk, hints := Hints(sites))
        past, written = Past(link, table, disk, history), Written()
        self._publisher = publisher = Publisher(
            link, table, names, snapshots, disk, staging, past, history, fail
        )
        disk.on_open_file = self._linked.append
        self._shower = Shower(
            link, table, disk, staging, publisher, lambda: cleared() * (not self._fault)
        )
        self.temporaries = Temporaries(link, disk)
        looks = Looks(link, disk, snapshots, past, written, hints, self.temporaries)
        self.open_files = looks.open_files
        self._twins = twins = Twins(link, table, disk, past)
        self.parts = Parts(disk, table, names, publisher.dates, past, written, looks, hints, twins)
        #: These three are for `tessel.script.retirement`. The first two take a failure's ticket.
        self.on_caught: Callable[[int], None] = lambda ticket: None
        self.on_fatal: Callable[[int], None] = lambda ticket: None
        self.on_server: Callable[[int, Any], None] = lambda site, subject: None
        self._scratch = scratch = Scratch(link, table, disk)
        self._describer = describer = Describer(
            link, table, names, snapshots, scratch, disk, publisher, history, looks, resolve
        )
        self.link_names = describer.link_names
        self.whereabouts = Whereabouts(self._lock, table, describer, disk, hints)
        self._repeats = Repeats(table, names, snapshots, describer, self._expect_calm)
        self._ahead = ahead = Ahead(link, disk, self._is_behind, self._await_files)
        self.before_call, self.saw_last_line = ahead.before_call, ahead.saw_last_line
        self.may_go_back, self.forget_failures = ahead.may_go_back, ahead.forget_failures
        self.saw_cell_begin, self.saw_cell_end = ahead.saw_cell_begin, ahead.saw_cell_end
        parts = table, names, snapshots, scratch, disk, publisher, describer, looks, ahead
        self.for_scouts = ForScouts(
            self._lock, table, disk, publisher, self._shower, describer, looks
        )
        self.past_failure = PastFailure(
            self._lock, link, disk.run, table, history, publisher, describer, ahead, fail
        )
        self._watcher = Watcher(self._lock, *parts)
        self._closing = looks.handlers()
        hooks.listen(self._closing)
        self._handlers = self._watcher.handlers()
        hooks.listen(self._handlers)
        self._doubting: dict[str, hooks.Handler]
        self._doubting = dict.fromkeys((*hooks.SPAWNS, "os.link"), self._doubt_watches)
        hooks.listen(self._doubting)
        self._joining: dict[str, hooks.Handler] = dict.fromkeys(_USES, self._join_named)
        self._joining |= dict.fromkeys(hooks.SPAWNS, lambda _: self._join([""]))
        hooks.listen(self._joining)

    def describe(self, paths: Paths, args: Any, kwargs: Any) -> tuple[bytes, list[int], int]:
        """Return a call's description, its file inputs and its number of file outputs."""
        with self._lock:
            if not self._checked or self._scratch.ended:
                self._catch_up()
            try:  # Not `unwatched`: a generator of paths runs the user's code.
                count_own_looks(1)
                return self._describer.describe(paths, args, kwargs)
            finally:
                count_own_looks(-1)

    def describer(self, paths: Paths) -> SitesPaths:
        """Return what does as `describe`, for a site whose paths may recur."""
        return SitesPaths(paths, self.describe, self._repeats)

    def commit_of_reader(self, guard: Guard) -> Callable[[int, int], None]:
        """Return what does as `commit` for a call that writes no path, while the guard holds."""
        guard.expect_false(self._snapshots, "met_database")
        guard.expect_false(self, "_linked")
        guard.expect_false(self, "_unneeded")
        guard.expect_false(self._describer, "drawn")
        history = self._history

        def commit(ticket: int, end: int) -> None:
            history.entered = ticket

        return commit

    def commit(self, ticket: int, end: int) -> None:
        """Enter the writes of the call that was described last, whose versions stop at `end`."""
        describer, table, drop = self._describer, self._table, self._link.drop
        with self._lock:
            for back, name, mode in describer.writes:
                if mode & tree.DIRECTORY and _SCRATCH in name.real:
                    self._unlisted[end - back] = name.real
                path = name.real
                absorbed = describer.clear_inside(path, ticket) if path in table.below else None
                if (entry := table.entries.get(path)) is None:
                    self.has_pending = True
                    with unwatched:
                        describer.enter(name, end - back, ticket, mode)
                    if not path.startswith(self._scratch.root) and path in table.entries:
                        with unwatched:
                            self._shower.entered(path, table.entries[path])
                    if mode & tree.LINKED:
                        self._linked.append(path)
                else:
                    self._history.add(ticket, path, old := entry.version)
                    entry.version, entry.ticket, entry.mode = end - back, ticket, mode
                    if entry.is_noticed:
                        with unwatched:
                            self._shower.replaced(path, entry, old)
                if absorbed and (entry := table.entries.get(path)):
                    entry.absorbed = {**absorbed, **entry.absorbed}
            self._history.entered = ticket
            if self._snapshots.met_database:
                self._snapshots.met_database = False
                with unwatched:
                    databases.regain_locks()
            if self._linked:
                self._publish_linked(ticket)
            if len(table.entries) > self._publish_at:
                self._publish_oldest()
            while self._unneeded:
                drop(self._unneeded.pop())
            if describer.drawn:
                describer.drawn.clear()

    def plain(self, value: object) -> object:
        """Return the value of a future, or the items of an iterator, in an argument with paths."""
        value = self._resolve(value)
        return self._describer.items_of(value) if isinstance(value, Iterator) else value

    def scratch(self, name: str = "data") -> Path:
        self.has_pending = True
        if len(self._scratch.due) > _MAX_PENDING:
            self._link.wait(self._scratch.due[_MAX_PENDING // 8][0] - 1)
        with self._lock, unwatched:
            is_first, path = self._scratch.root == "\0", self._scratch.new(name)
            if is_first:  # A task may be given a scratch path with no mode.
                self.temporaries.track(self._scratch.root.rstrip("/"))
            return path

    def sync(self, path: object) -> None:
        self.sync_many([path])

    def await_undeclared(self, path: object) -> None:
        with unwatched:
            self._watcher.await_undeclared(path)

    def sync_many(self, paths: list[object], *, for_library: bool = False) -> None:
        """Wait for what tasks write at or under these paths, and put it there."""
        with unwatched:
            if self.has_pending:
                self._watcher.sync(paths)
                self._join_named(tuple(paths))
            if for_library and self._link.settled < self._link.next_ticket:
                self._watcher.pass_on(paths)

    def explain(self, error: BaseException) -> None:
        """Add the fix to an error about a missing file that tasks are writing."""
        path = error.filename if isinstance(error, FileNotFoundError) else None
        if isinstance(path, str | bytes):
            with unwatched:
                real = os.path.realpath(os.path.dirname(path := os.fsdecode(path)))
                has_folder = os.path.isdir(real) or self._table.covers(real)
            # With no folder, it is the write itself that failed.
            if has_folder and self._table.covers(os.path.join(real, os.path.basename(path))):
                error.add_note(
                    f"A task writes {path}, so it is on the cluster and not on disk. A task that "
                    "reads it must take it as a ReadFile, and load what it returns from it (in "
                    "xarray, `.load()`). In the script, call tessel.sync on the path first."
                )

    def excuse_with(self, is_raised_by_its_call: Callable[[int], bool]) -> None:
        """A thread that uses the files of another's failed call finds them as that left them."""

        def excuses(ticket: int) -> bool:
            if is_excused := is_raised_by_its_call(ticket):
                self._publisher.caught.add(ticket)
                self.on_caught(ticket)
            return is_excused

        self._publisher.excuses = excuses

    def caught(self, ticket: int) -> None:
        """The script has seen this task's exception, so its files are as it left them."""
        self._ahead.saw_raise(ticket)
        self._publisher.caught.add(ticket)
        self.on_caught(ticket)
        if held := self._held_back.pop(ticket, None):  # A handler may write to such a file at once.
            with self._lock, unwatched:
                entries = self._table.entries
                paths = [
                    path for path in held if path in entries and entries[path].ticket == ticket
                ]
                is_still = all(tree.signature(path, OWN_NAMES) == held[path] for path in paths)
                if is_still and self._history.safe_until() > ticket:
                    self._publish_in_use(paths, ticket)

    def progress(
        self, settled: int, notes: list[tuple[int, int, bytes]], failed: list[int]
    ) -> None:
        """Take the workers' notes on newly settled tasks. Never blocks."""
        self._history.progress(settled, failed)
        self._ahead.release(settled, failed)
        for ticket, site, note in notes:
            for kind, subject in marshal.loads(note):
                if kind == "server":
                    self.on_server(site, subject)
                    continue
                if kind == "named":
                    self._scratch.name(subject)
                    continue
                if kind == "removed":
                    top, names = subject  # Before 0.5.0 it was a whole path, and no name.
                    top = top if type(top) is str else path_of(top)
                    for name in names:
                        self._disk.run.saw_removed(top + name)
                    continue
                if kind == "left":
                    self._history.note_left(ticket, *subject)
                    continue
                if kind == "fates":
                    self._twins.saw_fates(ticket, subject)
                    continue
                if kind == "moves":
                    self._disk.followers.note(ticket, subject)
                    continue
                if kind == "renamed":
                    self._sources.setdefault(ticket, {})[path_of(subject[0])] = path_of(subject[1])
                    continue
                if kind == "folder":
                    self._disk.set_folder_mode(*subject)
                    continue
                if kind == "incomplete":
                    if (fault := self._publisher.incomplete(ticket, *subject)) and not self._fault:
                        self._fault, self._checked = fault, False
                elif kind == "listing" and (fault := self._left_out(ticket, *subject)):
                    call, self._has_left_out = self._sites.by_number[site], True
                    fault = f"the task {call.name}, called at {call.file}:{call.line}, {fault}"
                    self._fault, self._checked = self._fault or fault, False
                    self._link.stop(blame(fault, site))
        self._twins.progress(settled)
        if self._scratch.ended and acquire_if_free(self._lock):
            try:
                self._scratch.park()
            finally:
                self._lock.release()
        if freed := self._scratch.free(settled):
            self._freed += freed
            self._checked = False

    @property
    def is_refused(self) -> bool:
        return self._twins.is_refused or self._has_left_out

    def vet_with(self, check: Callable[[int], None]) -> None:
        self._publisher.before_taking = check

    def stop_showing(self) -> None:
        self._shower.close()

    @property
    def carried_bytes(self) -> int:
        """Of the files that this process has copied for tasks, or written for them."""
        return self._snapshots.copied_bytes + self._publisher.fetched_bytes

    @property
    def hashed_bytes(self) -> int:
        """Of the inputs that it has only read, for their checksums."""
        return self._snapshots.hashed_bytes

    def publish_all(self, before: int | None = None, *, has_failed: bool = False) -> None:
        """Put every pending file but scratch on disk, if its task is earlier than `before`.

        A run that `has_failed` leaves those that must be made again until it is flushed.
        """
        with self._lock, unwatched:
            root = self._scratch.root
            paths = [path for path in self._table.entries if not path.startswith(root)]
            if before is None:
                self._describer.vigils.settle()
            if before is None and self._fault:
                self._catch_up()
            if has_failed:
                self._spent = spent.paths_to_remake(self._link, self._table, paths, before)
                paths = [path for path in paths if path not in self._spent]
            self._publisher.publish(paths, before)
            self._stopped_at = before or 0
            if before is None and not has_failed:
                self._join([""])

    def publish_done(self, then: Callable[[], None] = lambda: None) -> None:
        """Make done tasks' files durable. Raise once for one that cannot be, after the others."""
        with self._lock, unwatched:
            safe, entries = self._history.safe_until(), self._table.entries
            before, errors = safe if safe < self._link.next_ticket else None, []
            try:
                self.publish_all(before)
            except Exception as whole:
                errors += [] if self._stuck else [whole]
                known, self._stuck = self._stuck, set()
                for path, entry in list(entries.items()):
                    try:
                        if path in entries and not path.startswith(self._scratch.root):
                            self._publisher.publish([path], before)
                    except Exception as error:
                        errors += [] if entry.version in known else [error]
                        self._stuck.add(entry.version)
                errors += [] if self._stuck else [whole]
            then()
            self._disk.flush()
            if not self._is_behind():
                self._ahead.saw_all_published()
        if errors:
            raise errors[0]

    def go_back(self, ticket: int, folder: str) -> int:
        """A cell ends at this call. Move what was written after it to a folder, and count that.

        All must have been published. Raise OSError, with nothing changed, if the folder is full.
        """
        count = self.past_failure.save(ticket, folder) if folder else 0
        self._publisher.publish(self._undo_since(ticket, missing := list[str]()))
        self.parts.names.forget()
        if missing:
            self._link.on_notice(f"{named(set(missing))} could not go back to that call")
        return count

    def _undo_since(self, failure: int, missing: list[str]) -> list[str]:
        """Return the paths that are pending again, and add those that should be to `missing`."""
        if (kept := self._ahead.go_back(failure)) is None:
            return []
        overtaken, lacking = self._history.enter_overtaken(failure, self._scratch.root, kept)
        missing += lacking
        return overtaken

    def flush(self, *, has_raised: bool) -> None:
        """End the publishing: catch up with a failure, if any, and make the files durable.

        `has_raised` says that it is a task's own exception, so that the task leaves its files.
        """
        self._shower.close()
        if self._stopped_at and has_raised:
            self.on_fatal(self._stopped_at)
        with self._lock, self._disk.lock:  # What is being shown gets there first.
            pass
        with self._lock, unwatched:
            failure, root, old = self._stopped_at, self._scratch.root, self._publisher.overwriting
            found = self._history.left_by(failure, root) if failure and has_raised else {}
            left = {
                path: version
                for path, (version, content) in found.items()
                if content.items and not (content.appended and path in old)
            }
            paths, rewound = self._history.rewind(failure, left, root)
            if rewound:
                self._publisher.publish(paths)
                paths = []
            if late := [path for path in self._spent if path in self._table.entries]:
                if spent.are_remade(self._link, list(filter(None, self._spent.values()))):
                    self._publisher.publish(late, failure or None)
                else:
                    paths += late
            self._disk.put_all_back()
            if failure and has_raised and origin.has_script:
                self._publisher.publish(self._undo_since(failure, paths))
            if paths:
                more = f" and {len(paths) - 3} more" * (len(paths) > 3)
                print(
                    f"tessel: {', '.join(paths[:3])}{more} not updated: the versions from before "
                    "the failure had been replaced, and were not made again",
                    file=sys.stderr,
                )
            self._disk.flush()
            self._is_flushed = True
            if not paths:
                self._ahead.saw_all_published()

    def layers_of(self, path: str) -> list[Layer]:
        """Say what a pending path holds. Any thread may ask, so this only takes a copy."""
        entries = self._table.entries.copy()
        above = [each for each in (path, *parents(path)) if each in entries][:1]
        inside = sorted(each for each in entries if each.startswith(path + "/")) if above else []
        return [
            Layer(
                0 if entries[each].mode & GONE else entries[each].version,
                os.fsencode(path[len(each) :]),
                os.fsencode(each[len(path) :]),
            )
            for each in above + inside
        ]

    def last_write(self, path: str) -> int:
        """Return the ticket of the last pending write that overlaps a path, or 0."""
        with self._lock:
            related = *self._table.above(path), *self._table.inside(path)
            return max((self._table.entries[each].ticket for each in related), default=0)

    def unpublished(self) -> list[int]:
        """Return the versions that the run's end would put on disk."""
        with self._lock:
            entries, root = self._table.entries, self._scratch.root
            return [entries[path].version for path in entries if not path.startswith(root)]

    def left(self) -> list[tuple[int, int]]:
        """Return the published versions that a later run's calls will find as their ground."""
        with self._lock, unwatched:
            return list(grounds.left(self._snapshots, self._disk))

    def close(self) -> None:
        """Stop watching, and put back the old content of paths that were never published."""
        hooks.stop_listening(self._closing)
        hooks.stop_listening(self._handlers)
        hooks.stop_listening(self._doubting)
        hooks.stop_listening(self._joining)
        self.active = False
        with unwatched:
            self.temporaries.close()
            self._disk.put_all_back()
            if self._is_flushed and self._publisher.dates.has_dated:
                self._publisher.dates.date_own_files()
                change_times.put_in_order(self._disk.run)
            deeds.note_logged(self._link, self._disk.run)

    def _is_behind(self) -> bool:
        root, link = self._scratch.root, self._link
        is_running = link.settled < link.next_ticket
        return is_running or any(not path.startswith(root) for path in list(self._table.entries))

    def _await_files(self) -> None:
        self._link.wait()
        with self._lock:
            root = self._scratch.root
            self._publisher.publish([p for p in self._table.entries if not p.startswith(root)])

    def _join_named(self, arguments: tuple[Any, ...]) -> None:
        if self._twins:
            texts = (
                os.fsdecode(each) for each in arguments if type(each) in (str, bytes, PosixPath)
            )
            self._join(
                [os.path.realpath(each) for each in texts if each and "\0" not in each],
                files_only=True,
            )

    def _join(self, paths: list[str], *, files_only: bool = False) -> None:
        """Make the hard links that tasks have made, to files at or under these paths."""
        twins, root = self._twins, self._scratch.root
        paths = [path for path in paths if twins and not (files_only and os.path.isdir(path))]
        if not any(map(twins.around, paths)):
            return
        self._link.wait()
        with self._lock:
            names = [name for path in paths for name in twins.around(path)]
            if self._history.safe_until() < self._link.next_ticket:
                return
            for name in names:
                self._snapshots.reclaim(name)
            self._watcher.sync(
                [name for name in names if paths != [""] or not name.startswith(root)]
            )
            twins.join(names, may_skip=True)

    def _doubt_watches(self, _: tuple[Any, ...]) -> None:
        self._disk.programs.saw_start()
        if self._describer.vigils:
            with self._lock:
                self._describer.vigils.doubt()

    def _expect_calm(self, guard: Guard) -> None:
        """Have a guard test all that any description depends on, apart from its own paths."""
        guard.expect_attribute(self, "_checked", True)
        guard.expect_attribute(self._disk, "umask", self._disk.umask)
        guard.expect_empty(self._publisher.caught)
        guard.expect_empty(self._scratch.ended)

    def _publish_linked(self, ticket: int) -> None:
        """The script may use a file's other names or handles at any time, so the call waits."""
        paths = self._linked.copy()
        self._linked.clear()
        self._link.wait(ticket)
        if self._history.safe_until() > ticket:
            try:
                self._publish_in_use(paths, ticket)
            except PermissionError as error:  # Line by line, the task would have met it.
                fix = "Leave it alone, or declare it by itself as a ReadWriteFile"
                cause = f"a task changed what it may not. {type(error).__name__}: {error}"
                raise JobStopped(blame(f"{cause}. {fix}")) from None
        else:
            with unwatched:
                self._held_back = {
                    ticket: {path: tree.signature(path, OWN_NAMES) for path in paths}
                }

    def _publish_in_use(self, paths: list[str], ticket: int) -> None:
        table = self._table
        with unwatched:
            links = keeping_links(self._sources.pop(ticket, {}), paths)
            with self._disk.followers.following(ticket) as places, links:
                paths = [path for path in paths if path in table.entries]
                self._publisher.publish([*paths, *(p for new in places for p in table.above(new))])
            databases.regain_locks()
            self._join(paths)

    def _publish_oldest(self) -> None:
        """Make room in the table. It goes by counts, not timing, so a resumed run does the same."""
        entries, root = self._table.entries, self._scratch.root
        paths = (path for path in entries if not path.startswith(root))
        oldest = heapq.nsmallest(_MAX_PENDING // 4, paths, key=lambda path: entries[path].ticket)
        if oldest:
            self._link.wait(last := entries[oldest[-1]].ticket)
            if self._history.safe_until() > last:
                with unwatched:
                    self._publisher.publish(oldest, last + 1)
        self._publish_at = max(_MAX_PENDING, len(entries) + _MAX_PENDING // 4)

    def _left_out(
        self, ticket: int, folder: str | int, names: bytes, overlaid: bool, are_more: bool = False
    ) -> str | None:
        """Say what is wrong if a WriteDir lacks files that an earlier task left in the folder."""
        if isinstance(folder, int) and not (folder := self._unlisted.pop(ticket + folder, "")):
            return None
        earlier = self._listings.pop(folder, b"")
        if len(self._listings) >= self._prune_at:
            self._prune_listings(ticket)
        self._listings[folder] = earlier + names if are_more else names
        if not overlaid or earlier == names:
            return None
        if set(memoryview(earlier).cast("Q")) <= set(memoryview(names).cast("Q")):
            return None
        return (
            f"left part of its WriteDir {folder} unwritten: an earlier task put other files "
            "there, or gave them other permissions. Declare it as ReadWriteDir to keep them, or "
            "remove the folder in the task first"
        )

    def _prune_listings(self, ticket: int) -> None:
        """Forget folders that are not pending, once all calls until then have been noted."""
        entries, (since, idle) = self._table.entries, self._idle_listings
        if ticket >= since:
            for folder, names in idle.items():
                if self._listings.get(folder) is names and folder not in entries:
                    del self._listings[folder]
            idle = {each: names for each, names in self._listings.items() if each not in entries}
            self._idle_listings = self._link.next_ticket, idle
        self._prune_at = len(self._listings) + _MAX_LISTINGS

    def _catch_up(self) -> None:
        """Do what other threads and finalizers have left for this one."""
        self._scratch.park()
        if self._checked:
            return
        self._checked = True
        while self._freed:
            number = self._freed.pop()
            self._scratch.on_disk.discard(number)
            folder = f"{self._scratch.root}{number}"
            with unwatched:
                for name, _ in tree.walk(folder):
                    self._snapshots.forget(folder + name)
                tree.remove(folder)
        if fault := self._fault:
            self._fault = None
            raise (JobStopped if self._has_left_out else RuntimeError)(fault)
