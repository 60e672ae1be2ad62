"""Every change that Tessel makes to the user's files.

A version is built under a temporary name beside its path and renamed into place, so it appears
whole or not at all. A folder that is there already stays in its place, and its files are updated:
see `tessel.script.files.updates`. That happens only while the run holds its leases, so a run that
was paused cannot overwrite its successor's files.
"""

import os
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from os import access, lstat, readlink  # By name, because the ones in `os` get wrapped.
from stat import S_IFREG, S_IMODE, S_IRWXU, S_ISDIR, S_ISREG, S_IWUSR

from tessel.script.files import rights
from tessel.script.files.followers import Followers
from tessel.script.files.homes import locked
from tessel.script.files.journal import Journal
from tessel.script.files.merge import (
    changed_meanwhile,
    is_folder,
    is_held,
    is_in_use,
    open_paths,
)
from tessel.script.files.names import parents
from tessel.script.files.originals import Originals
from tessel.script.files.placing import Layer, Unsynced, adopt, build, create, prepare_update
from tessel.script.files.programs import Programs
from tessel.script.files.stashes import (
    exists,
    is_placeholder,
    sync_tree,
    sync_trees,
)
from tessel.script.files.updates import Base
from tessel.script.files.usage import Usage
from tessel.script.files.uses import is_within
from tessel.values import tree
from tessel.wire.durable import sync_path


def _nearest(path: str) -> str:
    """Return the nearest folder above a path that is there."""
    return next(filter(exists, parents(path)), "/")


def _set_folder_mode(folder: str, mode: int, umask: int) -> None:
    os.chmod(folder, rights.mode_in(os.path.dirname(folder), mode, umask) | S_IRWXU)


