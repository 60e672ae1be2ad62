"""Watching the global generators of `random` and `numpy.random`.

Line by line, every draw continues one stream, and tasks that run at once cannot. That matters only
once somebody has seeded the stream, so this module tells draws from seedings. It compares the raw
state, since asking a generator for its state takes longer than a small task.
"""

import ctypes
import functools
import random
from collections.abc import Callable
from types import ModuleType
from typing import Any

import numpy as np
import numpy.random

_STATE_BYTES = 625 * 4  # A Mersenne Twister's words, and its position in them.


class GlobalGenerator:
    def __init__(self, module: ModuleType, address: int, restore: str) -> None:
        self.name = module.__name__
        self.seeded = False  #: Whether the stream is repeatable now.
        self.drew_first = False  #: Whether there was a draw between `mark` and a seeding.
        self.on_seeding: Callable[[], None] = lambda: None
        self._state = memoryview((ctypes.c_char * _STATE_BYTES).from_address(address)).cast("B")
        self._marked = bytearray(self._state)
        self._seed = module.seed
        for name in "seed", restore:
            self._watch(module, name)

    def moved(self) -> bool:
        """Return whether the state differs from that at the last `mark`."""
        return self._marked != self._state

    def mark(self) -> None:
        self._marked[:] = self._state
        self.drew_first = False

    def scramble(self) -> None:
        """Start an unrepeatable stream."""
        self._seed()
        self.seeded = False
        self.mark()

    def _watch(self, module: ModuleType, name: str) -> None:
        original = getattr(module, name)

        @functools.wraps(original)
        def seed(*args: Any, **kwargs: Any) -> None:
            self.drew_first |= not self.seeded and self.moved()
            original(*args, **kwargs)
            self.seeded = any(value is not None for value in (*args, *kwargs.values()))
            self.on_seeding()

        seed.__module__, seed.__qualname__ = module.__name__, name
        setattr(module, name, seed)


_twister = np.random.mtrand._rand._bit_generator  # Held, so that its state stays where it is.
_probe = random.Random(1)
assert ctypes.string_at(id(_probe) + object.__basicsize__ + 4, 8) == (
    np.array(_probe.getstate()[1][:2], np.uint32).tobytes()
), "this Python lays out random.Random in an unknown way"

GENERATORS = (
    GlobalGenerator(random, id(random._inst) + object.__basicsize__, "setstate"),  # type: ignore[attr-defined]
    GlobalGenerator(np.random, _twister.ctypes.state_address, "set_state"),
)
