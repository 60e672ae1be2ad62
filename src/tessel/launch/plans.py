"""Turns what the user asks of `tessel up` into settings, for a new cluster or one that exists.

What is not asked for stays as it was. Nodes are added but never dropped, since they hold data.
"""

import itertools
import os
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from tessel.launch.hosts import Machine
from tessel.launch.launcher import Launcher
from tessel.launch.processes import is_running
from tessel.launch.resources import share
from tessel.launch.slurm import SlurmLauncher, allocation
from tessel.launch.ssh import SshLauncher
from tessel.net.cluster import LOOPBACK, Cluster, LauncherName, NodePlan, Settings, SiteEtcd
from tessel.system.errors import ClusterError

FEWEST_NODES = 2  #: Every output is kept on two.
_LAUNCHERS = {"local": Launcher, "ssh": SshLauncher, "slurm": SlurmLauncher, "other": Launcher}


@dataclass(frozen=True, kw_only=True)
class Wishes:
    """None means not asked for."""

    nodes: int | None = None
    slots: int | None = None
    memory: int | None = None
    store_size: int | None = None
    local: str | None = None
    heads: int | None = None
    tls: bool | None = None
    site_etcd: SiteEtcd | None = None
    data: str | None = None
    hosts: list[Machine] | None = None
    slurm: bool = False
    restart: bool | None = None
    avoided: frozenset[str] = frozenset()  #: Machines of the allocation that do not answer.


def launcher_of(cluster: Cluster) -> Launcher:
    return _LAUNCHERS[cluster.owners_settings().launcher](cluster)


def plan(cluster: Cluster, wishes: Wishes) -> Settings:
    if wishes.hosts and wishes.slurm:
        raise ClusterError("give --hosts or --slurm, not both")
    old = cluster.owners_settings() if cluster.exists() else None
    kind: LauncherName = "ssh" if wishes.hosts else "slurm" if wishes.slurm else "local"
    if old is not None:
        _check_unchanged(cluster, old, kind, wishes)
        kind = old.launcher
    SshLauncher(cluster).check_counts(wishes.hosts or [])
    job, machines = allocation() if kind == "slurm" else (None, _machines(old, wishes))
    machines = [machine for machine in machines if machine.name not in wishes.avoided]
    if old is not None and kind == "slurm":
        SlurmLauncher(cluster).check_free()
    settings = old or _new_settings(cluster, kind, machines, wishes)
    if kind == "slurm":  # Even the same job can lose machines, or be requeued onto others.
        running = {name for name in settings.members if is_running(cluster, name)}
        addresses = list(dict.fromkeys(machine.address for machine in machines))
        settings = _move(replace(settings, allocation=job, addresses=addresses), machines, running)
    if kind == "ssh" and not settings.directory:
        settings = replace(settings, directory=str(cluster.path))
    if wishes.restart is not None:
        settings = replace(settings, restart=wishes.restart)
    return replace(settings, nodes=_plan_nodes(settings, machines, wishes))


def site_etcd(
    etcd: list[str] | None,
    etcd_ca: str | None,
    etcd_cert: str | None,
    etcd_key: str | None,
    etcd_login: str | None,
) -> SiteEtcd | None:
    files = etcd_ca, etcd_cert, etcd_key, etcd_login
    if not etcd and any(files):
        raise ClusterError("--etcd-login, --etcd-ca, --etcd-cert and --etcd-key go with --etcd")
    return SiteEtcd(etcd, *files) if etcd else None


def check_heads(count: int, site_etcd: SiteEtcd | None) -> None:
    if site_etcd is None and count not in (1, 3):
        raise ClusterError(f"a cluster has 1 head or 3, not {count}, unless it uses --etcd")


def _machines(old: Settings | None, wishes: Wishes) -> list[Machine]:
    if wishes.hosts is not None:
        return wishes.hosts
    names = dict.fromkeys(node.machine for node in old.nodes) if old else {}
    return [Machine(name) for name in names or [""]]


