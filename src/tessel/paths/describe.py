"""A call's path arguments, as `tessel.worker.sandbox` needs them.

A description is (umask, directory, arguments). An argument is None, a path, or a list that starts
with the name of a container type. A path is (mode, type, spelling, route, sources), and each source
takes the call's next input: (the part of that version, its place under the path). If the task asks
for them, the modification times of the script's own files come last. Nothing in it may depend on
how far tasks have got, or a resumed call would look new.
"""

import os
import sys
from collections import deque
from collections.abc import Callable, Iterator, KeysView, ValuesView
from glob import has_magic
from itertools import starmap
from os import lstat
from pathlib import Path, PosixPath, PurePath
from stat import S_ISDIR, S_ISLNK, S_ISREG
from typing import Any

from tessel.client.link import Link
from tessel.paths import databases, rights
from tessel.paths.disk import Disk
from tessel.paths.grounds import Grounds
from tessel.paths.hidden import Hidden
from tessel.paths.history import History
from tessel.paths.hooks import unwatched
from tessel.paths.names import Name, NameInNewFolder, Names, is_within, parents
from tessel.paths.operands import (
    BY_SCRIPT,
    GONE,
    KNOWN,
    LINK,
    MAY_REMOVE,
    NEW,
    OCCUPIED,
    SETS_PERMISSIONS,
    Operand,
)
from tessel.paths.patterns import matches
from tessel.paths.probes import exists, refuse_placeholder
from tessel.paths.publish import Publisher
from tessel.paths.scratch import Scratch, ScratchPath, unwrap
from tessel.paths.snapshots import Snapshots
from tessel.paths.table import Entry, Table
from tessel.paths.times import DiskTimes
from tessel.paths.undeclared.looks import How, Looks
from tessel.paths.updates import Base
from tessel.paths.vigils import Vigils
from tessel.protocol.work import FOLDERS, HUGE_OR_PENDING, HUGE_SIZE, OLD_SIZES, REPLACING, TIMES
from tessel.trees.descriptions import paths_in
from tessel.trees.sights import status_of
from tessel.trees.tree import (
    BYTES,
    DIRECTORY,
    LINKED,
    NO_FOLDER,
    PATH,
    PERMISSIONS_SHIFT,
    PROTECTED,
    PURE_PATH,
    READ,
    REPLACES,
    STR,
    WRITE,
    item_of,
    walk,
)
from tessel.undo import is_placeholder
from tessel.usercode.classes import is_users_class
from tessel.values import origin
from tessel.values._marshal import dumps
from tessel.values.nodes import ATOMS

Paths = list[tuple[int | str, int]]  #: The position or keyword of each, and its mode.
Write = tuple[int, Name, int]
_WHOLE = (("", ""),)
_STREAMS = ("/dev/stdout", "/dev/stderr", "/dev/fd/", "/proc/")
# An entry's mode has this if the folder held files before the job wrote to it.
_MERGING = 32
_PERMISSIONS = 0o7777 << PERMISSIONS_SHIFT
# A link to anything larger, or to a folder, is taken to lead into an archive, and is read in place.
_MAX_LINKED_BYTES = 256 * 2**20
_MAX_PLACED = 500_000
_UPDATE = READ | WRITE


class UnusualPaths(BaseException):
    """A description cannot spell an argument as it is; see `tessel.paths.path_containers`."""


def _is_plain_key(key: Any) -> bool:
    return type(key) in ATOMS or (type(key) in (tuple, frozenset) and all(map(_is_plain_key, key)))


def is_pandas_column(cls: type) -> bool:
    return cls.__module__.startswith("pandas") and cls.__name__ in ("Series", "Index")


def _is_unusual(cls: type) -> bool:
    containers = tuple, list, dict, set, frozenset, deque, sys.modules["numpy"].ndarray
    is_users_path = issubclass(cls, Path) and is_users_class(cls)
    return issubclass(cls, containers) or is_pandas_column(cls) or is_users_path


def _is_modest_file(path: str) -> bool:
    return exists(path) and S_ISREG((s := lstat(path)).st_mode) and s.st_size <= _MAX_LINKED_BYTES


