"""Getting a worker ready for a task that has several nodes."""

import contextlib
import os
import shlex
import signal
import socket
import sys
import tempfile
from collections.abc import Callable, Iterator
from functools import partial
from multiprocessing.connection import Pipe
from pathlib import Path
from typing import NamedTuple

from tessel.protocol.framing import Channel
from tessel.protocol.template import Lead
from tessel.protocol.work import Contact, Unshared, Work
from tessel.system.attempt_folders import prefix_of
from tessel.system.gauge import Gauge
from tessel.system.removal import discard_folder
from tessel.trees import census
from tessel.values import allocation, origin
from tessel.worker.files.view import View
from tessel.worker.process import Worker
from tessel.worker.ranks import traces
from tessel.worker.ranks.hub import Hub
from tessel.worker.ranks.lines import Line

_CONNECT_SECONDS = 60
_AGENT = Path(__file__).with_name("agent.py")
#: Where Open MPI keeps its sockets and shared memory.
_SESSIONS = *allocation.SESSION_FOLDERS, "OMPI_MCA_btl_vader_backing_directory"


class _Assistant(NamedTuple):
    line: Line
    host: str
    devices: list[str] | None


def serve(node: socket.socket, gauge: Gauge, role: Lead, folder: Path) -> None:
    here, memory = socket.gethostname(), f"/dev/shm/tessel-ranks-{os.urandom(8).hex()}"
    with _or_else_lost():
        assistants = list(map(_call, role.contacts))
        machines = {each.host: each.line for each in assistants if each.host != here}
        if problem := _share(folder, role, machines):
            Channel(node, Work).send(Unshared(problem))
            signal.pause()
        traces.make_folder(memory, folder)
        _set_variables(folder, memory)
        agents = _listen(memory, folder) if machines else None
        worker = Worker(node, gauge, folder, folder.parent)
        view = worker.executor.view
        view.untrack("/dev/shm", is_shared=False)
        for host, line in machines.items():
            line.send("begin", view.root, memory, _devices_of(host, assistants))
    allocation.hosts = sorted([here, *sorted(each.host for each in assistants)], key=here.__ne__)
    worker.more_devices = _devices_of(here, assistants) or []
    if agents:
        census.can_watch = False
        gather = _start_hub(view, machines, agents)
        worker.executor.after_task = partial(gather, False)
        worker.executor.checkpoints.gather = partial(gather, True)
    worker.after_unit = partial(traces.remove_folders, folder)
    worker.serve()


@contextlib.contextmanager
def _or_else_lost() -> Iterator[None]:
    try:
        yield
    except (EOFError, ConnectionError, TimeoutError) as error:
        print(f"tessel: a task cannot reach one of its other nodes: {error!r}", file=sys.stderr)
        os.kill(os.getpid(), signal.SIGKILL)


def _call(contact: Contact) -> _Assistant:
    sock = socket.create_connection(contact.address, _CONNECT_SECONDS)
    line = Line(sock, contact.key, is_server=False)
    return _Assistant(line, *line.receive())


def _devices_of(host: str, assistants: list[_Assistant]) -> list[str] | None:
    if assistants[0].devices is None:
        return None
    return [name for each in assistants if each.host == host for name in each.devices or ()]


def _share(folder: Path, role: Lead, machines: dict[str, Line]) -> str:
    """Make the worker's folder one that all machines have, or else say why not."""

    def lacking(place: Path) -> list[str]:
        with tempfile.TemporaryDirectory(dir=place) as sign:
            for line in machines.values():
                line.send("look", os.path.realpath(sign))
            return [host for host, line in machines.items() if not line.receive()[0]]

    prefix = prefix_of(role.job)
    _remove_lost(prefix, role)
    if not lacking(folder):
        return ""
    shared = Path(origin.directory, prefix + "-".join(map(str, role.attempt)))
    try:
        traces.make_folder(str(shared), folder)
    except (FileNotFoundError, PermissionError) as error:
        return f"{socket.gethostname()} cannot write to {origin.directory} ({error.strerror})"
    if hosts := lacking(shared):
        return f"{hosts[0]} does not see what {socket.gethostname()} writes in {origin.directory}"
    (shared / "worker").mkdir()
    discard_folder(folder)
    folder.symlink_to(shared / "worker")
    return ""


def _remove_lost(prefix: str, role: Lead) -> None:
    """Remove what lost machines have left: in an earlier run, or of an earlier attempt."""
    for other in Path(origin.directory).glob(f"{prefix}*"):
        with contextlib.suppress(ValueError):
            attempt = tuple(map(int, other.name.removeprefix(prefix).split("-")))
            is_ours = attempt[:2] == role.attempt[:2]
            if attempt[0] < role.attempt[0] or (is_ours and attempt < role.attempt):
                discard_folder(other)


def _set_variables(folder: Path, memory: str) -> None:
    """All ranks are to find the task's temporary files."""
    (temporary := folder.resolve() / "scratch" / "tmp").mkdir(parents=True)
    names = origin.environment.keys() & {"TMPDIR", "TMP", "TEMP"}
    changes = dict.fromkeys(names, str(temporary)) | dict.fromkeys(_SESSIONS, memory)
    origin.environment |= changes
    os.environ.update(changes)
    tempfile.tempdir = None


def _listen(memory: str, folder: Path) -> socket.socket:
    agents = socket.create_server(f"{memory}/hub", family=socket.AF_UNIX)
    command = shlex.join([sys.executable, "-IS", str(_AGENT), agents.getsockname()])
    # Launchers split its path at spaces, and /dev/shm may not let programs run.
    (program := folder.resolve() / "agent").write_text(f'#!/bin/sh\nexec {command} "$@"\n')
    program.chmod(0o700)
    allocation.agent = f"{memory}/agent"
    os.symlink(program, allocation.agent)
    return agents


def _start_hub(
    view: View, machines: dict[str, Line], agents: socket.socket
) -> Callable[[bool], None]:
    """Return what gathers the other machines' uses of files, or never returns if one is lost."""
    (ours, theirs), leader = Pipe(), os.getpid()
    with view.table:
        if not (child := os.fork()):
            try:
                os.setpgid(0, 0)  # With a second fork, it is none of the task's programs.
                ours.close()
                if not os.fork():
                    Hub(view, machines, leader).serve(theirs, agents)
            finally:
                os._exit(0)
        os.waitpid(child, 0)
    agents.close()
    theirs.close()
    for line in machines.values():
        line.close()

    def gather(goes_on: bool) -> None:
        with _or_else_lost():
            ours.send_bytes(b"1" * goes_on)
            ours.recv_bytes()

    return gather
