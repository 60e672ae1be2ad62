"""Keeping a connection to every node that the heads list."""

import asyncio
from collections.abc import Callable, Collection
from typing import Protocol

from tessel.master.hosts import Host
from tessel.wire.connection import Connection, Credentials, connect
from tessel.wire.framing import Address, ProtocolError
from tessel.wire.heads import Member
from tessel.wire.nodes import Attach, Attached, Discard, FromNode

_REDIAL_SECONDS = 0.5
_DISCARD_SECONDS = 2.0
_DIALS_AT_ONCE, _DIAL_SECONDS = 16, 0.04  # Or the first task would wait for every handshake.


class Listener(Protocol):
    def on_attached(self, host: Host, message: Attached) -> None: ...
    def on_node(self, host: Host, message: FromNode) -> None: ...
    def on_lost(self, host: Host) -> None: ...


class Dialer:
    """A node that drops off the heads' list keeps its connection for as long as that works."""

    def __init__(
        self,
        credentials: Credentials,
        attach: Callable[[str], Attach],
        listener: Listener,
        notify: Callable[[str], None],
    ) -> None:
        self._credentials, self._attach = credentials, attach
        self._listener, self._notify = listener, notify
        self._members: dict[str, Member] = {}
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._connections: dict[str, tuple[Address, Connection]] = {}
        self._refused: set[str] = set()
        self._favoured: Collection[str] = ()
        self._pacing = False

    def on_members(self, members: list[Member]) -> None:
        self._members = {member.name: member for member in members}
        for name, (address, connection) in self._connections.items():
            if name in self._members and address != self._members[name].address:
                connection.abort(ConnectionError("the node has moved"))
        if not self._pacing:
            self._dial_more()

    def favour(self, names: Collection[str]) -> None:
        """Connect to these nodes before the others."""
        self._favoured = names

    async def discard(self) -> None:
        """Tell the nodes that the job is over. Any that misses it hears from the heads."""
        self._members = {}
        for _, connection in self._connections.values():
            connection.send(Discard())
        if self._tasks:
            await asyncio.wait(self._tasks.values(), timeout=_DISCARD_SECONDS)

    def _dial_more(self) -> None:
        names = [name for name in self._members if name not in self._tasks]
        names.sort(key=lambda name: name not in self._favoured)
        for name in names[:_DIALS_AT_ONCE]:
            self._tasks[name] = asyncio.create_task(self._keep_connected(name))
        self._pacing = len(names) > _DIALS_AT_ONCE
        if self._pacing:
            asyncio.get_running_loop().call_later(_DIAL_SECONDS, self._dial_more)

    async def _keep_connected(self, name: str) -> None:
        while member := self._members.get(name):
            try:
                await self._converse(member)
            except ProtocolError as error:
                if name not in self._refused:
                    self._refused.add(name)
                    self._notify(f"node {name} is refused: {error}")
            except OSError:
                pass
            if name in self._members:
                await asyncio.sleep(_REDIAL_SECONDS)
        del self._tasks[name]

    async def _converse(self, member: Member) -> None:
        closed = asyncio.Event()
        host: Host | None = None

        def opened(connection: Connection) -> None:
            def received(message: FromNode) -> None:
                nonlocal host
                if host:
                    self._listener.on_node(host, message)
                elif isinstance(message, Attached):
                    host = Host(self._members.get(member.name, member), connection.send)
                    self._listener.on_attached(host, message)

            def lost() -> None:
                del self._connections[member.name]
                closed.set()
                if host:
                    self._listener.on_lost(host)

            connection.on_message, connection.on_close = received, lost
            self._connections[member.name] = member.address, connection
            connection.send(self._attach(member.name))

        await connect(member.address, self._credentials, FromNode, opened)
        await closed.wait()
