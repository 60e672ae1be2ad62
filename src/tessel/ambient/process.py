"""The tables of the process itself. Each travels whole, since every worker's may differ."""

import copyreg
import decimal
import functools
import logging
import os
import resource
import sys
import warnings
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy._core.printoptions import format_options

from tessel.ambient import limits, patches, redirection, signals
from tessel.ambient.tables import Table, Tables, announce
from tessel.values._guard import Guard
from tessel.values.modules import is_user_class
from tessel.values.process import float_error_state

DECIMAL_FIELDS = "prec", "rounding", "Emin", "Emax", "capitals", "clamp"


def _float_errors(_: Any) -> dict[str, Any]:
    call = np.geterrcall()
    return {
        **np.geterr(),
        "call": call if patches.can_travel(call) else None,
        "bufsize": np.getbufsize(),
    }


def _set_float_error(_: Any, key: str, value: Any) -> None:
    setter: Any = {"call": np.seterrcall, "bufsize": np.setbufsize}.get(key)
    setter(value) if setter else np.seterr(**{key: value})


def _set_print_option(_: Any, key: str, value: Any) -> None:
    options: Any = format_options.get()
    if options.get(key) is not value:
        format_options.set(options | {key: value})


def _keep_decimal(_: Any, guard: Guard) -> None:
    guard.expect_same(decimal.getcontext, context := decimal.getcontext())
    for name in DECIMAL_FIELDS:
        guard.expect_attribute(context, name, getattr(context, name))


class _Named(type):
    """Stands in a filter for a library's class of warning, which need not be imported for that."""

    def __subclasscheck__(cls, other: type) -> bool:
        return cls.__name__ in map(_portable, other.__mro__)


def _portable(category: Any) -> Any:
    if type(category) is _Named:
        return category.__name__
    if category.__module__ in ("builtins", "numpy.exceptions") or is_user_class(category):
        return category
    return f"{category.__module__}:{category.__qualname__}"


def _filters() -> list[Any]:
    return [
        (action, text, _portable(category), *rest)
        for action, text, category, *rest in warnings.filters
        if isinstance(category, type)
    ]


@functools.cache
def _category(portable: Any) -> Any:
    return _Named(portable, (Warning,), {}) if type(portable) is str else portable


# Libraries send the filters to their pools of processes.
copyreg.pickle(_Named, lambda named: (_category, (named.__name__,)))


def _set_filters(_: Any, __: str, filters: list[Any]) -> None:
    """Keep those that came with a library which only this process has imported."""
    libraries_own = [
        (action, text, category, *rest)
        for action, text, category, *rest in warnings.filters
        if action != "error" and type(category) is not _Named
        if not isinstance(category, type)
        or (type(name := _portable(category)) is str and (action, text, name, *rest) not in filters)
    ]
    wanted = [(action, text, _category(name), *rest) for action, text, name, *rest in filters]
    warnings.resetwarnings()
    warnings.filters.extend(libraries_own + wanted)  # type: ignore[attr-defined]


def _umask() -> int:
    os.umask(umask := os.umask(0o077))
    return umask


def _set_arguments(arguments: list[str]) -> None:
    sys.argv[:] = arguments


_INTERPRETER: dict[str, tuple[Callable[[], Any], Callable[[Any], Any]]] = {
    "arguments": (lambda: sys.argv[:], _set_arguments),
    "recursion limit": (sys.getrecursionlimit, sys.setrecursionlimit),
    "umask": (_umask, os.umask),
}

#: The names of the first three are in stored reports.
TABLES = Tables(
    {
        "redirection": redirection.TABLE,
        "errors": Table(
            "numpy",
            _float_errors,
            _set_float_error,
            keep=lambda _, guard: guard.expect_same(float_error_state, float_error_state()),
        ),
        "printing": Table(
            "numpy",
            lambda _: dict(format_options.get()),
            _set_print_option,
            keep=lambda _, guard: guard.expect_same(format_options.get, format_options.get()),
        ),
        "context": Table(
            "decimal",
            lambda _: {name: getattr(decimal.getcontext(), name) for name in DECIMAL_FIELDS},
            lambda _, name, value: setattr(decimal.getcontext(), name, value),
            keep=_keep_decimal,
        ),
        "warnings": Table(
            "warnings",
            lambda _: {"filters": _filters()},
            _set_filters,
            keep=lambda _, guard: guard.expect_attribute(warnings, "filters", [*warnings.filters]),
        ),
        "interpreter": Table(
            "sys",
            lambda _: {name: read() for name, (read, _) in _INTERPRETER.items()},
            lambda _, name, value: _INTERPRETER[name][1](value),
            keep=lambda _, guard: guard.expect_equal(
                sys.getrecursionlimit, sys.getrecursionlimit()
            ),
        ),
        "limits": limits.TABLE,
        "signals": signals.HANDLERS,
        "priority": signals.PRIORITY,
    }
)

announce(os, "umask")
announce(resource, "setrlimit", "prlimit")
announce(logging.Logger, "setLevel", "addFilter", "removeFilter")
announce(logging.Handler, "setLevel", "setFormatter", "addFilter")
announce(logging, "disable")
