"""What becomes of leftovers when a job ends: they return, are saved, or are there already.

After an edit, what no later run could have met returns; see `footprints`. With no edit it is
saved: the run has made all that the script makes, and more would double a data set whose parts get
random names. Each step can be repeated, so after a kill the rest is done in the same way.
"""

import os
import re
import shutil
import stat
from collections.abc import Collection, Iterator
from contextlib import suppress
from functools import cached_property
from itertools import chain
from os import lstat

from tessel.undo import applying, asides, files, looks, plans, rows, stores
from tessel.undo.cells import Twins
from tessel.undo.choices import Notify, named
from tessel.undo.footprints import Footprint, undone_paths
from tessel.undo.jobs import WENT_BACK, Index, LoggedRun, State
from tessel.undo.metadata import open_up
from tessel.undo.plans import Plan, Rewrite
from tessel.undo.records import DESTRUCTIVE, Head, Kind
from tessel.undo.rewinding import Node, Rewound
from tessel.undo.saving import Saver

_DRAFT = re.compile(r"\.tessel-[0-9a-f]{16}.*")  # Of a task's output, on its way to its path.
_IN_PART = ".changed-blocks"  # Ends the name of a saved file that has zeros in place of the rest.
_RETURNING = ".returning"  # Ends the name of bytes that may be partly back in their file.


def undone_plans(index: Index) -> Iterator[tuple[LoggedRun, Plan]]:
    """Yield them newest first."""
    for run in reversed(index.logged()):
        if run.entry.state == State.UNDONE:
            yield run, plans.load(run)


def standing_after(run: LoggedRun) -> list[LoggedRun]:
    return [each for each in run.index.logged()[run.entry.number + 1 :] if _counts(each)]


def is_work(item: str, path: str, directory: str) -> bool:
    """Whether a leftover is neither Tessel's own nor a temporary file."""
    tops = stores.temporary_folders(directory)
    return not (files.is_within(path, tops) or _DRAFT.search(path) or asides.is_placeholder(item))


def can_rewrite(rewrite: Rewrite) -> bool:
    """Whether a file is still as an undo has left it."""
    if rewrite.now != rewrite.then or not files.is_file(rewrite.then):
        return False
    status = lstat(rewrite.then)
    is_as_undone = rewrite.old_time_ns in (None, status.st_mtime_ns)
    return is_as_undone and status.st_size == rewrite.old_size and os.access(rewrite.then, os.W_OK)


def settle(
    index: Index, notify: Notify, *, may_return: bool = True, others: Collection[int] = ()
) -> None:
    """`others` are the numbers of runs whose files return in another way; see `members`."""
    saver, returned = Saver(index.id), list[str]()
    settlings = []
    for run, plan in undone_plans(index):
        is_edited = may_return and looks.is_edited_since(run) and not run.entry.is_withdrawn
        is_edited &= run.entry.number not in others
        settlings.append(_Settling(run, plan, saver, returned, is_edited=is_edited))
        settlings[-1].settle_bytes()  # They are made whole from files that may be replaced below.
        if plan.kept:
            _save_originals(run, saver, plan.kept)
    for each in reversed(settlings):
        each.add_late_rows()
    for each in settlings:
        each.settle()
    files.sync(each for path in returned for each in files.upwards(path))
    if returned:
        notify(f"this run did not make {named(returned)}, so an earlier run's is back in place")
    commands = saver.commands()
    saver.report(notify)
    if commands:
        notify(f"to put back those whose paths are free: {commands}")


def save_originals(index: Index, notify: Notify) -> None:
    """Save what the runs of a job that is given up have overwritten or removed."""
    saver = Saver(index.id)
    for run in filter(_counts, index.logged()):
        _save_originals(run, saver)
    saver.report(notify, "the original of")


def _save_originals(run: LoggedRun, saver: Saver, kept: Collection[str] | None = None) -> None:
    """With `kept`, save only those of these paths, whose files have changed since."""
    records = run.records()
    set_aside = {run.relocate(item): run.relocate(path) for path, item in run.noted(asides.LIST)}
    blocks = [each for each in records if each.kind == Kind.BLOCK]
    for each in records:
        path = set_aside.get(each.path, each.path)
        if each.kind not in DESTRUCTIVE or not files.exists(each.other):
            continue
        if kept is not None and not files.is_within(path, kept):
            continue
        if each.kind == Kind.SIZE:
            spans = [(one.a, one.a + one.b) for one in blocks if one.other == each.other]
            if (rest := rows.gaps(spans, 0, each.a)) and (kept or not files.is_file(path)):
                continue
            if rest:
                _fill(each.other, path, rest)
        is_image = each.kind != Kind.MOVED or (each.other in set_aside and not each.a)
        if is_image and not files.are_equal(path, each.other):
            saver.save(each.other, path)


