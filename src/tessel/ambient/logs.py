"""The script's logging, as a task finds it.

A plain handler for a standard stream is built again in the worker. Any other stays in the script,
and a stand-in sends it the task's records among what the task prints (see `script.printing.logs`).
"""

import collections
import functools
import logging
import numbers
import sys
import threading
from collections.abc import Callable
from contextvars import ContextVar
from types import FunctionType
from typing import Any, NamedTuple

from tessel.ambient.installed import packages
from tessel.ambient.tables import keep_all
from tessel.values import hooks, imports
from tessel.values._guard import Guard
from tessel.values.modules import is_user_class
from tessel.values.nodes import ATOMS

#: A handler's class, and how many of that class came before it. A resumed run gives the same.
Key = tuple[str, int]

#: In the script: the handlers that tasks' records may come to.
handlers: dict[Key, logging.Handler] = {}
#: Told of each new one.
on_handler: Callable[[logging.Handler], None] = lambda handler: None  # noqa: E731
_keys: dict[int, Key] = {}
_adopted: set[int] = set()  # Those that get all records in turn.
_counts: collections.Counter[str] = collections.Counter()
_configured: list[logging.Logger] = []


class _Setup(NamedTuple):
    """One logger's. The defaults are a new one's."""

    level: int = logging.NOTSET
    propagate: bool = True
    disabled: bool = False
    filters: tuple[Any, ...] = ()
    handlers: tuple[Any, ...] = ()
    cls: type | None = None  #: If it is the user's.


def describe(can_travel: Callable[[Any], bool]) -> tuple[Any, ...]:
    """Return the arguments for `restore`."""
    described, classes = {}, {}
    for name, logger in [("root", logging.root), *logging.root.manager.loggerDict.items()]:
        if isinstance(logger, logging.Logger):
            setup = _Setup(
                logger.level,
                logger.propagate,
                logger.disabled,
                tuple(filter(can_travel, logger.filters)),
                tuple(_describe_handler(handler, can_travel) for handler in logger.handlers),
                type(logger) if is_user_class(type(logger)) else None,
            )
            if setup != _Setup():
                described[name] = setup
                if packages.of(type(logger)):
                    classes[name] = type(logger).__module__
    factory = logging.getLogRecordFactory()
    threshold = logging.root.manager.disable
    return described, threshold, factory if can_travel(factory) else None, classes


def selection(described: dict[str, _Setup], threshold: int) -> list[tuple[str, Any]]:
    """Return what decides which records a task makes, where that differs from a new process."""
    found: list[tuple[str, Any]] = [("", threshold)] if threshold else []
    for name, setup in sorted(described.items()):
        places = tuple(handler for handler in setup.handlers if handler[0] is not None)
        usual = _Setup(logging.WARNING if name == "root" else logging.NOTSET)
        if (own := setup._replace(handlers=places, cls=None)) != usual:
            found.append((name, tuple(own)))
    return found


def restore(described: dict[str, _Setup], threshold: int, factory: Any, classes: Any = ()) -> None:
    """`classes` has the module of each logger's class that is a library's. That has to make it."""
    imports.load_libraries([classes[name] for name in classes])
    while _configured:
        _configure(_configured.pop(), _Setup())
    for name, setup in described.items():
        _configured.append(logging.getLogger(name))
        _configure(_configured[-1], setup)
    logging.setLogRecordFactory(factory or logging.LogRecord)
    logging.disable(threshold)  # It also empties each logger's cache of levels.


def _configure(logger: logging.Logger, setup: _Setup) -> None:
    logger.level, logger.propagate, logger.disabled = setup[:3]
    logger.filters = list(setup.filters)
    logger.handlers = [_build(*handler) for handler in setup.handlers]
    logger.__class__ = setup.cls or type(logger)