def _noting_removal(mode: int) -> int:
    """Take a mode as it was declared."""
    return mode | MAY_REMOVE if mode & (_UPDATE | BY_SCRIPT) == _UPDATE else mode


def _after(entry: Entry, mode: int) -> int:
    """Return the mode of a write at or under a pending path."""
    mode |= REPLACES | entry.mode & (PROTECTED | SETS_PERMISSIONS)
    is_unsure = entry.mode & SETS_PERMISSIONS or (mode & DIRECTORY and entry.mode & MAY_REMOVE)
    return mode | READ if is_unsure else mode


def _digit(mode: int, state: int) -> int:
    """Say what is at a written path, for the part of a description that no fingerprint includes."""
    is_occupied = mode & (OCCUPIED | READ | DIRECTORY | BY_SCRIPT) == OCCUPIED
    return bool(mode & REPLACES) + 2 * is_occupied + state


def _side(spelling: str, name: Name, side: str, mode: int) -> object:
    """Describe a file beside a database that is in use, which the task must not find or remove.

    A task that writes the database must not leave one either, since that would hold its changes.
    """
    route = name.route and (name.route[0] + side, *name.route[1:])
    return READ if mode & WRITE else 0, STR, spelling + side, route, ()


def _calling_line() -> str:
    frame = sys._getframe()
    while frame.f_back and frame.f_globals.get("__name__", "").startswith("tessel."):
        frame = frame.f_back
    return f"{frame.f_code.co_filename}:{frame.f_lineno}"