def _counts(run: LoggedRun) -> bool:
    """Whether its changes are part of the job's result."""
    return run.entry.state in (State.STANDS, State.KEPT)


def _fill(image: str, source: str, spans: list[rows.Span]) -> None:
    with open(image, "r+b", buffering=0) as file:
        for start, stop in spans:
            files.copy_range(source, file.fileno(), start, stop, start)


def _has_changes_of(rewrite: Rewrite) -> bool:
    """Whether a file has again each byte that its undone run had changed or added."""
    path, later = rewrite.now, rewrite.later
    if not files.is_file(path) or not os.access(path, os.R_OK):
        return False
    if lstat(path).st_size < rewrite.size:
        return False
    imaged = [block[1:] for block in rewrite.blocks]
    added = (gap for span in rewrite.lost for gap in rows.gaps(imaged, *span))
    if not all(files.share_bytes(later, path, *span) for span in added):
        return False
    for image, start, stop in rewrite.blocks:
        versions = (
            files.read(each, start, min(stop, rewrite.size)) for each in (image, later, path)
        )
        for old, left, now in zip(*versions, strict=True):
            if left != now and _differences(old, left) & _differences(left, now):
                return False
    return True


def _differences(one: bytes, other: bytes) -> int:
    """Return a mask with a bit for each place at which they differ."""
    mixed = (int.from_bytes(one) ^ int.from_bytes(other)).to_bytes(len(one))
    return int.from_bytes(mixed.translate(b"\0".ljust(256, b"\1")))


