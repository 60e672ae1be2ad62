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
    """Return a test that the places hold the same objects as now, and the tables are no larger.

    It runs on every call, and generated code takes a third of the time of a loop.
    """
    constants: dict[str, Any] = {"ABSENT": ABSENT, "read": definitions.read}

    def constant(value: Any) -> str:
        constants[f"c{len(constants)}"] = value
        return f"c{len(constants) - 1}"

    def reading(owner: Any, name: str) -> str:
        if type(owner) is CellType:
            return f"read({constant(owner)}, {name!r})"
        if definitions.is_field(owner, name):
            return f"{constant(owner)}.{name}"
        return f"{constant(definitions.table(owner))}.get({name!r}, ABSENT)"

    tests = [f"{reading(*place)} is {constant(definitions.read(*place))}" for place in places]
    tests += [f"len({constant(table)}) == {len(table)}" for table in tables]
    return eval(f"lambda: {' and '.join(tests) or True}", constants)  # type: ignore[no-any-return]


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
