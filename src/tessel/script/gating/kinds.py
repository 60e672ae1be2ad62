"""What the gate needs to know of a class, or of something that is called.

`_hooks` asks once for each, and keeps the answer by address. No question runs the user's code.
"""

import bisect
import builtins
import collections
import contextlib
import functools
import heapq
import itertools
import math
import random
import re
import sys
import tempfile
import types
import weakref
from typing import Any

from tessel.client.future import Future
from tessel.cpython import native
from tessel.objects import containers
from tessel.script import applying
from tessel.script.ambient.installed import hooks as library_hooks
from tessel.script.lifting.path_table import ROWS, STARTERS
from tessel.usercode import classes
from tessel.usercode.gating import _hooks
from tessel.usercode.gating._hooks import (
    ALWAYS,
    CONTAINER,
    DEFINITION,
    EXHAUSTS,
    FOREIGN,
    FUTURE,
    ITERATOR,
    JOINS,
    KEEPS_FUTURES,
    OBJECT,
    OTHER,
    SEQUENCE,
    STORES,
    TEXT,
    TRAP,
)
from tessel.usercode.gating.used import libraries_used

_STAND_IN = FUTURE | TRAP
_LIBRARY = _STAND_IN | CONTAINER | OBJECT | ITERATOR
_CONTAINERS = (list, dict, collections.deque, collections.defaultdict, collections.OrderedDict)
_PLAIN = frozenset(map(id, (*_CONTAINERS, object, tuple, types.SimpleNamespace, types.ModuleType)))
_REVERSIBLE: list[Any] = [{}, {}.values(), {}.items(), collections.deque()]
_REVERSIBLE += [collections.OrderedDict()]
ITERATORS = frozenset(
    map(
        id,
        (
            *(map, filter, zip, enumerate, reversed, itertools.chain, itertools.islice),
            *(type(iter([])), type(iter(())), type(reversed([])), types.GeneratorType),
            *(itertools.zip_longest, itertools.product, itertools.pairwise, itertools.starmap),
            *(itertools.combinations, itertools.repeat, itertools.cycle, type(iter(int, 0))),
            *(type(iter(items)) for items in (set[int](), *_REVERSIBLE)),
            *(type(reversed(items)) for items in _REVERSIBLE),
        ),
    )
)

#: These only move their arguments about, or ask each item for its truth.
_PLUMBING: list[object] = [*_CONTAINERS, tuple, zip, enumerate, reversed, len, iter, next, range]
_PLUMBING += [types.SimpleNamespace, bisect.bisect_left, bisect.bisect_right, bisect.insort]
_PLUMBING += [random.Random.choice, random.Random.shuffle, random.Random.sample, any, all]
_PLUMBING += [random.Random.choices, itertools.chain, itertools.product, itertools.zip_longest]
_PLUMBING += [itertools.pairwise, itertools.combinations, itertools.repeat, itertools.cycle]
#: These look at some of their arguments, and at nothing inside them.
SHALLOW: dict[int, slice] = dict.fromkeys(
    map(id, (isinstance, hasattr, getattr, setattr, callable, id, contextlib.redirect_stdout)),
    slice(2),
) | {id(collections.deque): slice(1, 2), id(itertools.islice): slice(1, None)}
#: These refuse a trapped object, too, as their first argument.
EXACTING = frozenset(map(id, (type, vars, super, heapq.heappush, heapq.heappop)))
#: These take all of an iterator before they do anything that a script could see.
_EXHAUSTING = frozenset(map(id, (sum, min, max, sorted, math.fsum, math.prod)))

_STORING = {"append", "extend", "insert", "update", "setdefault"}

