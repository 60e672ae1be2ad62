"""The far end of `tessel.launch.ssh`: one request on standard input, one line in reply."""

import os
import sys
from pathlib import Path

import msgspec

from tessel.launch import processes
from tessel.launch.etcd import find_etcd
from tessel.launch.launcher import Launcher
from tessel.launch.network import lasting_ports
from tessel.net.cluster import Cluster
from tessel.system.durable import write_durably
from tessel.system.errors import ClusterError

VERSION = 1


class Inspect(msgspec.Struct, tag=True):
    ports: int
    needs_etcd: bool
    etcd: str | None


class Findings(msgspec.Struct):
    address: str  #: At which ssh reached the machine. Its name may mean something to ssh alone.
    caller: str
    ports: list[int]


class Start(msgspec.Struct, tag=True):
    files: dict[str, bytes]
    names: list[str]
    etcd: str | None


class Stop(msgspec.Struct, tag=True):
    pass


class StopNodes(msgspec.Struct, tag=True):
    names: list[str]


class IsRunning(msgspec.Struct, tag=True):
    name: str


class CountCores(msgspec.Struct, tag=True):
    pass


class Logs(msgspec.Struct, tag=True):
    names: list[str]
    lines: int
    containing: str


Request = Inspect | Start | Stop | StopNodes | IsRunning | CountCores | Logs


class Call(msgspec.Struct):
    version: int
    directory: str
    request: Request
    first_directory: str | None = None  #: The caller's may be a link to it, a copy or a new name.
    key: bytes | None = None


def _locate(call: Call) -> Cluster:
    """Return the caller's cluster on this machine, or the place for it. Never return another."""
    places = [Cluster(Path(one)) for one in (call.directory, call.first_directory) if one]
    if call.key is None or isinstance(call.request, Inspect | CountCores):
        return places[0]
    for cluster in places:
        if (key := cluster.path / "key").exists() and key.read_bytes() == call.key:
            return cluster
    _refuse_another(places[-1], call.key)
    return places[-1]


def _refuse_another(cluster: Cluster, key: bytes) -> None:
    if cluster.exists() and (cluster.path / "key").read_bytes() != key:
        raise ClusterError(f"{cluster.path} holds another cluster; remove it, or use another path")


def _carry_out(cluster: Cluster, request: Request) -> object:
    if isinstance(request, Inspect | Start) and request.etcd:
        os.environ["TESSEL_ETCD"] = request.etcd
    match request:
        case Inspect(ports, needs_etcd):
            if needs_etcd:
                find_etcd()
            caller, _, address, _ = os.environ["SSH_CONNECTION"].split()
            if ":" in address:
                raise ClusterError("ssh used IPv6, and Tessel needs IPv4; set TESSEL_SSH='ssh -4'")
            return Findings(address, caller, lasting_ports(ports, address))
        case Start(files, names):
            _install(cluster, files)
            Launcher(cluster).start_here(names)
        case Stop():
            processes.stop(cluster)
        case StopNodes(names):
            processes.stop(cluster, names)
        case IsRunning(name):
            return processes.is_running(cluster, name)
        case CountCores():
            return os.cpu_count()
        case Logs(names, lines, containing):
            return Launcher(cluster).logs(names, lines, containing)
    return True


def _install(cluster: Cluster, files: dict[str, bytes]) -> None:
    _refuse_another(cluster, files["key"])
    for name, content in files.items():
        path = cluster.path / name
        if not path.exists() or path.read_bytes() != content:
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            write_durably(path, content)


def main() -> None:
    fields = msgspec.json.decode(sys.stdin.buffer.read())
    if fields["version"] != VERSION:
        sys.exit(f"Tessel here takes requests of version {VERSION}, not {fields['version']}")
    call = msgspec.json.decode(msgspec.json.encode(fields), type=Call)
    try:
        reply = _carry_out(_locate(call), call.request)
    except (ClusterError, OSError) as error:
        sys.exit(str(error))
    sys.stdout.buffer.write(b"\n" + msgspec.json.encode(reply))


if __name__ == "__main__":
    main()
