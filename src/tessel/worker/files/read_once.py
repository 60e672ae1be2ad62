"""Undeclared files that a library reads once in each process, such as a `matplotlibrc`.

Nothing shows whether a library keeps what it reads. So each later call in the worker *inherits* the
read, until the same code is seen to read that file again. The script asks whether that can matter:
see `retirement.keepers` there. A worker is given up once its reads cost more than a new one would.

The script's own libraries are imported before any call's files are in place. A worker's next call
reports what they found, and the job stops if the script has something else there.
"""

import os
import re
import time
from collections import Counter, defaultdict
from collections.abc import Container, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import islice
from traceback import walk_stack
from types import FrameType

from xxhash import xxh3_64_intdigest

from tessel.protocol.work import Body, Call
from tessel.trees import sights
from tessel.trees.sights import Shape, Sight
from tessel.values import origin
from tessel.values.modules import is_user_file, library_folders
from tessel.values.software import installed_folders
from tessel.values.uses import Keeping, Read, Reading, Uses, encode, name_of
from tessel.worker.files import purposes
from tessel.worker.storage import Inputs

#: A worker's limits, for each second that a new one may cost: files, and calls that only inherit.
_FILES_A_SECOND, _MAX_FILES, _HEIRS_A_SECOND = 256, 1024, 4096
_START_SECONDS, _LONG_SECONDS, _MAX_GLANCES = 0.5, 30, 16
_PLAIN = Shape.FILE, Shape.MISSING, Shape.UNSTEADY
_PACKAGE = __name__.partition(".")[0]
_HARMLESS = re.compile(r"/\.cache/|matplotlib|fontlist")  # Its settings go with each call.
_of_imports: dict[str, Sight] = {}


@dataclass
class _Held:
    """A file that a reader may have kept."""

    reading: bytes
    uses: int  # In one call.
    identity: sights.Identity | None  # On the disk.
    code: int  # Of the task.
    call: int  # By the worker's count.
    since: int  # A ticket, before which the file was probably otherwise.


@contextmanager
def noting_imports() -> Iterator[None]:
    """For a template."""
    viewer, found = sights.Viewer(), dict[str, Sight]()
    installed = tuple(f"{folder}/" for folder in installed_folders())

    def sight_of(path: str) -> Sight:
        return viewer.sight(real := os.path.realpath(path), sights.status_of(real))

    def hear(path: str, start: FrameType) -> None:
        if path in found or path.startswith(installed) or _HARMLESS.search(path):
            return
        if any(_is_importing(frame) for frame, _ in walk_stack(start)):
            found[path] = sight_of(path)

    purposes.listen(hear)
    try:
        yield
    finally:
        purposes.listen(None)
    installed += tuple(f"{folder}/" for folder in library_folders())
    for path, sight in found.items():
        real = os.path.realpath(os.path.join(origin.directory, path))
        is_plain = sight.shape in (Shape.FILE, Shape.MISSING) and not real.startswith(installed)
        if is_plain and sight == sight_of(path):  # Otherwise the library has written it.
            _of_imports[real] = sight


def take_imports_reads() -> list[Read]:
    reads = [Read(name_of(path), sight, is_of_import=True) for path, sight in _of_imports.items()]
    _of_imports.clear()
    return reads


def orders_for(call: Call, body: Body, inputs: Inputs) -> Keeping:
    """They are in the last blob that a call is given. The view must be paused."""
    for blob in [each for each in body.given.get(call.ticket, ()) if each < 0][-1:]:
        for read in Uses.load(inputs.read(blob))[0].reads:
            return read.keeping or Keeping()
    return Keeping()


