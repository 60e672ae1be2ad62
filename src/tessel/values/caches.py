"""The user's `functools.cache` and `lru_cache` functions, whose entries are state like a global's.

What the script has put into a cache is a place of its own (see `definitions`), so it travels with
each call. What tasks put in stays in their worker, and each worker fills its own. Line by line only
the first would have, so each process tells of its fills, and the script hides what the later ones
print and checks that they agree (see `script.ambient.fills`). What a task then does to an entry
is residue (see `entries`).
"""

import contextlib
import ctypes
import datetime
import enum
import functools
import gc
import marshal
import operator
from collections.abc import Callable, Iterable, Iterator
from itertools import islice
from pathlib import PurePath
from types import CodeType, FunctionType, ModuleType
from typing import TYPE_CHECKING, Any

from xxhash import xxh3_64_intdigest as hash64

from tessel.cpython import native
from tessel.cpython.bytecode import summarize
from tessel.values import hooks
from tessel.values._guard import Guard
from tessel.values.catalog import catalog
from tessel.values.modules import is_user_class
from tessel.values.nodes import ATOMS, MARSHAL_VERSION, marshalled_list
from tessel.values.residue import Lookups, Variable

if TYPE_CHECKING:
    from tessel.values.entries import Entry as Kept

__tessel__ = None  # A cached function may return futures through this module.
Cache: Any = functools._lru_cache_wrapper
Entry = tuple[tuple[Any, ...], tuple[Any, ...], Any]  #: Arguments, keywords and the result.
Arguments = tuple[tuple[Any, ...], tuple[Any, ...]]
PLACE = "entries"
#: Each task starts with this many. Any further atoms are *spare*: looked up only on a miss.
_FIRST_ENTRIES = 256
_MAX_FILLS_TOLD = 32  #: Of one cache, beside those that print or open a file.
#: In a cache with no more room than this, the order of use is followed. A larger may keep anything.
SMALL = _MAX_FILLS_TOLD
_PRINTING = frozenset({"print", "write", "debug", "info", "warning", "error"})
_MAX_DEPTH = 8  #: Of a recursion's levels that have a frame which looks for a spare entry.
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


def _may_call_itself(code: CodeType) -> bool:
    """A plain function named `load` that calls `np.load` does not."""
    summary, is_plain = summarize(code), code.co_qualname == code.co_name
    return code.co_name in (summary.globals if is_plain else summary.words)


