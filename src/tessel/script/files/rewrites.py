"""The script's own changes to files, as the journal has them, so that a resumed run undoes them.

An *update* of a file, which reads it and writes it anew or changes it in place, has an original, as
if a task had made it. Of a path that the script *creates*, the journal only says that the job began
without it. `tessel.script.files.guards` decides which changes are to stand instead.
"""

import os
import shutil
import time
from collections.abc import Iterable
from contextlib import suppress
from itertools import islice
from os import lstat  # By name, because the one in `os` gets wrapped.
from stat import S_ISLNK, S_ISREG

from tessel.script.files import databases, uses
from tessel.script.files.merge import open_paths
from tessel.script.files.originals import Originals
from tessel.script.files.replay import twice
from tessel.script.files.stashes import exists, packed, state_of
from tessel.script.files.tails import ABSENT, Appenders, size_of
from tessel.script.link import JobStopped
from tessel.store.parts import checksum_all
from tessel.values import clocks, tree

_FREELY_COPIED_BYTES = 2**28  # The script may only look things up in a larger database.
_MOST_NOTED_BYTES = 2**18  # Of a file whose versions are told from edits.
_MOST_MARKED = 64  # Files. A table for all members is among the first that a script appends to.
_PROGRAM = "program "  # Before the lines of one that may not run again.
_SHARE_OF_ROOM = 4  # An original may take a quarter of what its disk has free.
_SYNCED_SINGLY, _SYNCED_TOGETHER = 16, 256  # Folders. A line that is lost costs no wrong answer.


def fits(size: int, path: str) -> bool:
    return size * _SHARE_OF_ROOM < shutil.disk_usage(os.path.dirname(path)).free


