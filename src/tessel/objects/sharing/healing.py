"""Making the copies in a synced version one with those that the script has.

The script's own object takes a copy's place, or else an earlier one of the same version does. Views
of an array that it does not have go into one `Arena`. Any pair that is still apart is refused.
"""

import functools
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from tessel.cpython import native
from tessel.cpython.instances import own_dict
from tessel.objects.renaming.census import owner_of
from tessel.objects.renaming.memory import is_array
from tessel.objects.renaming.objects import Objects
from tessel.objects.sharing.arenas import OBJECTS, Arena
from tessel.objects.sharing.kept import Keeper
from tessel.objects.sharing.originals import Fault, Form, Place
from tessel.usercode.sites import has_finalizer
from tessel.values import codec, hooks, reducers
from tessel.values.errors import unfit
from tessel.values.report import Window
from tessel.values.windows import Extent, through


class Healing:
    """One sync of one version."""

    def __init__(
        self, keeper: Keeper, objects: Objects, places: dict[int, Place], data: codec.Buffer
    ) -> None:
        self._keeper, self._objects, self._places, self._data = keeper, objects, places, data
        self.healed: list[int] = []  #: The tags for which other objects have stood in.
        self._firsts: dict[Form, tuple[int, Any]] = {}  # Of the rest: a tag and its object.
        self._names = {tag: place[0][0].name_of(place[0][1]) for tag, place in places.items()}
        self._overlaps: dict[Form, list[Form]] = {}

    def stand_ins(self, into: Sequence[Any]) -> codec.StandIns:
        if len(self._places) > 1:
            for tag, target in zip(self._index[0] if into else (), into, strict=False):
                if target is not None:
                    self._note_first(tag, target)
        return {tag: functools.partial(self._stand_in, tag) for tag in self._places}

    def in_arenas(self) -> set[int]:
        """Return the tokens of the script's objects that may lie where the version's will."""
        forms = (form for place in self._places.values() for _, form in place)
        placed = (form for form in forms if form.original.site and form.original.site[0].is_in_use)
        others = (other for form in placed for other in self._overlapping(form))
        return {token for other in others for token in (*other.heirs, *other.named)}

    def leaves_copy_of_a_version(self) -> bool:
        """Say whether the script gets a copy of something that is at home in another version."""
        held = (each for tag in self._places.keys() - self.healed for each in self._places[tag])
        return any(copy is not f.original.home and not f.original.anchor for copy, f in held)

    def rivals(self) -> Iterator[tuple[int, set[int], int | None, Fault]]:
        """Yield a tag that is not healed, and the tokens and any tag of what is one with it."""
        for tag in self._places.keys() - self.healed:
            for copy, form in self._places[tag]:
                for other in self._overlapping(form):
                    first = self._firsts[other][0] if other in self._firsts else None
                    why = () if form.changer else form.blame(copy, None)
                    yield tag, {*other.heirs, *other.named}, first, why

    def _overlapping(self, form: Form) -> list[Form]:
        if form not in self._overlaps:
            self._overlaps[form] = [*form.original.overlapping(form)]
        return self._overlaps[form]

    @functools.cached_property
    def _index(self) -> tuple[list[int], dict[int, list[int]]]:
        return codec.index_of(self._data)

    def _stand_in(self, tag: int, copy: Any) -> Any:
        """Views of the same items are one object only if they have the same number."""
        view, number = self._like(tag, copy), self._names[tag]
        if type(number) is not int or not is_array(copy):
            return view
        is_healed = tag in self.healed[-1:]
        if (same := self._keeper.view_numbered(number)) is not None:
            return same if is_healed else view
        if is_healed and any(view is self._heir(form) for _, form in self._places[tag]):
            other = self._view(view, None, copy)
            view = view if other is None else other
        self._keeper.give_number(view, number)
        return view

    def _like(self, tag: int, copy: Any) -> Any:
        for _, form in self._places[tag]:
            if (own := self._own(form, copy)) is not None:
                _require_same_class(own, copy)
                self.healed.append(tag)
                if has_finalizer[type(copy)]:
                    native.skip_finalizer(copy)
                return own
        if is_array(copy) and copy.size and not copy.dtype.hasobject:
            copy = self._in_arena(tag, copy)
        self._note_first(tag, copy)
        return copy

    def _note_first(self, tag: int, instance: object) -> None:
        for _, form in self._places.get(tag, ()):
            if not form.changer:
                self._firsts.setdefault(form, (tag, instance))

    def _heir(self, form: Form | None) -> Any:
        for token in form.heirs if form else ():
            if (kept := self._keeper.by_token.get(token)) is not None:
                return kept.instance
        return self._firsts[form][1] if form in self._firsts else None

    def _own(self, form: Form, copy: Any) -> Any:
        original = form.original
        if form.view != () and (same := self._heir(form)) is not None:
            return same
        whole, other = self._heir(original.whole), self._heir(original.views.get(()))
        if form.view != () and is_array(copy):
            window = form.view
            if whole is None and original.base:
                outer, inner = map(original.extent_of, (original.base.view, form.view))
                whole = self._heir(original.base)
                window = outer and inner and (*outer[1:3], inner[0] - outer[0], *inner[1:])
            return None if whole is None or not window else self._view(whole, window, copy)
        if original.is_table or hooks.is_pending(whole):
            return None
        # What is left is an object and its `__dict__`.
        if form.view is None and type(other) is dict:
            with_one_dict(copy, other)
        if form.view is None or type(copy) is not dict:
            return None
        if kept := self._keeper.by_id.get(id(whole)):
            kept.has_lent_its_dict = True
        return other if whole is None else own_dict(whole)

    def _view(self, whole: Any, window: Window | None, copy: np.ndarray) -> Any:
        look = functools.partial(_view_like, copy, window)
        if type(whole) not in native.real_types:
            return look(whole)
        view = self._objects.peek(whole, None, look)
        if view is not None and type(copy) is not np.ndarray:
            self._objects.watch(view)
        return view

    def _in_arena(self, tag: int, copy: np.ndarray) -> np.ndarray:
        for _, form in self._places[tag]:
            site, extent = form.original.site, form.original.extent_of(form.view)
            if form.changer or not (site and extent):
                continue
            if (form.view or site[0].is_wider or site[0].is_in_use) and self._can_move(tag, form):
                moved = moved_to(site[0], extent, copy)
                if moved is not None:
                    return moved
        return copy

    def _can_move(self, tag: int, form: Form) -> bool:
        """Say whether all of the version's arrays that share memory with this one will follow."""
        places = (self._places.get(each, ()) for each in self._index[1].get(tag, ()))
        return all(
            [f.original for _, f in place if f.view != ()][:1] == [form.original]
            for place in places
        )


