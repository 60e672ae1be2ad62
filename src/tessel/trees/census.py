"""The status of everything at a path, kept up to date at the cost of what has changed.

A large folder is watched with inotify, which names the items to look at again. Where the user has
no watches left, or the kernel's queue has overflowed, the whole folder is walked.
"""

import ctypes
import os
import struct
import weakref
from collections.abc import Container, Iterator
from contextlib import suppress
from os import lstat  # By name: the script's process wraps `os.lstat`.
from stat import S_ISDIR, S_ISREG

from tessel.trees import tree
from tessel.trees.tree import Item

_MODIFY, _ATTRIB, CLOSE_WRITE, CLOSE_READ, _OPEN = 0x2, 0x4, 0x8, 0x10, 0x20
MOVED_FROM, MOVED_TO, CREATE, DELETE = 0x40, 0x80, 0x100, 0x200
_OVERFLOW, _ENDED, FOLDER = 0x4000, 0x8000, 0x40000000
_WRITES = _MODIFY | _ATTRIB | CLOSE_WRITE | MOVED_FROM | MOVED_TO | CREATE | DELETE
_EVENT = struct.Struct("iI4xI")  # Watch, mask, length of the name.
_libc = ctypes.CDLL(None)

#: By name: what an item was before it changed or was written to, or None if it is new.
Changes = dict[str, Item | None]
#: False where other machines write too, of which inotify knows nothing.
can_watch = True


class Census:
    """The tree may be moved between calls, so each is given its path."""

    def __init__(self, skip: Container[str] = ()) -> None:
        self.items: dict[str, Item] = {}  #: After a thorough update, in the order of `tree.walk`.
        self.size = 0  #: Of all files and links.
        self.linked: set[str] = set()  #: Files that have other names.
        self.is_watched = False
        self.news: dict[str, int] | None = {}  #: Masks by name, or None if any may be missing.
        #: What the last thorough update found, and the watch gave no sign of.
        self.unheard: list[str] = []
        self._skip = skip
        self._root: tuple[int, int] | None = None  # The device and inode that are watched.

    def watch(self, path: str) -> None:
        """Hear of whatever is done from now on to the folders that are known."""
        self._root = _identity(path)
        self.is_watched = can_watch and "" in self.items and S_ISDIR(self.items[""][1])
        self.is_watched = self.is_watched and all(
            _watches.add(path + name, self, name)
            for name, item in self.items.items()
            if S_ISDIR(item[1])
        )

    def update(self, path: str, *, thoroughly: bool = False) -> Changes:
        """Without a watch, a write goes unseen if it leaves a file's size and times."""
        if not self.is_watched:
            return self._walk(path)
        news, self.news = self._listen(path), {}
        written = [name for name, mask in news.items() if mask & _WRITES] if news else []
        changes: Changes = {name: self.items[name] for name in written if name in self.items}
        has_all_names = news is not None and not any(map(_alters_folders, news.values()))
        if news is not None and has_all_names and not thoroughly:
            for name in news:
                self._look(path, name, changes)
            return changes
        before, found = self.items, self._walk(path)
        later = self._listen(path) if has_all_names else None
        heard = {*(news or ()), *(later or ())}
        is_deaf = later is None or any(map(_alters_folders, later.values()))
        changed = (name for name, old in found.items() if differs(old, self.items.get(name)))
        self.unheard = [] if is_deaf else [name for name in changed if name not in heard]
        self.watch(path)
        return (before | found if news is None else found) | changes

    def is_quiet(self, path: str) -> bool:
        """Whether the watch has heard of nothing but reading."""
        news = self._listen(path)
        if news is None or any(mask & _WRITES for mask in news.values()):
            return False
        if any(_item_at(path, name) != self.items.get(name) for name in news):
            return False
        news.clear()
        return True

    def _listen(self, path: str) -> dict[str, int] | None:
        _watches.deliver()
        if _identity(path) != self._root:
            self.news = None
        return self.news

    def _walk(self, path: str) -> Changes:
        old, found = self.items, tree.walk(path, self._skip)
        self.items = new = {name: tree.item_of(name, status) for name, status in found}
        self.linked = {name for name, s in found if s.st_nlink > 1 and S_ISREG(s.st_mode)}
        if new == old:
            return {}
        self.size = sum([item[2] for item in new.values()])
        changes: Changes = {name: old.get(name) for name in new if new[name] != old.get(name)}
        return changes | {name: old[name] for name in old if name not in new}

    def _look(self, path: str, name: str, changes: Changes) -> None:
        old, new = self.items.get(name), None
        self.linked.discard(name)
        with suppress(FileNotFoundError, NotADirectoryError):
            if path + name not in self._skip:
                self.items[name] = new = tree.item_of(name, status := lstat(path + name))
                if status.st_nlink > 1 and S_ISREG(status.st_mode):
                    self.linked.add(name)
        if new is None:
            self.items.pop(name, None)
        if new != old:
            changes.setdefault(name, old)
            self.size += (new[2] if new else 0) - (old[2] if old else 0)


