"""What a run has done to the user's files, so that it can be undone.

While a task's write is pending, the old file is *set aside*: renamed into a stash on the same file
system, with a dangling link (the *placeholder*) left in its place, so that code which the script's
hooks cannot see fails instead of reading it. If the write is never published, the old file goes
back. If it is, the old file is deleted, unless the run had read it: then it is an *original*, kept
until the job finishes. A resumed run starts by restoring the originals, so that it finds its inputs
as the first run did, and no update is applied twice.

Each step is logged before it is taken. When a run ends, its journal is *sealed*: what was set aside
goes back, and the state of each overwritten path is noted, so that a later edit by the user is
recognised and respected. One made while the run was alive stops the next run, unless the script may
have made it: then it is rolled back, and saved. If the script is killed, a watching shell runs this
module to seal it. If that dies too, the job's next run does it, or any job that meets a
placeholder.

The log is not synced for each file set aside, so a power cut may lose lines. Nothing is lost with
them: a placeholder names its stash, an item there is named after its path, and unknown items are
never deleted. What is synced also goes to the ledger: see `tessel.script.files.trail`.
"""

import fcntl
import json
import math
import os
import shutil
import subprocess
import sys
import tempfile
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import cached_property
from os import access, lstat, readlink  # By name, because the ones in `os` get wrapped.
from stat import S_ISDIR, S_ISLNK
from typing import Any

import xxhash

from tessel.script.files.homes import home_of, locked, open_in_home, remove_if_unused
from tessel.script.files.merge import has_links, merge
from tessel.script.files.stashes import (
    FIXTURES,
    LATER,
    PLACEHOLDER,
    exists,
    is_placeholder,
    item_behind,
    item_name,
    leave_placeholder,
    link_or_copy,
    move_back,
    swap_for_placeholder,
    sync_tree,
)
from tessel.values import tree
from tessel.wire.durable import sync_path

_FORMAT = 1
_DISPENSABLE = ("format", "aside", "settled", "touched")  # Lines that need no sync.
# Waits for a line, or else for the script's death, whose time it stamps on the journal.
_WATCH = """trap '' HUP INT TERM
read line || { [ -e "$0" ] && echo '["died"]' >> "$0" && exec "$@"; }"""


def _state(path: str) -> str:
    """Return a digest that survives renames, and changes when the content does."""
    return xxhash.xxh3_64_hexdigest(ascii([item[:4] for item in tree.signature(path)]).encode())


