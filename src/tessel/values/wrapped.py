"""Objects of libraries whose own pickling loses something that a task would see."""

import io
import sys
from typing import Any

from tessel.values.errors import CannotTravel


def reduce_frame(frame: Any) -> tuple[Any, ...]:
    """Add the attributes that the script has set, as in `frame.name = "ssp585"`."""
    maker, arguments, state, *rest = frame.__reduce_ex__(4)
    added = {
        name: item
        for name, item in vars(frame).items()
        if not (name in state or name in frame._internal_names_set or hasattr(type(frame), name))
        if not name.startswith("_") and not _is_handle(type(item))
    }
    return maker, arguments, state | added if added else state, *rest


def _is_handle(cls: type) -> bool:
    """A file, lock or connection cannot travel, and must not keep its frame from doing so."""
    if issubclass(cls, io.IOBase):
        return not issubclass(cls, io.StringIO | io.BytesIO)
    return cls.__module__ in ("_thread", "sqlite3", "socket")


def reduce_quantity(quantity: Any) -> Any:
    """It arrives in pint's application registry, so its own must mean the same by each unit.

    Only units that share a dimension with it matter, since it converts to no others.
    """
    own, usual = quantity._REGISTRY, sys.modules["pint"].get_application_registry().get()
    if own is not usual:
        known = usual._units
        for name, unit in own._units.items():
            other = known.get(name, unit)
            if (unit.converter, unit.reference) == (other.converter, other.reference):
                continue
            dimensions = {*own.get_dimensionality(name)}
            if not dimensions or not dimensions.isdisjoint(quantity.dimensionality):
                raise CannotTravel(
                    f"its unit registry has its own definition of `{name}`, which a task would not"
                    " get. Pass its magnitude, and make the registry in the task"
                )
    return quantity.__reduce_ex__(4)


RULES = {
    **dict.fromkeys(["pandas.DataFrame", "pandas.core.frame.DataFrame"], reduce_frame),
    **dict.fromkeys(["pandas.Series", "pandas.core.series.Series"], reduce_frame),
    **dict.fromkeys(["pint.Quantity", "pint.Unit"], reduce_quantity),
}
