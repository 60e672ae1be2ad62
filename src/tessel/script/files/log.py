"""A run's journal as a file of events, and the tables that those add up to.

`tessel.script.files.journal` takes the steps that they stand for.
"""

import fcntl
import json
import math
import os
import subprocess
import sys
import threading
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any, Self

import xxhash

from tessel.script.files.edits import Trace
from tessel.script.files.homes import open_in_home
from tessel.script.files.leftovers import Leftover
from tessel.script.files.stashes import (
    folders_above,
    save,
    state_of,
)
from tessel.script.files.tails import End, Span, Tail
from tessel.script.files.uses import Use
from tessel.script.files.works import Work
from tessel.wire.durable import sync_path
from tessel.wire.locks import lock_if_supported, no_locks

_FORMAT = 1
_IDLE = ("format", "directory", "place", "run", "lease", "end", "append-uses", "own-progress")
# These need no sync.
_DISPENSABLE = {"format", "aside", "settled", "touched", "written", "files"}
_DISPENSABLE |= {"held", "marked", "traces", "awaits", "reached"}
_MAX_NOTICES = 3
# Waits for a line, or else for the script's death, whose time it stamps on the journal.
_WATCH = """trap '' HUP INT TERM
read line || { [ -e "$0" ] && { printf '\\n["died"]\\n' >> "$0"; exec "$@"; }; }"""


