"""Telling a task's change to a value from the traces that merely reading it can leave.

This runs only when a value's encoding has changed. It compares the value with an untouched copy,
and passes over caches: `cached_property`, the lazily filled private attributes of libraries, the
entries that a `defaultdict` makes, and a library's own rearranging of equal contents.
"""

import collections
import contextlib
import contextvars
import functools
import gc
import inspect
import itertools
import operator
import sys
import weakref
from collections.abc import Callable, Container, Iterable
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from tessel.values import (
    arrays,
    codec,
    definitions,
    finalizers,
    gaps,
    hooks,
    lazy,
    properties,
    reducers,
    tensors,
    unabridged,
)
from tessel.values.catalog import catalog
from tessel.values.encoder import can_travel, in_order
from tessel.values.errors import CannotTravel, Unfit
from tessel.values.modules import by_class, is_installed_class, is_user_class
from tessel.values.nodes import ATOMS
from tessel.values.parts import is_stream, parts

_ABSENT = object()
_VIEWS: tuple[type, ...] = type({}.keys()), type({}.values()), type({}.items())
_BAGS = "types", "argparse"  # Their classes hold the user's own attributes.
#: While it is, what is read of a value is no use of the script's.
is_under_way = contextvars.ContextVar("a comparison is under way", default=False)


class Change(NamedTuple):
    path: str  #: Such as `.grid[3]`.
    #: Whether it lies in a library's object, which may change itself as it is read.
    may_be_unmeant: bool

    def classify(self, misuse: Exception) -> Exception:
        return Unfit(str(misuse)) if self.may_be_unmeant else misuse


def change_between(old: Any, new: Any, foreign: Container[int] = ()) -> Change | None:
    """Ids in `foreign` are not looked into."""
    comparison, token = _Comparison(foreign), is_under_way.set(True)
    try:
        path = comparison.values(old, new)
    except CannotTravel:
        path = ""
    finally:
        is_under_way.reset(token)
    return None if path is None else Change(path, comparison.may_be_unmeant)


def difference(old: Any, new: Any, foreign: Container[int] = ()) -> str | None:
    """Return the path to a change."""
    return change.path if (change := change_between(old, new, foreign)) else None


