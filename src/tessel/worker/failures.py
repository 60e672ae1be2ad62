"""Describing a task's exception so that the script can raise it again."""

import traceback
from collections.abc import Callable

from tessel.values import reducers
from tessel.values.modules import is_tessel_file
from tessel.values.report import Failure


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

    def substitute(value: object) -> object:
        try:
            encode([value])
        except Exception:
            return repr(value)
        return value

    try:
        error.__cause__ = None
        error.args = tuple(map(substitute, error.args))
        names = reducers.attributes(error)
        reducers.set_attributes(error, {name: substitute(value) for name, value in names.items()})
        return encode([error])
    except Exception:
        return b""
