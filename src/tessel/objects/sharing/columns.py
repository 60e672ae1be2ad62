"""The script's part of `objects.sharing.frames`: what becomes of the columns that have travelled.

If a write would show in a raw array, and a result is sure to share that column, pandas is told to
copy it first, as it does line by line. Where that is not sure, the raw array is watched, and a
change to it is refused before anything more is printed.
"""

import gc
import os
import weakref
from collections.abc import Callable, Sequence
from typing import Any

from tessel.cpython import native
from tessel.objects.renaming import pointers
from tessel.objects.renaming.memory import is_array
from tessel.objects.renaming.objects import Objects
from tessel.objects.sharing.copies import (
    COMPARE,
    HAND_OVER,
    IN_PLACE,
    LET_GO,
    SEEN,
    UNFRAME,
    Copies,
)
from tessel.objects.sharing.kept import Keeper, Kept
from tessel.objects.sharing.raw_arrays import (
    is_locked,
    may_have_raw_arrays,
    spare_references,
    was_handed_out,
)
from tessel.values._guard import Guard
from tessel.values.members import blocks_of, frame_blocks, is_frame, parts_of, values_of
from tessel.values.outlines import is_same, outline


class Columns:
    def __init__(
        self, keeper: Keeper, copies: Copies, objects: Objects, now: Callable[[], float],
        settle: Callable[[], None], refuse: Callable[[], None], on_watch: Callable[[], None],
    ) -> None:  # fmt: skip
        """`refuse` raises any fault that is known by now. `settle` first waits for every call."""
        self._keeper, self._copies, self._log = keeper, copies, copies.log.add
        self._lock, self._references_to = objects.lock, objects.references_to
        self._now, self._settle, self._refuse, self._on_watch = now, settle, refuse, on_watch
        self._process = os.getpid()
        #: Raw arrays by id, each with its outline, its root's token, and the time of the outline.
        self.watched: dict[int, tuple[Any, object, int, float]] = {}
        self._new: set[int] = set()  # The tokens of roots whose holders are yet to be counted.
        self.open: set[Kept] = set()  #: Roots that the script can write unheard.
        self._bereft: set[Kept] = set()  # Roots that have lost a block.
        #: The versions and lines that write a frame whose columns had other holders in the script.
        self.sharing, self.sharing_sites = set[int](), set[int]()

    def keep_idle(self, guard: Guard) -> None:
        """Have a guard test that `check` and `note_writes` do nothing for a call with no frame."""
        for name in "watched", "sharing", "_bereft":
            guard.expect_false(self, name)

    def note_writes(
        self, ticket: int, site: int, writes: Sequence[Any], first: int, objects: Sequence[Any]
    ) -> None:
        """A call writes versions, and these objects. Most have nothing to do with any frame."""
        has_frames = objects and any(map(is_frame.__getitem__, map(type, objects)))
        if has_frames or self.sharing:
            self._note_sharing(site, writes, first, objects)
        if has_frames or self._bereft:
            self._hand_over(ticket, objects)

    def _note_sharing(
        self, site: int, writes: Sequence[Any], first: int, objects: Sequence[Any]
    ) -> None:
        """Line by line pandas copies such a column before a write, and in a worker it does not."""
        is_continued = not self.sharing.isdisjoint(each for each in writes if type(each) is int)
        if is_continued or any(block.refs.has_reference() for block in frame_blocks(objects)):
            self.sharing.update(range(first, first + len(writes)))
            self.sharing_sites.add(site)

    def note(self, objects: Sequence[Any], *, is_synced: bool = False) -> None:
        """The columns among these objects have just been lent or synced."""
        for block in frame_blocks(objects):
            for root in self._roots(block.values):
                if block.refs not in root.refs:
                    root.refs = *filter(blocks_of, root.refs), block.refs
                    self._follow(root, block)
                    if not is_synced:
                        self._new.add(root.token)

    def _hand_over(self, ticket: int, objects: Sequence[Any]) -> None:
        self._look_at_bereft()
        tokens, exposed, carried = [], [], set(map(id, objects))
        for block in frame_blocks(objects):
            for raw in self._raw_arrays(block.refs):
                if id(raw) not in carried:
                    exposed.append(token := self._keeper.lend(raw, ticket).root.token)
                    self._watch(raw, token, float("inf"))
            for root in self._roots(block.values):
                tokens.append(root.token)
                root.is_pandas_own = True
        if exposed:
            self._copies.has_shared = True  # Or else the log would pass over this.
        if tokens:
            self._log((HAND_OVER, ticket, tokens, exposed))

    def sample_open(self) -> None:
        """Look for writes to the arrays on which frames were made with `copy=False`."""
        self._look_at_new()
        self.open = {root for root in self.open if root.instance is not None}
        for root in self.open:
            self._keeper.sample_with_views(root, self._now())

    def check(self) -> None:
        """Log the raw arrays that have changed. One that a task is writing has to wait."""
        for key, (raw, before, token, since) in list(self.watched.items()):
            is_due = type(raw) not in native.real_types and self.watched.pop(key, None) is not None
            if is_due and not is_same(before, outline(raw), raw):
                self._log((SEEN, min(since, self._now()), token, since))

    def before_write(self, refs: Any) -> bool:
        roots = [root for block in blocks_of(refs) for root in self._roots(values_of(block))]
        roots = [root for root in roots if refs in root.refs]  # pandas has untracked blocks too.
        if not roots or os.getpid() != self._process:
            return False
        with self._lock:
            self._look_at_new()
            raws = self._raw_arrays(refs)
            # Only the first write waits, so that a loop of writes and calls stays parallel.
            if raws and not roots[0].was_asked and self._is_shared(roots[0], refs):
                return True
            has_news = self._look_at_bereft() or not roots[0].is_written
            for root in roots:
                root.was_asked |= bool(raws)
                root.is_pandas_own = not any(map(_can_be_written, raws))
                if has_news:
                    self._log((IN_PLACE, self._now(), root.token))
                root.is_written = True
            for raw in raws:
                self.before_raw_write(raw)
            if has_news:
                self._refuse()
        return False

    def before_raw_write(self, column: Any) -> None:
        for part in parts_of(column):
            if id(part) not in self.watched and (root := self._keeper.root_of(part)):
                self._on_watch()
                self._look_at_bereft()
                self._watch(part, root.token, now := self._now())
                self._log((COMPARE, now, []))  # It marks the time, for what goes after it.

    def hand_out(self, block: Any) -> None:
        """In the script, every other holder of a block's array is known."""

    def found_apart(self, first: Any, second: Any) -> None:
        roots = [*self._roots(first), *self._roots(second)]
        if len(roots) > 1 and any(root.refs for root in roots) and os.getpid() == self._process:
            with self._lock:
                self._log((COMPARE, self._now(), [root.token for root in roots]))
                self._settle()

    def _watch(self, raw: Any, token: int, since: float) -> None:
        self._on_watch()
        self.watched.setdefault(id(raw), (raw, outline(raw), token, since))

    def _raw_arrays(self, refs: Any) -> list[Any]:
        """Tessel's own garbage can hold a writable array, so a count alone is not enough."""
        return [
            raw
            for raw in self._held_outside(refs)
            if is_locked(raw) or was_handed_out(raw) or self._keeper.root_of(raw) in self.open
        ]

    def _held_outside(self, refs: Any) -> list[Any]:
        return [
            raw
            for raw, count in spare_references(refs)
            if count > (id(raw) in self.watched) + self._references_to(id(raw))
        ]

    def _look_at_new(self) -> None:
        while self._new:
            if (root := self._keeper.by_token.get(self._new.pop())) and self._seems_open(root):
                pointers.let_go()
                gc.collect()
                if self._seems_open(root):
                    self.open.add(root)
                    self._on_watch()

    def _seems_open(self, root: Kept) -> bool:
        return any(_can_be_written(raw) for refs in root.refs for raw in self._held_outside(refs))

    def _roots(self, column: Any) -> list[Kept]:
        return list(filter(None, map(self._keeper.root_of, parts_of(column))))

    def _is_shared(self, root: Kept, refs: Any) -> bool:
        self._look_at_bereft()
        self._settle()
        with self._copies.lock:
            return root.refs == (refs,) and bool(self._copies.frames.sharers(-root.token))

    def _follow(self, root: Kept, block: Any) -> None:
        root.block = weakref.ref(block, lambda _: self._bereft.add(root))

    def _look_at_bereft(self) -> bool:
        """Log the roots that only raw arrays have now, and say whether there are any."""
        has_any = False
        while self._bereft:
            root = self._bereft.pop()
            if blocks := [block for refs in root.refs for block in blocks_of(refs)]:
                self._follow(root, blocks[0])
            elif self._keeper.outlives(root, now := self._now()):
                may_be_held = root in self.open or root.token in self._new
                may_be_held = may_be_held or may_have_raw_arrays(root.instance)
                self._log((UNFRAME if may_be_held else LET_GO, now, root.token))
                has_any = True
        return has_any


def _can_be_written(raw: Any) -> bool:
    """A write to one of pandas' own kinds of array is heard of."""
    return is_array(raw) and native.is_writeable(raw)
