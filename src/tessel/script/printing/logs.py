"""Log handlers that stay in the script get tasks' records, and the script's own, in program order.

While tasks are unfinished, what the script asks of such a handler waits in `Output`'s queue. So a
log file is pending, like a file that a task writes, and any look at it waits for those tasks.
"""

import collections
import contextlib
import contextvars
import copy
import functools
import io
import logging
import operator
import os
import sys
import threading
from collections.abc import Collection, Iterable
from typing import Any

from tessel.ambient import logs
from tessel.paths import hooks
from tessel.script.printing.output import Output
from tessel.script.printing.repeats import Repeats
from tessel.script.printing.streams import Guarded
from tessel.script.printing.views import View, has_users_code
from tessel.usercode.gating import looks
from tessel.values import hooks as value_hooks
from tessel.values.modules import is_user_class

_LOOKS = ("open", "os.remove", "os.rename", "tessel.stat", "tessel.lstat")
_LISTINGS = ("os.listdir", "os.scandir", "shutil.rmtree")
_MEMORIES = (list, collections.deque, io.StringIO)
_USUAL = {*vars(logging.Handler()), "handle", "close", "stream", "setFormatter", "setStream"}


class Logs:
    def __init__(self, output: Output) -> None:
        self._output = output
        self._finished: collections.deque[logging.Handler] = collections.deque()  # To be closed.
        self._stems: set[str] = set()
        self._folders: set[str] = set()
        logs.on_handler = self._adopt
        self._guarded: list[Guarded] = []
        self._files: list[tuple[logging.Handler, Any]] = []  # That the script opened for handlers.
        #: The context variables at the latest call, and at that of the task whose turn it is.
        self._latest = self._context = contextvars.Context()
        #: The same for what filters and formatters read, by the id of their handler.
        self._latest_views: dict[int, View] = {}
        self._views: dict[int, View] = {}
        self._repeats = Repeats(output, self._follow_calls)
        output.on_close = self._end
        output.listeners["log"] = self._take_records

    def _take_records(
        self, name: str, number: int, fields: dict[str, Any], changes: Iterable[dict[str, Any]] = ()
    ) -> None:
        # A resumed script may no longer have the handler.
        if (handler := logs.handlers.get((name, number))) is None:
            return
        is_plain = logging.getLogRecordFactory() is logging.LogRecord
        with _in_force(self._views.get(id(handler))):
            for changed in {}, *changes:
                fields |= changed
                # A plain record's constructor would work out only what `fields` has already.
                record = (
                    object.__new__(logging.LogRecord) if is_plain else logging.makeLogRecord({})
                )
                vars(record).update(fields)
                self._context.copy().run(type(handler).handle, handler, record)

    def _handle(
        self, handler: logging.Handler, record: logging.LogRecord, view: View | None
    ) -> None:
        if not self._output.is_muted:
            with hooks.unwatched, _in_force(view if self._output.is_replaying() else None):
                type(handler).handle(handler, record)

    def _follow_calls(self) -> None:
        self._output.on_call = self._before_call

    def _before_call(self) -> None:
        self._repeats.before_call()
        self._note_context()
        self._note_views()

    def _note_views(self) -> None:
        views = {id(each): View(each) for each in logs.handlers.values() if has_users_code(each)}
        if views != self._latest_views:
            self._latest_views = views
            self._output.in_turn(functools.partial(setattr, self, "_views", views))

    def _note_context(self) -> None:
        """A filter or format may read the variables, on any thread and at a later time."""
        now, old = contextvars.copy_context(), self._latest
        if len(now) != len(old) or not all(map(operator.is_, now.values(), map(old.get, now))):
            self._latest = now
            self._output.in_turn(functools.partial(setattr, self, "_context", now))

    def _adopt(self, handler: logging.Handler) -> None:
        self._follow_calls()
        self._note_context()
        self._note_views()
        in_turn, looks.before_log_use = self._output.in_turn, self._output.before_use
        held = [value for name, value in vars(handler).items() if name != "filters"]
        # The script could look into such a handler at any time.
        has_memory = any(isinstance(value, _MEMORIES) for value in held)

        def handle(record: logging.LogRecord) -> bool:
            if has_memory and not hooks.unwatched.depth:
                self._output.drain_past_failure()
            record, run = record if has_memory else _frozen(record), contextvars.copy_context().run
            view = View(handler) if has_users_code(handler) else None
            in_turn(functools.partial(run, self._handle, handler, record, view))
            return True

        vars(handler).update(handle=handle, close=functools.partial(self._close, handler))
        self._order_settings(handler)
        # With two locks, `logging.shutdown` would take them in one order and a replay in the other.
        handler.lock = self._output.lock
        for each in handler, *(value for value in held if isinstance(value, logging.Handler)):
            self._watch_stream(each)
        if has_memory or _figures_of(handler):
            self._watch_attributes(handler)
        if (module := sys.modules.get("logging.handlers")) and isinstance(
            handler, module.QueueHandler
        ):
            module.QueueListener.enqueue_sentinel = _waiting(module.QueueListener.enqueue_sentinel)

    def _order_settings(self, handler: logging.Handler) -> None:
        """Earlier tasks' records are to get the earlier format and stream."""
        cls: Any = type(handler)

        def set_format(fmt: logging.Formatter | None) -> None:
            self._output.before_use()
            cls.setFormatter(handler, fmt)

        def set_stream(stream: Any) -> Any:
            self._output.before_use()
            old = cls.setStream(handler, stream)
            self._watch_stream(handler)
            return old

        vars(handler).update(setFormatter=set_format)
        if isinstance(handler, logging.StreamHandler):
            vars(handler).update(setStream=set_stream)

    def _watch_stream(self, handler: logging.Handler) -> None:
        if isinstance(handler, logging.FileHandler):
            self._watch_path(handler.baseFilename)
            return
        # It may print, to whatever `sys.stdout` is when its turn comes.
        value_hooks.before_redirect = self._output.drain
        for value in list(vars(handler).values()):
            if isinstance(value, io.IOBase) and value not in (sys.stdout, sys.stderr):
                self._guarded.append(Guarded(value, self._output.before_use))
                if type(name := getattr(value, "name", None)) is str and os.path.isfile(name):
                    self._watch_path(name)
                    self._files.append((handler, value))

    def _watch_path(self, name: str) -> None:
        if not self._folders:
            self._listen()
        path = os.path.realpath(name)
        hooks.ordered_paths.add(path)
        self._stems.add(_stem(path))
        self._folders.add(os.path.dirname(path))

    def _watch_attributes(self, handler: logging.Handler) -> None:
        """Wait before a look at what a handler counts or collects."""
        cls, wait, figures = type(handler), self._output.before_use, _figures_of(handler)

        def look(handler: logging.Handler, name: str) -> Any:
            if name == "__class__":
                return cls
            own = object.__getattribute__(handler, "__dict__")
            if name in figures or (name not in _USUAL and name in own):
                wait()
            return cls.__getattribute__(handler, name)

        names = {"__module__": cls.__module__, "__qualname__": cls.__qualname__, "__slots__": ()}
        handler.__class__ = type(cls.__name__, (cls,), names | {"__getattribute__": look})
        looks.own_classes[id(type(handler))] = cls

    def _end(self) -> None:
        self._close_finished()
        while self._guarded:
            self._guarded.pop().release()

    def _close(self, handler: logging.Handler) -> None:
        """Closing takes a lock that the script may hold while it waits, so no replay does it."""

        def finish() -> None:
            handler.flush()
            self._finished.append(handler)

        self._output.in_turn(finish)
        # At the exit a file stays open until `_end`, for the records of tasks' helpers.
        if threading.main_thread().is_alive() or type(handler) is not logging.FileHandler:
            self._close_finished()

    def _close_finished(self) -> None:
        while self._finished and not self._output.is_replaying():
            finished = self._finished.popleft()
            type(finished).close(finished)

    def _listen(self) -> None:
        hooks.listen(dict.fromkeys(_LOOKS, lambda event: self._before_look(event[0], ())))
        hooks.listen(dict.fromkeys(_LISTINGS, self._before_listing))
        hooks.listen(dict.fromkeys(hooks.SPAWNS, lambda _: self._catch_up()))
        hooks.before_snapshot = lambda path: self._before_look(path, self._folders)

    def _before_listing(self, event: tuple[Any, ...]) -> None:
        if not hooks.is_asked_by_tooling(3):
            self._before_look(event[0] or ".", self._folders)

    def _before_look(self, path: Any, folders: Collection[str]) -> bool:
        """Wait, and return True, if this may be a log, a backup of one, or one of `folders`."""
        if not isinstance(path, str | bytes | os.PathLike):
            return False
        path = os.fsdecode(path)
        is_log = _stem(path) in self._stems or bool(folders and os.path.realpath(path) in folders)
        if is_log:
            self._catch_up()
        return is_log

    def _catch_up(self) -> None:
        """Python would have closed a removed handler's file when the script dropped it."""
        self._output.drain_past_failure()
        self._files = [pair for pair in self._files if not pair[1].closed]
        loggers = [logging.root, *logging.root.manager.loggerDict.values()] if self._files else []
        in_use = {id(each) for logger in loggers for each in getattr(logger, "handlers", ())}
        for handler, file in self._files:
            if id(handler) not in in_use:
                with contextlib.suppress(OSError, ValueError):
                    file.flush()


def _figures_of(handler: logging.Handler) -> set[str]:
    """Return the attributes that a user's handler has of its own, some perhaps from its class."""
    classes = list(filter(is_user_class, type(handler).__mro__))
    names = {name for cls in classes for name, value in vars(cls).items() if not callable(value)}
    names.update(vars(handler) if classes else ())
    return {name for name in names - _USUAL if not name.startswith("__")}


def _waiting(method: Any) -> Any:
    """Have a queue's listener stop only after the records of earlier tasks."""

    @functools.wraps(method)
    def waiting(listener: Any) -> Any:
        looks.before_log_use()
        return method(listener)

    return method if hasattr(method, "__wrapped__") else waiting


def _in_force(view: View | None) -> contextlib.AbstractContextManager[None]:
    return contextlib.nullcontext() if view is None else view.in_force()


def _stem(path: str) -> str:
    """Return what a log's name shares with those of its backups."""
    return os.path.basename(path).rstrip("0123456789.-_")


def _frozen(record: logging.LogRecord) -> logging.LogRecord:
    """Return a record that later changes to its arguments do not reach."""
    frozen = copy.copy(record)
    try:
        frozen.msg, frozen.args = record.getMessage(), None
    except Exception:
        return record  # The handler will report it.
    return frozen
