"""Putting a call's declared files in place.

A call's description (see `tessel.script.files.describe`) says, for each path argument, which of the
call's inputs go where. They are written into the worker's `Mirror`, or moved there from its
`Shelf`, or linked there from the store.
"""

import marshal
import os
import posix
import time
from collections.abc import Iterator
from functools import cache, cached_property, lru_cache
from pathlib import Path, PurePath
from stat import S_IFREG, S_IWUSR
from typing import Any

from tessel.ambient import workdir
from tessel.values import clocks, origin, tree
from tessel.values.census import Census
from tessel.values.errors import TaskMisuse
from tessel.values.tree import (
    DATED,
    DIRECTORY,
    FRESH,
    LINKED,
    NO_FOLDER,
    PERMISSIONS_SHIFT,
    PROTECTED,
    READ,
    REPLACES,
    WRITE,
    Tree,
)
from tessel.wire.work import OLD_SIZES_FOUND, REPLACING_DIGITS, TIMES_FOUND, Call
from tessel.worker.files import linking
from tessel.worker.files.catalog import Catalog
from tessel.worker.files.footprint import is_inside
from tessel.worker.files.mentions import SCRATCH
from tessel.worker.files.moves import Moves
from tessel.worker.files.shelf import Shelf
from tessel.worker.files.stamps import Pins, Stamper
from tessel.worker.files.table import FORBIDDEN, GUARDED, ONLY_READ, SHARED
from tessel.worker.files.view import View
from tessel.worker.storage import Inputs

_FORMS: tuple[Any, ...] = (str, Path, os.fsencode, PurePath)
_CONTAINERS: dict[str, Any] = {t.__name__: t for t in (list, tuple, set, frozenset, iter)}
_CACHE_FROM_BYTES, _CACHE_FROM_ITEMS = 64 * 1024, 4
# Inputs look this old, so that any write changes their time, however coarse the clock.
_AGE_NS = 4 * 10**9
_STEP_NS = 10**7  # Between the made-up times of inputs that tasks wrote.


@lru_cache(maxsize=64)
def _absolute(start: str, path: str) -> str:
    """Return a path that may be given from where the script started. The top is ""."""
    return os.path.normpath(os.path.join(start, path)).rstrip("/") if path else ""


@lru_cache(maxsize=64)
def _decode_times(text: bytes) -> tuple[tuple[str, int], ...]:
    return tuple(marshal.loads(bytes.fromhex(text.decode())).items())


def _is_small(catalog: Catalog) -> bool:
    return len(catalog.census.items) <= tree.MOST_DATED_ITEMS


def is_protected(mode: int) -> bool:
    """Whether a call is the first to replace a file of the user's that may not be written."""
    permissions = mode >> PERMISSIONS_SHIFT
    return bool(permissions) and not permissions & S_IWUSR and not mode & (READ | REPLACES)


class FileFault(TaskMisuse):
    """A task did something with a path that its declaration does not allow."""


class Use:
    """One path of a call."""

    __slots__ = (
        "blank",
        "catalog",
        "is_checked",
        "is_held",
        "is_linked",
        "joined",
        "mode",
        "pins",
        "real",
        "sources",
        "spelling",
        "stamps",
        "times",
        "twin",
    )

    def __init__(self, mode: int, spelling: str, real: str, catalog: Catalog) -> None:
        self.catalog = catalog
        self.mode, self.spelling, self.real = mode, spelling, real
        #: Version, the part of it to take, and the place under the path to put it.
        self.sources: list[tuple[int, str, str]] = []
        self.times: tuple[tuple[str, int], ...] = ()  #: By place under the path.
        self.stamps: tree.Stamps = {}  #: Of its sources, if it is small, dated or written.
        self.pins: Pins | None = None
        self.is_checked = False  #: The task must not change it.
        self.is_held = False  #: It is the only copy here of an earlier call's output.
        self.is_linked = False  #: It is the store's own file.
        self.twin = ""  #: Another name, in a pending folder, of a file that it may write.
        #: In a folder that it reads: the private paths of files that it writes by other names.
        self.joined: frozenset[str] = frozenset()
        self.blank: int | None = None  #: A descriptor of the empty folder that it was given.


