"""The one object through which the rest of the script's process deals with files."""

import heapq
import marshal
import os
import sys
import threading
from collections import OrderedDict
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from tessel.script.files import hooks
from tessel.script.files.describe import Describer, Paths
from tessel.script.files.disk import Disk
from tessel.script.files.history import History
from tessel.script.files.hooks import unwatched
from tessel.script.files.names import Names
from tessel.script.files.publish import Publisher
from tessel.script.files.repeats import Describe, Repeats
from tessel.script.files.scratch import Scratch
from tessel.script.files.snapshots import Snapshots
from tessel.script.files.table import Table
from tessel.script.files.watcher import Watcher
from tessel.script.link import Link
from tessel.values import tree
from tessel.values._guard import Guard
from tessel.wire.script import Report

_MAX_LISTINGS = 100_000
# A pending path takes about 400 bytes. Past this many, the script waits for the oldest.
_MAX_PENDING = 500_000


class Files:
    """One run's files. `describe` and `commit` are for one thread at a time."""

    def __init__(
        self,
        link: Link,
        name: str,
        resolve: Callable[[object], object],
        fail: Callable[[Report], None],
        *,
        may_resume: bool,
    ) -> None:
        """Undo what an earlier run of the job `name` overwrote, and start watching the script.

        `resolve` gives the value of a future, and `fail` raises a failed task's exception.
        """
        self.active = False  #: Whether any path has ever been pending.
        self._link, self._resolve = link, resolve
        self._lock = threading.RLock()
        self._unneeded: list[int] = []  # Versions to drop once no unsubmitted call can read them.
        self._freed: list[int] = []  # Scratch folders to remove from the disk.
        self._linked: list[str] = []  # Paths of the last call that have hard links.
        self._publish_at = _MAX_PENDING
        self._stopped_at = 0
        self._fault: str | None = None
        self._checked = False
        self._listings: OrderedDict[str, bytes] = OrderedDict()  # Hashes of the names in folders.
        discard = self._unneeded.append
        self._table = table = Table()
        names = Names(table.covers)
        self._snapshots = snapshots = Snapshots(link, discard)
        with unwatched:
            self._disk = disk = Disk(link, name, may_resume=may_resume)
            self._publisher = publisher = Publisher(link, table, names, snapshots, disk, fail)
        self._scratch = scratch = Scratch(link, table, disk)
        self._history = history = History(link, table, disk, publisher.caught)
        self._describer = describer = Describer(
            table, names, snapshots, scratch, disk, publisher, history, resolve
        )
        self._repeats = Repeats(table, names, snapshots, describer, self._expect_calm)
        self._watcher = Watcher(
            self._lock, table, names, snapshots, scratch, disk, publisher, describer
        )
        self._handlers = self._watcher.handlers()
        hooks.listen(self._handlers)

    def describe(self, paths: Paths, args: Any, kwargs: Any) -> tuple[bytes, list[int], int]:
        """Return a call's description, its file inputs and its number of file outputs."""
        with self._lock:
            if not self._checked or self._scratch.ended:
                self._catch_up()
            return self._describer.describe(paths, args, kwargs)

    def describer(self, paths: Paths) -> Describe:
        """Return a function that does as `describe`, for a site whose paths may recur."""
        return self._repeats.describer(paths, self.describe)

    def commit(self, ticket: int, end: int) -> None:
        """Enter the writes of the call that was described last, whose versions stop at `end`."""
        describer, table, drop = self._describer, self._table, self._link.drop
        with self._lock:
            for back, name, mode in describer.writes:
                if (path := name.real) in table.below:
                    describer.clear_inside(path, ticket)
                if (entry := table.entries.get(path)) is None:
                    self.active = True
                    describer.enter(name, end - back, ticket, mode)
                    if mode & tree.LINKED:
                        self._linked.append(path)
                else:
                    drop(entry.version)
                    self._history.add(ticket, path, entry.version)
                    entry.version, entry.ticket, entry.mode = end - back, ticket, mode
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
        self.active = True
        if len(self._scratch.due) > _MAX_PENDING:
            self._link.wait(self._scratch.due[_MAX_PENDING // 8][0] - 1)
        with self._lock, unwatched:
            return self._scratch.new(name)

    def sync(self, path: object) -> None:
        self.sync_many([path])

    def sync_many(self, paths: list[object]) -> None:
        """Wait for what tasks write at or under these paths, and put it there."""
        with unwatched:
            self._watcher.sync(paths)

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

    def caught(self, ticket: int) -> None:
        """The script has seen this task's exception, so its files are as it left them."""
        self._publisher.caught.add(ticket)

    def progress(self, settled: int, notes: list[tuple[int, bytes]], failed: list[int]) -> None:
        """Take the workers' notes on newly settled tasks. Never blocks."""
        self._history.failed += failed
        for ticket, note in notes:
            for kind, subject in marshal.loads(note):
                if kind == "named":
                    self._scratch.name(subject)
                    continue
                if kind == "incomplete":
                    fault = self._publisher.incomplete(ticket, *subject)
                else:
                    fault = self._left_out(*subject)
                if fault and not self._fault:
                    self._fault, self._checked = fault, False
        if self._scratch.ended and self._lock.acquire(blocking=False):
            try:
                self._scratch.park()
            finally:
                self._lock.release()
        if freed := self._scratch.free(settled):
            self._freed += freed
            self._checked = False

    def publish_all(self, before: int | None = None) -> None:
        """Put every pending file but scratch on disk, if its task is earlier than `before`."""
        with self._lock, unwatched:
            root = self._scratch.root
            paths = [path for path in self._table.entries if not path.startswith(root)]
            if before is None and self._fault:
                self._catch_up()
            self._publisher.publish(paths, before)
            self._stopped_at = before or 0

    def flush(self) -> None:
        """End the publishing: catch up with a failure, if any, and make the files durable."""
        with self._lock, unwatched:
            paths, rewound = self._history.rewind(self._stopped_at, self._scratch.root)
            if rewound:
                self._publisher.publish(paths)
            elif paths:
                more = f" and {len(paths) - 3} more" * (len(paths) > 3)
                print(
                    f"tessel: {', '.join(paths[:3])}{more} not updated: the versions from before "
                    "the failure had been replaced, and could not be made again quickly",
                    file=sys.stderr,
                )
            self._disk.flush()

    def close(self, finished: bool) -> None:
        """Stop watching, and put back the old content of paths that were never published."""
        hooks.stop_listening(self._handlers)
        self.active = False
        with unwatched:
            self._disk.close(finished)

    def _expect_calm(self, guard: Guard) -> None:
        """Have a guard test all that any description depends on, apart from its own paths."""
        guard.expect_attribute(self, "_checked", True)
        guard.expect_attribute(self._disk, "umask", self._disk.umask)
        guard.expect_empty(self._publisher.caught)
        guard.expect_empty(self._scratch.ended)

    def _publish_linked(self, ticket: int) -> None:
        """A file's other names may be used at any time, so the call waits for its write."""
        paths, self._linked = self._linked, []
        self._link.wait(ticket)
        if self._history.safe_until() > ticket:
            with unwatched:
                self._publisher.publish([path for path in paths if path in self._table.entries])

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

    def _left_out(self, folder: str, names: bytes, overlaid: bool) -> str | None:
        """Say what is wrong if a WriteDir lacks files that an earlier task left in the folder."""
        earlier = self._listings.pop(folder, b"")
        if len(self._listings) >= _MAX_LISTINGS:
            self._listings.popitem(last=False)
        self._listings[folder] = names
        if not overlaid or earlier == names:
            return None
        if set(memoryview(earlier).cast("Q")) <= set(memoryview(names).cast("Q")):
            return None
        return (
            f"a task left part of its WriteDir {folder} unwritten: an earlier task put other files "
            "there. Declare it as ReadWriteDir to keep them, or remove the folder in the task first"
        )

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
            raise RuntimeError(fault)
