"""Lifting calls: of what only reads its arguments, and of what prints, logs or saves them."""

import csv
import gc
import io
import json
import logging
import os
import sys
import types
from operator import methodcaller
from types import FrameType
from typing import TYPE_CHECKING, Any

from tessel.script.forwarding import WAIT
from tessel.script.future import value_of
from tessel.script.gating._hooks import callee, holds_stand_ins
from tessel.script.lifting import operations, rows, table
from tessel.script.lifting.parts import is_constant
from tessel.script.lifting.places import Operation

if TYPE_CHECKING:
    from tessel.script.lifting.lifter import Lifter

__tessel__ = None  # A `Method` is given futures.
_LEVELS = {"debug": 10, "info": 20, "warning": 30, "error": 40, "critical": 50}
_OF_LOGGERS = {id(getattr(logging.Logger, name)): level for name, level in _LEVELS.items()}
_OF_ROOT = {id(getattr(logging, name)): level for name, level in _LEVELS.items()}

_CSV_WRITER = type(csv.writer(io.StringIO()))
_DIALECT = [name for name in vars(csv.Dialect) if name[0] != "_"] + ["strict"]

Args = tuple[Any, ...]
Kwargs = dict[str, Any]


def lift_call(lifter: "Lifter", function: Any, args: Args, kwargs: Kwargs, frame: FrameType) -> Any:
    if Operation.CALL not in lifter.places.operations(frame):
        return WAIT
    if function is print:
        return _print(lifter, args, kwargs, frame)
    if lifter.places.operations(frame)[Operation.CALL]:
        file, operation, operands = _writing(function, args, kwargs)
        if file is not None and lifter.are_fit((*operands, *kwargs.values())):
            return _write(lifter, file, operation, operands, kwargs, frame)
    if type(function) is types.MethodType:
        function, args = function.__func__, (function.__self__, *args)
    if id(function) in _OF_ROOT and logging.root.handlers:
        return _log(lifter, _OF_ROOT[id(function)], (logging.root, *args), kwargs, frame)
    if id(function) in _OF_LOGGERS:
        return _log(lifter, _OF_LOGGERS[id(function)], args, kwargs, frame)
    if not lifter.may_lift(frame):
        return WAIT
    name = table.name_of(function)
    if type(function) is types.BuiltinFunctionType and type(function.__self__) is str:
        is_text = function.__name__ in ("format", "join")
        name, args = f"builtins:str.{function.__name__}" * is_text, (function.__self__, *args)
    if not name or not _only_reads(function, args, kwargs):
        return WAIT
    if name in table.SAVING_FUNCTIONS:
        if not args or not _is_path(args[0]) or not lifter.are_fit((*args[1:], *kwargs.values())):
            return WAIT
        ending = table.SAVING_FUNCTIONS[name]
        path = args[0] if not ending or _name(args[0]).endswith(ending) else f"{args[0]}{ending}"
        return lifter.submit(operations.save, frame, (name, path, *args[1:]), kwargs)
    if not lifter.are_fit((*args, *kwargs.values())):
        return WAIT
    return lifter.submit(operations.compute, frame, (name, *args), kwargs)


def _writing(function: Any, args: Args, kwargs: Kwargs) -> tuple[Any, Any, Args]:
    """Return the file that a call writes text to, and the task and operands that make the text."""
    if function is json.dump and len(args) == 2:
        return args[1], operations.compute, ("json:dumps", args[0])
    is_method = type(function) in (types.BuiltinFunctionType, types.MethodType)
    owner, name = (function.__self__, function.__name__) if is_method else (None, "")
    if kwargs or len(args) != 1:
        return None, None, ()
    if name == "write":
        return owner, operations.written, args
    options = {}
    if name == "writerow" and type(owner) is csv.DictWriter:
        options = {name: getattr(owner, name) for name in ("fieldnames", "restval", "extrasaction")}
        owner = owner.writer
    if name != "writerow" or type(owner) is not _CSV_WRITER:
        return None, None, ()
    options |= {name: getattr(owner.dialect, name) for name in _DIALECT}
    write = next(
        each for each in gc.get_referents(owner) if callable(each) and each is not _CSV_WRITER
    )
    return getattr(write, "__self__", None), operations.csv_row, (options, args[0])


def _write(
    lifter: "Lifter", file: Any, operation: Any, operands: Args, kwargs: Kwargs, frame: FrameType
) -> Any:
    if not lifter.may_lift(frame) or not rows.can_queue(file, frame):
        return WAIT
    if (text := lifter.submit(operation, frame, operands, kwargs)) is WAIT:
        return WAIT
    return rows.write(lifter, file, text)


