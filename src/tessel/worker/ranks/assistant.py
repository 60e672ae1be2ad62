"""A worker that starts programs for another node's task, in that task's view."""

import contextlib
import os
import resource
import signal
import socket
import subprocess
import threading
from concurrent.futures import Future
from functools import partial
from pathlib import Path
from typing import Any

from tessel.net.certificates import make_lone_certificate
from tessel.protocol.framing import Channel
from tessel.protocol.template import Assist
from tessel.protocol.work import Contact, Listening, Work
from tessel.system import devices
from tessel.worker.files.table import Table
from tessel.worker.ranks import traces
from tessel.worker.ranks.lines import Line
from tessel.worker.ranks.links import Link, Threads, ask_all
from tessel.worker.ranks.replica import Replica


def serve(node: socket.socket, role: Assist, folder: Path) -> None:
    with contextlib.suppress(EOFError, ConnectionError):
        line = _await_leader(node, role.host)
        line.send(socket.gethostname(), role.devices)
        while (order := line.receive())[0] == "look":
            line.send(_is_visible(order[1]))
        _, root, memory, seen = order
        traces.make_folder(memory, folder)
        with contextlib.suppress(FileExistsError):  # Open MPI's daemons insist on finding it.
            os.symlink(Path(root).with_name("agent"), f"{memory}/agent")
        shown = {} if seen is None else devices.showing(os.environ, seen)
        _follow(Link(line), Table(root), shown)
    _end()


def _await_leader(node: socket.socket, host: str) -> Line:
    key, leader = make_lone_certificate("ranks").encode(), Future[Line]()
    server = socket.create_server((host, 0), family=socket.getaddrinfo(host, 0)[0][0])

    def admit(sock: socket.socket) -> None:
        with contextlib.suppress(OSError):
            leader.set_result(Line(sock, key, is_server=True))
            server.shutdown(socket.SHUT_RDWR)

    Channel(node, Work).send(Listening(Contact(server.getsockname()[:2], key)))
    with server:
        while not leader.done():  # A stranger's connection must not keep the leader's waiting.
            with contextlib.suppress(OSError):
                threading.Thread(target=admit, args=[server.accept()[0]], daemon=True).start()
    return leader.result()


def _is_visible(folder: str) -> bool:
    for parent in reversed(Path(folder).parents):  # NFS then forgets that a name was missing.
        with contextlib.suppress(OSError):
            os.scandir(parent).close()
    return os.access(folder, os.W_OK)


def _follow(hub: Link, table: Table, shown: dict[str, str]) -> None:
    def run(command: str, environment: dict[str, str], directory: str, *settings: Any) -> int:
        own = {"HOSTNAME": socket.gethostname()} if "HOSTNAME" in environment else {}
        table.__exit__()  # Programs join the view only if the thread that starts them is in it.
        try:
            return subprocess.call(
                command,
                shell=True,
                env=environment | own | shown,
                cwd=directory,
                preexec_fn=partial(_inherit, *settings),
            )
        finally:
            table.__enter__()

    replica, threads = Replica(table), Threads(table, _end)
    table.set_busy(is_busy=True)
    replica.set_shared(is_shared=True)
    threads.start(replica.send_changes, partial(ask_all, [hub], "merge"))
    methods = {each.__name__: each for each in (replica.become, replica.merge, replica.export, run)}
    threads.run(hub.serve, threads, methods)


def _inherit(umask: int, limits: dict[int, int], priority: int, ignored: list[int]) -> None:
    """Become as a child of the launcher would be, as far as this node's hard limits allow."""
    os.umask(umask)
    with contextlib.suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, priority)
    for number in ignored:
        signal.signal(number, signal.SIG_IGN)
    for kind, soft in limits.items():
        hard = resource.getrlimit(kind)[1]
        fits = hard == resource.RLIM_INFINITY or 0 <= soft <= hard
        resource.setrlimit(kind, (soft if fits else hard, hard))


def _end() -> None:
    os.kill(os.getpid(), signal.SIGKILL)
