"""The order of a set, which depends on how it was built and on its items' hashes.

A set travels as its sorted items and its table, which also decides where later items come. The
table is of no use where the items hash otherwise: objects that hash by address, and strings under
another hash seed. Those are *laid out* in a new table that has the same order.
"""

import itertools
import marshal
import os
import re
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
_SMALL = 128  # A larger set is slow to search once it is laid out.
_MOST_BRIDGES = 4  # As for a NaN among strings. Each takes about half of the free slots.
_TRIES_A_SIZE = 4  # Of a table, before it is doubled.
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
        is_sparse = sys.getsizeof(value) > _SPARSE_BYTES * len(items)
        if (len(items) <= _SMALL and is_sparse) or any(map(_hashes_by_address, items)):
            return ([positions[id(item)] for item in value],)
    slots, finger = slots_of(value), finger_of(value)
    if are_numbers and not finger and [*map(id, slots)] == [*map(id, slots_of(set(items)))]:
        return ()
    marks = positions | {id(None): _FREE, id(...): _EMPTIED}
    table = [positions[id(each[0])] if type(each) is list else marks[id(each)] for each in slots]
    return table, *filter(None, [finger])


def is_slow_as_a_copy(items: list[Any]) -> bool:
    return len(items) > _SMALL and any(map(_hashes_by_address, items))


def restore(value: Any, items: list[Any], table: list[int] | None = None, finger: int = 0) -> Any:
    """Give a set that has these items what `table_of` returned, and return it."""
    if table is None:
        return arranged_as(value, set(items)) if all(map(_hashes_alike, items)) else value
    if _FREE in table:
        held = [*map(_slot, items), ..., None]
        slots = [held[at] for at in table]
        arrange(tried := set[Any](), tuple(slots), finger)
        lost = [place for place, at in enumerate(table) if at >= 0 and items[at] not in tried]
        if len(lost) <= _MOST_BRIDGES:
            for place in lost:
                _bridge(slots, hash(items[table[place]]), place)
            if any(each is None for each in slots):
                arrange(value, tuple(slots), finger)
                return value
    if 0 < len(set(items)) == len(items) and (has_fixed_seed or len(items) <= _SMALL):
        arrange(value, _lay_out([items[at] for at in table if at >= 0]))
    return value


def arranged_as(value: Any, equal: Any) -> Any:
    """Give a set the table of one with the same items, and return it."""
    arrange(value, tuple(slots_of(equal)), finger_of(equal))
    return value


def _bridge(slots: list[Any], perturb: int, place: int) -> None:
    """Let the search for a hash reach any place. The free slots that it passes count as emptied."""
    at = (perturb := perturb % 2**sys.hash_info.width) % (size := len(slots))
    while True:
        for passed in range(at, at + (_RUN if at + _RUN <= size else 1)):
            if passed == place:
                return
            slots[passed] = ... if slots[passed] is None else slots[passed]
        at = (5 * at + 1 + (perturb := perturb >> _PERTURB_SHIFT)) % size


def _lay_out(ordered: list[Any]) -> tuple[Any, ...]:
    """All other slots but one count as emptied, so a search takes as long as one of a list."""
    hashes = [hash(item) % 2**sys.hash_info.width for item in ordered]
    size = 16 << len(ordered).bit_length()
    while True:
        turns, at = [0] * size, 0  # Once its hash is used up, each search follows this cycle.
        for turn in range(size):
            turns[at], at = turn, (5 * at + 1) % size
        entries, is_tried = [], bytearray(size)
        for perturb in hashes:
            is_tried[at := perturb % size] = True
            while perturb := perturb >> _PERTURB_SHIFT:
                is_tried[at := (5 * at + 1 + perturb) % size] = True
            entries.append(at)
        gaps = itertools.islice(re.finditer(bytes(_RUN), is_tried), _TRIES_A_SIZE)
        for free in 0, *(gap.end() - 1 for gap in gaps):  # Fewest runs reach the first slot.
            if not is_tried[free] and (places := _places(entries, turns, free)):
                held = dict(zip(places, map(_slot, ordered), strict=True)) | {free: None}
                return tuple(map(held.get, range(size), itertools.repeat(...)))
        size *= 2


def _places(entries: list[int], turns: list[int], free: int) -> list[int]:
    """Return rising slots that searches from these reach before the free one, or none."""
    size, places = len(turns), [-1]
    ends = range(max(free - _RUN + 1, 0), free + 1)
    for at in entries:
        length = min((turns[end] - turns[at]) % size for end in ends)
        lowest = places[-1] + 1
        for start in range(max(lowest - _RUN + 1, 0), size - _RUN):
            if (turns[start] - turns[at]) % size < length:
                places.append(max(start, lowest))
                break
        else:
            return []
    return places[1:]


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