def _only_reads(function: Any, args: Args, kwargs: Kwargs) -> bool:
    """NumPy also takes `out` by position: straight after the operands, or after two options."""
    most = getattr(function, "nin", 3)
    is_numpys = getattr(function, "__module__", None) == "numpy" or hasattr(function, "nin")
    if is_numpys and function.__name__ in ("all", "any", "max", "median", "min", "round"):
        most = 2
    return table.CHANGING_KEYWORDS.isdisjoint(kwargs) and (not is_numpys or len(args) <= most)


def _is_path(item: Any) -> bool:
    """A device, such as /dev/stdout, is no file to be written whole."""
    is_path = type(item) is str or (not holds_stand_ins(item) and isinstance(item, os.PathLike))
    return is_path and not (type(item) is str and item.startswith("/dev/"))


def _name(path: Any) -> str:
    return path if type(path) is str else str(getattr(path, "name", path))


def _print(lifter: "Lifter", args: Args, kwargs: Kwargs, frame: FrameType) -> Any:
    file, separator, end = kwargs.get("file"), kwargs.get("sep"), kwargs.get("end")
    stream = _stream_of(sys.stdout if file is None else file)
    if (
        not {"file", "sep", "end", "flush"}.issuperset(kwargs)
        or not all(each is None or type(each) is str for each in (separator, end))
        or not lifter.are_fit(filter(holds_stand_ins, args))
        or not lifter.may_lift(frame)
        or not (stream or (not kwargs.get("flush") and rows.can_queue(file, frame)))
    ):
        return WAIT
    shown = [item if holds_stand_ins(item) else str(item) for item in args]
    if stream:
        done = lifter.submit(operations.show, frame, (stream, separator, end, *shown))
    else:
        done = _write(lifter, file, operations.printed, (separator, end, *shown), {}, frame)
    return print(*shown, **kwargs) if done is WAIT else None


def _stream_of(file: Any) -> str | None:
    """Return the name of the stream by which a task reaches a file, if the script need not wait."""
    if file is sys.stdout and (file is sys.__stdout__ or "ipykernel" in sys.modules):
        return "stdout"
    return "stderr" if file is sys.stderr is sys.__stderr__ else None


def _log(lifter: "Lifter", level: int, args: Args, kwargs: Kwargs, frame: FrameType) -> Any:
    logger, *given = args
    is_plain = type(logger) in (logging.Logger, logging.RootLogger) and not logger.filters
    if kwargs or not is_plain or not given or not lifter.are_fit(given):
        return WAIT
    if not logger.isEnabledFor(level):
        return None
    if logging.getLogger(logger.name) is not logger:
        return WAIT
    place = frame.f_code.co_filename, frame.f_lineno, frame.f_code.co_name
    done = lifter.submit(operations.log, frame, (logger.name, level, place, *given))
    return WAIT if done is WAIT else None


class Method:
    """A method of a pending value, between its look-up and its call."""

    def __init__(self, lifter: "Lifter", owner: Any, name: str) -> None:
        self._lifter, self._owner, self._name = lifter, owner, name

    def call(self, /, *args: Any, **kwargs: Any) -> Any:
        result = self._lift(args, kwargs, sys._getframe(1))
        if result is WAIT:
            return callee[getattr(value_of(self._owner), self._name)](*args, **kwargs)
        return result

    def _lift(self, args: Args, kwargs: Kwargs, frame: FrameType) -> Any:
        lifter, owner, name = self._lifter, self._owner, self._name
        has_out = len(args) > 1 + (name in ("clip", "get")) and name not in ("format", "reshape")
        if has_out or not table.CHANGING_KEYWORDS.isdisjoint(kwargs):
            return WAIT
        if not lifter.are_fit((owner, *args, *kwargs.values())):
            return WAIT
        if name in table.PART_METHODS and not is_constant((*args, *kwargs.values())):
            return WAIT
        if name in table.SAVING_METHODS:
            if not args or not _is_path(args[0]):
                return WAIT
            return lifter.submit(operations.save_by_method, frame, (name, args[0], owner), kwargs)
        result = lifter.submit(operations.call_method, frame, (name, owner, *args), kwargs)
        if name not in table.PART_METHODS:
            return result
        return lifter.part_of(owner, result, frame, methodcaller(name, *args, **kwargs))
