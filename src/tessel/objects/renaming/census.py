"""Finds every array that shares memory with a given one.

The collector cannot see arrays, an array does not know its views, and no search reaches what a
running line has only half evaluated. So `_births` lists each new array, from when both NumPy and
the gate are loaded, and the heap is searched for those that are older. Views are filed by the
object that owns their memory.
"""

import functools
import gc
from collections.abc import Iterator
from typing import Any

import numpy as np

from tessel.cpython import _births, native
from tessel.objects.renaming import _heap, pointers

_SLACK = 1000
#: These point straight into arrays, and the collector does not know them either.
_POINTING = np.void, np.record, np.nditer, np.flatiter, np.broadcast


def owner_of(array: Any) -> Any:
    """Return the object that owns an array's memory, looking past traps."""
    while True:
        cls = native.real_type(array)
        if issubclass(cls, np.ndarray):
            base = native.array_base(array)
        elif cls is memoryview:
            base = array.obj
        else:  # Such as the helper behind `as_strided`, or a Cython memory view.
            base = getattr(array, "base", None) if type(array) is cls else None
        if base is None or base is array:  # Cython's own array is its own base.
            return array
        array = base


class Census:
    def __init__(self) -> None:
        native.self_test_arrays(np.zeros(2)[1:])
        self._watched: set[type] = set()
        self._unwatched: set[type] = set()  # With their own allocators, so searched for each time.
        self._subclasses = -1
        # By an owner's id. Some of the views are dead, and other arrays may have their addresses.
        self._views: dict[int, set[int]] = {}
        self._room = _SLACK  # How many more may be filed before the dead ones are dropped.
        present = search_heap({*_POINTING})
        for cls in _POINTING:
            _births.watch_apart(cls, present)
        _births.watch_arrays(np.ndarray)
        self._watch_new_classes()

        def on_new_class(cls: Any, /, **options: Any) -> None:
            if _births.watch(cls):
                self._watched.add(cls)
            super(np.ndarray, cls).__init_subclass__(**options)  # type: ignore[misc]

        native.set_on_class(np.ndarray, "__init_subclass__", classmethod(on_new_class))

    def take_views(self, owner: object) -> list[Any]:
        """Return the live views of `owner`'s memory that are new or were given back."""
        if self._count_subclasses() != self._subclasses:
            self._watch_new_classes()
        for array in _births.take_fresh():
            self.file(array, owner_of(array))
        views = [*map(_births.living, self._views.pop(id(owner), ()))]
        if self._unwatched:
            views += search_heap(self._unwatched)
        return [view for view in views if view is not None and owner_of(view) is owner]

    def peek_views(self, owner: object) -> list[Any]:
        views = self.take_views(owner)
        for view in views:
            self.file(view, owner)
        return views

    def file(self, view: object, owner: object) -> None:
        """Have the next `take_views` of this owner return the view, if it still lives."""
        if view is not owner:
            self._views.setdefault(id(owner), set()).add(id(view))
            self._room -= 1
            if self._room < 0:
                self._drop_dead()

    def _drop_dead(self) -> None:
        filed, self._views, self._room = self._views, {}, _SLACK
        for key, addresses in filed.items():
            for view in map(_births.living, addresses):
                if view is not None and id(owner_of(view)) == key:
                    self._views.setdefault(key, set()).add(id(view))
                    self._room += 1

    def _count_subclasses(self) -> int:
        return sum(map(len, map(type.__subclasses__, (*self._watched, *self._unwatched))))

    def _watch_new_classes(self) -> None:
        new = set(_family(np.ndarray)) - self._watched - self._unwatched
        watched = set(filter(_births.watch, new))
        for array in search_heap(watched) if watched else ():
            _births.adopt(array)
        self._watched |= watched
        self._unwatched |= new - watched
        self._subclasses = self._count_subclasses()


census = functools.cache(Census)


def _family(cls: type) -> Iterator[type]:
    yield cls
    children: list[type] = type.__subclasses__(cls)
    for child in children:
        yield from _family(child)


def search_heap(classes: set[type]) -> list[Any]:
    """Return the instances of these classes that anything in the process refers to."""
    classes = classes | {trap for trap, real in native.real_types.items() if real in classes}
    found: dict[int, Any] = {}
    pointers.thaw()
    inside = _heap.sifted_referents(tuple(classes))
    seen: set[int] = set()
    while inside:
        holders = []
        for item in inside:
            cls = type(item)
            if cls in classes:
                found[id(item)] = item
                while issubclass(native.real_type(item), np.ndarray):
                    item = native.array_base(item)
                    if type(item) in classes:
                        found[id(item)] = item
            elif (cls is dict or cls is tuple) and not gc.is_tracked(item) and id(item) not in seen:
                seen.add(id(item))
                holders.append(item)
        inside = _heap.sifted_referents(tuple(classes), holders)
    return list(found.values())
