"""The files of one call at a time: put in place before it, then checked, stored and cleared away.

A call's description (see `tessel.script.files.describe`) says, for each path argument, which of the
call's inputs go where. They are written into the worker's `Mirror`, or moved there from its
`Shelf`.
"""

import errno
import marshal
import os
import posix
import re
import shutil
import time
from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache
from pathlib import Path, PurePath
from stat import S_IFREG, S_ISDIR, S_ISLNK, S_IWUSR
from typing import Any

from tessel.store.parts import checksum, checksum_all
from tessel.values import after_import, origin, spellings, tree, workdir
from tessel.values.tree import (
    DATED,
    DIRECTORY,
    FRESH,
    LINKED,
    NO_FOLDER,
    PERMISSIONS_SHIFT,
    READ,
    REPLACES,
    WRITE,
    Packed,
    Tree,
)
from tessel.wire.work import Call
from tessel.worker import stamps
from tessel.worker.file_outputs import Appends, OpenFiles
from tessel.worker.links import Links, is_inside
from tessel.worker.mirror import Mirror
from tessel.worker.private_text import pack_output
from tessel.worker.shelf import Shelf
from tessel.worker.storage import Inputs, Outputs

_FORMS: tuple[Any, ...] = (str, Path, os.fsencode, PurePath)
_CONTAINERS: dict[str, Any] = {t.__name__: t for t in (list, tuple, set, frozenset, iter)}
_SCRATCH = re.compile(r"/tessel-scratch-\w+/(\d+)")
_CACHE_FROM_BYTES, _CACHE_FROM_ITEMS = 64 * 1024, 4
_NODE_ERRORS = {errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.EROFS, errno.ENOMEM, errno.ENFILE}
_FULL_BYTES, _MAX_CAUSES = 64 * 1024, 8
# Inputs look this old, so that any write changes their time, however coarse the clock.
_AGE_NS = 4 * 10**9
_STEP_NS = 10**7  # Between the made-up times of inputs that tasks wrote.


@lru_cache(maxsize=64)
def _absolute(start: str, path: str) -> str:
    """Return a path that may be given from where the script started. The top is ""."""
    return os.path.normpath(os.path.join(start, path)).rstrip("/") if path else ""


def _is_protected(mode: int) -> bool:
    """Whether a call is the first to replace a file of the user's that may not be written."""
    permissions = mode >> PERMISSIONS_SHIFT
    return bool(permissions) and not permissions & S_IWUSR and not mode & (READ | REPLACES)


class FileFault(Exception):
    """A task did something with a path that its declaration does not allow."""


class _Use:
    """One path of a call."""

    __slots__ = (
        "before",
        "blank",
        "cached",
        "mode",
        "real",
        "signature",
        "sources",
        "spelling",
        "stamps",
        "times",
    )

    def __init__(self, mode: int, spelling: str, real: str) -> None:
        self.mode, self.spelling, self.real = mode, spelling, real
        #: Version, the part of it to take, and the place under the path to put it.
        self.sources: list[tuple[int, str, str]] = []
        self.times: tuple[tuple[str, int], ...] = ()  #: By place under the path.
        self.stamps: tree.Stamps = {}  #: Of its sources, if it is dated or written.
        self.before: stamps.Before | None = None  #: Only if the task may change it.
        self.signature: tree.Signature | None = None  #: Only if the task must not change it.
        self.blank: int | None = None  #: A descriptor of the empty folder that it was given.
        self.cached: tuple[object, int] | None = None  #: Key and size, if worth keeping.


