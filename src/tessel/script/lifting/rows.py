"""Pending text that the script writes to an open file.

Such a file gets a queue under its buffers, and all later writes join that, whoever makes them. When
it is closed, tasks append the rest, unless it was opened to append. Any other use of it, such as a
flush, waits for the queue.

Only a file that a `with` statement will close is queued. The queue keeps it alive, and one that is
merely dropped must be closed as it goes.
"""

import ast
import codecs
import functools
import io
import os
import stat
import sys
from types import FrameType
from typing import TYPE_CHECKING, Any

from tessel.script.files import hooks
from tessel.script.forwarding import WAIT
from tessel.script.future import value_of
from tessel.script.gating import sources
from tessel.script.lifting import operations

if TYPE_CHECKING:
    from tessel.script.lifting.lifter import Lifter

_STATELESS = {"utf-8", "ascii", "iso8859-1", "cp1252"}
_WAITING = ("fileno", "read", "readall", "readinto", "seek", "tell", "truncate")
#: Each append is a task on the whole file, so the script fetches any more rows than this itself.
_MAX_APPENDS = 8
_MAX_ROWS, _MAX_BYTES = 200_000, 2**26


def can_queue(file: Any, frame: FrameType) -> bool:
    if type(file) is not io.TextIOWrapper or file.closed:
        return False
    if "close" in vars(file):
        return type(getattr(file.close, "__self__", None)) is _Queue
    return (
        type(file.buffer) is io.BufferedWriter
        and type(file.buffer.raw) is io.FileIO
        and not (file.line_buffering or file.write_through)
        and codecs.lookup(file.encoding).name in _STATELESS
        and stat.S_ISREG(os.fstat(file.fileno()).st_mode)
        and _is_in_with(file, frame)
    )


def write(lifter: "Lifter", file: Any, text: Any) -> None:
    """Write a future for text to a file that `can_queue`."""
    queue = file.close.__self__ if "close" in vars(file) else _Queue(lifter, file)
    queue.add(text)


def _is_in_with(file: Any, inner: FrameType) -> bool:
    frame: FrameType | None = inner
    while frame is not None and sources.is_users(source := frame.f_code.co_filename):
        names = [n for first, last, n in _with_names(source) if first <= frame.f_lineno <= last]
        if names:
            variables = frame.f_locals
            is_named = any(variables.get(name) is file for name in names)
            # Before 3.13 a function's variables are a copy that its frame keeps, alive.
            if type(variables) is dict and frame.f_code.co_flags & 1:
                variables.clear()
            if is_named:
                return True
        frame = frame.f_back
    return False


@functools.lru_cache(maxsize=64)
def _with_names(source: str) -> list[tuple[int, int, str]]:
    return [
        (node.lineno, node.end_lineno or 0, item.optional_vars.id)
        for node in ast.walk(sources.tree_of(source))
        if isinstance(node, ast.With)
        for item in node.items
        if isinstance(item.optional_vars, ast.Name)
    ]


class _Queue:
    """Each layer of a file calls the next by name, so an attribute takes a method's place."""

    def __init__(self, lifter: "Lifter", file: Any) -> None:
        file.flush()
        self._lifter, self._file, self._raw = lifter, file, file.buffer.raw
        self._rows: list[tuple[Any, bytearray]] = []  # Each future, and the bytes after it.
        self._size = 0
        file.close, file.flush = self.close, functools.partial(self._wait_then, file, "flush")
        self._raw.write = self._take
        for name in _WAITING:
            setattr(self._raw, name, functools.partial(self._wait_then, self._raw, name))
        self._rows.append((None, probe := bytearray()))
        file.write("\n")
        self._flush()
        self._encoding = file.encoding, file.errors, probe.decode()
        self._rows.clear()
        hooks.queued_files.add(file)

    def add(self, text: Any) -> None:
        self._flush()
        self._rows.append((text, bytearray()))
        if len(self._rows) > _MAX_ROWS or self._size > _MAX_BYTES:
            self._write_out(len(self._rows) // 2)

    def close(self) -> None:
        self._flush()
        self._detach()
        try:
            if not isinstance(sys.exception(), KeyboardInterrupt):
                self._hand_over(sys._getframe(1))
        finally:
            self._file.close()

    def _hand_over(self, frame: FrameType) -> None:
        path = self._file.name
        with hooks.unwatched:
            is_there = type(path) is str and os.path.isfile(path)
            is_there = is_there and os.path.samestat(os.stat(path), os.fstat(self._raw.fileno()))
        # A task replaces the whole file, which would lose what other programs append meanwhile.
        is_ours = is_there and "a" not in self._raw.mode
        if not is_ours or len(self._rows) > _MAX_APPENDS or not self._lifter.may_lift(frame):
            self._write_out(len(self._rows))
            return
        self._file.close()
        for text, after in self._rows:
            args = path, self._encoding, text, bytes(after)
            if self._lifter.submit(operations.append, frame, args) is WAIT:
                operations.append(path, self._encoding, value_of(text), bytes(after))

    def _take(self, data: Any) -> int:
        self._rows[-1][1].extend(data)
        self._size += len(data)
        return len(data)

    def _flush(self) -> None:
        io.TextIOWrapper.flush(self._file)

    def _wait_then(self, owner: Any, name: str, *args: Any) -> Any:
        if owner is self._file:  # The raw file is asked from inside its buffer, which is locked.
            self._flush()
        self._detach()
        self._write_out(len(self._rows))
        return getattr(owner, name)(*args)

    def _detach(self) -> None:
        hooks.queued_files.discard(self._file)
        del self._file.close, self._file.flush
        for name in "write", *_WAITING:
            delattr(self._raw, name)

    def _write_out(self, count: int) -> None:
        rows, self._rows = self._rows[:count], self._rows[count:]
        self._size = sum(len(after) for _, after in self._rows)
        descriptor = io.FileIO.fileno(self._raw)
        with hooks.unwatched:
            sink = open(descriptor, "wb", closefd=False)  # noqa: SIM115
        with sink:
            for text, after in rows:
                sink.write(operations.encode(value_of(text), *self._encoding) + after)
