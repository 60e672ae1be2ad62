"""Standard output in program order: the script's own, with each task's where it was called.

While tasks are unfinished, descriptor 1 points at a spool file, so whatever the script or its
compiled libraries write waits there. Each call *marks* the spool's length if that has grown. As
tasks settle, their output and the stretches of the spool between them go to the real descriptor.
When no task is unfinished, descriptor 1 is given back, and printing costs nothing extra.

If `sys.stdout` is some other object at a call (`redirect_stdout`, a notebook), what the task prints
through `sys.stdout` goes to that object, which a `_Redirect` wraps to keep the script's writes in
turn. Each change of stream waits for the tasks that print to the old one.
"""

import io
import marshal
import os
import select
import signal
import sys
import tempfile
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any

from tessel.script.files import hooks
from tessel.script.link import JobStopped, Link

_POLL_SECONDS = 0.05
_CHUNK_BYTES = 2**20
_MAX_QUEUED = 200_000


class _Redirect:
    """Stands in for a `sys.stdout` that is not descriptor 1."""

    def __init__(self, output: "Output", stream: Any) -> None:
        self._output, self._stream = output, stream

    def write(self, text: str) -> int:
        if not isinstance(text, str):
            raise TypeError(f"write() argument must be str, not {type(text).__name__}")
        self._output.write_in_turn(self._stream, text)
        return len(text)

    def writelines(self, lines: Any) -> None:
        for line in lines:
            self.write(line)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)

    def __del__(self) -> None:
        if hooks.unwatched.depth or isinstance(sys.exception(), KeyboardInterrupt):
            return
        try:
            self._output.drain()
        except JobStopped:
            pass  # The next call or sync says so.
        except KeyboardInterrupt:
            # A finalizer cannot raise, so Ctrl-C has to come again once this one has returned.
            threading.Timer(_POLL_SECONDS, os.kill, (os.getpid(), signal.SIGINT)).start()


