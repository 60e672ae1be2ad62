"""Commands that start, show and stop a cluster."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from tessel.cli import options, tables
from tessel.cli.survey import ask_heads, survey
from tessel.cli.up import bring_up, drain_node
from tessel.launch.hosts import MAX_MACHINES
from tessel.launch.plans import Wishes, launcher_of
from tessel.wire.cluster import Cluster, ClusterError
from tessel.wire.heads import Done, Recover


def up(
    directory: options.Directory,
    nodes: Annotated[
        int | None, typer.Option(max=MAX_MACHINES, help="Default: one a machine, and at least 2.")
    ] = None,
    slots: options.Slots = None,
    memory: options.Memory = None,
    store_size: options.StoreSize = None,
    heads: Annotated[
        int | None, typer.Option(min=1, max=9, help="1, or 3 with etcd. Default: 3 with --hosts.")
    ] = None,
    hosts: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Use these machines, over ssh.")
    ] = None,
    slurm: Annotated[bool, typer.Option("--slurm", help="Use this Slurm allocation.")] = False,
    data: options.DataRoot = None,
    tls: options.Tls = None,
    etcd: options.EtcdUrls = None,
    etcd_ca: options.EtcdAuthority = None,
    etcd_cert: options.EtcdCertificate = None,
    etcd_key: options.EtcdKey = None,
) -> None:
    """Start a cluster, or those of its members that are not running, and wait until it is ready."""
    wishes = Wishes(
        nodes=nodes,
        slots=slots,
        memory=memory,
        store_size=store_size,
        heads=heads,
        tls=tls,
        site_etcd=options.site_etcd(etcd, etcd_ca, etcd_cert, etcd_key),
        data=None if data is None else str(data.absolute()),
        hosts=hosts,
        slurm=slurm,
    )
    cluster = Cluster(directory)
    ready = [node for node in bring_up(cluster, wishes).nodes if node.ready]
    print(f"{cluster.path} is ready: {len(ready)} nodes, {sum(n.cores for n in ready)} slots.")
    if slots and not hosts and any(node.cores != slots for node in ready):
        print("Nodes that were running keep their sizes until `tessel down` and `tessel up`.")


def down(directory: options.Directory) -> None:
    """Stop a cluster. Its data stays, so unfinished jobs resume after the next `tessel up`."""
    launcher_of(Cluster(directory)).stop()


def status(directory: options.Directory, json: options.Json = False) -> None:
    """Show a cluster's members and jobs."""
    state = survey(Cluster(directory))
    if json:
        print(msgspec.json.format(msgspec.json.encode(state)).decode())
        return
    tables.show_heads(state.heads)
    print()
    tables.show_nodes(state.nodes)
    if state.knows_jobs:
        print()
        tables.show_jobs(state.jobs)


def drain(directory: options.Directory, node: str) -> None:
    """Move a node's work and data to the others, then take it out of the cluster."""
    drain_node(Cluster(directory), node)


def recover(
    directory: options.Directory,
    only: Annotated[
        str | None,
        typer.Option("--from", metavar="HEAD", help="Carry on from this head's disk alone."),
    ] = None,
) -> None:
    """Let etcd start without the heads that are lost. Records that only they had are lost too."""
    cluster = Cluster(directory)
    settings = cluster.settings()
    if not settings.runs_etcd:
        raise ClusterError("this cluster's heads do not run etcd, so there is none to recover")
    if only is not None and only not in [head.name for head in settings.heads]:
        raise ClusterError(f"there is no head {only!r}; `tessel status` lists them")
    if survey(cluster).knows_jobs:
        raise ClusterError("etcd has a majority, so there is nothing to recover")
    answers = ask_heads(cluster, Recover(only))
    told = sorted(name for name, answer in answers.items() if isinstance(answer, Done))
    if not told:
        raise ClusterError("no head is running; start those that are left, then try again")
    print(f"Told {', '.join(told)}. `tessel status` shows when they are in service.")
