"""Watching the global generators of `random` and `numpy.random`.

Line by line, every draw continues one stream, and tasks that run at once cannot. That matters only
once somebody has seeded the stream, so this module tells draws from seedings. It compares the raw
state, since asking a generator for its state takes longer than a small task.

Import it before the script's first line. It leaves NumPy for the script to import.
"""

import ctypes
import functools
import importlib.machinery
import operator
import random
import struct
import sys
from types import ModuleType
from typing import Any

from tessel.values._guard import Guard

_STATE_BYTES = 625 * 4  # A Mersenne Twister's words, and its position in them.


class GlobalGenerator:
    def __init__(self, module: ModuleType, owner: object, address: int, restore: str) -> None:
        self.name = module.__name__
        self.reseeded = False  #: Whether there has been a seeding since `mark`.
        self.drew_first = False  #: Whether there was a draw before the first of those.
        self._owner = owner  # Held, so that its state stays where it is.
        self._state = memoryview((ctypes.c_char * _STATE_BYTES).from_address(address)).cast("B")
        self._marked = bytearray(self._state)
        #: Says whether the state differs from that at the last `mark`.
        self.moved = functools.partial(operator.ne, self._marked, self._state)
        untouched.expect_memory(self._state, self._marked)
        untouched.expect_attribute(self, "reseeded", False)
        self.original_seed = module.seed
        for name in "seed", restore:
            self._watch(module, name)

    @property
    def seeded(self) -> bool:
        """Whether the stream is repeatable now."""
        return self.name in seeded

    def mark(self) -> None:
        self._marked[:] = self._state
        self.reseeded = self.drew_first = False

    def scramble(self) -> None:
        """Start an unrepeatable stream."""
        self.original_seed()
        self.set_seeded(False)
        self.mark()

    def rewind(self) -> None:
        """Go back to the unrepeatable stream of the last `mark`. It is quicker than `scramble`."""
        self.original_seed(0)  # It also drops a spare Gaussian, which lies outside the state.
        self._state[:] = self._marked
        self.set_seeded(False)
        self.mark()

    def set_seeded(self, repeatable: bool) -> None:
        global seeded
        seeded = tuple(sorted({*seeded, self.name} if repeatable else {*seeded} - {self.name}))

    def _watch(self, module: ModuleType, name: str) -> None:
        original = getattr(module, name)

        @functools.wraps(original)
        def seed(*args: Any, **kwargs: Any) -> None:
            self.drew_first |= not self.reseeded and self.moved()
            self.reseeded = True
            original(*args, **kwargs)
            self.set_seeded(any(value is not None for value in (*args, *kwargs.values())))

        seed.__module__, seed.__qualname__ = module.__name__, name
        setattr(module, name, seed)


#: Those that are loaded.
GENERATORS: list[GlobalGenerator] = []
#: Says whether none of them has moved or been seeded since its `mark`.
untouched = Guard()
#: Names of the modules whose streams are repeatable now.
seeded: tuple[str, ...] = ()


def _watch_python() -> None:
    probe, start = random.Random(1), object.__basicsize__
    *words, position = probe.getstate()[1]
    if ctypes.string_at(id(probe) + start, _STATE_BYTES) != struct.pack("625I", position, *words):
        raise ImportError("this Python lays out random.Random in a way that Tessel does not know")
    owner = vars(random)["_inst"]
    GENERATORS.append(GlobalGenerator(random, owner, id(owner) + start, "setstate"))


def _watch_numpy(module: ModuleType) -> None:
    twister = module.get_bit_generator()
    GENERATORS.append(GlobalGenerator(module, twister, twister.ctypes.state_address, "set_state"))


class _NumpyFinder:
    """Watches `numpy.random` from the moment that it is imported."""

    def find_spec(self, name: str, path: Any, target: Any = None) -> Any:
        spec: Any = name == "numpy.random" and importlib.machinery.PathFinder.find_spec(name, path)
        if spec:
            execute = spec.loader.exec_module

            def execute_and_watch(module: ModuleType) -> None:
                execute(module)
                _watch_numpy(module)

            spec.loader.exec_module = execute_and_watch
        return spec or None


_watch_python()
if "numpy.random" in sys.modules:
    _watch_numpy(sys.modules["numpy.random"])
else:
    sys.meta_path.insert(0, _NumpyFinder())
