"""The order of a set, which depends on how it was built and on its items' hashes.

A set travels as its sorted items and its table, which also decides where later items come. The
table is of no use where the items hash otherwise: objects that hash by address, and strings under
another hash seed. Those are *laid out* in a new table that has the same order.
"""

import marshal
import os
import sys
from collections.abc import Iterator
from numbers import Number
from types import CodeType
from typing import Any

from tessel.values._sets import arrange, finger_of, slots_of

#: If not, a set's order would make each call that gets it a new one to a resumed run.
has_fixed_seed = not sys.flags.hash_randomization or os.environ.get("PYTHONHASHSEED", "").isdigit()
_FREE, _EMPTIED = -1, -2
_RUN, _PERTURB_SHIFT = 10, 5  # How Python searches a table: it tries a run of slots, and jumps.
_MOST_LAID_OUT = 128  # Such a table grows as the square of its items.
_SPARSE_BYTES = 512  # For each item. Only a set that is laid out, or has been emptied, takes more.


def table_of(value: Any, items: list[Any], *, only_of_numbers: bool) -> tuple[Any, ...]:
    """Return, if needed, the position among `items` of what each slot holds, and any finger.

    A table with no free slot gives only the order.
    """
    are_numbers = all(map(_hashes_alike, items))
    if not are_numbers and (only_of_numbers or len(items) == 1):
        return ()
    positions = {id(item): at for at, item in enumerate(items)}
    if not are_numbers:
        is_small = len(items) <= _MOST_LAID_OUT
        is_sparse = sys.getsizeof(value) > _SPARSE_BYTES * len(items)
        if (is_small and is_sparse) or any(map(_hashes_by_address, items)):
            return ([positions[id(item)] for item in value],) if is_small else ()
    slots, finger = slots_of(value), finger_of(value)
    if are_numbers and not finger and [*map(id, slots)] == [*map(id, slots_of(set(items)))]:
        return ()
    marks = positions | {id(None): _FREE, id(...): _EMPTIED}
    table = [positions[id(each[0])] if type(each) is list else marks[id(each)] for each in slots]
    return table, *filter(None, [finger])


def loses_order(items: list[Any]) -> bool:
    return len(items) > _MOST_LAID_OUT and any(map(_hashes_by_address, items))


def restore(value: Any, items: list[Any], table: list[int] | None = None, finger: int = 0) -> Any:
    """Give a set that has these items what `table_of` returned, and return it."""
    if table is None:
        return arranged_as(value, set(items)) if all(map(_hashes_alike, items)) else value
    if _FREE in table:
        held = [*map(_slot, items), ..., None]
        arrange(tried := set[Any](), tuple(held[at] for at in table), finger)
        if all(map(tried.__contains__, items)):
            return arranged_as(value, tried)
    if 0 < len(set(items)) == len(items) <= _MOST_LAID_OUT:
        arrange(value, _lay_out([items[at] for at in table if at >= 0]))
    return value


def arranged_as(value: Any, equal: Any) -> Any:
    """Give a set the table of one with the same items, and return it."""
    arrange(value, tuple(slots_of(equal)), finger_of(equal))
    return value


def _lay_out(ordered: list[Any], size: int = 0) -> tuple[Any, ...]:
    """Give each item a stretch of the table. The slots that its search passes count as emptied."""
    size = size or 8 << (len(ordered) ** 2).bit_length()
    slots: list[Any] = [None] * size
    places, passed = [], [...] * _RUN
    for turn, item in enumerate(ordered):
        at = (perturb := hash(item) % 2**sys.hash_info.width) % size
        while at * len(ordered) // size != turn:
            run = _RUN if at + _RUN <= size else 1
            slots[at : at + run] = passed[:run]
            perturb >>= _PERTURB_SHIFT
            at = (5 * at + 1 + perturb) % size
        places.append(at)
    for at, item in zip(places, ordered, strict=True):
        slots[at] = _slot(item)
    has_room = 2 * sum(each is None for each in slots) > size
    return tuple(slots) if has_room else _lay_out(ordered, 2 * size)


def _slot(item: Any) -> Any:
    return [item] if item is None or item is ... else item


def _hashes_by_address(item: Any) -> bool:
    cls: Any = type(item)
    if cls in (tuple, frozenset):
        return any(map(_hashes_by_address, item))
    return item is not None and item is not ... and cls.__hash__ is object.__hash__


def dump_code(code: CodeType, version: int = marshal.version) -> bytes:
    """`marshal` sorts the sets among its constants too."""
    tables = [tuple(slots_of(each)) for each in _constants(code)]
    return marshal.dumps((code, tables) if tables else code, version)


def load_code(data: bytes) -> CodeType:
    found = marshal.loads(data)
    code: CodeType = found[0] if type(found) is tuple else found
    for value, table in zip(_constants(code), found[1], strict=True) if found is not code else ():
        arrange(value, table)
    return code


def _constants(code: CodeType) -> Iterator[frozenset[Any]]:
    for each in code.co_consts:
        if type(each) is CodeType:
            yield from _constants(each)
        elif type(each) is frozenset and all(map(_hashes_alike, each)):
            yield each


def _hashes_alike(item: Any) -> bool:
    if (cls := type(item)) in (tuple, frozenset):
        return all(map(_hashes_alike, item))
    is_number = cls is int or (cls.__module__ in ("builtins", "numpy") and isinstance(item, Number))
    return is_number and bool(item == item)
