"""What a task prints.

Text written through `sys.stdout` is collected in a list. Descriptor 1, which compiled code and
child processes write to, is a file in memory whose length is noted at each such write, so the two
can be merged in order. They are kept apart because `contextlib.redirect_stdout` in the script must
catch the first kind only. Events, such as log records, take their turn among the first kind.

For `tessel follow`, that kind is copied to a file in memory too, and the worker's folder has a link
to each of the two files.
"""

import contextlib
import ctypes
import fcntl
import io
import marshal
import os
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any, cast

from tessel.values import hooks
from tessel.wire.peeks import CALL_END, DIRECT, PRINTED

# Python's own `os.memfd_create` and its constants are missing from conda's builds.
_libc = ctypes.PyDLL(None)
_CLOSE_ON_EXEC, _ALLOW_SEALING, _ADD_SEALS, _SEAL_SHRINK = 1, 2, 1033, 2
_MAX_COPIED_BYTES = 2**20  # Between calls.


def _memory_file() -> int:
    file: int = _libc.memfd_create(b"stdout", _CLOSE_ON_EXEC | _ALLOW_SEALING)
    if file < 0:
        raise OSError("no file could be made for the output of tasks")
    return file


class _Sink(io.RawIOBase):
    """The bottom of the worker's `sys.stdout`."""

    name, mode = "<stdout>", "wb"

    def __init__(self, write: Callable[[Any], int]) -> None:
        self.write = write  # type: ignore[method-assign]

    def writable(self) -> bool:
        return True

    def fileno(self) -> int:
        return 1


class Capture:
    """Takes over standard output, for the life of a worker."""

    def __init__(self, folder: Path) -> None:
        self._copy = _memory_file()
        for name, descriptor in (PRINTED, self._copy), (DIRECT, 1):
            os.symlink(f"/proc/{os.getpid()}/fd/{descriptor}", folder / name)
        self._copied = 0  # Bytes.
        self._writes: list[tuple[int, Any]] = []  # With the file's length at the time.
        self._file = self._new_file()
        self._flush_c = _libc.fflush
        self._stream = self._new_stream()
        # Workers share a pipe, so each line must be one write, even with PYTHONUNBUFFERED.
        with contextlib.suppress(ValueError):  # An import has detached it.
            cast(Any, sys.__stderr__).reconfigure(line_buffering=True, write_through=False)
        self._forked = False
        os.register_at_fork(after_in_child=lambda: setattr(self, "_forked", True))
        hooks.tell, hooks.has_just_told = self._tell, self._has_just_told

    def take(self) -> bytes:
        """Return what was printed since the last time, for `script.printing.output`."""
        if sys.stdout is not self._stream or self._stream.closed:
            self._mend()
        self._flush_c(None)
        try:  # noqa: SIM105
            sys.stderr.flush()  # A line with no end. `suppress` would cost more than this does.
        except Exception:
            pass
        length = os.lseek(self._file, 0, os.SEEK_END)
        if not length and not self._writes:
            return b""
        return marshal.dumps(self._merge(length), 2)

    def _merge(self, length: int) -> list[Any]:
        """Return pieces that come from the descriptor and from `sys.stdout` by turns."""
        direct = b""
        if length:
            with open(self._file, "rb") as file:
                file.seek(0)
                direct = file.read()
            self._file = self._new_file()
        pieces, start = [], 0
        for position, text in self._writes:
            pieces += [direct[start:position], text if type(text) is tuple else bytes(text)]
            start = position
        self._writes.clear()
        os.write(self._copy, CALL_END)
        if (copied := self._copied + len(CALL_END)) > _MAX_COPIED_BYTES:
            os.dup2(fresh := _memory_file(), self._copy, inheritable=False)
            os.close(fresh)
        self._copied = 0 if copied > _MAX_COPIED_BYTES else copied
        return [*pieces, direct[start:]]

    def _tell(self, *event: Any) -> None:
        self._writes.append((os.lseek(self._file, 0, os.SEEK_END), event))

    def _has_just_told(self, ending: list[Any]) -> bool:
        position, event = self._writes[-1] if self._writes else (0, None)
        is_last = type(event) is tuple and event[-1] is ending
        return is_last and position == os.lseek(self._file, 0, os.SEEK_END)

    def _write(self, data: Any) -> int:
        if self._forked:  # A child of the task has no other way back.
            return os.write(1, data)
        writes, position = self._writes, os.lseek(self._file, 0, os.SEEK_END)
        if not writes or writes[-1][0] != position or type(writes[-1][1]) is tuple:
            writes.append((position, bytearray()))
        text = writes[-1][1]
        before = len(text)
        text.extend(memoryview(data))
        self._copied += os.write(self._copy, data)
        return len(text) - before

    def _new_file(self) -> int:
        file = _memory_file()
        fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND)
        # Opening /dev/stdout for writing would otherwise wipe what was printed before.
        fcntl.fcntl(file, _ADD_SEALS, _SEAL_SHRINK)
        os.dup2(file, 1)
        return file

    def _new_stream(self) -> io.TextIOWrapper:
        stream = io.TextIOWrapper(
            _Sink(self._write), "utf-8", "surrogateescape", write_through=True
        )
        sys.stdout = sys.__stdout__ = stream  # type: ignore[misc]
        return stream

    def _mend(self) -> None:
        """Undo a task's closing or replacing of `sys.stdout`."""
        if sys.stdout is not None and not getattr(sys.stdout, "closed", False):
            sys.stdout.flush()
        self._stream = self._new_stream()
