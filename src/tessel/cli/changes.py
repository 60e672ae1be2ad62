"""Bringing a cluster up, and taking a node out of it."""

import sys
import time

from msgspec.structs import replace

from tessel.cli.survey import ClusterState, MemberState, NodeState, ask_heads, survey
from tessel.launch import processes
from tessel.launch.launcher import Launcher, describe_failures
from tessel.launch.plans import FEWEST_NODES, Wishes, launcher_of, plan
from tessel.wire.cluster import Cluster, ClusterError
from tessel.wire.heads import DrainNode
from tessel.wire.sizes import format_size

READY_SECONDS = 120.0
_POLL_SECONDS = 0.05
_CHECK_SECONDS = 2.0
_MOST_CHECKED = 3


def bring_up(cluster: Cluster, wishes: Wishes) -> tuple[ClusterState, str]:
    """Start the members that are not running, and wait until they are ready.

    A large cluster always has a dead machine. If the rest can do without those that were out of
    reach, return what went wrong with them too.
    """
    settings = plan(cluster, wishes)
    if not cluster.exists() or cluster.settings() != settings:
        cluster.save(settings)
    launcher = launcher_of(cluster)
    failures = launcher.start()
    planned = {name for name, one in settings.members.items() if one.machine not in failures}
    if failures and not _can_do_with(cluster, planned):
        raise ClusterError(describe_failures(failures))
    began = checked = time.monotonic()
    while True:
        state = survey(cluster)
        members: list[MemberState] = [*state.heads, *state.nodes]
        waiting = [one for one in members if one.name in planned and not one.ready]
        if not waiting:
            return state, describe_failures(failures)
        if time.monotonic() - checked > _CHECK_SECONDS:
            _check_running(launcher, [one.name for one in waiting if not one.alive])
            checked = time.monotonic()
        reasons = "".join(f"\n  {one.name}: {one.problem}" for one in waiting[:20])
        if any(one.needs_operator for one in state.heads) or checked - began > READY_SECONDS:
            raise ClusterError(f"the cluster is not ready; see `tessel logs`:{reasons}")
        time.sleep(_POLL_SECONDS)


def _can_do_with(cluster: Cluster, names: set[str]) -> bool:
    settings = cluster.settings()
    if sum(node.name in names for node in settings.nodes) < FEWEST_NODES:
        return False
    # etcd needs every head in order to start, though not to carry on.
    return all(head.name in names for head in settings.heads) or survey(cluster).knows_jobs


def _check_running(launcher: Launcher, names: list[str]) -> None:
    for name in names[:_MOST_CHECKED]:
        if not launcher.is_running(name):
            log = launcher.logs([name], lines=10)[name]
            raise ClusterError("\n  ".join([f"{name} failed to start; its log ends:", *log]))


def drain_node(cluster: Cluster, name: str) -> None:
    """Wait for a node's work to end and its data to move. Then stop it, and start it no more."""
    nodes = survey(cluster).nodes
    node = _find(nodes, name)
    if sum(one.ready and not one.draining for one in nodes if one is not node) < FEWEST_NODES:
        raise ClusterError(f"draining {name} would leave too few nodes to keep two copies")
    if not node.ready:
        print(f"tessel: {name} is down; jobs copy its data again from elsewhere", file=sys.stderr)
    else:
        _wait_until_empty(cluster, name)
        while any(one.name == name and one.ready for one in survey(cluster).nodes):
            ask_heads(cluster, DrainNode(name, stop=True))
    settings = cluster.settings()
    cluster.save(replace(settings, nodes=[one for one in settings.nodes if one.name != name]))
    processes.forget(cluster, name)


def _wait_until_empty(cluster: Cluster, name: str) -> None:
    said, empty_before = "", False
    while True:
        ask_heads(cluster, DrainNode(name, stop=False))
        node = _find(survey(cluster).nodes, name)
        if not node.ready:
            raise ClusterError(f"{name} went out of reach before it was empty")
        empty = node.draining and not node.stored_bytes and not node.busy_cores
        if empty and empty_before:  # Twice, since masters take a moment to hear of the change.
            return
        empty_before = empty
        left = f"{format_size(node.stored_bytes)} and {node.busy_cores} busy cores"
        if not empty and said != (said := left):
            print(f"tessel: {name} still has {left}", file=sys.stderr)
        time.sleep(1)


def _find(nodes: list[NodeState], name: str) -> NodeState:
    for node in nodes:
        if node.name == name:
            return node
    raise ClusterError(f"there is no node {name!r}; `tessel status` lists them")
