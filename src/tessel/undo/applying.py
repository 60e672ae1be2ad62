"""Carrying out a plan, forwards or backwards, so that a kill or a loss of power does no harm.

All that must move is first lifted into the store, deepest first, and then put down, shallowest
first. So whether a step is done shows in its slot, and only each phase's end has to be recorded.
"""

import os
import shutil
import stat
from collections.abc import Callable, Iterable
from os import lstat

from tessel.system.removal import remove
from tessel.undo import files, folder_times, plans, stores
from tessel.undo.jobs import LoggedRun, State
from tessel.undo.metadata import Metadata, open_up, set_time
from tessel.undo.plans import Plan, Rewrite
from tessel.undo.saving import Saver

FOLDER = "left"  #: In a run's store, for its plan's slots.
Changed = list[str]  # What a phase has to sync.


def start_undo(run: LoggedRun, plan: Plan) -> None:
    """Make ready all that takes room, and the plan. The caller then saves the index."""
    for store in run.folder, *run.other_stores():
        remove(f"{store}/{FOLDER}")
    try:
        files.sync(prepare(plan))
        plans.save(run, plan)
    except OSError:
        for store in run.folder, *run.other_stores():
            remove(f"{store}/{FOLDER}")
        raise
    run.entry.state, run.entry.phase = State.UNDOING, 0


def start_redo(run: LoggedRun) -> None:
    """The caller then saves the index."""
    run.entry.state, run.entry.phase = State.REDOING, 0


def complete(run: LoggedRun, saver: Saver) -> None:
    """Go on with an undo or its reverse, from wherever it has come to."""
    entry, steps = run.entry, Steps(plan := plans.load(run), saver)
    is_undo = entry.state == State.UNDOING
    phases = steps.forwards() if is_undo else steps.backwards()
    for number, phase in list(enumerate(phases, 1))[entry.phase :]:
        if (changed := phase()) and number < len(phases):
            files.sync(changed)
            entry.phase = number
            run.index.save()
    files.sync(changed)
    if is_undo:
        paths = [each.then for each in plan.moves if each.then]
        paths += [each.then for each in plan.rewrites] + [each.then for each in plan.restyles]
        folder_times.note_restored(run, paths)
    entry.state, entry.phase = State.UNDONE if is_undo else State.STANDS, 0
    run.index.save()


def prepare(plan: Plan) -> Changed:
    """Make the slots' folders, and copy the bytes that are about to be lost."""
    slots = [move.slot for move in plan.moves] + [each.later for each in plan.rewrites]
    folders = set(map(os.path.dirname, slots))
    for folder in folders:
        stores.make(folder)
    for move in plan.moves:
        if move.is_made:
            os.mkdir(move.slot)
    for each in plan.rewrites:
        with open(each.later, "xb", buffering=0) as later:
            for start, stop in each.lost:
                files.copy_range(each.now, later.fileno(), start, stop, start)
            later.truncate(each.size)
    return [*folders, *(each.later for each in plan.rewrites)]


