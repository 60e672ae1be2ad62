"""A job's index: its runs and their states, in one file that is replaced whole."""

import errno
import fcntl
import hashlib
import json
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import asdict, dataclass, field
from enum import StrEnum
from functools import cached_property
from typing import Any

from tessel.undo import files, machines, stores
from tessel.undo.choices import Refused
from tessel.undo.records import Kind, Log, Record

FORMAT = 1
EXEMPT = "exempt"  #: A run's list of the paths that it does not track.
ENSURED = "ensured"  #: Of the folders that it made, and would have been as content to find.
UNDECLARED = "undeclared"  #: In its folder, once any of its files may be a task's output.
WENT_BACK = (
    "went-back"  #: Of the marks that it went back to, by removals that are not the script's.
)
NO_LOCKS = errno.ENOSYS, errno.ENOLCK, errno.EOPNOTSUPP


@dataclass(frozen=True)
class Job:
    directory: str  #: The working directory, with no links in it.
    title: str

    @cached_property
    def identity(self) -> list[int]:
        return machines.identity_of(self.directory)

    @cached_property
    def name(self) -> str:
        """That of its store. The parts let it be found after a rename, or in a copy."""
        return "-".join(map(short_digest, (self.title, self.directory, self.identity)))


def short_digest(value: object) -> str:
    return hashlib.sha1(ascii(value).encode(), usedforsecurity=False).hexdigest()[:12]


class State(StrEnum):
    STANDS = "stands"
    UNDOING = "undoing"
    UNDONE = "undone"
    REDOING = "redoing"
    KEPT = "kept"


@dataclass
class Entry:
    """What the index says of one run."""

    number: int
    version: str  #: Of the script and its arguments.
    script: str
    directory: str
    folder: str  #: Of the job's store, at that time.
    identities: list[list[int]]  #: Of the directory, and of the run's own folder in the store.
    host: str
    cache: str  #: See `machines.cache_of`.
    began_ns: int  #: By the file system's clock.
    outputs: list[str]  #: Its standard output and error, which are not tracked.
    is_edited: bool = False  #: Its inputs differ from those of the run before.
    variables: str = ""  #: A digest of those that count.
    has_other_variables: bool = False  #: That may be an edit, or another member's run.
    status: int | None = None  #: What the script itself exited with, if it did.
    is_withdrawn: bool = False  #: It undid itself as it ended, so `--keep` does not bring it back.
    kept_for: str = ""  #: The `version` that was given `--keep`, to go on from its files.
    state: str = State.STANDS
    phase: int = 0  #: Of an undo or its reverse: how many are done.


@dataclass
class Index:
    folder: str
    title: str
    directory: str
    identity: list[int]
    id: str = field(default_factory=lambda: os.urandom(6).hex())
    runs: list[Entry] = field(default_factory=list)
    is_finished: bool = False
    is_resumable: bool = True  #: False if no later run could name it.
    format: int = FORMAT

    @classmethod
    def load(cls, folder: str) -> "Index | None":
        if (fields := files.load(f"{folder}/index")) is None:
            return None
        if fields["format"] > FORMAT:
            raise Refused(f"a later release of Tessel wrote {folder}. Resume the job with that one")
        return cls(**fields | {"folder": folder, "runs": [Entry(**run) for run in fields["runs"]]})

    def save(self) -> None:
        files.store(f"{self.folder}/index", asdict(self))

    def logged(self) -> list["LoggedRun"]:
        return [LoggedRun(self, entry) for entry in self.runs]

    def standing(self) -> "LoggedRun | None":
        return next((run for run in self.logged() if run.entry.state == State.STANDS), None)

    def relocate(self, path: str, directory: str, folder: str) -> str:
        """Return where a path is now, that was written down when the job had other places."""
        if (directory, folder) == (self.directory, self.folder):
            return path
        pairs = [(folder, self.folder)]
        if not stores.is_inside(path):  # Folders above the directory may have moved with it.
            above = zip(files.upwards(directory), files.upwards(self.directory), strict=False)
            pairs += [(old, new) for old, new in above if old == directory or not files.exists(old)]
        for old, new in pairs:
            if f"{path}/".startswith(f"{old}/"):
                return new + path[len(old) :]
        return path


