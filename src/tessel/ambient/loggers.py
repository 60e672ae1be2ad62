"""What the user's code has done to loggers, and which ones have been used, since the last `tell`.

A task's changes are undone after it, and `script.ambient.loggers` judges whether that matters.
A logger asks for its effective level only when its cache lacks an answer, which shows a first use.
"""

import contextlib
import functools
import itertools
import logging
import os
import sys
import time
import traceback
import weakref
from collections.abc import Iterator
from dataclasses import dataclass, field
from types import FrameType
from typing import Any

from tessel.ambient import generators, logs
from tessel.ambient.installed import importing
from tessel.values import errors, hooks
from tessel.values.modules import is_user_file

#: How handlers are put: after those that are there, only if there are none, or in their place.
ADDS, FILLS, REPLACES = "adds", "fills", "replaces"
OPTIONS = "level", "propagate", "disabled"
_FORMS = "level", "formatter", "filters", "terminator"  # A handler's.
_OF_THE_TREE = "parent", "manager"
_ASKING = {"handlers", "hasHandlers", "loggerDict"}
#: A logger's name, its `OPTIONS`, and what all processes know each of its handlers by.
View = tuple[str, dict[str, Any], list[str]]


@dataclass
class _Touch:
    before: dict[str, Any]
    options: set[str] = field(default_factory=set)
    way: str = ""
    is_flagged: bool = False  #: Whether it has got an attribute of the user's.
    is_listed: bool = False  #: Whether the user's code may ask if it exists.

    @property
    def true_way(self) -> str:
        return FILLS if self.is_flagged and self.way == ADDS else self.way


_touched: dict[logging.Logger, _Touch] = {}
#: In a worker: handlers, and loggers for their filters, each with the form that it had.
_altered: dict[Any, dict[str, Any]] = {}
_used: set[logging.Logger] = set()
_made: set[str] = set()
_events: list[tuple[Any, ...]] = []
_unique = weakref.WeakKeyDictionary[logging.Handler, str]()


@functools.cache
def watch() -> None:
    cls: Any = logging.Logger
    get_level = cls.getEffectiveLevel

    @functools.wraps(get_level)
    def use(logger: logging.Logger) -> Any:
        caller = sys._getframe(1)
        if caller.f_code.co_name == "isEnabledFor" and "level" in caller.f_locals:
            _used.add(logger)
            event = "logger used", [*map(_describe, _chain(logger))], int(caller.f_locals["level"])
            _events.extend([event] * (event not in _events[-1:]))
        return get_level(logger)

    def assign(logger: logging.Logger, name: str, value: Any) -> None:
        if name not in _OF_THE_TREE and "_cache" in vars(logger):
            _touch(logger, name)
        if name == "manager":
            _made.add(logger.name)
        object.__setattr__(logger, name, value)

    def announced(method: Any) -> Any:
        @functools.wraps(method)
        def change(self: logging.Logger, hdlr: logging.Handler) -> None:
            hooks.state_changed()
            _touch(self, "")
            method(self, hdlr)

        return change

    def assign_form(handler: logging.Handler, name: str, value: Any) -> None:
        if name in _FORMS and name in vars(handler):
            _alter(handler, name)
        object.__setattr__(handler, name, value)

    def filtering(method: Any) -> Any:
        @functools.wraps(method)
        def change(self: logging.Filterer, filter: Any) -> None:
            _alter(self, "filters")
            method(self, filter)

        return change

    if hooks.in_worker:
        for owner, name in itertools.product((cls, logging.Handler), ("addFilter", "removeFilter")):
            setattr(owner, name, filtering(getattr(owner, name)))
        logging.Handler.__setattr__ = assign_form  # type: ignore[assignment]
        generators.untouched.expect_empty(_altered)
    cls.getEffectiveLevel, cls.__setattr__ = use, assign
    cls.addHandler, cls.removeHandler = announced(cls.addHandler), announced(cls.removeHandler)
    generators.untouched.expect_empty(_events)
    generators.untouched.expect_empty(_touched)
    logging.root.manager._clear_cache()  # type: ignore[attr-defined]


def tell() -> None:
    if hooks.in_worker:
        _flush_own_handlers()
    _forget_uses()
    events, _events[:] = _events[:], []
    for event in events:
        hooks.tell(*event)
    for logger in [*_touched]:
        hooks.tell("logger left", *_describe(logger), hooks.in_worker)
        if (touch := _touched.pop(logger, None)) and hooks.in_worker:
            for name in vars(logger).keys() - touch.before:
                del vars(logger)[name]
            vars(logger).update({k: v for k, v in touch.before.items() if k not in _OF_THE_TREE})
            if touch.is_listed and logger.name in _made:
                logging.root.manager.loggerDict.pop(logger.name, None)
    _made.clear()
    while _altered:
        owner, before = _altered.popitem()
        for logger in _users_of(owner) if _plain(_form_of(owner)) != _plain(before) else ():
            hooks.tell("logger altered", str(logger.name))
            vars(owner).update(before)


def _flush_own_handlers() -> None:
    """They are about to be dropped. Line by line, Python's exit would write what they hold."""
    for logger, touch in [*_touched.items()]:
        for handler in logger.handlers:
            if handler not in touch.before["handlers"] and getattr(handler, "flushOnClose", True):
                with contextlib.suppress(Exception):  # At its exit, Python would only show it.
                    handler.flush()


