"""Calls between a hub and an assistant. Either may call, from any thread."""

import itertools
import threading
import traceback
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from typing import Any

from tessel.worker.files.table import Table
from tessel.worker.ranks.lines import Line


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


class Link:
    def __init__(self, line: Line) -> None:
        self._line, self._numbers = line, itertools.count()
        self._awaited: dict[int, Future[Any]] = {}

    def serve(self, threads: Threads, methods: dict[str, Callable[..., Any]]) -> None:
        while True:
            number, method, content = self._line.receive()
            if method:
                threads.start(self._answer, number, methods[method], content)
            else:
                self._awaited.pop(number).set_result(content)

    def ask(self, method: str, *arguments: Any) -> Future[Any]:
        answer = self._awaited[number := next(self._numbers)] = Future[Any]()
        self._line.send(number, method, arguments)
        return answer

    def _answer(self, number: int, method: Callable[..., Any], arguments: Any) -> None:
        self._line.send(number, "", method(*arguments))


def ask_all(links: Iterable[Link], method: str, *arguments: Any) -> list[Any]:
    answers = [link.ask(method, *arguments) for link in links]
    return [answer.result() for answer in answers]
