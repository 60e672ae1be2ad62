"""The functions and methods that can be lifted: they only read their arguments.

Products of matrices are left out. Their bits depend on the number of threads, and a task has one.
"""

import functools
import pkgutil
import sys
from typing import Any

_FUNCTIONS = {
    "builtins": "abs bool complex divmod float format int max min pow repr round sorted str sum",
    "copy": "deepcopy",
    "json": "dumps",
    "math": """acos asin atan atan2 ceil cos degrees exp fabs floor fsum hypot isclose isfinite
        isinf isnan log log10 log2 pow prod radians sin sqrt tan tanh""",
    "statistics": "fmean mean median pstdev stdev variance",
    "numpy": """all allclose amax amin any argmax argmin argsort around array array_equal average
        clip column_stack concatenate copy count_nonzero cumprod cumsum diff float32 float64
        full_like gradient hstack interp isclose max mean median min nanmax nanmean nanmedian nanmin
        nanpercentile nanstd nansum nanvar ones_like pad percentile prod ptp quantile repeat roll
        round sort stack std sum tile trapezoid unique var vstack where zeros_like""",
    "xarray": "concat full_like merge ones_like where zeros_like",
    "pandas": "concat",
}
#: Any of these as a keyword may make a call change an argument, or give part of one.
CHANGING_KEYWORDS = frozenset({"out", "inplace", "overwrite_input", "copy", "deep", "mode"})
#: Methods whose result is new.
METHODS = frozenset(
    """all any argmax argmin astype clip copy count cumsum describe diff endswith flatten format
    item lower max mean median min prod quantile round split startswith std strip sum to_string
    tolist upper var""".split()  # noqa: SIM905
)
#: Methods whose result may be, or share, a part of their object.
PART_METHODS = frozenset(
    "get isel ravel reshape sel squeeze to_numpy transpose".split()  # noqa: SIM905
)
#: Methods that write the whole file at their first argument.
SAVING_METHODS = frozenset({"to_csv", "to_netcdf", "tofile"})
#: The same for functions, each with the ending that it adds to a name.
SAVING_FUNCTIONS = {
    "numpy:save": ".npy",
    "numpy:savetxt": "",
    "numpy:savez": ".npz",
    "numpy:savez_compressed": ".npz",
    "pathlib:Path.write_bytes": "",
    "pathlib:Path.write_text": "",
}
#: Where the classes come from whose instances are only data, and travel as such.
DATA_PACKAGES = frozenset(
    {"cftime", "datetime", "decimal", "fractions", "numpy", "pandas", "pathlib", "xarray"}
)


def name_of(function: Any) -> str | None:
    """Return the name by which a worker finds a function, if it is in the table."""
    numpy = sys.modules["numpy"]
    if type(function) is numpy.ufunc:
        is_numpys = getattr(numpy, function.__name__, None) is function
        return f"numpy:{function.__name__}" if is_numpys and not function.signature else None
    loaded = tuple(module for module in (*_FUNCTIONS, "pathlib") if module in sys.modules)
    return _by_id(loaded).get(id(function), (None,))[0]


@functools.cache
def _by_id(modules: tuple[str, ...]) -> dict[int, tuple[str, Any]]:
    names = [
        f"{module}:{name}" for module in modules for name in _FUNCTIONS.get(module, "").split()
    ]
    found = {name: pkgutil.resolve_name(name) for name in (*names, *SAVING_FUNCTIONS)}
    # One that the script has replaced by its own is not the library's.
    return {
        id(function): (name, function)
        for name, function in found.items()
        if "__tessel__" not in getattr(function, "__globals__", ())
    }
