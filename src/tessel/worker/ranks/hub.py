"""The process beside a leader that talks to its assistants.

It is no thread of the leader's, where the task could hold Python's lock while it waits for it.
"""

import contextlib
import marshal
import os
import signal
import socket
import threading
from functools import partial
from multiprocessing.connection import Connection
from stat import S_ISREG

from tessel.worker.files.view import View
from tessel.worker.ranks.lines import Line
from tessel.worker.ranks.links import Link, Threads, ask_all
from tessel.worker.ranks.replica import Replica


class Hub:
    def __init__(self, view: View, machines: dict[str, Line], leader: int) -> None:
        self._links = {name: Link(line) for name, line in machines.items()}
        self._root, self._replica, self._leader = view.root, Replica(view.table), leader
        self._threads = Threads(view.table, self._give_up)
        self._is_shared, self._sharing = False, threading.Lock()

    def serve(self, leader: Connection, agents: socket.socket) -> None:
        for link in self._links.values():
            self._threads.start(link.serve, self._threads, {"merge": partial(self._merge, link)})
        self._threads.start(self._replica.send_changes, self._send_own)
        self._threads.start(self._accept, agents)
        while True:
            self._threads.run(self._gather, bool(leader.recv_bytes()))
            leader.send_bytes(b"")

    def _accept(self, agents: socket.socket) -> None:
        while True:
            self._threads.start(self._run, agents.accept()[0])

    def _run(self, agent: socket.socket) -> None:
        with agent, contextlib.suppress(EOFError, ConnectionError):  # Its launcher has ended it.
            host, *program = marshal.load(agent.makefile("rb"))
            self._share()
            # Launchers may leave out a name's domain.
            link = next(v for k, v in self._links.items() if host in (k, k.partition(".")[0]))
            status = link.ask("run", *program).result()
            agent.send(bytes([status % 256]))

    def _share(self) -> None:
        with self._sharing:
            if not self._is_shared:
                self._replica.set_shared(is_shared=True)
                ask_all(self._links.values(), "become", *self._replica.copy())
                self._is_shared = True

    def _send_own(self, entries: list[bytes]) -> None:
        with self._sharing:
            ask_all(self._links.values(), "merge", entries)

    def _merge(self, source: Link, entries: list[bytes]) -> None:
        self._replica.merge(entries)
        ask_all([link for link in self._links.values() if link is not source], "merge", entries)

    def _gather(self, goes_on: bool) -> None:
        """Each assistant's answer also shows that it has outlived the call, or its checkpoint."""
        with self._sharing:
            if self._is_shared:
                for exported in ask_all(self._links.values(), "export"):
                    self._replica.merge(*exported)
                self._replica.set_shared(is_shared=goes_on)
                self._is_shared = goes_on
                self._refresh()

    def _refresh(self) -> None:
        """NFS keeps a file's old size and time, whoever has written it, until it is opened."""
        for folder, _, names in os.walk(self._root):
            for path in (f"{folder}/{name}" for name in names):
                with contextlib.suppress(OSError):
                    if S_ISREG(os.lstat(path).st_mode):
                        os.close(os.open(path, os.O_RDONLY))

    def _give_up(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.kill(self._leader, signal.SIGKILL)
        os._exit(0)
