"""Members on this machine.

A running member holds a lock on its file in the cluster's run/ folder. The kernel drops the lock
however the process ends, so neither a stale file nor a reused process id can pass for a member.
Its keeper, if it has one, holds another; see `tessel.launch.keeper`.
"""

import contextlib
import errno
import fcntl
import os
import re
import signal
import socket
import struct
import sys
import time
from collections.abc import Collection
from os.path import samestat
from pathlib import Path
from urllib.parse import quote

import msgspec

from tessel.net.cluster import Cluster
from tessel.protocol.wording import some_of
from tessel.system.errors import ClusterError
from tessel.system.locks import UNSUPPORTED, no_locks

_STOP_SECONDS = 10.0
_FLOCK = struct.Struct("hhqqi4x")  # Its kind, three fields for its range, and its holder.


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


def claim_keeper(cluster: Cluster, name: str) -> None:
    """Mark this process as a member's keeper. One that waits to start it again gives way."""
    path = _keeper_file(cluster, name)
    path.parent.mkdir(mode=0o700, exist_ok=True)
    if not is_running(cluster, name):
        _await_unlocked(_signal_holders([path], signal.SIGTERM))
    if (descriptor := lock(path)) is None:
        raise ClusterError(f"{name} of the cluster {cluster.path} is already running")
    os.ftruncate(descriptor, 0)
    os.write(descriptor, msgspec.json.encode({"pid": os.getpid()}))


def claim_gpus(cluster: Cluster, wanted: tuple[str, ...]) -> tuple[str, ...]:
    """Hold those that no other node of this machine has, for as long as this process lives."""
    # Slurm may number each allocation's devices from 0.
    place = socket.gethostname(), os.environ.get("SLURM_JOB_ID", "")
    files = {gpu: quote("-".join((*place, gpu)), safe="") + ".gpu" for gpu in wanted}
    return tuple(gpu for gpu in wanted if lock(cluster.path / "run" / files[gpu]) is not None)


def is_running(cluster: Cluster, name: str) -> bool:
    return is_locked(_run_file(cluster, name))


def is_locked(path: Path) -> bool:
    """Return whether another process has a file's `lock`."""
    try:
        with path.open("rb") as file:
            os.lockf(file.fileno(), os.F_TEST, 0)
    except (BlockingIOError, PermissionError):
        return True
    except OSError as error:
        if error.errno not in (errno.ENOENT, *UNSUPPORTED):  # Without locks, none can start.
            raise
    return False


def local_processes(cluster: Cluster) -> dict[str, Process]:
    """Return the members that run, or last ran, on this machine."""
    found = _processes(cluster)
    return {name: one for name, one in found.items() if one.machine == socket.gethostname()}


def members_command(cluster: Cluster, action: str, *words: str) -> list[str]:
    """Return a command line for `tessel.cli.members`."""
    return [sys.executable, "-P", "-m", "tessel.cli.members", action, str(cluster.path), *words]


def drop_stale_addresses(cluster: Cluster) -> None:
    """In a copy of a running cluster's directory, they would lead its nodes to the original."""
    for file in (cluster.path / "addresses").glob("[!.]*"):
        _run_file(cluster, file.name).parent.mkdir(mode=0o700, exist_ok=True)
        if (descriptor := lock(_run_file(cluster, file.name))) is not None:
            cluster.withdraw_address(file.name)
            os.close(descriptor)


def forget(cluster: Cluster, name: str) -> None:
    """Drop the trace of a member that has left for good."""
    _run_file(cluster, name).unlink(missing_ok=True)
    _keeper_file(cluster, name).unlink(missing_ok=True)


def stop(cluster: Cluster, names: Collection[str] | None = None) -> None:
    """Stop all or some of this machine's members, nodes first, and wait until they have gone."""
    found = _processes(cluster)
    found = found if names is None else {name: found[name] for name in found.keys() & names}
    for role in "node", "head":
        chosen = [name for name in found if found[name].role == role]
        # Keepers come first, or they would take a SIGKILL for a death.
        files = [file(cluster, name) for file in (_keeper_file, _run_file) for name in chosen]
        for number in signal.SIGTERM, signal.SIGKILL:
            _await_unlocked(_signal_holders(files, number))
    check_stopped(cluster, found.keys() & local_processes(cluster).keys())


def check_stopped(cluster: Cluster, names: Collection[str] | None = None) -> None:
    """Raise if these members, or any, run on a machine that shares the directory."""
    found = _processes(cluster)
    if left := await_end(cluster, sorted(found if names is None else found.keys() & names)):
        places = [f"{name} (process {found[name].pid} on {found[name].machine})" for name in left]
        raise ClusterError(
            f"could not stop {some_of(places)}; run `tessel down` there, as the same account and"
            " in the same container"
        )


def _processes(cluster: Cluster) -> dict[str, Process]:
    found = {}
    for file in (cluster.path / "run").glob("*.json"):
        with contextlib.suppress(msgspec.DecodeError, FileNotFoundError):  # It is being changed.
            found[file.stem] = msgspec.json.decode(file.read_bytes(), type=Process)
    return found


def _signal_holders(files: list[Path], number: int) -> list[Path]:
    """Return the files whose holders have had the signal."""
    signalled = []
    for file in files:
        with contextlib.suppress(OSError):  # It has ended, or is not ours to signal.
            if pid := _holder(file):
                os.kill(pid, number)
                signalled.append(file)
                os.kill(pid, signal.SIGCONT)
    return signalled


def _holder(path: Path) -> int | None:
    """Return the process that has the file locked, if it is one that we can see.

    The id in the file is another process's outside the member's container or machine.
    """
    with path.open("rb") as file:
        answer = fcntl.fcntl(file, fcntl.F_GETLK, _FLOCK.pack(fcntl.F_WRLCK, 0, 0, 0, 0))
        kind, *_, holder = _FLOCK.unpack(answer)
        claimed, locked = re.search(rb'"pid":(\d+)', file.read()), os.fstat(file.fileno())
    # A network file system may name no holder, or one on another machine.
    for pid in {holder, int(claimed[1]) if claimed else 0} - {os.getpid()}:
        for descriptor in Path(f"/proc/{pid}/fd").glob("*") if kind != fcntl.F_UNLCK else ():
            with contextlib.suppress(OSError):
                if descriptor.readlink().name == path.name and samestat(descriptor.stat(), locked):
                    return int(pid)
    return None


def await_end(cluster: Cluster, names: list[str]) -> list[str]:
    """Return those that still run."""
    left = _await_unlocked([_run_file(cluster, name) for name in names])
    return [file.stem for file in left]


def _await_unlocked(files: list[Path]) -> list[Path]:
    deadline = time.monotonic() + _STOP_SECONDS
    while (files := [*filter(is_locked, files)]) and time.monotonic() < deadline:
        time.sleep(0.01)
    return files


def _keeper_file(cluster: Cluster, name: str) -> Path:
    return cluster.path / "run" / f"{name}.keeper"


def _run_file(cluster: Cluster, name: str) -> Path:
    return cluster.path / "run" / f"{name}.json"