class _Comparison:
    def __init__(self, foreign: Container[int]) -> None:
        self._foreign, self.may_be_unmeant = foreign, False
        self._seen: dict[tuple[int, int], tuple[Any, Any]] = {}
        self._in_private = False  # Whether it is inside a private attribute of a library's object.
        self._in_pickle = False  # Or inside what such an object has handed over to be pickled.

    def values(self, old: Any, new: Any) -> str | None:
        cls = type(old)
        if old is new or id(new) in self._foreign or (id(old), id(new)) in self._seen:
            return None
        if cls is not type(new) and cls.__qualname__ != type(new).__qualname__:
            return ""
        if cls in ATOMS:
            return None if codec.dumps(old) == codec.dumps(new) else ""
        self._seen[id(old), id(new)] = old, new
        if cls is list or cls is tuple:
            return self._items(old, new)
        if cls is dict:
            return self._entries(old, new)
        if cls is set or cls is frozenset:
            return None if self._items(in_order(old), in_order(new)) is None else ""
        if isinstance(old, np.ndarray) and not old.dtype.hasobject:
            if not arrays.have_same_items(old, new):
                return ""
            return self._attributes(old, new) or self._newly_set(old, new)
        if cls is weakref.ref:
            return self.values(old(), new())
        if cls is FunctionType:
            return self._closures(old, new)
        if isinstance(old, type | ModuleType):
            return None if old.__name__ == new.__name__ else ""
        if isinstance(old, collections.defaultdict):
            return self._entries(dict(old), self._without_defaults(old, new))
        if cls in _VIEWS and isinstance(gc.get_referents(old)[0], collections.defaultdict):
            return self.values(*gc.get_referents(old, new))
        if reducers.has_users_pickle(cls):
            return self._unabridged(old, new)
        return self._instances(old, new)

    def _instances(self, old: Any, new: Any) -> str | None:
        try:
            found = (self._attributes if reducers.is_plain(type(old)) else self._reduced)(old, new)
        except CannotTravel:
            found = ""
        found = self._newly_set(old, new) if found is None else found
        if found is None or _library_finds_equal(old, new):
            self.may_be_unmeant = False
            return None
        if is_installed_class(type(old)):  # The outermost decides.
            self.may_be_unmeant = not _is_users_data(old)
        return found

    def _first(self, pairs: Iterable[tuple[str, Any, Any]]) -> str | None:
        for step, old, new in pairs:
            if (found := self.values(old, new)) is not None:
                return step + found
        return None

    def _items(self, old: Any, new: Any) -> str | None:
        if len(old) != len(new):
            return ""
        return self._first((f"[{i}]", *pair) for i, pair in enumerate(zip(old, new, strict=True)))

    def _entries(self, old: dict[Any, Any], new: dict[Any, Any]) -> str | None:
        if self._in_private:
            new = {key: item for key, item in new.items() if key in old or not _is_of_code(key)}
        if self._in_pickle:  # It may leave out a table's entries, and not the table.
            new = {k: item for k, item in new.items() if type(item) is not dict or item or k in old}
        if self._items(list(old), list(new)) is not None:
            return next((f"[{key!r}]" for key in old.keys() ^ new.keys()), "")
        return self._first(
            (f"[{k!r}]", a, b) for (k, a), b in zip(old.items(), new.values(), strict=True)
        )

    def _without_defaults(self, old: Any, new: Any) -> dict[Any, Any]:
        def is_new(pair: tuple[Any, Any]) -> bool:
            cls: Any = type(pair[0])
            return cls.__hash__ is not object.__hash__ and pair[0] not in old

        items = sorted(dict.items(new), key=is_new)
        kept, added = items[: len(old)], items[len(old) :]
        factory = new.default_factory
        return dict(
            kept + [i for i in added if not factory or self.values(factory(), i[1]) is not None]
        )

    def _closures(self, old: Any, new: Any) -> str | None:
        if old.__code__.co_code != new.__code__.co_code:
            return ""
        cells = zip(
            old.__code__.co_freevars, old.__closure__ or (), new.__closure__ or (), strict=True
        )
        contents = functools.partial(definitions.read, name="cell_contents")
        pairs = [(f" (its variable {name})", contents(a), contents(b)) for name, a, b in cells]
        return self._first(
            [*pairs, ("", old.__defaults__, new.__defaults__), ("", vars(old), vars(new))]
        )

    def _attributes(self, old: Any, new: Any) -> str | None:
        if is_installed_class(type(old)):
            _repeat_reads(old, new)
        return self._named(type(old), reducers.attributes(old), reducers.attributes(new))

    def _newly_set(self, old: Any, new: Any) -> str | None:
        """What looks like a cache may have been set by a property or a setter, as `_attrs` is."""
        before, pairs = reducers.attributes(old), []
        for name, value in reducers.attributes(new).items():
            if value is None or before.get(name) is not None or not str(name).startswith("_"):
                continue
            for subject, read in _settings_in(type(old), name):
                with contextlib.suppress(Exception):  # Then there was nothing to read before.
                    pairs.append((f".{subject}", read(old), read(new)))
        return self._first(pairs)

    def _named(self, cls: type, old: dict[Any, Any], new: dict[Any, Any]) -> str | None:
        outer = self._in_private
        is_librarys = not is_user_class(cls) and cls.__module__ not in _BAGS
        for name in old | new:
            if not is_cache(cls, str(name), old.get(name)) or _is_stream(cls, old, new, name):
                self._in_private = is_librarys and (outer or str(name).startswith("_"))
                found = self.values(old.get(name, _ABSENT), new.get(name, _ABSENT))
                self._in_private = outer
                if found is not None:
                    return f".{name}{found}"
        return None

    def _unabridged(self, old: Any, new: Any) -> str | None:
        """A task may fill a lazy attribute, which is then residue."""
        try:
            if (found := self._reduced(old, new)) is not None:
                return found
        except CannotTravel:  # The class forbids pickles.
            return self._parts(type(old), *(reducers.reduce_instance(e)[2] for e in (old, new)))
        before, after = reducers.attributes(old), reducers.attributes(new)
        for name, item in after.items():  # Each call would start a new generator anew.
            if _count_streams(item) > _count_streams(before.get(name)) and not hooks.is_followed(
                item
            ):
                return f".{name}"
        fillable = lazy.names_of(old).values()
        for name in before | after:
            item, now = before.get(name, _ABSENT), after.get(name, _ABSENT)
            if name in fillable and not isinstance(item, dict):
                continue
            if name not in before and name in properties.holders_of[type(old)].values():
                continue
            if name in gaps.of(old) or (name in before and unabridged.is_local(item, can_travel)):
                continue
            if name in fillable and isinstance(now, dict):
                item, now = dict(item), dict(itertools.islice(now.items(), len(item)))
            if (found := self.values(item, now)) is not None:
                return f".{name}{found}"
        return None

    def _reduced(self, old: Any, new: Any) -> str | None:
        cls, outer = type(old), self._in_pickle
        before, after = (_settle(reducers.reduce(value)) for value in (old, new))
        self._in_pickle = is_installed_class(cls) and not hasattr(cls, "__setitem__")
        try:
            seen, found = len(self._seen), self._parts(cls, before, after)
            if found is not None and reducers.hides_its_state(cls) and _has_raw_memory(before):
                while len(self._seen) > seen:
                    self._seen.popitem()
                found = self._parts(cls, before, _without_addresses(before, after, _of_a_copy(old)))
        finally:
            self._in_pickle = outer
        return found

    def _parts(self, cls: type, old: Any, new: Any) -> str | None:
        """Compare parts of reductions, where a dict holds attributes."""
        if type(old) is tuple is type(new) and len(old) == len(new):
            found = (self._parts(cls, *pair) for pair in zip(old, new, strict=True))
            return next((path for path in found if path is not None), None)
        if type(old) is dict is type(new):
            return self._named(cls, old, new)
        return None if self.values(old, new) is None else ""


