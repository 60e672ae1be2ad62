"""Objects of libraries whose own pickling loses something that a task would see."""

import contextvars
import functools
import importlib
import itertools
import sys
from collections.abc import Container
from typing import Any

from tessel.values import quantities, tensors

_is_trying = contextvars.ContextVar("is trying an attribute", default=False)


def reduce_frame(frame: Any) -> tuple[Any, ...]:
    """Add the attributes that the script has set, as in `frame.name = "ssp585"`."""
    maker, arguments, state, *rest = frame.__reduce_ex__(4)
    added = _added(frame, {*state, *frame._internal_names_set})
    return maker, arguments, state | added if added else state, *rest


def reduce_index(index: Any) -> Any:
    """The same for an index, whose reduction has no state."""
    reduction = index.__reduce_ex__(4)
    added = _added(index, ["sortorder"])
    if hasattr(type(index), "levels") and index.name is not None:  # xarray names a stacked one.
        added["_name"] = index.name
    return (*reduction[:2], added) if added else reduction


def _added(value: Any, usual: Container[str]) -> dict[str, Any]:
    """One that cannot travel, such as a file or a lock, must not keep its frame from doing so."""
    added = {
        name: item
        for name, item in vars(value).items()
        if not (name in usual or name.startswith("_") or hasattr(type(value), name))
    }
    if not added or _is_trying.get():  # Two frames may hold each other.
        return added
    from tessel.values.encoder import can_travel  # It needs this module.

    token = _is_trying.set(True)
    try:
        return {n: item for n, item in added.items() if can_travel(item, lambda e: e is value)}
    finally:
        _is_trying.reset(token)


def reduce_chunked_frame(frame: Any) -> Any:
    columns = tuple(reduce_chunked(each)[1] for each in frame.get_columns())
    return (_from_columns, (type(frame), columns)) if columns else frame.__reduce_ex__(4)


def reduce_chunked(series: Any) -> Any:
    """polars sums chunk by chunk, and its pickle cuts a column into other chunks."""
    chunks = tuple(each.__getstate__() for each in series.get_chunks() or [series])
    order = series.flags.get("SORTED_ASC", 0) - series.flags.get("SORTED_DESC", 0)
    return _from_chunks, (type(series), chunks, order)


def _from_columns(cls: Any, columns: tuple[Any, ...]) -> Any:
    return cls({each.name: each for each in itertools.starmap(_from_chunks, columns)})


def _from_chunks(cls: Any, chunks: tuple[bytes, ...], order: int) -> Any:
    def load(state: bytes) -> Any:
        (chunk := cls.__new__(cls)).__setstate__(state)
        return chunk.rechunk()

    series = functools.reduce(cls.append, map(load, chunks))
    return series.set_sorted(descending=order < 0) if order else series


def reduce_zone(zone: Any) -> Any:
    """Dates test their zones' identity, and dateutil gives each process one for a name."""
    known = getattr(sys.modules["dateutil.tz"].gettz, "_GettzFunc__instances", {})
    name = next((name for name, each in known.items() if each is zone), None)
    return (_zone_named, (name,)) if name else zone.__reduce_ex__(4)


def _zone_named(name: str) -> Any:
    if (zone := importlib.import_module("dateutil.tz").gettz(name)) is None:
        raise LookupError(f"this machine lacks the time zone {name}")
    return zone


def is_column(array: Any) -> bool:
    """astropy's are tied to their table and their `info`, in ways that only they can rebuild."""
    return type(array).__module__ == "astropy.table.column"


def has_groups(column: Any) -> bool:
    """Its pickle has neither its own nor its table's."""
    owners = (each for each in (column, column.parent_table) if each is not None)
    return any(getattr(vars(e).get("_groups"), "_indices", None) is not None for e in owners)


def reduce_geometry(geometry: Any) -> Any:
    """Add the grid that it is snapped to. Snapping it anew would reorder its points."""
    reduction = geometry.__reduce_ex__(4)
    grid = float(sys.modules["shapely"].get_precision(geometry))
    reduction = (_snapped, (*reduction, grid)) if grid else reduction
    if not sys.modules["shapely"].is_prepared(geometry):
        return reduction
    return *reduction, {"_cache": True}, None, None, _prepare  # So a reader may prepare it too.


def _prepare(geometry: Any, _: object) -> None:
    sys.modules["shapely"].prepare(geometry)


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
    **dict.fromkeys(quantities.NAMES, quantities.reduce),
    "polars.dataframe.frame.DataFrame": reduce_chunked_frame,
    **dict.fromkeys(["dateutil.tz.tz.tzfile", "dateutil.tz._tzfile.tzfile"], reduce_zone),
    "polars.series.series.Series": reduce_chunked,
    **{f"shapely.geometry.{name.lower()}.{name}": reduce_geometry for name in _GEOMETRIES},
    **dict.fromkeys(tensors.NAMES, tensors.reduce),
}
