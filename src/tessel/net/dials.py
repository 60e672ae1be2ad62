"""Making many connections, a few at a time.

A TLS handshake takes both ends milliseconds of CPU. Hundreds that start together take turns, so on
a busy machine all of them time out and start again, and the open connections go silent meanwhile.
In a queue they only wait, with no clock running. See `journal/handshake-storms.md`.
"""

import asyncio
from typing import Any

from tessel.net.connection import Connection, Credentials, OnOpen, connect
from tessel.protocol.framing import Address

_TURN_SECONDS = 2.0  # A peer that takes longer may be dead, and must not hold up the others.


class Dials:
    def __init__(self, credentials: Credentials, at_once: int) -> None:
        self._credentials, self._turns = credentials, asyncio.Semaphore(at_once)

    async def connect(self, address: Address, expected: Any, on_open: OnOpen) -> Connection:
        """Do as `tessel.net.connection.connect`, in turn."""
        async with self._turns:
            dial = asyncio.create_task(connect(address, self._credentials, expected, on_open))
            await asyncio.wait([dial], timeout=_TURN_SECONDS)
        return await dial