def _describe_handler(handler: Any, can_travel: Callable[[Any], bool]) -> tuple[Any, ...]:
    if isinstance(handler, logging.NullHandler):
        return None, handler.level, None
    is_plain = type(handler) is logging.StreamHandler and not handler.filters
    if is_plain and id(handler) not in _adopted and not _reads_context(handler.formatter):
        for stream in "stdout", "stderr":
            if handler.stream is getattr(sys, stream) and can_travel(handler.formatter):
                is_captured = vars(logging)["_warnings_showwarning"] is not None
                return stream, handler.level, handler.formatter, is_captured and _key_of(handler)
    if id(handler) not in _adopted:
        _adopted.add(id(handler))
        _key_of(handler)
        on_handler(handler)
    return _keys[id(handler)], handler.level, None


def _key_of(handler: logging.Handler) -> Key:
    if id(handler) not in _keys:
        name = type(handler).__qualname__
        key = _keys[id(handler)] = name, _counts[name]
        _counts[name] += 1
        handlers[key] = handler
    return _keys[id(handler)]


def shared_key(handler: logging.Handler) -> Key | None:
    """Return that of a handler which stays in the script, or of its stand-in."""
    if type(handler) is _StandIn:
        return handler._key
    return _keys[id(handler)] if id(handler) in _adopted else None


def keep(described: dict[str, _Setup], guard: Guard) -> None:
    """Have a guard test the attributes of the filters and formatters that travel."""
    for setup in described.values():
        for each in *setup.filters, *(handler[2] for handler in setup.handlers):
            keep_all(getattr(each, "__dict__", {}), guard)


def _reads_context(formatter: Any) -> bool:
    """A context variable or a thread-local cannot travel."""
    members = (each for cls in type(formatter).__mro__ for each in vars(cls).values())
    methods = (each for each in members if type(each) is FunctionType)
    named = (each.__globals__.get(name) for each in methods for name in each.__code__.co_names)
    return any(isinstance(value, ContextVar | threading.local) for value in named)


def _build(place: Any, level: int, formatter: Any, key: Key | None = None) -> logging.Handler:
    handler: logging.Handler = logging.NullHandler()
    if type(place) is str:
        handler = logging.StreamHandler(getattr(sys, place))
        if key:
            handler.addFilter(functools.partial(_pass_on_warning, _StandIn(key)))
    elif place is not None:
        handler = _StandIn(place)
    handler.level, handler.formatter = level, formatter
    return handler


def _pass_on_warning(stand_in: logging.Handler, record: logging.LogRecord) -> bool:
    """Only the script can tell whether a warning has been shown already."""
    if is_warning := record.name == "py.warnings":
        stand_in.handle(record)
    return not is_warning


class _StandIn(logging.Handler):
    """A run of records is one event: the first one's fields, and what each later one changes."""

    def __init__(self, key: Key) -> None:
        super().__init__()
        self._key = key
        self._last: dict[str, Any] = {}
        self._changes: list[dict[str, Any]] = []

    def emit(self, record: logging.LogRecord) -> None:
        try:
            fields = vars(record) | {"msg": record.getMessage(), "args": None, "exc_info": None}
            if record.exc_info:
                fields["exc_text"] = logging.Formatter().formatException(record.exc_info)
            fields = {name: _atom(value) for name, value in fields.items()}
            last, self._last = self._last, fields
            if list(fields) == list(last) and hooks.has_just_told(self._changes):
                self._changes.append({n: v for n, v in fields.items() if _differ(v, last[n])})
            else:
                self._changes = []
                hooks.tell("log", *self._key, fields, self._changes)
        except Exception:
            self.handleError(record)


def _differ(one: Any, other: Any) -> bool:
    cls = type(one)
    return not (one is other or (cls in (str, int) and cls is type(other) and one == other))


def _atom(value: Any) -> Any:
    """Return something that a format shows as it would `value`."""
    if type(value) in ATOMS:
        return value
    if isinstance(value, numbers.Real):
        return int(value) if isinstance(value, numbers.Integral) else float(value)
    return str(value)