def forget() -> None:
    """What a worker does between tasks, the script has done for itself."""
    _forget_uses()
    _events.clear()
    _touched.clear()
    _altered.clear()
    _made.clear()


@contextlib.contextmanager
def lasting() -> Iterator[None]:
    """For changes that each worker makes once, and keeps."""
    older, altered = {*_touched}, {*_altered}
    try:
        yield
    finally:
        for logger in _touched.keys() - older:
            del _touched[logger]
        for owner in _altered.keys() - altered:
            del _altered[owner]


def _forget_uses() -> None:
    for logger in [*_used]:
        _used.discard(logger)
        vars(logger).get("_cache", {}).clear()


def _module_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__"))


def _users_frames() -> list[FrameType]:
    """Return none for a change that is a library's, or that each worker's import makes."""
    frames = [frame for frame, _ in traceback.walk_stack(sys._getframe(1))]
    others = (e for e in frames if _module_of(e).partition(".")[0] not in ("logging", "tessel"))
    is_users = (first := next(others, None)) and is_user_file(first.f_code.co_filename)
    return frames if is_users and not (hooks.in_worker and importing.is_any_under_way()) else []


def _alter(owner: Any, attribute: str) -> None:
    if _users_frames():
        _altered.setdefault(owner, _form_of(owner))
        if attribute == "formatter" and logs.shared_key(owner):
            errors.unfit("the task sets the format of the script's log handler. Do that there")


def _form_of(owner: Any) -> dict[str, Any]:
    names = ("filters",) if isinstance(owner, logging.Logger) else _FORMS
    form = {name: getattr(owner, name) for name in names if hasattr(owner, name)}
    return form | {"filters": owner.filters[:]}


def _plain(form: dict[str, Any]) -> dict[str, Any]:
    """Let two of the standard formatters be equal."""
    if type(formatter := form.get("formatter")) is not logging.Formatter:
        return form
    style = type(formatter._style), vars(formatter._style)
    return form | {"formatter": vars(formatter) | {"_style": style}}


def _users_of(owner: Any) -> list[logging.Logger]:
    """Return the loggers whose records a filter or handler of theirs lets into the answer."""
    known = [logging.root, *logging.root.manager.loggerDict.values()]
    return [
        each
        for each in known
        if isinstance(each, logging.Logger)
        if each is owner or (owner in each.handlers and _sign(owner))
    ]


def _touch(logger: logging.Logger, attribute: str) -> None:
    # No other call can find one that is not in the tree.
    if not (frames := _users_frames()) or not (logger.parent or logger is logging.root):
        return
    hooks.state_changed()
    _forget_uses()
    before = vars(logger) | {"handlers": logger.handlers[:]}
    touch = _touched.setdefault(logger, _Touch(before))
    if attribute in OPTIONS:
        touch.options.add(attribute)
        return
    if attribute not in ("", "handlers"):
        touch.is_flagged = True
        return
    codes = (frame.f_code for frame in frames)
    words = {word for code in codes if is_user_file(code.co_filename) for word in code.co_names}
    forced = [each.f_locals.get("force") for each in frames if each.f_code.co_name == "basicConfig"]
    touch.is_listed |= "loggerDict" in words
    clears = "handlers" in words and words & {"clear", "pop", "removeHandler"}
    if attribute or clears or any(forced) or "logging.config" in map(_module_of, frames):
        touch.way = REPLACES
    elif not touch.way:
        touch.way = FILLS if forced or words & _ASKING else ADDS


def _chain(logger: logging.Logger) -> Iterator[logging.Logger]:
    """Go up to the root, through those too that only another process has made."""
    yield logger
    if logger.parent:
        name, known = str(logger.name), logging.root.manager.loggerDict
        while name := name.rpartition(".")[0]:
            above = known.get(name)
            yield above if isinstance(above, logging.Logger) else logging.Logger(name)
        yield logging.root


def _describe(logger: logging.Logger) -> tuple[View, list[str], str, list[str]]:
    """Add the options that have been set, how handlers have been put, and the earlier ones."""
    touch = _touched.get(logger) or _Touch({"handlers": []})
    options = {name: int(getattr(logger, name) or 0) for name in OPTIONS}
    view = str(logger.name), options, [*map(_sign, logger.handlers)]
    return view, sorted(touch.options), touch.true_way, [*map(_sign, touch.before["handlers"])]


def _sign(handler: Any) -> str:
    """It is empty if the answer has none of its text. Equal ones can stand for each other."""
    own, cls = object.__getattribute__(handler, "__dict__"), type(handler)
    if key := logs.shared_key(handler):
        return repr(key)
    if cls is logging.NullHandler or own.get("stream") in (sys.stderr, sys.__stderr__):
        return ""
    place = own.get("stream") is sys.stdout or (own.get("mode") == "a" and own.get("baseFilename"))
    if not place or own.get("filters"):
        return _unique.setdefault(handler, f"{os.getpid()} {id(handler)} {time.time_ns()}")
    formats = [getattr(own["formatter"], name, None) for name in ("_fmt", "datefmt")]
    return repr((cls.__name__, place, own["level"], formats))
