"""How an object that is neither a built-in container nor an array is taken apart.

A reduction is pickle's tuple: maker, arguments, state, list items, dict items and state setter.
A class that says how to pickle it is obeyed. The rules here cover what pickle refuses (functions,
descriptors), what it loses (attributes of container subclasses) and what it would make different
on every run (Numba's functions).
"""

import array
import collections
import ctypes
import functools
import gc
import importlib
import io
import operator
import pathlib
import sys
import types
import typing
import uuid
import weakref
from collections.abc import Callable
from typing import Any, TypeVar

import cloudpickle
import numpy as np

from tessel.cpython.instances import own_dict
from tessel.values import _defaults, arrays, caches, finalizers, foreign, handles, hooks, sets
from tessel.values.errors import CannotTravel
from tessel.values.modules import by_class, find_compiled, find_import, is_user_class

Reduction = tuple[Any, ...]

_PICKLING = ("__reduce_ex__", "__reduce__", "__getstate__", "__setstate__")
_PICKLING += ("__getnewargs__", "__getnewargs_ex__")  # type: ignore[assignment]
_MAPPINGS = (collections.OrderedDict, dict)
_SEQUENCES = (collections.deque, list, bytearray, array.array)
_VALUES = (tuple, frozenset, int, float, complex, str, bytes)
#: Subclasses of these are rebuilt without their constructors, whose parameters may be anything.
_BASES = {object, set, collections.defaultdict, collections.deque, list, *_MAPPINGS, *_VALUES}
_HEAP_TYPE, IMMUTABLE_TYPE = 1 << 9, 1 << 8


def reduce(value: Any) -> Any:
    """Return a reduction, or the name under which `value`'s module holds it."""
    try:
        return _reducer(type(value))(value)
    except (CannotTravel, RecursionError):
        raise
    except Exception as error:
        if find_compiled(value):  # Such as a routine of a module that f2py built.
            return _import_compiled, find_compiled(value)
        raise CannotTravel(f"it is a {type(value).__qualname__} ({error})") from None


@by_class
def is_plain(cls: type) -> bool:
    """Return whether an instance of `cls` is nothing but its `__dict__`."""
    simple = _reducer(cls) is reduce_instance and _compiled_base(cls) is object
    return simple and cls.__dictoffset__ != 0 and not _slots(cls)


def is_transparent(cls: type) -> bool:
    """Return whether an instance of `cls` travels as its attributes and its items."""
    return _reducer(cls) is reduce_instance


def has_own_rule(cls: type) -> bool:
    """Return whether Tessel knows what a library's pickle of `cls` leaves out."""
    return f"{cls.__module__}.{cls.__name__}" in handles.RULES


def says_how_to_pickle(cls: type) -> bool:
    return _reducer(cls) is _reduce_as_pickle_does


@by_class
def has_users_pickle(cls: type) -> bool:
    """Return whether a class would be transparent but for the user's own code for pickles."""
    is_open = says_how_to_pickle(cls) and _compiled_base(cls) in _BASES
    is_users = is_open and cls is not object and all(map(is_user_class, _authors(cls) - _BASES))
    hooks.has_sent_properties |= is_users
    return is_users


def _authors(cls: type) -> set[type]:
    """Return the ancestors that say how to pickle it."""
    found = {c for c in cls.__mro__ if any(name in vars(c) for name in _PICKLING)}
    # A named tuple's `__getnewargs__` would run the constructor of a subclass.
    return {c for c in found if "_fields" not in vars(c)} - {collections.Counter}


def spare(value: Any) -> None:
    """Keep a library's `__del__` from running for a copy, or for an object that has been copied.

    If its class has code to rebuild it, a copy may have opened things of its own.
    """
    if _has_librarys_finalizer(type(value)):
        finalizers.spare(value)


@by_class
def _has_librarys_finalizer(cls: type) -> bool:
    owner = next((each for each in cls.__mro__ if "__del__" in vars(each)), None)
    is_python = owner is not None and not owner.__flags__ & IMMUTABLE_TYPE
    return bool(owner and is_python and not is_user_class(owner) and not _rebuilds_itself(cls))


