"""The script's own objects that a version may hold a copy of: when each changes, and when it goes.

Nothing tells of either, and lists and dicts allow no weak references. So each is kept by a strong
one, and is *sampled*: its outline is compared with the last. Its reference count shows when only
Tessel has it. An array's memory lives on in its base and its views, so those go together.
"""

import array
import collections
import contextlib
import gc
import itertools
import sys
import weakref
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import Any

import numpy as np

from tessel.cpython import native
from tessel.cpython.instances import own_dict
from tessel.objects.renaming.census import owner_of
from tessel.objects.renaming.memory import Region, is_array, is_covered, layout_of
from tessel.objects.renaming.objects import Objects
from tessel.objects.sharing.copies import ADJOIN, CHANGE, GONE, LET_GO, MERGE, SEEN
from tessel.objects.sharing.originals import view_numbers
from tessel.values._digest import Sample, digest, doubtful
from tessel.values.members import is_extension
from tessel.values.outlines import array_outline, is_same, is_small, outline, take_digest
from tessel.values.report import Window
from tessel.values.windows import Extent

#: The time from one thing that the script does between two calls to the next.
TICK = 2**-22
_MAX_SIBLINGS = 64  # Among more, a write counts as a change to each view that it overlaps.
_YOUNG_CALLS, _FIRST_SWEEP = 3, 16


class Kept(Sample):
    __slots__ = (
        *("base", "has_lent_its_dict", "is_over_a_buffer", "key", "lent", "outline", "token"),
        *(
            "block",
            "changed",
            "encoded",
            "is_pandas_own",
            "is_written",
            "refs",
            "views",
            "was_asked",
        ),
    )

    def __init__(self, instance: object, token: int) -> None:
        self.instance, self.token, self.unnamed = instance, token, 1
        self.outline: object = None  #: As it was sampled. None if it is only the base of a view.
        self.encoded: int | None = None  #: The checksum of a call's copy that had that outline.
        self.changed = 0.0  #: When a change was last seen.
        self.lent = 0.0  #: When a copy of it may last have been made.
        self.is_over_a_buffer = False  #: Its memory is an object's that the script can change.
        self.has_lent_its_dict = False  #: A sync has put its `__dict__` into a result.
        # These five are for a root that has columns in it; see `objects.sharing.columns`.
        self.refs: tuple[Any, ...] = ()  #: pandas' lists of the blocks that share them.
        self.block: weakref.ref[Any] | None = None  #: One of those blocks.
        self.is_pandas_own = False  #: pandas writes it, and any other writer is heard of.
        self.is_written = False  #: The log has a write by pandas since it was last lent.
        self.was_asked = False  #: A write has waited to learn whether a result shares it.
        self.base: Kept | None = None
        self.views: dict[object, Kept] | None = None
        self.key: object = None  #: Its own among the views of its base.

    @property
    def root(self) -> "Kept":
        return self if self.base is None else self.base.root

    def window(self) -> Window:
        """Return where a view lies in its root."""
        (start, shape, strides, _), inner = _extent(self.root.instance), _extent(self.instance)
        return shape, strides, inner[0] - start, *inner[1:]