def _settle(reduction: Any) -> Any:
    """Give a reduction a fixed length and lists for its iterators."""
    if isinstance(reduction, str):
        return reduction
    _, arguments, state, items, pairs = (*reduction, None, None, None)[:5]
    return arguments, {} if state is None else state, list(items or ()), list(pairs or ())


def _repeat_reads(old: Any, new: Any) -> None:
    """A descriptor may keep what it gives, and an array of records each field that it has given."""
    now = reducers.attributes(new)
    for name in now.keys() - reducers.attributes(old).keys():
        is_computed = hasattr(inspect.getattr_static(type(old), str(name), None), "__get__")
        if is_computed and not is_cache(type(old), name, None):
            with contextlib.suppress(Exception):  # Then the attribute counts as a change.
                getattr(old, name)
    if isinstance(old, np.ndarray) and old.dtype.names:
        tables = (each for name, each in now.items() if name[0] == "_" and type(each) is dict)
        for name in filter(old.dtype.names.__contains__, itertools.chain(*tables)):
            old[name]


def _is_users_data(value: Any) -> bool:
    """Say whether all that a read can do to such an object is known here."""
    is_table = any(hasattr(type(value), name) for name in ("iloc", "identical", "tocsr"))
    cls: Any = type(value)
    is_replaced = cls.__hash__ not in (None, object.__hash__)  # It cannot have changed.
    return (
        is_table
        or is_replaced
        or isinstance(value, np.ndarray)
        or is_stream(value)
        or tensors.is_tensor(value)
    )


def _has_raw_memory(part: Any) -> bool:
    if type(part) is tuple:
        return any(map(_has_raw_memory, part))
    return type(part) is bytes or (type(part) is np.ndarray and part.dtype.char in "ScB")


def _of_a_copy(value: Any) -> Any:
    with finalizers.sparing():
        return _settle(reducers.reduce(codec.decode(b"".join(codec.Encoding([value]).pieces()))[0]))


def _without_addresses(old: Any, new: Any, copy: Any) -> Any:
    """Return a new reduction with the old one's words, wherever a mere copy has others too."""
    if not type(old) is type(new) is type(copy):
        return new
    if type(old) is tuple and len(old) == len(new) == len(copy):
        return tuple(map(_without_addresses, old, new, copy))
    is_array = type(old) is np.ndarray and _has_raw_memory(old)
    raw = [e.tobytes() if is_array else e for e in (old, new, copy)]
    if type(raw[0]) is not bytes or len({*map(len, raw)}) > 1 or len(raw[0]) % np.intp().itemsize:
        return new
    before, after, other = (np.frombuffer(each, np.intp) for each in raw)
    data = np.where(before == other, after, before).tobytes()
    return np.frombuffer(data, new.dtype).reshape(new.shape) if is_array else data


@by_class
def _settings_in(cls: Any, attribute: str) -> list[tuple[str, Callable[[Any], Any]]]:
    """Return the settings that a private attribute is named after, each with its reader."""
    if getattr(inspect.getattr_static(cls, attribute[1:], None), "fset", None):
        return [(attribute[1:], operator.attrgetter(attribute[1:]))]
    subjects = (name[4:] for name in dir(cls) if name.startswith("set_"))
    return [
        (each, operator.methodcaller(f"get_{each}"))
        for each in subjects
        if attribute.endswith(f"_{each}") and hasattr(cls, f"get_{each}")
    ]


