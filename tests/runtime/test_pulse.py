"""Keep-alives that are sent from inside long work."""

import asyncio

from tessel.net import connection
from tessel.net.cluster import LOOPBACK
from tessel.net.connection import Credentials, KeepAlive


def test_a_connection_that_outlives_its_loop_gets_no_pulse(monkeypatch):
    async def leave_open():
        key = Credentials(b"key")
        _, port = await connection.listen((LOOPBACK, 0), key, KeepAlive, lambda _: None)
        return await connection.connect((LOOPBACK, port), key, KeepAlive, lambda _: None)

    left = asyncio.run(leave_open())
    sent = []
    monkeypatch.setattr(left, "send", sent.append)
    monkeypatch.setattr(connection._Pulse, "due", 0.0)
    connection.pulse()
    assert not left.closed
    assert sent == []