def _rebuilds_itself(cls: type) -> bool:
    names = ("__reduce__", "__reduce_ex__", "__setstate__")
    has_code = any(name in vars(each) for each in cls.__mro__[:-1] for name in names)
    return not is_transparent(cls) and (has_code or _reducer(cls) is not _reduce_as_pickle_does)


def items(value: Any) -> list[Any]:
    """Return what an instance of a class that does not hide its state has besides attributes."""
    base = _compiled_base(type(value))
    return [] if base is object else list(_contents(value, base))


def hides_its_state(cls: type) -> bool:
    """Return whether `reset` may be unable to reach what an instance was made from."""
    return _compiled_base(cls) is not object and not issubclass(
        cls, (*_MAPPINGS, *_SEQUENCES, set, np.ndarray, BaseException)
    )


def is_compiled_class(cls: type) -> bool:
    return _compiled_base(cls) is cls


def is_compiled_function(cls: type) -> bool:
    return str(cls.__module__).startswith("numba.") and hasattr(cls, "_reduce_states")


def attributes(value: Any) -> dict[str, Any]:
    """Return what an object holds in its `__dict__` and its slots."""
    found = dict(own_dict(value) or ())
    for name, slot in _slots(type(value)).items():
        try:
            found[name] = slot.__get__(value)
        except AttributeError:
            continue
    return found


def set_attributes(value: Any, wanted: dict[str, Any]) -> None:
    """Give an object exactly these attributes, without running its `__setattr__`."""
    slots, names = _slots(type(value)), own_dict(value)
    for name in attributes(value).keys() & slots.keys() - wanted.keys():
        slots[name].__delete__(value)
    if names:
        names.clear()
    for name, item in wanted.items():
        if name in slots:
            slots[name].__set__(value, item)
        elif names is not None:
            names[sys.intern(name) if type(name) is str else name] = item


def set_state(value: Any, state: Any) -> None:
    """Apply a state as pickle does."""
    if hasattr(type(value), "__setstate__"):
        value.__setstate__(state)
        if type(state) is dict and "_mgr" in state and type(state.get("attrs")) is dict:
            vars(value)["_attrs"] = state["attrs"]  # pandas copies it, and it may have other names.
        return
    parts = state if type(state) is tuple and len(state) == 2 else (state,)
    set_attributes(value, functools.reduce(operator.or_, filter(None, parts), attributes(value)))


def reset(target: Any, fresh: Any) -> None:
    """Make `target` like `fresh`, which a maker has just returned, ready for the same state."""
    set_attributes(target, attributes(fresh))
    if isinstance(target, io.StringIO | io.BytesIO):
        return
    for base in (*_MAPPINGS, *_SEQUENCES, set):
        if isinstance(target, base):
            _set_contents(target, base, _contents(fresh, base))
            return
    if type(target).__module__ == "numpy.random._generator":
        target.bit_generator.__setstate__(fresh.bit_generator.__getstate__())


@by_class
def _reducer(cls: type) -> Callable[[Any], Any]:
    if cls in _RULES:
        return _RULES[cls]
    if rule := handles.RULES.get(f"{cls.__module__}.{cls.__name__}"):
        return rule
    if issubclass(cls, io.IOBase) and not issubclass(cls, io.StringIO | io.BytesIO):
        return _refuse_file
    if issubclass(cls, np.ndarray):
        return _reduce_object_array
    if issubclass(cls, np.dtype):
        return _reduce_dtype
    if issubclass(cls, ctypes.CDLL):
        return foreign.reduce_library
    if issubclass(cls, foreign.Function):
        return foreign.reduce_function
    if issubclass(cls, pathlib.PurePath):
        return _reduce_path
    if issubclass(cls, tuple) and _is_librarys_row(cls):
        return _reduce_row
    if issubclass(cls, property):
        return _reduce_property
    if is_compiled_function(cls):
        return _reduce_compiled
    if cls is getattr(typing, "TypeAliasType", None):
        return _reduce_alias
    if cls is TypeVar:
        return _reduce_type_variable
    if cls in cloudpickle.Pickler.dispatch_table:  # It includes `copyreg`'s.
        return cloudpickle.Pickler.dispatch_table[cls]  # type: ignore[no-any-return]
    authors = _authors(cls)
    if issubclass(cls, BaseException) and all(c.__module__ == "builtins" for c in authors):
        return _reduce_exception
    if _compiled_base(cls) in _BASES and authors <= _BASES and cls is not object:
        return reduce_instance
    return _reduce_as_pickle_does


