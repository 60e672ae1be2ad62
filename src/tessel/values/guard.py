"""A quick form of the test in `places`, since every call makes it for all the code that it reaches.

Asking a function for its code or defaults raises an audit event, and a class has dozens of places.
So the words of memory that hold them are compared instead, all in one operation. That is only a
shortcut: when any differs, the test in `places` decides. Probes find the words, and a kind of place
whose words they cannot find is looked up every time.
"""

import ctypes
import gc
from collections.abc import Callable, Mapping, Sequence
from types import CellType, FunctionType
from typing import Any

from tessel.values import definitions, places
from tessel.values.catalog import Namespace
from tessel.values.definitions import ABSENT

_WORD = ctypes.sizeof(ctypes.c_void_p)
_memory = memoryview((ctypes.c_char * (1 << 57)).from_address(0)).cast("B")


def _view(instance: object, offsets: range) -> memoryview:
    address = id(instance)
    return _memory[address + offsets.start : address + offsets.stop]


def _find(probe: object, *changes: Callable[[], object]) -> range | None:
    """Return the part of `probe` that the changes alter, if each of them alters some."""
    body = range(object.__basicsize__, type(probe).__basicsize__)
    words, altered = _view(probe, body).cast("P"), []
    for change in changes:
        before = words.tolist()
        change()
        found = [at for at, word in enumerate(words) if word != before[at]]
        if not found:
            return None
        altered += found
    return range(body.start + _WORD * min(altered), body.start + _WORD * (max(altered) + 1))


def _probe() -> tuple[range | None, ...]:
    function, other, cell, table = (lambda: 0), (lambda: 1), CellType(), {"a": 0, "b": 0}
    fields = _find(
        function,
        lambda: setattr(function, "__code__", other.__code__),
        lambda: setattr(function, "__defaults__", (0,)),
        lambda: setattr(function, "__kwdefaults__", {"a": 0}),
        lambda: setattr(function, "__doc__", "text"),
    )
    contents = _find(cell, lambda: setattr(cell, "cell_contents", 0))
    # Up to Python 3.13, a dict has a version that rises with each change.
    version = _find(table, lambda: table.update(a=1), lambda: table.update(a=2))
    size = _find(table, lambda: table.pop("b"), lambda: table.update(c=0))
    return fields, contents, version, size and size[:_WORD]


_FIELDS, _CONTENTS, _VERSION, _SIZE = _probe()


def _dict_behind(table: Mapping[str, Any]) -> Any:
    return table if isinstance(table, dict) else gc.get_referents(table)[0]


def make_guard(
    watched: Sequence[places.Place], tables: Sequence[Mapping[str, Any]]
) -> Callable[[], bool]:
    """Return a test that the places hold the same objects as now, and the tables are no larger."""
    thorough = places.make_guard(watched, tables)
    if not (_FIELDS and _CONTENTS and _SIZE):
        return thorough
    parts = {(id(table), _SIZE): table for table in map(_dict_behind, tables)}
    entries = []
    for owner, name in watched:
        if type(owner) is not Namespace and definitions.is_field(owner, name):
            parts[id(owner), _FIELDS if type(owner) is FunctionType else _CONTENTS] = owner
            continue
        table = _dict_behind(definitions.table(owner))
        if _VERSION and isinstance(owner, type):
            parts.pop((id(table), _SIZE), None)
            parts[id(table), _VERSION] = table
        else:  # Modules change all the time.
            entries.append((table, name, table.get(name, ABSENT)))
    # `thorough` keeps the owners and their values alive, so no address is used again.
    views = [_view(instance, offsets) for (_, offsets), instance in parts.items()]
    marked = list(map(bytearray, views))

    def holds() -> bool:
        if marked != views:
            now = list(map(bytearray, views))
            if not thorough():
                return False
            marked[:] = now
        for table, name, value in entries:  # noqa: SIM110
            if table.get(name, ABSENT) is not value:
                return False
        return True

    return holds
