"""Bringing pending paths to the disk: which entries go together, and what a failure leaves."""

from collections.abc import Callable, Iterable

from tessel.script.files.dates import Dates, last_rank
from tessel.script.files.disk import Disk, Layer
from tessel.script.files.names import Names, parents
from tessel.script.files.snapshots import Snapshots
from tessel.script.files.table import Table
from tessel.script.link import Link, Value
from tessel.store.parts import checksum_all
from tessel.values.tree import READ, REPLACES, Tree
from tessel.wire.script import Report

# Each large value that is fetched holds a descriptor until it has been written out.
_BATCH = 256


class Publisher:
    """Moves entries from the table to the disk."""

    def __init__(
        self,
        link: Link,
        table: Table,
        names: Names,
        snapshots: Snapshots,
        disk: Disk,
        fail: Callable[[Report], None],
    ) -> None:
        self._link, self._table, self._names = link, table, names
        self._snapshots, self._disk, self._fail = snapshots, disk, fail
        self.caught: set[int] = set()  #: Failed tasks whose exception the script has seen.
        self.spoiled: dict[str, str] = {}  #: Paths that must not be published, and why.
        #: For a path that had a file on disk, the ticket and line of the first task to write it.
        self.overwriting: dict[str, tuple[int, str]] = {}
        self._dates = Dates()
        disk.on_open_file = self._publish_at_once

    def _publish_at_once(self, path: str) -> None:
        """A failure is left for a sync to raise, since a call is being entered."""
        (value,) = self._link.fetch([self._table.entries[path].version])
        if not isinstance(value, Report):
            self.publish([path])

    def publish(self, paths: Iterable[str], before: int | None = None) -> None:
        """Publish these entries and all that overlap them, if older than the ticket `before`."""
        entries = self._table.entries
        tops = dict.fromkeys(
            path if entries.keys().isdisjoint(parents(path)) else self._table.above(path)[-1]
            for path in paths
        )
        batch: list[list[str]] = []
        size = 0
        for top in tops:
            group = [top, *self._table.inside(top)]
            if before is not None:
                group = [path for path in group if entries[path].ticket < before]
            if group:
                batch.append(group)
                size += len(group)
            if size >= _BATCH:
                self._publish_batch(batch)
                batch, size = [], 0
        if batch:
            self._publish_batch(batch)

    def _publish_batch(self, groups: list[list[str]]) -> None:
        paths = [path for group in groups for path in group]
        entries = self._table.entries
        fetched = self._link.fetch([entries[path].version for path in paths])
        values = {
            path: self._usable(path, value) for path, value in zip(paths, fetched, strict=True)
        }
        failures = [value for value in values.values() if isinstance(value, Report)]
        if failures:
            self._fail(min(failures, key=lambda report: report.ticket))
        undone = [group for group in groups if values[group[0]] is None]
        if len(undone) < len(groups):
            trees = (Tree(each) for each in values.values() if isinstance(each, bytes | memoryview))
            ranks = max(map(last_rank, trees))
            self._dates.reach(max(entries[path].ticket for path in paths), ranks)
            with self._disk.publishing([top for top, *_ in groups if values[top] is not None]):
                for group in groups:
                    if values[group[0]] is not None:
                        self._place(group, values)
        for top, *inside in undone:
            self._snapshots.discard(self._table.remove(top).version)
            self._disk.unguard(top)
            self.publish(path for path in inside if path in entries)

    def _usable(self, path: str, value: Value) -> Value | None:
        """Return what a path holds after a failure that the script caught: None for no change."""
        if not isinstance(value, Report) or value.ticket not in self.caught:
            return value
        entry = self._table.entries[path]
        if entry.ticket == value.ticket:
            left = self._link.fetch([entry.version], partial=True)[0]
            if not isinstance(left, Report) and (entry.mode & READ or Tree(left).items):
                return left
        return value if entry.mode & REPLACES else None

    def _place(self, group: list[str], values: dict[str, Value | None]) -> None:
        top, table = group[0], self._table
        layers = [
            Layer(path[len(top) :], Tree(value), self._dates.of(table.entries[path].ticket))
            for path in group
            if isinstance(value := values[path], bytes | memoryview)
        ]
        entry = table.entries[top]
        # The task's note says the same, but only once every earlier task has settled.
        if layers[0].content.appended:
            self.incomplete(entry.ticket, top, "appended to")
        elif not layers[0].content.items and not entry.mode & READ:
            self.incomplete(entry.ticket, top, "did not write")
        if fault := self.spoiled.pop(top, None):
            self._snapshots.discard(table.remove(top).version)
            self._disk.unguard(top)
            raise RuntimeError(fault)
        self._disk.publish(top, layers, entry.guarded)
        self.overwriting.pop(top, None)
        for path in group:
            version, value = table.remove(path).version, values[path]
            if (
                path == top
                and isinstance(value, bytes | memoryview)
                and entry.ticket not in self.caught
            ):
                self._snapshots.remember(path, version, checksum_all(Tree(value).unstamped()))
            else:
                self._snapshots.discard(version)
        self._names.forget()  # There may be new links.

    def incomplete(self, ticket: int, path: str, deed: str) -> str | None:
        """Say what is wrong if this task's Write had an older file to replace, and did not."""
        first, line = self.overwriting.get(path, (0, ""))
        if first != ticket:
            return None
        self.spoiled[path] = fault = (
            f"the task called at {line} {deed} {path}, where there was an older file; for the task "
            "to find that file, declare the parameter as ReadWriteFile"
        )
        return fault
