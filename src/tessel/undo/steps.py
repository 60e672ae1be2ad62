"""Going back to a call, within a live run.

The observer keeps a second log for this, in which "old" means "from before the latest call". It is
never synced, and dies with the run. Going back is done with ordinary observed changes, so the
first log covers it as it does any other, and it needs no recovery of its own.
"""

import itertools
import mmap
import os
from collections.abc import Callable, Collection, Mapping
from functools import partial
from pathlib import Path
from typing import NamedTuple

from tessel.intercept import observer
from tessel.intercept.layout import HEAD_BYTES
from tessel.undo import (
    applying,
    asides,
    files,
    leftovers,
    neighbours,
    plans,
    rows,
    seals,
    stores,
    survivors,
)
from tessel.undo.choices import Notify, named
from tessel.undo.jobs import WENT_BACK, LoggedRun
from tessel.undo.metadata import open_up
from tessel.undo.records import FAILED, Head, Kind, Log, Record, changed_paths
from tessel.undo.rewinding import Rewound
from tessel.undo.saving import Saver

_DROPPED_BYTES = 1 << 18  # Of records, at a time.

#: Says whether a change stays, from its place in the log, its mark and its path.
Stays = Callable[[int, int, str], bool]


class Unwritten(NamedTuple):
    """What an open file had in its buffer at a mark."""

    offset: int  #: Or -1 if it appends.
    text: bytes
    carried: int = 0  #: How many bytes it had there as the changes that stay began.


class Steps:
    def __init__(self, run: LoggedRun, notify: Notify) -> None:
        self._run, self._notify = run, notify
        self._log = Log(f"{run.folder}/steps")
        with open(self._log.file, "rb") as file:
            head = mmap.mmap(file.fileno(), HEAD_BYTES, access=mmap.ACCESS_READ)
        self._head = memoryview(head).cast("q")
        self._released = 0  # The length of the records that nothing can go back to.
        self._undone: set[int] = set()  # Where those end that have been undone.
        self._numbers = itertools.count()

    @property
    def has_records(self) -> bool:
        """Whether `release` may have anything to do."""
        return self._head[Head.LENGTH] > self._released

    def release(self, mark: int) -> None:
        """Free the before-images that only marks before this one need."""
        before = self._released
        for record, end in self._log.scan(self._released):
            if record.mark >= mark:
                break
            if record.kind in (Kind.OLD, Kind.SIZE, Kind.BLOCK):
                Path(record.other).unlink(missing_ok=True)
            self._released = end
        if self._released // _DROPPED_BYTES > before // _DROPPED_BYTES:
            self._log.drop(self._released)

    def changed_since(self, mark: int) -> list[str]:
        """Return the user's paths that `undo` would deal with, but for those inside others."""
        records, directory = self._later(mark).values(), self._run.index.directory
        paths = changed_paths(records)
        paths = {p for p in paths if not stores.is_inside(p) and leftovers.is_work(p, p, directory)}
        new = changed_paths(each for each in records if each.kind != Kind.META)
        paths = {path for path in paths if path in new or not files.is_folder(path)}
        return sorted(p for p in paths if not files.is_within(os.path.dirname(p), paths))

    def _later(self, mark: int) -> dict[int, Record]:
        found = self._log.scan(self._released)
        found = ((r, end) for r, end in found if r.mark >= mark and end not in self._undone)
        return {end: record for record, end in found if record.state != FAILED}

    def undo(
        self, mark: int, stays: Stays, spare: Collection[str], unwritten: Mapping[str, Unwritten]
    ) -> set[str]:
        """Return the paths that keep a change which should have gone."""
        later, whole = self._later(mark), self._run.log.records()
        appends = rows.Appends(whole)
        with observer.paused():
            parts = _Parts(later, stays, unwritten, appends)
        going = list(parts.going.values())
        model = Rewound(going, spare, kept_before=parts.kept_before)
        with observer.paused():
            theirs = self._strangers(model, whole, appends)
        if theirs:
            with observer.paused():
                self._save_overwritten(going, theirs)
            above = {each for path in theirs for each in files.upwards(path)}
            renamed = above & {each.other for each in going if each.kind == Kind.MOVED}
            model = Rewound(going, {*spare, *theirs, *renamed}, kept_before=parts.kept_before)
            self._notify(f"someone else has made, changed or opened {named(theirs)}, which stays")
        if self._run.log[Head.STEPS_LOST] >= mark or self._run.log[Head.GAVE_UP] or model.lost:
            self._notify("the script's changes after the call that failed stay, for lack of room")
            return set()
        self._undone.update(parts.going)
        own = {n.now: appends.own(n) for n in model.nodes if n.size and rows.is_appended(n)}
        name = f"{asides.FOLDER}/back-{next(self._numbers)}"
        with observer.paused():
            self._run.note(WENT_BACK, mark)
            plan = plans.make(self._run, model, own, name)
            applying.prepare(plan)
        for phase in applying.Steps(plan, saver := Saver(self._run.index.id)).forwards():
            phase()
        saver.report(self._notify)
        _drop_second_links(plan, parts.going.values(), whole)
        for path, (offset, text, _) in unwritten.items():
            if text and not model.keeps(path) and files.is_file(path):
                with open(path, "ab" if offset < 0 else "r+b") as file:
                    file.seek(max(offset, 0))
                    file.write(text)
        for path, text in parts.added:
            if text and not model.keeps(path):
                os.makedirs(os.path.dirname(path), exist_ok=True)
                with open(path, "ab") as file:
                    file.write(text)
        return set(filter(files.exists, changed_paths(model.passed_over)))

    def _save_overwritten(self, going: list[Record], paths: set[str]) -> None:
        """Save what these held at the mark, and after each stranger's change, if that is gone."""
        starts = [at for at, each in enumerate(going) if each.kind == Kind.FOREIGN]
        starts += {e.inode: at for at, e in enumerate(going) if e.kind == Kind.THEIRS}.values()
        saver = Saver(self._run.index.id)
        for node in (node for at in sorted({0, *starts}) for node in Rewound(going[at:]).nodes):
            is_gone = node.blocks or stores.is_inside(node.now)
            if not (is_gone and node.is_file and files.is_within(node.then, paths)):
                continue
            root = stores.root_of(self._run.store_near(node.then))
            open_up(copy := saver.save_copy(node.now, node.then, root))
            with open(copy, "r+b", buffering=0) as file:
                for image, start, stop in (each for each in node.blocks if files.exists(each[0])):
                    files.copy_range(image, file.fileno(), start, stop, start)
                if node.size:
                    file.truncate(node.size.a)
        saver.report(self._notify)

    def _strangers(self, model: Rewound, whole: list[Record], appends: rows.Appends) -> set[str]:
        """Return the paths at which going back would take away someone else's work."""
        edited = {each.path for each in whole if each.kind == Kind.FOREIGN}
        shared = {each.inode % 2**64 for each in whole if each.kind == Kind.THEIRS}
        found, paths = set[str](), set[str]()
        for node in model.nodes:
            keeps_rows = node.then and rows.is_appended(node) and appends.is_exact(node)
            for path, status in seals.subjects(node):
                paths.add(path)
                has_rows = status.st_ino in shared and not keeps_rows
                if (
                    path in edited
                    or has_rows
                    or observer.has_changed(path, or_added=not keeps_rows)
                ):
                    found.add(path)
        own = partial(survivors.holders, f"{self._run.folder}/alive")
        found |= neighbours.written_by_others(paths - found, own)
        directory = self._run.index.directory
        return {p for p in found if not stores.is_inside(p) and leftovers.is_work(p, p, directory)}


