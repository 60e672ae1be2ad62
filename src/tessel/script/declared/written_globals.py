"""Globals that a task's code changes though it seems only to read them; see `side_writes`.

A call passes such a global as a further `ReadWrite` argument, which the function does not get.
"""

import collections
from collections.abc import Iterator
from types import FrameType, FunctionType, ModuleType
from typing import Any, NamedTuple

from tessel.script import native
from tessel.script.declared import side_writes
from tessel.script.gating import sources
from tessel.script.renaming.plan import is_fixed, unwrap
from tessel.values import hooks
from tessel.values.bytecode import summarize
from tessel.values.modules import is_user_class, is_user_module


class Global(NamedTuple):
    scope: dict[str, Any]
    name: str
    keys: list[side_writes.Key]  #: That the code looks up, if it is a `defaultdict`.
    #: If the code changes only properties that may be numbers: see `summed_properties`.
    sums: list[tuple[str, set[str]]]


def written_globals(function: Any, caller: FrameType, task: str) -> Iterator[Global]:
    """Yield those that a function, or a helper that it names, may change in that way."""
    for user in _users_of_globals(function):
        code = hooks.original_code(user.__code__)
        for name in sorted(summarize(code).globals):
            cls = native.real_type(unwrap(user.__globals__.get(name)))
            if issubclass(cls, collections.defaultdict):
                keys, does_more = side_writes.look_ups(code, name)
                if user is not function:  # Its parameters are not the call's.
                    keys = [key if key and key[0] == "constant" else None for key in keys]
                if not _has_fixed_values(unwrap(user.__globals__[name])):
                    # A task may return an entry, which a sync puts back only if none writes it.
                    keys = [key for key in keys if key]
                if keys and (does_more or side_writes.global_may_be_listed(caller, task, name)):
                    yield Global(user.__globals__, name, keys, [])
            elif issubclass(cls, type) or not is_user_class(cls):
                continue
            elif side_writes.changes_cached_property(
                code, name, is_wrapped=False, spares_work=True
            ):
                yield Global(user.__globals__, name, [], [])
            elif sums := side_writes.summed_properties(code, name):
                yield Global(user.__globals__, name, [], sums)


def _has_fixed_values(table: Any) -> bool:
    return hooks.is_pending(table) or all(map(is_fixed, dict.values(table)))


def _users_of_globals(function: Any) -> list[FunctionType]:
    """Leave out cached functions: each worker may fill those for itself."""
    found: list[FunctionType] = []
    unvisited = [function]
    while unvisited:
        each = unvisited.pop()
        if type(each) is not FunctionType or each in found:
            continue
        unvisited.append(vars(each).get("__wrapped__"))
        if sources.is_users(each.__code__.co_filename):
            found.append(each)
            summary = summarize(hooks.original_code(each.__code__))
            for value in map(each.__globals__.get, sorted(summary.globals)):
                unvisited += _named_in(value, summary.words)
    return found


def _named_in(value: Any, words: frozenset[str]) -> list[Any]:
    """Return a value, with what these words name in it if it is the user's module or object."""
    owners: Any = (value if issubclass(type(value), type) else native.real_type(value)).__mro__
    owners = list(filter(is_user_class, owners))
    owners += [value] if type(value) is ModuleType and is_user_module(value) else []
    return [value, *(vars(owner).get(word) for owner in owners for word in sorted(words))]