class Disk:
    """The user's file system, as one run of one job changes it."""

    def __init__(self, originals: Originals) -> None:
        self.originals = originals
        self.lock = originals.lock
        self.moving_aside, self.is_kept = originals.moving_aside, originals.is_kept
        self.usage, self.loans = Usage(originals), originals.loans
        self.umask = os.umask(0o077)
        os.umask(self.umask)
        #: Folders, and files with unusual permissions, that an earlier run published. This run's
        #: calls must not know of them, or they would differ from that run's and be run again.
        self.made_earlier: set[str] = set()
        self.made_ahead: set[str] = set()  #: The same, for folders of paths that are only shown.
        #: Folders made for outputs by a run that died unseen. The user may have added to them.
        self.parents_made_earlier: set[str] = set()
        self.programs = Programs()
        self.followers = Followers(self.programs)
        #: Told of a task's write to what the script holds open, or its programs may read.
        self.on_open_file: Callable[[str], None] = lambda path: None
        self._bases: dict[str, Base] = {}  # Of pending paths that have or had something on disk.
        self._unguarded: set[str] = set()  # Those of them that stay in their places.
        self._unsynced = Unsynced()
        # Tasks' folders: the modes of those not yet on disk, and hashes of those made without one.
        self._folder_modes: dict[str, int] = {}
        self._made_plain: set[int] = set()
        self._protected: set[str] = set()  # Those to write-protect once their outputs are there.
        self._filled: set[int] = set()  # Hashes of the folders for which that time has passed.
        self._making = threading.Lock()
        self._prepared: dict[str, str] = {}  # Where paths' versions wait, with their states synced.
        #: Folders that earlier runs published, and the tickets of the tasks that they came from.
        self.awaited: dict[str, set[int]] = {}

    @property
    def journal(self) -> Journal:
        return self.originals.journal

    @property
    def has_leftovers(self) -> bool:
        return self.originals.replay is not None

    def has_stashes_in_sight(self) -> bool:
        stashes = self.journal.stashes if self.originals.has_journal else ()
        return any(os.path.dirname(stash) != self.originals.home for stash in stashes)

    def saw_folder_made(self, path: str) -> None:
        self.made_ahead.discard(path)
        self.made_earlier.discard(path)
        self.parents_made_earlier.discard(path)

    def expect_ahead(self, path: str) -> None:
        """A path is about to be published, and will stay pending."""
        for folder in parents(path):
            if exists(folder):
                break
            self.made_ahead.add(folder)

    def saw_published(self, path: str, *, leaves_folder: bool = False) -> None:
        """From now on, calls may know of a path and of the folders above it."""
        is_any = self.made_ahead or self.made_earlier or self.parents_made_earlier
        if is_any and (leaves_folder or exists(path)):
            for each in path, *parents(path):
                self.saw_folder_made(each)

    def may_give_back(self, path: str) -> bool:
        """Whether what an earlier run left may yet take the place of what is at a path."""
        return self.has_leftovers and self.is_kept(path)

    def reach(self, path: str, ticket: int) -> bool:
        """This run has come to a path's version. Return whether that was `awaited`."""
        with self.lock:
            tickets = self.awaited.get(path, set())
            if later := {each for each in tickets if each > ticket}:
                self.awaited[path] = later
            else:
                self.awaited.pop(path, None)
            return later != tickets

    def offer_old(self, path: str, version: int) -> None:
        """An earlier run may have published this very version, and freed it."""
        if self.originals.is_resumed:
            leftover = self.journal.leftovers.get(path)
            old = leftover.item if leftover else self.old_content(path)
            if not self.loans.has(old):
                self.loans.offer(old, version, is_guess=True)

    def guard(self, path: str, base: Base | None = None, *, is_linked: bool = False) -> bool:
        """A path becomes pending. Return whether its old content is now out of others' reach.

        `base` is what the call has read there. A folder stays in its place, and so does a file
        that is not just this run's to replace.
        """
        status = lstat(path)
        base = base or self._bases.get(path)
        is_open = self.has_open_file(path)
        if S_ISDIR(status.st_mode):
            is_movable = False
        else:
            is_movable = status.st_nlink == 1 and not is_linked and rights.can_pass_for(status)
            is_movable = is_movable and (not base or base.is_still("", path, status))
        if is_movable and not is_open and not is_held(path):
            with self.moving_aside(), self.loans.moving(path, partial(self.old_content, path)):
                if self.journal.set_aside(path):
                    if base:
                        self._bases[path] = base
                    return True
        self._bases[path] = base = base or Base.now(path)
        base.is_linked = is_linked
        self._unguarded.add(path)
        if is_open or self.programs.are_running():
            self.on_open_file(path)
        return False

    def has_open_file(self, path: str) -> bool:
        """Whether the script has a file at or under a path open for writing."""
        if path in self.followers.reached or is_folder(path):
            return any(is_within(each, path) for each in open_paths(to_write=True))
        return self.usage.is_open_to_write(path)

    def may_show_in_place(self, path: str) -> bool:
        """Whether it is a pending folder that can be updated while the script does other things."""
        is_plain = (base := self._bases.get(path)) and not base.is_linked and is_folder(path)
        return bool(is_plain) and not (self.loans.has(path) or is_in_use(path, self.originals.home))

    def written_in(self, path: str) -> list[tuple[str, int, int]]:
        """Return the name, size and time of each file that tasks wrote, at a path just `put`."""
        base = self._bases.get(path) or Base.now(path)
        items = (item for name, item in base.items.items() if name not in base.digests)
        return [(name, size, when) for name, mode, size, when, _, _ in items if S_ISREG(mode)]

    def release(self, path: str) -> Base | None:
        """A path is no longer pending. Return its base."""
        self._unguarded.discard(path)
        return self._bases.pop(path, None)

    def unguard(self, path: str) -> Base | None:
        """The same, for one that has not been published."""
        self._end_filling(path.rpartition("/")[0])
        if (old := self.old_content(path)) != path:
            with self.lock, locked(self.originals.home), self.loans.moving(old, lambda: path):
                self.journal.put_back(path)
        return self.release(path)

    def old_content(self, path: str) -> str:
        """Return where the content is that `path` had before it became pending."""
        return self.journal.aside.get(path, path) if self.originals.has_journal else path

    def unusual_permissions(self, path: str) -> int:
        """Return the permissions of a file that has not got those of a new one, or else 0."""
        mode = lstat(path).st_mode if exists(path) else 0
        if not S_ISREG(mode) or S_IMODE(mode) == 0o666 & ~self.umask:
            return 0
        usual = 0o666 & rights.usual_mode(rights.default_list(os.path.dirname(path)), self.umask)
        return S_IMODE(mode) if S_IMODE(mode) != usual else 0

    @contextmanager
    def publishing(self, paths: Sequence[str] = (), *, has_asked: bool = False) -> Iterator[None]:
        """Hold the right to change files, and keep the originals among `paths`."""
        with self.originals.changing(has_asked=has_asked):
            originals = self.journal.originals
            for path in paths if self.originals.replay else ():
                self.originals.before_write(path)
            self.originals.keep(
                [path for path in paths if not self.is_kept(path) and self._was_seen(path)]
            )
            one_a_folder = {path.rpartition("/")[0]: path for path in paths}.values()
            above = {
                folder
                for path in one_a_folder
                for folder in parents(path)
                if self._has_state(folder)
            } - self.journal.created
            # These change in several steps, so the run may die before their new state is noted.
            for path in {*above, *(self._unguarded.intersection(paths))} - self.journal.touched:
                self.journal.record("touched", path)
            self.journal.expect_change(above)
            for path in one_a_folder:
                self.journal.temporary(os.path.dirname(path))
            self.journal.sync()
            yield
            for folder in above:
                self.journal.note_state(folder)
            if replaced := [*above, *(path for path in paths if path in originals)]:
                self.journal.sync()
                for folder in {os.path.dirname(path) for path in replaced}:
                    sync_path(folder)
                if replaced := [path for path in replaced if path in originals]:
                    self.originals.receipts.update(replaced)

    def publish(self, path: str, layers: list[Layer], guarded: bool) -> None:
        self.put(path, layers, guarded)
        self.release(path)
        self.saw_published(path)

    @contextmanager
    def preparing(self, versions: dict[str, list[Layer]]) -> Iterator[None]:
        """These guarded paths are about to be `put`. Those that need syncs first share them."""
        journal, needy = self.journal, dict[str, str]()
        for path, layers in versions.items():
            if self._is_told_by_state(path, layers) and access(_nearest(path), os.W_OK):
                needy[path] = f"{os.path.dirname(path)}/{journal.tag}.new{len(needy)}"
        if len(needy) < 2:
            needy = {}
        try:
            for staged in needy.values():
                journal.litter(staged)
            journal.sync()
            for path, staged in needy.items():
                self.make_folders(path.rpartition("/")[0])
                self._stage(staged, path, versions[path], guarded=True)
            sync_trees(list(needy.values()))
            for path, staged in needy.items():
                self._note_if_made(path, staged)
                if path in journal.originals or path in journal.made:
                    journal.note_state(path, staged)
            journal.sync()
            self._prepared = needy.copy()
            yield
        finally:
            self._prepared = {}
            for staged in needy.values():
                tree.remove(staged)

    def put(self, path: str, layers: list[Layer], guarded: bool) -> None:
        """Put the first tree at `path`, with the others at their places under it."""
        old, first = self.journal.aside.get(path, path), layers[0]
        is_new = guarded and old == path
        is_plain = is_new and bool(first.content.items) and not self._is_told_by_state(path, layers)
        has_list = bool(first.spare and rights.has_list(os.path.dirname(path)))
        if is_plain and first.spare and not has_list and adopt(first, path):
            self._note_replaced(path)
        elif guarded and (exists(path) if is_new else not self._is_as_set_aside(path, old)):
            raise changed_meanwhile(path)
        elif not first.content.items and len(layers) == 1 and not exists(path):
            self.originals.drop_remade(path)  # Or what an earlier run left there would come back.
            return
        else:
            self._build(path, layers, old, guarded=guarded, is_plain=is_plain)
        self.reach(path, first.ticket)
        self.originals.drop_remade(path)
        self._unsynced.add(path, layers)

    def _is_as_set_aside(self, path: str, old: str) -> bool:
        """A program may have written the file as it was moved, or another job may have taken it."""
        if not is_placeholder(path) or not readlink(path).startswith(os.path.dirname(old) + "/"):
            return False
        base = self._bases.get(path)
        return not base or (exists(old) and base.is_still("", old, lstat(old)))

    def _stage(self, staged: str, path: str, layers: list[Layer], *, guarded: bool) -> None:
        build(staged, layers, old := self.old_content(path))
        if (mode := self._folder_modes.pop(path, 0)) and guarded and is_folder(staged):
            os.chmod(staged, lstat(staged).st_mode & (S_IMODE(mode) | ~0o777))
        if guarded and exists(staged):
            if old != path and S_ISREG(lstat(old).st_mode) and S_ISREG(lstat(staged).st_mode):
                rights.take_from_file(staged, old, path, self.umask)
            elif rights.is_special(folder := os.path.dirname(path), staged):
                rights.take_from_folder(staged, folder, self.umask)

    def _build(
        self, path: str, layers: list[Layer], old: str, *, guarded: bool, is_plain: bool
    ) -> None:
        journal, folder = self.journal, path.rpartition("/")[0]
        if not (is_open := access(folder or "/", os.W_OK)):
            self.make_folders(folder)
            is_open = access(folder or "/", os.W_OK)
        staged = self._prepared.get(path) or journal.temporary(
            folder if is_open else self.originals.home
        )
        try:
            if path not in self._prepared:
                self._stage(staged, path, layers, guarded=guarded)
            if is_plain:  # Most outputs are plain new files, and cost few system calls.
                self._note_replaced(path)
                create(staged, path)
                return
            if is_told := bool(layers[0].ticket) and is_folder(staged):
                journal.record("placing", path, layers[0].ticket)
            self._replace(path, staged, old, guarded, layers)
        finally:
            tree.remove(staged)
        may_be_left = any(map(self._has_state, (path, *parents(path))))
        may_be_left = may_be_left or bool(self.originals.created_around(path))
        if layers[0].ticket and may_be_left and is_folder(path):
            journal.record("ticket", path, layers[0].ticket)
        if is_told:
            journal.record("placed", path)

    def expect_folders(self, folders: list[str]) -> None:
        """Record folders that are about to be made."""
        for folder in folders:
            if folder in self.journal.originals:
                self.journal.record("touched", folder)
            elif not self.is_kept(folder):
                self.journal.record("made", folder)
                self.originals.explain(folder)
        if folders:
            self.journal.sync()

    def make_folders(self, folder: str) -> None:
        """Create the folders that a task made for its output."""
        if folder and not exists(folder):
            self.make_folders(folder.rpartition("/")[0])
            self.expect_folders([folder])
            with self._making:
                self._make_folder(folder, mode := self._folder_modes.pop(folder, 0))
                if not mode:
                    self._made_plain.add(hash(folder))

    def set_folder_mode(self, folder: str, mode: int) -> None:
        """A task made its output's folder with this mode. The output may be on disk already."""
        with self._making:
            if not mode & S_IWUSR and hash(folder) not in self._filled:
                self._protected.add(folder)
            if hash(folder) in self._made_plain:
                self._made_plain.remove(hash(folder))
                with suppress(OSError):
                    _set_folder_mode(folder, mode, self.umask)
            elif not exists(folder):
                self._folder_modes[folder] = mode

    def protect_folder(self, folder: str) -> None:
        """Nothing is pending in a folder any more. Protect it, if the task that made it did."""
        if self._end_filling(folder) and is_folder(folder):
            with self.publishing(), suppress(PermissionError):
                os.chmod(folder, S_IMODE(lstat(folder).st_mode) & ~S_IWUSR)
                if self._has_state(folder):
                    self.journal.note_state(folder)

    def _end_filling(self, folder: str) -> bool:
        """Return whether a folder is to be protected. From now on, the script may change it."""
        with self._making:
            self._filled.add(hash(folder))
            is_protected = folder in self._protected
            self._protected.discard(folder)
            return is_protected

    def make_folder(self, folder: str, mode: int = 0) -> None:
        self.make_folders(folder.rpartition("/")[0])
        self._make_folder(folder, mode)
        self.saw_published(folder)

    def _make_folder(self, folder: str, mode: int) -> None:
        os.mkdir(folder)
        if mode:
            _set_folder_mode(folder, mode, self.umask)
        self._unsynced.add(folder, [])
        if folder in self.journal.originals:
            self.journal.note_state(folder)

    def flush(self) -> None:
        """Make what was published durable."""
        self._unsynced.flush()

    def _has_state(self, path: str) -> bool:
        """Whether a later run must recognise what this one leaves at `path`."""
        return path in self.journal.originals or path in self.journal.states

    def _is_told_by_state(self, path: str, layers: list[Layer]) -> bool:
        """Whether a later run may have to recognise this version, alone or in its folder."""
        items, journal = layers[0].content.items, self.journal
        is_plain = len(layers) == 1 and (not items or items[0][1] == S_IFREG | 0o666 & ~self.umask)
        around = path, *parents(path)
        is_unknown = journal.originals.keys().isdisjoint(around) and path not in journal.made
        return bool(items) and not (
            is_plain and is_unknown and journal.states.keys().isdisjoint(around)
        )

    def _note_if_made(self, path: str, staged: str) -> None:
        telling = is_folder(staged) or self.unusual_permissions(staged)
        if telling and path not in self.journal.originals and not exists(self.old_content(path)):
            self.journal.record("made", path)
            self.originals.explain(path)

    def _note_replaced(self, path: str) -> None:
        if path not in self.usage.firsts.only_appended:
            self.usage.firsts.note_replaced(path)

    def _replace(
        self, path: str, staged: str, old: str, guarded: bool, layers: list[Layer]
    ) -> None:
        journal, is_prepared = self.journal, path in self._prepared
        if not is_prepared:
            self._note_if_made(path, staged)
        # A folder that an earlier run made, and that no task has seen, may have more than this has.
        is_unseen = self.usage.firsts.is_untouched(path)
        if is_unseen and is_folder(path) and path not in journal.leftovers:  # noqa: SIM102
            if not guarded and not self.originals.is_recovering:
                journal.expect_leftover(path, is_doubtful=False)
                journal.displace(path)
                if not exists(path):
                    self._bases[path] = Base()
        self._note_replaced(path)
        is_told = path in journal.originals or path in journal.made
        is_recognised = is_told or any(map(self._has_state, (path, *parents(path))))
        if not guarded:
            self._update(path, staged, layers, is_told=is_told, is_recognised=is_recognised)
            return
        if is_recognised and not is_prepared:
            # After a power cut, the next run must be able to tell this content from a user's edit.
            sync_tree(staged)
            if is_told:
                journal.note_state(path, staged)
                journal.sync()
        self._bases.pop(path, None)
        if is_folder(staged):
            self._bases[path] = Base.now(staged)
        if old == path and exists(staged):
            create(staged, path)
        elif old != path:
            if is_folder(staged) or not exists(staged):
                os.unlink(path)
            if exists(staged):
                os.rename(staged, path)
            journal.record("settled", path)
            if journal.originals.get(path) != old:
                journal.delete(old, path)

    def _update(
        self, path: str, staged: str, layers: list[Layer], *, is_told: bool, is_recognised: bool
    ) -> None:
        journal = self.journal
        base = self._bases.get(path) or Base.now(path, is_linked=True)
        update = prepare_update(path, staged, layers, base, self.umask, self.followers.places)
        if is_recognised:
            sync_tree(staged)
        if is_told and (is_folder(path) or is_folder(staged)):
            journal.expect_change([path])
        elif is_told:
            journal.note_state(path, staged)
        journal.sync()
        self._bases[path] = update.apply()
        if is_told or self._has_state(path):
            sync_tree(path)
            journal.note_state(path)

    def _was_seen(self, path: str) -> bool:
        return self.usage.firsts.was_seen(path, self.old_content(path))
