"""Finds every array that shares memory with a given one.

The collector cannot see arrays, and an array does not know its views. So the first time that a task
writes an array, the heap is searched once, and from then on `native.Births` lists each new array.
Views are filed by the object that owns their memory. Scripts that write no array pay nothing.
"""

import _imp
import functools
import gc
import inspect
import os
import sys
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from tessel.script import native

_TIDY_SECONDS = 0.1
_SLACK = 1000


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
        if base is None:
            return array
        array = base


class Census:
    def __init__(self) -> None:
        native.self_test_arrays(np.zeros(2)[1:])
        self._lock = threading.RLock()
        self._births: dict[type, native.Births] = {}
        self._filed: dict[int, tuple[native.Births, int]] = {}  # Address: its list, its owner's id.
        self._views: dict[int, set[int]] = {}  # An owner's id: addresses, some of them dead.
        self._tidy_at, self._subclasses = _SLACK, -1
        threading.Thread(target=self._tidy_forever, name="tessel", daemon=True).start()
        os.register_at_fork(after_in_child=self._stop)
        self._loading, self._has_gaps, self._is_stopped = 0, False, False
        for name in "create_dynamic", "exec_dynamic":
            setattr(_imp, name, functools.partial(self._load_compiled, getattr(_imp, name)))

    def take_views(self, owner: object) -> list[Any]:
        """Return the live views of `owner`'s memory that are new or were given back."""
        with self._lock:
            if self._has_gaps or self._count_subclasses() != self._subclasses:
                self._watch_new_classes()
                self._subclasses = self._count_subclasses()
            for births in self._births.values():
                if births.addresses:
                    self._file(births)
            views = map(native.living, self._views.pop(id(owner), ()))
            return [view for view in views if view is not None]

    def give_back(self, view: object, owner: object) -> None:
        with self._lock:
            if view is not owner and id(view) in self._filed:
                self._views.setdefault(id(owner), set()).add(id(view))

    def _file(self, births: native.Births) -> None:
        for address in self._take_living(births):
            array = native.living(address)
            owner = address if array is None else id(owner_of(array))
            if owner != address:
                self._views.setdefault(owner, set()).add(address)
            self._filed[address] = births, owner

    def _take_living(self, births: native.Births) -> list[int]:
        """Empty the list of new arrays, and free the dead ones."""
        addresses = births.addresses[:]
        del births.addresses[: len(addresses)]
        living = []
        for address in addresses:
            if native.is_dead(address):
                births.free(address)
            else:
                living.append(address)
        return living

    def _count_subclasses(self) -> int:
        return sum(map(len, map(type.__subclasses__, self._births)))

    def _watch_new_classes(self) -> None:
        new = {cls for cls in _family(np.ndarray) if cls not in self._births}
        for cls in new:
            self._births[cls] = native.Births(cls)
            if self._loading:
                self._births[cls].pause()
        classes = set(self._births) if self._has_gaps else new
        self._has_gaps = bool(self._loading)
        for array in search_heap(classes) if classes else ():
            if id(array) not in self._filed:
                self._births[native.real_type(array)].addresses.append(id(array))
        for cls in classes:  # Some were listed already.
            listed = self._births[cls].addresses
            listed[: len(listed)] = dict.fromkeys(listed)

    def _tidy_forever(self) -> None:
        while True:
            time.sleep(_TIDY_SECONDS)
            with self._lock:
                count = len(self._filed) + sum(len(b.addresses) for b in self._births.values())
                if count > self._tidy_at:
                    self._tidy_at = 2 * self._free_dead() + _SLACK

    def _free_dead(self) -> int:
        """Return how many arrays are left. New ones stay unfiled: they may be half made."""
        for address in list(filter(native.is_dead, self._filed)):
            births, owner = self._filed.pop(address)
            if views := self._views.get(owner):
                views.discard(address)
                if not views:
                    del self._views[owner]
            births.free(address)
        for births in self._births.values():
            births.addresses.extend(self._take_living(births))
        return len(self._filed) + sum(len(births.addresses) for births in self._births.values())

    def _load_compiled(self, load: Callable[..., Any], *args: Any) -> Any:
        """A compiled module may derive a class from `ndarray`, which would inherit the hooks."""
        if self._is_stopped:
            return load(*args)
        with self._lock:
            self._loading += 1
            self._has_gaps = True
            for births in self._births.values():
                births.pause()
        try:
            return load(*args)
        finally:
            with self._lock:
                self._loading -= 1
                for births in () if self._loading else self._births.values():
                    births.resume()

    def _stop(self) -> None:
        self._is_stopped = True
        for births in self._births.values():
            births.stop()


def _family(cls: type) -> Iterator[type]:
    yield cls
    children: list[type] = type.__subclasses__(cls)
    for child in children:
        yield from _family(child)


def search_heap(classes: set[type]) -> list[Any]:
    """Return the instances of these classes that anything in the process refers to."""
    classes = classes | {trap for trap, real in native.real_types.items() if real in classes}
    found: dict[int, Any] = {}
    # Not a display: a list being built is among the objects, and would hold them all in a cycle.
    holders = gc.get_objects()
    holders.append(_running_locals())
    seen: set[int] = set()
    while holders:
        inside = gc.get_referents(*holders)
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
    return list(found.values())


def _running_locals() -> list[object]:
    """Return the variables of running functions, which the collector does not report."""
    values: list[object] = []
    for top in sys._current_frames().values():
        frame: Any = top
        while frame is not None:
            if frame.f_code.co_flags & inspect.CO_OPTIMIZED and frame.f_globals is not globals():
                variables = frame.f_locals
                values += variables.values()
                # Before 3.13 this is a copy that the frame keeps, and it would keep them alive.
                if type(variables) is dict and sys.getrefcount(variables) == 3:
                    variables.clear()
            frame = frame.f_back
    return values
