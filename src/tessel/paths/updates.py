"""Bringing tasks' changes to a path that stays in its place: a folder, or a file that others use.

Three trees are compared: the *base* from which the tasks started, what they left, and the disk as
it is now. Only what the tasks changed is changed, file by file, so other programs can go on working
in the folder. If one has changed what the tasks changed too, nothing is touched.
"""

import errno
import os
from collections import Counter
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import chain
from os import access, fstat, lstat, stat_result  # By name, because the ones in `os` get wrapped.
from stat import S_IMODE, S_IRWXU, S_ISDIR, S_ISGID, S_ISREG

from tessel.paths import databases, rights
from tessel.paths.displacing import overwrite, pinned, replace, state_of
from tessel.paths.merge import are_same, begins, changed_meanwhile, is_held, open_paths
from tessel.paths.names import parents
from tessel.store.parts import checksum_all
from tessel.trees import tree


class _OwnNames:
    def __contains__(self, path: object) -> bool:
        assert isinstance(path, str)
        return path.startswith(".tessel-", path.rfind("/") + 1)


OWN_NAMES = _OwnNames()  #: Tessel's drafts and stores, which are no part of any folder.


@dataclass(slots=True)
class Base:
    """What was at a path when tasks took it over."""

    items: dict[str, tree.Item] = field(default_factory=dict)  #: By name.
    digests: dict[str, int] = field(default_factory=dict)  #: Of those that a call read there.
    is_linked: bool = False  #: The tasks' output says which files they replaced.

    @classmethod
    def now(cls, path: str, *, is_linked: bool = False) -> "Base":
        return cls({item[0]: item for item in tree.signature(path, OWN_NAMES)}, {}, is_linked)

    def include(self, place: str, other: "Base") -> None:
        self.items |= {place + name: item for name, item in other.items.items()}
        self.digests |= {place + name: digest for name, digest in other.digests.items()}

    def split(self, folder: str, paths: set[str]) -> dict[str, "Base"]:
        """Return the bases of these paths under the `folder` whose base this is."""
        parts = {path: Base(is_linked=self.is_linked) for path in paths}
        for name, item in self.items.items():
            for path in paths.intersection((folder + name, *parents(folder + name))):
                inner = (folder + name)[len(path) :]
                parts[path].items[inner] = inner, *item[1:]
                if name in self.digests:
                    parts[path].digests[inner] = self.digests[name]
        return parts

    def is_still(self, name: str, place: str, status: stat_result | None) -> bool:
        """Whether `place`, which has this status, is that item as it was."""
        if not (old := self.items.get(name)) or not status:
            return not old and not status
        now = tree.item_of(name, status)  # A rename or a new link sets its change time.
        return (old[1:4], old[5]) == (now[1:4], now[5]) or self.is_like(name, place, status)

    def is_like(self, name: str, place: str, status: stat_result | None) -> bool:
        """Whether `place` is known to hold what that item did."""
        if not (old := self.items.get(name)) or not status:
            return not old and not status
        if name not in self.digests or S_ISDIR(old[1]) or S_ISDIR(status.st_mode):
            return name in self.digests and S_ISDIR(old[1]) and S_ISDIR(status.st_mode)
        is_alike = old[1:3] == (status.st_mode, status.st_size)
        return is_alike and self.digests[name] == checksum_all(tree.Packed(place))


def digests_of(packed: tree.Packed, whole: int) -> dict[str, int]:
    """Return the checksum that each item would have alone, given that of the `whole`."""
    if len(packed.items) == 1:
        return {"": whole}
    return {
        name: checksum_all(chain(packed.chunks(at), [tree.tail_of(mode, size)]))
        for at, (name, mode, size) in enumerate(packed.items)
    }


def _is_file(status: stat_result | None) -> bool:
    return status is not None and S_ISREG(status.st_mode)


def _is_folder(status: stat_result | None) -> bool:
    return status is not None and S_ISDIR(status.st_mode)


def _denied(path: str) -> PermissionError:
    return PermissionError(errno.EACCES, os.strerror(errno.EACCES), path)