def _check_unchanged(cluster: Cluster, old: Settings, kind: LauncherName, wishes: Wishes) -> None:
    if old.launcher == "other":
        raise ClusterError(
            f"{cluster.path} was made by `tessel init`, for another launcher;"
            " start its members with `tessel head` and `tessel node`"
        )
    fixed = {
        "--hosts or --slurm": (None if kind == "local" else kind, old.launcher),
        "--heads": (wishes.heads, len(old.heads)),
        "--tls": (wishes.tls, old.tls),
        "--etcd": (wishes.site_etcd, old.site_etcd),
        "--data": (wishes.data, old.data),
    }
    for option, (wished, present) in fixed.items():
        if wished is not None and wished != present:
            raise ClusterError(
                f"{option} cannot be changed once a cluster exists, and {cluster.path} was made"
                " otherwise; leave it out, or use a new directory"
            )


def _new_settings(
    cluster: Cluster, kind: LauncherName, machines: list[Machine], wishes: Wishes
) -> Settings:
    cluster.check_unused()
    count = wishes.heads or (3 if kind == "ssh" else 1)
    check_heads(count, wishes.site_etcd)
    with_etcd = count > 1 and wishes.site_etcd is None
    heads = _LAUNCHERS[kind](cluster).plan_heads(machines, count, with_etcd)
    tls = kind != "local" if wishes.tls is None else wishes.tls
    return Settings(
        launcher=kind,
        tls=tls,
        heads=heads,
        site_etcd=wishes.site_etcd,
        data=wishes.data,
        owner=os.geteuid(),
    )


def _move(settings: Settings, machines: list[Machine], running: set[str]) -> Settings:
    """Spread the members evenly over an allocation. Those that can stay where they were do."""
    moved: dict[str, str] = {}
    for plans in settings.heads, settings.nodes:
        load = dict.fromkeys((machine.name for machine in machines), 0)
        homeless = []
        fair = max(1, len(plans) // len(machines))
        for one in plans:
            if one.machine in load and (one.name in running or load[one.machine] < fair):
                load[one.machine] += 1
            else:
                homeless.append(one.name)
        moved |= dict(zip(homeless, _emptiest(load), strict=False))
    heads = [replace(one, machine=moved.get(one.name, one.machine)) for one in settings.heads]
    nodes = [replace(one, machine=moved.get(one.name, one.machine)) for one in settings.nodes]
    return replace(settings, heads=heads, nodes=nodes)


def _emptiest(load: dict[str, int]) -> Iterator[str]:
    """Yield the machine for each further member: always the first of those that have fewest."""
    for level in itertools.count(min(load.values())):
        yield from (machine for machine, count in load.items() if count <= level)


def _plan_nodes(settings: Settings, machines: list[Machine], wishes: Wishes) -> list[NodePlan]:
    nodes = list(settings.nodes)
    if wishes.nodes is not None and wishes.nodes < max(len(nodes), FEWEST_NODES):
        raise ClusterError(
            f"the cluster has {len(nodes)} nodes; to have fewer, `tessel drain` some"
            if wishes.nodes >= FEWEST_NODES
            else f"a cluster needs {FEWEST_NODES} nodes or more, since each output is kept on two"
        )
    counts = Counter(node.machine for node in nodes)
    load = {machine.name: counts[machine.name] for machine in machines}
    taken = settings.members
    names = (name for i in itertools.count() if (name := f"node{i}") not in taken)
    model = nodes[0] if nodes else NodePlan("", LOOPBACK if settings.launcher == "local" else "")
    unused = sum(not count for count in load.values())
    wanted = wishes.nodes or max(len(nodes) + unused, FEWEST_NODES)
    for machine in itertools.islice(_emptiest(load), wanted - len(nodes)):
        nodes.append(replace(model, name=next(names), machine=machine))
    stated = {machine.name: machine for machine in machines}
    sharers: dict[str, list[str]] = {}
    for node in nodes:
        sharers.setdefault(node.machine, []).append(node.name)
    return [_sized(node, stated.get(node.machine), sharers[node.machine], wishes) for node in nodes]


def _sized(node: NodePlan, machine: Machine | None, sharers: list[str], wishes: Wishes) -> NodePlan:
    """A size in the hosts file comes first, then one on the command line, then the old one."""
    slots, memory = wishes.slots, wishes.memory
    if machine and machine.slots:
        slots = share(machine.slots, node.name, sharers)
    if machine and machine.memory:
        memory = share(machine.memory, node.name, sharers)
    return replace(
        node,
        slots=slots or node.slots,
        memory=memory or node.memory,
        store_size=wishes.store_size or node.store_size,
        local=wishes.local or node.local,
    )
