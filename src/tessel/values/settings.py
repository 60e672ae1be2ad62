"""The settings of well-known libraries, which a task must find as the script had them.

A library keeps settings in *tables*. What differs from a fresh import travels with the process's
state, whoever changed it and whenever. So it does not matter that workers never import the user's
modules, nor that a setting may be older than the import of Tessel.

A table of options is compared at each call, since `with` blocks change it unseen. A registry is
read again only after the user's code has named one of `SETTERS`.
"""

import contextlib
import functools
import importlib
import operator
import sys
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from tessel.values._guard import Guard
from tessel.values.modules import is_user_module

SETTERS = frozenset(
    """setlocale traps set_int_max_str_digits register_dialect register_codec pickle colormaps
    register_adapter register_converter add_representer add_multi_representer add_constructor
    add_multi_constructor addLevelName captureWarnings setLogRecordFactory
    handlers propagate disabled patch""".split()  # noqa: SIM905
)
#: Among the watched variables, if one of the user's functions changes a setting.
WATCHED = "=settings"
ABSENT: Any = object()
#: Each process chooses these for itself.
_DISPLAY_OPTIONS = ("backend", "backend_fallback", "interactive")
_DIALECT_FIELDS = "delimiter doublequote escapechar lineterminator quotechar quoting strict"


class Table(NamedTuple):
    """Each function takes the library's module first."""

    module: str
    read: Callable[[Any], dict[Any, Any]]
    is_changed: Callable[[Any, Any, Any], bool]  #: Given a key and its value.
    write: Callable[[Any, Any, Any], object]
    live: str = ""  #: The name of the dict behind a table of options.


def find(*, options_only: bool = False) -> list[tuple[str, Any, Any]]:
    """Return the table, key and value of each setting that has been changed."""
    return [
        (name, key, value)
        for name, table, module in _loaded()
        if table.live or not options_only
        for key, value in table.read(module).items()
        if table.is_changed(module, key, value)
    ]


def options() -> dict[tuple[str, Any], Any]:
    """Return every option of the loaded libraries, by table and key."""
    return {
        (name, key): value
        for name, table, module in _loaded()
        if table.live
        for key, value in table.read(module).items()
        if key not in _DISPLAY_OPTIONS
    }


def swap(name: str, key: Any, value: Any) -> Any:
    """Change a setting, and return what it was."""
    table = _TABLES[name]
    module = importlib.import_module(table.module)
    old = table.read(module).get(key, ABSENT)
    table.write(module, key, value)
    return old


def keep(guard: Guard) -> None:
    """Have a guard test that no module has been imported, and no option changed."""
    guard.keep_size(sys.modules)
    tables = [operator.attrgetter(one.live)(module) for _, one, module in _loaded() if one.live]
    for table in tables:
        guard.keep_size(table)
        for key, value in dict.items(table):
            guard.keep_entry(table, key)
            if type(value) is dict:
                tables.append(value)


def _loaded() -> Iterator[tuple[str, Table, Any]]:
    for name, table in _TABLES.items():
        if (module := sys.modules.get(table.module)) and _is_readable(name):
            yield name, table, module


@functools.cache
def _is_readable(name: str) -> bool:
    """Some tables are private to their library, and another version may keep them elsewhere."""
    table = _TABLES[name]
    with contextlib.suppress(AttributeError):
        table.read(sys.modules[table.module])
        return True
    return False


def _flatten(table: dict[str, Any], prefix: str = "") -> dict[str, Any]:
    flat: dict[str, Any] = {}
    for key, value in table.items():
        flat |= _flatten(value, f"{prefix}{key}.") if type(value) is dict else {prefix + key: value}
    return flat


def _store(table: dict[Any, Any], key: Any, value: Any) -> None:
    if value is ABSENT:
        dict.pop(table, key, None)
    else:
        dict.__setitem__(table, key, value)


