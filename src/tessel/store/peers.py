"""Requests to other members, over connections that are made when needed and closed when idle."""

import asyncio
import itertools
import socket
from collections.abc import Callable
from dataclasses import dataclass, field

from tessel.net.background import spawn
from tessel.net.connection import Connection, Credentials
from tessel.net.dials import Dials
from tessel.protocol.carrying import Stretch
from tessel.protocol.framing import Address, ProtocolError
from tessel.protocol.nodes import Keep, Relay, Reply, Request
from tessel.store.carriers import Carriers
from tessel.store.disk import Carried
from tessel.store.transfer import Answer

_IDLE_SECONDS = 30.0
_RETRY_SECONDS = 1.0
_DIALS_AT_ONCE = 4


@dataclass
class _Peer:
    connection: Connection | None = None
    unsent: list[Request | Relay] = field(default_factory=list)
    answers: dict[int, Answer] = field(default_factory=dict)
    used: bool = True
    failed: bool = False

    def send(self, message: Request | Relay) -> None:
        self.used = True
        if self.connection:
            self.connection.send(message)
        else:
            self.unsent.append(message)


class Peers:
    def __init__(
        self, credentials: Credentials, on_answer: Callable[[], None] = lambda: None
    ) -> None:
        self._on_answer = on_answer
        self._peers: dict[Address, _Peer] = {}
        self._requests = itertools.count()
        self._carriers = Carriers(credentials)
        self._dials = Dials(credentials, _DIALS_AT_ONCE)

    def ask(self, address: Address, message: Request, answer: Answer) -> None:
        peer = self._peer(address)
        if peer.failed:
            asyncio.get_running_loop().call_soon(answer, None)
            return
        message.request = next(self._requests)
        peer.answers[message.request] = answer
        peer.send(message)
        if peer.connection and isinstance(message, Keep):
            peer.connection.flush()  # A round is a batch already, and a sync may be waiting for it.

    def tell(self, address: Address, message: Relay) -> None:
        if not (peer := self._peer(address)).failed:
            peer.send(message)

    def offer(self, stretch: Stretch) -> bytes:
        return self._carriers.offer(stretch)

    def give(self, connection: socket.socket) -> None:
        self._carriers.give(connection)

    def take(
        self, source: Address, offer: bytes, span: range, file: int, done: Callable[[Carried], None]
    ) -> None:
        def carried(outcome: Carried) -> None:
            done(outcome)
            self._on_answer()

        self._carriers.take(source, offer, span, file, carried)

    def _peer(self, address: Address) -> _Peer:
        peer = self._peers.get(address)
        if peer is None:
            peer = self._peers[address] = _Peer()
            spawn(self._serve(address, peer))
        return peer

    async def _serve(self, address: Address, peer: _Peer) -> None:
        closed = asyncio.Event()

        def answered(reply: Reply) -> None:
            peer.answers.pop(reply.request)(reply.data)
            self._on_answer()

        def opened(connection: Connection) -> None:
            peer.connection = connection
            connection.on_message = answered
            connection.on_close = closed.set
            for message in peer.unsent:
                connection.send(message)
            peer.unsent.clear()

        try:
            connection = await self._dials.connect(address, Reply, opened)
            while not closed.is_set():
                if not peer.used and not peer.answers:
                    del self._peers[address]
                    connection.close()
                    return
                peer.used = False
                try:
                    await asyncio.wait_for(closed.wait(), _IDLE_SECONDS)
                except TimeoutError:
                    continue
        except (OSError, ProtocolError):
            pass  # Each asker hears of it below, and turns to another source.
        # For a moment, further requests fail at once instead of each waiting for a timeout.
        peer.failed = True
        loop = asyncio.get_running_loop()
        for answer in peer.answers.values():
            loop.call_soon(answer, None)
        loop.call_later(_RETRY_SECONDS, self._peers.pop, address)
