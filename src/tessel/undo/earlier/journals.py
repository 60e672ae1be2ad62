"""The journals of releases 0.1.0 to 0.3.2, and their traces in a ledger and on a folder.

A journal is `TESSEL_HOME/originals/*/JOB.EPOCH.log`, with one event a line. The files that it names
lie in *stashes*. A resume took over all that the journal before it said, and deleted that.
"""

import fcntl
import json
import marshal
import os
import stat
from collections import defaultdict
from collections.abc import Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
import xxhash

from tessel.undo import files, stores
from tessel.undo.choices import Refused

ABSENT = -1  #: As a size.
_FORMAT, _CHECKED_BYTES = 1, 64 * 1024
_LINES, _INHERITED, _RECEIPTS = "files.1.journal.", "files.1.inherited", "files.1.original."
#: Events that begin and end a step which only the journal's own release can take or undo.
_STEPS = {"left": "back", "tail": "tail-back", "uncut": "tail-back", "spare": "no-spare"}
_STEPS |= {"rotated": "unrotated", "apart": "no-end", "linked": "released", "applied": ""}
_ENDED_BY = {end: [begin for begin in _STEPS if _STEPS[begin] == end] for end in _STEPS.values()}


class Journal:
    """What its events add up to."""

    def __init__(self, file: str, lines: bytes) -> None:
        self.file = file
        self.directory = self.title = ""  #: Releases before 0.3.0 did not say.
        self.originals: dict[str, str] = {}  #: Where each path's is, or "" if there was none.
        self.aside: dict[str, str] = {}  #: The same, for paths that hold a placeholder.
        self.new: set[str] = set()
        self.ends: dict[str, list[int]] = {}  #: The size and a checksum, before the job's rows.
        self.sizes: dict[str, int | None] = {}  #: Of those files, as the run ended.
        self.states: dict[str, list[str]] = defaultdict(list)  #: Of the others; see `state_of`.
        self.stashes: list[str] = []
        self.litter: list[str] = []
        self.has_markers = self.has_spent_inputs = self.has_finished = self.is_sealed = False
        self._steps: set[tuple[str, str]] = set()
        for line in lines.split(b"\n"):
            with suppress(ValueError):  # A power cut leaves half lines, and runs of zeros.
                self._apply(*json.loads(line.rpartition(b"\0")[2].decode()))

    @property
    def has_changes(self) -> bool:
        changes = self.originals, self.aside, self.new, self.ends, self.has_spent_inputs
        return any(changes) and not self.has_finished

    @property
    def unfinished(self) -> list[str]:
        """Paths in a state that the undo log has no record for."""
        sides = (path + side for path in self.originals for side in ("-wal", "-journal"))
        return sorted({path for _, path in self._steps}.union(filter(files.exists, sides)))

    def is_running(self) -> bool:
        with open(self.file, "rb+") as file:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                return True
        return False

    def is_shared(self, path: str) -> bool:
        """Whether another job has added to a file meanwhile."""
        return any(
            entry.suffix for entry in self.entries(xxhash.xxh3_64_hexdigest(os.fsencode(path)))
        )

    def entries(self, name: str = "*") -> list[Path]:
        """Return the files by which jobs that changed one path knew of each other."""
        home = Path(self.file).parent
        return list(home.parent.glob(f"{name}.appenders/{home.name}*"))

    def _apply(self, kind: str, path: Any = "", detail: Any = "") -> None:
        if kind in _STEPS:
            self._steps.add((kind, path))
        self._steps -= {(begin, path) for begin in _ENDED_BY.get(kind, ())}
        match kind:
            case "format" if path != _FORMAT:
                raise Refused(f"{self.file} has format {path}, and this release reads {_FORMAT}")
            case "directory":
                self.directory, self.title = path.rstrip("/"), detail
            case "original":
                self.originals[path] = detail
            case "returned":
                self.originals.pop(path, None)
            case "released":
                self.originals.pop(path, None)
                self.new.discard(path)
            case "aside":
                self.aside[path] = detail
            case "settled":
                self.aside.pop(path, None)
            case "created" | "made":
                self.new.add(path)
            case "unmade":
                self.new.discard(path)
            case "end":
                self.ends[path] = detail
            case "no-end":
                self.ends.pop(path, None)
            case "size":
                self.sizes[path] = detail
            case "state":  # The last two count, since a rename may have been lost.
                self.states[path] = [*self.states[path][-1:], detail]
            case "stash":
                self.stashes.append(path)
            case "litter" | "lease":
                self.litter.append(path)
            case "own-progress":
                self.has_markers = detail is not False
            case "work":
                self.has_spent_inputs = True
            case "sealed":
                self.is_sealed = True
            case "finished":
                self.has_finished = True


