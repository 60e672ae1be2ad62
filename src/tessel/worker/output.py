"""What a task prints.

Text written through `sys.stdout` is collected in a list. Descriptor 1, which compiled code and
child processes write to, is a file in memory whose length is noted at each such write, so the two
can be merged in order. They are kept apart because `contextlib.redirect_stdout` in the script must
catch the first kind only. Events, such as log records, take their turn among the first kind.

A process that outlives its task, as a kept pool's do, still has that file. Each holder of the file
shares a lock on it, and it is replaced only when there is no other.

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
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, cast

from tessel.ambient import redirection
from tessel.protocol.peeks import CALL_END, DIRECT, PRINTED
from tessel.system.memory_files import memory_file
from tessel.values import hooks, report

_libc = ctypes.PyDLL(None)
_C_STDOUT = ctypes.c_void_p.in_dll(_libc, "stdout")
_ADD_SEALS, _SEAL_SHRINK = 1033, 2
_MAX_COPIED_BYTES = 2**20  # Between calls.
#: The events of a forked process or a helper that outlive it, line by line.
_LASTING = ("log",)
_OF_FILLS = "filling", "filled", "cleared", "recursing", "made", "owning"


def _memory_file() -> int:
    file = memory_file(b"stdout")
    fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND)
    return file


def _cut(piece: Any) -> Iterator[Any]:
    """Yield a piece in parts that `marshal` takes, with empty ones of the other kind between."""
    start = 0
    while len(piece) - start > report.MOST_MARSHALLED_BYTES and type(piece) is bytes:
        end = start + report.MOST_MARSHALLED_BYTES
        # Not within a character of UTF-8.
        end = next((at for at in range(end, end - 4, -1) if piece[at] >> 6 != 2), end)
        yield from (piece[start:end], b"")
        start = end
    yield piece[start:]


def encode(pieces: list[Any]) -> bytes:
    return marshal.dumps([part for piece in pieces for part in _cut(piece)], 2)


class _Sink(io.RawIOBase):
    """The bottom of the worker's `sys.stdout`."""

    name, mode = "<stdout>", "wb"

    def __init__(self, write: Callable[[Any], int]) -> None:
        self.write = write  # type: ignore[method-assign]

    def writable(self) -> bool:
        return True

    def fileno(self) -> int:
        return 1


def _stream_to(write: Callable[[Any], int]) -> io.TextIOWrapper:
    return io.TextIOWrapper(_Sink(write), "utf-8", "surrogateescape", write_through=True)


