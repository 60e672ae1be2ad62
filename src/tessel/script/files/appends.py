"""The script's own appends to files, which a resumed run makes again.

The journal has where each such file ended before the job. A resumed run cuts it back to there, when
it first uses the file as an earlier run did. Nothing is copied unless a job is resumed, and a file
that cannot be accounted for is left alone, so a log never stops a job from resuming.

A script whose markers stand (see `tessel.script.files.guards`) keeps its *own progress*, and skips
lines that appended. Its files are not cut. Instead, additions that repeat the last run's go. So
they do in a file that others have added to between two runs.
"""

import os
import shutil
import sys
from collections.abc import Callable
from contextlib import AbstractContextManager

from tessel.script.files import rotations, uses
from tessel.script.files.journal import Journal
from tessel.script.files.merge import is_held, open_paths
from tessel.script.files.replay import twice
from tessel.script.files.stashes import sync_trees
from tessel.script.files.tails import ABSENT, Appenders, End, size_of
from tessel.script.files.uses import Use, Uses
from tessel.values.untracked import is_untracked

_SYNCED_SINGLY, _SYNCED_TOGETHER = 64, 256  # Lines of the journal. A script may have many logs.
_LOST_JOB = "a lost job"  # In place of a task that has updated a path.


class Appends:
    """Use it under the disk's lock."""

    def __init__(
        self, journal: Journal, mine: Uses, changing: Callable[[], AbstractContextManager[None]]
    ) -> None:
        """`changing` holds the right to change paths."""
        self._journal, self._mine, self._changing = journal, mine, changing
        self._earlier = {path: set(journal.append_uses.get(path, ())) for path in journal.ends}
        self._unused = set(journal.ends)  # Of those, the ones that are still as they were left.
        self._askers: dict[str, str] = {}  # By path: a new line that has read earlier additions.
        self._appended: set[str] = set()
        self._may_skip = journal.has_own_progress
        self._lines = 0
        for path, earlier in self._earlier.items():
            Appenders(path, journal.file).join()
            # A task's undeclared read is only heard of afterwards.
            if not self._stays_whole(path) and any(use.kind == uses.TASK_READ for use in earlier):
                self._cut(path, may_remove=True)

    def before_use(self, use: Use) -> None:
        """The use is an append, or of a path that the job appends to."""
        journal, path = self._journal, use.path
        if is_untracked(path):
            return
        if path in self._earlier and path in journal.ends:
            self._follow(use) if self._stays_whole(path) else self._replay(use)
        is_first = path not in journal.ends or (
            use.kind == uses.APPEND and path in self._unused and self._is_other(path)
        )
        if is_first:
            if (size := size_of(path)) is None:
                return
            journal.record("end", path, End.of(path, size))
            Appenders(path, journal.file).join()
        if use.kind == uses.APPEND:
            rotations.watch(journal)
            self._unused.discard(path)
            self._appended.add(path)
        elif path in self._appended and journal.ends[path].has_additions(path):
            return  # No later run is to show it the file as the job found it.
        if is_first or use not in journal.append_uses.get(path, ()):
            journal.record("append-uses", path, self._mine.of(path))
            self._lines += 1
            if self._lines <= _SYNCED_SINGLY or not self._lines % _SYNCED_TOGETHER:
                journal.sync()

    def _stays_whole(self, path: str) -> bool:
        return self._may_skip or path in self._journal.apart

    def _follow(self, use: Use) -> None:
        journal, path = self._journal, use.path
        if use.kind == uses.APPEND:
            is_due = path in self._unused and self._has_earlier_additions(path)
            if is_due and _LOST_JOB in journal.applied.get(path, ()):
                raise twice(self._mine.place(), path, "")
            if is_due and self._is_alone(path):
                journal.record("uncut", path, size_of(path))
        elif path in journal.uncut and path not in open_paths(to_write=True):
            with self._changing():
                journal.drop_repeats([path])

    def _is_alone(self, path: str) -> bool:
        if are_mixed := Appenders(path, self._journal.file).are_mixed():
            say_kept(path, "another job appends to")
        return not are_mixed

    def _replay(self, use: Use) -> None:
        journal, path = self._journal, use.path
        is_repeated, tail = self._mine.is_among(use, self._earlier[path]), journal.tails.get(path)
        if use.kind == uses.APPEND:
            if is_repeated and path in self._askers:
                journal.sync()
                raise twice(self._mine.place(), path, self._askers[path])
            if path not in self._askers:
                self._cut(path, may_remove=False)
            if is_repeated and (tail := journal.tails.get(path)) and not tail.is_repeated:
                journal.record("tail", path, [tail.item, True])
        elif is_repeated:
            if path not in self._askers:
                self._cut(path, may_remove=True)
        elif use.kind != uses.ASK or size_of(path) == ABSENT:
            is_remade = tail and tail.is_repeated and journal.ends[path].has_additions(path)
            if tail and not is_remade and path not in open_paths(to_write=True):
                with self._changing():
                    journal.give_tails_back([path])
                self._askers[path] = self._mine.place()
            elif path in self._unused and self._has_earlier_additions(path):
                self._askers[path] = self._mine.place()

    def _has_earlier_additions(self, path: str) -> bool:
        end = self._journal.ends[path]
        return end.is_passed(path) and end.has_additions(path)

    def _is_other(self, path: str) -> bool:
        """Whether the file no longer begins with what the job found there."""
        return not self._journal.ends[path].is_start_of(path)

    def _cut(self, path: str, *, may_remove: bool) -> None:
        journal, end = self._journal, self._journal.ends[path]
        is_rotated = path in self._unused and path in journal.rotations
        if is_rotated and not (Appenders(path, journal.file).are_mixed() or is_held(path)):
            with self._changing():
                rotations.undo(journal, path)
        if path not in self._unused or not end.is_passed(path) or path in open_paths(to_write=True):
            return
        self._unused.remove(path)
        if not self._is_alone(path):
            return
        with self._changing():
            shutil.copy2(path, item := journal.place_for_tail(path))
            sync_trees([item])
            journal.record("tail", path, [item, False])
            journal.sync()
            if end.size == ABSENT and may_remove:
                os.unlink(path)
            else:
                os.truncate(path, max(0, end.size))