def _value(argument: Any) -> object:
    if type(argument) is tuple:
        return _FORMS[argument[1]](argument[2])
    if type(argument) is list:
        if argument[0] == "dict":
            return {key: _value(item) for key, item in argument[1:]}
        if argument[0] == "twin":
            return None
        if argument[0] == "device":
            return _FORMS[argument[1]](argument[2])
        return _CONTAINERS[argument[0]]([_value(item) for item in argument[1:]])
    return None


@cache
def _clock(folder: str) -> tuple[int, int]:
    """Return how far a folder's clock is ahead of this machine's, and a step that it keeps."""
    reading = clocks.read(folder)
    ahead = 0 if reading.is_local else reading.now_ns - time.time_ns()
    return ahead, max(_STEP_NS, reading.resolution_ns)


class Layout:
    """One call's declared paths. They are the script's, unless they are called private."""

    def __init__(
        self, description: bytes, call: Call, view: View, shelf: Shelf, inputs: Inputs
    ) -> None:
        self._view, self._shelf, self._held, self._inputs = view, shelf, shelf.held, inputs
        umask, directory, arguments = marshal.loads(description)
        if posix.umask(umask) != umask:
            os.umask(umask)  # This one is watched, and has the process's whole state set again.
        self.usual_mode = S_IFREG | 0o666 & ~umask
        if directory:
            workdir.depend()
        self._directory = _absolute(origin.directory, directory)
        self.began_ns = time.time_ns()
        ahead, self._step_ns = _clock(view.root)
        self._now_ns = self.began_ns + ahead
        #: The times on the call's inputs, and whether each is a real one.
        self.times: dict[int, bool] = {}
        self.uses: list[Use] = []
        self.links: dict[str, str] = {}  #: Those that the spellings go through, with their targets.
        self._passed: set[str] = set()  # Folders that a spelling goes through.
        self._protected: list[str] = []
        self._forbidden: list[str] = []
        self._twins = [each[1:] for each in arguments if type(each) is list and each[0] == "twin"]
        found = TIMES_FOUND.search(description)
        pairs = (each.split(b":") for each in (found[2].split() if found else ()))
        self._real_times = {int(at): times for at, times in pairs}
        versions = enumerate(call.inputs)
        for argument in arguments:
            self._read(argument, versions)
        #: Files that it only writes, and that have older ones, with the sizes of those if known.
        self.occupied: dict[str, int | None] = {}
        self._open: set[str] = set()  # Outputs in which the script has a file open.
        if replacing := REPLACING_DIGITS.search(description):
            written = (use for use in self.uses if use.mode & WRITE)
            found = OLD_SIZES_FOUND.match(description, replacing.end())
            sizes = iter(found[2].split(b" ")[1:] if found else ())
            digits = (int(digit, 16) for digit in replacing[1].decode())
            for use, digit in zip(written, digits, strict=True):
                use.mode |= REPLACES * (digit & 1)
                size = next(sizes, b"") if digit & 2 else None
                if size is not None and not is_protected(use.mode):
                    self.occupied[use.real] = int(size) if size else None
                if digit & 4:
                    self._open.add(use.real)
                if digit & 8:
                    self._forbidden.append(use.real)
        #: Whether files' times tell the task which of its inputs was made first.
        self.shows_order = len(call.inputs) > 1 and any(use.mode & DATED for use in self.uses)
        self.values = [_value(argument) for argument in arguments]  #: Of the path parameters.
        self.declared = declared = {use.real for use in self.uses}
        self.is_nested = len(self.uses) > 1 and (
            len(declared) < len(self.uses) or any(is_inside(path, declared) for path in declared)
        )
        if self.is_nested:
            self.occupied.clear()
        self.has_scratch = any(SCRATCH in path for path in declared)
        #: The private paths of the outputs.
        self.written = {view.root + use.real for use in self.uses if use.mode & WRITE}

    def make(self) -> None:
        uses, root = self.uses, self._view.root
        paths = self.declared.union(self.links)
        folders = {path.rpartition("/")[0] for path in paths} | self._passed
        missing = {use.real.rpartition("/")[0] for use in uses if use.mode & NO_FOLDER}
        if missing:
            missing -= {use.real.rpartition("/")[0] for use in uses if use.sources}
        self._view.declare(paths, folders, missing)
        for path in paths:
            if root + path not in self.written:
                self._view.table.mark(path, ONLY_READ)
        for path in self._protected:
            self._view.table.mark(path, GUARDED)
        for path in self._forbidden:
            self._view.table.mark(path, FORBIDDEN)
        #: The folders that the task has to make for its outputs.
        self.missing = missing
        for use in sorted(uses, key=lambda use: use.real) if self.is_nested else uses:
            self._fill(use, root + use.real)
        for link, target in self.links.items():
            if not os.path.lexists(root + link):
                os.makedirs(os.path.dirname(root + link), exist_ok=True)
                os.symlink(target, root + link)
        self._view.return_to_directory()
        for use in uses:
            self._take_census(use, root + use.real)
        self.moves = [Moves(root, path) for path in sorted(self._open)]
        for read, written, name, *inner in () if self.is_nested else self._twins:
            self._join(uses[read], root + uses[written].real + name, *inner)
        for use in (use for use in uses if use.joined):
            use.catalog.census = Census(use.joined)
            use.catalog.census.update(root + use.real)

    def _join(self, use: Use, other: str, inner: str = "") -> None:
        """Make a file that the call reads another name for one that it writes."""
        path = self._view.root + use.real + inner
        mode = os.stat(folder := os.path.dirname(path)).st_mode
        os.chmod(folder, mode | S_IWUSR)
        os.unlink(path)
        os.link(other, path)
        os.chmod(folder, mode)
        use.is_checked, use.catalog.key = bool(inner), None
        use.joined |= {path} if inner else set()

    def _take_census(self, use: Use, path: str) -> None:
        catalog, census = use.catalog, use.catalog.census
        if use.mode & DATED and use.sources:
            self._date(use, path)
            catalog.key = None
        is_read = use.mode & (READ | WRITE) == READ
        use.is_checked = is_read and not (self.is_nested and self.is_output(path))
        if use.is_checked and self.is_nested:
            census = catalog.census = Census(self.written)
        is_opened = not self.is_nested and len(use.sources) == 1 and not use.mode & DATED
        if (use.is_checked or (use.sources and use.mode & WRITE)) and not is_opened:
            census.update(path)
        is_few = use.sources and _is_small(catalog)
        if is_few and not (use.mode & DATED or use.is_linked or self.is_nested):
            self._date(use, path)
            census.update(path)
            # These times are in no fingerprint, so an output does not keep a copy of one.
            self.times = {item[3]: False for item in census.items.values()} | self.times
        self.times.setdefault(catalog.time_ns, False)
        if use.mode & DATED:
            self.times = {item[3]: False for item in census.items.values()} | self.times
            given = (each.time_ns for each in use.stamps.values() if each.time_ns is not None)
            self.times |= dict.fromkeys([*dict(use.times).values(), *given], True)
        if use.mode & WRITE and not catalog.stamper:
            is_scripts = bool(use.sources) and use.sources[0][0] < 0
            catalog.stamper = Stamper(census.items, use.stamps, is_scripts=is_scripts)
        if use.mode & WRITE and use.mode & LINKED and catalog.stamper:
            use.pins = Pins(path, list(catalog.stamper.by_name), self._shelf.places)

    def distrust(self, path: str) -> None:
        """The task has given a file another name, through which a change is not heard of."""
        for use in self.uses:
            if path.startswith(use.real + "/"):
                use.catalog.census.news = None

    def is_output(self, private: str) -> bool:
        return private in self.written or is_inside(private, self.written)

    def _read(self, argument: Any, versions: Iterator[tuple[int, int]]) -> None:
        if type(argument) is list:
            for item in argument[1:]:
                self._read(item[1] if argument[0] == "dict" else item, versions)
        elif type(argument) is tuple:
            mode, _, spelling, route, sources, *times = argument
            if route:
                start = origin.directory
                real = _absolute(start, route[0])
                self.links.update((_absolute(start, link), target) for link, target in route[1])
                self._passed.update(_absolute(start, folder) for folder in route[2])
            else:
                real = spelling if spelling[0] == "/" else f"{self._directory}/{spelling}"
            if mode & PROTECTED:
                self._protected.append(real)
            use = Use(mode & ~PROTECTED, spelling, real, Catalog(self._now_ns - _AGE_NS))
            for (part, place), (at, version) in zip(sources, versions, strict=False):
                use.sources.append((version, part, place))
                if at in self._real_times:
                    use.times = _decode_times(self._real_times[at])
            if times:
                use.times = times[0]
            self.uses.append(use)

    @cached_property
    def _ages(self) -> dict[int, int]:
        """By version: 1 for the newest of the call's inputs, 2 for the one before, and so on."""
        versions = sorted((each.sources[0][0] for each in self.uses if each.sources), reverse=True)
        return {version: age for age, version in enumerate(versions, 1)}

    def _date(self, use: Use, path: str) -> None:
        """Give files the script's times. Those that tasks wrote are new, and keep their order."""
        new = self._now_ns - self._step_ns * self._ages[use.sources[0][0]]
        last = max((stamp.rank for stamp in use.stamps.values()), default=1)
        times, use.catalog.young = dict(use.times), None
        for place, _ in tree.walk(path):
            stamp = use.stamps.get(place, FRESH)
            ranked = new - self._step_ns * (last - stamp.rank) // (last + 1)
            when = times.get(place, ranked if stamp.time_ns is None else stamp.time_ns)
            if abs(self._now_ns - when) < self._step_ns and not use.mode & DATED:
                when = self._now_ns - self._step_ns  # So that a write changes it.
            os.utime(path + place, ns=(when, when), follow_symlinks=False)
            self._view.canary.saw(when, path + place)

    def _fill(self, use: Use, path: str) -> None:
        """Put at `path` what the task must find there."""
        if self.is_nested and not use.mode & NO_FOLDER:
            os.makedirs(os.path.dirname(path), exist_ok=True)
        if not use.sources:
            if use.mode & DIRECTORY and use.mode & REPLACES:
                os.makedirs(path, exist_ok=True)  # Line by line, a folder would be there.
                use.blank = os.open(path, os.O_PATH)
            elif is_protected(use.mode) and not os.path.lexists(path):
                # The task has to meet the protection, or the user's file would be replaced.
                os.close(os.open(path, os.O_CREAT, use.mode >> PERMISSIONS_SHIFT))
                os.utime(path, ns=(0, 0))
        elif self.is_nested or use.sources[0][2] or (len(use.sources) > 1 and not use.mode & WRITE):
            self.extract(use, path, use.sources)
        else:
            self._fill_with_first(use, path)
            if layers := use.sources[1:]:
                catalog = use.catalog
                if catalog.stamper:
                    use.stamps = {"": FRESH} | catalog.stamps
                catalog.stamper = catalog.listed = None
                self.extract(use, path, layers)
                for name in catalog.census.update(path):
                    catalog.checksums.pop(name, None)

    def _fill_with_first(self, use: Use, path: str) -> None:
        version, part, _ = use.sources[0]
        is_written, is_stored = bool(use.mode & WRITE), version not in self._held
        key = (self._inputs.identity(version), "") if is_stored and not part else None
        if not is_stored and not part and self._take_held(use, path):
            pass
        elif (
            key
            and not use.mode & DATED
            and (cached := self._shelf.uncache(key, path, to_write=is_written))
        ):
            use.catalog, use.stamps = (
                cached,
                cached.stamps if cached.stamper and _is_small(cached) else cached.given,
            )
        elif key and not use.mode & (WRITE | DATED) and self._link(use, path):
            pass
        else:
            source = self.extract(use, path, use.sources[:1], fresh=True)
            size = sum(size for _, _, size in source.items) if key and not is_written else 0
            if size and (size >= _CACHE_FROM_BYTES or len(source.items) >= _CACHE_FROM_ITEMS):
                use.catalog.key, use.catalog.given = key, use.stamps
        catalog = use.catalog
        if use.mode & DATED:
            catalog.checksums.clear()
        catalog.open(path, may_last=is_written or use.is_held or catalog.key is not None)
        if use.is_held:
            catalog.hash_all(path)
        if is_written and key:
            catalog.stock, catalog.whole = None, self._inputs.base(version)
            if recipe := self._inputs.recipe(version):
                catalog.learn(recipe)
        if is_written:
            catalog.take_stock(path)

    def _take_held(self, use: Use, path: str) -> bool:
        """A call that only reads an output borrows it, and one that writes it must be its last."""
        version, shelf = use.sources[0][0], self._shelf
        if (use.mode & WRITE and shelf.readers[version] > 1) or not os.path.lexists(
            self._held[version]
        ):
            return False
        tree.move(self._held.pop(version), path)
        use.catalog, use.is_held = shelf.catalogs.pop(version), not use.mode & WRITE
        use.stamps = use.catalog.stamps if use.mode & DATED or _is_small(use.catalog) else {}
        return True

    def _link(self, use: Use, path: str) -> bool:
        """Two paths of one call must not be one file."""
        identity = self._inputs.identity
        version = use.sources[0][0]
        others = (identity(each.sources[0][0])[1] for each in self.uses if each.is_linked)
        if identity(version)[1] in others:
            return False
        if time_ns := linking.link(
            self._inputs, version, path, self._shelf, dict(use.times).get("")
        ):
            self._view.table.mark(use.real, SHARED)
            use.catalog.time_ns, use.is_linked = time_ns, True
        return use.is_linked

    def extract(
        self, use: Use, path: str, sources: list[tuple[int, str, str]], *, fresh: bool = False
    ) -> Tree:
        """Return the last source."""
        for version, part, place in sources:
            is_held = version in self._held
            source = Tree(self._shelf.pack(version) if is_held else self._inputs.tree(version))
            folder = os.path.dirname(path + place)
            if source.hides_behind_link(part) or (not fresh and os.path.realpath(folder) != folder):
                raise FileFault(
                    f"{use.spelling}{place} lies behind a link, in a folder that an earlier task "
                    "wrote; call tessel.sync on that folder first"
                )
            if part and use.mode & WRITE and (other := source.other_name(part)):
                use.mode |= LINKED
                use.twin = use.real.removesuffix(part) + other
            if not fresh:
                tree.remove(path + place)
                if source.needs_folder:
                    os.makedirs(folder, exist_ok=True)
            use.catalog.has_folder |= source.needs_folder and not part
            source.extract(path + place, part, time_ns=use.catalog.time_ns)
            if use.mode & (WRITE | DATED) or len(source.items) <= tree.MOST_DATED_ITEMS:
                self._take_stamps(use, source, part, place)
        return source

    def _take_stamps(self, use: Use, source: Tree, part: str, place: str) -> None:
        """A source that is laid on top of others is newer than they are."""
        last = max((stamp.rank for stamp in use.stamps.values()), default=1) if place else 0
        for name, _, _ in source.items if place or source.stamps else ():
            if f"{name}/".startswith(part + "/"):
                stamp = source.stamps.get(name, FRESH)
                use.stamps[inner := place + name[len(part) :]] = stamp._replace(
                    rank=stamp.rank + last
                )
                if stamp.owner:
                    tree.set_owner(self._view.root + use.real + inner, stamp.owner)
