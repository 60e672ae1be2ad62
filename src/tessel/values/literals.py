"""Strings, tuples and dates keep their identity, if the script pickles or uses `is`.

Line by line, every call returns the very same string, and a pickle stores it once. A decoded result
has its own copy, which would change the pickle's bytes. So each copy is swapped for one original.

Python shares equal strings that look like names, so the text tells which to swap. A tuple or
another string is shared only if it *is* a constant, a global or an argument, which the worker sees,
and says in the result. One that the task has made gets a name; see `immutables`.
"""

import ast
import contextlib
import datetime
import itertools
import marshal
import sys
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from types import CodeType
from typing import Any, NamedTuple, TypeVar

from tessel.cpython.instances import own_dict
from tessel.values import immutables
from tessel.values.modules import is_user_class
from tessel.values.nodes import ATOMS, MARSHAL_VERSION

T = TypeVar("T")
Given = dict[tuple[bytes, int], Any]
_DATES = datetime.date, datetime.datetime, datetime.time, datetime.timedelta
_known: dict[str, str] = {}
_constants: dict[int, Any] = {}  # In a worker, by id.
_MOST_PARTS = 256  # Of one call's arguments, or its outputs.
_NO_CONTEXT = contextlib.nullcontext()
_globals: dict[bytes, Any] = {}  # The originals.
_given: Given = {}  # The arguments of the call whose result is being decoded.
_tied: Given = {}  # What the running call holds twice.
singled_out: dict[int, "Constant"] = {}  #: By id, for the encoder.
is_pickling = False  #: Whether the script does so, or compares values by `is`.


def tests_identity(tree: ast.Module) -> bool:
    def is_value(node: ast.expr) -> bool:
        match node:
            case ast.Constant() | ast.Call(ast.Name("type")):
                return False
        return True

    return any(
        isinstance(node, ast.Compare)
        and isinstance(node.ops[0], ast.Is | ast.IsNot)
        and all(map(is_value, [node.left, *node.comparators]))
        for node in ast.walk(tree)
    )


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

    find: Callable[..., Any]  #: The original, given a copy and the clues.
    clues: tuple[bytes | int, ...] = ()


def note_global(value: T) -> T:
    """Return the one object that stands for a global's value, and for all that equal it."""
    return _globals.setdefault(_key(value), value) if _is_followed(value) else value


def _is_followed(item: Any) -> bool:
    if (cls := type(item)) is str:
        return len(item) > 1
    return bool(item) and _is_literal(item) if cls is tuple else cls in _DATES


def _inside(values: Iterable[Any], behind: Callable[[Any], Any] = lambda item: ()) -> list[Any]:
    """Return the strings, tuples and dates among the first parts of these values."""
    reached = [*values]
    for item in reached:
        cls = type(item)
        parts = item if cls in (list, tuple) else behind(item)
        if cls is dict:
            parts = itertools.chain(item.values(), item)
        elif cls not in ATOMS and is_user_class(cls):
            parts = (own_dict(item) or {}).values()
        reached += itertools.islice(parts, max(0, _MOST_PARTS - len(reached)))
    return [*filter(_is_followed, reached)]


def among(
    args: Any, kwargs: dict[str, Any], behind: Callable[[Any], Any] = lambda item: ()
) -> Given:
    """Return those in a call's arguments, by content and by how many equal ones come first.

    `behind` returns what a future may hold.
    """
    found, equals = {}, Counter[bytes]()
    for item in {id(each): each for each in _inside([*args, *kwargs.values()], behind)}.values():
        found[key := _key(item), equals[key]] = item
        equals[key] += 1
    return found


def marks_for_call(args: Any, kwargs: dict[str, Any]) -> dict[int, Constant]:
    """Single out those that a call holds twice, or that a task's code has as a global."""
    found = _inside([*args, *kwargs.values()])
    twice = (key for key, count in Counter(map(id, found)).items() if count > 1)
    marks = {key: Constant(tied, (number,)) for number, key in enumerate(twice)}
    return marks | {id(e): Constant(original) for e in found if _globals.get(_key(e)) is e}


def marks_for_outputs(groups: list[list[Any]], given: Given, origin: int) -> dict[int, Constant]:
    """Single out what a task had from its code and its arguments, and name what it has made."""
    _tied.clear()
    kept = [*_globals.values(), *(each for each in _constants.values() if type(each) is tuple)]
    marks = dict.fromkeys(map(id, kept), Constant(original))
    marks |= {id(each): Constant(argument, (rank,)) for (_, rank), each in given.items()}
    found = _inside(groups)
    immutables.give((e for e in found if id(e) not in marks and id(e) not in _constants), origin)
    names = ((id(each), immutables.of(each)) for each in (*found, *given.values()))
    return marks | {key: Constant(named, (name,)) for key, name in names if name}


@contextlib.contextmanager
def _filled(table: dict[T, Any], entries: dict[T, Any]) -> Iterator[None]:
    table.update(entries)
    try:
        yield
    finally:
        table.clear()


def singling_out(marks: dict[int, Constant]) -> contextlib.AbstractContextManager[None]:
    """Return a context in which to encode."""
    return _filled(singled_out, marks) if marks else _NO_CONTEXT


def of_call(given: Given) -> contextlib.AbstractContextManager[None]:
    """Return a context in which to decode the result of a call that was given these."""
    return _filled(_given, given)


def note_constant(item: Any) -> None:
    """Take a global's value, or code with the constants in it."""
    if type(item) is str or (type(item) is tuple and _is_literal(item)):
        _constants[id(item)] = item
    for part in item.co_consts if type(item) is CodeType else item if type(item) is tuple else ():
        note_constant(part)


def _is_literal(item: Any) -> bool:
    if type(item) is tuple:
        return all(map(_is_literal, item))
    return type(item) in ATOMS and not immutables.is_nan(item)


def _key(value: Any) -> bytes:
    return repr(value).encode() if type(value) in _DATES else marshal.dumps(value, MARSHAL_VERSION)


def named(value: Any, name: bytes) -> Any:
    return immutables.find(name, value)


def tied(value: Any, number: int) -> Any:
    return _tied.setdefault((_key(value), number), value)


def argument(value: Any, rank: int = 0) -> Any:
    return _given.get((_key(value), rank), value)


def original(value: Any) -> Any:
    return _globals.setdefault(_key(value), value)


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
