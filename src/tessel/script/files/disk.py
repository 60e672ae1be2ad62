"""Every change that Tessel makes to the user's files.

A version is built under a temporary name beside its path and renamed into place, so it appears
whole or not at all. That happens only while the run holds its leases, so a run that was paused
cannot overwrite its successor's files.
"""

import os
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cached_property, partial
from os import access, lstat  # By name, because the ones in `os` get wrapped.
from stat import S_IMODE, S_ISDIR, S_ISREG
from typing import NamedTuple

from tessel.script.files.dates import set_times, times_in
from tessel.script.files.homes import home_of, locked, remove_if_unused
from tessel.script.files.journal import Journal
from tessel.script.files.leases import Leases
from tessel.script.files.merge import (
    changed_meanwhile,
    is_folder,
    merge,
    open_paths,
    outside_changes,
)
from tessel.script.files.names import parents
from tessel.script.files.receipts import Receipts
from tessel.script.files.recovery import Recovery, stop_earlier_runs
from tessel.script.files.stashes import (
    MAX_SEPARATE_SYNCS,
    exists,
    is_placeholder,
    sync_file_system,
    sync_tree,
)
from tessel.script.files.trail import Trail
from tessel.script.link import JobStopped, Link
from tessel.values import tree
from tessel.wire.durable import sync_path

# What first happened to the content that a path had when the run started.
_REPLACED, _READ_BY_SCRIPT, _READ_BY_TASK = range(3)


class Layer(NamedTuple):
    place: str  #: Under the path.
    content: tree.Tree
    span: range | None = None  #: The times for its files.