class Steps:
    def __init__(self, plan: Plan, saver: Saver) -> None:
        self._plan, self._saver = plan, saver
        self._now = [(move.now, move.slot) for move in plan.moves if move.now]
        self._then = [(move.then, move.slot) for move in plan.moves if move.then]
        self._later = [(each.now, each.later) for each in plan.restyles if each.later]
        self._old = [(each.then, each.old) for each in plan.restyles]

    def forwards(self) -> list[Callable[[], Changed]]:
        return [
            lambda: self._open(self._later) + self._lift(self._now),
            lambda: self._put_down(self._then),
            lambda: self._unlink_leftovers() + self._rewind() + self._restyle(self._old),
        ]

    def backwards(self) -> list[Callable[[], Changed]]:
        return [
            lambda: self._open(self._old) + self._rewrite(),
            lambda: self._lift(self._then),
            lambda: self._put_down(self._now),
            lambda: self._restyle(self._later),
        ]

    def _open(self, styles: list[tuple[str, Metadata]]) -> Changed:
        for path, _ in sorted(styles, key=lambda pair: pair[0]):
            open_up(path)
        return [path for path, _ in styles]

    def _lift(self, pairs: list[tuple[str, str]]) -> Changed:
        for path, slot in sorted(pairs, reverse=True):
            if files.exists(path) and not files.exists(slot):
                os.rename(path, slot)
        return _folders_of(pairs)

    def _put_down(self, pairs: list[tuple[str, str]]) -> Changed:
        for path, slot in sorted(pairs):
            if files.exists(slot):
                if files.exists(path):  # A stranger has used it, while the undo was cut off.
                    self._saver.save(path, path, stores.root_of(slot))
                files.move(slot, path)
        return _folders_of(pairs)

    def _restyle(self, styles: list[tuple[str, Metadata]]) -> Changed:
        for path, style in sorted(styles, key=lambda pair: pair[0], reverse=True):
            status = files.status_of(path)
            if status and stat.S_IFMT(status.st_mode) == stat.S_IFMT(style.mode):
                style.give_to(path)
        return [path for path, _ in styles]

    def _unlink_leftovers(self) -> Changed:
        """A leftover that is a hard link to a live file would change with it. It becomes a copy."""
        links: dict[tuple[int, int], list[str]] = {}
        folders = {}
        for move in (each for each in self._plan.moves if not each.then):
            for path, status in files.walk(move.slot):
                if stat.S_ISREG(status.st_mode) and status.st_nlink > 1:
                    links.setdefault((status.st_dev, status.st_ino), []).append(path)
                    folders[path] = os.path.dirname(move.slot)
        shared = [p for paths in links.values() for p in paths if lstat(p).st_nlink > len(paths)]
        for path in shared:
            remove(draft := f"{folders[path]}/draft")
            files.sync([shutil.copy2(path, draft)])
            open_up(os.path.dirname(path))
            os.rename(draft, path)
        return [os.path.dirname(path) for path in shared]

    def _rewind(self) -> Changed:
        present = [each for each in self._plan.rewrites if files.is_file(each.then)]
        for each in present:
            if not _is_expected(each):
                self._saver.save_copy(each.then, each.then, stores.root_of(each.later))
            with open(each.then, "r+b", buffering=0) as file:
                file.truncate(each.cut)  # First, since that frees room.
                for image, start, stop in each.blocks:
                    files.copy_range(image, file.fileno(), start, min(stop, each.cut), start)
                end = each.cut
                for start, stop in each.theirs:
                    files.copy_range(each.later, file.fileno(), start, stop, end)
                    end += stop - start
            if each.old_time_ns is not None:
                set_time(each.then, each.old_time_ns)
        return [each.then for each in present]

    def _rewrite(self) -> Changed:
        present = [each for each in self._plan.rewrites if files.is_file(each.then)]
        for each in present:
            if not _is_expected(each):
                self._saver.save_copy(each.then, each.then, stores.root_of(each.later))
            write_later(each, each.then)
        return [each.then for each in present]


def write_later(rewrite: Rewrite, path: str) -> None:
    """Turn a file that was rewound into what its run had left."""
    with open(path, "r+b", buffering=0) as file:
        file.truncate(min(rewrite.cut, rewrite.size))
        for start, stop in rewrite.lost:
            files.copy_range(rewrite.later, file.fileno(), start, stop, start)
        file.truncate(rewrite.size)
    set_time(path, rewrite.time_ns)


def _is_expected(rewrite: Rewrite) -> bool:
    """Whether a file is as an undo found or left it. Else a stranger may have been at it since."""
    size, time_ns = (status := lstat(rewrite.then)).st_size, status.st_mtime_ns
    if rewrite.blocks and time_ns not in (rewrite.time_ns, rewrite.old_time_ns):
        return False
    if size <= rewrite.cut:
        return True
    if size <= rewrite.size and files.share_bytes(rewrite.then, rewrite.later, rewrite.cut, size):
        return True
    theirs = (chunk for span in rewrite.theirs for chunk in files.read(rewrite.later, *span))
    return size <= rewrite.old_size and b"".join(theirs).startswith(
        b"".join(files.read(rewrite.then, rewrite.cut, size))
    )


def _folders_of(pairs: Iterable[tuple[str, str]]) -> Changed:
    return [os.path.dirname(path) for pair in pairs for path in pair]