class Journal:
    """One run's log, and what it adds up to. Use it under `locked`."""

    def __init__(self, file: str, written_as: str = "") -> None:
        self.file = file
        self.aside: dict[str, str] = {}  #: Path, and where its old content is.
        self.originals: dict[str, str] = {}  #: The same, with "" if there was nothing.
        self.made: set[str] = set()  #: Folders and files with unusual permissions that it created.
        #: Of those two kinds, as this job left them: the last two, as a rename may have been lost.
        self.states: dict[str, list[str]] = {}
        self.touched: set[str] = set()  #: Originals' paths that the script itself may have changed.
        #: Those that changed while the run was alive, but not by its publishing.
        self._changed: set[str] = set()
        #: Folders that the run may have changed since their states.
        self.changing: set[str] = set()
        self.restoring: set[str] = set()  #: Paths of earlier runs that this one began to undo.
        self._linked: set[str] = set()  # Originals' paths that had other names too.
        self.stashes: list[str] = []
        self.leases: list[str] = []
        self._unsynced: deque[bytes] = deque()
        self._syncing = threading.RLock()
        self._litter: set[str] = set()
        self._sealed = self._died = False
        self._ended_ns: float = math.inf  # 0 if nobody saw when the run ended.
        self._hosts: dict[str, list[str]] = {}  # By folder: where its files' stash may go.
        self._log: int | None = None
        self._watcher: subprocess.Popen[bytes] | None = None
        self.on_stash: Callable[[str], None] = lambda stash: None  #: Before its first use.
        self.on_sync: Callable[[bytes], None] = lambda lines: None
        self.tag = ".tessel-" + xxhash.xxh3_64_hexdigest(os.fsencode(written_as or file))

    @classmethod
    def parse(cls, file: str, lines: bytes, written_as: str = "") -> "Journal":
        journal = cls(file, written_as)
        for line in lines.split(b"\n"):
            with suppress(ValueError):  # A power cut leaves half lines, and runs of zeros.
                journal._apply(*json.loads(line.rpartition(b"\0")[2].decode()))
        return journal

    @classmethod
    def read(cls, file: str, written_as: str = "") -> "Journal":
        """Open an earlier run's journal, to finish it."""
        with open(file, "rb") as log:
            written_ns = os.fstat(log.fileno()).st_mtime_ns
            journal = cls.parse(file, log.read(), written_as)
        journal._ended_ns = written_ns if journal._died else 0
        journal._log = os.open(file, os.O_WRONLY | os.O_APPEND)
        os.write(journal._log, b"\n")
        return journal

    def record(self, *event: Any) -> None:
        if self._log is None:
            self._start()
        assert self._log is not None
        os.write(self._log, line := json.dumps(event).encode() + b"\n")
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

    def expect_change(self, folders: Iterable[str]) -> None:
        for folder in set(folders) - self.changing:
            self.record("changing", folder)

    def note_state(self, path: str, content: str | None = None) -> None:
        """Record what is at `path`, or what is at `content` and about to be moved there."""
        self.record("state", path, _state(content or path))

    def temporary(self, folder: str) -> str:
        """Return a free path in `folder`, which is removed if the run dies."""
        self.litter(path := f"{folder}/{self.tag}.new")
        return path

    def litter(self, path: str) -> None:
        """Have `path` removed when the run ends, however it does."""
        if path not in self._litter:
            self.record("litter", path)

    def set_aside(self, path: str) -> bool:
        """Replace what is at `path` by a placeholder. Return False if it cannot be moved."""
        for item in self._places(path):
            self.record("aside", path, item)
            if swap_for_placeholder(path, item):
                return True
            # For a moment nothing will be at the path, and only that line can say why.
            self._unsynced.append(json.dumps(["aside", path, item]).encode() + b"\n")
            self.sync()
            try:
                tree.move(path, item)
            except OSError:
                self.record("settled", path)
                continue
            try:
                leave_placeholder(os.path.dirname(item), path)
            except OSError:
                self.put_back(path)
                return False
            return True
        return False

    def put_back(self, path: str) -> None:
        item = self.aside[path]
        if exists(item):
            if is_placeholder(path) or not exists(path):
                move_back(item, path)
                if self.originals.get(path) == item:
                    self.record("returned", path)
            elif self.originals.get(path) != item:
                tree.remove(item)  # Another program has replaced it on purpose.
        self.record("settled", path)

    def keep(self, path: str, *, leaving: bool = False) -> None:
        """Keep the original at `path`, which is about to be changed, or to be removed."""
        item = self.aside.get(path, "")
        if not item and exists(path):
            item = next(self._places(path))
            if not leaving and has_links(path):
                self.record("linked", path)
            _copy(path, item, link_or_copy if leaving else shutil.copy2)
            sync_tree(item)
        self.record("original", path, item)

    def seal(self, *, taking_over: bool = False) -> None:
        """Undo what was left half done, and note what the script itself went on to change."""
        if self._log is None or self._sealed or not exists(self.file):
            return
        # Once its lease is gone, so is its litter, and the scratch folder may be a later run's.
        for path in self._litter if taking_over or all(map(exists, self.leases[:1])) else ():
            tree.remove(path)
        known = {*self.originals, *self.made}
        tops = (path for path in known if known.isdisjoint(_folders_above(path)))
        links = {t + name for t in tops for name, s in tree.walk(t) if S_ISLNK(s.st_mode)}
        for path in links - self.aside.keys():
            if is_placeholder(path) and f"/{self.tag}/" in readlink(path):  # Its line was lost.
                self.record("aside", path, item_behind(path))
        unedited = [
            path
            for path in {*self.originals, *self.made}
            if self._ended_ns and all(item[4] <= self._ended_ns for item in tree.signature(path))
        ]
        for path in reversed(list(self.aside)):
            self.put_back(path)
        for path in unedited:
            if not self._is_accounted_for(path):
                self.record("changed", path)
                if path in self.originals and path not in self.touched:
                    continue
            self.note_state(path)
        if self._ended_ns:
            self.record("sealed")
        os.fdatasync(self._log)

    def _is_accounted_for(self, path: str) -> bool:
        known = self.states.get(path, [])
        if path in self.originals:
            known = [*known, _state(self.originals[path])]
        return not known or not exists(path) or _state(path) in known

    def needed(self) -> bool:
        """Whether a resumed run would have any use for this journal."""
        return bool(self.originals or self.made)

    @cached_property
    def unchanged(self) -> set[str]:
        """The paths that were found as the run left them, or that it was cut off while changing."""
        same = {path for path in self.states if _state(path) in self.states[path]}
        self._changed |= self.changing - same
        same |= self.changing
        # A file kept before its folder was is still changed in that folder's original.
        folders = same & self.originals.keys()
        return same | {p for p in self.originals if not folders.isdisjoint(_folders_above(p))}

    def moved(self, old: str, new: str) -> "Journal":
        """Return what the run made, for a directory that has been moved or copied since."""
        moved = Journal(self.file)
        moved._sealed = self._sealed
        for path in self.made - self.originals.keys():
            place = new + path.removeprefix(old) if path.startswith(old) else path
            moved.made.add(place)
            if path in self.states:
                moved.states[place] = self.states[path]
        return moved

    def refuse_unexplained(self) -> None:
        """Raise if an original's path holds what may be the job's work, or may be the user's."""
        same = self.unchanged
        for path, item in self.originals.items():
            is_clear = path in same or (self._sealed and path not in self._changed - self.touched)
            if is_clear or not (exists(item) and exists(path)) or _state(path) == _state(item):
                continue
            what = "was alive when another program changed"
            what = what if self._sealed else "was cut off while changing"
            raise RuntimeError(
                f"an earlier run of this job {what} {path}. To resume, move its original back "
                f"from {item}, or delete that to keep what is there"
            )

    def restore(self) -> None:
        """Put the originals back, where nobody else has changed their paths."""
        same = self.unchanged
        for path, item in reversed(self.originals.items()):
            if (path in same or not exists(path)) and (not item or exists(item)):
                in_place = path in self._linked and exists(path)
                if path in self._changed and exists(path):
                    self._save(path, _copy if in_place else shutil.move)
                if in_place:
                    _restore_in_place(item, path)
                    continue
                tree.remove(path)
                if item:
                    os.makedirs(os.path.dirname(path), exist_ok=True)
                    shutil.move(item, path)
        for path in sorted(self.made & same & self._changed - self.originals.keys()):
            if exists(path):
                self._save(path, shutil.move)

    def unverified(self) -> set[str]:
        """Return the folders that it made, if it died before their states could be noted."""
        return set() if self._sealed else set(filter(exists, self.made - self.states.keys()))

    def _save(self, path: str, transfer: Callable[[str, str], object]) -> None:
        """Put away what the script may have changed, and the user too."""
        folder = os.path.normpath(f"{self.file}/../../../rolled-back")
        os.makedirs(folder, 0o700, exist_ok=True)
        saved = f"{tempfile.mkdtemp(dir=folder)}/{os.path.basename(path)}"
        transfer(path, saved)
        sync_tree(saved)
        print(f"tessel: what the last run left in {path} is now in {saved}", file=sys.stderr)

    def close(self, *, delete: bool) -> None:
        if self._log is None:
            return
        if delete:
            for item in filter(None, self.originals.values()):
                tree.remove(item)
            for stash in self.stashes:
                with suppress(OSError):
                    for name in set(os.listdir(stash)) - FIXTURES:
                        status = lstat(f"{stash}/{name}")
                        if not S_ISDIR(status.st_mode) and status.st_nlink > 1:
                            os.unlink(f"{stash}/{name}")  # It never left its path.
                    if set(os.listdir(stash)) <= FIXTURES:
                        tree.remove(stash)
            tree.remove(self.file)
        os.close(self._log)
        self._log = None
        if self._watcher:
            self._watcher.communicate(b"\n")

    def _start(self) -> None:
        self._log = open_in_home(self.file, os.O_WRONLY | os.O_APPEND)
        fcntl.flock(self._log, fcntl.LOCK_EX)  # Shows other jobs that this run is alive.
        self.record("format", _FORMAT)
        sync_path(os.path.dirname(self.file))
        code = f"import sys, {__name__} as journal; journal.seal_dead_run(sys.argv[1])"
        seal = [sys.executable, "-P", "-c", code, self.file]
        self._watcher = subprocess.Popen(
            ["/bin/sh", "-c", _WATCH, self.file, *seal],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            cwd="/",
            start_new_session=True,
        )

    def _places(self, path: str) -> Iterator[str]:
        """Yield free paths in stashes, first those that `path` can be renamed to.

        A stash on another file system than the journal goes as far up as it can, out of the way of
        the folders that the script lists, packs and removes.
        """
        parent = os.path.dirname(path)
        if (hosts := self._hosts.get(parent)) is None:
            home, device = os.path.dirname(self.file), lstat(path).st_dev
            above = [f for f in _folders_above(path) if lstat(f).st_dev == device]
            above = [folder for folder in above if access(folder, os.W_OK)]
            hosts = [home, *above] if lstat(home).st_dev == device else [*above, home]
            self._hosts = {parent: hosts}
        for host in hosts:
            if (stash := f"{host}/{self.tag}") not in self.stashes:
                self.record("stash", stash)
                if host != os.path.dirname(self.file):
                    self.sync()
                os.mkdir(stash, 0o700)
                with suppress(OSError):  # With no links, there will be no placeholders either.
                    os.symlink(self.file, f"{stash}/journal")
                    os.symlink(stash + PLACEHOLDER, f"{stash}/placeholder")
                self.on_stash(stash)
            yield f"{stash}/{item_name(path)}{LATER * (path in self.originals)}"

    def _apply(self, kind: str, path: Any = "", detail: str = "") -> None:
        match kind:
            case "format" if path != _FORMAT:
                raise RuntimeError(f"{self.file} has format {path}; this Tessel reads {_FORMAT}")
            case "aside":
                self.aside[path] = detail
            case "settled":
                self.aside.pop(path, None)
            case "original":
                self.originals[path] = detail
            case "linked":
                self._linked.add(path)
            case "returned":
                self.originals.pop(path, None)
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
                self._litter.add(path)
            case "touched":
                self.touched.add(path)
            case "changed":
                self._changed.add(path)
            case "stash":
                self.stashes.append(path)
            case "litter":
                self._litter.add(path)
            case "died":
                self._died = True
            case "sealed":
                self._sealed = True