class _Parts:
    """Sorts some records into those that go and those that stay."""

    def __init__(
        self,
        records: dict[int, Record],
        stays: Stays,
        unwritten: Mapping[str, Unwritten],
        appends: rows.Appends,
    ) -> None:
        self.going: dict[int, Record] = {}
        #: By a count of those: the paths of a change that stays, which rests on all before it.
        self.kept_before: dict[int, set[str]] = {}
        #: An append rests on nothing. So it goes too, and is then made again.
        self.added: list[tuple[str, bytes]] = []
        growth, mixed = _growth(records), set(unwritten)
        carried = {path: each.carried for path, each in unwritten.items()}
        for end, record in records.items():
            path = record.path
            if record.kind == Kind.BLOCK or not stays(end, record.mark, path):
                self.going[end] = record
                mixed |= changed_paths([record])
            elif end in growth and path in mixed:
                self.going[end] = record
                spans = appends.own_between(record.inode, record.a, growth[end])
                text = b"".join(chunk for span in spans for chunk in files.read(path, *span))
                skipped = carried.get(path, 0)
                carried[path] = max(skipped - len(text), 0)
                self.added.append((path, text[skipped:]))
            else:
                paths = (
                    changed_paths([record]) | {record.other} if record.kind in _PAIRS else {path}
                )
                self.kept_before.setdefault(len(self.going), set()).update(paths)


_PAIRS = Kind.MOVED, Kind.LINK


def _growth(records: dict[int, Record]) -> dict[int, int]:
    """Return the size that each change left, if that file has only grown from then on."""
    overwritten = {each.other for each in records.values() if each.kind == Kind.BLOCK}
    sizes: dict[int, int] = {}  # By inode, or -1.
    found = {}
    for end, record in reversed(records.items()):
        if record.kind != Kind.SIZE:
            continue
        status = files.status_of(record.path)
        is_there = status and status.st_ino == record.inode % 2**64
        size = sizes.get(record.inode, status.st_size) if status and is_there else -1
        has_grown = size >= record.a and record.other not in overwritten
        sizes[record.inode] = record.a if has_grown else -1
        if has_grown:
            found[end] = size
    return found


def _drop_second_links(plan: plans.Plan, steps: Collection[Record], whole: list[Record]) -> None:
    """Both logs keep a removed file by a link. Once it is back, the first log's must go too."""
    items = {(e.path, e.inode, e.mark): e.other for e in whole if e.kind == Kind.OLD and not e.c}
    twins = {e.other: items.get((e.path, e.inode, e.mark), "") for e in steps if e.kind == Kind.OLD}
    for move in plan.moves:
        if move.then and move.slot in twins:
            observer.welcome_back(move.then, twins[move.slot])