class ReadOnce:
    def __init__(self) -> None:
        self.held: dict[tuple[int, str], _Held] = {}  #: By reader and path.
        self.is_spent = False  #: Whether no more calls may run in this process.
        self.has_helpers = False  #: Whether other processes outlive their calls.
        self._viewer = sights.Viewer()
        self._repeated: dict[tuple[int, str], int] = {}  # Their uses in one call.
        self._heard: defaultdict[str, Counter[str]] = defaultdict(Counter)  # Stacks, by path.
        self._own = Keeping()
        self._calls = self._last_reader = self._group = 0
        self._began, self._cost = 0.0, _START_SECONDS

    def begin(self) -> None:
        """Start a unit."""
        self._heard.clear()
        self._began = time.monotonic()

    def admits(self, ticket: int, code: int, group: int) -> bool:
        """Say whether a call may start here. The view must be paused.

        One that would probably inherit an outdated file is spared the attempt.
        """
        for (_, path), held in islice(reversed(self.held.items()), _MAX_GLANCES):
            will_read = (held.code, held.call) == (code, self._calls - 1)
            self.is_spent |= not will_read and sights.identity_of(path) != held.identity
        self.is_spent |= any(ticket < held.since for held in self.held.values())
        self.is_spent |= bool(self.held) and group not in (0, self._group)
        self._group = group or self._group
        return not self.is_spent

    def spoil(self) -> None:
        self._own.is_spoilt = True

    def hear(self, path: str, start: FrameType) -> None:
        stack = [frame for frame, _ in walk_stack(start)]
        is_in_import = any(map(_is_importing, stack))
        if is_in_import and not any(is_user_file(each.f_code.co_filename) for each in stack):
            if not _HARMLESS.search(path):
                _of_imports[path] = self._viewer.sight(path, sights.status_of(path))
            return
        reader = next((f for f in stack if _package_of(f) not in purposes.PATH_MODULES), start)
        # What the user's own functions keep is residue.
        is_librarys = _package_of(reader) != _PACKAGE and not is_user_file(
            reader.f_code.co_filename
        )
        if is_in_import or is_librarys:
            frames = (each for each in stack if _package_of(each) != _PACKAGE)
            self._heard[path][" ".join(f"{f.f_code.co_qualname} {f.f_lineno}" for f in frames)] += 1

    def hear_of_compiled(self, path: str, uses: int) -> None:
        """Such code has no stack to be known by, so the file's name stands in."""
        self._heard[path][re.sub(r"\d+", "0", os.fsdecode(name_of(path)))] += uses

    def note(self, ticket: int, code: int, reads: dict[str, Read], exempt: Container[str]) -> None:
        """Take the reads of a call that has ended. The view must be paused."""
        heard, self._heard = self._heard, defaultdict(Counter)
        for path, stacks in list(heard.items()):
            if (read := reads.get(path)) and read.sight.shape in _PLAIN and path not in exempt:
                for stack, uses in stacks.items():
                    reader = xxh3_64_intdigest(os.fsencode(stack), code)
                    self._add(reader, read, uses, code, ticket * read.was_given)
        if readers := {reader for reader, _ in self._own.repeated}:
            readers.difference_update(reader for reader, _ in self.held)
            self._own.repeated += [(reader, b"") for reader in sorted(readers)]

    def finish(self) -> Keeping | None:
        """Return what the script has to know of the call that has ended."""
        keeping, self._own = self._own, Keeping()
        if not (self.held or keeping.repeated or keeping.is_spoilt):
            return None
        seconds = (now := time.monotonic()) - self._began
        keeping.inherited = [each.reading for each in self.held.values() if each.call < self._calls]
        keeping.is_long = seconds > _LONG_SECONDS
        if keeping.own:
            self._cost = max(self._cost, seconds)
        if keeping.own or keeping.repeated:
            self._last_reader = self._calls
        self._began, self._calls = now, self._calls + 1
        return keeping

    def review(self) -> None:
        """Come between units."""
        self.is_spent |= len(self.held) > min(_FILES_A_SECOND * self._cost, _MAX_FILES)
        self.is_spent |= self._calls - self._last_reader > _HEIRS_A_SECOND * self._cost

    def _add(self, reader: int, read: Read, uses: int, code: int, since: int) -> None:
        held = self.held.get(key := (reader, read.path))
        if uses >= (held.uses if held else self._repeated.get(key, uses + 1)):
            self.held.pop(key, None)
            self._repeated.setdefault(key, uses)
            self._own.repeated.append((reader, read.name))
        else:
            self._own.own.append(data := encode(Reading(reader, read.name, read.sight)))
            identity = sights.identity_of(read.path)
            self.held[key] = held or _Held(data, uses, identity, code, self._calls, since)


READ_ONCE = ReadOnce()


def _package_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]


def _is_importing(frame: FrameType) -> bool:
    spec = frame.f_globals.get("__spec__") if frame.f_code.co_name == "<module>" else None
    return getattr(spec, "_initializing", False)