class Disk:
    """The user's file system, as one run of one job changes it."""

    def __init__(self, link: Link, name: str, *, may_resume: bool) -> None:
        """Undo what earlier runs did. That waits for the master, unless there can be none."""
        self._link = link
        self._home = home_of(name)
        self.umask = os.umask(0o077)
        os.umask(self.umask)
        self._started_ns = time.time_ns()
        #: Folders, and files with unusual permissions, that an earlier run published. This run's
        #: calls must not know of them, or they would differ from that run's and be run again.
        self.made_earlier: set[str] = set()
        #: Folders made for outputs by a run that died unseen. The user may have added to them.
        self.parents_made_earlier: set[str] = set()
        self._first_use: dict[int, int] = {}  # By the hash of a path.
        self._looks: set[int] = set()
        self._opened = set(map(hash, open_paths()))  # Files that the script may be writing to.
        #: Told of a task's write to such a file, which must be there before the script's next.
        self.on_open_file: Callable[[str], None] = lambda path: None
        self._unguarded: dict[str, tree.Signature] = {}  # As they were when they became pending.
        self._unsynced: set[str] = set()
        self._devices: dict[int, str] = {}
        self._receipts = Receipts(link)
        self._trail = Trail(link, self._receipts.directory)
        if may_resume or exists(self._home):
            try:
                self._recover()
            except RuntimeError as error:
                raise JobStopped(str(error)) from None

    @cached_property
    def journal(self) -> Journal:
        ready = self._link.ready()
        journal = Journal(f"{self._home}/{ready.job_id}.{ready.epoch:06}.log")
        journal.on_sync = partial(self._trail.extend, journal.file)
        return journal

    @cached_property
    def _leases(self) -> Leases:
        return Leases(self._link, self.journal)

    def saw_read(self, path: str, *, by_task: bool) -> None:
        if self._first_use.setdefault(key := hash(path), _READ_BY_SCRIPT) and by_task:
            self._first_use[key] = _READ_BY_TASK
        self._looks.update(map(hash, parents(path)))  # Replacing a folder replaces this too.

    def saw_look(self, path: str) -> None:
        """The script has asked about a path itself, or (with a final slash) listed a folder."""
        self._looks.update(map(hash, (path, *parents(path))))

    def saw_write(self, path: str) -> None:
        self._first_use.setdefault(hash(path), _REPLACED)

    def saw_opened_to_write(self, path: str) -> None:
        self._opened.add(hash(path))

    def saw_folder_made(self, path: str) -> None:
        self.made_earlier.discard(path)
        self.parents_made_earlier.discard(path)

    def saw_change(self, path: str) -> None:
        """The script, or a library or program that it calls, may change what is at or in `path`."""
        if "journal" not in self.__dict__:
            return
        made = [folder for folder in parents(path) if folder in self.journal.made]
        if made := [folder for folder in made if folder in self.journal.states]:
            self.journal.expect_change(made)
            self.journal.sync()
        if not (originals := self.journal.originals):
            return
        affected = originals.keys() & {path, *parents(path)}
        if len(self.journal.touched) < len(originals) and is_folder(path or "/"):
            affected.update(each for each in list(originals) if each.startswith(path + "/"))
        for each in affected - self.journal.touched:
            self.journal.record("touched", each)

    def is_task_input(self, path: str) -> bool:
        return self._use(path) == _READ_BY_TASK

    def keep_from_script(self, path: str, *, leaving: bool) -> None:
        """Keep a file that tasks have read, and that running the script again would not remake."""
        if not self.is_task_input(path) or self._is_kept(path):
            return
        if any(0 < item[4] < self._started_ns for item in tree.signature(path)):
            with self.publishing():
                self._keep([path], leaving=leaving)
        self._first_use[hash(path)] = _REPLACED

    def guard(self, path: str, *, is_linked: bool) -> bool:
        """See that nothing can read the old content of `path`. Return False if that cannot be."""
        status = lstat(path)
        if hash(path) in self._opened and path in open_paths(to_write=True):
            self._unguarded[path] = tree.signature(path)
            self.on_open_file(path)
            return False
        if S_ISDIR(status.st_mode):
            movable = not is_linked and not any(
                f"{busy}/".startswith(path + "/") for busy in {self._home, *open_paths()}
            )
        else:
            movable = status.st_nlink == 1
        if movable:
            with self._leases.held(ask=False):
                if self.journal.set_aside(path):
                    return True
        self._unguarded[path] = tree.signature(path)
        return False

    def unguard(self, path: str) -> None:
        self._unguarded.pop(path, None)
        if self.old_content(path) != path:
            with locked(self._home):
                self.journal.put_back(path)

    def old_content(self, path: str) -> str:
        """Return where the content is that `path` had before it became pending."""
        return self.journal.aside.get(path, path) if "journal" in self.__dict__ else path

    def unusual_permissions(self, path: str) -> int:
        """Return the permissions of a file that has not got those of a new one, or else 0."""
        mode = lstat(path).st_mode if exists(path) else 0
        return S_IMODE(mode) if S_ISREG(mode) and S_IMODE(mode) != 0o666 & ~self.umask else 0

    @contextmanager
    def publishing(self, paths: Sequence[str] = ()) -> Iterator[None]:
        """Hold the right to change files, and keep the originals among `paths`."""
        with self._leases.held(ask=True):
            originals = self.journal.originals
            self._keep([path for path in paths if not self._is_kept(path) and self._was_seen(path)])
            above = {
                folder for path in paths for folder in parents(path) if self._has_state(folder)
            }
            # These change in several steps, so the run may die before their new state is noted.
            for path in {*above, *(self._unguarded.keys() & paths)} - self.journal.touched:
                self.journal.record("touched", path)
            self.journal.expect_change(above)
            for folder in {os.path.dirname(path) for path in paths}:
                self.journal.temporary(folder)
            self.journal.sync()
            yield
            for folder in above:
                self.journal.note_state(folder)
            if replaced := [*above, *(path for path in paths if path in originals)]:
                self.journal.sync()
                for folder in {os.path.dirname(path) for path in replaced}:
                    sync_path(folder)
                if replaced := [path for path in replaced if path in originals]:
                    self._receipts.update(replaced)

    def publish(self, path: str, layers: list[Layer], guarded: bool) -> None:
        """Put the first tree at `path`, with the others at their places under it."""
        journal, folder = self.journal, path.rpartition("/")[0]
        old = journal.aside.get(path, path)
        if guarded and (not is_placeholder(path) if old != path else exists(path)):
            raise changed_meanwhile(path)
        if not layers[0].content.items and len(layers) == 1 and not exists(path):
            return
        self._make_folders(folder)
        staged = journal.temporary(folder if access(folder or "/", os.W_OK) else self._home)
        try:
            _build(staged, layers, old)
            self._replace(path, staged, old, guarded, layers)
        finally:
            tree.remove(staged)
        self._remember_to_sync(path, layers)

    def flush(self) -> None:
        """Make what was published durable."""
        if len(self._unsynced) > MAX_SEPARATE_SYNCS:
            for folder in self._devices.values():
                sync_file_system(folder)
            return
        for path in self._unsynced:
            if exists(path) and not os.path.islink(path) and access(path, os.R_OK):
                sync_path(path)

    def close(self, finished: bool) -> None:
        if "journal" not in self.__dict__:
            return
        journal = self.journal
        with locked(self._home):
            journal.seal()
            journal.close(delete=finished or not journal.needed())
            remove_if_unused(self._home)

    def _recover(self) -> None:
        """This comes before the script's next line, since compiled code may read files unseen."""
        job, runs = self._link.ready().job_id, self._trail.earlier()
        if not (runs or self._receipts.exist() or exists(self._home)):
            return
        stop_earlier_runs(runs)
        recovery = Recovery(self.journal, self._trail, self.made_earlier, self.parents_made_earlier)
        with locked(self._home):
            self._link.fence()
            recovery.from_home(job)
        if runs or self._receipts.exist():
            with self.publishing(), recovery.from_elsewhere(self._receipts.directory):
                originals = self._receipts.overwritten(recovery.settled, recovery.ours)
                for path, original in originals.items():
                    self.publish(path, [Layer("", original)], guarded=False)
                self.flush()
                self._receipts.clear()
            self._first_use.clear()

    def _use(self, path: str) -> int:
        """Return how the content at `path` was first used, alone or as part of a folder."""
        uses = (self._first_use.get(hash(each)) for each in (path, *parents(path)))
        return next((use for use in uses if use is not None), _REPLACED)

    def _is_kept(self, path: str) -> bool:
        """Whether the original of `path` is kept, alone or in that of a folder above it."""
        return not self.journal.originals.keys().isdisjoint((path, *parents(path)))

    def _has_state(self, path: str) -> bool:
        """Whether a later run must recognise what this one leaves at `path`."""
        return path in self.journal.originals or path in self.journal.states

    def _was_seen(self, path: str) -> bool:
        """Whether the run would go differently if it found the new content of `path` at once."""
        if self._use(path):
            return True
        if hash(path) in self._first_use:
            return False
        listed = hash(os.path.dirname(path) + "/") in self._looks
        return hash(path) in self._looks or (listed and not exists(self.old_content(path)))

    def _keep(self, paths: list[str], *, leaving: bool = False) -> None:
        if paths:
            for path in paths:
                self.journal.keep(path, leaving=leaving)
            originals = {path: self.journal.originals[path] for path in paths}
            for stash in {os.path.dirname(item) for item in originals.values() if item}:
                sync_path(stash)
                sync_path(os.path.dirname(stash))
            self.journal.sync()
            self._receipts.add(originals)

    def _replace(
        self, path: str, staged: str, old: str, guarded: bool, layers: list[Layer]
    ) -> None:
        journal = self.journal
        telling = is_folder(staged) or self.unusual_permissions(staged)
        if telling and path not in journal.originals and not exists(old):
            journal.record("made", path)
        self._first_use[hash(path)] = _REPLACED
        self.saw_folder_made(path)
        if (
            any(map(self._has_state, parents(path)))
            or self._has_state(path)
            or path in journal.made
        ):
            # After a power cut, the next run must be able to tell this content from a user's edit.
            sync_tree(staged)
        if path in journal.originals or path in journal.made:
            journal.note_state(path, staged)
            journal.sync()
        if guarded and old == path and exists(staged):
            _create(staged, path)
        elif guarded:
            if old != path and (is_folder(staged) or not exists(staged)):
                os.unlink(path)
            if exists(staged):
                os.rename(staged, path)
        else:
            self._merge(path, staged, layers)
        if old != path:
            journal.record("settled", path)
            if journal.originals.get(path) != old:
                tree.remove(old)
        if self._has_state(path) and not guarded:
            journal.note_state(path)

    def _merge(self, path: str, staged: str, layers: list[Layer]) -> None:
        before = self._unguarded.get(path)
        spared = outside_changes(staged, path, before) if before else set()
        stamps = {path + name: stamp for name, stamp in layers[0].content.stamps.items()}
        stamps = stamps if len(layers) == 1 else {}
        # A file that no task wrote may be another name of one that they did.
        for file, stamp in stamps.items():
            if not stamp.rank and exists(file) and lstat(file).st_nlink > 1:
                os.chmod(file, S_IMODE(lstat(staged + file[len(path) :]).st_mode))
                spared.add(file)
        times = {name: s.st_mtime_ns for name, s in tree.walk(staged) if S_ISREG(s.st_mode)}
        replaced = {file for file, stamp in stamps.items() if stamp.is_replaced}
        merge(staged, path, spared, open_paths(to_write=True), replaced)
        for name, when in times.items():
            with suppress(PermissionError):  # Only a file's owner can set its time.
                if path + name not in spared and lstat(path + name).st_mtime_ns != when:
                    set_times(path, {name: when})
        self._unguarded.pop(path, None)

    def _make_folders(self, folder: str) -> None:
        """Create the folders that a task made for its output."""
        self.saw_folder_made(folder)
        if folder and not exists(folder):
            self._make_folders(folder.rpartition("/")[0])
            self.journal.record("made", folder)
            self.journal.sync()
            os.mkdir(folder)
            self._unsynced.add(os.path.dirname(folder))

    def _remember_to_sync(self, path: str, layers: list[Layer]) -> None:
        folder = os.path.dirname(path)
        self._devices[lstat(folder).st_dev] = folder
        if len(self._unsynced) <= MAX_SEPARATE_SYNCS:
            self._unsynced.add(folder)
            for place, layer, _ in layers:
                self._unsynced.update(path + place + name for name, _, _ in layer.items)


def _build(path: str, layers: list[Layer], old: str) -> None:
    for place, layer, span in layers:
        if place:
            tree.remove(path + place)
            if layer.items:
                os.makedirs(os.path.dirname(path + place), exist_ok=True)
        layer.extract(path + place, time_ns=span[-1] if span else None)
        if span and layer.stamps:
            set_times(path + place, times_in(layer, span, path + place, old + place))


def _create(staged: str, path: str) -> None:
    """Put something where nothing is. A later run that can reach no lease may have come first."""
    try:
        os.link(staged, path, follow_symlinks=False)
    except FileExistsError:
        raise changed_meanwhile(path) from None
    except OSError:  # It is a folder, or the file system has no links.
        os.rename(staged, path)
