"""Strings and tuples that a task took from its code or arguments, if the script pickles.

Line by line, every call returns the very same string, and a pickle stores it once. A decoded result
has its own copy, which would change the pickle's bytes. So each copy is swapped for one original.

Python shares equal strings that look like names, so the text tells which to swap. A tuple or
another string is shared only if it *is* a constant, a global or an argument, which the worker sees,
and says in the result.
"""

import ast
import contextlib
import itertools
import marshal
import sys
from collections.abc import Callable, Iterator
from types import CodeType
from typing import Any, NamedTuple, TypeVar

from tessel.cpython.instances import own_dict
from tessel.values.modules import is_user_class
from tessel.values.nodes import ATOMS, MARSHAL_VERSION

T = TypeVar("T")
_known: dict[str, str] = {}
_tuples: dict[bytes, Any] = {}  # The originals.
_constants: dict[int, Any] = {}  # In a worker, by id.
_MOST_PARTS = 256  # Of one call's arguments.
_globals: dict[str, str] = {}
_given: dict[bytes, Any] = {}  # The arguments of the call whose result is being encoded or decoded.
singled_out: dict[str, str] = {}  #: Strings that an encoder is to ask `refer` about.
is_pickling = False  #: Whether the script does so.


def note(tree: ast.Module) -> None:
    """Take the strings that a module puts into values, and not those that it only looks up."""
    global is_pickling
    is_pickling = True
    _known.update((text, sys.intern(text)) for node in ast.walk(tree) for text in _stored(node))


def _stored(node: ast.AST) -> Iterator[str]:
    parts: list[Any] = []
    match node:
        case ast.Dict(keys, values):
            parts = [*keys, *values]
        case ast.List(items) | ast.Tuple(items):
            parts = [*items]
        case ast.IfExp(_, first, second):
            parts = [first, second]
        case ast.Return(value) | ast.Assign(_, value) | ast.AnnAssign(value=value):
            parts = [value]
        case ast.Subscript(_, key, ast.Store()):
            parts = [key]
        case ast.Call(function, args, keywords):
            name = getattr(function, "id", "")
            yield from (each.arg for each in keywords if each.arg and name == "dict")
            if name == "dict" or name[:1].isupper():
                parts = [*args, *(each.value for each in keywords)]
    constants = (part.value for part in parts if isinstance(part, ast.Constant))
    yield from (each for each in constants if isinstance(each, str))


class Constant(NamedTuple):
    """Stands for such a value while it is encoded."""

    find: Callable[[Any], Any]  #: The original, given a copy.


def note_global(value: Any) -> None:
    if type(value) is str and len(value) > 1:
        _globals.setdefault(value, value)


def among(
    args: Any, kwargs: dict[str, Any], behind: Callable[[Any], Any] = lambda item: ()
) -> dict[bytes, Any]:
    """Return the first strings and tuples in a call's arguments, by their contents.

    `behind` returns what a future may hold.
    """
    reached, found = [*args, *kwargs.values()], dict[bytes, Any]()
    for item in reached:
        cls = type(item)
        if (cls is str and len(item) > 1) or (cls is tuple and _is_literal(item)):
            found.setdefault(_key(item), item)
        parts = item if cls in (list, tuple) else behind(item)
        if cls is dict:
            parts = itertools.chain(item.values(), item)
        elif cls not in ATOMS and is_user_class(cls):
            parts = (own_dict(item) or {}).values()
        reached += itertools.islice(parts, max(0, _MOST_PARTS - len(reached)))
    return found


def is_lent(item: Any, given: dict[bytes, Any]) -> bool:
    """Say whether a result is a string that is a global, or was given to its call."""
    return type(item) is str and any(item is e for e in (_globals.get(item), *given.values()))


@contextlib.contextmanager
def of_call(given: dict[bytes, Any], *, is_encoding: bool) -> Iterator[None]:
    """Return a context for the result of a call that was given these."""
    _given.update(given)
    if is_encoding:
        singled_out.update(_globals | {each: each for each in given.values() if type(each) is str})
    try:
        yield
    finally:
        _given.clear()
        singled_out.clear()


def note_constant(item: Any) -> None:
    """Take a global's value, or code with the constants in it."""
    if type(item) is tuple and _is_literal(item):
        _constants[id(item)] = item
    for part in item.co_consts if type(item) is CodeType else item if type(item) is tuple else ():
        note_constant(part)


def _is_literal(item: Any) -> bool:
    return type(item) in ATOMS or (type(item) is tuple and all(map(_is_literal, item)))


def _key(value: Any) -> bytes:
    return marshal.dumps(value, MARSHAL_VERSION)


def refer(item: Any) -> Constant | None:
    if type(item) in (str, tuple) and any(item is each for each in _given.values()):
        return Constant(argument)
    return Constant(original) if type(item) is str or id(item) in _constants else None


def argument(value: Any) -> Any:
    return _given.get(_key(value), value)


def original(value: Any) -> Any:
    if type(value) is str:
        return _globals.setdefault(value, value)
    value = _tuples.setdefault(_key(value), value)
    _constants[id(value)] = value  # A task may return it in turn.
    return value


def shared(tree: T) -> T:
    """Return what marshal has loaded, with the originals in it."""
    return _shared(tree) if _known else tree


def _shared(item: Any) -> Any:
    cls = type(item)
    if cls is str:
        return _known.get(item, item)
    if cls is list or cls is tuple:
        return cls(map(_shared, item))
    if cls is dict:
        return {_shared(key): _shared(value) for key, value in item.items()}
    return item