def differs(old: Item | None, new: Item | None) -> bool:
    """A change time is left out, since a new name for a file changes that too."""
    return (old and (old[:4], old[5])) != (new and (new[:4], new[5]))


def _identity(path: str) -> tuple[int, int] | None:
    with suppress(OSError):
        return (status := lstat(path)).st_dev, status.st_ino
    return None


def _item_at(path: str, name: str) -> Item | None:
    with suppress(OSError):
        return tree.item_of(name, lstat(path + name))
    return None


def _alters_folders(mask: int) -> bool:
    return bool(mask & FOLDER and mask & _WRITES)


class Queue:
    """One of inotify's. If the user has none left, nothing can be watched."""

    def __init__(self) -> None:
        self.descriptor: int = _libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)

    def watch(self, folder: str, mask: int) -> int:
        """Return a negative number if that fails."""
        return int(_libc.inotify_add_watch(self.descriptor, os.fsencode(folder or "/"), mask))

    def unwatch(self, watch: int) -> None:
        _libc.inotify_rm_watch(self.descriptor, watch)

    def events(self) -> Iterator[tuple[int, int, str]]:
        """Yield each one's watch, mask and name."""
        with suppress(BlockingIOError):
            while self.descriptor >= 0 and (data := os.read(self.descriptor, 2**16)):
                end = 0
                while end < len(data):
                    watch, mask, length = _EVENT.unpack_from(data, end)
                    end += _EVENT.size + length
                    yield watch, mask, os.fsdecode(data[end - length : end].rstrip(b"\0"))


class _Watches:
    """A process has one queue, since a user may have few, and closing one takes milliseconds."""

    def __init__(self) -> None:
        self._queue: Queue | None = None
        self._owner = 0
        self._listeners: dict[int, weakref.WeakKeyDictionary[Census, str]] = {}

    def add(self, folder: str, census: Census, name: str) -> bool:
        if self._owner != os.getpid() or not self._queue or self._queue.descriptor < 0:
            self._lose(*self._listeners)
            self._queue = Queue()
            self._owner = os.getpid()
        # Opening counts too, for writes through a mapping are not reported.
        watch = self._queue.watch(folder, _WRITES | _OPEN)
        if watch >= 0:
            self._listeners.setdefault(watch, weakref.WeakKeyDictionary())[census] = name
        return watch >= 0

    def deliver(self) -> None:
        if self._owner != os.getpid() or not self._queue:
            self._lose(*self._listeners)
            return
        for watch, mask, name in self._queue.events():
            if mask & _OVERFLOW:
                self._lose(*self._listeners)
            elif mask & _ENDED:
                self._lose(watch)
            elif not (listeners := self._listeners.get(watch)):
                self._listeners.pop(watch, None)
                self._queue.unwatch(watch)
            elif mask != _OPEN | FOLDER:
                for census, folder in listeners.items():
                    if (news := census.news) is not None:
                        place = f"{folder}/{name}" if name else folder
                        news[place] = news.get(place, 0) | mask

    def _lose(self, *watches: int) -> None:
        for watch in watches:
            for census in self._listeners.pop(watch, ()):
                census.news = None


_watches = _Watches()
