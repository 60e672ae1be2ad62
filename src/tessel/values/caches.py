"""The user's `functools.cache` and `lru_cache` functions, whose entries are state like a global's.

What the script has put into a cache is a place of its own (see `definitions`), so it travels with
each call. What tasks put in stays in their worker, and each worker fills its own. Line by line only
the first would have, so a worker tells of its fills, and the script hides what the later ones print
and checks that they agree (see `tessel.script.fills`).
"""

import contextlib
import datetime
import enum
import functools
import gc
import itertools
import marshal
import operator
import random
import sys
from collections.abc import Callable, Iterator
from pathlib import PurePath
from typing import Any

import numpy as np

from tessel.values import hooks
from tessel.values.bytecode import summarize
from tessel.values.catalog import catalog
from tessel.values.errors import TaskMisuse
from tessel.values.nodes import ATOMS, MARSHAL_VERSION

Cache: Any = functools._lru_cache_wrapper
PLACE = "entries"
#: Any more would slow each call. A cache that large is a table of a pure function's results.
_MAX_ENTRIES = 256
_MAX_FILLS_TOLD = 16  #: By one task.
_CONSTANTS = (PurePath, enum.Enum, np.generic, datetime.date, datetime.timedelta, range, type)

#: In the script: told that a cache has been emptied, by its key.
on_clear: Callable[[str], None] = lambda key: None  # noqa: E731


def _make_probe() -> object:
    """Return the object that parts a key's positional arguments from its keywords."""
    probe: Any = functools.cache(dict)
    probe(name=0)
    return next(iter(storage(probe)))[0]


def storage(cache: Any) -> dict[Any, Any]:
    """Return the dict that holds a cache's keys."""
    return _parts(cache)[0]


def _parts(cache: Any) -> tuple[dict[Any, Any], dict[Any, Any]]:
    """Return that dict, and one of the same keys with their results. Only the collector knows."""
    _, _, limit, size = cache.cache_info()
    _, *parts = gc.get_referents(cache)
    links = 0 if limit is None else 3 * size  # Each has a key, a result and a class.
    keys = parts[links]
    if type(keys) is not dict or len(keys) != size:
        raise RuntimeError("this Python lays out lru_cache in a way that Tessel does not know")
    return keys, dict(zip(parts[:links:3], parts[1:links:3], strict=True)) if links else keys


_KEYWORDS = _make_probe()


class _Original:
    """A cache in the script."""

    def __init__(self, cache: Any) -> None:
        self.table: dict[str, Any] = {}
        self._cache, self._misses = cache, 0
        self._sent: list[Any] = []
        cache.cache_clear = self._clear

    def _clear(self) -> None:
        Cache.cache_clear(self._cache)
        self._misses = -1
        on_clear(catalog.keys.get(id(self._cache), ""))

    def refresh(self) -> None:
        """Keep the place's value the same object for as long as the entries are the same."""
        misses = self._cache.cache_info().misses
        if misses == self._misses:
            return
        self._misses, (keys, results) = misses, _parts(self._cache)
        pairs = [(key, results[key]) for key in itertools.islice(keys, _MAX_ENTRIES)]
        flat = list(itertools.chain.from_iterable(pairs))
        if len(flat) == len(self._sent) and all(map(operator.is_, flat, self._sent)):
            return
        self._sent, typed = flat, self._cache.cache_parameters()["typed"]
        entries = [(*_arguments(key, typed), result) for key, result in pairs]
        simple = [entry for entry in entries if _is_atomic(entry)]
        others = [e for e in entries if not _is_atomic(e) and _is_constant(e[:2])]
        self.table.clear()
        if keys:
            self.table[PLACE] = [marshal.dumps(simple, MARSHAL_VERSION), *others]


