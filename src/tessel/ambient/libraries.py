"""The tables of libraries: what the user's code sets in any, and those known by name.

These are the standard library's registries, and the options that tasks change too. Other libraries
need no table; see `ambient.installed`. Options are compared at each call, since `with` blocks
change them unseen. The script reads a registry again only once it has named one of `SETTERS`.
"""

import ctypes
import functools
import operator
import sys
from typing import Any

from tessel.ambient import data, display, media
from tessel.ambient.tables import ABSENT, Table, Tables, differs, keep_all, store
from tessel.values import hooks
from tessel.values.modules import is_user_module

SETTERS = frozenset(
    """setlocale traps set_int_max_str_digits register_dialect pickle colormaps
    register_adapter register_converter addLevelName captureWarnings setLogRecordFactory
    handlers propagate disabled patch fesetround""".split()  # noqa: SIM905
)
#: Each process chooses these for itself.
_DISPLAY_OPTIONS = ("backend", "backend_fallback", "interactive")
_PANDAS_WITHOUT_KERNEL = {"display.max_columns": 0}  # Its default is another in a notebook.
_DIALECT_FIELDS = "delimiter doublequote escapechar lineterminator quotechar quoting strict"
_libm = ctypes.PyDLL("libm.so.6")


def _flatten(table: dict[str, Any], prefix: str = "") -> dict[str, Any]:
    flat: dict[str, Any] = {}
    for key, value in table.items():
        flat |= _flatten(value, f"{prefix}{key}.") if type(value) is dict else {prefix + key: value}
    return flat


def _options(path: str) -> Any:
    return lambda library, guard: keep_all(operator.attrgetter(path)(library), guard)


def _plain(module: str, path: str, is_changed: Any, *, live: bool = False) -> Table:
    get = operator.attrgetter(path)
    table = Table(
        module,
        lambda library: {k: v for k, v in dict.items(get(library)) if k not in _DISPLAY_OPTIONS},
        lambda library, key, value: store(get(library), key, value),
        is_changed,
    )
    return table._replace(keep=_options(path) if live else _in_workers(get))


def _in_workers(get: Any) -> Any:
    return lambda library, guard: keep_all(get(library), guard) if hooks.in_worker else None


def _is_users(_: Any, key: Any, value: Any) -> bool:
    """Say whether the user's code, and not another library, made an entry of a registry."""
    homes = (sys.modules.get(getattr(part, "__module__", None) or "") for part in (key, value))
    return value in (int, float, str) or any(home and is_user_module(home) for home in homes)


@functools.cache
def _fresh(module: Any, name: str) -> Any:
    """Return a global of a small module, as importing it leaves it."""
    twin = type(module)(module.__name__)
    vars(twin)["__package__"] = module.__package__
    module.__loader__.exec_module(twin)
    return getattr(twin, name)


def _file_backend(matplotlib: Any) -> str:
    """One that opens windows saves files as Agg does, which is what a worker has."""
    name = str(dict.get(matplotlib.rcParams, "backend")).lower()
    if name in ("cairo", "pdf", "pgf", "ps", "svg"):
        return name
    is_usual = name.startswith("<") or name.endswith("inline") or display.usual_backend() == "agg"
    return "" if is_usual else "agg"


def _dialects(csv: Any) -> dict[str, dict[str, Any]]:
    fields = [*_DIALECT_FIELDS.split(), "skipinitialspace"]
    return {n: {f: getattr(csv.get_dialect(n), f) for f in fields} for n in csv.list_dialects()}


def _set_dialect(csv: Any, name: str, fields: Any) -> None:
    csv.unregister_dialect(name) if fields is ABSENT else csv.register_dialect(name, **fields)


def _locales(locale: Any) -> dict[int, str]:
    kinds = locale.LC_COLLATE, locale.LC_TIME, locale.LC_NUMERIC, locale.LC_MONETARY
    return {kind: locale.setlocale(kind) for kind in kinds}