def note_lost_job(journal: Journal, earlier: Journal) -> None:
    """A lost job's tasks run again, and may give other rows, which could not be told as repeats."""
    for path in earlier.ends if earlier.has_own_progress else ():
        journal.record("applied", path, _LOST_JOB)


def inherit(journal: Journal, earlier: Journal) -> None:
    """Carry on an earlier run's record of its appends, but for files that it cannot account for."""
    if earlier.has_own_progress:
        journal.record("own-progress")
    for path in earlier.ends.keys() - journal.ends.keys():
        size = earlier.sizes.get(path)
        is_same = size is None or size == size_of(path) or earlier.has_original(path)
        spans = earlier.spans.get(path, [])
        is_apart = (path in earlier.apart or not is_same) and not earlier.has_original(path)
        if is_apart := is_apart and bool(spans) and all(span.is_in(path) for span in spans):
            Appenders(path, journal.file).leave()  # Who has added to it so far is accounted for.
            journal.record("apart", path)
            for span in spans:
                journal.record("span", path, span)
        if is_apart or (is_same and path not in earlier.apart):
            journal.record("end", path, earlier.ends[path])
            journal.record("append-uses", path, sorted(earlier.append_uses.get(path, ())))
            if path in earlier.rotations and not is_apart:
                journal.record("rotated", path, earlier.rotations[path])
            if path in earlier.marked:
                journal.record("last-marked", path, earlier.marked[path])
        elif earlier.ends[path].is_passed(path):
            say_kept(path, "something else has since changed")


def say_kept(path: str, why: str) -> None:
    print(
        f"tessel: {why} {path}, so what this job's last run added to it stays, and may be added"
        " again",
        file=sys.stderr,
    )