class Describer:
    """Describes one call at a time, and enters its new paths in the table."""

    def __init__(
        self,
        link: Link,
        table: Table,
        names: Names,
        snapshots: Snapshots,
        scratch: Scratch,
        disk: Disk,
        publisher: Publisher,
        history: History,
        looks: Looks,
        resolve: Callable[[object], object],
    ) -> None:
        self.forgotten: set[str] = set()  #: In a scout: the outputs of the last turn that it left.
        self.before_path: Callable[[str, int], None] | None = None  #: Told each, and its mode.
        self._table, self._names, self._snapshots, self._scratch = table, names, snapshots, scratch
        self._disk, self._publisher, self._history = disk, publisher, history
        self._looks, self._resolve, self._discard = looks, resolve, snapshots.discard
        self._entries, self._below, self._cache = table.entries, table.below, names.cache
        self._link, self._grounds = link, Grounds(link, snapshots)
        self._hidden = Hidden(table, disk)
        self.vigils = Vigils(table, snapshots)
        self._inputs: list[int] = []
        self._times: list[bytes] = []  # Of those that come from the disk.
        self._inner: list[tuple[int, int]] = []  # Inputs in pending folders; see `FOLDERS`.
        self._directory = ""
        self.link_names: set[str] = set()  #: Of those that tasks' code makes in output folders.
        self._linked: list[str] = []
        self._sides: list[object] = []
        self._lacking: dict[str, int] = {}  # See `_new_folders`.
        self._replaced: tuple[int, set[str]] = 0, set()  # A call, and the outputs that it replaces.
        self._placed: set[str] = set()  # Where the script's operations may have set permissions.
        self._matched: list[tuple[str, int]] = []  # What the call's patterns need, with modes.
        self._writes: list[tuple[Name, int]] = []
        self._bases: dict[
            str, Base
        ] = {}  # What it has read from the disk, at paths that it writes.
        #: In the order to enter them: how far before the call's end its version is, name and mode.
        self.writes: list[Write] = []
        #: Whether the last description came only from its paths' entries and known snapshots.
        self.is_repeatable = False
        self.drawn: dict[int, tuple[object, list[object]]] = {}  #: By id: an iterator, its items.

    def describe(self, paths: Paths, args: Any, kwargs: Any) -> tuple[bytes, list[int], int]:
        self._inputs, self._writes, self._linked, self._directory = [], [], [], ""
        arguments, self._matched, self._sides, self.is_repeatable = [], [], [], True
        self._times, self._inner = [], []
        needs_directory = True
        if self._grounds.bare:
            self._grounds.clear()
        for key, mode in paths:
            value = args[key] if type(key) is int else kwargs[key]
            if needs_directory and type(value) is not ScratchPath:
                needs_directory = False
                self._names.is_current()
            arguments.append(self._argument(mode, value))
        if self._matched:
            for each, mode in dict(self._matched).items():
                arguments.append(self._path(mode, STR, each, None))
        if self._linked:
            arguments += self._linked_files()
            self.is_repeatable = False
        arguments += self._sides
        count, has_links, self.writes = len(self._writes), False, []
        for name, mode in self._writes:
            self.writes.append((count - len(self.writes), name, mode))
            has_links |= bool(mode & LINKED)
        if has_links:
            arguments += self._twins(list(paths_in(arguments)))
        if count > 1:  # A folder goes before the paths inside it.
            self.writes.sort(key=lambda write: len(write[1].real))
        description, replacing = dumps((self._disk.umask, self._directory, arguments)), b""
        if count:
            digits, occupied = bytearray(), []
            for name, mode in self._writes:
                digits += b"%x" % (digit := _digit(mode, self._state(name, mode)))
                if digit & 2:
                    occupied.append((name, mode))
            description += (replacing := REPLACING % digits)
            if occupied:
                sizes = b"".join(starmap(self._old_size, occupied))
                description += OLD_SIZES % (len(description), sizes)
        if (count or self._inner) and (rows := self._folder_rows()):
            description += FOLDERS % (len(description), rows)
        if self._times:
            description += TIMES % (len(description), b"".join(self._times))
        if replacing and (grounds := self._grounds).bare and not grounds.is_plain:
            bare = dumps((self._disk.umask, self._directory, grounds.strip(arguments)))
            description = grounds.attach(description, bare + replacing, self._inputs)
        return description, self._inputs, count

    def _folder_rows(self) -> bytes:
        rows = []
        for at, (name, mode) in enumerate(self._writes):
            if counts := self._new_folders(name, mode):
                rows.append(b" %d:%d:%d" % (at, *counts))
        for at, depth in self._inner:
            rows.append(b" %d:%d:0" % (len(self._writes) + at, depth))
        return b"".join(rows)

    def _note_times(self, path: str, mode: int, entry: Entry | None = None) -> None:
        """The call's next input is what an entry has at a path, or else what the disk has."""
        times: DiskTimes | None = entry.times if entry else self._snapshots.known[path].times
        # Outputs get new times in each run, and the next one finds them in its WriteDirs.
        is_ground = self._link.is_reusable and (entry.mode if entry else mode) & _MERGING
        dates = self._publisher.dates
        if text := times and times.text(
            path, dates, is_on_disk=not entry, is_compared=not is_ground
        ):
            self._times.append(b" %d:%s" % (len(self._inputs), text))

    def _new_folders(self, name: Name, mode: int) -> tuple[int, int] | None:
        """Return how many folders above an output hold nothing pending, and how many are new."""
        known, below = self._lacking, self._below
        if mode & READ and (count := self._covered_folders(name, mode)):
            return count, 0
        if not (mode & NO_FOLDER or known) or mode & BY_SCRIPT:
            return None
        folder, missing = name.real.rpartition("/")[0], []
        while mode & NO_FOLDER and folder not in below and self._lacks(folder):
            missing.append(folder)
            folder = folder.rpartition("/")[0]
        if folder not in below:
            known.pop(folder, None)
        if not (lacking := len(missing) + known.get(folder, 0)) or self._table.covers(folder):
            return None
        if len(known) > 2 * len(below) + _MAX_PLACED:
            known = self._lacking = {each: known[each] for each in known.keys() & below}
        known.update(zip(missing, range(lacking, 0, -1), strict=False))
        is_plain = lacking == len(missing) == 1 or not self._entries.keys().isdisjoint(missing)
        return None if is_plain else (len(missing), lacking)

    def _covered_folders(self, name: Name, mode: int) -> int:
        """Return how many folders above a path only a pending folder's version can have."""
        if mode & (READ | NO_FOLDER | BY_SCRIPT) != READ:
            return 0
        tops, below = self._table.above(name.real)[:1], self._below
        return sum(is_within(up, top) and up not in below for top in tops for up in name.parents)

    def _lacks(self, folder: str) -> bool:
        """Whether the disk does. A scratch path's own folder counts as there."""
        if not folder or exists(folder):
            return False
        number = self._scratch.number(folder + "/")
        return number is None or folder != f"{self._scratch.root}{number}"

    def _old_size(self, name: Name, mode: int) -> bytes:
        status = None if (path := name.real) in self._entries else status_of(path)
        if self._disk.is_private and path not in self._entries and (not status or status.st_size):
            return b" %d" % (HUGE_OR_PENDING if mode & REPLACES else HUGE_SIZE)  # See `covers`.
        return b" %d" % status.st_size if status else b" "

    def _state(self, name: Name, mode: int) -> int:
        """Return the part of a digit that says whether a file is open, and whether forbidden."""
        if not mode & READ or (path := name.real) in self._entries:
            return 0
        with unwatched:
            status = status_of(path) if mode & (LINKED | BY_SCRIPT) == LINKED else None
            is_forbidden = status is not None and rights.is_forbidden(path, status)
            return 4 * self._disk.has_open_file(path) + 8 * is_forbidden

    def enter(self, name: Name, version: int, ticket: int, mode: int) -> None:
        """Enter a write of a path that is not pending."""
        path, entries = name.real, self._entries
        entry = Entry(version, ticket, mode, entries.keys().isdisjoint(name.parents))
        base = self._bases.pop(path, None)
        if snapshot := self._snapshots.known.get(path):
            entry.links, entry.times = snapshot.links, snapshot.times if mode & READ else None
            self._snapshots.forget(path)
        if not entry.guarded:
            entry.times = entries[self._table.above(path)[0]].times
        self._table.add(path, entry, has_new_folder := type(name) is NameInNewFolder)
        if entry.guarded and not has_new_folder and exists(path):
            entry.guarded = False
            self._publisher.overwriting[path] = ticket, _calling_line()
            entry.guarded = self._disk.guard(path, base, is_linked=bool(mode & LINKED))
        if entry.guarded and self._disk.run.is_resumed:
            self._disk.offer_old(path, version)

    def items_of(self, iterator: Iterator[object]) -> list[object]:
        """Return the same items for as long as one call is described, which may be many times."""
        if id(iterator) not in self.drawn:
            # A generator may call tasks, and those are described in the meantime.
            state = self._inputs, self._writes, self._linked, self._directory, self.drawn
            extra, self.drawn = (self._matched, self._sides, self._times), {}
            items = list(iterator)
            self._grounds.clear()
            self._matched, self._sides, self._times = extra
            self._inputs, self._writes, self._linked, self._directory, self.drawn = state
            self.drawn[id(iterator)] = iterator, items
        return self.drawn[id(iterator)][1]

    def _linked_files(self) -> list[object]:
        """Describe the files that links in the call's folders lead to, as more ReadFiles."""
        names = [(goal, self.name(goal)) for goal in dict.fromkeys(self._linked)]
        return [
            self._path(READ, STR, goal, name)
            for goal, name in names
            if self._table.covers(name.real) or _is_modest_file(name.real)
        ]

    def _twins(self, paths: list[tuple[Any, ...]]) -> list[object]:
        """Describe each file that the call reads, if it is another name for one that it writes.

        One in a folder comes with its name there.
        """
        written: dict[tuple[int, int], tuple[int, str]] = {}
        read: list[tuple[int, tuple[int, int], tuple[str, ...]]] = []
        with unwatched:
            for at, (mode, _, spelling, *_) in enumerate(paths):
                if spelling.startswith(self._scratch.root):
                    continue
                if self._table.covers(real := self.name(spelling).real) or real in self._below:
                    continue
                is_read = mode & (READ | WRITE) == READ
                for name, status in walk(real) if is_read or mode & LINKED else ():
                    if S_ISREG(status.st_mode) and status.st_nlink > 1:
                        if not is_read:
                            written.setdefault((status.st_dev, status.st_ino), (at, name))
                        elif not (name or mode & DIRECTORY):
                            read.append((at, (status.st_dev, status.st_ino), ()))
                        elif name:
                            read.append((at, (status.st_dev, status.st_ino), (name,)))
        return [["twin", at, *written[file], *inner] for at, file, inner in read if file in written]

    def clear_inside(self, folder: str, ticket: int) -> dict[str, int]:
        """Remove the entries inside a folder. Return what its own is to have as `absorbed`."""
        firsts: dict[str, int] = {}
        with self._disk.lock, unwatched:
            paths = list(self._table.inside(folder))
            placed = set(filter(self._publisher.is_placed, paths))
            for path in paths:
                entry = self._table.remove(path)
                firsts |= {path: entry.first, **entry.absorbed}
                self._history.add(ticket, path, version := entry.version)
                self._publisher.forget(path)
                self._publisher.staging.drop([version])
                is_placed = path in placed or self._disk.old_content(path) != path
                inner = self._disk.unguard(path)
                if base := self._bases.get(folder):
                    if inner or is_placed:
                        base.include(path[len(folder) :], inner or Base.now(path))
                    for above in [f for f in parents(path) if is_within(f, folder) and exists(f)]:
                        base.items.setdefault(above[len(folder) :], item_of("", lstat(above)))
        return firsts

    def _argument(self, mode: int, value: Any) -> object:
        kind = type(value)
        if kind is str:
            return self._path(mode, STR, value, self._cache.get(value))
        if kind is PosixPath:
            return self._path(mode, PATH, text := str(value), self._cache.get(text))
        if kind is ScratchPath:
            text, claim = unwrap(value)
            is_unnamed, claim.is_unused = claim.is_unused and not claim.pinned, False
            if claim.number in self._scratch.on_disk:
                return self._path(mode, PATH, text, None)
            folder = claim.folder
            if mode & READ or folder in self._below or text.rpartition("/")[0] != folder:
                return self._path(mode, PATH, text, Name(text, None))
            name = NameInNewFolder(text, None) if is_unnamed else Name(text, None)
            self._writes.append((name, mode))  # The first use of its folder.
            return mode & ~SETS_PERMISSIONS, PATH, text, None, ()
        if value is None:
            return None
        if kind is Operand:
            return self._operand(value)
        if kind in (list, tuple):
            return [kind.__name__, *[self._argument(mode, item) for item in value]]
        if kind in (set, frozenset):
            return [kind.__name__, *[self._argument(mode, item) for item in sorted(value, key=str)]]
        if kind is dict and all(map(_is_plain_key, value)):
            return ["dict", *[(key, self._argument(mode, item)) for key, item in value.items()]]
        if (resolved := self._resolve(value)) is not value or type(resolved) is not kind:
            return self._argument(mode, resolved)
        if _is_unusual(kind):
            raise UnusualPaths
        for base, form in (str, STR), (bytes, BYTES), (Path, PATH), (PurePath, PURE_PATH):
            if isinstance(value, base):
                return self._path(mode, form, str(os.fsdecode(value)), None)
        if isinstance(value, os.PathLike):
            return self._path(mode, PATH, os.fsdecode(value), None)
        if isinstance(value, Iterator):
            return ["iter", *[self._argument(mode, item) for item in self.items_of(value)]]
        if isinstance(value, KeysView | ValuesView):
            return self._argument(mode, list(value))
        raise TypeError(f"a file or directory parameter takes a str or Path, not {kind.__name__}")

    def _operand(self, operand: Operand) -> object:
        """An operation that changes a path does not read what the links in it lead to."""
        name, count = self.name(operand.spelling), len(self._linked)
        self._directory = name.directory or self._directory
        if self.before_path:
            self.before_path(name.real, operand.mode)
        described = self._general_path(operand.mode, STR, operand.spelling, name)
        if operand.mode & WRITE:
            del self._linked[count:]
            if len(self._placed) > 2 * len(self._entries) + _MAX_PLACED:
                self._placed = set(filter(self._table.covers, self._placed))
            (self._placed.discard if operand.mode & (GONE | NEW) else self._placed.add)(name.real)
        return described

    def _path(self, mode: int, form: int, spelling: str, name: Name | None) -> object:
        if name is None:
            if not spelling or spelling.startswith(_STREAMS):
                return ["device", form, spelling]
            name = self.name(spelling)
        self._directory = name.directory or self._directory
        path = name.real
        if self.before_path:
            self.before_path(path, mode)
        entry = self._entries.get(path)
        if (
            entry is None
            or entry.mode & BY_SCRIPT
            or path in self._below
            or entry.ticket in self._publisher.caught
        ):
            if mode & WRITE or (version := self._unchanged_file(name)) is None:
                return self._general_path(mode, form, spelling, name)
            self._note_times(path, mode)
        else:
            version = entry.version
            if entry.links and mode & READ:
                self._linked += entry.links
            if mode & WRITE:
                mode = _after(entry, _noting_removal(mode)) | entry.mode & _PERMISSIONS | OCCUPIED
                mode |= entry.mode & _MERGING and _MERGING | READ
                mode = self._note_write(name, mode)
                if not mode & READ:
                    return mode, form, spelling, name.route, ()
            if entry.times:
                self._note_times(path, mode, entry)
        self._inputs.append(version)
        return mode, form, spelling, name.route, _WHOLE

    def _note_write(self, name: Name, mode: int) -> int:
        """Return the mode to describe. A task that writes all of a file can't tell REPLACES."""
        self._writes.append((name, mode))
        mode &= ~(BY_SCRIPT | KNOWN | SETS_PERMISSIONS | MAY_REMOVE | OCCUPIED)
        is_plain = not mode & (READ | DIRECTORY | _PERMISSIONS)
        return mode & ~REPLACES if is_plain else mode

    def name(self, spelling: str) -> Name:
        """Resolve a spelling that the script has as text."""
        is_ahead = self._link.settled < self._link.next_ticket
        name = self._names.resolve(spelling)
        if name.route and name.route[1] and is_ahead:
            name = self._through_links(spelling, name)
        if (number := self._scratch.number(name.real)) is not None:
            self._cache.pop(spelling, None)  # It has to come this way every time.
            self._scratch.revive(number)
        return name

    def _through_links(self, spelling: str, name: Name) -> Name:
        """An earlier task may yet change a link on the way, so following one is a look at it."""
        seen: set[str] = set()
        while new := [
            link for link, _ in (name.route[1] if name.route else ()) if link not in seen
        ]:
            seen.update(new)
            with unwatched:
                paths = (os.path.normpath(os.path.join(origin.directory, link)) for link in new)
                for path in filter(exists, paths):
                    self._looks.before(How.READ, path)
            name = self._names.resolve(spelling)
        return name

    def _unchanged_file(self, name: Name) -> int | None:
        if self._entries.keys().isdisjoint(name.parents):
            return self._snapshots.unchanged_file(name.real)
        return None

    def _general_path(self, mode: int, form: int, spelling: str, name: Name) -> object:
        path, table, entries = name.real, self._table, self._entries
        self.is_repeatable, declared, mode = False, mode, _noting_removal(mode)
        if caught := self._publisher.caught:
            related = [*table.above(path), *table.inside(path)]
            with unwatched:
                self._publisher.publish([p for p in related if entries[p].ticket in caught])
        if bare := [each for each in table.inside(path) if table.is_last_trace(each)]:
            with unwatched:  # No version has the empty folders.
                self._publisher.publish(bare)
        is_scripts, above = mode & BY_SCRIPT, table.above(path)
        if not is_scripts and above and self._may_pass_link(path, above):
            with unwatched:  # Only the disk can resolve a spelling.
                self._publisher.publish(above)
            return self._path(mode, form, spelling, None)
        nearest = entries[above[0]].mode if above else 0
        if mode & WRITE and above and above[-1] != path and not (mode | nearest) & BY_SCRIPT:  # noqa: SIM102
            # Only the pending folder can tell whether that file is still there.
            if self._old_permissions(path, above[-1]):
                with unwatched:
                    self._publisher.publish(above[-1:])
        top = path if path in entries else None
        if top is None and not entries.keys().isdisjoint(name.parents):
            top = table.above(path)[0]
        if not path.startswith(self._scratch.root):
            self._disk.run.saw_declared(path, is_update=mode & _UPDATE == _UPDATE)
        is_used = top is None and mode & (READ | DIRECTORY)
        waits_again = False
        if is_used and not path.startswith(self._scratch.root):
            with unwatched:
                may_wait = not is_scripts or exists(path)
                waits_again = bool(mode & READ) and self._looks.before(
                    How.DECLARE, path, may_wait=may_wait
                )
                self._disk.run.saw(path, listed=bool(mode & DIRECTORY))
                if mode & _UPDATE == _UPDATE:
                    self._disk.siblings.before_update(path)
        if not mode & WRITE and top != path and has_magic(spelling) and not exists(path):
            with unwatched:
                self._matched += matches(spelling, self.name, table)
        if top is None:
            if mode & WRITE and name.parents:
                self._await_folder(name.parents[0])
            if (found := self._mode_on_disk(mode, name)) is None:
                return ["device", form, spelling]
            mode = found
        elif entries[top].mode & GONE:
            is_orphan = top != path and name.parents[0] not in self._below
            mode |= READ | (NO_FOLDER if is_orphan else 0)
            if mode & WRITE and top == path:
                entries[top].refilled = self._link.next_ticket
        elif mode & WRITE:
            mode = _after(entries[top], mode) | entries[top].mode & _MERGING
            is_placed = not self._placed.isdisjoint((path, *name.parents))
            if (is_placed or entries[top].mode & BY_SCRIPT) and not is_scripts:
                # A file may have permissions of its own, for as long as it is overwritten.
                mode |= READ | (_MERGING if is_placed and not mode & DIRECTORY else 0)
            mode |= READ if top == path and mode & _MERGING else 0
            mode |= self._old_permissions(path, table.above(path)[-1]) << PERMISSIONS_SHIFT
            mode |= entries[top].mode & _PERMISSIONS | OCCUPIED if top == path else 0
        # Line by line, the task would find other tasks' files there, and might leave parts of them.
        is_inside = top not in (None, path) and not nearest & GONE
        if path in self._below or is_inside:
            mode |= READ | (mode & WRITE and REPLACES)
        if is_scripts and mode & _PERMISSIONS:  # The operation itself decides what becomes of them.
            mode = mode & ~_PERMISSIONS | READ
        if is_inside and not mode & WRITE and (depth := self._covered_folders(name, mode)):
            self._inner.append((len(self._inputs), depth))
        sources = self._sources(path, top, mode) if mode & READ else ()
        if mode & WRITE and top is None:
            self._bases.pop(path, None)
            if mode & READ and sources[:1] == _WHOLE:
                self._bases[path] = self._snapshots.known[path].base()
            elif mode & READ:
                self._bases[path] = Base()
        if top is None and sources[:1] == _WHOLE and self._snapshots.known[path].is_database:
            with unwatched:
                if databases.is_live(path):
                    self._sides += [_side(spelling, name, side, mode) for side in databases.SIDES]
        if waits_again:
            self._snapshots.distrust(path)
        if mode & WRITE:
            mode = self._note_write(name, mode)
        described = mode, form, spelling, name.route, sources
        if self._link.is_reusable and declared & (READ | WRITE | BY_SCRIPT) == WRITE:  # noqa: SIM102
            if top is None and path not in self._below and not path.startswith(self._scratch.root):
                self._grounds.add(declared & ~SETS_PERMISSIONS, path, described, len(self._inputs))
        return described

    def _may_pass_link(self, path: str, above: list[str]) -> bool:
        """Whether a path may lead through a link that is pending."""
        folders = path[len(above[0]) :].split("/")[:-1]
        is_named = not self.link_names.isdisjoint(folders)
        return is_named or any(self._entries[each].mode & LINK for each in above)

    def _await_folder(self, folder: str) -> None:
        if not (folder in self._below or folder.startswith(self._scratch.root) or exists(folder)):
            with unwatched:
                self._looks.before(How.AWAIT, folder)

    def _old_permissions(self, path: str, outermost: str) -> int:
        """Return the unusual permissions of a file on disk that a pending path descends from."""
        entry, name = self._entries[outermost], path[len(outermost) :]
        if entry.mode & (READ | _MERGING) != READ:
            return 0
        found = self._disk.unusual_permissions(self._disk.old_content(outermost) + name)
        # Looked at last, since it is set before a shown version takes the old content's place.
        return found if entry.permissions is None else entry.permissions.get(name, 0)

    def _will_be_occupied(self, mode: int, path: str) -> bool:
        """In a scout. If each turn writes one file, the script will find the last turn's there."""
        if not mode & WRITE or mode & (READ | DIRECTORY):
            return False
        return is_placeholder(path) or (
            path in self.forgotten and path not in self._snapshots.known
        )

    def _is_tasks_output(self, path: str) -> bool:
        """Say the same if a call is described again, though a new snapshot may hide it by then."""
        if self._replaced[0] != (ticket := self._link.next_ticket):
            self._replaced = ticket, set()
        if (snapshot := self._snapshots.known.get(path)) and snapshot.version > 0:
            self._replaced[1].add(path)
        return path in self._replaced[1]

    def _mode_on_disk(self, mode: int, name: Name) -> int | None:
        """Adjust a mode to what is at a path that is not pending. None for a device."""
        path = name.real
        if self._disk.is_private and self._will_be_occupied(mode, path):
            return mode | OCCUPIED | REPLACES
        folder = name.parents[0] if name.parents else ""
        if not path:
            raise ValueError("the root directory cannot be a task's file parameter")
        if not self._hidden.exists(path):
            return mode | NO_FOLDER if folder not in self._below and self._lacks(folder) else mode
        kind = lstat(path).st_mode
        if not (S_ISREG(kind) or S_ISDIR(kind) or S_ISLNK(kind)):
            return None
        refuse_placeholder(path, [("", kind, 0)])
        if mode & WRITE:
            if self._is_tasks_output(path):
                mode |= REPLACES
            if S_ISREG(kind) and not mode & READ:
                mode |= OCCUPIED
            mode |= self._disk.unusual_permissions(path) << PERMISSIONS_SHIFT
            if S_ISDIR(kind) and not mode & READ:
                # Line by line, the task would find the old files, and might leave some.
                with unwatched:
                    mode |= READ | (_MERGING if self._hidden.has_others(path) else 0)
            with unwatched:  # Only a task that finds such a file can show if it replaces it.
                found = walk(path, self._hidden)
                files = [(path + name, s) for name, s in found if S_ISREG(s.st_mode)]
                if self._disk.opened.is_followed(path) or any(
                    s.st_nlink > 1 or rights.is_forbidden(file, s) for file, s in files
                ):
                    mode |= READ | LINKED
                if any(rights.is_protected(*each) for each in files):
                    mode |= PROTECTED
                if S_ISREG(kind) and databases.is_live(path):
                    mode |= READ
        return mode

    def _sources(self, path: str, top: str | None, mode: int) -> tuple[tuple[str, str], ...]:
        sources, entries = [], self._entries
        if top is not None:
            if not entries[top].mode & GONE:
                self._note_times(path, mode, entries[top])
                self._inputs.append(entries[top].version)
                self._linked += entries[top].links
                sources.append((path[len(top) :], ""))
        elif path not in self._below or self._hidden.exists(path):
            with unwatched:
                version = self.vigils.take(path, self._hidden)
            if version is not None:
                self._linked += self._snapshots.known[path].links
                self._note_times(path, mode)
                self._inputs.append(version)
                sources.append(("", ""))
        for inside in self._table.inside(path):
            self._note_times(inside, mode, entries[inside])
            self._inputs.append(entries[inside].version)
            self._linked += entries[inside].links
            sources.append(("", inside[len(path) :]))
        return tuple(sources)
