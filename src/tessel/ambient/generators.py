"""Watching the global generators of `random`, `numpy.random` and Numba.

Line by line, every draw continues one stream, and tasks that run at once cannot. That matters only
once somebody has seeded the stream, so this module tells draws from seedings. It compares the raw
state, since asking a generator for its state takes longer than a small task.

Import it before the script's first line. It leaves NumPy for the script to import.
"""

import contextlib
import ctypes
import functools
import importlib
import operator
import os
import random
import struct
from collections.abc import Callable, Iterator
from types import ModuleType
from typing import Any

from tessel.values import after_import
from tessel.values._guard import Guard

PLACE = "=generator "  #: No environment variable can start like this.
#: Among the `seeded`, while `numpy.random` has a bit generator that cannot be watched.
REPLACED = "numpy.random.set_bit_generator"
#: Among the `seeded`, after the name of one that may have been seeded before Tessel was there.
EARLY = " before the import"
_STATE_BYTES = 625 * 4  # A Mersenne Twister's words, and its position in them.


class GlobalGenerator:
    """Whoever makes one must call `before_seeding` and `set_seeded` at each seeding."""

    def __init__(self, name: str, owner: object, address: int, seed: Callable[..., object]) -> None:
        self.name = name
        self.place = PLACE + self.name  #: Its name in events.
        self.reseeded = False  #: Whether there has been a seeding since `mark`.
        self.drew_first = False  #: Whether there was a draw before the first of those.
        self.owner = owner  #: Held, so that its state stays where it is.
        self._state = memoryview((ctypes.c_char * _STATE_BYTES).from_address(address)).cast("B")
        self._marked = bytearray(self._state)
        #: Says whether the state differs from that at the last `mark`.
        self.moved = functools.partial(operator.ne, self._marked, self._state)
        untouched.expect_memory(self._state, self._marked)
        untouched.expect_attribute(self, "reseeded", False)
        self.original_seed = seed
        self._in_trial: list[bytes] = []  # The states at its start, and at its first seeding.
        GENERATORS.append(self)

    @property
    def seeded(self) -> bool:
        """Whether the stream is repeatable now."""
        return self.name in seeded

    @property
    def has_drawn(self) -> bool:
        """Whether there has been a draw since `mark`, before any seeding."""
        return self.drew_first or (not self.reseeded and self.moved())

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

    def set_seeded(self, repeatable: bool, *, is_early: bool = False) -> None:
        global seeded
        own = self.name, self.name + EARLY
        seeded = tuple(sorted({*seeded}.difference(own).union(own[: repeatable + is_early])))

    def begin_trial(self) -> Callable[[], bool]:
        """Return a test for a draw before any seeding from now on. No `mark` affects it."""
        states = self._in_trial = [bytes(self._state)]
        is_hidden = REPLACED in seeded and self.name == "numpy.random"
        return lambda: is_hidden or [*states, bytes(self._state)][1] != states[0]

    def before_seeding(self) -> None:
        if len(self._in_trial) == 1:
            self._in_trial.append(bytes(self._state))
        self.drew_first = self.has_drawn
        self.reseeded = True

    def watch(self, module: ModuleType, *names: str) -> None:
        for name in names:
            setattr(module, name, self._watched(getattr(module, name), module.__name__, name))

    def _watched(self, original: Any, module: str, name: str) -> Any:
        @functools.wraps(original)
        def seed(*args: Any, **kwargs: Any) -> None:
            self.before_seeding()
            original(*args, **kwargs)
            self.set_seeded(any(value is not None for value in (*args, *kwargs.values())))

        seed.__module__, seed.__qualname__ = module, name
        watchers[id(original)] = seed
        return seed


#: What stands in for each function that seeds, by that function's id.
watchers: dict[int, Any] = {}
#: Those that are loaded.
GENERATORS: list[GlobalGenerator] = []
#: Says whether none of them has moved or been seeded since its `mark`.
untouched = Guard()
#: Names of the modules whose streams are repeatable now.
seeded: tuple[str, ...] = ()


@contextlib.contextmanager
def put_back() -> Iterator[None]:
    """For a library's seeding that the user's code has not asked for, and which may seed these."""
    global seeded
    names, before = seeded, [(g, bytes(g._state), g.reseeded, g.drew_first) for g in GENERATORS]
    try:
        yield
    finally:
        seeded = names
        for each, state, reseeded, drew_first in before:
            each._state[:], each.reseeded, each.drew_first = state, reseeded, drew_first


def _watch_python() -> None:
    probe, start = random.Random(1), object.__basicsize__
    *words, position = probe.getstate()[1]
    if ctypes.string_at(id(probe) + start, _STATE_BYTES) != struct.pack("625I", position, *words):
        raise ImportError("this Python lays out random.Random in a way that Tessel does not know")
    owner = vars(random)["_inst"]
    GlobalGenerator("random", owner, id(owner) + start, random.seed).watch(
        random, "seed", "setstate"
    )


def _watch_numpy(module: ModuleType) -> None:
    twister = module.get_bit_generator()
    seed, replace = module.seed, module.set_bit_generator

    @functools.wraps(seed)
    def seed_the_twister(*value: int) -> None:
        if REPLACED in seeded:
            set_bit_generator(twister)
        seed(*value)

    @functools.wraps(replace)
    def set_bit_generator(bitgen: Any) -> None:
        global seeded
        replace(bitgen)
        generator.before_seeding()
        generator.set_seeded(True)
        seeded = tuple(sorted({*seeded} - {REPLACED} if bitgen is twister else {*seeded, REPLACED}))

    address = twister.ctypes.state_address
    generator = GlobalGenerator(module.__name__, twister, address, seed_the_twister)
    generator.watch(module, "seed", "set_state")
    set_bit_generator.__module__ = module.__name__
    vars(module)["set_bit_generator"] = watchers[id(replace)] = set_bit_generator


def _watch_numba(helpers: ModuleType) -> None:
    """Compiled code has generators of its own, and seeds them by one function that it links to."""

    def watch(name: str, address: int) -> GlobalGenerator:
        def seed(value: int | None = None) -> None:
            helpers.rnd_seed(address, os.urandom(16) if value is None else value)

        seed()  # Or the first draw would, and so pass for a seeding.
        return GlobalGenerator(f"{name} in Numba", _callbacks, address, seed)

    def seeding(address: int, value: int) -> None:
        if generator := by_address.get(address):  # Other threads have their own.
            generator.before_seeding()
            generator.set_seeded(True)
        helpers.rnd_seed(address, value)

    states = {
        "random": helpers.rnd_get_py_state_ptr(),
        "numpy.random": helpers.rnd_get_np_state_ptr(),
    }
    by_address = {address: watch(name, address) for name, address in states.items()}
    _callbacks.append(ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_uint32)(seeding))
    helpers.c_helpers["rnd_init"] = ctypes.cast(_callbacks[0], ctypes.c_void_p).value
    importlib.import_module("llvmlite.binding").add_symbol(
        "numba_rnd_init", helpers.c_helpers["rnd_init"]
    )


_callbacks: list[Any] = []
_watch_python()
after_import.once("numpy.random", _watch_numpy)
after_import.once("numba._helperlib", _watch_numba)
