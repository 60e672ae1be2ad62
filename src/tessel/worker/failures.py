"""Describing a task's exception so that the script can raise it again."""

import subprocess
import traceback
from collections.abc import Callable
from typing import Any

from tessel.protocol.reports import Failure
from tessel.protocol.template import OUTSIDE_SIGNALS
from tessel.values import reducers
from tessel.values.errors import Unfit
from tessel.values.modules import is_tessel_file

_KILLED_STATUSES = [status for number in OUTSIDE_SIGNALS for status in (-number, 128 + number)]


def is_of_killed_program(error: BaseException | None) -> bool:
    """Whether a program got a signal that people send, as it or its shell says."""
    seen = set()
    while error is not None and id(error) not in seen:
        if isinstance(error, subprocess.CalledProcessError):
            return getattr(error, "returncode", 0) in _KILLED_STATUSES
        seen.add(id(error))
        error = error.__cause__ or error.__context__
    return False


def as_fatal(error: BaseException) -> Unfit:
    """Return what stands for an error that a line-by-line run would not have met."""
    fatal = Unfit(
        f"{traceback.format_exception_only(error)[0].strip()}\nTessel met that as it prepared the"
        " call or took its results, so no handler may take it for the task's error. If the same"
        " command meets it again, call the function without @task"
    )
    fatal.add_note("".join(traceback.format_exception(error)).rstrip())
    fatal.is_of_a_value = True
    return fatal


def describe(error: BaseException, task: str, encode: Callable[[list[object]], bytes]) -> Failure:
    frames = error.__traceback__
    while frames and is_tessel_file(frames.tb_frame.f_code.co_filename):
        frames = frames.tb_next
    summary = traceback.TracebackException(type(error), error, frames)
    text = "".join(summary.format()).rstrip() if frames else ""
    base = next(c for c in type(error).__mro__ if c.__module__ == "builtins")
    heading = f"Raised in task {task}" + (":\n" if text else ".")
    try:
        encoded = encode([error])
    except Exception:
        encoded = _encode_what_travels(error, encode)
    return Failure(encoded, type(error).__name__, base.__name__, str(summary), heading + text)


def _encode_what_travels(error: BaseException, encode: Callable[[list[object]], bytes]) -> bytes:
    """Keep the exception's class, with text in place of the parts that cannot travel."""

    def travels(value: object) -> bool:
        try:
            encode([value])
        except Exception:
            return False
        return True

    def substitute(value: Any) -> object:
        if id(value) in mended or travels(value):
            return value
        if isinstance(value, BaseException):
            mend(value)
            return value
        if type(value) in (list, tuple):
            return type(value)(map(substitute, value))
        if type(value) is dict and travels(list(value)):
            return {key: substitute(item) for key, item in value.items()}
        return repr(value)

    def mend(each: BaseException) -> None:
        mended.add(id(each))
        members = each.exceptions if isinstance(each, BaseExceptionGroup) else ()
        for inner in each.__cause__, *members:
            substitute(inner)
        if not travels(each.__cause__):
            object.__setattr__(each, "__cause__", None)
        object.__setattr__(each, "args", tuple(map(substitute, each.args)))
        names = reducers.attributes(each)
        reducers.set_attributes(each, {name: substitute(value) for name, value in names.items()})

    mended: set[int] = set()
    try:
        mend(error)
        return encode([error])
    except Exception:
        return b""
