"""The script's line to its master, which is a child process.

Calls are batched. A batch leaves when it is large, when the script waits for anything, or, through
a background thread, soon after the script goes on to other work. A second thread takes the master's
messages. Nothing here knows what a value means: see `tessel.wire.work` for versions and tickets.
"""

import itertools
import shutil
import socket
import subprocess
import sys
import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import cast

from tessel.script._batch import Batch
from tessel.script.lookahead import Lookahead
from tessel.store.parts import Buffer, make_part, read_private
from tessel.wire import script as wire
from tessel.wire.framing import Channel, Message
from tessel.wire.insight import Observe, Snapshot
from tessel.wire.script import INPUT_BYTES, Region, Report, Summary
from tessel.wire.work import Define, Kind, Setup

DEFAULT_WINDOW_BYTES = 768 * 10**6
MAX_ARGUMENT_BYTES = 64 * 2**20
_BATCH_BYTES = 128 * 1024
_SOCKET_BYTES = 2 * 2**20
_LINGER_SECONDS = 0.0005
_BURST_CALLS, _BURST_SECONDS = 8, 0.005
_IDLE_FLUSH_SECONDS = 0.1
_FIXED_COST = wire.window_cost(0, 0, 0)
_OUTPUT_COST = wire.window_cost(0, 0, 1) - _FIXED_COST

Value = bytes | memoryview | Report


class JobStopped(BaseException):
    """The job cannot go on. A script's `except Exception` must not take this for a task's error."""


def _print_notice(text: str) -> None:
    print(f"tessel: {text}", file=sys.stderr, flush=True)


def _open(value: bytes | Region | Report | int, reports: dict[int, Report]) -> Value:
    if isinstance(value, Region):
        return read_private(value.path, value.start, value.size)
    return reports[value] if isinstance(value, int) else value


