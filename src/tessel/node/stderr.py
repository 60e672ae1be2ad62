"""Passing what a job's workers write to standard error on to its master, at the master's pace.

The pipe is read only as the master says that earlier text has been shown, so tasks that outrun the
reader wait in their writes, as they would in the script. News from a worker waits for the text that
came before it, so a task's text has reached the master before the task can be done.
"""

import asyncio
import os
from collections import deque
from collections.abc import Callable

_READ_BYTES = 2**20  # The most that a pipe can be made to hold, so a read ends where a write did.
_WINDOW_BYTES = 2**16
_STALL_SECONDS = 0.1


class StderrPipe:
    """One template's, which its workers share."""

    def __init__(
        self, descriptor: int, send: Callable[[bytes], None], on_end: Callable[[], None]
    ) -> None:
        """`on_end` is called once the template and all its workers have gone."""
        self._descriptor, self._send, self._on_end = descriptor, send, on_end
        self._loop = asyncio.get_running_loop()
        self._unshown: deque[int] = deque()  # The size of each message.
        self._held: deque[Callable[[], None]] = deque()
        self._is_watched = self._is_ended = self._is_abandoned = False
        self._waiting_since = self._stalled = 0.0
        os.set_blocking(descriptor, False)
        self._watch()

    @property
    def stalled_seconds(self) -> float:
        """How long in all the reader has kept us waiting, where each wait was a long one."""
        waited = self._loop.time() - self._waiting_since if self._unshown else 0.0
        return self._stalled + (waited if waited > _STALL_SECONDS else 0.0)

    def then(self, action: Callable[[], None]) -> None:
        """Do something, in turn, once all that has been written so far has been sent."""
        self._held.append(action)
        self._advance()

    def add(self, text: bytes) -> None:
        """Send what the pipe held, or some words of the node's own."""
        if not self._is_abandoned:
            if not self._unshown:
                self._waiting_since = self._loop.time()
            self._unshown.append(len(text))
            self._send(text)

    def on_shown(self) -> None:
        self._stalled, self._waiting_since = self.stalled_seconds, self._loop.time()
        self._unshown.popleft()
        self._advance()
        self._watch()

    def skip_unshown(self) -> None:
        """Wait no longer for the text that is on its way."""
        self._stalled = self.stalled_seconds
        self._unshown.clear()
        self._advance()
        self._watch()

    def abandon(self) -> None:
        """Read on to the end, for nobody."""
        self._is_abandoned = True
        self.skip_unshown()

    def _advance(self) -> None:
        if self._held and sum(self._unshown) < _WINDOW_BYTES:
            self._read()
            while self._held:
                self._held.popleft()()

    def _read(self) -> None:
        if self._is_ended:
            return
        try:
            data = os.read(self._descriptor, _READ_BYTES)
        except BlockingIOError:
            return
        if data:
            self.add(data)
        self._is_ended = not data
        self._watch()
        if self._is_ended:
            self._on_end()

    def _watch(self) -> None:
        """While text is on its way, more gathers in the pipe, so many lines share a message."""
        wanted = not (self._unshown or self._is_ended)
        if wanted and not self._is_watched:
            self._loop.add_reader(self._descriptor, self._read)
        elif self._is_watched and not wanted:
            self._loop.remove_reader(self._descriptor)
        self._is_watched = wanted
