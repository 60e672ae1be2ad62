"""A *way* leads from a module to one of a library's own objects, in any process."""

import functools
import importlib
import operator
from collections.abc import Iterator, Sequence
from typing import Any

#: A module's name, or the number of an open block, whose `as` value it starts from. Then moves.
Way = tuple[Any, ...]
#: A move is one of these, and a name, a key, or arguments and keywords.
ATTRIBUTE, ITEM, CALL = ".", "[]", "()"
_SKIPPED = 3  # Between a holder and what it holds lie such things as its `__dict__`.


def follow(way: Way, entered: Sequence[Any]) -> Any:
    start = entered[way[0]] if type(way[0]) is int else importlib.import_module(way[0])
    return functools.reduce(_move, way[1:], start)


def _move(holder: Any, move: tuple[str, Any]) -> Any:
    kind, what = move
    if kind == CALL:
        return holder(*what[0], **what[1])
    return (getattr if kind == ATTRIBUTE else operator.getitem)(holder, what)


def through(module: str, objects: list[Any]) -> Way | None:
    """Return the way along objects of which each holds the next, if names and keys can spell it."""
    way: list[Any] = [module]
    holder = importlib.import_module(module)
    while objects:
        places = {id(each): at for at, each in enumerate(objects[:_SKIPPED])}
        found = [(places[id(item)], move) for move, item in _moves(holder) if id(item) in places]
        if not found:
            return None
        at, move = max(found, key=operator.itemgetter(0))
        way.append(move)
        holder, objects = objects[at], objects[at + 1 :]
    return tuple(way)


def _moves(holder: Any) -> Iterator[tuple[tuple[str, Any], Any]]:
    if isinstance(holder, dict):
        items = [*dict.items(holder)]
        yield from (((ITEM, key), item) for key, item in items if type(key) in (str, int))
    elif type(holder) in (list, tuple):
        yield from (((ITEM, at), item) for at, item in enumerate(holder))
    names = getattr(holder, "__dict__", {}) if type(holder).__dictoffset__ else {}
    yield from (((ATTRIBUTE, name), item) for name, item in [*names.items()])
    for name in getattr(type(holder), "__slots__", ()):
        yield (ATTRIBUTE, name), getattr(holder, name, None)