_MANNERS = dict.fromkeys(map(id, _PLUMBING), 0)
_MANNERS |= dict.fromkeys(SHALLOW, FUTURE) | dict.fromkeys(EXACTING, _STAND_IN)
_MANNERS |= dict.fromkeys(map(id, (eval, exec, compile, contextlib.redirect_stdout)), ALWAYS)
TEMPORARY = frozenset(map(id, (tempfile.mkdtemp, tempfile.mkstemp, tempfile.NamedTemporaryFile)))
_MANNERS |= dict.fromkeys((id(setattr), id(tempfile.TemporaryDirectory), *ROWS, *STARTERS), ALWAYS)
_MANNERS |= dict.fromkeys(TEMPORARY, ALWAYS)
#: Parts of the standard library that open files without raising an audit event.
_UNAUDITED = {"ctypes", "sqlite3", "_sqlite3", "dbm", "multiprocessing", "concurrent"}
#: NumPy's other functions take text only for such things as a dtype.
_NUMPYS_FILES = re.compile("load|save|file|dump|txt|regex|memmap|open|apply|source|vector|__", re.I)
#: These keep an array's address only in ways that arrays themselves hear of.
_KNOWN_PACKAGES = sys.stdlib_module_names | {"numpy", "tessel"}
#: These hold the script's variables or lists only to show them, or to count their items.
_ONLOOKERS = "IPython", "ipykernel", "tqdm", "rich"
_PYTHONS_CLASSES = frozenset(map(id, (*vars(builtins).values(), *vars(types).values())))
_OS_WRAPPERS = "tessel.paths.hooks"
_FUNCTION, _METHOD, _BUILTIN = types.FunctionType, types.MethodType, types.BuiltinFunctionType
_watched: dict[int, weakref.ref[Any]] = {}
_name_of = vars(type)["__qualname__"].__get__


def of_class(cls: type) -> int:
    """Return the kind of a class's instances."""
    _watch(cls)
    kind = _kind(cls)
    if keeps_futures(cls):
        kind |= KEEPS_FUTURES | JOINS
    elif _is_foreign_class(cls):
        kind |= FOREIGN
        libraries_used.add((classes.module_of(cls).partition(".")[0], _name_of(cls)))
    if cls is list or cls is tuple:
        kind |= SEQUENCE | JOINS
    return kind | JOINS if cls is int else kind


def _kind(cls: type) -> int:
    if cls is Future:
        return FUTURE
    if any(cls is trap for trap in native.real_types):
        return TRAP
    if issubclass(cls, collections.defaultdict):
        return TRAP | CONTAINER  # It may lack keys that tasks have added.
    if id(cls) in ITERATORS:
        return ITERATOR
    if cls is _FUNCTION or issubclass(cls, type):
        return DEFINITION
    by_shape = {containers.LEAF: OTHER, containers.PATH: TEXT, containers.INSTANCE: OBJECT}
    return by_shape.get(containers.shape_of(cls), CONTAINER)


def of_holder(cls: type) -> int:
    """Return what a class is to a glance into a library's object. OBJECT is NumPy's array."""
    _watch(cls)
    if cls is Future or any(cls is trap for trap in native.real_types):
        return FUTURE if cls is Future else TRAP
    if (classes.module_of(cls), _name_of(cls)) == ("numpy", "ndarray"):
        return OBJECT
    return CONTAINER if may_hide(cls) else 0


def may_hide(cls: type) -> bool:
    """Say whether a library's own lists and dicts may lie behind its instances; see `hidden`."""
    if cls is list or cls is dict or cls is tuple:
        return True
    package = classes.module_of(cls).partition(".")[0]
    if package in _KNOWN_PACKAGES or package in _ONLOOKERS or classes.is_users_class(cls):
        return False
    return not any(cls is trap for trap in native.real_types)


