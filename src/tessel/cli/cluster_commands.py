"""Commands that start, show and stop a cluster."""

import argparse
import os
import sys
import time
from pathlib import Path
from typing import Any

from tessel.cli import options, tables
from tessel.cli.changes import bring_down, bring_up, drain_nodes
from tessel.cli.options import command, flag, number, option
from tessel.cli.survey import NodeState, ask_heads, survey, survey_all
from tessel.launch.hosts import MAX_MACHINES, read_hosts
from tessel.launch.plans import Wishes, site_etcd
from tessel.net.cluster import Cluster
from tessel.protocol.heads import AskStanding, Done, Recover, Standing
from tessel.protocol.wording import plural, some_of
from tessel.system.errors import ClusterError


@command(
    options.CLUSTER,
    number("--nodes", among=range(MAX_MACHINES + 1), help="default: one a machine, at least 2"),
    *options.NODE_SIZES,
    number("--heads", among=range(1, 10), help="1 or 3; any with --etcd (default: 3 with --hosts)"),
    option("--hosts", type=Path, metavar="FILE", help="use these machines, over ssh"),
    flag("--slurm", "use this Slurm allocation"),
    option(
        "--restart",
        action=argparse.BooleanOptionalAction,
        help="start a member again when it dies (default: $TESSEL_RESTART, or yes)",
    ),
    *options.FOUNDATION,
)
def up(directory: Path, hosts: Path | None, **given: Any) -> None:
    """Start a cluster, or those of its members that are not running."""
    site = site_etcd(*map(given.pop, ("etcd", "etcd_ca", "etcd_cert", "etcd_key", "etcd_login")))
    if given["restart"] is None:
        given["restart"] = _restart_by_variable()
    wishes = Wishes(hosts=read_hosts(hosts) if hosts else None, site_etcd=site, **given)
    cluster = Cluster(directory)
    state, trouble = bring_up(cluster, wishes)
    ready = [node for node in state.nodes if node.ready]
    slots = sum(node.cores for node in ready)
    print(f"{cluster.path} is ready: {plural(len(ready), 'node')}, {plural(slots, 'slot')}.")
    _say_what_stays(cluster, wishes, ready)
    if trouble:
        sys.stdout.flush()
        raise ClusterError(f"{trouble}\nMend them and run `tessel up`, or drain their nodes.")


def _restart_by_variable() -> bool | None:
    word, meanings = os.environ.get("TESSEL_RESTART", ""), {"": None, "yes": True, "no": False}
    if word not in meanings:
        raise ClusterError(f"TESSEL_RESTART is {word!r}; set it to yes or no")
    return meanings[word]


def _say_what_stays(cluster: Cluster, wishes: Wishes, ready: list[NodeState]) -> None:
    plans = {plan.name: plan for plan in cluster.settings().nodes}
    if any(
        plans[node.name].slots not in (0, node.cores)
        or plans[node.name].memory not in (0, node.memory)
        for node in ready
        if node.name in plans
    ):
        print("Nodes that were running keep their sizes until `tessel down` and `tessel up`.")
    listed = {machine.name for machine in wishes.hosts or []}
    if listed and (left := [name for name in plans if plans[name].machine not in listed]):
        print(f"Not in the hosts file, but kept until you `tessel drain` them: {some_of(left)}.")


@command(options.CLUSTER)
def down(directory: Path) -> None:
    """Stop a cluster. Unfinished jobs resume after the next `tessel up`."""
    cluster = Cluster(directory)
    bring_down(cluster)
    print(f"{cluster.path} is down. Its data is kept.")


@command(
    options.CLUSTER_OR_EMBEDDED,
    option("--all", dest="every", action="store_true", help="list every node of a large cluster"),
    options.JSON,
)
def status(directory: Path | None, every: bool, json: bool) -> None:
    """Show a cluster's members and jobs."""
    state = survey_all(directory)
    if json:
        tables.show_json(state)
        return
    if state.heads:
        tables.show_heads(state.heads)
        print()
    if state.nodes:
        tables.show_nodes(state.nodes, every)
        print()
    if state.knows_jobs:
        tables.show_jobs(state.jobs)
    else:
        print("No head can list the jobs. `tessel up` starts the members that are down.")


@command(
    option("nodes", nargs="*", metavar="NODE", help="as `tessel status` names it"),
    options.CLUSTER,
    option("--machine", nargs="+", default=[], metavar="NAME", help="all nodes on these machines"),
)
def drain(directory: Path, nodes: list[str], machine: list[str]) -> None:
    """Move some nodes' work and data to the others, then take them out."""
    if not nodes and not machine:
        raise ClusterError("name the nodes to drain, or give --machine")
    print(f"Drained {some_of(drain_nodes(Cluster(directory), nodes, machine))}.")


@command(
    options.CLUSTER,
    option("--from", dest="only", metavar="HEAD", help="carry on from this head's disk alone"),
)
def recover(directory: Path, only: str | None) -> None:
    """Let etcd start without the heads that are lost.

    If only one sound disk is left, the latest records may be lost.
    """
    cluster = Cluster(directory)
    settings = cluster.owners_settings()
    if not settings.runs_etcd:
        raise ClusterError("this cluster's heads do not run etcd, so there is none to recover")
    if only is not None and only not in [head.name for head in settings.heads]:
        raise ClusterError(f"there is no head {only!r}; `tessel status` lists them")
    if survey(cluster).knows_jobs:
        raise ClusterError("etcd has a majority, so there is nothing to recover")
    standings = ask_heads(cluster, AskStanding()).values()
    known = [one.generation + 1 for one in standings if isinstance(one, Standing)]
    # The clock orders this after recoveries of which only the lost heads know.
    answers = ask_heads(cluster, Recover(only, max([time.time_ns(), *known])))
    told = sorted(name for name, answer in answers.items() if isinstance(answer, Done))
    if not told:
        raise ClusterError("no head is running; start those that are left, then try again")
    print(f"Told {', '.join(told)}. `tessel status` shows when they are in service.")
