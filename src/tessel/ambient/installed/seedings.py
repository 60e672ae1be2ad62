"""Telling seedings from draws, for the generators that installed libraries keep.

Each process finds them as it imports their library, and hears of a seeding from whatever depth.
So it can tell what it has done to each, and `script.ambient.installed.turns` judges that.
"""

import _random
import contextlib
import functools
import inspect
import itertools
import pickle
import random
import re
import sys
from array import array
from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any

from tessel.ambient import generators, twisters
from tessel.ambient.installed import _survey, _taps, importing, packages, settings, surveys, words
from tessel.ambient.installed.forks import in_a_fork
from tessel.cpython import native
from tessel.values.modules import by_class

_SEEDS = re.compile(r"(?!_*(get|is|has|initial))\w*(seed|seeding|srand)", re.IGNORECASE)
_SAVES, _RESTORES = ("getstate", "get_state"), ("setstate", "set_state")
_TABLE_WORDS = 128  # With so many, a draw may only move a position beside them.


class Kept:
    """One generator, with what has happened to it since `mark`."""

    def __init__(self, name: str, read: Callable[[], object]) -> None:
        self.name, self.read = name, read
        self.began_seeded = False  #: Whether its library has seeded it as it was imported.
        self.is_followed = False  #: Whether a step has seeded it here, so that it has a `Stream`.
        self.is_hidden = False  #: Whether its draws cannot be seen.
        #: Looks whether the library has put another in its place.
        self.refresh: Callable[[], None] = lambda: None
        self.mark()
        KEPT.append(self)
        generators.untouched.expect_equal(self.uses, (False, None))

    def mark(self) -> None:
        self.refresh()
        self._marked, self._drew = self.read(), False
        self._seeded: bool | None = None
        self._saved: dict[int, bool | None] = {}  # The same, by the hash of a state.

    def uses(self) -> tuple[bool, bool | None]:
        """Return whether it drew before any seeding, and whether the last was repeatable."""
        self.refresh()
        return self._drew_first(), self._seeded

    def _drew_first(self) -> bool:
        return self._drew or (self._seeded is None and self.read() != self._marked)

    def before_seeding(self) -> None:
        self._drew = self._drew_first()

    def after_seeding(self, is_repeatable: bool) -> None:
        self._seeded = is_repeatable

    def after_saving(self, state: object) -> None:
        self._saved[hash(state)] = self._seeded

    def after_restoring(self, state: object) -> None:
        """Going back to a state of its own, as `torch.random.fork_rng` does, is no seeding."""
        self._seeded = self._saved.get(hash(state), True)


KEPT: list[Kept] = []
#: Told that there are more of them.
on_find: Callable[[], None] = lambda: None  # noqa: E731
#: Inside it, a fork does not pass for the script's.
unwatched: Any = contextlib.nullcontext()
_by_id: dict[int, Kept] = {}  # Of the generator, or of the compiled function that seeds it.
_modules: set[str] = set()


@functools.cache
def watch() -> None:
    settings.look()
    _find()
    importing.listen(lambda: _find)


def mark() -> None:
    for each in KEPT:
        each.mark()


def take_uses() -> Iterator[tuple[Kept, bool, bool | None]]:
    for each in KEPT:
        if (uses := each.uses()) != (False, None):
            each.mark()
            yield each, *uses


@contextlib.contextmanager
def unheard() -> Iterator[None]:
    """For seedings that the user's code has not asked for."""
    before = [(each, each.uses()) for each in KEPT]
    try:
        yield
    finally:
        for each, uses in before:
            each.mark()
            each._drew, each._seeded = uses


def _find() -> None:
    new = [name for name in [*sys.modules] if name not in _modules]
    _modules.update(new)
    spaces = {name: packages.names_of(sys.modules.get(name)) for name in sorted(new)}
    if not (
        spaces := {name: names for name, names in spaces.items() if packages.is_surveyed(name)}
    ):
        return
    count = len(KEPT)
    _find_objects(spaces)
    for module, names in spaces.items():
        for name in [*names] if str(names.get("__file__", ".so")).endswith(".so") else ():
            if _SEEDS.fullmatch(name) and _is_compiled(names[name]):
                _watch_function(f"{module}.{name}", names[name])
    if len(KEPT) > count:
        settings.excuse()
        on_find()


def _find_objects(spaces: dict[str, dict[str, Any]]) -> None:
    """Each is named for the global that leads to it."""
    objects, holders = surveys.reach([*spaces.values()])
    classes = [*map(type, objects)]  # Each pass over the objects misses the processor's caches.
    kinds = set(filter(_base_of, set(classes)))
    known = {*_by_id, *(id(each.owner) for each in generators.GENERATORS)}
    counts, above = Counter[str](), array("q", holders)
    for at in itertools.compress(itertools.count(), map(kinds.__contains__, classes)):
        if id(item := objects[at]) not in known:
            while above[above[at]] >= 0:
                at = above[at]
            names = objects[above[at]]
            key = next((key for key, value in [*names.items()] if value is objects[at]), "")
            counts[name := f"{names.get('__name__')}.{key}"] += 1
            _watch_object(name + "'" * (counts[name] - 1), item, names, key)


