"""The state of the script's process that a task would see line by line.

Every call must notice a change, so `make_guard` tests only what is cheap to read, and the rest is
watched by wrapping the functions that change it.
"""

import decimal
import functools
import logging
import operator
import os
import sys
import time
import warnings
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from numpy._core.printoptions import format_options
from numpy._core.umath import _extobj_contextvar  # type: ignore[attr-defined,unused-ignore]

from tessel.values import (
    codec,
    generators,
    hooks,
    imports,
    leftovers,
    logs,
    origin,
    patches,
    settings,
    variables,
    workdir,
)
from tessel.values._guard import Guard, directory
from tessel.values.errors import CannotTravel
from tessel.values.leftovers import DECIMAL_FIELDS
from tessel.values.modules import is_user_class


class Meaning(NamedTuple):
    """State that can change a result, so that a resumed run must match it."""

    directory: str  #: From where the script started.
    variables: dict[str, str | None]  #: Changes since the script started.
    float_errors: Any  #: With `call` and `bufsize`, if they matter and are unusual.
    print_options: Any
    precision: tuple[Any, ...]  #: The `DECIMAL_FIELDS`, or the first two if the rest are usual.
    seeded: tuple[str, ...]
    fatal_warnings: bool
    library_patches: list[patches.Patch]


class Manner(NamedTuple):
    """State that may differ on a resumed run, or that only shapes messages."""

    start: str
    arguments: list[str]
    filters: list[Any]
    loggers: tuple[Any, ...]
    recursion_limit: int
    umask: int
    libraries: list[str]  #: Importing one may register something that a task needs.
    watched_variables: list[str]


class State(NamedTuple):
    data: bytes
    digest: int
    definitions: list[str]  #: Keys of the user's functions in it, such as print formatters.


#: Returns an object that is replaced whenever NumPy's handling of float errors is.
float_error_state = _extobj_contextvar.get
_USUAL_BUFFER_SIZE = 8192
_USUAL_DECIMAL_REST = -999999, 999999, 1, 0
_changes = 0
_state = State(b"", 0, [])
_state_holds: Callable[[], bool] = lambda: False  # noqa: E731


def make_guard() -> Guard:
    """Return a test that the state is still as it is now."""
    guard, context = Guard(), decimal.getcontext()
    guard.keep_entry(globals(), "_changes")
    for read in float_error_state, format_options.get, decimal.getcontext:
        guard.expect_same(read, read())
    guard.expect_equal(sys.getrecursionlimit, sys.getrecursionlimit())
    guard.expect_equal(directory, directory())
    guard.expect_attribute(generators, "seeded", generators.seeded)
    guard.expect_attribute(warnings, "filters", list(warnings.filters))
    for name in DECIMAL_FIELDS:
        guard.expect_attribute(context, name, getattr(context, name))
    settings.keep(guard)
    return guard


def current() -> State:
    global _state, _state_holds
    if not _state_holds():
        _state, _state_holds = _capture(), make_guard()
    return _state


def expect(guard: Guard, state: State) -> None:
    """Have a guard test that `current` would return this state."""
    guard.keep_entry(globals(), "_state")
    guard.expect_same(_state_holds if state is _state else lambda: False, True)


def apply(data: bytes, cores: int, fallback: str) -> Meaning:
    """Give this process a script's state. `fallback` stands in for a directory that is missing."""
    patches.undo()
    meaning, manner = codec.decode(data)
    imports.load_libraries(manner.libraries)
    variables.watch(manner.watched_variables)
    patches.apply(meaning.library_patches)
    origin.directory = manner.start
    folder = os.path.normpath(os.path.join(manner.start, meaning.directory))
    try:
        os.chdir(folder)
    except OSError:
        os.chdir(fallback)
    workdir.stands_for(folder)
    wanted = (
        origin.environment | dict.fromkeys(origin.THREAD_VARIABLES, str(cores)) | meaning.variables
    )
    for name, value in _differences(dict(os.environ), wanted).items():
        if value is None:
            os.environ.pop(name, None)
        else:
            os.environ[name] = value
    time.tzset()
    np.setbufsize(meaning.float_errors.pop("bufsize", _USUAL_BUFFER_SIZE))
    np.seterrcall(meaning.float_errors.pop("call", None))
    np.seterr(**meaning.float_errors)
    format_options.set(meaning.print_options)
    for name, value in zip(DECIMAL_FIELDS, meaning.precision + _USUAL_DECIMAL_REST, strict=False):
        setattr(decimal.getcontext(), name, value)
    sys.argv[:] = manner.arguments
    libraries_own = [entry for entry in warnings.filters if not _is_everywhere(entry[2])]
    warnings.resetwarnings()
    warnings.filters.extend(libraries_own + manner.filters)  # type: ignore[attr-defined]
    logs.restore(*manner.loggers)
    sys.setrecursionlimit(manner.recursion_limit)
    os.umask(manner.umask)
    leftovers.begin(settings.WATCHED in manner.watched_variables)
    return meaning  # type: ignore[no-any-return]


