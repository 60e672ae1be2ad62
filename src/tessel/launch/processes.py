"""Members on this machine.

A running member holds a lock on its file in the cluster's run/ folder. The kernel drops the lock
however the process ends, so neither a stale file nor a reused process id can pass for a member.
"""

import contextlib
import errno
import os
import signal
import socket
import sys
import time
from pathlib import Path

import msgspec

from tessel.wire.cluster import Cluster, ClusterError
from tessel.wire.locks import UNSUPPORTED, no_locks

_STOP_SECONDS = 10.0


class Process(msgspec.Struct):
    """The latest process to run a member from this directory."""

    role: str
    machine: str
    pid: int
    data_dir: str


def lock(path: Path) -> int | None:
    """Lock a file until the descriptor closes. Return None if another process has it."""
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
    try:
        os.lockf(descriptor, os.F_TLOCK, 0)
    except (BlockingIOError, PermissionError):
        os.close(descriptor)
        return None
    except OSError:
        os.close(descriptor)
        raise no_locks(path.parent) from None
    return descriptor


def claim(cluster: Cluster, name: str, role: str, data_dir: Path) -> None:
    """Mark this process as the member `name` for as long as it lives."""
    _run_file(cluster, name).parent.mkdir(mode=0o700, exist_ok=True)
    descriptor = lock(_run_file(cluster, name))
    if descriptor is None:
        raise ClusterError(f"{name} of the cluster {cluster.path} is already running")
    os.ftruncate(descriptor, 0)
    process = Process(role, socket.gethostname(), os.getpid(), str(data_dir))
    os.write(descriptor, msgspec.json.encode(process))


def is_running(cluster: Cluster, name: str) -> bool:
    try:
        with _run_file(cluster, name).open("rb") as file:
            os.lockf(file.fileno(), os.F_TEST, 0)
    except (BlockingIOError, PermissionError):
        return True
    except OSError as error:
        if error.errno not in (errno.ENOENT, *UNSUPPORTED):  # Without locks, none can start.
            raise
    return False


def local_processes(cluster: Cluster) -> dict[str, Process]:
    """Return the members that run, or last ran, on this machine."""
    found = {}
    for file in (cluster.path / "run").glob("*.json"):
        with contextlib.suppress(msgspec.DecodeError):  # It is being written.
            found[file.stem] = msgspec.json.decode(file.read_bytes(), type=Process)
    return {name: one for name, one in found.items() if one.machine == socket.gethostname()}


def members_command(cluster: Cluster, action: str, *words: str) -> list[str]:
    """Return a command line for `tessel.cli.members`."""
    return [sys.executable, "-P", "-m", "tessel.cli.members", action, str(cluster.path), *words]


def forget(cluster: Cluster, name: str) -> None:
    """Drop the trace of a member that has left for good."""
    _run_file(cluster, name).unlink(missing_ok=True)


def stop(cluster: Cluster) -> None:
    """Stop every member on this machine, nodes first, and wait until they have gone."""
    processes = local_processes(cluster)
    for role in "node", "head":
        pids = {name: one.pid for name, one in processes.items() if one.role == role}
        for number in signal.SIGTERM, signal.SIGKILL:
            _signal_and_wait(cluster, pids, number)
    if left := [name for name in processes if is_running(cluster, name)]:
        raise ClusterError(f"could not stop {', '.join(left)}")


def _signal_and_wait(cluster: Cluster, pids: dict[str, int], number: int) -> None:
    running = [name for name in pids if is_running(cluster, name)]
    for name in running:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pids[name], number)
            os.kill(pids[name], signal.SIGCONT)
    deadline = time.monotonic() + _STOP_SECONDS
    while running and time.monotonic() < deadline:
        time.sleep(0.01)
        running = [name for name in running if is_running(cluster, name)]


def _run_file(cluster: Cluster, name: str) -> Path:
    return cluster.path / "run" / f"{name}.json"
