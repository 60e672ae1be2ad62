"""Which object each string, tuple or date in an inner call's result is.

Inline, it may be an argument or a constant, or be in the result twice. A pickle shows that, and so
does the outer task's own stored result; see `values.literals`.
"""

import contextlib
import functools
import sys
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from itertools import chain
from typing import Any

from tessel.cpython.instances import own_dict
from tessel.values._identity import is_interned
from tessel.values.codec import fingerprint
from tessel.values.identity import is_copied
from tessel.values.literals import Constant
from tessel.values.modules import is_user_class
from tessel.worker.programs import Program

_are_numbers = {int, float, bool, complex, type(None)}.issuperset
_given: list[Callable[[], list[Any]]] = []  # While a result is being decoded,
_tied: dict[int, Any] = {}  # and what that holds twice.


def _inside(values: Iterable[Any]) -> list[Any]:
    """List each place's immutable value. A copy of `values` gives the same places."""
    parts, seen, found = [*values], set(), []
    for item in parts:  # The list grows as it is read.
        if is_copied[cls := type(item)]:
            found += [] if _are_numbers([cls]) else [item]
        elif id(item) in seen:
            continue
        seen.add(id(item))
        if issubclass(cls, dict):
            parts += chain(dict.keys(item), dict.values(item))
        elif issubclass(cls, list | tuple):
            inner = [*(list if issubclass(cls, list) else tuple).__iter__(item)]
            parts += () if _are_numbers(map(type, inner)) else inner
        elif is_user_class(cls) and not issubclass(cls, type):
            parts += (own_dict(item) or {}).values()
    return found


def _all_given(group: list[Any], program: Program) -> list[Any]:
    return [*program.constants, *_inside(group)]


def marks_for(result: Any, group: list[Any], program: Program) -> dict[int, Constant]:
    """`group` has the call's values."""
    if not (found := _inside([result])):
        return {}
    counts = Counter(map(id, found))
    twice = (key for key, count in counts.items() if count > 1)
    marks = {key: Constant(tied, (number,)) for number, key in enumerate(twice)}
    marks |= {id(each): Constant(interned) for each in found if is_interned(each)}
    places = enumerate(_all_given(group, program))
    return marks | {id(each): Constant(given, (at,)) for at, each in places if id(each) in counts}


@contextlib.contextmanager
def restoring(group: list[Any], program: Program) -> Iterator[None]:
    _given.append(functools.cache(functools.partial(_all_given, group, program)))
    try:
        yield
    finally:
        _given.clear()
        _tied.clear()


def given(copy: Any, place: int) -> Any:
    own = _given[0]()[place : place + 1]
    return own[0] if own and fingerprint(own[0]) == fingerprint(copy) else copy


def tied(copy: Any, number: int) -> Any:
    return _tied.setdefault(number, copy)


def interned(copy: str) -> str:
    return sys.intern(copy)