class Watched:
    """A cache whose function is a `partial`, which can be aimed elsewhere. That adds no frame."""

    def __init__(self, cache: Any) -> None:
        from tessel.values.tally import Tally  # Not earlier: it imports this module.

        self.table: dict[str, Any] = {}
        self.cache, self._function = cache, cache.__wrapped__
        self._inner = functools.partial(self._function)
        native.replace_field(cache, self._function, self._inner)
        # With a frame at each level, a recursion would overflow sooner than it does line by line.
        code = getattr(self._function, "__code__", None)
        self._code = code = code and hooks.original_code(code)
        can_watch = code is not None and not _may_call_itself(code)
        is_task = hasattr(self._function, "__tessel_function__")
        self._is_watched = can_watch and not is_task  # Otherwise only its outermost calls are.
        self._usual = self._function if is_task and not hooks.in_worker else self._fill
        self._compute = self._function if self._is_watched else self._recurse
        self._depth = 0
        self.may_print = code is not None and not _PRINTING.isdisjoint(summarize(code).words)
        #: Whether it prints, or has opened a file, which may change.
        self._tells_all = self.may_print
        self.tally = Tally(self._function)
        _aim(self._inner, self._usual)
        cache.cache_clear = self._clear

    def _clear(self) -> None:
        Cache.cache_clear(self.cache)
        self.tally.tell()
        self.tally.tell_owners(catalog.keys.get(id(self.cache), ""), None)
        hooks.forget_entries(holder_of(self.cache))
        hooks.tell("cleared", catalog.keys.get(id(self.cache), ""))

    def _fill(self, /, *args: Any, **kwargs: Any) -> Any:
        given, key = [*args, *kwargs.values()], catalog.keys.get(id(self.cache))
        owners = [each for each in given if type(each) not in ATOMS and _is_own_key(each)]
        if not (key and owners):
            return self._fill_and_tell(args, kwargs)
        misses = self.cache.cache_info().misses
        hooks.tell("owning", key)
        try:
            result = self._fill_and_tell(args, kwargs)
        finally:
            has_printed = not hooks.withdraw("owning", key) and hooks.in_worker
        rest = [each for each in given if type(each) in ATOMS or not _is_own_key(each)]
        is_deep = self.cache.cache_info().misses != misses and not self._is_watched
        for owner in owners:
            self.tally.note_owner(owner, None if is_deep else rest, result, has_printed=has_printed)
        if not hooks.in_worker:
            self.tally.tell_owners(key, [])
        return result

    def _fill_and_tell(self, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
        key, arguments = catalog.keys.get(id(self.cache)), (args, tuple(kwargs.items()))
        name = key and _name_of(arguments)
        variable = Variable(holder_of(self.cache), name) if name else None
        if variable:
            hooks.before_entry(variable, self)
        name, before = name or (key and _name_by_contents(arguments)), self.cache.cache_info()

        numbers = 0

        def compute() -> Any:
            nonlocal numbers
            result = self._compute(*args, **kwargs)
            numbers = self.tally.numbers_in(result) if key and name else 0
            if key and not self._is_watched:
                self._name_inner_nans(key, self.cache.cache_info().misses - before.misses)
            return self._name_nans(result, key, arguments, is_sure=bool(name)) if key else result

        try:
            if not (key and name):
                return hooks.make_entry(variable, compute, self)
            opens, is_made = files_opened(), False
            hooks.tell("filling", key, name)
            try:
                result, is_made = hooks.make_entry(variable, compute, self), True
            finally:
                is_late = before.currsize > _MAX_FILLS_TOLD and files_opened() == opens
                if self._tells_all or not (is_late and hooks.withdraw("filling", key, name)):
                    # The script has to hear of them all, to know which a full cache has dropped.
                    self._tells_all |= is_late or files_opened() != opens
                    hooks.tell("filled", key, name, is_made)
            self.tally.note(key, name, _behind(arguments), result, files_opened() != opens, numbers)
            return result
        finally:
            if key and not self._is_watched and self.cache.cache_info().misses != before.misses:
                self._note_inner_levels(key, name or "", arguments)
            if not hooks.in_worker:
                self.tally.tell()

    def _name_nans(self, result: Any, key: str, arguments: Arguments, *, is_sure: bool) -> Any:
        def note(origin: int) -> None:
            if not is_sure or [*_identities(arguments)]:  # Equal objects are other keys.
                hooks.tell("entry dropped", key)

        return hooks.name_kept_nans(result, key, lambda: (key, arguments), note)

    def _name_inner_nans(self, key: str, count: int) -> None:
        """Those entries are in the cache already, so no earlier copy can take a NaN's place."""
        typed = self.cache.cache_parameters()["typed"]
        newest = islice(reversed(_parts(self.cache)[1].items()), count) if count > 0 else ()
        for stored, result in [*newest][::-1]:
            self._name_nans(result, key, _arguments(stored, typed), is_sure=False)

    def _note_inner_levels(self, key: str, name: str, arguments: Arguments) -> None:
        """They may have had any numbers, and any object that this one leads to."""
        from tessel.values import members  # Not earlier: it imports this module.

        self.tally.note_unseen(key, name, _behind(arguments) if name else [])
        given = [each for each in _given((*arguments, None)) if not _is_constant(each)]
        for each in members.mutable_objects(given, members.stop_at_pending) if given else ():
            if _is_own_key(each) and (own := hooks.name_of(each)):
                self.tally.note_unseen(key, own, [each])

    def _recurse(self, /, *args: Any, **kwargs: Any) -> Any:
        _aim(self._inner, self._inside())
        misses = self.cache.cache_info().misses
        hooks.tell(*(event := ("recursing", catalog.keys.get(id(self.cache), ""), hooks.in_worker)))
        self._depth += 1
        try:
            return self._function(*args, **kwargs)
        finally:
            self._depth -= 1
            _aim(self._inner, self._inside() if self._depth else self._usual)
            if not hooks.withdraw(*event):
                is_deep = self.cache.cache_info().misses != misses
                hooks.tell("recursed", event[1], is_deep, hooks.in_worker)

    def _inside(self) -> Any:
        """Return what a recursion's inner levels call."""
        return self._function


class _Original(Watched):
    """A cache in the script, once a task has reached it."""

    def __init__(self, cache: Any) -> None:
        super().__init__(cache)
        self._misses = 0
        self._keys: list[Any] = []  # Those that the place was made from, and their results.
        self._results: list[Any] = []
        self._first: list[Entry] = []
        self._others: list[Entry] = []
        self._spare: list[bytes] = []  # Each entry, marshalled.
        #: Those whose keys hold objects that equal only themselves, by the id of the first.
        self.owned: dict[int, list[Entry]] = {}
        self._sent: list[Entry] = []  # Of those, with the call that is being submitted.

    def _clear(self) -> None:
        super()._clear()
        self._misses = -1

    def refresh(self) -> None:
        """Keep the place's value the same object for as long as the entries are the same."""
        if self._read_entries():
            self._make_place()

    def send_for(self, ids: list[int]) -> bool:
        """Have a call bring the entries for these objects, and say whether that is a change."""
        found = (entry for key in dict.fromkeys(ids) for entry in self.owned.get(key, ()))
        has_all = set(ids).issuperset
        sent = [entry for entry in found if has_all(map(id, _identities(entry[:2])))]
        if has_changed := len(sent) != len(self._sent):
            first, *rest = self.table[PLACE]
            self.table[PLACE], self._sent = [first, *sent, *rest[len(self._sent) :]], sent
        return has_changed

    def _make_place(self) -> None:
        self._sent = []
        self.table.clear()
        if self._keys:
            self.table[PLACE] = [marshal.dumps(self._first, MARSHAL_VERSION), *self._others]
        if self._spare:  # As an array, it is soon neither hashed nor copied at each call.
            from numpy import frombuffer

            data = marshalled_list(self._spare)
            self.table[PLACE].append([hash64(data), frombuffer(data, "B")])

    def _read_entries(self) -> bool:
        """Return whether they have changed."""
        misses = self.cache.cache_info().misses
        if misses == self._misses:
            return False
        self._misses, (stored, by_key) = misses, _parts(self.cache)
        keys = list(stored)
        results = list(map(by_key.__getitem__, keys))
        known = len(self._keys)
        if not (_starts_with(keys, self._keys) and _starts_with(results, self._results)):
            known, self._first, self._others, self._spare = 0, [], [], []
            self.owned = {}
        elif known == len(keys):
            return False
        self._keys, self._results, typed = keys, results, self.cache.cache_parameters()["typed"]
        for at in range(known, len(keys)):
            entry = (*_arguments(keys[at], typed), results[at])
            if not _is_atomic(entry):
                if _can_travel(entry):
                    own = next(map(id, _identities(entry[:2])), None)
                    (self.owned.setdefault(own, []) if own else self._others).append(entry)
            elif at < _FIRST_ENTRIES:
                self._first.append(entry)
            else:
                self._spare.append(marshal.dumps(entry, MARSHAL_VERSION))
        return True


class _Missing(Exception):
    pass


class Copy(Watched):
    """A cache in a worker."""

    _spare: Any = None  # The checksum and bytes of the running task's spare entries.
    _opened: tuple[int, Any] = 0, None  # The last such checksum that was needed, and its cache.
    _given_keys = 0  # How many of the script's entries it has started with.

    def __init__(self, cache: Any) -> None:
        super().__init__(cache)
        #: What tasks have made here that can change, or that no other process may make again.
        self.kept: dict[Kept, None] = {}

    def _clear(self) -> None:
        super()._clear()
        self.kept.clear()

    def load(self, given: Any) -> None:
        Cache.cache_clear(self.cache)
        self.kept.clear()
        self._spare, self._given_keys = None, 0
        if type(given) is not list:  # There are none, or they cannot travel.
            return
        first, *others = given
        if others and type(others[-1]) is list:
            self._spare = others.pop()
        self._fill_with((*marshal.loads(first), *others))
        self._given_keys = self.cache.cache_info().currsize

    def lookups(self, before: Any) -> Lookups | None:
        """Return those since `cache_info` was so, unless the cache keeps everything."""
        hits, misses, limit, size = self.cache.cache_info()
        if not limit:
            return None
        hits, misses = hits - before.hits, misses - before.misses
        # The script's own hits are not seen, and `cache_clear` resets the counts.
        is_counted = not self._given_keys and min(hits, misses) >= 0 and hits + misses > 0
        keys = [*_parts(self.cache)[1]][-(hits + misses if is_counted else size) :]
        typed = self.cache.cache_parameters()["typed"]
        names = [_name_of(_arguments(key, typed)) or f"?{id(key)}" for key in keys]
        is_exact = is_counted and hits + misses == 1 and not any(n[0] == "?" for n in names)
        has_dropped = not is_exact and before.currsize + misses > limit
        return Lookups(0 if has_dropped else limit, names, is_exact, self.may_print)

    def _fill(self, /, *args: Any, **kwargs: Any) -> Any:
        if self._spare is not None:
            with contextlib.suppress(_Missing):
                return self._spare_cache()(*args, **kwargs)
        hooks.filling(self.cache, 1)
        try:
            return super()._fill(*args, **kwargs)
        finally:
            hooks.filling(self.cache, -1)

    def keep(self, entry: "Kept") -> None:
        if len(self.kept) > 1.25 * self.cache.cache_info().currsize:
            self.forget_evicted()
        self.kept[entry] = None
        _keeping[self] = None

    def forget_evicted(self) -> None:
        present = set(map(id, _parts(self.cache)[1].values()))
        self.kept = {entry: None for entry in self.kept if id(entry.result) in present}

    def evict(self, entry: "Kept") -> None:
        """A cache can only be emptied, so the rest is put in again."""
        del self.kept[entry]
        typed, results = self.cache.cache_parameters()["typed"], _parts(self.cache)[1]
        rest = [
            (*_arguments(k, typed), each) for k, each in results.items() if each is not entry.result
        ]
        self._fill_with(rest)
        self.forget_evicted()

    def _fill_with(self, made: Iterable[Entry]) -> None:
        Cache.cache_clear(self.cache)
        try:
            _replay(made, self.cache, self._inner)
        finally:
            _aim(self._inner, self._usual)

    def _recurse(self, /, *args: Any, **kwargs: Any) -> Any:
        """A deep recursion has no room for more frames, so its cache gets all spare entries."""
        if self._spare is not None:
            with contextlib.suppress(_Missing):
                return self._spare_cache()(*args, **kwargs)
            if self._depth == _MAX_DEPTH:
                spare, self._spare = self._spare, None
                _replay(marshal.loads(spare[1]), self.cache, self._inner)
        return super()._recurse(*args, **kwargs)

    def _inside(self) -> Any:
        return self._function if self._spare is None else self._compute

    def _spare_cache(self) -> Any:
        checksum, data = self._spare
        if checksum != self._opened[0]:
            inner = functools.partial(_miss)
            cache = functools.lru_cache(None, self.cache.cache_parameters()["typed"])(inner)
            _replay(marshal.loads(data), cache, inner)
            _aim(inner, _miss)
            self._opened = checksum, cache
        return self._opened[1]


_known: dict[int, Any] = {}  # By the cache's id.
_keeping: dict[Copy, None] = {}  # Those that have kept something that can change.


def build(function: Callable[..., Any], size: int | None, typed: bool) -> Any:
    cache = functools.lru_cache(size, typed)(function)
    if hooks.in_worker:
        _known[id(cache)] = Copy(cache)
    return cache


def table(cache: Any) -> dict[str, Any]:
    """Return the mapping that holds a cache's place."""
    if id(cache) not in _known:
        _known[id(cache)] = _Original(cache)
    if type(known := _known[id(cache)]) is _Original:
        known.refresh()
    return known.table  # type: ignore[no-any-return]


def keyed_by_objects(places: Iterable[tuple[Any, str]]) -> list[_Original]:
    """Return those among these places' owners that have entries which only some calls need."""
    found = (_known[id(owner)] for owner, _ in places if type(owner) is Cache and table(owner))
    return [each for each in found if type(each) is _Original and each.owned]


def empty_storage(definitions: list[Any]) -> list[dict[Any, Any]]:
    """Return the dicts that will grow when a cache that has no place yet gets one."""
    return [storage(item) for item in definitions if type(item) is Cache and not table(item)]


def load(cache: Any, entries: Any) -> None:
    """Give a worker's cache these entries and no others."""
    _known[id(cache)].load(entries)


def lookups(cache: Any, before: Any) -> Lookups | None:
    copy = _known.get(id(cache))
    return copy.lookups(before) if type(copy) is Copy else None


def tell_fills(cache: Any, before: Any) -> None:
    """A task that can reach it has ended. `before` was its `cache_info`."""
    if type(copy := _known.get(id(cache))) is Copy:
        copy.tally.tell()
        has_hits = 1 < (before.maxsize or 0) <= SMALL and cache.cache_info().hits != before.hits
        if has_hits and (found := copy.lookups(before)):
            hooks.tell("used", catalog.keys.get(id(cache), ""), found.names)


def tell_owners(reached: list[Any], outputs: list[list[Any]]) -> Iterator[int]:
    for cache in reached:
        if type(copy := _known.get(id(cache))) is Copy:
            yield from copy.tally.tell_owners(catalog.keys.get(id(cache), ""), outputs)


#: The caches that tasks reach.
reached = _known.values()


def keep_unreached(guard: Guard) -> None:
    guard.expect_empty(_known)


def are_reached() -> bool:
    return bool(_known)


def holder_of(cache: Any) -> str:
    key = str(catalog.keys.get(id(cache))).removeprefix(Cache.__name__)
    return f"the cache of {key.replace('(', '', 1).replace(')', '', 1)}"


def holders() -> set[str]:
    """In a worker, return those of the caches that keep entries."""
    return {holder_of(copy.cache) for copy in _keeping if copy.kept}


def kept_entries() -> list["Kept"]:
    return [entry for copy in _keeping for entry in copy.kept]


def has(entry: "Kept") -> bool:
    for copy in _keeping:
        if entry in copy.kept:
            copy.forget_evicted()
            return entry in copy.kept
    return False


def evict(entry: "Kept") -> None:
    for copy in _keeping:
        if entry in copy.kept:
            copy.evict(entry)


def has_unwatched_entries() -> bool:
    """Say whether a worker has any whose making may have changed a compiled library unseen."""
    copies = (each for each in _known.values() if type(each) is Copy)
    return any(not each._is_watched and each.cache.cache_info().currsize for each in copies)


def files_opened() -> int:
    """Return how many files that are not untracked the worker has opened."""
    return int(ctypes.pythonapi.tessel_view_opens()) if hooks.in_worker else 0


def _name_of(arguments: Arguments) -> str:
    """Return what all processes know a key by, if anything."""
    if _is_constant(arguments):
        return repr(arguments)
    names = [
        repr(each) if _is_constant(each) else _is_own_key(each) and hooks.name_of(each)
        for each in _given((*arguments, None))
    ]
    return repr((names, [keyword for keyword, _ in arguments[1]])) if all(names) else ""


def _name_by_contents(arguments: Arguments) -> str:
    """Keys that are equal may have other such names, so these do not serve for residue."""
    from tessel.values import codec, members  # Not earlier: they import this module.

    if not ([*_identities(arguments)] or any(map(callable, _given((*arguments, None))))):
        with contextlib.suppress(Exception):
            return f"={codec.fingerprint(arguments, members.stop_at_pending):x}"
    return ""


def _is_own_key(item: object) -> bool:
    cls: Any = type(item)
    return is_user_class(cls) and cls.__hash__ is object.__hash__


def _arguments(key: Any, typed: bool) -> tuple[tuple[Any, ...], tuple[Any, ...]]:
    """Return the positional arguments, and the names and values of the others, in a cache's key."""
    if type(key) is not tuple:
        return (key,), ()
    marks = [at for at, item in enumerate(key) if item is _KEYWORDS]
    count = marks[0] if marks else len(key) // (1 + typed)
    named = (len(key) - count * (1 + typed) - 1) // (2 + typed) if marks else 0
    pairs = key[count + 1 : count + 1 + 2 * named]
    return key[:count], tuple(zip(pairs[::2], pairs[1::2], strict=True))


def _given(entry: Entry) -> list[Any]:
    return [*entry[0], *(value for _, value in entry[1])]


def _identities(key: Any) -> Iterator[Any]:
    """Yield the objects in a key that a task can have only if its call brings them."""
    cls: Any = type(key)
    if issubclass(cls, tuple | frozenset):
        for item in key:
            yield from _identities(item)
    elif cls.__hash__ is object.__hash__ or hooks.is_pending(key):
        is_code = issubclass(cls, type | FunctionType | ModuleType) or cls.__module__ == "numpy"
        if not (is_code or cls in ATOMS):
            yield key


def _can_travel(entry: Entry) -> bool:
    from tessel.values.encoder import can_travel  # Not earlier: it imports this module.

    return can_travel(entry)


def _starts_with(items: list[Any], start: list[Any]) -> bool:
    return len(items) >= len(start) and all(map(operator.is_, items, start))


def _aim(inner: Any, function: Callable[..., Any]) -> None:
    inner.__setstate__((function, (), {}, None))


def _replay(entries: Iterable[Entry], cache: Any, inner: Any) -> None:
    for args, keywords, result in entries:
        _aim(inner, functools.partial(_give, result))
        cache(*args, **dict(keywords))


def _miss(*_: Any, **__: Any) -> None:
    raise _Missing


def _give(result: Any, /, *_: Any, **__: Any) -> Any:
    return result


def _is_atomic(value: Any) -> bool:
    if type(value) is tuple:
        return all(map(_is_atomic, value))
    return type(value) in ATOMS and value == value  # A NaN needs its name.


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


def _behind(arguments: Arguments) -> list[Any]:
    """Return, for `sources.of`, what can change though a key stays the same."""
    given = _given((*arguments, None))
    owner = given.pop(0) if arguments[0] and _is_own_key(given[0]) else None
    return [owner, *(e if _is_own_key(e) else type(e) for e in given if type(e) not in ATOMS)]
