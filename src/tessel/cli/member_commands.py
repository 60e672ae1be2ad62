"""Commands with which any other launcher can build a cluster."""

import re
import socket
from typing import Annotated

import typer

from tessel.cli import options
from tessel.cli.survey import ask_heads
from tessel.launch.network import is_loopback
from tessel.launch.plans import check_heads
from tessel.wire.cluster import Cluster, ClusterError, HeadPlan, NodePlan, Settings
from tessel.wire.heads import Survey

_HEAD = re.compile(r"(\w[\w.-]*):(\d{1,5})(?::(\d{1,5}):(\d{1,5}))?", re.ASCII)
_NAME = re.compile(r"\w[\w.-]{0,99}", re.ASCII)


def init(
    directory: options.Directory,
    heads: Annotated[
        list[str],
        typer.Option(
            "--head",
            metavar="HOST:PORT",
            help="Once for each head. etcd takes the next two ports, or HOST:PORT:CLIENT:PEER.",
        ),
    ],
    data: options.DataRoot = None,
    tls: options.Tls = None,
    etcd: options.EtcdUrls = None,
    etcd_ca: options.EtcdAuthority = None,
    etcd_cert: options.EtcdCertificate = None,
    etcd_key: options.EtcdKey = None,
) -> None:
    """Write a cluster's directory, to copy to each machine, without starting anything."""
    cluster = Cluster(directory)
    cluster.check_unused()
    site = options.site_etcd(etcd, etcd_ca, etcd_cert, etcd_key)
    check_heads(len(heads), site)
    with_etcd = len(heads) > 1 and site is None
    plans = [_plan_head(f"head{i}", text, with_etcd) for i, text in enumerate(heads)]
    _check_ports(plans)
    if tls is None:
        tls = not all(is_loopback(plan.host) for plan in plans)
    root = None if data is None else str(data.absolute())
    cluster.save(Settings(launcher="other", tls=tls, heads=plans, site_etcd=site, data=root))
    for plan in plans:
        print(f"On {plan.host}: tessel head --cluster {directory} --name {plan.name}")


def head(
    directory: options.Directory,
    name: Annotated[str | None, typer.Option(help="Which head, if there are several.")] = None,
    data_dir: options.DataDirectory = None,
) -> None:
    """Run one head in the foreground. In a new directory, it makes a cluster on this machine."""
    from tessel.cli.members import serve

    cluster = Cluster(directory)
    if not cluster.exists() and name is None:
        cluster.check_unused()
        cluster.save(Settings(launcher="other", heads=[HeadPlan("head0")]))
    plans = {plan.name: plan for plan in cluster.settings().heads}
    if name is None and len(plans) == 1:
        [name] = plans
    if name not in plans:
        raise ClusterError(f"say which head this is with --name: {', '.join(plans)}")
    serve(cluster, plans[name], data_dir)


def node(
    directory: options.Directory,
    name: Annotated[str | None, typer.Option(help="Default: this machine's name.")] = None,
    slots: options.Slots = None,
    memory: options.Memory = None,
    store_size: options.StoreSize = None,
    data_dir: options.DataDirectory = None,
    host: Annotated[
        str, typer.Option(help="Its address. Default: this machine's, on the way to a head.")
    ] = "",
    port: Annotated[int, typer.Option(min=0, max=65535, help="Default: any free one.")] = 0,
    machine: Annotated[
        str | None, typer.Option(help="Nodes that fail together share this. Default: host name.")
    ] = None,
) -> None:
    """Run one node in the foreground."""
    from tessel.cli.members import serve

    cluster, name = Cluster(directory), name or socket.gethostname()
    settings = cluster.settings()
    if not _NAME.fullmatch(name):
        raise ClusterError(f"{name!r} cannot name a node; use letters, digits, `.`, `-` and `_`")
    known = settings.members.get(name, NodePlan(name, "", machine=name))
    if isinstance(known, HeadPlan):
        raise ClusterError(f"{name} is the name of a head; choose another with --name")
    ask_heads(cluster, Survey(nodes=False))  # With the wrong key, stop now rather than retry.
    plan = NodePlan(
        name,
        host or known.host,
        slots or known.slots,
        memory or known.memory,
        store_size or known.store_size,
        known.machine,
    )
    serve(cluster, plan, data_dir, port=port, machine=machine)


def _plan_head(name: str, text: str, with_etcd: bool) -> HeadPlan:
    match = _HEAD.fullmatch(text.strip())
    if match is None:
        raise ClusterError(f"{text!r} is not a head's address, such as alpha:7700")
    port = int(match[2])
    ports = [port, int(match[3] or port + 1), int(match[4] or port + 2)] if with_etcd else [port]
    if not all(0 < one < 2**16 for one in ports):
        raise ClusterError(f"{text!r} calls for a port outside 1 to 65535")
    return HeadPlan(name, match[1], port, *ports[1:])  # type: ignore[arg-type]


def _check_ports(plans: list[HeadPlan]) -> None:
    taken = set()
    for plan in plans:
        for port in filter(None, (plan.port, plan.etcd_client_port, plan.etcd_peer_port)):
            if (plan.host, port) in taken:
                raise ClusterError(
                    f"port {port} of {plan.host} is needed twice (etcd takes two for each head)"
                )
            taken.add((plan.host, port))
