"""Marks that say which object a string, tuple or date is, where its contents do not.

A result has two kinds, for `originals`. A value is the task's *own* if it equals a constant, global
or argument, and is another object. It is *passed* on if it equals one in an input. That goes by
contents, since an input that was handed on has other identities than one that was stored, and a
result's bytes must not depend on where units end. So only a call with no inputs has own values.

If the user's code has `is`, a call marks what it holds twice, and what is a global. That only lets
a task answer where `identity` would refuse.
"""

import contextlib
import datetime
import itertools
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from types import CodeType
from typing import Any, NamedTuple, TypeVar

import numpy as np
from xxhash import xxh3_128_digest

from tessel.cpython.instances import own_dict
from tessel.values import hooks, immutables
from tessel.values._identity import gather, is_interned
from tessel.values._marshal import dumps
from tessel.values.modules import is_user_class
from tessel.values.nodes import ATOMS, IMPORTED

T = TypeVar("T")
_DATES = datetime.date, datetime.datetime, datetime.time, datetime.timedelta
OWN, ORIGINAL = (IMPORTED, __name__, "own"), (IMPORTED, __name__, "original")
PASSED = 0  #: In place of an id. Its clue follows the tree.
OTHER_TUPLES = b""  #: In that, it says that one which holds more than atoms may be passed on.
_MOST_PARTS = 256  # Of one call's arguments.
_MOST_RETURNED = 4096
_NO_CONTEXT = contextlib.nullcontext()
_globals: dict[bytes, Any] = {}
_returned: dict[int, Any] = {}  # Earlier calls' arguments, which a library's cache may give again.
ties: dict[tuple[bytes, int], Any] = {}  #: What the running call holds twice.
singled_out: dict[int, "Constant"] = {}  #: By id, for the encoder.
are_plain = {list, dict, np.ndarray}.issuperset  #: Other classes may hide what they hold.


class Constant(NamedTuple):
    """Stands for such a value while it is encoded."""

    find: Callable[..., Any]  #: The original, given a copy and the clues.
    clues: tuple[bytes | int, ...] = ()


def _is_followed(item: Any) -> bool:
    if (cls := type(item)) is str:
        return len(item) > 1
    return bool(item) and is_literal(item) if cls is tuple else cls in _DATES


def _inside(values: Iterable[Any]) -> list[Any]:
    """Return the strings, tuples and dates among the first parts of these values."""
    reached = [*values]
    for item in reached:
        cls = type(item)
        parts: Iterable[Any] = item if cls in (list, tuple) else ()
        if cls is dict:
            parts = itertools.chain(item.values(), item)
        elif cls not in ATOMS and is_user_class(cls):
            parts = (own_dict(item) or {}).values()
        reached += itertools.islice(parts, max(0, _MOST_PARTS - len(reached)))
    return [*filter(_is_followed, reached)]


def marks_for_call(args: Any, kwargs: dict[str, Any]) -> dict[int, Constant]:
    """Single out those that a call holds twice, or that a task's code has as a global."""
    found = _inside([*args, *kwargs.values()])
    twice = (key for key, count in Counter(map(id, found)).items() if count > 1)
    marks = {key: Constant(tied, (number,)) for number, key in enumerate(twice)}
    return marks | {id(e): Constant(original) for e in found if _globals.get(key_of(e)) is e}


def marks_for_global(value: Any) -> dict[int, Constant]:
    found = _inside([value]) if hooks.marks_calls else ()
    return {id(each): Constant(original) for each in found if original(each) is each}


def followed(holders: Iterable[Any]) -> list[Any]:
    return [value for _, batch, _ in gather((), [*holders]) for value in batch]


def other_tuples(holders: Iterable[Any]) -> list[Any]:
    return [value for _, _, others in gather((), [*holders]) for value in others]


def constants(code: CodeType) -> list[Any]:
    inner = (each for each in code.co_consts if type(each) is CodeType)
    return [*code.co_consts, *itertools.chain.from_iterable(map(constants, inner))]


def marks_for_own(found: list[Any], given: list[list[Any]]) -> dict[int, Constant]:
    """Single out those in a result that only equal what the task was given."""
    equal = [*filter(set(found).__contains__, itertools.chain.from_iterable(given))]
    if not equal:
        return {}
    if len(_returned) > _MOST_RETURNED:
        _returned.clear()
    _returned.update(zip(map(id, equal), equal, strict=True))
    suspects = filter(set(equal).__contains__, found)
    return {id(e): Constant(own) for e in suspects if not (id(e) in _returned or is_interned(e))}


def marks_for_passed(
    found: list[Any], inputs: dict[int, list[Any]], has_tuples: bool
) -> dict[int, Constant]:
    """List those in a result that an input has too. `inputs` is by position."""
    positions, has = dict[bytes, int](), set(found).__contains__
    for position in sorted(inputs, reverse=True):
        positions |= dict.fromkeys(map(key_of, filter(has, inputs[position])), position)
    if has_tuples:
        positions[OTHER_TUPLES] = 0
    note = dumps(dict(sorted(positions.items())))
    return {PASSED: Constant(own, (note,))} if positions else {}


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


def is_literal(item: Any) -> bool:
    if type(item) is tuple:
        return all(map(is_literal, item))
    return type(item) in ATOMS and not immutables.is_nan(item)


def key_of(value: Any) -> bytes:
    return xxh3_128_digest(repr(value).encode() if type(value) in _DATES else dumps(value))


def own(value: Any) -> Any:
    return value


def tied(value: Any, number: int) -> Any:
    return ties.setdefault((key_of(value), number), value)


def original(value: Any) -> Any:
    return _globals.setdefault(key_of(value), value)