def _plain(module: str, path: str, is_changed: Any, *, live: bool = False) -> Table:
    get = operator.attrgetter(path)
    return Table(
        module,
        lambda library: dict(dict.items(get(library))),
        is_changed,
        lambda library, key, value: _store(get(library), key, value),
        path if live else "",
    )


def differs(value: Any, default: Any) -> bool:
    return value is not default and repr(value) != repr(default)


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


def _dialects(csv: Any) -> dict[str, dict[str, Any]]:
    fields = [*_DIALECT_FIELDS.split(), "skipinitialspace"]
    return {n: {f: getattr(csv.get_dialect(n), f) for f in fields} for n in csv.list_dialects()}


def _set_dialect(csv: Any, name: str, fields: Any) -> None:
    csv.unregister_dialect(name) if fields is ABSENT else csv.register_dialect(name, **fields)


def _locales(locale: Any) -> dict[int, str]:
    kinds = locale.LC_COLLATE, locale.LC_TIME, locale.LC_NUMERIC, locale.LC_MONETARY
    return {kind: locale.setlocale(kind) for kind in kinds}


_TABLES = {
    "pandas": Table(
        "pandas._config.config",
        lambda config: {
            key: functools.reduce(operator.getitem, key.split("."), config._global_config)
            for key in config._registered_options
        },
        lambda config, key, value: differs(value, config._registered_options[key].defval),
        lambda config, key, value: sys.modules["pandas"].set_option(key, value),
        "_global_config",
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
        lambda library, key, value: (
            key not in _DISPLAY_OPTIONS and differs(value, dict.get(library.rcParamsDefault, key))
        ),
        live=True,
    ),
    "matplotlib colormaps": _plain(
        "matplotlib",
        "colormaps._cmaps",
        lambda library, key, _: key not in library.colormaps._builtin_cmaps,
    ),
    "zarr": Table(
        "zarr.core.config",
        lambda zarr: _flatten(zarr.config.config),
        lambda zarr, key, value: differs(value, _flatten(zarr.config.defaults[0]).get(key, value)),
        lambda zarr, key, value: zarr.config.set({key: value}),
        "config.config",
    ),
    "csv": Table(
        "csv", _dialects, lambda _, key, __: key not in ("excel", "excel-tab", "unix"), _set_dialect
    ),
    "locale": Table(
        "locale",
        _locales,
        lambda _, __, value: value != "C",
        lambda locale, key, value: locale.setlocale(key, value),
    ),
    "decimal": Table(
        "decimal",
        lambda decimal: dict(decimal.getcontext().traps),
        lambda decimal, key, value: value != decimal.DefaultContext.traps[key],
        lambda decimal, key, value: operator.setitem(decimal.getcontext().traps, key, value),
    ),
    "level names": _plain(
        "logging", "_levelToName", lambda _, key, __: key not in range(0, 60, 10)
    ),
    "warnings to the log": Table(
        "logging",
        lambda logging: {"captured": logging._warnings_showwarning is not None},
        lambda _, __, value: bool(value),
        lambda logging, _, value: logging.captureWarnings(value),
    ),
    "integer digits": Table(
        "sys",
        lambda sys: {"limit": sys.get_int_max_str_digits()},
        lambda sys, _, value: value != sys.int_info.default_max_str_digits,
        lambda sys, _, value: sys.set_int_max_str_digits(value),
    ),
    "copyreg": _plain("copyreg", "dispatch_table", _is_users),
    "numcodecs": _plain("numcodecs.registry", "codec_registry", _is_users),
    **{
        f"sqlite3 {name}": _plain("sqlite3", name, _is_users) for name in ("adapters", "converters")
    },
    **{
        f"yaml {path}": _plain("yaml", path, _is_users)
        for owners, kind in (
            (("Dumper", "SafeDumper"), "representers"),
            (("Loader", "FullLoader", "SafeLoader", "UnsafeLoader"), "constructors"),
        )
        for owner in owners
        for path in (f"{owner}.yaml_{kind}", f"{owner}.yaml_multi_{kind}")
    },
}