class _Copy:
    """A cache in a worker. Its function is a `partial`, which can be aimed elsewhere."""

    def __init__(self, function: Any, size: int | None, typed: bool) -> None:
        self.table: dict[str, Any] = {}
        self._function = function
        # A frame at each level would make a recursion overflow sooner than in the script.
        code = getattr(function, "__code__", None)
        is_watched = code is not None and code.co_name not in summarize(code).words
        self._usual = self._fill if is_watched else function
        self._inner = functools.partial(self._usual)
        self.cache: Any = functools.lru_cache(size, typed)(self._inner)
        functools.update_wrapper(self.cache, function).cache_clear = self._clear  # type: ignore[attr-defined]

    def load(self, entries: Any) -> None:
        Cache.cache_clear(self.cache)
        if type(entries) is not list:  # There are none, or they cannot travel.
            return
        try:
            for args, keywords, result in (*marshal.loads(entries[0]), *entries[1:]):
                self._aim(functools.partial(_give, result))
                self.cache(*args, **dict(keywords))
        finally:
            self._aim(self._usual)

    def _aim(self, function: Callable[..., Any]) -> None:
        self._inner.__setstate__((function, (), {}, None))  # type: ignore[attr-defined]

    def _clear(self) -> None:
        Cache.cache_clear(self.cache)
        hooks.tell("cleared", catalog.keys.get(id(self.cache), ""))

    def _fill(self, /, *args: Any, **kwargs: Any) -> Any:
        global _fills_told
        key, arguments = catalog.keys.get(id(self.cache)), (args, tuple(kwargs.items()))
        if key is None or _fills_told >= _MAX_FILLS_TOLD or not _is_constant(arguments):
            return self._function(*args, **kwargs)
        _fills_told += 1
        digests = None
        hooks.tell("filling", key, repr(arguments))
        try:
            result = self._function(*args, **kwargs)
            digests = _digest(result), _digest(list(self._settings()))
        finally:
            hooks.tell("filled", key, repr(arguments), digests)
        _streams.extend((self, stream, _digest(stream)) for stream in _streams_in(result))
        return result

    def _settings(self) -> Iterator[Any]:
        """Yield the values that the function names, in its own module or in one that it names."""
        summary, names = summarize(self._function.__code__), self._function.__globals__
        for value in map(names.get, summary.globals):
            if type(value) is type(gc):
                inside = map(vars(value).get, sorted(summary.words))
                yield from (item for item in inside if type(item) in ATOMS)
            elif not callable(value):
                yield value


_known: dict[int, Any] = {}  # By the cache's id.
_streams: list[tuple[_Copy, Any, int | None]] = []
_fills_told = 0


def build(function: Callable[..., Any], size: int | None, typed: bool) -> Any:
    if not hooks.in_worker:
        return functools.lru_cache(size, typed)(function)
    copy = _Copy(function, size, typed)
    _known[id(copy.cache)] = copy
    return copy.cache


def table(cache: Any) -> dict[str, Any]:
    """Return the mapping that holds a cache's place."""
    if id(cache) not in _known:
        _known[id(cache)] = _Original(cache)
    if type(known := _known[id(cache)]) is _Original:
        known.refresh()
    return known.table  # type: ignore[no-any-return]


def empty_storage(definitions: list[Any]) -> list[dict[Any, Any]]:
    """Return the dicts that will grow when a cache that has no place yet gets one."""
    return [storage(item) for item in definitions if type(item) is Cache and not table(item)]


def load(cache: Any, entries: Any) -> None:
    """Give a worker's cache these entries and no others."""
    _known[id(cache)].load(entries)


def end_task() -> None:
    """Raise if the task drew from a generator that lives only in this worker's cache."""
    global _fills_told
    _fills_told = 0
    drawn = [copy for copy, stream, digest in _streams if _digest(stream) != digest]
    if drawn:
        for copy, _, _ in _streams:
            Cache.cache_clear(copy.cache)
        _streams.clear()
        raise TaskMisuse(
            f"the task draws from a random generator that the cache of {drawn[0].cache.__name__}"
            " keeps, and tasks that run at once cannot share one stream. Pass each task a seed,"
            " and use numpy.random.default_rng(seed) in it"
        )


def _arguments(key: Any, typed: bool) -> tuple[tuple[Any, ...], tuple[Any, ...]]:
    """Return the positional arguments, and the names and values of the others, in a cache's key."""
    if type(key) is not tuple:
        return (key,), ()
    marks = [at for at, item in enumerate(key) if item is _KEYWORDS]
    count = marks[0] if marks else len(key) // (1 + typed)
    named = (len(key) - count * (1 + typed) - 1) // (2 + typed) if marks else 0
    pairs = key[count + 1 : count + 1 + 2 * named]
    return key[:count], tuple(zip(pairs[::2], pairs[1::2], strict=True))


def _give(result: Any, /, *_: Any, **__: Any) -> Any:
    return result


def _is_atomic(value: Any) -> bool:
    return type(value) in ATOMS or (type(value) is tuple and all(map(_is_atomic, value)))


def _is_constant(value: Any) -> bool:
    """Say whether a copy of this would be the same key."""
    cls: Any = type(value)
    if issubclass(cls, tuple | frozenset):
        return all(map(_is_constant, value))
    is_frozen = getattr(getattr(cls, "__dataclass_params__", None), "frozen", False)
    return (
        cls in ATOMS
        or issubclass(cls, _CONSTANTS)
        or (is_frozen and cls.__eq__ is not object.__eq__)
    )


def _streams_in(value: Any) -> list[Any]:
    inside = value.values() if type(value) is dict else getattr(value, "__dict__", {}).values()
    items = value if type(value) in (list, tuple) else inside
    numpy = sys.modules.get("numpy.random")  # It is slow to import.
    kinds = (random.Random, numpy.Generator, numpy.RandomState) if numpy else random.Random
    return [item for item in (value, *items) if issubclass(type(item), kinds)]


def _digest(value: Any) -> int | None:
    from tessel.values import codec  # Not earlier: it imports this module.

    with contextlib.suppress(Exception):  # A cache may well keep an open file.
        return codec.fingerprint(value)
    return None