_KNOWN = {
    "pandas": Table(
        "pandas._config.config",
        lambda config: {
            key: functools.reduce(operator.getitem, key.split("."), config._global_config)
            for key in config._registered_options
        },
        lambda config, key, value: sys.modules["pandas"].set_option(key, value),
        lambda config, key, value: differs(
            value, _PANDAS_WITHOUT_KERNEL.get(key, config._registered_options[key].defval)
        ),
        _options("_global_config"),
    ),
    "xarray": _plain(
        "xarray.core.options",
        "OPTIONS",
        lambda options, key, value: differs(value, _fresh(options, "OPTIONS").get(key)),
        live=True,
    ),
    "matplotlib": _plain(
        "matplotlib",
        "rcParams",
        lambda library, key, value: differs(value, dict.get(library.rcParamsDefault, key)),
        live=True,
    ),
    "matplotlib colormaps": _plain(
        "matplotlib",
        "colormaps._cmaps",
        lambda library, key, _: key not in library.colormaps._builtin_cmaps,
    ),
    "matplotlib backend": Table(
        "matplotlib",
        lambda library: {"for files": _file_backend(library)},
        lambda library, _, value: library.use(value or display.usual_backend()),
        lambda _, __, value: bool(value),
    ),
    "zarr": Table(
        "zarr.core.config",
        lambda zarr: _flatten(zarr.config.config),
        lambda zarr, key, value: zarr.config.set({key: value}),
        lambda zarr, key, value: differs(value, _flatten(zarr.config.defaults[0]).get(key, value)),
        _options("config.config"),
    ),
    "csv": Table(
        "csv",
        _dialects,
        _set_dialect,
        lambda _, key, __: key not in ("excel", "excel-tab", "unix"),
        _in_workers(lambda _: sys.modules["_csv"]._dialects),
    ),
    "locale": Table(
        "locale",
        _locales,
        lambda locale, key, value: locale.setlocale(key, value),
        lambda _, __, value: value != "C",
    ),
    "decimal": Table(
        "decimal",
        lambda decimal: dict(decimal.getcontext().traps),
        lambda decimal, key, value: operator.setitem(decimal.getcontext().traps, key, value),
        lambda decimal, key, value: value != decimal.DefaultContext.traps[key],
    ),
    "level names": _plain(
        "logging", "_levelToName", lambda _, key, __: key not in range(0, 60, 10)
    ),
    "warnings to the log": Table(
        "logging",
        lambda logging: {"captured": logging._warnings_showwarning is not None},
        lambda logging, _, value: logging.captureWarnings(value),
        lambda _, __, value: bool(value),
    ),
    "integer digits": Table(
        "sys",
        lambda sys: {"limit": sys.get_int_max_str_digits()},
        lambda sys, _, value: sys.set_int_max_str_digits(value),
        lambda sys, _, value: value != sys.int_info.default_max_str_digits,
    ),
    "copyreg": _plain("copyreg", "dispatch_table", _is_users),
    **{
        f"sqlite3 {name}": _plain("sqlite3", name, _is_users) for name in ("adapters", "converters")
    },
    "mimetypes": media.TABLE,
    "display": display.TABLE,
    "rounding": Table(
        "ctypes",
        lambda _: {"mode": _libm.fegetround()},
        lambda _, __, value: _libm.fesetround(value),
        lambda _, __, value: bool(value),
    ),
}
REGISTRIES = "matplotlib colormaps", "csv", "copyreg", "sqlite3 adapters", "sqlite3 converters"
TABLES = Tables(_KNOWN | {data.NAME: data.TABLE})


def is_renewed(table: str, key: Any, old: Any, new: Any) -> bool:
    """Say whether an entry has given way to its like, or to one of a library's own."""
    from tessel.values import codec  # Not earlier: it imports NumPy.

    if table not in REGISTRIES or old is ABSENT:
        return False
    if _KNOWN[table].is_changed is not _is_users:
        return bool(old == new)
    return not _is_users(None, key, new) or codec.fingerprint(old) == codec.fingerprint(new)