class Update:
    """Making one checks everything, and changes nothing."""

    def __init__(
        self,
        path: str,
        staged: str,
        base: Base,
        replaced: set[str],
        umask: int,
        places: Mapping[str, str],
    ) -> None:
        """The tasks have put other files in the places of those that `replaced` names.

        For `places`, see `Followers`.
        """
        self._path, self._staged, self._base, self._umask = path, staged, base, umask
        self._replaced, self._open = set(replaced), open_paths()
        self._ours, self._disk = dict(tree.walk(staged)), dict(tree.walk(path, OWN_NAMES))
        self._replaced.update(n for n in self._disk if places.get(path + n, path + n) != path + n)
        self._left: set[str] = set()  # Others have changed them, and the tasks have not.
        self._same: set[str] = set()  # At most their modes and times change.
        self._changed: list[str] = []  # Parents come first.
        self._in_place: set[str] = set()
        self._overwritten: set[int] = set()  # Inodes, which may have several of those names.
        self._databases = set(filter(self._is_live_database, self._disk))
        if not base.is_linked:  # Only one name of a file may have been written.
            names = Counter(status.st_ino for status in self._disk.values())
            files = ((name, s) for name, s in self._disk.items() if _is_file(s))
            self._replaced.update(name for name, status in files if names[status.st_ino] > 1)
        sides = {name + side for name in self._databases for side in databases.SIDES}
        for name in sorted((self._ours.keys() | self._disk.keys()) - sides):
            self._compare(name)
        changed = set(self._changed)
        for name in self._changed:
            self._check(name, changed)
        for name in changed.intersection(self._held_by_script()):
            if path + name not in places:
                self._check_not_renamed(name)
        for name in self._left & self._disk.keys():
            if name and (folder := name.rpartition("/")[0]) in changed:
                raise changed_meanwhile(path + name, f"a task removed {path}{folder}")

    def apply(self, save: Callable[[str, str], None]) -> Base:
        """Return the base for later versions. `save` takes a file, and the path that it had."""
        self._save = save
        path, staged, ours, disk = self._path, self._staged, self._ours, self._disk
        # Each file is asked about again, since comparing large ones takes time.
        for name in self._changed:
            is_plain = _is_file(disk.get(name)) and name not in self._databases
            if is_plain and state_of(disk[name]) != state_of(lstat(path + name)):
                raise changed_meanwhile(path + name)
        for name, status in ours.items():
            if _is_folder(status) and status.st_mode & S_IRWXU != S_IRWXU:
                os.chmod(staged + name, S_IRWXU)
        modes: dict[str, int] = {}  # For folders, once they are filled.
        try:
            for folder in {name.rpartition("/")[0] for name in self._changed if name}:
                if _is_folder(disk.get(folder)) and self._needs_opening(folder):
                    modes[folder] = S_IMODE(disk[folder].st_mode)
                    os.chmod(path + folder, modes[folder] | S_IRWXU)
            # Removals come last, so a file that has been renamed is always somewhere.
            for name in filter(ours.__contains__, self._changed):
                if name in disk and _is_folder(disk[name]) != _is_folder(ours[name]):
                    self._remove([n for n in self._changed if f"{n}/".startswith(name + "/")])
                self._put(name, modes)
            self._remove([name for name in self._changed if name not in ours])
            for name in self._same:
                self._restamp(name, modes)
        finally:
            for name in sorted(filter(lambda name: _is_folder(ours.get(name)), modes))[::-1]:
                os.chmod(path + name, modes[name])
        self._link_twins()
        return self._next_base()

    def _is_live_database(self, name: str) -> bool:
        is_file = _is_file(self._disk[name]) and _is_file(self._ours.get(name))
        if not is_file or name in self._replaced or (name and name + "-wal" not in self._disk):
            return False
        return databases.is_live(self._path + name) and databases.is_database(self._staged + name)

    def _compare(self, name: str) -> None:
        base, ours, now = self._base, self._ours.get(name), self._disk.get(name)
        source, target = self._staged + name, self._path + name
        is_still = base.is_still(name, target, now)
        if name in self._databases:
            self._compare_database(name, is_still=is_still)
        elif _is_folder(ours) and _is_folder(now):
            self._same.add(name)
        elif is_still:
            is_same = ours and now and name not in self._replaced and are_same(source, target)
            (self._same.add if is_same else self._changed.append)(name)
        elif base.is_like(name, source, ours) and (name or now):
            self._left.add(name)
        elif not now and name and name not in base.digests:  # A task's file was taken away.
            self._changed.append(name)
        else:
            raise changed_meanwhile(target)

    def _compare_database(self, name: str, *, is_still: bool) -> None:
        """A folder travels with the logs in it. A lone database travels once its log is empty."""
        base, log = self._base, name + "-wal"
        source, target = self._staged + name, self._path + name
        tasks_logged, others_logged = (
            databases.has_log(path) and not (name and base.is_still(log, path + "-wal", found[log]))
            for path, found in ((source, self._ours), (target, self._disk))
        )
        if not tasks_logged and base.is_like(name, source, self._ours[name]):
            self._left.add(name)
        elif is_still and not others_logged:
            self._changed.append(name)
        else:
            raise changed_meanwhile(target)

    def _check(self, name: str, changed: set[str]) -> None:
        """Decide how a change is to be made, and raise if the tasks could not have made it."""
        target, now, folder = self._path + name, self._disk.get(name), name.rpartition("/")[0]
        is_new = bool(name) and folder in changed and not _is_folder(self._disk.get(folder))
        if name and not is_new and not _is_folder(self._disk.get(folder)):
            raise changed_meanwhile(self._path + folder)
        may_rename = is_new or access(os.path.dirname(target), os.W_OK)
        if now and _is_file(now) and _is_file(self._ours.get(name)) and name not in self._replaced:
            if rights.is_forbidden(target, now):
                raise _denied(target)
            is_shared = now.st_nlink > 1 and (self._base.is_linked or not name)
            is_used = is_shared or target in self._open or is_held(target)
            if is_used or not rights.can_pass_for(now) or not may_rename:
                self._in_place.add(name)
                return
        if not may_rename and not (name and self._needs_opening(folder)):
            raise _denied(target)

    def _held_by_script(self) -> list[str]:
        written = open_paths(to_write=True)
        return [name for name in self._disk if self._path + name in written]

    def _check_not_renamed(self, name: str) -> None:
        """A renamed file arrives as a new one, which the script's later writes would miss."""
        target, ours = self._path + name, self._ours
        if name in ours and name not in self._replaced:
            is_emptied = ours[name].st_size < self._disk[name].st_size
            if not is_emptied:
                return
        for other in self._changed:
            if other != name and _is_file(ours.get(other)) and self._may_be_renamed(name, other):
                raise RuntimeError(
                    f"a task moved {target} to {self._path}{other} while the script had it"
                    " open for writing; close the file before the call"
                )

    def _may_be_renamed(self, name: str, other: str) -> bool:
        """Whether the tasks' file `other` may be the disk's `name`, perhaps with more in it."""
        source, target = self._staged + other, self._path + name
        old, new = os.path.basename(name), os.path.basename(other)
        if name not in self._ours and other not in self._disk and old == new:
            return True
        if not self._disk[name].st_size:  # Any file starts with that.
            stem, suffix = os.path.splitext(old)
            is_dated = bool(suffix) and new.startswith(stem) and new.endswith(suffix)
            is_extended = new.startswith((old, *(stem + mark for mark in "._-")))
            return is_dated or is_extended or new.endswith(old) or are_same(source, target)
        return begins(target, source)

    def _needs_opening(self, folder: str) -> bool:
        """The owner of a read-only folder may have made it writable for a while."""
        is_own = self._disk[folder].st_uid == os.geteuid()
        return is_own and not access(self._path + folder, os.W_OK)

    def _put(self, name: str, modes: dict[str, int]) -> None:
        source, target, ours = self._staged + name, self._path + name, self._ours[name]
        folder, now = os.path.dirname(target), self._disk.get(name)
        if _is_folder(ours):
            os.mkdir(target, S_IRWXU)
            modes[name] = rights.mode_in(folder, ours.st_mode, self._umask)
        elif name in self._databases:
            databases.overwrite(source, target)
        elif now and name in self._in_place:
            if not access(target, os.W_OK):  # The task has done the same.
                os.chmod(target, S_IMODE(now.st_mode) | S_IRWXU)
            overwrite(source, target, lstat(target) if now.st_ino in self._overwritten else now)
            self._overwritten.add(now.st_ino)
            self._restamp(name, modes)
        else:
            if is_update := _is_file(now) and _is_file(ours) and name not in self._replaced:
                rights.take_from_file(source, target, target, self._umask)
            else:
                rights.take_from_folder(source, folder, self._umask)
            self._displace(source, target, now, is_update=is_update)

    def _displace(
        self, source: str | None, path: str, then: stat_result | None, *, is_update: bool
    ) -> None:
        """Take a name from its file. Until then, another program may write to that."""
        if not then:
            replace(source, path, -1)
            return
        is_last = _is_file(then) and then.st_nlink == 1
        with pinned(path) as file:
            if file < 0 or (is_last and state_of(fstat(file)) != state_of(then)):
                raise changed_meanwhile(path)
            if fstat(file).st_ino != then.st_ino:
                raise changed_meanwhile(path)
            replace(source, path, file)
            link = f"/proc/self/fd/{file}"
            try:
                is_changed = is_last and (
                    state_of(fstat(file)) != state_of(then) or (is_update and is_held(link))
                )
            except OSError:  # A network's file system may have forgotten it.
                return
            if is_changed:
                self._save(link, path)
                raise changed_meanwhile(path)

    def _remove(self, names: list[str]) -> None:
        for name in filter(self._disk.__contains__, reversed(names)):
            if _is_folder(status := self._disk.pop(name)):
                try:
                    os.rmdir(self._path + name)
                except OSError as error:  # Something may have been put there just now.
                    if error.errno != errno.ENOTEMPTY:
                        raise
            else:
                self._displace(None, self._path + name, status, is_update=False)

    def _link_twins(self) -> None:
        firsts: dict[int, str] = {}
        for name, status in self._ours.items():
            if _is_file(status) and status.st_nlink > 1 and name not in self._left:
                first = firsts.setdefault(status.st_ino, target := self._path + name)
                if not os.path.samefile(first, target):
                    tree.remove(draft := f"{os.path.dirname(target)}/.tessel-link")
                    os.link(first, draft)
                    os.rename(draft, target)

    def _restamp(self, name: str, modes: dict[str, int]) -> None:
        target, ours, before = self._path + name, self._ours[name], self._disk[name]
        old = self._base.items.get(name)
        if _is_folder(ours):
            # A worker cannot always keep the bit that gives new files the folder's group.
            if old and old[1] not in (ours.st_mode, ours.st_mode | S_ISGID):
                is_read = name in self._base.digests
                mode = rights.mode_in(os.path.dirname(target), ours.st_mode, self._umask)
                modes[name] = S_IMODE(ours.st_mode) | before.st_mode & S_ISGID if is_read else mode
        elif _is_file(ours):
            mode = rights.mode_over(target, before.st_mode, ours.st_mode, self._umask)
            is_written = name in self._in_place
            if mode != S_IMODE((lstat(target) if is_written else before).st_mode):
                os.chmod(target, mode)
            if is_written or ours.st_mtime_ns != before.st_mtime_ns:
                with suppress(PermissionError):  # Only a file's owner can set its time.
                    os.utime(target, ns=(ours.st_mtime_ns, ours.st_mtime_ns))

    def _next_base(self) -> Base:
        base, after = self._base, Base()
        for name in self._ours:
            if name in base.items and (name in self._left or name in self._same):
                after.items[name] = base.items[name]
                if name in base.digests:
                    after.digests[name] = base.digests[name]
            if name not in self._left:
                with suppress(FileNotFoundError):
                    after.items[name] = tree.item_of(name, lstat(self._path + name))
        return after
