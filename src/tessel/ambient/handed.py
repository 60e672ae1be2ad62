"""State that the script hands to single calls, which go on from it; see `script.ambient.relays`.

It is a dict with some of these keys. The task tells what it left, by the same keys.
"""

import contextlib
import ctypes
import importlib
import pickle
import random
from collections.abc import Iterable, Iterator
from typing import Any

from tessel.ambient import figures, generators, variables
from tessel.ambient.generators import GENERATORS
from tessel.ambient.patches import Patch
from tessel.values import hooks

STREAMS = "streams"  #: The positions of seeded generators, by their names in `streams`.
VARIABLES = "variables"  #: Present if the task's compiled code may set environment variables.
FIGURES = "figures"  #: The numbers of the figures that would be open line by line.
#: In the script, what the call that is being made gets.
current: dict[str, Any] = {}


@contextlib.contextmanager
def handing(handed: dict[str, Any]) -> Iterator[None]:
    global current
    outer, current = current, handed
    hooks.state_changed()
    try:
        yield
    finally:
        current = outer
        hooks.state_changed()


def streams_in(patches: Iterable[Patch]) -> Iterator[tuple[str, Any]]:
    """Yield the generators that the script has put into libraries, with their attributes' names."""
    for _, name, value in patches:
        if type(value).__name__ in ("Random", "RandomState", "Generator"):
            yield str(name), value


def streams(patches: Iterable[Patch]) -> dict[str, Any]:
    """Return the global generators by their names, and the others by their order."""
    found = {str(index): stream for index, (_, stream) in enumerate(streams_in(patches))}
    return found | {generator.name: generator.stream for generator in GENERATORS}


def position(stream: Any) -> bytes:
    if isinstance(stream, ctypes.Array):
        return bytes(stream)
    if isinstance(stream, random.Random):
        return pickle.dumps(stream.getstate(), 4)
    bits = getattr(stream, "bit_generator", None)
    return pickle.dumps(bits.state if bits else stream.get_state(legacy=False), 4)


def move(stream: Any, to: bytes) -> None:
    if isinstance(stream, ctypes.Array):
        ctypes.memmove(stream, to, len(to))
    elif isinstance(stream, random.Random):
        stream.setstate(pickle.loads(to))
    elif hasattr(stream, "bit_generator"):
        stream.bit_generator.state = pickle.loads(to)
    else:
        stream.set_state(pickle.loads(to))
    for generator in GENERATORS:
        if generator.stream is stream:
            generator.mark()


class Taken:
    """What a worker holds for one task."""

    def __init__(self, handed: dict[str, Any], patches: list[Patch]) -> None:
        wanted: dict[str, bytes] = handed.get(STREAMS, {})
        for name in wanted:
            if not name.isdigit():
                importlib.import_module("numba._helperlib" if name.endswith("Numba") else name)
        self._streams = {name: each for name, each in streams(patches).items() if name in wanted}
        for name, stream in self._streams.items():
            move(stream, wanted[name])
        self._positions = {name: position(stream) for name, stream in self._streams.items()}
        self._variables = variables.behind() if VARIABLES in handed else None
        figures.elsewhere[:] = handed.get(FIGURES, ())

    def hand_back(self) -> None:
        moved = {
            name: now
            for name, stream in self._streams.items()
            if (now := position(stream)) != self._positions[name]
            if name != "numpy.random" or generators.REPLACED not in generators.seeded
        }
        has_drawn = any(map(str.isdigit, moved))
        for generator in (each for each in GENERATORS if each.name in moved):
            drew = generator.drew_first or not generator.reseeded
            hooks.tell("saw" if drew else "set", generator.place, "")
            has_drawn |= drew
        left: dict[str, Any] = {STREAMS: moved} if moved else {}
        if self._variables is not None and (changed := variables.set_since(self._variables)):
            variables.take_on(changed)  # So that the next state undoes it.
            left[VARIABLES] = changed
        if left:
            hooks.tell("handed back", left, has_drawn)
        self.put_away()

    def put_away(self) -> None:
        """Leave nothing for a task that is not handed it."""
        for name in filter(str.isdigit, self._streams):
            move(self._streams[name], self._positions[name])
        for generator in GENERATORS:
            if generator.name in self._streams:
                generator.scramble()
        figures.elsewhere.clear()
