"""What a program does to the files in sight, as the kernel reports it.

In sight are the folders of the paths that its command names, and the nearest ones under those
paths and under its working directory. What it does elsewhere, or on another machine, goes unseen.
"""

import os
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import filterfalse, islice
from stat import S_ISREG

from tessel.script.files.merge import is_folder, open_paths
from tessel.values import census

_MOST_FOLDERS, _MOST_NAMES = 256, 4096  # That are watched, and that are listed to find them.
_ARRIVES, _LEAVES = census.CREATE | census.MOVED_TO, census.DELETE | census.MOVED_FROM
_HEARD = _ARRIVES | _LEAVES | census.CLOSE_WRITE | census.CLOSE_READ


@dataclass
class Deeds:
    read: set[str] = field(default_factory=set)  #: Files that were there before it.
    written: set[str] = field(default_factory=set)  #: Those that it has left.
    removed: set[str] = field(default_factory=set)  #: Of those that were there before it.


class Sight:
    """It follows one program at a time."""

    def __init__(self, is_hidden: Callable[[str], bool]) -> None:
        self._is_hidden = is_hidden
        self._queue: census.Queue | None = None
        self._folders: dict[int, str] = {}  # By watch.
        self._inherited: list[str] = []  # Files that the script has open to write.
        self._before: dict[str, tuple[int, int] | None] = {}

    def open(self, named: list[str], directory: str, fresh: Iterable[str]) -> None:
        """The `fresh` files may have been written within a tick of the clock."""
        queue = self._queue = self._queue or census.Queue()
        for _ in queue.events():  # They tell of the last program's watches.
            pass
        named = list(filterfalse(self._is_hidden, named))
        folders = dict.fromkeys([directory, *map(os.path.dirname, named)])
        folders |= dict.fromkeys(self._folders_under([*named, directory]))
        for folder in islice(folders, _MOST_FOLDERS):
            if (watch := queue.watch(folder, _HEARD)) >= 0:
                self._folders[watch] = folder
        watched = set(self._folders.values())
        written = open_paths(to_write=True) - {os.path.realpath(f"/dev/fd/{n}") for n in (1, 2)}
        self._inherited = [path for path in written if os.path.dirname(path) in watched]
        self._before = {path: size_and_time(path) for path in (*self._inherited, *list(fresh))}

    def close(self, since_ns: int) -> Deeds:
        """The program started at this time, by the files' clock."""
        if not self._queue:
            return Deeds()
        folders, self._folders = self._folders, {}
        for watch in folders:
            self._queue.unwatch(watch)
        deeds, new, opened = Deeds(), set[str](), set[str]()
        for watch, mask, name in self._queue.events():
            if watch not in folders or not name or name == "__pycache__":
                continue
            path = f"{folders[watch]}/{name}"
            if mask & _ARRIVES:
                new.add(path)
            elif path in new:
                continue
            elif mask & _LEAVES:
                deeds.removed.add(path)
            elif mask & census.CLOSE_WRITE:
                opened.add(path)
            elif not mask & census.FOLDER and path not in opened:
                deeds.read.add(path)
        for path in opened:  # Fortran opens a file to write, though it only reads.
            now = size_and_time(path)
            is_written = now and now[1] >= since_ns and now != self._before.get(path)
            (deeds.written if is_written else deeds.read).add(path)
        for path in new:
            inside = (f"{top}/{name}" for top, _, names in os.walk(path) for name in names)
            room = max(0, _MOST_NAMES - len(deeds.written)) * is_folder(path)
            deeds.written.update(filter(size_and_time, (path, *islice(inside, room))))
        deeds.written.update(p for p in self._inherited if size_and_time(p) != self._before[p])
        deeds.removed -= deeds.written
        for paths in deeds.read, deeds.written, deeds.removed:
            paths -= {path for path in paths if self._is_hidden(path)}
        return deeds

    def end(self) -> None:
        if self._queue and self._queue.descriptor >= 0:
            os.close(self._queue.descriptor)
        self._queue = None

    def _folders_under(self, tops: Iterable[str]) -> Iterator[str]:
        folders, room = list(dict.fromkeys(filter(os.path.isdir, tops))), _MOST_NAMES
        for folder in folders:  # The list grows as it is read.
            yield folder
            with suppress(OSError), os.scandir(folder) as entries:
                room -= len(found := list(islice(entries, min(room, _MOST_NAMES // 4))))
                inner = (each for each in found if each.name[0] != "." and not each.is_symlink())
                paths = sorted(each.path for each in inner if each.is_dir())
                folders += (path for path in paths if not self._is_hidden(path))


def size_and_time(path: str) -> tuple[int, int] | None:
    """Return None for anything but a plain file."""
    with suppress(OSError):
        status = os.lstat(path)
        return (status.st_size, status.st_mtime_ns) if S_ISREG(status.st_mode) else None
    return None
