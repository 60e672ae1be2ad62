"""The paths whose newest content is a task's output, and not yet on disk.

Every write makes a new entry, so nothing waits for earlier readers or writers of the path. Writing
a folder removes the entries inside it. So an entry inside another is always the newer one, and a
path's content is that of the nearest entry at or above it (or else the disk's), with the entries
below it laid on top.
"""

from collections.abc import Callable, Iterator, Mapping
from typing import Generic, TypeVar

from tessel.cpython._collector import untrack
from tessel.paths.names import parents
from tessel.paths.operands import GONE, LEAVES_FOLDER
from tessel.paths.times import DiskTimes

T = TypeVar("T")
_NONE: Mapping[str, int] = {}


class Entry:
    """A pending path."""

    __slots__ = (
        "absorbed",
        "first",
        "guarded",
        "is_noticed",
        "links",
        "mode",
        "patience",
        "permissions",
        "refilled",
        "ticket",
        "times",
        "version",
    )

    def __init__(self, version: int, ticket: int, mode: int, guarded: bool) -> None:
        self.version, self.ticket, self.mode = version, ticket, mode
        #: The disk has nothing at the path, or only a placeholder, and must stay that way.
        self.guarded = guarded
        self.first = ticket  #: Of the first write since the path was on disk.
        #: The same, for the entries inside it that it has replaced.
        self.absorbed: Mapping[str, int] = _NONE
        self.refilled = 0  #: The last call that wrote the path after it had been removed.
        self.links: tuple[str, ...] = ()  #: Those of the folder on disk that it descends from.
        self.times: DiskTimes | None = None  #: The same.
        #: See `tessel.paths.showing`. It waits for `patience` seconds before it notices it.
        self.is_noticed, self.patience = False, 0.0
        #: Once it has been shown: the unusual ones that the old content's files had, by name.
        self.permissions: Mapping[str, int] | None = None
        untrack(self)


class PathTable(Generic[T]):
    """Entries by real path."""

    def __init__(self) -> None:
        self.entries: dict[str, T] = {}
        #: For each folder above an entry, its children that are or lead to one, oldest first.
        self.below: dict[str, dict[str, None]] = {}

    def add(self, path: str, entry: T) -> None:
        self.entries[path] = entry
        below = self.below
        while path:
            folder = path.rpartition("/")[0]
            if folder in below:
                below[folder][path] = None
                return
            below[folder] = {path: None}
            path = folder

    def remove(self, path: str) -> T:
        entries, below = self.entries, self.below
        entry = entries.pop(path)
        while path and path not in below and path not in entries:
            folder = path.rpartition("/")[0]
            del below[folder][path]
            if not below[folder]:
                del below[folder]
            path = folder
        return entry

    def covers(self, path: str) -> bool:
        """Whether there is an entry at or above `path`."""
        entries = self.entries
        return path in entries or not entries.keys().isdisjoint(parents(path))

    def above(self, path: str) -> list[str]:
        """Return the entries at or above `path`, nearest first."""
        return [each for each in (path, *parents(path)) if each in self.entries]

    def inside(self, folder: str) -> Iterator[str]:
        """Yield the entries under `folder`, each before those under itself. Any thread may."""
        for child in tuple(self.below.get(folder, ())):
            if child in self.entries:
                yield child
            if child in self.below:
                yield from self.inside(child)


class Table(PathTable[Entry]):
    def __init__(self) -> None:
        super().__init__()
        #: Gives the entries that are kept aside, of the scratch folder that a path is in.
        self.parked: Callable[[str], Mapping[str, Entry]] = lambda path: {}
        self.before_adding: Callable[[str, Entry, bool], None] = lambda *_: None
        self.before_removal: Callable[[str], None] = lambda path: None

    def add(self, path: str, entry: Entry, has_new_folder: bool = False) -> None:
        """With `has_new_folder`, the disk is known to lack its folder, and to have the next."""
        self.before_adding(path, entry, has_new_folder)
        super().add(path, entry)

    def remove(self, path: str) -> Entry:
        self.before_removal(path)
        return super().remove(path)

    def was_pending(self, path: str, ticket: int) -> bool:
        """Whether a path has not been put on disk since a call wrote it."""
        entries = (self.entries[each] for each in self.above(path))
        return any(min(e.first, e.absorbed.get(path, e.first)) <= ticket for e in entries)

    def is_last_trace(self, path: str) -> bool:
        """Whether only the removal of this path shows that a task has made its folder."""
        entries = self.entries
        return bool(entries[path].mode & LEAVES_FOLDER) and all(
            each in entries and entries[each].mode & GONE
            for each in self.below[path.rpartition("/")[0]]
        )
