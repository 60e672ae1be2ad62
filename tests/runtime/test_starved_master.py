"""A master with many nodes takes long to get round them when it is short of CPU."""

import asyncio

from tessel.net import connection
from tessel.net.connection import Credentials, connect, listen
from tessel.protocol.nodes import Ping


def test_its_nodes_wait_longer_but_not_for_ever(monkeypatch):
    monkeypatch.setattr(connection._Pulse, "least_grace", 0)

    async def beats_allowed(nodes):
        key, peers, heard = Credentials(bytes(32)), asyncio.Queue(), asyncio.Event()
        door, port = await listen(("127.0.0.1", 0), key, Ping, peers.put_nowait)
        master, node = await connect(("127.0.0.1", port), key, Ping, id), await peers.get()
        node.on_message = lambda _: heard.set()
        connection.serve_many(nodes)
        connection._send_keep_alives([master])
        master.send(Ping())
        await heard.wait()
        while not node.closed:
            node._beat()
        master.close()
        door.cancel()
        return node._silent_beats - 1

    assert [asyncio.run(beats_allowed(nodes)) for nodes in (2, 200, 800)] == [5, 30, 60]