class Link(Batch):
    """One run of one job. `submit`, `define`, `site` and `put` are for one thread at a time."""

    def __init__(
        self,
        cluster: Path,
        job: str,
        setup: Setup,
        on_progress: Callable[[int, list[Report]], None],
        before_blocking: Callable[[], None],
        *,
        fresh: bool = False,
        window: int = DEFAULT_WINDOW_BYTES,
    ) -> None:
        """Start the master, without waiting for it.

        `on_progress(settled, reports)` is called on a background thread, with the fields of
        `Progress`. `before_blocking()` is called when the window is full, and may drop versions.
        """
        super().__init__(_FIXED_COST, INPUT_BYTES, _OUTPUT_COST, MAX_ARGUMENT_BYTES)
        self.settled = 1  #: Every task with a lower ticket has been through `on_progress`.
        self._on_progress, self._before_blocking = on_progress, before_blocking
        #: Both are called on a background thread.
        self.on_snapshot: Callable[[Snapshot], None] = lambda snapshot: None
        self.on_notice: Callable[[str], None] = _print_notice
        #: Called on the thread that is about to wait, with whether that is for the window.
        self.on_wait: Callable[[bool], None] = lambda for_window: None
        self.on_resume: Callable[[], None] = lambda: None
        #: Called on any thread, with the versions that a batch drops.
        self.on_dropped: list[Callable[[list[int]], None]] = []
        self._dropped: deque[int] = deque()
        #: The script can no longer name this version or blob. Once each, never for a ticket, and
        #: only after the last `submit` that reads it. Safe in `__del__` and on any thread.
        self.drop: Callable[[int], None] = self._dropped.append
        self._sent: Counter[type] = Counter()
        self._requests = itertools.count()
        self._window, self._released = window, 0
        self._ready: wire.Ready | None = None
        self._summary: Summary | None = None
        self._stopped: str | None = None
        self._values: dict[int, list[bytes | Region | Report | int]] = {}
        self._lookahead = Lookahead()
        self._pieces: dict[int, list[bytes]] = {}
        self._answered: set[int] = set()
        self._changed = threading.Condition()
        self._sending = threading.RLock()
        self._unsent = threading.Event()
        self._on_first_call = self._unsent.set

        ours, theirs = socket.socketpair()
        # As much as the system allows, so that calls go on while the master forms large units.
        ours.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SOCKET_BYTES)
        with theirs:
            self._master = subprocess.Popen(
                [sys.executable, "-P", "-m", "tessel.master", str(theirs.fileno())],
                pass_fds=[theirs.fileno()],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                process_group=0,  # Ctrl-C is for the script, which then ends the master.
            )
        self._channel = Channel(ours, wire.ToScript)
        self._send(wire.Start(str(cluster), job, fresh, window, setup))
        for target in self._receive, self._flush_when_idle:
            threading.Thread(target=target, name="tessel", daemon=True).start()

    def ready(self) -> wire.Ready:
        """Wait until this run has taken the job over."""
        self._wait(lambda: self._ready is not None)
        assert self._ready is not None
        return self._ready

    def define(self, kind: Kind) -> int:
        """Introduce a task function, and return its number."""
        return self._send(Define(self._sent[Define], kind))

    def site(self, file: str, line: int) -> int:
        """Introduce a line that calls tasks, and return its number."""
        return self._send(wire.Site(file, line))

    def put(self, buffers: Sequence[Buffer]) -> int:
        """Snapshot the joined buffers as a blob, and return its number, to be dropped in time."""
        part = make_part(buffers, self.ready().spool)
        self._flush_at = 0  # Blobs count against the window too, so look at it again.
        return -1 - self._send(wire.Put(part))

    def fetch(self, versions: list[int], *, partial: bool = False) -> list[Value]:
        """Wait until the versions are done and return their bytes.

        A version that a failure prevents gives the Report of the earliest such failure instead.
        With `partial`, outputs of the very task that raised give what it left in them. Until the
        first `submit`, a version that an earlier run of the job fetched can be fetched again.
        """
        ahead: list[int] = []
        if len(versions) == 1:
            if (value := self._lookahead.take(versions[0])) is not None:
                return [value]
            ahead = self._lookahead.guess(versions[0], self.next_ticket)
        request = next(self._requests)
        values = self._values[request] = [b""] * len(versions)
        plain = False
        try:
            self._ask(wire.Fetch(request, versions, partial, ahead), request)
            if ahead:
                self._lookahead.keep(dict(zip(ahead, cast(list[bytes], values[1:]), strict=False)))
                del values[1:]
            if plain := set(map(type, values)) <= {bytes}:
                return cast(list[Value], values)
            reports = {value.ticket: value for value in values if isinstance(value, Report)}
            return [_open(value, reports) for value in values]
        finally:
            del self._values[request]
            if not plain:
                self._send(wire.Release(request))

    def wait(self, ticket: int | None = None) -> None:
        """Wait until every task up to `ticket`, or every task so far, has settled."""
        last = self.next_ticket - 1 if ticket is None else ticket
        self.flush()
        self._wait(lambda: self.settled > last)

    def note(self, key: str, value: bytes) -> None:
        """Record a few bytes durably. The job's later runs find them in `ready().notes`."""
        request = next(self._requests)
        self._ask(wire.Note(request, key, value), request)

    def observe(self, message: Observe) -> None:
        """Tell the master's observer something."""
        self._send(message)

    def fence(self) -> None:
        """Raise JobStopped if a later run had taken the job over when this was called."""
        request = next(self._requests)
        self._ask(wire.Fence(request), request)

    def close(self, *, finished: bool) -> Summary | None:
        """End the run and its master. A job that is not `finished` can be resumed.

        Raises JobStopped only if the job could not be marked as finished.
        """
        request = next(self._requests)
        try:
            self._ask(wire.End(request, finished), request)
        except JobStopped:
            if finished:
                raise
        finally:
            self._channel.socket.shutdown(socket.SHUT_RDWR)
            if self._master.wait() and self._ready:
                shutil.rmtree(self._ready.spool, ignore_errors=True)
        return self._summary

    def flush(self) -> None:
        """Send the calls and drops that are waiting for a batch."""
        self._send(None, after_batch=True)

    def _make_room(self) -> None:
        self.flush()
        if self._taken - self._released >= self._window:
            self._before_blocking()
            self.flush()
        self._wait(lambda: self._taken - self._released < self._window, for_window=True)
        self._flush_at = min(self._taken + _BATCH_BYTES, self._released + self._window)

    def _ask(self, message: Message, request: int) -> None:
        self._send(message, after_batch=True)
        self._wait(lambda: request in self._answered)
        self._answered.remove(request)

    def _wait(self, condition: Callable[[], bool], *, for_window: bool = False) -> None:
        if condition():
            return
        self.on_wait(for_window)
        try:
            with self._changed:
                self._changed.wait_for(lambda: self._stopped is not None or condition())
        finally:
            self.on_resume()
        if not condition():
            raise JobStopped(self._stopped)

    def _send(self, message: Message | None, *, after_batch: bool = False) -> int:
        """Return how many messages of this type went before, which is how both ends number them."""
        with self._sending:
            before = self._sent[type(message)]
            try:
                self._sent[type(message)] = before + 1
                messages = self._take_batch() if after_batch else []
                self._channel.send(*messages, *filter(None, [message]))
            except ConnectionError:
                pass  # The master has gone. The next wait says why.
            except BaseException as error:
                # Calls or half a frame may be lost, and the two ends would number the rest apart.
                self._stopped = f"{error!r} cut a message short; run the same command to resume"
                self._channel.socket.shutdown(socket.SHUT_RDWR)
                raise
        return before

    def _take_batch(self) -> list[Message]:
        # Drops are taken first, so that none can overtake a call that reads its version.
        dropped = list(itertools.starmap(self._dropped.popleft, [()] * len(self._dropped)))
        for listener in self.on_dropped if dropped else ():
            listener(dropped)
        calls = self._calls[:]
        del self._calls[: len(calls)]
        return [wire.Submit(calls, dropped)] if calls or dropped else []

    def _flush_when_idle(self) -> None:
        while self._stopped is None:
            self._unsent.wait(0 if self._calls else _IDLE_FLUSH_SECONDS)
            submitted = self.submitted
            time.sleep(_LINGER_SECONDS)
            if self.submitted > submitted + _BURST_CALLS:
                time.sleep(_BURST_SECONDS)  # Each batch costs both processes, so let this one grow.
            self._unsent.clear()
            self.flush()

    def _receive(self) -> None:
        try:
            for message in self._channel:
                self._take(message)
                with self._changed:
                    self._changed.notify_all()
        finally:
            with self._changed:
                self._stopped = self._stopped or (
                    "the master process has ended; run the same command to resume"
                )
                self._changed.notify_all()

    def _take(self, message: wire.ToScript) -> None:
        match message:
            case wire.Progress(settled, reports, released):
                self._join_pieces(reports)
                self._on_progress(settled, reports)
                self.settled, self._released = settled, released
            case wire.Values(request, first, values):
                self._join_pieces(values)
                self._values.get(request, [])[first : first + len(values)] = values
            case wire.Piece(ticket, data):
                self._pieces.setdefault(ticket, []).append(data)
            case wire.Answer(request):
                self._answered.add(request)
            case Snapshot():
                self.on_snapshot(message)
            case wire.Ready():
                self._ready = message
            case wire.Notice(text):
                self.on_notice(text)
            case wire.Stopped(reason):
                self._stopped = reason
            case Summary():
                self._summary = message

    def _join_pieces(self, values: Sequence[object]) -> None:
        for value in values if self._pieces else ():
            if isinstance(value, Report) and value.ticket in self._pieces:
                value.data = b"".join([*self._pieces.pop(value.ticket), value.data])