def _require_same_class(own: Any, copy: Any) -> None:
    """Tags are out of step if a pickle has had other parts from one time to the next."""
    if native.real_type(own).__name__ != type(copy).__name__ and not is_array(own):
        raise unfit(
            f"a result shares a {type(copy).__name__} with an argument, and Tessel has lost track"
            " of it. Have the task return a copy"
        )


def room_for(arena: Arena, extent: Extent, copy: np.ndarray) -> np.ndarray | None:
    has_objects = copy.dtype.str == OBJECTS
    if extent[1] != copy.shape or copy.dtype.hasobject != has_objects:
        return None
    return arena.array_at((*extent[:3], OBJECTS if has_objects else f"|V{copy.itemsize}"))


def moved_to(arena: Arena, extent: Extent, copy: np.ndarray) -> np.ndarray | None:
    """Return an array like `copy` that lies in an arena, if there can be one."""
    if (memory := room_for(arena, extent, copy)) is None:
        return None
    memory = memory.view(copy.dtype)
    memory[...] = np.ndarray.view(copy, np.ndarray)
    return _dressed_as(copy, memory)


def with_one_dict(owner: object, names: dict[str, Any] | None) -> Any:
    """Return an object's `__dict__`, which from now on is `names` if that is given."""
    if names is not None:
        object.__setattr__(owner, "__dict__", names)
    return own_dict(owner)


def are_one(first: object, second: object) -> bool:
    """Say whether no change to one of two objects can miss the other."""
    if is_array(first) and is_array(second):
        is_fixed = not (native.is_writeable(first) or native.is_writeable(second))
        return is_fixed or owner_of(first) is owner_of(second)
    names = (own_dict(each) for each in (first, second))
    return first is second or any(each is first or each is second for each in names)


def _view_like(copy: np.ndarray, window: Window | None, whole: Any) -> np.ndarray | None:
    view = through(whole, window) if window else np.ndarray.view(whole, np.ndarray)
    if view is None or (view.shape, view.itemsize) != (copy.shape, copy.itemsize):
        return None
    return _dressed_as(copy, view.view(copy.dtype))


def _dressed_as(copy: np.ndarray, view: np.ndarray) -> np.ndarray:
    if type(copy) is not np.ndarray:
        reducers.set_attributes(view := view.view(type(copy)), reducers.attributes(copy))
    if not copy.flags.writeable:
        view.flags.writeable = False
    return view
