"""The user's `functools.cache` and `lru_cache` functions, whose entries are state like a global's.

What the script has put into a cache is a place of its own (see `definitions`), so it travels with
each call. What tasks put in stays in their worker, and each worker fills its own. Line by line only
the first would have, so each process tells of its fills, and the script hides what the later ones
print and checks that they agree (see `tessel.script.fills`).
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

from tessel.values import hooks
from tessel.values.bytecode import summarize
from tessel.values.catalog import catalog
from tessel.values.errors import TaskMisuse
from tessel.values.nodes import ATOMS, MARSHAL_VERSION

__tessel__ = None  # A cached function may return futures through this module.
Cache: Any = functools._lru_cache_wrapper
PLACE = "entries"
#: Any more would slow each call. A cache that large is a table of a pure function's results.
_MAX_ENTRIES = 256
_MAX_FILLS_TOLD = 32  #: Of one cache.
_INNER = "__tessel_inner__"
_CONSTANTS = (PurePath, enum.Enum, datetime.date, datetime.timedelta, range, type)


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


class _Watched:
    """A cache whose function is a `partial`, which can be aimed elsewhere. That adds no frame."""

    def __init__(self, cache: Any, inner: Any) -> None:
        self.table: dict[str, Any] = {}
        self.cache, self._inner, self._function = cache, inner, cache.__wrapped__
        # With a frame at each level, a recursion would overflow sooner than it does line by line.
        code = getattr(self._function, "__code__", None)
        can_watch = code is not None and code.co_name not in summarize(code).words
        is_task = hasattr(self._function, "__tessel_function__")
        self._usual = self._fill if can_watch and not is_task else self._function
        if inner is not None:
            self._aim(self._usual)
        cache.cache_clear = self._clear

    def _aim(self, function: Callable[..., Any]) -> None:
        self._inner.__setstate__((function, (), {}, None))

    def _clear(self) -> None:
        Cache.cache_clear(self.cache)
        hooks.tell("cleared", catalog.keys.get(id(self.cache), ""))

    def _fill(self, /, *args: Any, **kwargs: Any) -> Any:
        key, arguments = catalog.keys.get(id(self.cache)), (args, tuple(kwargs.items()))
        is_large = self.cache.cache_info().currsize >= _MAX_FILLS_TOLD
        if key is None or is_large or not _is_constant(arguments):
            return self._function(*args, **kwargs)
        digests = None
        hooks.tell("filling", key, repr(arguments))
        try:
            result = self._function(*args, **kwargs)
            digests = _digest(result), _digest(tuple(self._settings()))
        finally:
            hooks.tell("filled", key, repr(arguments), digests)
        if hooks.in_worker:
            _streams.extend((self.cache, stream, _digest(stream)) for stream in _streams_in(result))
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


class _Original(_Watched):
    """A cache in the script, once a task has reached it."""

    def __init__(self, cache: Any) -> None:
        super().__init__(cache, vars(cache).get(_INNER))
        self._misses = 0
        self._sent: list[Any] = []

    def _clear(self) -> None:
        super()._clear()
        self._misses = -1

    def refresh(self) -> None:
        """Keep the place's value the same object for as long as the entries are the same."""
        misses = self.cache.cache_info().misses
        if misses == self._misses:
            return
        self._misses, (keys, results) = misses, _parts(self.cache)
        pairs = [(key, results[key]) for key in itertools.islice(keys, _MAX_ENTRIES)]
        flat = list(itertools.chain.from_iterable(pairs))
        if len(flat) == len(self._sent) and all(map(operator.is_, flat, self._sent)):
            return
        self._sent, typed = flat, self.cache.cache_parameters()["typed"]
        entries = [(*_arguments(key, typed), result) for key, result in pairs]
        simple = [entry for entry in entries if _is_atomic(entry)]
        others = [e for e in entries if not _is_atomic(e) and _is_constant(e[:2])]
        self.table.clear()
        if keys:
            self.table[PLACE] = [marshal.dumps(simple, MARSHAL_VERSION), *others]


class _Copy(_Watched):
    """A cache in a worker."""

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


_known: dict[int, Any] = {}  # By the cache's id.
_streams: list[tuple[Any, Any, int | None]] = []  # With the cache and digest of each.


def decorate(decorator: Callable[[Any], Any], function: Any) -> Any:
    """Apply `functools.cache` or its like, so that the cache can be watched."""
    if not callable(function):
        return decorator(function)
    cache = functools.update_wrapper(decorator(inner := functools.partial(function)), function)
    vars(cache)[_INNER] = inner
    return cache


def build(function: Callable[..., Any], size: int | None, typed: bool) -> Any:
    cache = decorate(functools.lru_cache(size, typed), function)
    if hooks.in_worker:
        _known[id(cache)] = _Copy(cache, vars(cache)[_INNER])
    return cache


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
    drawn = [cache for cache, stream, digest in _streams if _digest(stream) != digest]
    if drawn:
        while _streams:
            Cache.cache_clear(_streams.pop()[0])
        raise TaskMisuse(
            f"the task draws from a random generator that the cache of {drawn[0].__name__}"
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
    if cls.__module__ == "numpy":
        return cls.__hash__ is not None  # A scalar or a dtype.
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
    """In the script, anything but a constant might hold a future, and is not looked into."""
    from tessel.values import codec  # Not earlier: it imports this module.

    with contextlib.suppress(Exception):  # A cache may well keep an open file.
        return codec.fingerprint(value) if hooks.in_worker or _is_constant(value) else None
    return None
