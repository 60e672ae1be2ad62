"""Named places that hold values (see `definitions`), and a fast test that none was rebound."""

from collections.abc import Callable, Iterable, Sized
from types import CellType, FunctionType
from typing import Any

from tessel.values import definitions
from tessel.values.catalog import Namespace, catalog
from tessel.values.definitions import ABSENT
from tessel.values.errors import misuse

Place = tuple[Any, str]  #: Owner and name.


def make_guard(places: Iterable[Place], tables: Iterable[Sized]) -> Callable[[], bool]:
    """Return a test that the places hold the same objects as now, and the tables are no larger."""
    entries, fields, cells = [], [], []
    for owner, name in places:
        value = definitions.read(owner, name)
        if type(owner) is CellType:
            cells.append((owner, name, value))
        elif definitions.is_field(owner, name):
            fields.append((owner, name, value))
        else:
            get = definitions.table(owner).get
            entries.append((get, name, get(name, ABSENT)))
    sizes = [(table, len(table)) for table in tables]

    # It runs at every call, and plain loops are quicker than `all`.
    def holds() -> bool:
        for get, name, value in entries:
            if get(name, ABSENT) is not value:
                return False
        for owner, name, value in fields:
            if getattr(owner, name) is not value:
                return False
        for table, size in sizes:
            if len(table) != size:
                return False
        return not cells or all(definitions.read(c, name) is value for c, name, value in cells)

    return holds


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
        raise misuse(object.__getattribute__(self, "message"))


_USES = "setattr call bool len iter next contains getitem setitem enter exit repr eq"
for _operation in _USES.split():
    setattr(Stranded, f"__{_operation}__", Stranded.__getattribute__)
