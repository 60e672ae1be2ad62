"""Named places that hold values (see `definitions`), and a fast test that none was rebound."""

import functools
import gc
from collections.abc import Iterable, Mapping
from types import CellType, FunctionType, MappingProxyType
from typing import Any

from tessel.values import definitions
from tessel.values._guard import Guard
from tessel.values.catalog import Namespace, catalog
from tessel.values.errors import unsent

Place = tuple[Any, str]  #: Owner and name.
_MADE_WHEN_ASKED = definitions.ANNOTATIONS, definitions.ANNOTATE


def make_guard(places: Iterable[Place], tables: Iterable[Mapping[Any, Any]]) -> Guard:
    """Return a test that the places hold the same objects as now, and the tables are no larger."""
    guard = Guard()
    for owner, name in places:
        if type(owner) is FunctionType and name in _MADE_WHEN_ASKED:
            read = functools.partial(definitions.read, owner, name)
            guard.expect_same(read, read())
        elif definitions.is_field(owner, name):
            guard.keep_field(owner, name)
        else:
            guard.keep_entry(_dict_behind(definitions.table(owner)), name)
    for table in tables:
        guard.keep_size(_dict_behind(table))
    return guard


def _dict_behind(table: Mapping[Any, Any]) -> Any:
    return gc.get_referents(table)[0] if type(table) is MappingProxyType else table


def describe(owner: Any, name: str) -> str:
    """Name a place as the user would."""
    if type(owner) is Namespace:
        module = owner.names.get("__name__", "__main__")
        return f"the global `{name if module == '__main__' else f'{module}.{name}'}`"
    if type(owner) is CellType:
        variable = catalog.keys[id(owner)].rpartition(".")[2].partition("#")[0]
        return f"the closure variable `{variable}`"
    if type(owner) is FunctionType and name.endswith("defaults__"):
        return f"a default value of `{owner.__qualname__}`"
    return f"the attribute `{getattr(owner, '__qualname__', owner)}.{name}`"


class Stranded:
    """Stands in a worker for a global that cannot travel. Only a task that uses it fails."""

    def __init__(self, message: str) -> None:
        object.__setattr__(self, "message", message)

    def __getattribute__(self, *_: Any, **__: Any) -> Any:
        raise unsent(object.__getattribute__(self, "message"))


_USES = """setattr call bool len iter next contains getitem setitem enter exit repr eq lt le gt ge
    neg pos abs invert int float index format round fspath complex reversed bytes"""
_OPERATORS = "add sub mul truediv floordiv mod divmod pow matmul and or xor".split()  # noqa: SIM905
for _operation in *_USES.split(), *_OPERATORS, *(f"r{each}" for each in _OPERATORS):
    setattr(Stranded, f"__{_operation}__", Stranded.__getattribute__)
