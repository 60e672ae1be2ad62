"""The tasks behind lifted operations. Workers import this module."""

import csv
import functools
import io
import logging
import pkgutil
import sys
from collections.abc import Callable
from typing import Any

from tessel.script.modes import ReadWrite, ReadWriteFile, WriteFile

#: Plain text, or a value with its conversion (`str`, `repr` or none) and its format.
Piece = str | tuple[Any, str, str]
#: A function's name, its argument, and what it must return for an operation to be done.
Condition = tuple[str, Any, bool]

_find: Callable[[str], Any] = functools.cache(pkgutil.resolve_name)


def compute(function: str, /, *args: Any, **kwargs: Any) -> Any:
    return _find(function)(*args, **kwargs)


def call_method(name: str, owner: Any, /, *args: Any, **kwargs: Any) -> Any:
    return getattr(owner, name)(*args, **kwargs)


def update(function: str, target: ReadWrite[Any], /, *args: Any) -> None:
    _find(function)(target, *args)


def update_and_return(function: str, target: ReadWrite[Any], operand: Any, /) -> Any:
    """`+=` and its like, on a value that may turn out to be immutable."""
    return _find(function)(target, operand)


def unpack(count: int, items: Any, /) -> Any:
    return _unpacker(count)(items)


@functools.cache
def _unpacker(count: int) -> Any:
    """Each Python has its own words for too many and too few."""
    names, space = ", ".join(f"x{at}" for at in range(count)), dict[str, Any]()
    exec(compile(f"def take(items):\n {names} = items\n return {names}", __file__, "exec"), space)
    return space["take"]


def join(*pieces: Piece) -> str:
    return "".join(piece if isinstance(piece, str) else _format(*piece) for piece in pieces)


def _format(value: Any, conversion: str, spec: str) -> str:
    return format({"r": repr, "s": str}[conversion](value) if conversion else value, spec)


def show(stream: str, separator: str | None, end: str | None, /, *values: Any) -> None:
    print(*values, sep=separator, end=end, file=getattr(sys, stream))


def printed(separator: str | None, end: str | None, /, *values: Any) -> str:
    print(*values, sep=separator, end=end, file=(text := io.StringIO(newline="")))
    return text.getvalue()


def csv_row(options: dict[str, Any], row: Any, /) -> str:
    maker: Any = csv.DictWriter if "fieldnames" in options else csv.writer
    maker(text := io.StringIO(newline=""), **options).writerow(row)
    return text.getvalue()


def written(text: Any, /) -> str:
    if not isinstance(text, str):
        raise TypeError(f"write() argument must be str, not {type(text).__name__}")
    return text


def encode(text: str, encoding: str, errors: str, newline: str) -> bytes:
    return text.replace("\n", newline).encode(encoding, errors)


def append(path: ReadWriteFile, encoding: tuple[str, str, str], text: Any, after: bytes, /) -> None:
    with open(path, "ab") as file:
        file.write(encode(text, *encoding) + after)


def log(name: str, level: int, place: tuple[str, int, str], message: Any, /, *args: Any) -> None:
    logger, (file, line, function) = logging.getLogger(name), place
    logger.handle(logger.makeRecord(name, level, file, line, message, args, None, function))


def save(function: str, path: WriteFile, /, *args: Any, **kwargs: Any) -> Any:
    return _find(function)(path, *args, **kwargs)


def save_by_method(name: str, path: WriteFile, owner: Any, /, **kwargs: Any) -> Any:
    return getattr(owner, name)(path, **kwargs)


def check(test: Any, expected: bool, message: tuple[Piece, ...] | None, /) -> None:
    if bool(test) is not expected:
        raise AssertionError() if message is None else AssertionError(join(*message))


def on_paths(
    operands: list[ReadWriteFile], condition: Condition | None, name: str, /, *args: Any, **kw: Any
) -> Any:
    """Each operand has a mode of its own. The function finds them under the script's spellings."""
    return _find(name)(*args, **kw) if holds(condition) else None


def holds(condition: Condition | None) -> bool:
    return condition is None or _find(condition[0])(condition[1]) is condition[2]


def put(path: str, mode: str, content: bytes) -> None:
    with open(path, mode) as file:
        file.write(content)