class Rewrites:
    def __init__(self, originals: Originals) -> None:
        self._originals, self._uses = originals, originals.uses
        self._started_ns = time.time_ns()
        self.kept: set[str] = set()  #: Updated in this run, and going back.
        self.unmade: set[str] = set()  #: Looked for, and missing until the script made them.
        self.databases: set[str] = set()
        self.stood: set[str] = set()  #: Their present content is the job's own, and is to stay.
        self._repeated: dict[str, tuple[int, str]] = {}  # Checksums before a line ran again.
        earlier = originals.journal.applied if originals.has_journal else {}
        self._applied = {path: set(lines) for path, lines in earlier.items()}
        self._uncopied: set[str] = set()
        self._touched: dict[str, int | None] = {}  # Their sizes then, if they were first.
        self._stamped: set[int] = set()  # Hashes of all such paths.
        self._touched_firsts: set[str] = set()
        self._folders = 0

    def create(self, paths: list[str], *, is_marker: bool) -> None:
        journal = self._originals.journal
        with self._originals.lock:
            for path in paths:
                if not self._originals.is_kept(path):
                    journal.record("created", path)
                    self._originals.explain(path)
                    self._folders += not is_marker
            if is_marker or self._folders <= _SYNCED_SINGLY or not self._folders % _SYNCED_TOGETHER:
                journal.sync()

    def saw_touch(self, path: str) -> None:
        """That makes a file look new. `shelve` does it just before it opens its database."""
        is_first = not exists(path) or self.is_first(path)
        self._touched = {path: size_of(path)} if is_first else {}
        if is_first:
            self._stamped.add(hash(path))

    def saw_rewrite(self, path: str) -> None:
        """The script has read a file, and writes it. To have touched it before changed nothing."""
        if hash(path) in self._stamped and not self._originals.is_kept(path):
            self._touched_firsts.add(path)
        self._stamped.discard(hash(path))

    def saw_database(self, path: str) -> None:
        self.databases.add(path)
        if (size := self._touched.pop(path, None)) is not None and size_of(path) == max(0, size):
            (self.unmade if size == ABSENT else self._touched_firsts).add(path)

    def is_first(self, path: str) -> bool:
        """Whether a file holds what a resumed run would find there, and not make again."""
        if (
            path in self.kept
            or path in self._touched_firsts
            or path in self.unmade
            or path in self.stood
            or self._has_earlier(path)
            or (self._originals.has_journal and self._originals.journal.can_unappend(path))
        ):
            return True
        with suppress(OSError):
            status = lstat(path)
            started = self._started_ns + clocks.lead(os.path.dirname(path))
            is_plain = S_ISREG(status.st_mode) or S_ISLNK(status.st_mode)
            return is_plain and status.st_ctime_ns < started
        return path in self.databases

    def holds_first(self, folder: str) -> bool:
        """The same for any file in a folder."""
        names = (name for name, status in tree.walk(folder) if S_ISREG(status.st_mode))
        return self._has_earlier(folder) or any(self.is_first(folder + name) for name in names)

    def affords(self, path: str, *, at_any_size: bool) -> bool:
        """Whether an update of a path is to keep its original. If not, it may not be repeated."""
        size = sum(status.st_size for _, status in tree.walk(path))
        is_cheap = (at_any_size or size <= _FREELY_COPIED_BYTES) and fits(size, path)
        if not (is_cheap or self._originals.is_kept(path)):
            self._uncopied.add(path)
        return path not in self._uncopied

    def update(self, path: str, *, leaving: bool = False) -> None:
        """Keep the original of a file that is about to change, or to be removed."""
        originals, journal = self._originals, self._originals.journal
        self.check_repeats()
        here = self._uses.exactly(self._uses.numbers())
        applied = self._applied.get(path, set())
        if here in applied:
            if self._can_keep(path):
                self._repeated[path] = checksum_all(packed(path)), self._uses.place()
            elif state_of(path) not in applied:
                raise twice(self._uses.place(), path, "")
        if path in self.kept:
            self._note_version(path)
            return
        with originals.changing():
            if path in journal.created:  # From now on, a user's edit of it is respected.
                originals.keep([path], missing=[path])
            elif originals.is_kept(path) and not self._has_earlier(path):
                for folder in originals.created_around(path):
                    journal.add_uses(folder, self._uses.of(path))
                return
            elif not originals.is_kept(path):
                is_new = path in self.unmade and path not in self.stood
                if not (leaving or is_new or self._can_keep(path)):
                    # The state shows a later run whether this line changed anything.
                    first = () if path in journal.applied else (state_of(path),)
                    self.forbid_repeat(path, {here, *first})
                    return
                originals.keep([path], leaving=leaving, missing=[path] * is_new)
            if path in self.databases:
                journal.record("database", path)
                Appenders(path, journal.file).join()
            journal.expect_change([path])  # The script may be cut off at any point of its writing.
            journal.sync()
        self.kept.add(path)

    def let_stand(self, path: str) -> None:
        """No resumed run is to undo what has been done to a path so far."""
        originals = self._originals
        self.kept.discard(path)
        self.stood.add(path)
        originals.firsts.start_anew(path)
        journal = originals.journal if originals.has_journal else None
        if journal and (path in journal.originals or path in journal.created):
            originals.release(path, is_outdated=False)

    def forget(self, path: str) -> None:
        """A new path is to be as if the journal had never had it."""
        self.let_stand(path)
        self.stood.discard(path)

    def keep_appends(self) -> None:
        """A resumed run may skip lines that appended. See `tessel.script.files.appends`."""
        if not (journal := self._originals.journal).has_own_progress:
            journal.record("own-progress")
            journal.sync()
        while journal.unappended:  # Their rows would go, and not be added again.
            self.let_stand(path := journal.unappended.pop())
            self.stood.discard(path)

    def note_marker(self) -> None:
        """A marker that stands is written, so a resumed run will skip what has been appended."""
        if self._originals.has_journal:
            journal = self._originals.journal
            if journal.uncut:
                with self._originals.changing():
                    journal.drop_repeats(journal.uncut.keys() - open_paths(to_write=True))
            with self._originals.lock:
                for path in islice(journal.ends, _MOST_MARKED):
                    if (size := size_of(path)) and size != journal.marked.get(path):
                        journal.record("marked", path, size)

    def forbid_repeat(self, path: str, lines: set[str]) -> None:
        """These lines' updates of a path stand, though a resumed run will not skip them."""
        journal = self._originals.journal
        for by in lines - journal.applied.get(path, set()):
            journal.record("applied", path, by)
        journal.sync()

    def refuse_program(self) -> None:
        """Stop a program that an earlier run gave files which have gone for good."""
        here = self._applied and _PROGRAM + self._uses.exactly(self._uses.numbers())
        for path in (path for path, lines in self._applied.items() if here in lines):
            raise JobStopped(
                f"{self._uses.place()} would run its program without all of {path}: an earlier run"
                " of this job removed that afterwards, and had no room to keep it. Add --fresh to"
                " go on from the files as they are now"
            )

    def forbid_program(self, path: str, stack: Iterable[int]) -> None:
        self.forbid_repeat(path, {_PROGRAM + self._uses.exactly(stack)})

    def check_repeats(self) -> None:
        """A line may run again if that leaves its file the same, as setting a key does."""
        while self._repeated:
            path, (before, place) = self._repeated.popitem()
            if checksum_all(packed(path)) != before:
                if item := self._originals.journal.originals.get(path):
                    shutil.copy2(item, path)
                    self.let_stand(path)
                raise JobStopped(
                    f"{place} would update {path} twice: an earlier run of this job did that"
                    " already, and it cannot be undone, since the file also records work that the"
                    " script now skips. Have the script skip this line too"
                )

    def _note_version(self, path: str) -> None:
        """If this content comes back from a backup, a resumed run must not take it for an edit."""
        if path not in self.databases and 0 < (size_of(path) or 0) <= _MOST_NOTED_BYTES:
            checksum = checksum_all(packed(path))
            with self._originals.lock:
                if checksum not in (journal := self._originals.journal).held.get(path, ()):
                    journal.record("held", path, [checksum])

    def _can_keep(self, path: str) -> bool:
        if not exists(path):
            return True
        if path in self._uncopied:
            return False
        size = lstat(path).st_size
        if path in self.databases:
            is_cheap = size <= _FREELY_COPIED_BYTES or self._uses.writes_sql()
            if not (is_cheap and databases.settle(path)):
                return False
        return fits(size, path)

    def _has_earlier(self, path: str) -> bool:
        """Whether this run began by putting the path's original back."""
        if not self._originals.replay or path not in self._originals.journal.originals:
            return False
        earlier = self._originals.journal.uses.get(path, ())
        return not any(use.kind in (uses.TASK_READ, uses.UPDATE) for use in earlier)