def _reduce_type_variable(value: Any) -> Any:
    """For one of the user's, cloudpickle would name its module, or add a random id."""
    if find_import(value, value.__name__):
        return cloudpickle.Pickler.dispatch_table[TypeVar](value)
    inner: Any = cloudpickle.cloudpickle
    return inner._make_typevar, (*inner._decompose_typevar(value)[:-1], None)


def _reduce_alias(alias: Any) -> Any:
    """The value of a `type` statement may name the alias itself, or something undefined."""
    if find_import(alias, alias.__name__):
        return alias.__name__
    try:
        values = [alias.__value__]
    except NameError:
        values = []
    stars = {"TypeVarTuple": "*", "ParamSpec": "**"}
    names = [stars.get(type(each).__name__, "") + each.__name__ for each in alias.__type_params__]
    head = alias.__name__ + (f"[{', '.join(names)}]" if names else "")
    scope = {"__name__": alias.__module__}
    return _new_alias, (head, scope), (scope, values), None, None, _fill_alias


def _new_alias(head: str, scope: dict[str, Any]) -> Any:
    exec(f"type {head} = __value__", scope)
    return scope[head.partition("[")[0]]


def _fill_alias(_: Any, state: tuple[dict[str, Any], list[Any]]) -> None:
    state[0].update(("__value__", value) for value in state[1])


@by_class
def _compiled_base(cls: type) -> Any:
    """Return the nearest ancestor that was not made by a `class` statement."""
    while cls.__flags__ & _HEAP_TYPE and not cls.__flags__ & IMMUTABLE_TYPE:
        assert cls.__base__ is not None
        if "__new__" in vars(cls) and isinstance(cls.__new__, types.BuiltinFunctionType):
            break
        if cls.__basicsize__ > cls.__base__.__basicsize__ + 8 * (len(_own_slots(cls)) + 2):
            break
        cls = cls.__base__
    return cls


@by_class
def _own_slots(cls: type) -> dict[str, Any]:
    if "__slots__" not in vars(cls):
        return {}
    return {n: slot for n, slot in vars(cls).items() if type(slot) is types.MemberDescriptorType}


@by_class
def _slots(cls: type) -> dict[str, Any]:
    return {name: slot for c in reversed(cls.__mro__) for name, slot in _own_slots(c).items()}


def _contents(value: Any, base: Any) -> Any:
    if issubclass(base, dict):
        return list((dict if base is collections.defaultdict else base).items(value))
    if base in (set, frozenset):
        return sets.arranged_as(base(base.__iter__(value)), value)
    return list(base.__iter__(value))


def _set_contents(value: Any, base: Any, contents: Any) -> None:
    if base is bytearray or base is array.array:  # A view of one forbids changing its length.
        value[:] = bytes(contents) if base is bytearray else array.array(value.typecode, contents)
        return
    base = dict if base is collections.defaultdict else base  # Its own methods may be watched.
    base.clear(value)
    if issubclass(base, dict):
        for key, item in contents:
            base.__setitem__(value, key, item)
    elif base is set:
        base.update(value, contents)
        sets.arranged_as(value, contents)
    else:
        base.extend(value, contents)


def _reduce_as_pickle_does(value: Any) -> Any:
    cls: Any = type(value)
    own_dict(value)  # A compiled object makes that at any look, which would renumber its pickle.
    return cls.__reduce_ex__(value, 4)


def reduce_instance(value: Any) -> Reduction:
    cls = type(value)
    base = _compiled_base(cls)
    names: Any = attributes(value)
    if base is object:
        return _new, (cls,), (None, names), None, None, _fill
    if base in _VALUES:
        arguments = (_contents(value, base),) if base is frozenset else base.__getnewargs__(value)
        return _new, (cls, *arguments), (None, names) if names else None, None, None, _fill
    if cls.__dictoffset__ and own_dict(value) is None:
        names = None  # A mapping that is its own `__dict__`.
    option = {collections.defaultdict: "default_factory", collections.deque: "maxlen"}.get(base)
    arguments = (cls, getattr(value, option)) if option else (cls,)
    return _new, arguments, (_contents(value, base), names), None, None, _fill