def _is_of_code(key: Any) -> bool:
    """What a library notes under a module's name or a class is the same for whichever task."""
    if type(key) is str:
        return key in sys.modules or any(key == each.split(":")[0] for each in catalog.objects)
    return isinstance(key, type | FunctionType | CodeType)


def _is_stream(cls: type, old: dict[Any, Any], new: dict[Any, Any], name: Any) -> bool:
    """A generator in a `cached_property` is no cache: each worker would start it anew."""
    if name in old or not is_user_class(cls) or hooks.is_followed(new.get(name)):
        return False
    return _count_streams(new.get(name)) > 0


def _count_streams(value: Any) -> int:
    return sum(map(is_stream, parts(value)[0]))


def is_cache(cls: type, name: str, before: Any) -> bool:
    descriptor = next((vars(c)[name] for c in cls.__mro__ if name in vars(c)), None)
    if before is None and type(descriptor).__name__.lower().replace("_", "") == "cachedproperty":
        return True
    if is_user_class(cls) and not (issubclass(cls, np.ma.MaskedArray) and name == "_fill_value"):
        return False
    if cls.__module__ in _BAGS:
        return False
    if cls.__module__.startswith("matplotlib.") and name in ("_isinit", "_cid_gen"):
        return True  # A colormap makes its table at first use, and pickling moves that counter.
    if name in ("_name", "cache"):
        return name == "cache" and is_installed_class(cls)
    return name.startswith("_") and (before is None or "cache" in name or name == "_sharedmask")


def _library_finds_equal(old: Any, new: Any) -> bool:
    """Ask libraries that rearrange an object's insides when it is read; see `forms`."""
    home = type(old).__module__
    if home.startswith("scipy.sparse") and hasattr(old, "tocsr"):
        pair = [matrix.tocsr(copy=True) for matrix in (old, new)]
        for matrix in pair:
            matrix.sum_duplicates()
        parts = [(matrix.shape, matrix.data, matrix.indices, matrix.indptr) for matrix in pair]
        return difference(*parts) is None
    if home.startswith("pandas") and hasattr(old, "iloc"):
        same_labels = difference(_pandas_labels(old), _pandas_labels(new)) is None
        return same_labels and bool(old.equals(new))
    if home.startswith("pandas") and hasattr(old, "asi8"):  # Dates, which keep their fields.
        same_labels = difference(_date_labels(old), _date_labels(new)) is None
        return same_labels and arrays.have_same_items(old.asi8, new.asi8)
    if home.startswith("polars.") and hasattr(type(old), "n_chunks"):
        return codec.fingerprint(old.rechunk()) == codec.fingerprint(new.rechunk())
    if home.startswith("cftime") and hasattr(old, "calendar"):  # So do these.
        return repr(old) == repr(new)
    if home.startswith("xarray") and hasattr(old, "identical"):
        same_labels = difference(_xarray_labels(old), _xarray_labels(new)) is None
        parts = new.variables.values() if hasattr(type(new), "variables") else [new]
        is_lazy = not all(getattr(each, "_in_memory", True) for each in parts)  # Asking loads it.
        return same_labels and bool(old.identical(new.copy() if is_lazy else new))
    if home.startswith("sklearn.neighbors") and hasattr(old, "get_tree_stats"):
        return difference(old.get_arrays(), new.get_arrays()) is None  # It counts its queries.
    return False


def _pandas_labels(frame: Any) -> object:
    """Return what `equals` passes over."""
    axes = [([*axis.names], str(axis.dtype), getattr(axis, "freqstr", None)) for axis in frame.axes]
    dtypes = [*(frame.dtypes if frame.ndim > 1 else [frame.dtype]), *(a.dtype for a in frame.axes)]
    categories = [list(each.categories) for each in dtypes if each.name == "category"]
    return axes, categories, frame.attrs, frame.name if frame.ndim == 1 else None


def _date_labels(dates: Any) -> object:
    return str(dates.dtype), getattr(dates, "freqstr", None), getattr(dates, "name", None)


def _xarray_labels(value: Any) -> object:
    """Return what `identical` passes over: types, encodings and the order of variables."""
    parts = value.variables if hasattr(type(value), "variables") else getattr(value, "coords", {})
    return [
        (name, str(getattr(part, "dtype", "")), getattr(part, "encoding", None))
        for name, part in [(None, value), *parts.items()]
    ]
