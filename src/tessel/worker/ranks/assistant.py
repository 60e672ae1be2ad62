"""A worker that starts programs for another node's task, in that task's view."""

import contextlib
import os
import signal
import socket
import subprocess
import threading
from concurrent.futures import Future
from functools import partial
from multiprocessing import AuthenticationError
from multiprocessing.connection import Connection, answer_challenge, deliver_challenge
from pathlib import Path

from tessel.protocol.framing import Channel
from tessel.protocol.template import Assist
from tessel.protocol.work import Contact, Listening, Work
from tessel.system import devices
from tessel.worker.files.table import Table
from tessel.worker.ranks import traces
from tessel.worker.ranks.links import Link, Threads, ask_all, receive, send
from tessel.worker.ranks.replica import Replica


def serve(node: socket.socket, role: Assist, folder: Path) -> None:
    with contextlib.suppress(EOFError, ConnectionError):
        connection = _await_leader(node, role.host)
        send(connection, socket.gethostname(), role.devices)
        while (order := receive(connection))[0] == "look":
            send(connection, _is_visible(order[1]))
        _, root, memory, seen = order
        traces.make_folder(memory, folder)
        with contextlib.suppress(FileExistsError):  # Open MPI's daemons insist on finding it.
            os.symlink(Path(root).with_name("agent"), f"{memory}/agent")
        shown = {} if seen is None else devices.showing(os.environ, seen)
        _follow(Link(connection), Table(root), shown)
    _end()


def _await_leader(node: socket.socket, host: str) -> Connection:
    key, leader = os.urandom(32), Future[Connection]()
    server = socket.create_server((host, 0), family=socket.getaddrinfo(host, 0)[0][0])

    def admit(connection: Connection) -> None:
        with contextlib.suppress(AuthenticationError, EOFError, OSError):
            deliver_challenge(connection, key)
            answer_challenge(connection, key)
            leader.set_result(connection)
            server.shutdown(socket.SHUT_RDWR)

    Channel(node, Work).send(Listening(Contact(server.getsockname()[:2], key)))
    with server:
        while not leader.done():  # A stranger's connection must not keep the leader's waiting.
            with contextlib.suppress(OSError):
                connection = Connection(server.accept()[0].detach())
                threading.Thread(target=admit, args=[connection], daemon=True).start()
    return leader.result()


def _is_visible(folder: str) -> bool:
    for parent in reversed(Path(folder).parents):  # NFS then forgets that a name was missing.
        with contextlib.suppress(OSError):
            os.scandir(parent).close()
    return os.access(folder, os.W_OK)


def _follow(hub: Link, table: Table, shown: dict[str, str]) -> None:
    def run(command: str, environment: dict[str, str], directory: str) -> int:
        own = {"HOSTNAME": socket.gethostname()} if "HOSTNAME" in environment else {}
        table.__exit__()  # Programs join the view only if the thread that starts them is in it.
        try:
            return subprocess.call(
                command, shell=True, env=environment | own | shown, cwd=directory
            )
        finally:
            table.__enter__()

    replica, threads = Replica(table), Threads(table, _end)
    table.set_busy(is_busy=True)
    replica.set_shared(is_shared=True)
    threads.start(replica.send_changes, partial(ask_all, [hub], "merge"))
    methods = {each.__name__: each for each in (replica.become, replica.merge, replica.export, run)}
    threads.run(hub.serve, threads, methods)


def _end() -> None:
    os.kill(os.getpid(), signal.SIGKILL)
