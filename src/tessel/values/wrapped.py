"""Objects of libraries whose own pickling loses something that a task would see."""

import io
import sys
from collections.abc import Container
from typing import Any

from tessel.values import tensors
from tessel.values.errors import CannotTravel


def reduce_frame(frame: Any) -> tuple[Any, ...]:
    """Add the attributes that the script has set, as in `frame.name = "ssp585"`."""
    maker, arguments, state, *rest = frame.__reduce_ex__(4)
    added = _added(frame, {*state, *frame._internal_names_set})
    return maker, arguments, state | added if added else state, *rest


def reduce_index(index: Any) -> Any:
    """The same for an index, whose reduction has no state."""
    reduction = index.__reduce_ex__(4)
    return (*reduction[:2], added) if (added := _added(index, ["sortorder"])) else reduction


def _added(value: Any, usual: Container[str]) -> dict[str, Any]:
    return {
        name: item
        for name, item in vars(value).items()
        if not (name in usual or name.startswith("_") or hasattr(type(value), name))
        if not _is_handle(type(item))
    }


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


def is_column(array: Any) -> bool:
    """astropy's are tied to their table and their `info`, in ways that only they can rebuild."""
    return type(array).__module__ == "astropy.table.column"


def reduce_geometry(geometry: Any) -> Any:
    """Add the grid that it is snapped to. Snapping it anew would reorder its points."""
    reduction = geometry.__reduce_ex__(4)
    grid = float(sys.modules["shapely"].get_precision(geometry))
    return (_snapped, (*reduction, grid)) if grid else reduction


def _snapped(maker: Any, arguments: tuple[Any, ...], grid: float) -> Any:
    geometry = maker(*arguments)
    return sys.modules["shapely"].set_precision(geometry, grid, mode="pointwise")


_GEOMETRIES = ("Point", "LineString", "Polygon", "MultiPoint", "MultiLineString", "MultiPolygon")
_INDEXES = {
    "base": "Index",
    "range": "RangeIndex",
    "multi": "MultiIndex",
    **{f"{kind}s": f"{kind.title()}Index" for kind in ("datetime", "timedelta")},
    **{kind: f"{kind.title()}Index" for kind in ("period", "interval")},
    "category": "CategoricalIndex",
}
RULES = {
    **{f"pandas.{name}": reduce_index for name in _INDEXES.values()},
    **{f"pandas.core.indexes.{home}.{name}": reduce_index for home, name in _INDEXES.items()},
    **dict.fromkeys(["pandas.DataFrame", "pandas.core.frame.DataFrame"], reduce_frame),
    **dict.fromkeys(["pandas.Series", "pandas.core.series.Series"], reduce_frame),
    **dict.fromkeys(["pint.Quantity", "pint.Unit"], reduce_quantity),
    **{f"shapely.geometry.{name.lower()}.{name}": reduce_geometry for name in _GEOMETRIES},
    **dict.fromkeys(tensors.NAMES, tensors.reduce),
}
