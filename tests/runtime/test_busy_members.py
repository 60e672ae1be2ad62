"""A member whose loop takes long turns is slow, and is not taken for dead or out of reach."""

import asyncio
import socket
import time

import pytest
import uvloop

from tessel.net import connection
from tessel.net.certificates import make_certificates
from tessel.net.connection import Credentials, connect, listen
from tessel.protocol.framing import append_frame
from tessel.protocol.nodes import Ping

KEY = bytes(32)


def test_many_callers_get_through_though_each_turn_outlasts_the_time_to_connect(
    monkeypatch, tmp_path
):
    monkeypatch.setattr(connection, "CONNECT_SECONDS", 0.04)
    make_certificates(tmp_path / "tls", ["127.0.0.1"])

    def work():
        time.sleep(0.05)
        asyncio.get_running_loop().call_soon(work)

    async def main():
        keys = Credentials(KEY, tmp_path / "tls")
        door, port = await listen(("127.0.0.1", 0), keys, Ping, id)
        work()
        dials = [connect(("127.0.0.1", port), keys, Ping, id) for _ in range(30)]
        for each in await asyncio.gather(*dials):
            assert not each.closed
            each.close()
        door.cancel()

    uvloop.run(main())


def test_a_peer_that_never_answers_is_still_given_up(monkeypatch, tmp_path):
    monkeypatch.setattr(connection, "CONNECT_SECONDS", 0.04)
    make_certificates(tmp_path / "tls", ["127.0.0.1"])
    with socket.create_server(("127.0.0.1", 0)) as door, pytest.raises(TimeoutError):
        uvloop.run(connect(door.getsockname(), Credentials(KEY, tmp_path / "tls"), Ping, id))


def test_keep_alives_go_out_in_the_middle_of_a_long_turn(monkeypatch):
    monkeypatch.setattr(connection._Pulse, "is_eager", True)

    async def main():
        keys, sent, frame = Credentials(KEY), [], bytearray()
        door, port = await listen(("127.0.0.1", 0), keys, Ping, id)
        busy, other = [await connect(("127.0.0.1", port), keys, Ping, id) for _ in range(2)]
        monkeypatch.setattr(other, "send", sent.append)
        monkeypatch.setattr(connection._Pulse, "due", 0.0)
        append_frame(frame, Ping())
        busy.data_received(bytes(frame))
        assert sent == [connection.KeepAlive(connection._keep_alive().grace)]
        busy.close()
        other.close()
        door.cancel()

    asyncio.run(main())