def in_home() -> Iterator[Journal]:
    """Yield those that record any change."""
    for file in sorted(Path(stores.home()).glob("originals/*/*.log")):
        with suppress(OSError):
            if (journal := Journal(str(file), file.read_bytes())).has_changes:
                yield journal


def in_ledger(notes: Mapping[str, bytes]) -> Journal | None:
    """Return the ledger's copy of the latest that has changes. It lacks the lines of its seal."""
    pieces: dict[int, bytes] = defaultdict(bytes)
    for key in sorted(key for key in notes if key.startswith(_LINES)):
        pieces[int(key.split(".")[-2])] += notes[key]
    for epoch in reversed(pieces):
        heading, _, lines = pieces[epoch].partition(b"\n")
        file, directory = json.loads(heading)
        if epoch >= int(notes.get(_INHERITED, 0)) and (journal := Journal(file, lines)).has_changes:
            journal.directory = directory.rstrip("/")
            return journal
    return None


def has_receipts(notes: Mapping[str, bytes]) -> bool:
    """Whether the job has overwritten an input. That is all that 0.1.0 told its ledger."""
    is_first_release = not any(key.startswith(_LINES) for key in notes)
    return is_first_release and any(notes[key] for key in notes if key.startswith(_RECEIPTS))


def directory_of(journal: Journal, notes: Mapping[str, bytes]) -> str:
    """Return where its run began. A receipt names an original's path from there."""
    if known := journal.directory or getattr(in_ledger(notes), "directory", ""):
        return known
    paths = {item: path for path, item in journal.originals.items() if item}
    for key, value in notes.items():
        for name, _, item, _ in marshal.loads(value) if value and key.startswith(_RECEIPTS) else ():
            if paths.get(item, "").endswith(f"/{name}"):
                return paths[item].removesuffix(f"/{name}")
    return ""


class Flag:
    """An attribute of a folder, which says that a command has overwritten inputs there."""

    def __init__(self, directory: str, title: str) -> None:
        self._directory = directory
        self._name = f"user.tessel-{xxhash.xxh3_64_hexdigest(os.fsencode(title))}"

    def home(self) -> str:
        """Return the folder of its job's journals, or "" if it is down."""
        with suppress(OSError, msgspec.DecodeError):
            _, directory, home, *_ = msgspec.msgpack.decode(
                os.getxattr(self._directory, self._name)
            )
            if os.fsdecode(directory).rstrip("/") == self._directory:  # It is no copy's.
                return str(os.fsdecode(home))
        return ""

    def take_down(self) -> None:
        with suppress(OSError):
            os.removexattr(self._directory, self._name)


def state_of(path: str) -> str:
    """Return a digest of the names, modes, sizes and times at and below a path."""
    found = [("", status)] if (status := files.status_of(path)) else []
    for name, status in found:  # The list grows as it is read.
        children = files.names_in(path + name) if stat.S_ISDIR(status.st_mode) else ()
        found += [(f"{name}/{child}", os.lstat(f"{path}{name}/{child}")) for child in children]
    items = [
        (name, s.st_mode, *((0, 0) if stat.S_ISDIR(s.st_mode) else (s.st_size, s.st_mtime_ns)))
        for name, s in found
    ]
    return xxhash.xxh3_64_hexdigest(ascii(items).encode())


def begins_as_found(path: str, size: int, checksum: int) -> bool:
    """Whether a file has what one of `Journal.ends` says."""
    if size <= 0:
        return size == ABSENT or files.is_file(path)
    start = max(0, size - _CHECKED_BYTES)
    last = b"".join(files.read(path, start, size)) if files.is_file(path) else b""
    return xxhash.xxh3_64_intdigest(last) == checksum
