"""Globals that a task's code changes though it seems only to read them; see `side_writes`.

A call passes such a global as a further `ReadWrite` argument, which the function does not get.
"""

from collections.abc import Iterator
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from tessel.ambient.patches import can_travel
from tessel.client.future import unwrap
from tessel.cpython import native
from tessel.cpython.bytecode import summarize
from tessel.usercode.declared import side_writes
from tessel.usercode.gating import sources
from tessel.values import hooks
from tessel.values.modules import is_user_class, is_user_module


class Global(NamedTuple):
    scope: dict[str, Any]
    name: str


def written_globals(function: Any) -> Iterator[Global]:
    """Yield those that a function, or a helper that it names, may change in that way."""
    users = _users_of_globals(function)
    for user in users:
        code, first = (hooks.original_code(each.__code__) for each in (user, users[0]))
        for name in sorted(summarize(code).globals):
            cls = native.real_type(value := unwrap(user.__globals__.get(name)))
            if (
                is_user_class(cls)
                and not issubclass(cls, type)
                and side_writes.builds_on_cached_property(code, name)
                and side_writes.caches_only_data(first)
                and (hooks.is_pending(value) or can_travel(value))
            ):
                yield Global(user.__globals__, name)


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