class Capture:
    """Takes over standard output, for the life of a worker."""

    def __init__(self, folder: Path) -> None:
        self._copy = _memory_file()
        for name, descriptor in (PRINTED, self._copy), (DIRECT, 1):
            os.symlink(f"/proc/{os.getpid()}/fd/{descriptor}", folder / name)
        self._copied = 0  # Bytes.
        self._writes: list[tuple[int, Any]] = []  # With the file's length at the time.
        self._file = self._taken = 0  # The file behind descriptor 1, and how much of it is sent.
        self._new_file()
        self._flush_c = _libc.fflush
        self._original = _stream_to(self._write_original)
        hooks.set_streams = self._set_streams
        self._set_streams()
        # Workers share a pipe, so each line must be one write, even with PYTHONUNBUFFERED.
        with contextlib.suppress(ValueError):  # An import has detached it.
            cast(Any, sys.__stderr__).reconfigure(line_buffering=True, write_through=False)
        self._forked = False
        self._told, self._heard = -1, 0  # A file of forked processes' events, and how much is read.
        self._hearing = threading.RLock()
        os.register_at_fork(
            before=self._before_fork, after_in_child=lambda: setattr(self, "_forked", True)
        )
        hooks.tell, hooks.has_just_told = self._tell, self._has_just_told
        hooks.withdraw = self._withdraw

    @property
    def is_in_place(self) -> bool:
        """Whether the task has left its standard output as it was."""
        is_own = sys.stdout is self._stream and not self._stream.closed
        return is_own and os.path.samestat(os.fstat(1), self._status)

    def repeat(self, pieces: list[Any]) -> None:
        """Print and tell what another worker's `take` has returned."""
        for position, piece in enumerate(pieces):
            if type(piece) is tuple:
                self._tell(*piece)
            while type(piece) is bytes and piece:
                piece = piece[self._write(piece) if position % 2 else os.write(1, piece) :]

    def take(self) -> bytes:
        """Return what was printed since the last time, for `script.printing.output`."""
        if sys.stdout is not self._stream or self._stream.closed:
            self._mend()
        self._flush_c(None)
        try:  # noqa: SIM105
            sys.stderr.flush()  # A line with no end. `suppress` would cost more than this does.
        except Exception:
            pass
        os.dup2(self._file, 1)  # The task may have pointed it elsewhere.
        length = self._position()
        if length == self._taken and not self._writes:
            return b""
        return encode(self._merge(length))

    def so_far(self) -> list[Any]:
        """Return the pieces of what the running call has printed, and keep them."""
        self._flush_c(_C_STDOUT)
        return self._pieces(self._position())

    def take_lasting(self) -> bytes:
        """The same with no call to answer for it, so of the events only those that last."""
        if not (printed := self.take()):
            return b""
        pieces = marshal.loads(printed)
        return marshal.dumps(
            [b"" if type(p) is tuple and p[0] not in _LASTING else p for p in pieces], 2
        )

    def _merge(self, length: int) -> list[Any]:
        pieces = self._pieces(length)
        if length > self._taken:
            self._move_on(length)
        self._writes.clear()
        os.write(self._copy, CALL_END)
        if (copied := self._copied + len(CALL_END)) > _MAX_COPIED_BYTES:
            os.dup2(fresh := _memory_file(), self._copy, inheritable=False)
            os.close(fresh)
        self._copied = 0 if copied > _MAX_COPIED_BYTES else copied
        return pieces

    def _pieces(self, length: int) -> list[Any]:
        """Return pieces that come from the descriptor and from `sys.stdout` by turns."""
        direct, taken = b"", self._taken
        while more := os.pread(self._file, length - taken - len(direct), taken + len(direct)):
            direct += more
        pieces, start = [], 0
        for place, text in self._writes[:]:
            position = max(start, place - taken)
            pieces += [direct[start:position], text if type(text) is tuple else bytes(text)]
            start = position
        return [*pieces, direct[start:]]

    def _tell(self, *event: Any) -> None:
        self._flush_c(_C_STDOUT)
        if not self._forked:
            self._writes.append((self._position(), event))
        elif event[0] in _LASTING:
            os.write(self._told, marshal.dumps((self._position(), event)))

    def _withdraw(self, *event: Any) -> bool:
        self._flush_c(_C_STDOUT)
        writes, length = self._writes, self._position()
        for at in range(len(writes) - 1, -1, -1):
            position, told = writes[at]
            if position != length or type(told) is not tuple or told[0] not in _OF_FILLS:
                break
            if told == event:
                del writes[at]
                return True
        return False

    def _before_fork(self) -> None:
        if self._told < 0:
            self._told = _memory_file()

    def _position(self) -> int:
        """Return the file's length, once the events of forked processes have their places."""
        if self._told >= 0 and not self._forked:
            with self._hearing:
                start, size = self._heard, os.fstat(self._told).st_size
                events = io.BytesIO(os.pread(self._told, size - start, start))
                with contextlib.suppress(EOFError):
                    while True:
                        self._writes.append(marshal.load(events))
                        self._heard = start + events.tell()
        return os.lseek(self._file, 0, os.SEEK_END)

    def _has_just_told(self, ending: list[Any]) -> bool:
        length = self._position()
        position, event = self._writes[-1] if self._writes else (0, None)
        is_last = type(event) is tuple and event[-1] is ending
        return is_last and position == length and not self._forked

    def _write(self, data: Any) -> int:
        # A child of the task has no other way back, and the task may have redirected it.
        if self._forked or not os.path.samestat(os.fstat(1), self._status):
            return os.write(1, data)
        writes, position = self._writes, self._position()
        if not writes or writes[-1][0] != position or type(writes[-1][1]) is tuple:
            writes.append((position, bytearray()))
        text = writes[-1][1]
        before = len(text)
        text.extend(memoryview(data))
        self._copied += os.write(self._copy, data)
        return len(text) - before

    def _move_on(self, length: int) -> None:
        """Start a new file, unless another process may yet write to this one."""
        again = os.open(f"/proc/self/fd/{self._file}", os.O_RDWR | os.O_APPEND)
        os.dup2(again, 1)
        os.close(self._file)
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(again, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if os.lseek(again, 0, os.SEEK_END) == length:
                self._new_file()
                os.close(again)
                return
        fcntl.flock(again, fcntl.LOCK_SH)
        self._file, self._taken = again, length

    def _new_file(self) -> None:
        file = _memory_file()
        fcntl.flock(file, fcntl.LOCK_SH)
        # Opening /dev/stdout for writing would otherwise wipe what was printed before.
        fcntl.fcntl(file, _ADD_SEALS, _SEAL_SHRINK)
        os.dup2(file, 1)
        self._file, self._taken, self._status = file, 0, os.fstat(file)

    def _write_original(self, data: Any) -> int:
        return os.write(1, data) if redirection.is_on else self._write(data)

    def _set_streams(self) -> None:
        self._stream = _stream_to(self._write) if redirection.is_on else self._original
        sys.stdout, sys.__stdout__ = self._stream, self._original  # type: ignore[misc]

    def _mend(self) -> None:
        """Undo a task's closing or replacing of `sys.stdout`."""
        if sys.stdout is not None and not getattr(sys.stdout, "closed", False):
            sys.stdout.flush()
        sys.stdout = self._original  # The task's wrapper may close this as it goes.
        if self._original.buffer is None or self._original.closed:
            self._original = _stream_to(self._write_original)
        self._set_streams()
