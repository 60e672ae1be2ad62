"""A storm of TLS handshakes: many members share one core, and each asks all the others at once.

Those whose request fails ask again, as a node's units would. Arguments: the number of members, and
optionally the seconds of other work in each turn of a member's loop, as on a crowded node.
"""

import asyncio
import json
import sys
import tempfile
import time
from pathlib import Path

import uvloop

from tessel.net.certificates import make_certificates
from tessel.net.connection import Credentials, listen
from tessel.protocol.nodes import Echo, Reply
from tessel.store.peers import Peers

_LIMIT_SECONDS = 60


def answer_all(connection):
    connection.on_message = lambda echo: connection.send(Reply(echo.request, b"here"))


def do_other_work(seconds):
    time.sleep(seconds)
    asyncio.get_running_loop().call_soon(do_other_work, seconds)


async def storm(count, credentials, turn_seconds=0.0):
    doors = [await listen(("127.0.0.1", 0), credentials, Echo, answer_all) for _ in range(count)]
    figures, loop = {"answered": 0, "failed": 0}, asyncio.get_running_loop()

    def ask(peers, port):
        def answered(data):
            figures["answered" if data else "failed"] += 1
            if not data:
                loop.call_later(1.1, ask, peers, port)

        peers.ask(("127.0.0.1", port), Echo(0, None), answered)

    for first in range(count):
        peers = Peers(credentials)
        for _, port in doors[first:] + doors[:first]:
            ask(peers, port)
    if turn_seconds:
        loop.call_soon(do_other_work, turn_seconds)
    began = time.monotonic()
    while figures["answered"] < count**2 and time.monotonic() < began + _LIMIT_SECONDS:
        await asyncio.sleep(0.1)
    seconds = {"wall_s": round(time.monotonic() - began), "cpu_s": round(time.process_time())}
    print(json.dumps({"asked": count**2} | figures | seconds), flush=True)


with tempfile.TemporaryDirectory() as folder:
    make_certificates(Path(folder, "tls"), ["127.0.0.1"])
    keys = Credentials(b"key", Path(folder, "tls"))
    uvloop.run(storm(int(sys.argv[1]), keys, *map(float, sys.argv[2:])))