def limit_threads(cores: int, *, numba: bool = True) -> None:
    """Set the threads of the math libraries that are loaded. Later ones read the environment."""
    import threadpoolctl

    threadpoolctl.threadpool_limits(cores)
    if numba:
        limit_numba_threads(cores)


def limit_numba_threads(cores: int) -> None:
    """This starts Numba's threads, so it is only for tasks that may use them."""
    if numba := sys.modules.get("numba"):
        numba.set_num_threads(min(cores, numba.config.NUMBA_NUM_THREADS))


def _capture() -> State:
    precision = operator.attrgetter(*DECIMAL_FIELDS)(decimal.getcontext())
    # Filters for a library's warnings come back when a worker imports that library.
    filters = [f for f in warnings.filters if _is_everywhere(f[2])]
    meaning = Meaning(
        os.path.relpath(os.fsdecode(directory()) or origin.directory, origin.directory),
        _differences(origin.environment, dict(os.environ)),
        _float_errors(),
        format_options.get(),
        precision[:2] if precision[2:] == _USUAL_DECIMAL_REST else precision,
        generators.seeded,
        any(action == "error" for action, *_ in filters),
        patches.find(),
    )
    umask = os.umask(0o077)
    os.umask(umask)
    loggers, depth = logs.describe(patches.can_travel), sys.getrecursionlimit()
    manner = Manner(origin.directory, sys.argv, filters, loggers, depth, umask, *hooks.survey())
    variables.watch(manner.watched_variables)
    try:
        encoding = codec.Encoding([meaning, manner])
    except CannotTravel as error:
        raise error.within("the state of the process: ") from None
    return State(b"".join(encoding.pieces()), codec.fingerprint(meaning), encoding.encoder.found)


def _float_errors() -> dict[str, Any]:
    found: dict[str, Any] = dict(np.geterr())
    if {"call", "log"}.intersection(found.values()) and patches.can_travel(np.geterrcall()):
        found["call"] = np.geterrcall()
    if np.getbufsize() != _USUAL_BUFFER_SIZE:  # It sets the order of some sums.
        found["bufsize"] = np.getbufsize()
    return found


def _is_everywhere(category: Any) -> bool:
    if not isinstance(category, type):
        return False
    return category.__module__ in ("builtins", "numpy.exceptions") or is_user_class(category)


def _differences(old: dict[str, str], new: dict[str, Any]) -> dict[str, str | None]:
    return {name: new.get(name) for name in sorted(old | new) if old.get(name) != new.get(name)}


def _note_change() -> None:
    global _changes
    _changes += 1


def _watch(owner: Any, name: str) -> None:
    original: Callable[..., Any] = getattr(owner, name)

    @functools.wraps(original)
    def changing(*args: Any, **kwargs: Any) -> Any:
        _note_change()
        return original(*args, **kwargs)

    if owner is os:
        changing.__module__ = "os"
    setattr(owner, name, changing)


hooks.state_changed = _note_change
for _name in "putenv", "unsetenv", "umask":
    _watch(os, _name)
for _name in "addHandler", "removeHandler", "setLevel", "addFilter", "removeFilter":
    _watch(logging.Logger, _name)
for _name in "setLevel", "setFormatter", "addFilter":
    _watch(logging.Handler, _name)
_watch(logging, "disable")
