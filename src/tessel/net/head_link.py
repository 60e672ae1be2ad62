"""A connection to one head that comes back whenever it is lost."""

import asyncio
import itertools
import random
from collections.abc import Callable

from tessel.net.cluster import Cluster, HeadPlan
from tessel.net.connection import Connection, Unwelcome, connect
from tessel.protocol import heads as wire
from tessel.protocol.framing import Message, ProtocolError

_FIRST_RETRY_SECONDS, _LONGEST_RETRY_SECONDS = 0.003, 1.0


class HeadLink:
    def __init__(
        self,
        cluster: Cluster,
        head: HeadPlan,
        on_change: Callable[["HeadLink"], None],
        on_message: Callable[["HeadLink", wire.FromHead], None],
    ) -> None:
        """`on_change` is called when the link comes up, goes down or fails to come up."""
        self.name = head.name
        self.connection: Connection | None = None
        self.problem = ""  #: Why the link is down. Empty until the first attempt has failed.
        self.foreign = False  #: Something answers, but it is no head of this cluster.
        self.is_unwelcome = False  #: It has turned our credential down.
        self._cluster, self._head = cluster, head
        self._credentials = cluster.credentials()
        self._on_change, self._on_message = on_change, on_message
        self._numbers = itertools.count()
        self._waiting: dict[int, asyncio.Future[wire.Answer]] = {}
        self._lost = asyncio.Event()
        self._task = asyncio.create_task(self._stay_connected())

    def send(self, message: Message) -> None:
        """Send a message if the link is up."""
        if self.connection is not None:
            self.connection.send(message)

    def ask(self, question: wire.Question) -> "asyncio.Future[wire.Answer]":
        """Ask over a link that is up. If it goes down, the answer is Unavailable."""
        assert self.connection is not None
        number = next(self._numbers)
        self.connection.send(wire.Ask(number, question))
        self.connection.flush()
        answer = self._waiting[number] = asyncio.get_running_loop().create_future()
        return answer

    def close(self) -> None:
        self._task.cancel()
        if self.connection is not None:
            self.connection.on_close = lambda: None
            self.connection.close()
            self.connection = None

    async def _stay_connected(self) -> None:
        delay = _FIRST_RETRY_SECONDS
        while True:
            try:
                await self._connect()
            except (OSError, ProtocolError) as error:
                self.foreign = isinstance(error, ProtocolError)
                self.is_unwelcome = isinstance(error, Unwelcome)
                self.problem = str(error) or "it does not answer"
                self._on_change(self)
                delay = min(delay * 1.25, _LONGEST_RETRY_SECONDS)
            else:
                await self._lost.wait()
                delay = _LONGEST_RETRY_SECONDS if self.foreign else 10 * _FIRST_RETRY_SECONDS
            await asyncio.sleep(delay * random.uniform(0.5, 1))

    async def _connect(self) -> None:
        address = self._cluster.head_address(self._head)
        if address is None:
            raise ConnectionError("it is not running")
        await connect(address, self._credentials, wire.FromHead, self._opened)

    def _opened(self, connection: Connection) -> None:
        if self._task.done():
            connection.close()
            return
        connection.on_message, connection.on_close = self._take, self._closed
        self.connection, self.problem, self.is_unwelcome = connection, "", False
        self._lost.clear()
        self._on_change(self)

    def _closed(self) -> None:
        error = self.connection and self.connection.error
        self.connection, self.foreign = None, isinstance(error, ProtocolError)
        self.problem = str(error) if self.foreign else "the connection was lost"
        for number in list(self._waiting):
            self._answer(number, wire.Unavailable(self.problem))
        self._lost.set()
        self._on_change(self)

    def _take(self, message: wire.FromHead) -> None:
        self.foreign = False
        if type(message) is wire.Reply:
            self._answer(message.number, message.answer)
        else:
            self._on_message(self, message)

    def _answer(self, number: int, answer: wire.Answer) -> None:
        if not (waiting := self._waiting.pop(number)).done():
            waiting.set_result(answer)
