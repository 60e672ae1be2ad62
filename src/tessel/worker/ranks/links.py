"""Calls between a hub and an assistant. Either may call, from any thread."""

import contextlib
import itertools
import marshal
import os
import socket
import threading
import traceback
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from multiprocessing.connection import Connection
from typing import Any

from tessel.worker.files.table import Table


class Threads:
    """They see the disk as it is, and the first that fails ends the attempt."""

    def __init__(self, table: Table, give_up: Callable[[], object]) -> None:
        self._table, self._give_up = table, give_up

    def start(self, work: Callable[..., object], *arguments: Any) -> None:
        threading.Thread(target=self.run, args=(work, *arguments), daemon=True).start()

    def run(self, work: Callable[..., object], *arguments: Any) -> None:
        try:
            with self._table:
                work(*arguments)
        except Exception as error:
            if not isinstance(error, EOFError | ConnectionError):
                traceback.print_exc()
            self._give_up()


def send(connection: Connection, *message: Any) -> None:
    connection.send_bytes(marshal.dumps(message))


def receive(connection: Connection) -> Any:
    return marshal.loads(connection.recv_bytes())


class Link:
    def __init__(self, connection: Connection) -> None:
        self._connection, self._sending = connection, threading.Lock()
        self._numbers = itertools.count()
        self._awaited: dict[int, Future[Any]] = {}
        with contextlib.closing(socket.socket(fileno=os.dup(connection.fileno()))) as copy:
            copy.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def serve(self, threads: Threads, methods: dict[str, Callable[..., Any]]) -> None:
        while True:
            number, method, content = receive(self._connection)
            if method:
                threads.start(self._answer, number, methods[method], content)
            else:
                self._awaited.pop(number).set_result(content)

    def ask(self, method: str, *arguments: Any) -> Future[Any]:
        answer = self._awaited[number := next(self._numbers)] = Future[Any]()
        self._send(number, method, arguments)
        return answer

    def _answer(self, number: int, method: Callable[..., Any], arguments: Any) -> None:
        self._send(number, "", method(*arguments))

    def _send(self, *message: Any) -> None:
        with self._sending:
            send(self._connection, *message)


def ask_all(links: Iterable[Link], method: str, *arguments: Any) -> list[Any]:
    answers = [link.ask(method, *arguments) for link in links]
    return [answer.result() for answer in answers]
