"""An outer task's line to the master, which is its worker's to the node; see `protocol.nested`."""

import select
import socket
import threading
from collections.abc import Callable

from tessel.protocol.framing import FrameReader, Message
from tessel.protocol.nested import Answer, Await, Leave, Offer, PieceName, Started, Withdraw

_MOST_KEPT_BYTES = 256 * 2**20  # Of pieces, at the master.


class Line:
    """For one attempt of a task. Only `offer` may be called by a second thread."""

    def __init__(self, node: socket.socket, send: Callable[[Message], None]) -> None:
        self._node, self._send, self._reader = node, send, FrameReader(Answer | Started | Leave)
        self._poll, self._lock = select.poll(), threading.Lock()
        self._poll.register(node, select.POLLIN)
        self.offered: dict[bytes, str] = {}  #: The names of calls that have yet to be reached.
        self.answers: dict[bytes, Answer] = {}  #: To those.
        self.started: set[bytes] = set()  #: Of those.
        self.answered = self.sent_bytes = 0
        self._reached: set[bytes] = set()
        self._pieces: set[PieceName] = set()
        self._kept_bytes, self._is_open = 0, False

    def offer(self, offer: Offer) -> bool:
        """Return whether the call is new."""
        with self._lock:
            if (key := offer.call.key) in self.offered or key in self._reached:
                return False
            if self._kept_bytes > _MOST_KEPT_BYTES:
                self._pieces, self._kept_bytes, offer.forgets = set(), 0, True
            parts = {(part.checksum, part.size): part for part in offer.parts}
            offer.parts = [parts[name] for name in parts.keys() - self._pieces]
            self._pieces.update(parts)
            self._kept_bytes += (size := sum(part.size for part in offer.parts))
            self.sent_bytes += size
            self.offered[key], self._is_open = offer.call.name, True
            self._send(offer)
            return True

    def ask_for(self, key: bytes) -> None:
        with self._lock:  # Its offer must have gone.
            self._send(Await(key))

    def reach(self, key: bytes) -> Answer | None:
        """The task is done with this call."""
        with self._lock:
            self._reached.add(key)
            self.offered.pop(key, None)
            self.started.discard(key)
            return self.answers.pop(key, None)

    def withdraw(self, keys: list[bytes]) -> None:
        with self._lock:  # Their offers must have gone.
            if keys:
                self._send(Withdraw(keys))
        for key in keys:
            self.reach(key)

    def listen(self, seconds: float | None) -> None:
        """Take in what has come. Wait up to so long for the first of it."""
        while self._is_open and self._poll.poll(seconds and 1000 * seconds):
            if not (data := self._node.recv(2**20)):
                raise SystemExit  # The node has hung up, and is about to kill us.
            for message in self._reader.feed(data):
                if isinstance(message, Leave):
                    self._is_open = False
                elif message.key not in self.offered or message.key in self.answers:
                    continue
                elif isinstance(message, Started):
                    self.started.add(message.key)
                else:
                    self.answers[message.key], self.answered = message, self.answered + 1
            seconds = 0

    def close(self) -> None:
        """Read all that is meant for this task, since the worker's own loop reads next."""
        if self._is_open:
            self._send(Leave())
        while self._is_open:
            self.listen(None)
