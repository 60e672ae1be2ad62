"""Objects that a mere read can put in another *form*, with equal contents but other later results.

A solver sorts a sparse matrix, and so changes the order of its sums. `load` joins a variable's
chunks, and `to_pandas` a polars table's. A masked array of integers fixes its fill value, which
arrays made from it then inherit.

Forms are numbered, and only rise. A worker tells which ones a call has left, and
`objects.sharing.forms` gives them to the script's own objects.
"""

import sys
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from tessel.values._contents import classes_of
from tessel.values.by_class import ByClass

EVENT, INPUTS_EVENT = "forms", "forms of inputs"
FIRST, _SORTED, LAST = range(3)


class Family(NamedTuple):
    attributes: tuple[str, ...]  #: Whatever depends on the form reads one of these.
    form_of: Callable[[Any], int]
    give: Callable[[Any, int], object]
    cure: str
    hint: str = ""  #: Without this in the user's code, a change is too unlikely to wait for.
    is_strict: bool = True  #: If not, a call that has missed a change is let pass.


def _form_of_matrix(matrix: Any) -> int:
    if matrix.format == "coo":
        return LAST if matrix.has_canonical_format else FIRST
    twin = object.__new__(type(matrix))  # Asking fills caches, and those may be stale.
    vars(twin).update({n: e for n, e in vars(matrix).items() if not n.startswith("_has_")})
    return LAST if twin.has_canonical_format else _SORTED if twin.has_sorted_indices else FIRST


def _columns_of(table: Any) -> Any:
    return table.get_columns() if hasattr(type(table), "get_columns") else [table]


_MATRICES = Family(
    ("data", "indices", "indptr", "coords"),
    _form_of_matrix,
    lambda matrix, form: matrix.sum_duplicates() if form == LAST else matrix.sort_indices(),
    "Call sum_duplicates() on it",
)
_VARIABLES = Family(
    ("_data",),
    lambda variable: FIRST if hasattr(type(variable._data), "__dask_graph__") else LAST,
    lambda variable, _: variable.load(),
    "Call load() on it",
    ".load()",
    is_strict=False,  # A call gets all of a dataset's variables, and may use only one.
)
_TABLES = Family(
    ("_df", "_s"),
    lambda table: FIRST if any(each.n_chunks() > 1 for each in _columns_of(table)) else LAST,
    lambda table, _: vars(table).update(vars(table.rechunk())),
    "Call rechunk() on it",
    ".to_",
)
_MASKED = Family(
    ("_fill_value",),
    lambda array: FIRST if array.dtype.kind in "biu" and array._fill_value is None else LAST,
    lambda array, _: array.fill_value,
    "Set its fill_value",
    is_strict=False,
)


@ByClass
def family_of(cls: type) -> Family | None:
    def is_a(module: str, name: str) -> bool:
        return issubclass(cls, getattr(sys.modules.get(module), name, ()))

    if is_a("scipy.sparse._data", "_data_matrix") and hasattr(cls, "sum_duplicates"):
        return _MATRICES
    if is_a("xarray", "Variable"):
        return _VARIABLES
    if str(cls.__module__).startswith("polars.") and hasattr(cls, "n_chunks"):
        return _TABLES
    return _MASKED if is_a("numpy.ma", "MaskedArray") else None


def family(cls: type) -> Family:
    found = family_of[cls]
    assert found is not None
    return found


def of(value: Any) -> int:
    return found.form_of(value) if (found := family_of[type(value)]) else LAST


def unsettled(objects: Sequence[Any], first: int) -> list[int]:
    """Return the positions, from `first` on, of those whose form could still change."""
    if not any(map(family_of.__getitem__, classes_of(objects))):
        return []
    return [at for at in range(first, len(objects)) if of(objects[at]) != LAST]


def strictly_unsettled(objects: Sequence[Any]) -> dict[int, int]:
    """Return the forms, by position, of those whose change no call may miss."""
    found = (at for at in unsettled(objects, 0) if family(type(objects[at])).is_strict)
    return {at: of(objects[at]) for at in found}