def _watch_object(name: str, item: Any, names: dict[str, Any], key: str) -> None:
    try:
        kept = Kept(name, _reader(item))
    except Exception:  # It may need a device that is not there.
        return
    _by_id[id(item)], kept.began_seeded = kept, bool(twisters.is_seeded(item))
    holder = names.get(key)

    def refresh() -> None:
        nonlocal holder, item
        if names.get(key) is not holder:
            holder = names.get(key)
            inside = surveys.reachable([holder], [type(holder)])
            found = [each for each in inside if _base_of(type(each))]
            if found and all(each is not item for each in found):
                kept.before_seeding()
                _by_id.pop(id(item), None)
                _by_id[id(item := found[0])] = kept
                kept.read = _reader(item)
                kept.after_seeding(twisters.is_seeded(item) is not False)

    kept.refresh = refresh


def _reader(item: Any) -> Callable[[], object]:
    """A table is read in place. Asking for it is slow, and may change more of its library."""
    _state_of(item)
    if isinstance(item, _random.Random):
        start = object.__basicsize__
        span = id(item) + start, (_random.Random.__basicsize__ - start) // 8
    else:
        span = max(surveys.unpack(surveys.blocks_of([item], 1)), key=lambda each: each[1])
    if span[1] < _TABLE_WORDS or hasattr(item, "seed_seq"):
        return functools.partial(_state_of, item)
    return functools.partial(_survey.copy, surveys.pack([span]))


def _state_of(item: Any) -> object:
    return _watch_class(_base_of(type(item)))(item)


@by_class
def _base_of(cls: type) -> Any:
    """Return the class that has a generator's state, or None if this is no generator's."""
    if issubclass(cls, _random.Random):
        return None if issubclass(cls, random.SystemRandom) else _random.Random
    bases = type.__getattribute__(cls, "__mro__")
    if any(base.__name__ == "BitGenerator" for base in bases):
        return next(base for base in bases if "state" in vars(base))
    for base in bases:
        is_compiled = any(_is_compiled(vars(base).get(name)) for name in _SAVES)
        if is_compiled and packages.of(base) and any(map(_SEEDS.fullmatch, vars(base))):
            return base
    return None


def _is_compiled(item: Any) -> bool:
    is_function = callable(item) and packages.is_definition(item) and not inspect.isclass(item)
    return is_function and not inspect.isfunction(item)


@functools.cache
def _watch_class(cls: type) -> Callable[[Any], object]:
    """Hear of its seedings. Return a function that reads an instance's state."""
    own = dict(vars(cls))
    for name, method in own.items():
        if name in (*_SAVES, *_RESTORES) or (_SEEDS.fullmatch(name) and callable(method)):
            native.set_on_class(cls, name, _heard(name, method))
    if (get := next((own[name] for name in _SAVES if name in own), None)) is None:
        get, put = own["state"].__get__, own["state"].__set__
        heard = property(_heard(_SAVES[0], get), _heard(_RESTORES[0], put))
        native.set_on_class(cls, "state", heard)

    def read(item: Any) -> object:
        state = get(item)
        return state.numpy().tobytes() if hasattr(state, "numpy") else pickle.dumps(state)

    return read


def _heard(name: str, method: Any) -> Any:
    @functools.wraps(method)
    def heard(self: Any, /, *args: Any, **kwargs: Any) -> Any:
        if (kept := _by_id.get(id(self))) is None:
            return method(self, *args, **kwargs)
        kept.before_seeding()
        result = method(self, *args, **kwargs)
        if name in _SAVES:
            kept.after_saving(_state_of(self))
        elif name in _RESTORES:
            kept.after_restoring(_state_of(self))
        else:
            kept.after_seeding(any(each is not None for each in (*args, *kwargs.values())))
        return result

    return heard


def _watch_function(name: str, seed: Any) -> None:
    """Its generator is the words that it sets from its argument."""
    if id(seed) in _by_id:
        return
    spans = surveys.with_blocks(surveys.variables_of({name.partition(".")[0]}))

    def locate() -> list[surveys.Span]:
        seed(1)
        first = _survey.copy(spans)
        seed(2)
        moved = words.changed(spans, first)
        seed(1)
        own = [word for word in moved if words.at(word.address).value == word.old]
        near = range(-16, 24, 8) if len(own) >= _TABLE_WORDS else [0]
        inside = ((word.address + by, *word.span) for word in own for by in near)
        return sorted({(at, 1) for at, start, size in inside if start <= at < start + 8 * size})

    with unwatched:
        found = in_a_fork(locate) or []
    kept = _by_id[id(seed)] = Kept(name, functools.partial(_survey.copy, surveys.pack(found)))
    kept.is_hidden = not found

    def before(*args: Any, **kwargs: Any) -> Callable[[Any], None]:
        kept.before_seeding()
        is_repeatable = any(each is not None for each in (*args, *kwargs.values()))
        return lambda result: kept.after_seeding(is_repeatable) if found or result is None else None

    _taps.tap(seed, before, True)