def _new(cls: type, *arguments: Any) -> Any:
    base = _compiled_base(cls)
    if base in _VALUES:
        return base.__new__(cls, *arguments)
    value = base.__new__(cls)
    if arguments:
        base.__init__(value, *([(), *arguments] if base is collections.deque else arguments))
    return value


def _fill(value: Any, state: tuple[Any, dict[str, Any] | None]) -> None:
    contents, names = state
    if contents is not None:
        _set_contents(value, _compiled_base(type(value)), contents)
    if names is None:
        object.__setattr__(value, "__dict__", value)
    else:
        set_attributes(value, names)


def _reduce_exception(error: BaseException) -> Reduction:
    cls = type(error)
    base: Any = next(c for c in cls.__mro__ if c.__module__ == "builtins")
    arguments = base.__reduce__(error)[1]
    if isinstance(error, BaseExceptionGroup):
        arguments = error.message, list(error.exceptions)
    fields = {name: getattr(error, name, None) for name in ("name", "path", "__cause__")}
    fields = {
        name: item for name, item in fields.items() if item is not None and hasattr(base, name)
    }
    state = attributes(error), fields | {"args": error.args}
    return _new_exception, (cls, base, arguments), state, None, None, _fill_exception


def _new_exception(cls: type, base: Any, arguments: tuple[Any, ...]) -> Any:
    error = base.__new__(cls, *arguments)
    base.__init__(error, *arguments)
    return error


def _fill_exception(error: BaseException, state: tuple[dict[str, Any], dict[str, Any]]) -> None:
    set_attributes(error, state[0])
    for name, item in state[1].items():
        object.__setattr__(error, name, item)


def _reduce_object_array(value: np.ndarray) -> Reduction:
    plain = np.ndarray.view(value, np.ndarray)
    arguments = type(value), plain.shape, plain.dtype, "F" if plain.flags.fnc else "C"
    # Gaps decide whether `ravel` and its like give a view or a copy.
    gaps = () if plain.flags.forc or plain.dtype != object else arrays.gapped_layout(plain)
    state = plain.ravel().tolist(), attributes(value)
    return _new_object_array, (*arguments, *gaps), state, None, None, _fill_object_array