class Log:
    """One run's log, and what it adds up to. Use it under `locked`."""

    def __init__(self, file: str, written_as: str = "") -> None:
        self.file = file
        self.aside: dict[str, str] = {}  #: Path, and where its old content is.
        self.originals: dict[str, str] = {}  #: The same, with "" if there was nothing.
        #: Paths that the script made. They go away for a resume, whatever is in them by then.
        self.created: set[str] = set()
        self.databases: set[str] = set()  #: Among the originals' paths.
        self.made: set[str] = set()  #: Folders and files with unusual permissions that it created.
        #: Of those two kinds, as this job left them: the last two, as a rename may have been lost.
        self.states: dict[str, list[str]] = {}
        self.touched: set[str] = set()  #: Originals' paths that the script itself may have changed.
        #: Those that changed while the run was alive, but not by its publishing.
        self.changed: set[str] = set()
        #: Folders that the run may have changed since their states.
        self.changing: set[str] = set()
        self.restoring: set[str] = set()  #: Paths of earlier runs that this one began to undo.
        self.linked: set[str] = set()  #: Originals' paths that had other names too.
        self.directory = ""  #: Where the run started. Releases before 0.3.0 did not say.
        self.title = ""  #: Its command, or its name.
        self.place = ""  #: See `tessel.script.files.homes.place_of`.
        self.run = os.urandom(8).hex()  #: It tells apart two runs that have had the same epoch.
        self.variables = ""  #: See `Wanted.variables`. Releases before 0.3.2 did not say.
        self.owners: dict[str, str] = {}  #: By path: those of an earlier run, which changed it.
        self.has_finished = False  #: Its job has. See `tessel.script.files.unrepeated`.
        self.leftovers: dict[str, Leftover] = {}
        self.written: set[str] = set()  #: See `Leftover.written`.
        self.uses: dict[str, set[Use]] = {}  #: What the job did with an original, by its path.
        #: Tasks whose update of a path has become part of its original.
        self.applied: dict[str, set[str]] = {}
        self.tickets: dict[str, int] = {}  #: Of the task whose folder was last published at a path.
        self.placing: dict[str, int] = {}  #: The same, for one that is being published.
        #: Those of all earlier runs. Each may have left files that no later one has come to.
        self.awaited: dict[str, set[int]] = {}
        self.files: dict[str, dict[str, str]] = {}  #: A folder's `file_states` when the run ended.
        self.traces: dict[str, dict[str, Trace]] = {}  #: By original's path, and name under it.
        #: By original's path: the checksums of all that the job's runs have published there.
        self.held: dict[str, set[int]] = {}
        self.overtaken: set[str] = set()  #: Updated again, after another program had changed them.
        #: In the order of the calls that update files: the first that a path set aside `awaits`,
        #: and the last whose update has `reached` the disk.
        self.awaits: dict[str, int] = {}
        self.reached = 0
        self.behind = ""  #: A path that went back without an update, though a later one is on disk.
        #: Of files that the script appends to. See `tessel.script.files.appends`.
        self.ends: dict[str, End] = {}
        self.append_uses: dict[str, set[Use]] = {}
        self.tails: dict[str, Tail] = {}
        self.uncut: dict[str, int] = {}  #: The sizes at which this run began to add to them.
        self.found: dict[str, int] = {}  #: The same, also once their repeats have been dropped.
        self.marked: dict[str, int] = {}  #: Their sizes when a marker that stands was last written.
        self.last_marked: dict[str, int] = {}  #: The same, of the run before.
        #: What each rotation of a log moved away, and the backups that the first one found.
        self.rotations: dict[str, tuple[list[str], dict[str, str]]] = {}
        self.spans: dict[str, list[Span]] = {}  #: What the job's ended runs added to them.
        self.apart: set[str] = set()  #: Those that others have added to between its runs.
        self.has_own_progress = False  #: A resumed script may skip lines that appended.
        self.sizes: dict[str, int | None] = {}  #: When the run ended.
        self.works: dict[str, Work] = {}  #: By key. See `tessel.script.files.reruns`.
        #: Copies of their outputs, and whether the program is running again.
        self.spares: dict[str, tuple[str, bool]] = {}
        self._saved = 0
        self.is_idle = True  #: It has changed no file, as when it refuses to resume.
        self.stashes: list[str] = []
        self.leases: list[str] = []
        self._unsynced: deque[bytes] = deque()
        self._syncing = threading.RLock()
        self.littered: set[str] = set()
        self.is_sealed = self._died = False
        self.ended_ns: float = math.inf  # 0 if nobody saw when the run ended.
        self._log: int | None = None
        self._is_in_line = False  # The file may end in half a line.
        self._watcher: subprocess.Popen[bytes] | None = None
        self.turns: dict[str, int] = {}  #: In that order: the last call to update each path.
        self.on_sync: Callable[[bytes], None] = lambda lines: None
        self.tag = ".tessel-" + xxhash.xxh3_64_hexdigest(os.fsencode(written_as or file))

    @classmethod
    def parse(cls, file: str, lines: bytes, written_as: str = "") -> Self:
        journal = cls(file, written_as)
        for line in lines.split(b"\n"):
            with suppress(ValueError):  # A power cut leaves half lines, and runs of zeros.
                journal._apply(*json.loads(line.rpartition(b"\0")[2].decode()))
        return journal

    @classmethod
    def read(cls, file: str, written_as: str = "") -> Self:
        """Open an earlier run's journal, to finish it."""
        with open(file, "rb") as log:
            written_ns = os.fstat(log.fileno()).st_mtime_ns
            journal = cls.parse(file, log.read(), written_as)
        journal.ended_ns = written_ns if journal._died else 0
        journal._log = os.open(file, os.O_WRONLY | os.O_APPEND)
        journal._is_in_line = True
        return journal

    def record(self, *event: Any) -> None:
        if self._log is None:
            self._start()
        assert self._log is not None
        line = json.dumps(event).encode() + b"\n"
        rest = b"\n" * self._is_in_line + line
        while rest := rest[os.write(self._log, rest) :]:  # The disk is nearly full.
            self._is_in_line = True
        self._is_in_line = False
        if event[0] not in _DISPENSABLE:
            self._unsynced.append(line)
        self._apply(*event)

    def sync(self) -> None:
        """Make the lines that recovery cannot do without survive the loss of this machine."""
        with self._syncing:
            if self._log is not None and self._unsynced:
                lines = [self._unsynced.popleft() for _ in range(len(self._unsynced))]
                os.fdatasync(self._log)
                self.on_sync(b"".join(lines))

    def insist(self, *event: Any) -> None:
        """Sync a line that has been recorded, though its kind needs no sync."""
        self._unsynced.append(json.dumps(event).encode() + b"\n")
        self.sync()

    def flush(self) -> None:
        """Make every line survive a power cut, without telling the ledger."""
        assert self._log is not None
        os.fdatasync(self._log)

    @property
    def is_open(self) -> bool:
        return self._log is not None

    def expect_change(self, folders: Iterable[str]) -> None:
        for folder in set(folders) - self.changing:
            self.record("changing", folder)

    def note_state(self, path: str, content: str | None = None) -> None:
        """Record what is at `path`, or what is at `content` and about to be moved there."""
        self.record("state", path, state_of(content or path))
        if content:
            self.note_reached(self.turns.get(path, 0))

    def note_reached(self, turn: int) -> None:
        """A change with this place among the updates is about to be on disk."""
        if turn > self.reached:
            self.record("reached", turn)

    def litter(self, path: str) -> None:
        """Have `path` removed when the run ends, however it does."""
        if path not in self.littered:
            self.record("litter", path)

    def add_uses(self, path: str, uses: Iterable[Use]) -> None:
        if (new := set(uses) - self.uses.get(path, set())) or path not in self.uses:
            self.record("uses", path, sorted(new))

    def has_original(self, path: str) -> bool:
        """Whether the original of `path` is kept, alone or in that of a folder above it."""
        around = path, *folders_above(path)
        return not (self.originals.keys().isdisjoint(around) and self.created.isdisjoint(around))

    def save(self, item: str, path: str) -> None:
        """Keep for good, on its own file system, a file that was once at `path`."""
        host, tag, _ = item.partition("/.tessel-")
        top = os.path.dirname(os.path.dirname(host))
        is_home = not tag or os.path.dirname(host) == f"{top}/originals"
        home = os.path.normpath(f"{self.file}/../../..")
        folder = f"{home}/rolled-back" if is_home else f"{host}/.tessel-rolled-back"
        saved = save(item, path, folder := f"{folder}/{self.tag[-8:]}")
        self._saved += 1
        if self._saved <= _MAX_NOTICES:
            print(f"tessel: an earlier content of {path} is now in {saved}", file=sys.stderr)
        elif self._saved == _MAX_NOTICES + 1:
            print(f"tessel: there are more in {folder}", file=sys.stderr)

    def shared(self) -> set[str]:
        """Return the files that other jobs may be adding to as well."""
        return {*self.ends, *self.databases, *self.traces}

    def needed(self) -> bool:
        """Whether a resumed run would have any use for this journal."""
        tables = self.originals, self.created, self.made, self.applied, self.ends, self.works
        return any(tables)

    def end_with_process(self) -> None:
        """Leave it to the watching shell to note the files' states, as after a kill."""
        if self._watcher and self._watcher.stdin:
            os.dup(self._watcher.stdin.fileno())  # Only the exit closes this one.
            self._watcher.stdin.close()
            self._watcher.returncode = 0  # It outlives this process, and is not waited for.
            self._watcher, self.ended_ns = None, 0

    def _close(self) -> None:
        assert self._log is not None
        os.close(self._log)
        self._log = None
        if self._watcher:
            self._watcher.communicate(b"\n")

    def _start(self) -> None:
        self._log = open_in_home(self.file, os.O_WRONLY | os.O_APPEND)
        if not lock_if_supported(self._log, fcntl.LOCK_EX):  # It shows that this run is alive.
            os.unlink(self.file)
            raise no_locks(os.path.dirname(self.file), "TESSEL_HOME")
        self.record("format", _FORMAT)
        self.record("directory", self.directory, self.title)
        if self.place:
            self.record("place", self.place)
        self.record("run", self.run, self.variables)
        sync_path(os.path.dirname(self.file))
        code = f"import sys, {__package__}.sealing as sealing; sealing.seal_dead_run(sys.argv[1])"
        seal = [sys.executable, "-P", "-c", code, self.file]
        self._watcher = subprocess.Popen(
            ["/bin/sh", "-c", _WATCH, self.file, *seal],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            cwd="/",
            start_new_session=True,
        )

    def _apply(self, kind: str, path: Any = "", detail: Any = "") -> None:
        self.is_idle &= kind in _IDLE
        match kind:
            case "format" if path != _FORMAT:
                raise RuntimeError(f"{self.file} has format {path}; this Tessel reads {_FORMAT}")
            case "aside":
                self.aside[path] = detail
            case "settled":
                self.aside.pop(path, None)
                self.awaits.pop(path, None)
            case "original":
                self.originals[path] = detail
                self.created.discard(path)
            case "created":
                self.created.add(path)
            case "database":
                self.databases.add(path)
            case "linked":
                self.linked.add(path)
            case "returned":
                self.originals.pop(path, None)
            case "released":
                for table in self.originals, self.uses, self.states, self.held:
                    table.pop(path, None)
                self.changing.discard(path)
                self.created.discard(path)
            case "directory":
                self.directory, self.title = path, detail
            case "run":
                self.run, self.variables = path, detail
            case "owners":
                self.owners = path
            case "finished":
                self.has_finished, self.has_own_progress, self.applied = True, False, {}
            case "left":
                self.leftovers[path] = Leftover(path, detail[0], detail[1], self.save, self.written)
            case "back":
                self.leftovers.pop(path, None)
            case "written":
                self.written.add(path)
            case "uses":
                self.uses.setdefault(path, set()).update(Use(*use) for use in detail)
            case "end":
                self.ends[path] = End(*detail)
                self.rotations.pop(path, None)
            case "rotated":
                self.rotations.setdefault(path, ([], detail[1]))[0].extend(detail[0])
            case "unrotated":
                self.rotations.pop(path, None)
            case "no-end":
                for ended in self.ends, self.append_uses, self.spans, self.marked:
                    ended.pop(path, None)
            case "append-uses":
                self.append_uses.setdefault(path, set()).update(Use(*use) for use in detail)
            case "tail":
                self.tails[path] = Tail(*detail)
            case "tail-back":
                self.tails.pop(path, None)
                self.uncut.pop(path, None)
            case "uncut":
                self.uncut[path] = self.found[path] = detail
            case "own-progress":
                self.has_own_progress = detail is not False
            case "span":
                self.spans.setdefault(path, []).append(Span(detail[0], End(*detail[1])))
            case "marked":
                self.marked[path] = detail
            case "last-marked":
                self.marked[path] = self.last_marked[path] = detail
            case "apart":
                self.apart.add(path)
            case "size":
                self.sizes[path] = detail
            case "work":
                self.works[path] = Work.decoded(detail)
            case "spare":
                self.spares[path] = detail[0], detail[1]
            case "no-spare":
                self.spares.pop(path, None)
            case "applied":
                self.applied.setdefault(path, set()).add(detail)
            case "ticket":
                self.tickets[path] = detail
            case "placing":
                self.placing[path] = detail
            case "placed":
                self.placing.pop(path, None)
            case "awaited":
                self.awaited.setdefault(path, set()).add(detail)
            case "files":
                self.files[path] = detail
            case "traces":
                self.traces[path] = {name: Trace(*trace) for name, trace in detail.items()}
            case "held":
                self.held.setdefault(path, set()).update(detail)
            case "overtaken":
                self.overtaken.add(path)
            case "awaits":
                self.awaits[path] = detail
            case "reached":
                self.reached = path
            case "behind":
                self.behind = path
            case "unmade":
                self.made.discard(path)
            case "made":
                self.made.add(path)
            case "state":
                self.states[path] = [*self.states.get(path, [])[-1:], detail]
                self.changing.discard(path)
            case "changing":
                self.changing.add(path)
            case "restoring":
                self.restoring.add(path)
            case "lease":
                self.leases.append(path)
                self.littered.add(path)
            case "touched":
                self.touched.add(path)
            case "changed":
                self.changed.add(path)
            case "stash":
                self.stashes.append(path)
            case "litter":
                self.littered.add(path)
            case "died":
                self._died = True
            case "sealed":
                self.is_sealed = True
