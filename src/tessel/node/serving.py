"""What a node's own process and its branches do alike."""

import time

from tessel.net.connection import Connection
from tessel.node.directory import DataDirectory
from tessel.node.node import Node
from tessel.node.tails import Tails
from tessel.protocol.nodes import ToNode
from tessel.protocol.peeks import Tail

TICK_SECONDS = 0.1
ToAnyNode = ToNode | Tail


def answer(node: Node, directory: DataDirectory, connection: Connection) -> None:
    tails = Tails(directory.work)

    def on_message(message: ToAnyNode) -> None:
        if isinstance(message, Tail):
            connection.send(tails.answer(message))
        else:
            node.on_message(connection, message)

    def on_close() -> None:
        tails.close()
        node.on_close(connection)

    connection.on_message, connection.on_close = on_message, on_close


def tick(node: Node, directory: DataDirectory) -> None:
    directory.ballast.tick(time.monotonic())
    directory.meter.tick(time.monotonic())
    node.tick(time.monotonic())
    node.scrub()