def _new_object_array(
    cls: type, shape: tuple[int, ...], dtype: np.dtype, order: Any, *gaps: Any
) -> Any:
    array = np.empty(shape, dtype, order)
    if gaps:
        offset, strides = gaps
        span = sum((length - 1) * abs(step) for length, step in zip(shape, strides, strict=True))
        whole = np.empty(1 + span // dtype.itemsize, dtype)
        array = np.lib.stride_tricks.as_strided(whole[offset // dtype.itemsize :], shape, strides)
    return array if cls is np.ndarray else array.view(cls)


def _fill_object_array(value: np.ndarray, state: tuple[list[Any], dict[str, Any]]) -> None:
    items, plain = state[0], np.ndarray.view(value, np.ndarray)
    # `np.array` would look inside items that are sequences.
    flat = np.fromiter(items, object) if plain.dtype == object else np.array(items, plain.dtype)
    if plain.flags.writeable:
        plain[...] = flat.reshape(plain.shape)
    elif arrays.unlock(value):
        np.ndarray.view(value, np.ndarray)[...] = flat.reshape(plain.shape)
        value.flags.writeable = False
    set_attributes(value, state[1])


def _reduce_dtype(dtype: np.dtype) -> Reduction:
    # Its state has its own table of fields, which must not pass for part of a written array.
    maker, arguments, *states = _reduce_as_pickle_does(dtype)
    copies = (tuple(dict(p) if type(p) is dict else p for p in state) for state in states)
    return maker, arguments, *copies


def _reduce_path(path: pathlib.PurePath) -> Reduction:
    # As one string, so that a scratch path in a task's result can be found.
    maker: Any = path.__reduce_ex__(4)[0]
    return (maker, (str(path),)) if isinstance(maker, type) else path.__reduce_ex__(4)  # type: ignore[return-value]


def _is_librarys_row(cls: type) -> bool:
    """Return whether a library made this named tuple on the spot, as `itertuples` does."""
    return "_fields" in vars(cls) and not is_user_class(cls) and find_import(cls) is None


def _reduce_row(row: Any) -> Reduction:
    return _make_row, (type(row).__name__, row._fields, *row)


def _make_row(name: str, fields: tuple[str, ...], *items: Any) -> Any:
    return _row_class(name, fields)(*items)


@functools.cache
def _row_class(name: str, fields: tuple[str, ...]) -> Any:
    return collections.namedtuple(name, fields, rename=True, module=__name__)


def _reduce_property(value: property) -> Reduction:
    return type(value), (value.fget, value.fset, value.fdel)


def _reduce_cached_property(value: Any) -> Reduction:
    hooks.has_sent_properties = True
    return functools.cached_property, (value.func,), {"attrname": value.attrname}


def _reduce_cached_function(value: Any) -> Reduction:
    return _cache_function, (value.__wrapped__, *value.cache_parameters().values())


def _cache_function(function: Callable[..., Any], size: int | None, typed: bool) -> Any:
    return caches.build(function, size, typed)


def _reduce_compiled(value: Any) -> Reduction:
    states = {name: item for name, item in value._reduce_states().items() if name != "uuid"}
    return _compile, (value._reduce_class(), states, "uuid" in value._reduce_states())


def _compile(cls: Any, states: dict[str, Any], has_uuid: bool) -> Any:
    return cls._rebuild(**states, **({"uuid": str(uuid.uuid4())} if has_uuid else {}))


def _reduce_vectorized(value: np.vectorize) -> Reduction:
    return _new, (np.vectorize,), (None, vars(value) | {"_ufunc": {}}), None, None, _fill


def _reduce_weak_keys(table: Any) -> Reduction:
    # From classes to functions, it is the cache of a `singledispatch` function.
    is_cache = all(isinstance(key, type) and callable(item) for key, item in table.items())
    return weakref.WeakKeyDictionary, (), None, None, () if is_cache else table.items()


def _import_compiled(module: str, name: str) -> Any:
    return getattr(importlib.import_module(module), name)


def _refuse_file(file: Any) -> Reduction:
    raise CannotTravel(f"it is an open file ({getattr(file, 'name', type(file).__name__)!r})")


def _reduce_view(view: memoryview) -> Reduction:
    if not view.readonly:
        raise CannotTravel("it is a writable memoryview")
    return _cast, (view.tobytes(), view.format, view.shape)


def _cast(data: bytes, code: Any, shape: tuple[int, ...]) -> Any:
    return memoryview(data).cast(code, shape) if data else memoryview(data)


def _mapping_view(kind: str, mapping: Any) -> Any:
    return getattr(mapping, kind)()


def _reduce_mapping_view(kind: str, as_dict: Callable[[Any], Any], view: Any) -> Reduction:
    """A view shows the keys that tasks add to its table; see `values.defaults`."""
    [table] = gc.get_referents(view)
    return _mapping_view, (kind, table if id(table) in _defaults.listeners else as_dict(view))


def _reduce_long_double(value: np.generic) -> Reduction:
    data = arrays.without_junk(np.asarray(value)).tobytes()
    return value.__reduce__()[0], (value.dtype, data)


_RULES: dict[type, Callable[[Any], Any]] = {
    **dict.fromkeys([np.longdouble, np.clongdouble], _reduce_long_double),
    types.MethodType: lambda method: (types.MethodType, (method.__func__, method.__self__)),
    types.MappingProxyType: lambda proxy: (types.MappingProxyType, (dict(proxy),)),
    type({}.keys()): functools.partial(_reduce_mapping_view, "keys", dict.fromkeys),
    type({}.values()): functools.partial(
        _reduce_mapping_view, "values", lambda view: dict(enumerate(view))
    ),
    type({}.items()): functools.partial(_reduce_mapping_view, "items", dict),
    memoryview: _reduce_view,
    weakref.WeakKeyDictionary: _reduce_weak_keys,
    np.vectorize: _reduce_vectorized,
    functools.cached_property: _reduce_cached_property,
    functools._lru_cache_wrapper: _reduce_cached_function,
    object: lambda value: (object, ()),
}