class Output:
    """One run's standard output."""

    def __init__(self, link: Link) -> None:
        self._link = link
        self._lock = threading.RLock()
        self._base = sys.__stdout__
        self._spool = self._real = -1
        self._diverted = False
        self._marked = self._copied = 0
        # The ticket that each item precedes, and a length of the spool or text for `_stream`.
        self._queue: deque[tuple[int, int | str]] = deque()
        self._printed: deque[tuple[int, bytes]] = deque()
        self._settled = 1
        self._failed: deque[int] = deque()
        self._released: set[int] = set()
        self._stream: Any = None  # Where tasks' `sys.stdout` leads, if not to descriptor 1.
        self._error: OSError | None = None
        self._closed = False
        self._abandoned = 0  # Tasks below this ticket were left running by an interrupt.
        self._process = os.getpid()
        self._handlers: dict[str, hooks.Handler] = {
            **dict.fromkeys(hooks.SPAWNS, self._before_child),
            **dict.fromkeys(("builtins.input", "builtins.breakpoint"), lambda _: self.drain()),
        }
        hooks.listen(self._handlers)

    def before_call(self) -> None:
        """Note where in the output the task that is about to be submitted belongs."""
        if (not self._diverted or sys.stdout is not self._base) and not self._prepare():
            return
        self._flush()
        length = os.lseek(self._spool, 0, 2)
        if length != self._marked:
            self._marked = length
            self._enqueue(length)

    def progress(self, settled: int, printed: list[tuple[int, bytes]], failed: list[int]) -> None:
        """Take what newly settled tasks printed. What follows a failure waits for `release`."""
        with self._lock:
            self._printed += printed
            self._failed += failed
            self._settled = settled
            self._advance()

    def release(self, ticket: int) -> None:
        """The script has survived this task's failure."""
        with self._lock:
            self._released.add(ticket)
            self._advance()

    def release_all(self) -> None:
        """The script goes on after every failure so far."""
        with self._lock:
            self._released.update(self._failed)
            self._advance()

    def abandon(self) -> None:
        """An interrupt has left tasks running. Until they settle, nothing waits for its turn."""
        self._abandoned = self._link.next_ticket

    def catch_up(self) -> None:
        """Show all that can be shown, and give descriptor 1 back if no task is unfinished."""
        if self._diverted and self._idle():
            self._flush()
            with self._lock:
                self._give_back()
                self._advance()
                if self._copied > _CHUNK_BYTES:
                    os.ftruncate(self._spool, 0)
                    self._marked = self._copied = 0

    def drain(self) -> None:
        """Wait for every task, and show everything."""
        if self._settled < self._abandoned:
            return
        if not self._closed and self._spool >= 0 and os.getpid() == self._process:
            self._link.wait()
            self.catch_up()

    def write_in_turn(self, stream: Any, text: str) -> None:
        with self._lock:
            idle = self._closed or (self._idle() and not self._queue)
            if idle or self._settled < self._abandoned or stream is not self._stream:
                stream.write(text)
                return
        self._enqueue(text)

    def close(self) -> None:
        """Show what is due, discard what follows a failure or an unfinished task, and stop."""
        hooks.stop_listening(self._handlers)
        if self._spool >= 0:
            self._flush()
        with self._lock:
            self._advance()
            self._give_back()
            self._closed = True
        if type(sys.stdout) is _Redirect:
            sys.stdout = sys.stdout._stream

    def _idle(self) -> bool:
        return self._settled >= self._link.next_ticket and not self._held()

    def _flush(self) -> None:
        if (base := self._base) and not base.closed:
            base.flush()

    def _prepare(self) -> bool:
        """Follow `sys.stdout`. Return whether output goes through the spool."""
        if self._error:
            raise self._error
        if self._spool < 0:
            self._start()
        current: Any = sys.stdout
        stream = current._stream if type(current) is _Redirect else current
        if stream is self._base:
            stream = None
        if stream is not self._stream:
            self.drain()
            self._flush()
            with self._lock:
                self._advance()
                self._stream = stream
        if stream is None:
            self._divert()
        elif stream is current:
            sys.stdout = _Redirect(self, stream)
            if type(stream) is io.StringIO:
                stream.getvalue = partial(self._finished_text, weakref.ref(stream))  # type: ignore[method-assign]
        return stream is None

    def _finished_text(self, stream: Callable[[], Any]) -> str:
        self.drain()
        return io.StringIO.getvalue(stream())

    def _divert(self) -> None:
        self._flush()
        with self._lock:
            if not self._is_spool(1):
                os.dup2(1, self._real, inheritable=False)
                os.dup2(self._spool, 1)
            self._diverted = True

    def _start(self) -> None:
        with hooks.unwatched, tempfile.TemporaryFile("ab+", buffering=0) as file:
            self._spool = os.open(f"/proc/self/fd/{file.fileno()}", os.O_RDWR | os.O_APPEND)
        self._real = os.dup(1)
        if self._base and self._base.isatty():
            self._base.isatty = lambda: True  # type: ignore[method-assign]
        threading.Thread(target=self._poll, name="tessel-output", daemon=True).start()

    def _is_spool(self, descriptor: int) -> bool:
        return os.path.sameopenfile(descriptor, self._spool)

    def _give_back(self) -> None:
        if self._diverted and self._is_spool(1):
            os.dup2(self._real, 1)
        self._diverted = False

    def _enqueue(self, item: int | str) -> None:
        self._queue.append((self._link.next_ticket, item))
        if len(self._queue) > _MAX_QUEUED and not self._held():
            self._link.wait(self._queue[_MAX_QUEUED // 2][0] - 1)

    def _before_child(self, _: tuple[Any, ...]) -> None:
        """A child that shares standard output gets the real one, when its turn has come."""
        if sys._getframe(2).f_locals.get("c2pwrite", -1) == -1:
            self.drain()

    def _poll(self) -> None:
        """Show what the script prints after its last task has settled."""
        while not self._closed:
            time.sleep(_POLL_SECONDS)
            with self._lock:
                self._advance()

    def _held(self) -> int | None:
        """Return the first failure that the script has not survived."""
        with self._lock:
            while self._failed and self._failed[0] in self._released:
                self._released.remove(self._failed.popleft())
            return self._failed[0] if self._failed else None

    def _advance(self) -> None:
        if self._closed or self._spool < 0:
            return
        held = self._held()
        turn = held or self._settled  # Everything that precedes this task is due, and its own.
        # The length is read first: a call that is made meanwhile then has its mark in the queue.
        length = os.lseek(self._spool, 0, 2)
        idle = not held and turn >= self._link.next_ticket
        queue, printed, due = self._queue, self._printed, bytearray()
        while True:
            ticket = printed[0][0] if printed and printed[0][0] <= turn else turn
            while queue and queue[0][0] <= ticket:
                item = queue.popleft()[1]
                if isinstance(item, int):
                    self._copy(item, due)
                else:
                    self._write_text(item, due)
            if not printed or printed[0][0] > turn:
                break
            self._show(marshal.loads(printed.popleft()[1]), due)
        if idle:
            self._copy(length, due)
        self._write(due)

    def _show(self, pieces: list[bytes], due: bytearray) -> None:
        """Pieces come from the task's descriptor 1 and from its `sys.stdout` by turns."""
        for position, piece in enumerate(pieces):
            if position % 2 and self._stream is not None:
                self._write_text(piece.decode(errors="surrogateescape"), due)
            else:
                due += piece

    def _write_text(self, text: str, due: bytearray) -> None:
        self._write(due)
        try:
            self._stream.write(text)
            self._stream.flush()
        except AttributeError:
            pass  # `print` asks no more of a stream than `write`.
        except (OSError, ValueError) as error:
            self._fail(OSError(f"a task's output could not be written to sys.stdout: {error}"))

    def _copy(self, end: int, due: bytearray) -> None:
        while self._copied < end:
            data = os.pread(self._spool, min(end - self._copied, _CHUNK_BYTES), self._copied)
            self._copied = self._copied + len(data) if data else end
            due += data
            if len(due) >= _CHUNK_BYTES:
                self._write(due)

    def _write(self, due: bytearray) -> None:
        while due and not self._error:
            try:
                del due[: os.write(self._real, due)]
            except BlockingIOError:
                select.select([], [self._real], [])
            except OSError as error:
                self._fail(error)
        due.clear()

    def _fail(self, error: OSError) -> None:
        """Let the script meet a closed pipe or a full disk, at its next print or call."""
        self._error = error
        self._give_back()
