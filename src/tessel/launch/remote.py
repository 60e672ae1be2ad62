"""The far end of `tessel.launch.ssh`: one request on standard input, one line in reply."""

import os
import sys
from pathlib import Path

import msgspec

from tessel.launch import processes
from tessel.launch.etcd import find_etcd
from tessel.launch.launcher import Launcher
from tessel.launch.network import lasting_ports
from tessel.wire.cluster import Cluster, ClusterError
from tessel.wire.durable import write_durably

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


class IsRunning(msgspec.Struct, tag=True):
    name: str


class CountCores(msgspec.Struct, tag=True):
    pass


class Logs(msgspec.Struct, tag=True):
    names: list[str]
    lines: int
    containing: str


Request = Inspect | Start | Stop | IsRunning | CountCores | Logs


class Call(msgspec.Struct):
    version: int
    directory: str
    request: Request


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
        case IsRunning(name):
            return processes.is_running(cluster, name)
        case CountCores():
            return os.cpu_count()
        case Logs(names, lines, containing):
            return Launcher(cluster).logs(names, lines, containing)
    return True


def _install(cluster: Cluster, files: dict[str, bytes]) -> None:
    if cluster.exists() and (cluster.path / "key").read_bytes() != files["key"]:
        raise ClusterError(f"{cluster.path} holds another cluster; remove it, or use another path")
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
        reply = _carry_out(Cluster(Path(call.directory)), call.request)
    except (ClusterError, OSError) as error:
        sys.exit(str(error))
    sys.stdout.buffer.write(b"\n" + msgspec.json.encode(reply))


if __name__ == "__main__":
    main()
