"""Idle connections, as from a large cluster's other nodes: peers.py CLUSTER COUNT PORT..."""

import asyncio
import sys
from pathlib import Path

from tessel.net.cluster import Cluster
from tessel.net.connection import Connection
from tessel.net.dials import Dials
from tessel.net.loop import run_and_exit
from tessel.protocol.nodes import FromNode, Ping


def opened(connection: Connection) -> None:
    connection.on_message = lambda message: None
    connection.send(Ping())


async def main(cluster: str, count: str, *ports: str) -> None:
    dials = Dials(Cluster(Path(cluster)).credentials(), 8)
    addresses = [("127.0.0.1", int(port)) for port in ports] * int(count)
    kept = [await dials.connect(address, FromNode, opened) for address in addresses]
    print(len(kept), flush=True)
    await asyncio.Event().wait()


if __name__ == "__main__":
    run_and_exit(main(*sys.argv[1:]))