class _Settling:
    """The leftovers of one run."""

    def __init__(
        self,
        run: LoggedRun,
        plan: Plan,
        saver: Saver,
        returned: list[str],
        *,
        is_edited: bool,
    ) -> None:
        self._plan, self._saver, self._returned, self._is_edited = plan, saver, returned, is_edited
        self._directory, self._foreign = run.index.directory, set(plan.foreign)
        self._runs = later = standing_after(run)
        self._has_gone_back = any(each.noted(WENT_BACK) for each in later)
        self._later = Footprint(later, plan)
        self._met = self._find_met(run) if is_edited else set()  # Before any of them returns.
        self._twins = Twins(run, later, self._later.new)
        self._restored = {move.then for move in plan.moves if move.then}
        self._has_whole_logs = not any(run.log[Head.GAVE_UP] for run in later)

    def settle_bytes(self) -> None:
        for rewrite in self._plan.rewrites:
            if files.exists(rewrite.later):
                self._settle_bytes(rewrite)
            if files.exists(rewrite.later + _RETURNING):
                self._returned.append(rewrite.then)

    def add_late_rows(self) -> None:
        for move in self._plan.leftovers():
            if files.exists(move.slot):
                self._add_late_rows(move.slot, move.now)

    def settle(self) -> None:
        for move in self._plan.leftovers():
            if files.exists(move.slot):
                self._settle(move.slot, move.now)
        for rewrite in self._plan.rewrites:
            if files.exists(later := rewrite.later + _RETURNING):
                applying.write_later(rewrite._replace(later=later), rewrite.then)
                files.sync([rewrite.then])
                os.unlink(later)

    def _settle(self, item: str, path: str) -> None:
        if _DRAFT.fullmatch(os.path.basename(path)):
            if any(files.is_within(each, {path}) for each in self._foreign - {path}):
                self._saver.drop(item, path)
            return
        if files.is_folder(item):
            return self._settle_folder(item, path)
        if asides.is_placeholder(item) or files.starts_with(path, item):
            return
        is_own = path not in self._foreign and not (self._plan.kept or self._has_gone_back)
        if is_own and path in self._later.removed and not files.exists(path):
            return  # A later run has made it again, and has then removed it.
        if self._returns(item, path):
            if files.exists(path):
                self._saver.drop(path, path, stores.root_of(item))
            with suppress(PermissionError, NotADirectoryError, FileExistsError):
                files.move(item, path)
                return self._returned.append(path)
        self._saver.drop(item, path)

    def _settle_folder(self, item: str, path: str) -> None:
        mode, is_missing = stat.S_IMODE(lstat(item).st_mode), not files.exists(path)
        open_up(item)
        for name in (names := files.names_in(item)):
            self._settle(f"{item}/{name}", f"{path}/{name}")
        with suppress(OSError):
            if is_missing and not names and self._returns(item, path):
                os.makedirs(path)
            if is_missing:
                os.chmod(path, mode)

    def _returns(self, item: str, path: str) -> bool:
        if path in self._foreign:
            return not files.exists(path)
        is_wanted = self._is_edited and is_work(item, path, self._directory)
        if not is_wanted or path in self._met or self._twins.has_one(item, path):
            return False
        return not files.exists(path) or self._is_unused_original(path)

    def _find_met(self, run: LoggedRun) -> set[str]:
        """Add those that a later undone run has made again, or that the user removed after one."""
        outdated = set[str]()
        for later, plan in undone_plans(run.index):
            if later.entry.number > run.entry.number and not later.entry.is_withdrawn:
                outdated.update(plan.removed, undone_paths(plan), Footprint([later], plan).removed)
        tops = {each.then: each.then for each in self._plan.rewrites}
        for move in self._plan.leftovers():
            tops |= {
                move.now + item[len(move.slot) :]: move.now for item, _ in files.walk(move.slot)
            }
        return {p for p in tops if files.is_within(p, outdated) or self._later.has_met(p, tops[p])}

    def _is_unused_original(self, path: str) -> bool:
        """Whether the undo put this file back, and no later run had anything to do with it."""
        is_used = path in self._later.read or path in self._returned
        is_known = self._has_whole_logs and path in self._restored
        return is_known and not is_used and not files.is_folder(path)

    def _settle_bytes(self, rewrite: Rewrite) -> None:
        path, later = rewrite.then, rewrite.later
        self._add_late_rows(later, rewrite.now)
        is_untouched = not self._later.has_dealt_with(path) and files.is_file(path)
        is_untouched = is_untouched and path not in self._returned
        is_unused = is_untouched and path not in self._later.read and path not in self._foreign
        if is_unused and self._is_edited and path not in self._met and can_rewrite(rewrite):
            if rewrite.blocks:
                self._saver.save_copy(path, path, stores.root_of(later))
            os.rename(later, later + _RETURNING)
            files.sync_names([later])
        elif not rewrite.blocks and rewrite.now not in self._foreign:
            is_removed_by_both = stores.is_inside(rewrite.now) and not files.exists(path)
            own = [] if is_removed_by_both else rows.gaps(rewrite.theirs, rewrite.cut, rewrite.size)
            absent = [
                spans for spans in (own, rewrite.theirs) if not rows.are_in(path, later, spans)
            ]
            if spans := sorted(chain(*absent)):
                self._save_rows(rewrite, spans)
        elif not _has_changes_of(rewrite):
            self._save_whole(rewrite)

    def _save_whole(self, rewrite: Rewrite) -> None:
        """The store has only the blocks that the run changed. The rest are the original's."""
        kept, later = rows.gaps(rewrite.lost, 0, rewrite.size), rewrite.later
        original = self._originals.get(rewrite.then) or Node(rewrite.then)
        is_known = self._has_whole_logs and files.is_file(original.now)
        if kept and not (is_known and shutil.disk_usage(later).free > 2 * rewrite.size):
            return self._saver.drop(later, rewrite.now + _IN_PART)
        _fill(later, original.now, kept)
        for image, start, stop in original.blocks if kept else ():
            _fill(later, image, rows.gaps(rewrite.lost, start, min(stop, rewrite.size)))
        return self._saver.drop(later, rewrite.now)

    @cached_property
    def _originals(self) -> dict[str, Node]:
        """The files that the later runs have changed, by the paths at which they found them."""
        records = [each for run in self._runs for each in run.records()]
        model = Rewound(records, is_copy=any(run.is_copy for run in self._runs))
        return {node.then: node for node in model.nodes} | dict.fromkeys(model.lost, Node(""))

    def _add_late_rows(self, item: str, path: str) -> None:
        """They were added after the job's last change, and so they are again."""
        if (start := self._plan.late_rows.get(path)) is None or not files.is_file(path):
            return
        text, size = b"".join(files.read(item, start, lstat(item).st_size)), lstat(path).st_size
        if size == files.load(note := f"{item}.before") or not files.exists(note):
            files.store(note, size)
            with open(path, "ab") as file:
                file.write(text)
            files.sync([path])

    def _save_rows(self, rewrite: Rewrite, own: list[rows.Span]) -> None:
        path = rewrite.then if stores.is_inside(rewrite.now) else rewrite.now
        with open(self._saver.place_for(path, stores.root_of(rewrite.later)), "wb") as file:
            file.writelines(chunk for span in own for chunk in files.read(rewrite.later, *span))
        os.unlink(rewrite.later)