class LoggedRun:
    """A run's folder in the store."""

    def __init__(self, index: Index, entry: Entry) -> None:
        self.index, self.entry = index, entry
        self.folder = f"{index.folder}/run-{entry.number}"
        self.log = Log(f"{self.folder}/log")
        self._stores: dict[str, str] = {}

    def relocate(self, path: str) -> str:
        return self.index.relocate(path, self.entry.directory, self.entry.folder)

    def records(self) -> list[Record]:
        found = self.log.records()
        if (self.entry.directory, self.entry.folder) == (self.index.directory, self.index.folder):
            return found
        return [r._replace(path=self.relocate(r.path), other=self.relocate(r.other)) for r in found]

    @property
    def is_copy(self) -> bool:
        """Whether the files are copies of those that it changed, with other inodes."""
        return not machines.is_same(self.entry.identities[0], self.index.identity)

    def store_near(self, path: str) -> str:
        """Return this run's folder on the file system of a path's own folder."""
        if (above := os.path.dirname(path)) not in self._stores:
            present = next(filter(files.is_folder, files.upwards(above)), "/")
            known = self.folder, *dict.fromkeys(self._stores.values())
            near = next((each for each in known if files.is_same_mount(each, present)), None)
            self._stores[above] = near or self._make_store(present)
        return self._stores[above]

    def other_stores(self) -> set[str]:
        """Return its folders on other file systems."""
        logged = (record.path for record in self.log.records() if record.kind == Kind.STORE)
        return {*map(os.path.dirname, logged), *self._own_stores()}

    def note(self, name: str, value: object) -> None:
        """Add to one of its lists, which need not survive a loss of power."""
        with open(f"{self.folder}/{name}", "a") as file:
            file.write(f"\n{json.dumps(value)}\n")  # A full disk may have torn the last line.

    def noted(self, name: str) -> list[Any]:
        found = []
        with suppress(FileNotFoundError), open(f"{self.folder}/{name}", "rb") as file:
            for line in filter(bytes.strip, file):
                with suppress(ValueError):
                    found.append(json.loads(line))
        return found

    def _own_stores(self) -> list[str]:
        return files.load(f"{self.folder}/stores") or []

    def _make_store(self, near: str) -> str:
        name = os.path.relpath(self.folder, os.path.dirname(self.index.folder))
        folder = f"{stores.root_for(near)}/{name}"
        if folder not in (known := self._own_stores()):
            files.store(f"{self.folder}/stores", [*known, folder])
        stores.make(folder)
        return folder


@contextmanager
def locked(folder: str) -> Iterator[None]:
    """Exclude the job's other runs from its index. This makes its folder."""
    while True:
        stores.make(folder)
        with suppress(FileNotFoundError):
            file = os.open(f"{folder}/lock", os.O_RDWR | os.O_CREAT, 0o600)
            try:
                try_lock(file, fcntl.LOCK_EX)
                now = files.status_of(f"{folder}/lock")
                if now and os.path.samestat(now, os.fstat(file)):
                    break
            except BaseException:
                os.close(file)
                raise
            os.close(file)
    try:
        yield
    finally:
        try_lock(file, fcntl.LOCK_UN)  # A forked child may share it.
        os.close(file)


def try_lock(file: int, how: int) -> bool | None:
    """Call `flock`. Return whether it was granted, or None if the file system has no locks."""
    try:
        fcntl.flock(file, how)
    except BlockingIOError:
        return False
    except OSError as error:
        if error.errno not in NO_LOCKS:
            raise
        return None
    return True
