"""Strings and tuples that a task took from its code, for scripts that pickle results.

Line by line, every call returns the very same string, and a pickle stores it once. A decoded result
has its own copy, which would change the pickle's bytes. So each copy is swapped for one original.

Python shares equal strings that look like names, so the text tells which to swap. A tuple is shared
only if it *is* a constant or a global, which the worker sees, and says in the result.
"""

import ast
import marshal
import sys
from collections.abc import Iterator
from types import CodeType
from typing import Any, NamedTuple, TypeVar

from tessel.values.nodes import ATOMS, MARSHAL_VERSION

T = TypeVar("T")
_known: dict[str, str] = {}
_tuples: dict[bytes, Any] = {}  # The originals.
_constants: dict[int, Any] = {}  # In a worker, by id.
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
    """Stands for such a tuple while it is encoded."""

    value: tuple[Any, ...]


def note_constant(item: Any) -> None:
    """Take a global's value, or code with the constants in it."""
    if type(item) is tuple and _is_literal(item):
        _constants[id(item)] = item
    for part in item.co_consts if type(item) is CodeType else item if type(item) is tuple else ():
        note_constant(part)


def _is_literal(item: Any) -> bool:
    return type(item) in ATOMS or (type(item) is tuple and all(map(_is_literal, item)))


def refer(item: Any) -> Constant | None:
    return Constant(item) if id(item) in _constants else None


def original(value: tuple[Any, ...]) -> Any:
    value = _tuples.setdefault(marshal.dumps(value, MARSHAL_VERSION), value)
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
