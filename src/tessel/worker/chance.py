"""Whether a cache's fill may have made what no other process would, as an id or a stamp is."""

import inspect
import os
import random
from collections.abc import Callable
from typing import Any

from tessel.ambient.generators import GENERATORS
from tessel.ambient.installed import importing, packages
from tessel.values import caches, codec, made
from tessel.values.encoder import can_travel
from tessel.values.parts import parts

_MOST_BYTES = 2**16  # Larger arrays are compared, and the run is refused if they differ.


class Chance:
    def __init__(self, cache: caches.Copy, compute: Callable[[], Any]) -> None:
        self._compute, self._has_drawn, self._has_opened = compute, False, False
        self.has_moved_stream = False  #: A seeded one, whose later draws then differ.
        code = getattr(cache.cache.__wrapped__, "__code__", None)
        self.is_lone = bool(code and not any(inspect.getargs(code)))  #: Whether it has one entry.
        self._keeps_all = cache.cache.cache_info().maxsize is None
        self._is_named = cache.tally.names_chance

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
        is_stamp = self._is_named and self._keeps_all and type(result) is not int
        if self.is_lone:  # Its file may change, or go. A lone number may be the descriptor.
            has_read = self._has_opened and type(result) is not int
            if not (self._is_named or self._has_drawn or has_read):
                return False
        elif self._has_opened or not (self._has_drawn or is_stamp):
            return False
        found, others = parts(result)
        size = sum(getattr(each, "nbytes", 0) + each.__sizeof__() for each in found)
        theirs = [*filter(packages.of, others)]
        if size > _MOST_BYTES or not theirs:
            return size <= _MOST_BYTES
        is_data = all(map(made.is_data, theirs)) and not self._has_opened and can_travel(result)
        return is_data and sum(map(len, codec.encode([result]))) <= _MOST_BYTES
