"""Logging handlers of the user's that may put records where the script could look unseen.

A look at a handler's attribute waits for tasks' records, and so does one at a variable that
`gating.looks` has hooked. If a handler can reach anything else that could change, each call waits.
"""

import collections
import dis
import functools
import logging
import sys
from types import BuiltinMethodType, CodeType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

from tessel.ambient import logs
from tessel.usercode.gating import looks, sources
from tessel.values._guard import Guard
from tessel.values.definitions import read
from tessel.values.modules import is_user_class, is_user_file, is_user_module

_CHANGING = list, dict, set, bytearray, collections.deque, SimpleNamespace
_USUAL = frozenset(vars(logging.Handler()))


def any_is_unwatched() -> bool:
    if not logs.handlers:
        return False
    return any(map(_is_unwatched, filter(_is_users, logs.handlers.values())))


def keep(guard: Guard) -> None:
    """Have a guard test that none is unwatched."""
    if logs.handlers:
        guard.expect_same(any_is_unwatched, False)
    else:
        guard.expect_false(logs, "handlers")


def _is_users(item: object) -> bool:
    return is_user_class(type(item))


def _is_unwatched(handler: logging.Handler) -> bool:
    own = object.__getattribute__(handler, "__dict__")
    # A container that nothing else refers to can be seen only as the attribute.
    names = (n for n in own.keys() - _USUAL if callable(own[n]) or sys.getrefcount(own[n]) > 2)
    reached = [own[name] for name in names]
    for cls in filter(is_user_class, type(handler).__mro__):
        reached += [
            item for name, item in vars(cls).items() if callable(item) and name != "__init__"
        ]
    seen = {id(handler)}
    for item in reached:  # The list grows as it is read.
        if id(item) in seen:
            continue
        seen.add(id(item))
        if issubclass(cls := type(item), _CHANGING) or _is_users(item):
            return True
        if cls is ModuleType and is_user_module(item):
            return True
        if cls is MethodType or cls is BuiltinMethodType:
            reached.append(item.__self__)
        elif cls is functools.partial:
            reached += item.func, *item.args, *item.keywords.values()
        elif cls is FunctionType and is_user_file(item.__code__.co_filename):
            used, assigned = _variables(item.__code__)
            if assigned:
                return True
            reached += [_value(item, name) for name in used]
    return False


@functools.cache
def _variables(code: CodeType) -> tuple[set[str], set[str]]:
    """Return the unhooked globals and closure variables that a function uses, and that it sets."""
    steps = [step for each in sources.nested_code(code) for step in dis.get_instructions(each)]
    steps = [
        s
        for s in steps
        if s.opname.endswith("_GLOBAL")
        or (s.opname.endswith("_DEREF") and s.argval in code.co_freevars)
    ]
    steps = [step for step in steps if step.argval not in looks.followed(code)]
    return {s.argval for s in steps}, {s.argval for s in steps if not s.opname.startswith("LOAD")}


def _value(function: Any, name: str) -> object:
    if name not in function.__code__.co_freevars:
        return function.__globals__.get(name)
    return read(function.__closure__[function.__code__.co_freevars.index(name)], "cell_contents")