class Keeper:
    def __init__(self, objects: Objects, log: Callable[[Any], None]) -> None:
        self.by_id: dict[int, Kept] = {}
        self.by_token: dict[int, Kept] = {}
        #: Those that were new at the last few calls. Most are temporaries, and some are large.
        self.young: collections.deque[list[Kept]] = collections.deque([[]])
        self.has_young = False
        self.sweep_at = _FIRST_SWEEP
        self._objects, self._log = objects, log
        self.trapped: set[Kept] = set()  #: Arrays that tasks may be writing by another name.
        self.last_writer = 0  #: The ticket of the last call that wrote anything.
        #: A time by which the log has said what became of each object that is no longer kept.
        self.last_parting = 0.0
        self._tokens = itertools.count(1)
        self._numbers: dict[int, int] = {}  # Of views, by id.
        self._numbered: dict[int, weakref.ref[Any]] = {}

    def lend(self, instance: object, time: float, checksum: int | None = None) -> Kept:
        """Keep an object, and sample it. `checksum` is of its contents as a call carries them."""
        kept = self.by_id.get(id(instance)) or self._add(instance)
        kept.lent, kept.root.is_written = time, False
        self.sample(kept, time, checksum)
        return kept

    def number_of(self, view: object) -> int:
        """Tell apart the views of the same memory. Return 0 if its token does."""
        if id(view) not in self._numbers and id(view) not in self.by_id:
            self.give_number(view, next(view_numbers))
        return self._numbers.get(id(view), 0)

    def give_number(self, view: object, number: int) -> None:
        key, numbers, views = id(view), self._numbers, self._numbered
        numbers[key] = number

        def refer(real: object) -> weakref.ref[Any]:
            return weakref.ref(real, lambda _: views.pop(numbers.pop(key, 0), None))

        is_trapped = type(view) in native.real_types
        views[number] = self._objects.peek(view, None, refer) if is_trapped else refer(view)

    def root_of(self, instance: object) -> Kept | None:
        while instance is not None and id(instance) not in self.by_id:
            instance = _base_of(instance) if is_array(instance) else None
        return (kept := self.by_id.get(id(instance))) and kept.root

    def sample_with_views(self, root: Kept, time: float) -> None:
        for kept in _family(root):
            if kept.outline is not None:
                self.sample(kept, time)

    def outlives(self, root: Kept, time: float) -> bool:
        """Bury it unless the script still has some of its memory, and say which."""
        self._bury_unnamed([root], time)
        if root.instance is not None:  # One of pandas' own arrays may be kept, and hold it.
            outer = [kept for kept in self.by_id.values() if is_extension[type(kept.instance)]]
            self._bury_unnamed([*outer, root], time)
        return root.instance is not None

    def view_numbered(self, number: int) -> Any:
        return reference() if (reference := self._numbered.get(number)) else None

    def lend_again(self, objects: Collection[Kept], time: float) -> bool:
        """Do as `lend` for each of these. Return False if one of them is kept no more."""
        for kept in objects:
            if kept.instance is None:
                return False
            kept.lent = time
        for kept in doubtful(objects, time, time == self.last_writer):
            self.sample(kept, time)
        return True

    def sample(self, kept: Kept, time: float, checksum: int | None = None) -> None:
        instance, is_trapped, encoded = kept.instance, False, None
        found: object
        if (cls := type(instance)) is dict or cls is list:
            found = kept.digest = digest(instance)
            if found != kept.outline:
                if kept.outline is not None:
                    self._log((CHANGE, kept.sampled + TICK / 2, kept.token))
                    kept.changed = time
                kept.outline, kept.encoded = found, None
        elif is_trapped := cls in native.real_types:
            self.trapped.add(kept)
            found, kept.digest = self._outline_of_trapped(instance), 0
        elif checksum is not None and not is_array(instance):
            is_known = checksum == kept.encoded and kept.outline is not None
            found, kept.digest, encoded = (
                kept.outline if is_known else outline(instance),
                0,
                checksum,
            )
        elif checksum is not None:
            found = array_outline(instance.shape, instance.dtype, checksum)
            if found != kept.outline:
                kept.digest = 0
        elif kept.outline is None:  # Most objects are never sampled a second time.
            found, kept.digest = outline(instance), 0
        elif kept.digest and kept.digest == digest(instance):
            found = kept.outline
        else:
            take_digest(kept)
            found = outline(instance)
        if found is not kept.outline and found != kept.outline:
            if kept.outline is not None and not is_same(kept.outline, found, instance):
                since = kept.sampled + (0 if is_trapped and kept.saw_write else TICK / 2)
                is_unheard = is_array(instance) and not (is_trapped or kept.root.is_pandas_own)
                if is_unheard and may_be_a_column(kept):
                    self._log((SEEN, since, kept.root.token, since))
                self._log((CHANGE, since, kept.token))
                kept.root.changed = time
            kept.outline, kept.encoded = found, None
        kept.encoded = encoded or kept.encoded
        kept.sampled, kept.saw_write = time, time == self.last_writer

    def inspect(self, groups: Iterable[Collection[Kept]], time: float) -> list[Kept]:
        """Sample these objects, and bury those that have gone. Return any that are kept no more."""
        count, saw_write, gone = -1, time == self.last_writer, []
        while count != len(self.by_id):  # One that goes may have held another.
            count = len(self.by_id)
            for group in groups:
                for kept in doubtful(group, time, saw_write):
                    self._bury_unnamed((kept,), time - TICK / 2)
                    if kept.instance is None:
                        gone.append(kept)
                    elif kept.outline is not None and kept.sampled != time:
                        self.sample(kept, time)
        return gone

    def sampled(self) -> list[Kept]:
        return [kept for kept in self.by_id.values() if kept.outline is not None]

    def has_relatives(self, instance: object) -> bool:
        return is_array(instance) and id(_base_of(instance)) in self.by_id

    def absorb_views(self, kept: Kept) -> None:
        """Let an array that a task is about to write answer for the views that lie inside it."""
        views = _family(kept)[1:]
        siblings = kept.base.views.values() if kept.base and kept.base.views else ()
        if 1 < len(siblings) <= _MAX_SIBLINGS:
            memory = Region(kept.instance)
            others = (other for other in siblings if other is not kept and not other.views)
            views += [other for other in others if memory.contains(Region(other.instance))]
        for view in reversed(views):
            if view.outline is not None:
                self.sample(view, kept.sampled)
                (start, *inner, _), (at, *outer) = _extent(view.instance), _extent(kept.instance)
                window = *inner, at - start, *outer
                self._log((MERGE, kept.sampled, view.token, kept.token, window))
            self._remove(view)

    def hand_over(self, kept: Kept, ticket: float, *, is_changed: bool) -> None:
        """A task writes this object, so its version has the script's copy now."""
        if is_changed:
            self._log((CHANGE, ticket, kept.token))
        self._log((GONE, ticket, kept.token))
        self.last_parting = ticket
        self._remove(kept)

    @contextlib.contextmanager
    def updating(self, chosen: list[Kept], time: float) -> Iterator[None]:
        """What Tessel does to these objects in this context is no change."""
        for kept in chosen:
            self.sample(kept, time)
        try:
            yield
        finally:
            for kept in chosen:
                if kept.instance is not None:
                    kept.outline = None
                    self.trapped.discard(kept)
                    self.sample(kept, time)

    def references_to(self, key: int) -> int:
        """Count this one's, and those of views that nothing else has."""
        if (kept := self.by_id.get(key)) is None:
            return 0
        views = (kept.views or {}).values()
        return 1 + sum(not any(map(self._is_named, _family(view))) for view in views)

    def sweep_young(self, time: float) -> None:
        young = self.young
        for batch in young:
            self._bury_unnamed(batch, time)
        young.append([])
        while len(young) > _YOUNG_CALLS or (len(young) > 1 and not young[0]):
            young.popleft()
        self.has_young = len(young) > 1

    def sweep(self, time: float, matters: Callable[[Kept], bool]) -> None:
        """Let go of what no copy is known or suspected of, and of what the script has dropped."""
        for kept in reversed(list(self.by_id.values())):  # Views come before their bases.
            if not kept.views and not matters(kept):
                self._remove(kept)
        count = -1
        while count != len(self.by_id):  # One that goes may have held an older one.
            count = len(self.by_id)
            self._bury_unnamed([kept for kept in self.by_id.values() if kept.base is None], time)
        for root in self._in_dead_cycles():
            self._bury(root, time)
        self.sweep_at = _FIRST_SWEEP + 2 * len(self.by_id)

    def _add(self, instance: object) -> Kept:
        kept = Kept(instance, next(self._tokens))
        if is_array(instance) and (owner := _base_of(instance)) is not None:
            kept.base = base = self.by_id.get(id(owner)) or self._add(owner)
            # Each `grid[i]` is a new object, and is the same as the last for all that matters.
            is_plain = native.real_type(instance) is np.ndarray
            kept.key = (layout_of(instance), native.is_writeable(instance)) if is_plain else kept
            base.views = base.views or {}
            if (twin := base.views.setdefault(kept.key, kept)) is not kept:
                return twin
            kept.unnamed = 0  # It goes only with its base.
            base.unnamed += base.base is None
        elif is_array(instance):
            kept.is_over_a_buffer = type(owner_of(instance)) in (bytearray, array.array)
        self.by_id[id(instance)] = self.by_token[kept.token] = kept
        self.young[-1].append(kept)
        self.has_young = True
        return kept

    def _remove(self, kept: Kept) -> None:
        del self.by_id[id(kept.instance)], self.by_token[kept.token]
        self.trapped.discard(kept)
        if kept.base is None and may_be_a_column(kept):
            self._log((LET_GO, 0, kept.token))
            kept.refs, kept.block = (), None
        if kept.base is not None and kept.base.views is not None:
            del kept.base.views[kept.key]
            kept.base.unnamed -= kept.base.base is None
        kept.instance = kept.base = kept.key = kept.outline = kept.guard = None

    def _bury_unnamed(self, candidates: Iterable[Kept], time: float) -> None:
        for kept in candidates:
            root = kept if kept.base is None else kept.root
            if root.instance is None or self._is_named(root):
                continue
            if not (root.views and any(map(self._is_named, _family(root)))):
                self._bury(root, time)

    def _in_dead_cycles(self) -> list[Kept]:
        """Return the objects that only each other refer to, as a model and its parts may."""
        table = self.by_id
        if all(type(kept.instance) in (dict, list, np.ndarray) for kept in table.values()):
            return []
        inside = {
            kept: [table[key] for key in _referents(kept.instance) if key in table]
            for kept in table.values()
        }
        counts = collections.Counter(itertools.chain.from_iterable(inside.values()))
        reached = [kept for kept in inside if self._is_named(kept, counts[kept])]
        alive = set(reached)
        for kept in reached:
            new = {*inside[kept], *(kept.views or {}).values(), kept.base or kept} - alive
            alive |= new
            reached += new
        return [kept for kept in inside if kept not in alive and kept.base is None]

    def _bury(self, root: Kept, time: float) -> None:
        family = _family(root)
        lent = [member for member in family if member.outline is not None]
        for member in lent:
            self.sample(member, time)
        if len(lent) > 1:
            self._log((ADJOIN, time, {member.token: _extent(member.instance) for member in lent}))
            self.last_parting = time
        for member in lent:
            self._log((GONE, time, member.token))
        for member in reversed(family):
            self._remove(member)

    def _is_named(self, kept: Kept, besides: int = 0) -> bool:
        if kept.is_over_a_buffer and sys.getrefcount(owner_of(kept.instance)) > 2:
            return True
        if kept.has_lent_its_dict:
            ours = 2 + (id(own_dict(kept.instance)) in self.by_id)
            if sys.getrefcount(own_dict(kept.instance)) > ours:
                return True
        own = 2 + besides + len(kept.views or ())  # With that of the call which counts them.
        return sys.getrefcount(kept.instance) > own + self._objects.references_to(id(kept.instance))

    def _outline_of_trapped(self, array: object) -> object:
        """An array that tasks are writing, by this name or another, changes with each of them."""
        block = self._objects.held[id(array)].block
        if block is None:
            return 0
        if block.is_written and (pending := block.overlapping(region := Region(array))):
            rest = 0 if is_covered(region, pending) else _hashable(outline(region.window))
            return hash((rest, *((part.cell.version, len(part.cell.logs)) for part in pending)))
        return self._objects.peek(array, None, outline)


def may_be_a_column(kept: Kept) -> bool:
    item = kept.instance
    return "pandas" in sys.modules and (is_array(item) or is_extension[native.real_type(item)])


def _hashable(found: object) -> object:
    """The outline of an array of objects has lists in it."""
    return tuple(map(_hashable, found)) if isinstance(found, list | tuple) else found


def _family(kept: Kept) -> list[Kept]:
    """Return an object, and then its views and theirs."""
    family = [kept]
    for view in kept.views.values() if kept.views else ():
        family += _family(view)
    return family


def _referents(holder: object) -> list[int]:
    """Return the ids of some of the objects that this one refers to, once for each reference."""
    if is_array(holder) or not is_small(holder):
        return []
    names = own_dict(holder)
    return list(map(id, gc.get_referents(holder) if names is None else names.values()))


def _extent(array: object) -> Extent:
    address, shape, strides, dtype = layout_of(array)
    return address, shape, strides, f"|V{dtype.itemsize}"


def _base_of(array: object) -> object:
    """Return the array that this one is a view of, if any, looking past a helper between them."""
    base = native.array_base(array)
    if base is not None and not is_array(base):
        base = getattr(base, "base", None)
    return base if is_array(base) else None