def of_callable(function: Any) -> int:
    """Return the kinds of argument that a function, built-in or class must not get unchecked."""
    cls = _BUILTIN if is_builtin(function) else type(function)
    if cls is not _BUILTIN:
        _watch(function.__code__ if cls is _FUNCTION else function)
    if id(function) in _MANNERS:
        return _MANNERS[id(function)]
    if cls is _BUILTIN:
        name, owner = function.__name__, function.__self__
        if issubclass(type(owner), set) and name in ("add", "discard"):
            return FUTURE | CONTAINER  # A later swap for the value would change the set's order.
        if _is_plain_method(name, type(owner)):
            return STORES if name in _STORING else 0
        if id(function) in _EXHAUSTING or (name == "join" and type(owner) in (str, bytes)):
            return _LIBRARY | EXHAUSTS
    elif cls is not _FUNCTION and keeps_futures(function):
        return 0
    package = package_of(function)
    # One wrapper's code may stand before functions of any package.
    is_wrapper = cls is _FUNCTION and function.__closure__ is not None
    paths = TEXT if is_wrapper or may_open_files(function) else 0
    takes_functions = package == "numba" or applying.is_applier(function)
    if foreign := FOREIGN if _is_foreign(function, package) else 0:
        name = _name_of(function) if issubclass(cls, type) else function.__qualname__
        libraries_used.add((package, name))
    return _LIBRARY | paths | foreign | (DEFINITION if takes_functions else 0)


def may_have_compiled_part(function: Any) -> bool:
    """Those of the standard library's modules are named as `_json` is."""
    package = package_of(function)
    return package not in sys.stdlib_module_names or f"_{package.lstrip('_')}" in sys.modules


def _is_foreign(function: Any, package: str) -> bool:
    """Say whether a call may lead to compiled code other than Python's and NumPy's."""
    if is_builtin(function) and not function.__module__:
        owner = function.__self__
        return owner is None or _is_foreign_class(
            owner if issubclass(type(owner), type) else type(owner)
        )
    if issubclass(type(function), type):
        return _is_foreign_class(function)
    return package not in _KNOWN_PACKAGES


def _is_foreign_class(cls: type) -> bool:
    if cls is library_hooks._Owner:  # It passes an assignment on to a library.
        return True
    if (package := classes.module_of(cls).partition(".")[0]) == "builtins":
        return id(cls) not in _PYTHONS_CLASSES  # It may only have failed to name its module.
    return package not in _KNOWN_PACKAGES


def _is_plain_method(name: str, owner: type) -> bool:
    if name == "sort":  # Its key function gets the items.
        return False
    definer = next((base for base in owner.__mro__ if name in vars(base)), None)
    return any(definer is container for container in _CONTAINERS)


def _watch(item: Any) -> None:
    def forget(reference: object, key: int = id(item), watched: Any = _watched) -> None:
        del watched[key]
        _forget(reference)

    _forget = _hooks.forget  # Globals are gone by the time that the last classes are.
    if id(item) not in _watched:
        _watched[id(item)] = weakref.ref(item, forget)


def keeps_futures(cls: type) -> bool:
    """Say whether only the user's own code, or plain storage, is behind a class."""
    real = next((real for trap, real in native.real_types.items() if trap is cls), cls)
    return (
        cls is not tuple
        and cls is not object
        and all(
            id(base) in _PLAIN
            or classes.module_of(base) in ("typing", "abc")
            or classes.is_users_class(base)
            for base in type.__getattribute__(real, "__mro__")
        )
    )


def is_builtin(function: Any) -> bool:
    return issubclass(type(function), _BUILTIN)


def package_of(function: Any) -> str:
    while (cls := type(function)) is _METHOD or cls is functools.partial:
        function = function.__func__ if cls is _METHOD else function.func
    if cls is _FUNCTION or (is_builtin(function) and function.__module__):
        module = function.__module__
    elif is_builtin(function):
        module = classes.module_of(type(function.__self__))
    else:
        module = classes.module_of(function if issubclass(cls, type) else cls)
    return module.partition(".")[0] if type(module) is str else ""


def may_open_files(function: Any) -> bool:
    """Say whether a function might open a path in a way that `tessel.paths` cannot see."""
    package = package_of(function)
    cls = type(function)
    if package == "tessel" and (cls is _FUNCTION or classes.module_of(cls) == _OS_WRAPPERS):
        return False  # Tessel's own functions know which paths are pending.
    if package == "numpy":
        return bool(_NUMPYS_FILES.search(f"{cls.__name__} {getattr(function, '__name__', '__')}"))
    return package in _UNAUDITED or package not in sys.stdlib_module_names