def _copy(source: str, target: str, copy: Any = shutil.copy2) -> None:
    tree.remove(target)
    if os.path.isdir(source):
        shutil.copytree(source, target, symlinks=True, copy_function=copy)
    else:
        copy(source, target, follow_symlinks=False)


def _restore_in_place(item: str, path: str) -> None:
    """Reach the files' other names too. The original stays whole until that is done."""
    _copy(item, spare := item + ".spare")
    merge(spare, path, set(), set(), set())
    sync_tree(path)
    tree.remove(spare)
    os.rename(item, spare)
    sync_path(os.path.dirname(item))
    tree.remove(spare)


def _folders_above(path: str) -> list[str]:
    parts = path.split("/")
    return ["/".join(parts[:count]) for count in range(2, len(parts))]


def forget(name: str, job_id: str) -> None:
    """Delete the originals that were kept for a job which can no longer be resumed."""
    if exists(home := home_of(name)):
        with locked(home):
            for file in os.listdir(home):
                if file.startswith(job_id) and file.endswith(".log"):
                    journal = Journal.read(f"{home}/{file}")
                    journal.seal()
                    journal.close(delete=True)
            remove_if_unused(home)


def seal_dead_run(file: str, *, taking_over: bool = False) -> None:
    if exists(file):
        with locked(os.path.dirname(file)), suppress(FileNotFoundError):
            journal = Journal.read(file)
            journal.seal(taking_over=taking_over)
            journal.close(delete=not journal.needed())


def put_back_if_abandoned(placeholder: str) -> None:
    """Undo what another run set aside, if that run has died unseen."""
    with suppress(OSError):
        item = item_behind(placeholder)
        file = readlink(f"{os.path.dirname(item)}/journal")
        with suppress(FileNotFoundError), open(file, "rb+") as log:
            fcntl.flock(log, fcntl.LOCK_EX | fcntl.LOCK_NB)
        seal_dead_run(file)
        if is_placeholder(placeholder) and exists(item):
            move_back(item, placeholder)
