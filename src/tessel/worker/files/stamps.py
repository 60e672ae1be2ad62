"""What a task did to each file of an output, apart from its bytes; see `tree.Stamp`.

A task that runs again must give the same bytes, but the order of its writes and the times that it
copies depend on clocks. So the ledger has a note of those, which a later attempt follows.
"""

import os
import time
from collections.abc import Iterator
from contextlib import suppress
from stat import S_ISDIR, S_ISREG

from tessel.system.holes import Holes
from tessel.trees import tree
from tessel.trees.census import Changes
from tessel.trees.tree import FRESH, Item, Stamp, Stamps

_TICK_NS = 3 * 10**9  # More than the coarsest file system's.

#: A stamp's `time_ns`, `age` and `later`, and then the two numbers of any `changed`.
When = tuple[int | None, int, int] | tuple[int | None, int, int, int, int]
NOW: When = None, 0, 0


def given_owner(path: str, status: os.stat_result, usual: os.stat_result) -> tree.Owner | None:
    """Return None if a file's user and group are as `usual`, and it has no extended attributes."""
    user = -1 if status.st_uid == usual.st_uid else status.st_uid
    group = -1 if status.st_gid == usual.st_gid else status.st_gid
    attributes = []
    with suppress(OSError):  # The node's disk keeps none.
        names = sorted(os.listxattr(path, follow_symlinks=False))
        attributes = [(each, os.getxattr(path, each)) for each in names if each.startswith("user.")]
    return None if user == group == -1 and not attributes else (user, group, *attributes)


def is_own_time(when: int, status_ns: int, began_ns: int) -> bool:
    """Whether a time is not just that of a change since a call began."""
    return not -_TICK_NS < status_ns - when < time.time_ns() - began_ns + _TICK_NS


class Stamper:
    """The stamps of a tree's files, through any number of calls."""

    def __init__(self, items: dict[str, Item], given: Stamps, usual: Stamp) -> None:
        files = (name for name, item in items.items() if S_ISREG(item[1]))
        self.by_name = {name: given.get(name, usual)._replace(owner=None) for name in files}
        own = [(name, stamp) for name, stamp in given.items() if name in items]
        self._owners = {name: stamp.owner for name, stamp in own if stamp.owner}
        self._folder_times = {
            name: stamp.time_ns
            for name, stamp in own
            if stamp.time_ns is not None and S_ISDIR(items[name][1])
        }
        self._fresh = list(self.by_name)
        self._altered: set[str] = set()  # The call has changed only their modes or owners.
        self._age = 0  # To be added to each of those in `by_name`.

    def of(self, name: str) -> Stamp:
        if (stamp := self.by_name.get(name)) is None:
            return Stamp(1, self._folder_times.get(name))
        return stamp.aged(self._age)

    def stamps(self) -> Stamps:
        stamps = {name: self.of(name) for name in (*self.by_name, *self._folder_times)}
        for name, owner in self._owners.items():
            stamps[name] = stamps.get(name, FRESH)._replace(owner=owner)
        return {name: stamp for name, stamp in sorted(stamps.items()) if stamp != FRESH}

    def take_owners(self, path: str, usual: os.stat_result) -> None:
        """After `take`, if the call has changed any. New files get those of `usual`."""
        pairs = (
            (name, given_owner(path + name, status, usual)) for name, status in tree.walk(path)
        )
        old, self._owners = self._owners, {name: owner for name, owner in pairs if owner}
        self._altered.update(name for name, _ in old.items() ^ self._owners.items())

    def take(self, items: dict[str, Item], changes: Changes, replaced: set[str]) -> list[str]:
        """Enter a call. Return the files that it has written, which `date` must then get."""
        stamps, written = self.by_name, []
        for name in self._fresh:
            stamps[name] = stamps[name]._replace(is_fresh=False)
        for name in changes.keys() | replaced:
            old, new = changes.get(name), items.get(name)
            if not (old and new and old[5] == new[5]):  # It has come, gone or been replaced.
                self._owners.pop(name, None)
                for folder in name, name.rpartition("/")[0]:
                    self._folder_times.pop(folder, None)
            if new and S_ISREG(new[1]):
                if name in stamps and name not in replaced and old and old[3] == new[3]:
                    self._altered.update([name] * (old[1] != new[1]))
                    continue
                written.append(name)
            stamps.pop(name, None)
        stamps |= {name: Stamp(1, is_replaced=name in replaced) for name in written}
        self._fresh = written
        return written

    def set_holes(self, holes: dict[str, Holes]) -> None:
        for name in holes.keys() & self.by_name.keys():
            self.by_name[name] = self.by_name[name]._replace(holes=holes[name])

    def date(self, distance: int, times: dict[str, When]) -> None:
        """The new version is `distance` after the old one. `times` may have folders too."""
        self._age += distance
        for name in self._altered & self.by_name.keys():
            old = self.by_name[name]
            self.by_name[name] = old._replace(changed=(old.age + self._age, 0))
        self._altered.clear()
        for name, when in times.items():
            (time_ns, age, later), changed = when[:3], when[3:] if len(when) > 3 else None
            if stamp := self.by_name.get(name):
                age -= self._age
                self.by_name[name] = stamp._replace(
                    time_ns=time_ns, age=age, later=later, changed=changed
                )
            elif time_ns is None:
                self._folder_times.pop(name, None)
            else:
                self._folder_times[name] = time_ns


class Pins:
    """A second name for each file of a tree, by which to tell later if a task has replaced it."""

    def __init__(self, path: str, names: list[str], places: Iterator[str]) -> None:
        self._path, self._pins = path, dict(zip(names, places, strict=False))
        self.sources: dict[str, str] = {}  #: After `remove`: renamed files' old names, by the new.
        for name, pin in self._pins.items():
            os.link(path + name, pin)

    def remove(self) -> set[str]:
        """Return the names that no longer lead to the same files."""
        now = {name: status.st_ino for name, status in tree.walk(self._path)} if self._pins else {}
        then = {name: os.stat(pin).st_ino for name, pin in self._pins.items()}
        replaced = {name for name, inode in then.items() if now.get(name) != inode}
        moved = {then[name]: name for name in sorted(replaced)}
        self.sources = {name: moved[inode] for name, inode in now.items() if inode in moved}
        while self._pins:
            os.unlink(self._pins.popitem()[1])
        return replaced
