"""Turns what the user asks of `tessel up` into settings, for a new cluster or one that exists.

What is not asked for stays as it was. Nodes are added but never dropped, since they hold data.
"""

import itertools
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from tessel.launch.hosts import Machine, read_hosts
from tessel.launch.launcher import Launcher
from tessel.launch.slurm import SlurmLauncher, allocation
from tessel.launch.ssh import SshLauncher
from tessel.wire.cluster import (
    LOOPBACK,
    Cluster,
    ClusterError,
    LauncherName,
    NodePlan,
    Settings,
    SiteEtcd,
)

FEWEST_NODES = 2  #: Every output is kept on two.
_LAUNCHERS = {"local": Launcher, "ssh": SshLauncher, "slurm": SlurmLauncher, "other": Launcher}


@dataclass(frozen=True, kw_only=True)
class Wishes:
    """None means not asked for."""

    nodes: int | None = None
    slots: int | None = None
    memory: int | None = None
    store_size: int | None = None
    heads: int | None = None
    tls: bool | None = None
    site_etcd: SiteEtcd | None = None
    data: str | None = None
    hosts: Path | None = None
    slurm: bool = False


def launcher_of(cluster: Cluster) -> Launcher:
    return _LAUNCHERS[cluster.settings().launcher](cluster)


def plan(cluster: Cluster, wishes: Wishes) -> Settings:
    if wishes.hosts and wishes.slurm:
        raise ClusterError("give --hosts or --slurm, not both")
    old = cluster.settings() if cluster.exists() else None
    kind: LauncherName = "ssh" if wishes.hosts else "slurm" if wishes.slurm else "local"
    if old is not None:
        _check_unchanged(cluster, old, kind, wishes)
        kind = old.launcher
    job, machines = allocation() if kind == "slurm" else (None, _machines(old, wishes))
    settings = old or _new_settings(cluster, kind, machines, wishes)
    if kind == "slurm":
        settings = _move(replace(settings, allocation=job), machines)
    return replace(settings, nodes=_plan_nodes(settings, machines, wishes))


def check_heads(count: int, site_etcd: SiteEtcd | None) -> None:
    if site_etcd is None and count not in (1, 3):
        raise ClusterError(f"a cluster has 1 head or 3, not {count}, unless it uses --etcd")


def _machines(old: Settings | None, wishes: Wishes) -> list[Machine]:
    if wishes.hosts is not None:
        return read_hosts(wishes.hosts)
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
                f"{option} cannot be changed once a cluster exists ({cluster.path} has"
                f" {present}); leave it out, or use a new directory"
            )


def _new_settings(
    cluster: Cluster, kind: LauncherName, machines: list[Machine], wishes: Wishes
) -> Settings:
    cluster.check_unused()
    count = wishes.heads or (3 if kind == "ssh" else 1)
    check_heads(count, wishes.site_etcd)
    places = list(itertools.islice(itertools.cycle(machines), count))
    heads = _LAUNCHERS[kind](cluster).plan_heads(places, count > 1 and wishes.site_etcd is None)
    tls = kind != "local" if wishes.tls is None else wishes.tls
    return Settings(
        launcher=kind, tls=tls, heads=heads, site_etcd=wishes.site_etcd, data=wishes.data
    )


def _move(settings: Settings, machines: list[Machine]) -> Settings:
    """Give each member whose machine has gone to the machine that has the fewest of its kind."""
    moved = {}
    for plans in settings.heads, settings.nodes:
        load = Counter({machine.name: 0 for machine in machines})
        load.update(one.machine for one in plans if one.machine in load)
        for one in plans:
            if one.machine not in load:
                moved[one.name] = min(load, key=load.__getitem__)
                load[moved[one.name]] += 1
    heads = [replace(one, machine=moved.get(one.name, one.machine)) for one in settings.heads]
    nodes = [replace(one, machine=moved.get(one.name, one.machine)) for one in settings.nodes]
    return replace(settings, heads=heads, nodes=nodes)


def _plan_nodes(settings: Settings, machines: list[Machine], wishes: Wishes) -> list[NodePlan]:
    nodes = list(settings.nodes)
    if wishes.nodes is not None and wishes.nodes < max(len(nodes), FEWEST_NODES):
        raise ClusterError(
            f"the cluster has {len(nodes)} nodes; to have fewer, `tessel drain` some"
            if wishes.nodes >= FEWEST_NODES
            else f"a cluster needs {FEWEST_NODES} nodes or more, since each output is kept on two"
        )
    load = Counter({machine.name: 0 for machine in machines})
    load.update(node.machine for node in nodes if node.machine in load)
    names = (name for i in itertools.count() if (name := f"node{i}") not in settings.members)
    model = nodes[0] if nodes else NodePlan("", LOOPBACK if settings.launcher == "local" else "")
    while len(nodes) < (wishes.nodes or FEWEST_NODES) or not (wishes.nodes or all(load.values())):
        machine = min(load, key=load.__getitem__)
        load[machine] += 1
        nodes.append(replace(model, name=next(names), machine=machine))
    stated = {machine.name: machine for machine in machines}
    return [_sized(node, stated.get(node.machine), load[node.machine], wishes) for node in nodes]


def _sized(node: NodePlan, machine: Machine | None, sharers: int, wishes: Wishes) -> NodePlan:
    """A size in the hosts file comes first, then one on the command line, then the old one."""
    slots = max(1, machine.slots // sharers) if machine and machine.slots else wishes.slots
    memory = machine.memory // sharers if machine and machine.memory else wishes.memory
    return replace(
        node,
        slots=slots or node.slots,
        memory=memory or node.memory,
        store_size=wishes.store_size or node.store_size,
    )
