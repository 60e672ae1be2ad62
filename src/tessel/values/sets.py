"""The order of a set of numbers, which depends on how it was built, and is the same in every run.

A set travels as its sorted items. If those would make one with another table, its own goes too,
since that decides where later items come. The order of other sets depends on addresses or on the
hash seed, and so varies line by line as well.
"""

import marshal
from collections.abc import Iterator
from numbers import Number
from types import CodeType
from typing import Any

from tessel.values._sets import arrange, finger_of, slots_of

_FREE, _EMPTIED = -1, -2


def table_of(value: set[Any] | frozenset[Any], items: list[Any]) -> tuple[Any, ...]:
    """Return, if needed, the position among `items` of what each slot holds, and any finger."""
    if not all(map(_hashes_alike, items)):
        return ()
    slots, finger = list(map(id, slots_of(value))), finger_of(value)
    if not finger and slots == list(map(id, slots_of(set(items)))):
        return ()
    positions = {id(item): at for at, item in enumerate(items)}
    positions |= {id(None): _FREE, id(...): _EMPTIED}
    return [positions[each] for each in slots], *filter(None, [finger])


def restore(value: Any, items: list[Any], table: list[int] | None = None, finger: int = 0) -> Any:
    """Give a set that has these items what `table_of` returned, and return it."""
    if table is None:
        return arranged_as(value, set(items))
    held = [*items, ..., None]
    arrange(value, tuple(held[at] for at in table), finger)
    return value


def arranged_as(value: Any, equal: Any) -> Any:
    """Give a set the table of an equal one, and return it."""
    if all(map(_hashes_alike, set(equal))):
        arrange(value, tuple(slots_of(equal)), finger_of(equal))
    return value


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