class Sandbox:
    """A worker's files."""

    def __init__(self, folder: Path) -> None:
        tree.worker_folder = real = os.path.realpath(folder)
        self._mirror = Mirror(real)
        self.marker = self._mirror.marker
        self._shelf, self._links = Shelf(real), Links(self._mirror)
        self._held = self._shelf.held
        self._open_files, self._appends = OpenFiles(), Appends()
        self._notes: list[tuple[str, Any]] = []
        self._uses: list[_Use] = []
        self._tidy = True
        spellings.restore, spellings.reveal = self.restore, self._links.reveal
        spellings.mend_joins = self._mirror.mend_joins
        after_import.once("pandas.io.formats.format", spellings.mend_layouts)

    def begin(
        self, calls: list[Call], unstored: set[int], inputs: Inputs, outputs: Outputs
    ) -> None:
        """Start a unit."""
        self._calls, self._unstored, self._inputs, self._outputs = calls, unstored, inputs, outputs
        self._counted = False
        while self._held:  # From a unit whose last outputs found no room.
            tree.remove(self._held.popitem()[1])

    def abandon(self) -> None:
        """End a unit that will run again, and give back its room."""
        self._appends.stop()
        self._notes.clear()
        for use in self._uses:
            if use.before:
                use.before.unpin()
        self._mirror.clear()
        self._tidy = True

    def lack_of_room(self, error: BaseException) -> OSError | None:
        """Return the node's own fault, if its full disk may be why a task raised this."""
        cause: BaseException | None = error
        for _ in range(_MAX_CAUSES):
            is_full = isinstance(cause, OSError) and cause.errno in (errno.ENOSPC, errno.EDQUOT)
            file = getattr(cause, "filename", None)
            if is_full and (file is None or self.marker.decode() in str(file)):
                break
            cause = None if cause is None else cause.__cause__ or cause.__context__
        else:  # HDF5 and other programs do not say why they failed.
            if shutil.disk_usage(str(tree.worker_folder)).free >= _FULL_BYTES:
                return None
        return OSError(errno.ENOSPC, "no room for the files of a task")

    def end(self, count: int) -> None:
        """End a unit after `count` calls. What is still held, the other calls would have read."""
        for version in reversed(list(self._held)):
            if version in self._unstored:
                self._outputs.add(version, self._shelf.pack(version))
            tree.remove(self._held.pop(version))

    def enter(self, description: bytes, call: Call) -> list[object]:
        """Put a call's files in place, and return the values of its path parameters."""
        if not self._counted:
            self._shelf.count_readers(self._calls)
            self._counted = True
        umask, directory, arguments = marshal.loads(description)
        if posix.umask(umask) != umask:
            os.umask(umask)  # This one is watched, and has the process's whole state set again.
        self._usual_mode = S_IFREG | 0o666 & ~umask
        if directory:
            workdir.depend()
        self._call, self._directory = call, _absolute(origin.directory, directory)
        self._uses, self._began_ns = [], time.time_ns()
        self._links.targets.clear()
        self._passed: set[str] = set()  # Folders that a spelling goes through.
        versions = iter(call[4])
        for argument in arguments:
            self._read(argument, versions)
        if not self._tidy:
            self._mirror.clear()
        self._tidy = False
        try:
            self._lay_out()
        except OSError as error:
            raise self._blame(error) from None
        root = self._mirror.root
        self._appends.start({root + u.real for u in self._uses if u.mode & (READ | WRITE) == WRITE})
        return [self._build(argument) for argument in arguments]

    def leave(self, failed: bool) -> None:
        """Store the call's files. Unless it `failed`, raise FileFault if it misused one."""
        self._appends.stop()
        try:
            faults = self._finish(failed)
        except OSError as error:
            if not isinstance(blamed := self._blame(error), FileFault):
                raise
            faults = [str(blamed)]
        if not failed and any(faults):
            raise FileFault(next(filter(None, faults)))

    def _blame(self, error: OSError) -> Exception:
        """A full or broken disk is the node's fault. A name that is too long, say, is not."""
        if error.errno in _NODE_ERRORS:
            return error
        return FileFault(f"the task's paths cannot be used: {self._mirror.restore(str(error))}")

    def _finish(self, failed: bool) -> list[str | None]:
        root = self._mirror.root
        written = [use for use in self._uses if use.mode & WRITE]
        if written:
            self._open_files.finish(self._is_output)
        faults = [self._check(use) for use in self._uses if use.signature is not None]
        faults += map(self._links.remove, self._links.targets)
        first = self._call[1] + self._call[2] + 1 - len(written)
        self._times_found = self._input_times() if written else {}
        faults += [self._store(use, first + k, failed) for k, use in enumerate(written)]
        for use in self._uses:
            for version, _, _ in use.sources:
                self._shelf.finish_reading(version)
            if use.cached and not any(faults):
                self._shelf.cache(*use.cached, root + use.real)
            else:
                tree.remove(root + use.real)
        if strays := self._mirror.sweep({*self._links.declared, *self._links.targets}):
            faults.append(
                f"the task left {', '.join(strays[:5])} beside its declared paths, where it would "
                "be lost; give it a WriteFile parameter, use a WriteDir, or remove it in the task"
            )
        self._tidy = True
        return faults

    def restore(self, text: str) -> str:
        """Replace private paths by the script's, in something that the script can get hold of."""
        restored = self._mirror.restore(text)
        if restored is not text:
            self._notes += [("named", int(number)) for number in _SCRATCH.findall(restored)]
        return restored

    def restore_bytes(self, data: bytes) -> bytes:
        return os.fsencode(self.restore(os.fsdecode(data))) if self.marker in data else data

    def note(self) -> bytes:
        """Return what the script's file table has to know about the call."""
        if not self._notes:
            return b""
        notes, self._notes = self._notes, []
        return marshal.dumps(list(dict.fromkeys(notes)), 2)

    def _read(self, argument: Any, versions: Iterator[int]) -> None:
        if type(argument) is list:
            for item in argument[1:]:
                self._read(item[1] if argument[0] == "dict" else item, versions)
        elif type(argument) is tuple:
            mode, _, spelling, route, sources, *times = argument
            if route:
                start = origin.directory
                real = _absolute(start, route[0])
                self._links.targets.update(
                    (_absolute(start, link), target) for link, target in route[1]
                )
                self._passed.update(_absolute(start, folder) for folder in route[2])
            else:
                real = spelling if spelling[0] == "/" else f"{self._directory}/{spelling}"
            use = _Use(mode, spelling, real)
            use.sources = [(next(versions), part, place) for part, place in sources]
            if times:
                use.times = times[0]
            self._uses.append(use)

    def _build(self, argument: Any) -> object:
        if type(argument) is tuple:
            return _FORMS[argument[1]](self._mirror.spell(self._directory, argument[2]))
        if type(argument) is list:
            if argument[0] == "dict":
                return {key: self._build(item) for key, item in argument[1:]}
            if argument[0] == "device":
                return _FORMS[argument[1]](argument[2])
            return _CONTAINERS[argument[0]]([self._build(item) for item in argument[1:]])
        return None

    def _lay_out(self) -> None:
        uses, links = self._uses, self._links
        links.declared = declared = {use.real for use in uses}
        self._nested = len(uses) > 1 and (
            len(declared) < len(uses) or any(is_inside(path, declared) for path in declared)
        )
        folders = {path.rpartition("/")[0] for path in (*declared, *links.targets)} | self._passed
        missing = {use.real.rpartition("/")[0] for use in uses if use.mode & NO_FOLDER}
        if missing:
            missing -= {use.real.rpartition("/")[0] for use in uses if use.sources}
        links.missing = missing
        self._mirror.renew(folders, declared | missing)
        root = self._mirror.root
        for use in sorted(uses, key=lambda use: use.real) if self._nested else uses:
            self._fill(use, root + use.real)
        if links.targets:
            links.make()
        self._written = written = {root + use.real for use in uses if use.mode & WRITE}
        for use in uses:
            path = root + use.real
            if use.mode & DATED and use.sources:
                self._date(use, path)
            if not use.mode & WRITE and not (self._nested and self._is_output(path)):
                use.signature = tree.signature(path, written)
            elif use.mode & WRITE and use.sources:
                use.before = stamps.Before(path, use.stamps, is_scripts=use.sources[0][0] < 0)
                if use.mode & LINKED:
                    use.before.pin(self._shelf.places)

    def _input_times(self) -> dict[int, bool]:
        """Return the times on the call's inputs, and whether each is a real one."""
        times: dict[int, bool] = {}
        for use in self._uses:
            found = use.before.times.values() if use.before else (s[3] for s in use.signature or ())
            times |= dict.fromkeys(found, False)
        for use in self._uses:
            if use.mode & DATED:
                given = (each.time_ns for each in use.stamps.values() if each.time_ns is not None)
                times |= dict.fromkeys([*dict(use.times).values(), *given], True)
        return times

    def _date(self, use: _Use, path: str) -> None:
        """Give files the script's times. Those that tasks wrote are new, and keep their order."""
        versions = sorted(each.sources[0][0] for each in self._uses if each.sources)
        new = time.time_ns() - _STEP_NS * (len(versions) - versions.index(use.sources[0][0]))
        last = max((stamp.rank for stamp in use.stamps.values()), default=1)
        times, use.cached = dict(use.times), None
        for place, _ in tree.walk(path):
            stamp = use.stamps.get(place, FRESH)
            ranked = new - _STEP_NS * (last - stamp.rank) // (last + 1)
            when = times.get(place, ranked if stamp.time_ns is None else stamp.time_ns)
            os.utime(path + place, ns=(when, when), follow_symlinks=False)

    def _fill(self, use: _Use, path: str) -> None:
        """Put at `path` what the task must find there."""
        if self._nested and not use.mode & NO_FOLDER:
            os.makedirs(os.path.dirname(path), exist_ok=True)
        if not use.sources:
            if use.mode & DIRECTORY and use.mode & REPLACES:
                os.makedirs(path, exist_ok=True)  # Line by line, a folder would be there.
                use.blank = os.open(path, os.O_PATH)
            elif _is_protected(use.mode) and not os.path.lexists(path):
                # The task has to meet the protection, or the user's file would be replaced.
                os.close(os.open(path, os.O_CREAT, use.mode >> PERMISSIONS_SHIFT))
                os.utime(path, ns=(0, 0))
        elif self._nested or len(use.sources) > 1:
            self._extract(use, path)
        elif not self._take_from_shelf(use, path):
            self._extract(use, path, fresh=True)

    def _take_from_shelf(self, use: _Use, path: str) -> bool:
        version, part, _ = use.sources[0]
        if version in self._held:
            if part or not use.mode & WRITE or self._shelf.readers[version] > 1:
                return False
            shelved = self._held[version]
            found = tree.walk(shelved)
            if not found or any(S_ISLNK(status.st_mode) for _, status in found):
                return False  # Links need `_relink`.
            tree.move(self._held.pop(version), path)
            use.stamps = self._shelf.stamps[version]
            old = self._began_ns - _AGE_NS
            for name, _ in found:
                os.utime(path + name, ns=(old, old))
            return True
        if use.mode & (WRITE | DATED):
            return False
        key = self._inputs.identity(version), part
        if (size := self._shelf.uncache(key, path)) is not None:
            use.cached = key, size
        return size is not None

    def _extract(self, use: _Use, path: str, *, fresh: bool = False) -> None:
        old = time.time_ns() - _AGE_NS
        for version, part, place in use.sources:
            held = self._held.get(version)
            source = Tree(self._shelf.pack(version) if held else self._inputs.read(version))
            folder = os.path.dirname(path + place)
            if source.hides_behind_link(part) or (not fresh and os.path.realpath(folder) != folder):
                raise FileFault(
                    f"{use.spelling}{place} lies behind a link, in a folder that an earlier task "
                    "wrote; call tessel.sync on that folder first"
                )
            if not fresh:
                tree.remove(path + place)
                if source.items:
                    os.makedirs(folder, exist_ok=True)
            source.extract(path + place, part, time_ns=old, relink=self._links.retarget)
            if use.mode & (WRITE | DATED):
                self._take_stamps(use, source, part, place)
            if fresh and not held and not part and not use.mode & WRITE:
                size = sum(size for _, _, size in source.items)
                large = size >= _CACHE_FROM_BYTES or len(source.items) >= _CACHE_FROM_ITEMS
                if large and not any(S_ISLNK(mode) for _, mode, _ in source.items):
                    use.cached = (self._inputs.identity(version), part), size

    def _take_stamps(self, use: _Use, source: Tree, part: str, place: str) -> None:
        """A source that is laid on top of others is newer than they are."""
        last = max((stamp.rank for stamp in use.stamps.values()), default=1) if place else 0
        for name, _, _ in source.items if place or source.stamps else ():
            if f"{name}/".startswith(part + "/"):
                stamp = source.stamps.get(name, FRESH)
                use.stamps[place + name[len(part) :]] = stamp._replace(rank=stamp.rank + last)

    def _check(self, use: _Use) -> str | None:
        """Say what is wrong if the task changed a path that it may only read."""
        root, written = self._mirror.root, self._written
        path = root + use.real
        if tree.signature(path, written) == use.signature:
            return None
        # Some libraries open files for writing and change nothing, so only the bytes can tell.
        use.cached = None
        with suppress(ValueError, PermissionError):
            now = checksum_all(Packed(path, written))
            if os.path.lexists(path):
                tree.move(path, aside := next(self._shelf.places))
                self._extract(use, path)
                for place in written:
                    if place.startswith(path + "/"):
                        os.makedirs(os.path.dirname(place), exist_ok=True)
                before = checksum_all(Packed(path, written))
                tree.remove(path)
                tree.move(aside, path)
                if now == before:
                    return None
        kind = "Dir" if use.mode & DIRECTORY else "File"
        return f"the task changed {use.spelling}, a Read{kind}; declare it as ReadWrite{kind}"

    def _is_output(self, path: str) -> bool:
        return path in self._written or is_inside(path, self._written)

    def _store(self, use: _Use, version: int, failed: bool) -> str | None:
        path = self._mirror.root + use.real
        overlaid = use.blank is not None and os.fstat(use.blank).st_nlink > 0
        if use.blank is not None:
            os.close(use.blank)
        if _is_protected(use.mode):
            with suppress(FileNotFoundError):
                if not (status := os.lstat(path)).st_mtime_ns and not status.st_size:
                    os.unlink(path)
        elif (permissions := use.mode >> PERMISSIONS_SHIFT) and not use.mode & READ:
            with suppress(FileNotFoundError):  # Opening a file for writing keeps its permissions.
                if os.lstat(path).st_mode == self._usual_mode:
                    os.chmod(path, permissions)
        try:
            appended = path in self._appends.found
            taken = stamps.take(path, use.before, self._began_ns, self._times_found)
            packed = pack_output(path, self.marker, self._mirror.root, self.restore_bytes, appended)
            packed.stamp(taken)
            fault = None if failed else self._check_whole(use, packed, overlaid)
        except (ValueError, PermissionError) as error:
            packed, fault = Packed(""), self._mirror.restore(str(error))
        if failed or fault:
            self._unstored.discard(version)
        needed = version in self._shelf.readers
        if version not in self._unstored:
            movable = not (needed or self._nested or self._open_files.unfinished)
            if movable and packed.complete_in_place():
                self._outputs.add_file(version, path)
            else:
                self._outputs.add(version, packed)
        if needed:
            place = self._shelf.hold(version, packed.stamps)
            if self._nested:
                Tree(packed).extract(place)
            elif packed.items:
                tree.move(path, place)
        return fault

    def _check_whole(self, use: _Use, packed: Packed, overlaid: bool) -> str | None:
        """See that a Write leaves no gap that, line by line, the old content would fill."""
        if packed.items and S_ISDIR(packed.items[0][1]):
            names = (checksum(os.fsencode(name)).to_bytes(8) for name, _, _ in packed.items)
            self._notes.append(("listing", (use.real, b"".join(names), overlaid)))
        if use.mode & READ or (packed.items and not packed.appended):
            return None
        deed = "appended to" if packed.appended else "did not write"
        if use.mode & REPLACES:
            return (
                f"the task {deed} {use.spelling}, where an earlier task's output may be; for the "
                "task to find that, declare the parameter as ReadWriteFile or ReadWriteDir"
            )
        self._notes.append(("incomplete", (use.real, deed)))
        return None
