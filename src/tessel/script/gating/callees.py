"""What kind of code a call or an operator leads to, and so what the gate may let through to it."""

import bisect
import collections
import functools
import heapq
import itertools
import math
import random
import sys
import types
from typing import Any

from tessel.script import native
from tessel.script.containers import is_users_class
from tessel.script.future import Future
from tessel.script.gating.rewrite import NAME
from tessel.values.by_class import ByClass

_CONTAINERS = frozenset(
    {list, dict, collections.deque, collections.defaultdict, collections.OrderedDict}
)
_PLUMBING: list[object] = [*_CONTAINERS, tuple, zip, enumerate, reversed, len, iter, next, range]
_PLUMBING += [types.SimpleNamespace, heapq.heappush, heapq.heappop, bisect.bisect_left]
_PLUMBING += [bisect.bisect_right, bisect.insort, random.Random.choice]
_PLUMBING += [random.Random.shuffle, random.Random.sample, random.Random.choices]
_PLUMBING += [itertools.chain, itertools.product, itertools.islice, itertools.zip_longest]
_PLUMBING += [itertools.pairwise, itertools.combinations, itertools.repeat, itertools.cycle]
# These ask a single number for its value, which a future answers. Loops call them most.
_PLUMBING += [abs, float, round, math.sqrt, math.exp, math.sin, math.cos, math.floor]
_PASSES = frozenset(map(id, _PLUMBING))
#: Parts of the standard library that open files without raising an audit event.
_UNAUDITED = {"ctypes", "sqlite3", "_sqlite3", "dbm", "multiprocessing", "concurrent"}
_FUNCTION, _METHOD, _BUILTIN = types.FunctionType, types.MethodType, types.BuiltinFunctionType
_PARTIAL = functools.partial


def passes_futures(function: Any, cls: type) -> bool:
    if id(function) in _PASSES:
        return True
    if cls is _BUILTIN:
        owner = type(function.__self__)
        return owner in _CONTAINERS or (owner is set and function.__name__ in ("add", "discard"))
    if cls is _FUNCTION:
        return NAME in function.__globals__
    if cls is _METHOD or cls is _PARTIAL:
        inner = function.__func__ if cls is _METHOD else function.func
        return passes_futures(inner, type(inner))
    if issubclass(cls, type):
        return keeps_futures[function]
    return cls is not Future and keeps_futures[cls]


@ByClass
def keeps_futures(cls: type) -> bool:
    """Say whether only the user's own code, or plain storage, is behind a class."""
    plain = {*_CONTAINERS, object, tuple, types.SimpleNamespace, types.ModuleType}
    return (
        cls is not tuple
        and cls is not object
        and all(
            base in plain or base.__module__ in ("typing", "abc") or is_users_class(base)
            for base in native.real_types.get(cls, cls).__mro__
        )
    )


def is_compiled(function: Any) -> bool:
    return type(function) is _BUILTIN or package_of(function) in ("builtins", "itertools")


def package_of(function: Any) -> str:
    owner = getattr(function, "__self__", None) if type(function) is _BUILTIN else function
    module = getattr(function, "__module__", None) or type(owner).__module__
    return module.partition(".")[0] if isinstance(module, str) else ""


def may_open_files(function: Any) -> bool:
    """Say whether a function might open a path in a way that `tessel.script.files` cannot see."""
    package = package_of(function)
    if package == "tessel" and type(function) is _FUNCTION:
        return False  # Tessel's own functions know which paths are pending.
    return package in _UNAUDITED or package not in sys.stdlib_module_names
