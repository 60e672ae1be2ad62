"""Whether a cache's fill may have made what no other process would, as an id or a stamp is."""

import inspect
import os
import random
from collections.abc import Callable
from typing import Any

from tessel.ambient.generators import GENERATORS
from tessel.ambient.installed import importing, packages
from tessel.cpython.bytecode import summarize
from tessel.values import caches, hooks
from tessel.values.parts import parts

_CLOCKS = frozenset({"now", "utcnow", "today", "time", "time_ns", "perf_counter", "monotonic"})
_MOST_BYTES = 2**16  # Larger arrays are compared, and the run is refused if they differ.


class Chance:
    def __init__(self, cache: caches.Copy, compute: Callable[[], Any]) -> None:
        self._compute, self._has_drawn, self._has_opened = compute, False, False
        self.has_moved_stream = False  #: A seeded one, whose later draws then differ.
        code = getattr(cache.cache.__wrapped__, "__code__", None)
        self.is_lone = bool(code and not any(inspect.getargs(code)))  #: Whether it has one entry.
        words = summarize(hooks.original_code(code)).words if code and self.is_lone else ()
        self._has_clock = not _CLOCKS.isdisjoint(words)

    def __call__(self) -> Any:
        def draw(size: int) -> bytes:
            self._has_drawn |= not importing.is_under_way()
            return usual(size)

        usual, opened = os.urandom, caches.files_opened()
        tests = [(each.begin_trial(), each.seeded) for each in GENERATORS]
        vars(os)["urandom"] = vars(random)["_urandom"] = draw
        try:
            return self._compute()
        finally:
            vars(os)["urandom"] = vars(random)["_urandom"] = usual
            drawn = [is_seeded for test, is_seeded in tests if test()]
            self._has_drawn, self.has_moved_stream = self._has_drawn or bool(drawn), any(drawn)
            self._has_opened = caches.files_opened() != opened

    def may_be_in(self, result: Any) -> bool:
        """Libraries draw names for their own objects and open files, which each process keeps."""
        if self.is_lone:  # Its file may change, or go. A lone number may be the descriptor.
            has_read = self._has_opened and type(result) is not int
            if not (self._has_clock or self._has_drawn or has_read):
                return False
        elif self._has_opened or not self._has_drawn:
            return False
        found, others = parts(result)
        size = sum(getattr(each, "nbytes", 0) + each.__sizeof__() for each in found)
        return size <= _MOST_BYTES and not any(map(packages.of, others))
