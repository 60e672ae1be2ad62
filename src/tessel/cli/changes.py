"""Bringing a cluster up and down, and taking nodes out of it."""

import asyncio
import dataclasses
import math
import sys
import time

from msgspec.structs import replace

from tessel.cli.survey import (
    SHORT_ID,
    ClusterState,
    MemberState,
    NodeState,
    all_jobs,
    ask_heads,
    survey,
)
from tessel.launch import processes
from tessel.launch.launcher import Launcher, describe_failures
from tessel.launch.plans import FEWEST_NODES, Wishes, launcher_of, plan
from tessel.launch.slurm import SilentMachines
from tessel.master.caretaker import repair
from tessel.net.cluster import STARTED_WITH, Cluster, DamagedSettings
from tessel.protocol.heads import DrainNode, Overview, Survey
from tessel.protocol.sizes import format_size
from tessel.protocol.wording import TO_MEND, plural, some_of
from tessel.system.durable import write_durably
from tessel.system.errors import ClusterError

READY_SECONDS = 120.0
_REFUSED_SECONDS = 3.0  # For a site's etcd, one of whose other members may yet let us in.
_POLL_SECONDS = 0.05
_CHECK_SECONDS = 2.0
_MOST_CHECKED = 3
_REPAIR_SECONDS = 60.0  # For a running job to mend one more pack.


def bring_up(cluster: Cluster, wishes: Wishes) -> tuple[ClusterState, str]:
    """Start the members that are not running, and wait until they are ready.

    A large cluster always has a dead machine. If the rest can do without those that were out of
    reach, return what went wrong with them too.
    """
    launcher, failures = _launch(cluster, wishes)
    settings = cluster.settings()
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
        is_refused = settings.site_etcd and all(TO_MEND in one.problem for one in state.heads)
        patience = _REFUSED_SECONDS if is_refused else READY_SECONDS
        # A head that has only now started has not heard of another's recovery.
        is_stuck = {one.needs_operator for one in state.heads if one.alive} == {True}
        if is_stuck or checked - began > patience:
            raise ClusterError(f"the cluster is not ready; see `tessel logs`:{reasons}")
        time.sleep(_POLL_SECONDS)


def _launch(cluster: Cluster, wishes: Wishes) -> tuple[Launcher, dict[str, str]]:
    """Return the launcher, and what its `start` has."""
    settings = plan(cluster, wishes)
    if not cluster.exists() or cluster.settings() != settings:
        cluster.save(settings)
    cluster.credentials()  # A fault in them is named here, before it stops every member.
    if settings.runs_etcd:
        cluster.check_certificates()
    write_durably(cluster.path / STARTED_WITH, (cluster.path / "cluster.json").read_bytes())
    launcher = launcher_of(cluster)
    try:
        return launcher, launcher.start()
    except SilentMachines as silent:
        used, names = {one.machine for one in settings.members.values()}, sorted(silent.names)
        if used.isdisjoint(names) or used <= silent.names:
            raise ClusterError(f"srun cannot reach {some_of(names)}") from None
        print(f"tessel: srun cannot reach {some_of(names)}, so others stand in", file=sys.stderr)
        return _launch(cluster, dataclasses.replace(wishes, avoided=wishes.avoided | silent.names))


def bring_down(cluster: Cluster) -> None:
    """Stop the members, whatever has become of the settings."""
    spare = Cluster(cluster.path, STARTED_WITH)
    try:
        launcher = launcher_of(spare if spare.exists() and not cluster.exists() else cluster)
    except DamagedSettings as error:
        print(f"tessel: {error}", file=sys.stderr)
        try:
            launcher = launcher_of(spare)
        except ClusterError:
            print("tessel: stopping only the members on this machine", file=sys.stderr)
            launcher = Launcher(cluster)
    launcher.stop()
    processes.check_stopped(cluster)
    if places := _heads_elsewhere(launcher.cluster):
        raise ClusterError(
            f"the cluster is not down: {some_of(places)} did not start from {cluster.path};"
            " run `tessel down` on the directory that it did start from"
        )


def _heads_elsewhere(cluster: Cluster) -> list[str]:
    """Return those that answer at their fixed ports, since they run from another directory."""
    try:
        if not all(head.port for head in cluster.settings().heads):
            return []
        answers = ask_heads(cluster, Survey(nodes=False)).values()
    except (ClusterError, ConnectionError):  # There is no asking them, or they are not ours.
        return []
    return [f"{one.name} on {one.machine}" for one in answers if isinstance(one, Overview)]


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


def drain_nodes(cluster: Cluster, names: list[str], machines: list[str]) -> list[str]:
    """Wait for the nodes' work to end and their data to move. Then stop them for good.

    They drain together, so that none takes in what another gives up. Return their names.
    """
    cluster.owners_settings()
    state = survey(cluster)
    nodes = state.nodes
    leaving = {node.name: node for node in _find(cluster, nodes, names, machines)}
    staying = [one for one in nodes if one.name not in leaving and one.ready and not one.draining]
    if len(staying) < FEWEST_NODES:
        raise ClusterError(
            f"draining {some_of([*leaving])} would leave too few nodes for two copies"
        )
    live = [name for name, node in leaving.items() if node.ready]
    _refuse_unknown_jobs(state, list(leaving))
    held = {job for name in live for job in leaving[name].jobs}
    for job in (job for job in state.jobs if job.id in held and job.state != "running"):
        asyncio.run(repair(cluster, job.id))  # It refuses a ledger that the nodes know to be old.
    if down := [name for name in leaving if name not in live]:
        print(
            f"tessel: {some_of(down)}: down, so jobs copy its data from elsewhere", file=sys.stderr
        )
        _check_copies_elsewhere(cluster, down)
    _wait_until_empty(cluster, live)
    while live := [one.name for one in survey(cluster).nodes if one.name in live and one.ready]:
        _tell(cluster, live, stop=True)
    _tell(cluster, down, stop=True)  # They may only be silent.
    launcher_of(cluster).stop_nodes(list(leaving))
    settings = cluster.settings()
    cluster.save(replace(settings, nodes=[n for n in settings.nodes if n.name not in leaving]))
    for name in leaving:
        if not processes.is_running(cluster, name):  # Or `down` would not find it.
            processes.forget(cluster, name)
    places = {node.machine for node in settings.nodes if node.name in leaving} - {""}
    for head in (head for head in settings.heads if head.machine in places and head.port):
        print(
            f"tessel: {head.name} stays on {head.machine}, and cannot move. The cluster cannot"
            " start without it; to give that machine up, finish the jobs and make a new cluster",
            file=sys.stderr,
        )
    return list(leaving)


def _refuse_unknown_jobs(state: ClusterState, names: list[str]) -> None:
    """With no ledger, nobody can tell what to move."""
    held = {job for node in state.nodes if node.name in names for job in node.jobs}
    unknown = [job.id[:SHORT_ID] for job in state.jobs if job.state == "unknown" and job.id in held]
    if unknown:
        raise ClusterError(
            f"the heads have no record of the job {some_of(unknown)}, so its data cannot move;"
            f" put their records back, or run `tessel discard {' '.join(unknown)}`"
        )


def _check_copies_elsewhere(cluster: Cluster, down: list[str]) -> None:
    """Wait until every job has two copies of its outputs on the nodes that are up, or refuse."""
    for job in all_jobs(cluster.path):
        if not _has_two_copies(cluster, job.id):
            raise ClusterError(
                f"{some_of(down)} may hold the last copies of outputs of the job"
                f" {job.id[:SHORT_ID]} ({job.short_name}); start it with `tessel up` and drain it"
                " again. If its disk is lost, first run that job to its end, or discard it"
            )


def _has_two_copies(cluster: Cluster, job_id: str) -> bool:
    fewest, deadline, was_whole = math.inf, 0.0, False
    while job := next((one for one in all_jobs(cluster.path) if one.id == job_id), None):
        if job.state == "unknown":
            break
        if job.state != "running":
            if asyncio.run(repair(cluster, job_id)):
                break
            if not any(
                one.id == job_id and one.state == "running" for one in all_jobs(cluster.path)
            ):
                return False
            continue
        short = job.insight.short_packs if job.insight else math.inf
        if was_whole and not short:  # Twice, since masters take a moment to hear of a death.
            break
        if short < fewest or not deadline:
            fewest, deadline = short, time.monotonic() + _REPAIR_SECONDS
        if time.monotonic() > deadline:
            return False
        was_whole = not short
        time.sleep(_CHECK_SECONDS)
    return True


def _wait_until_empty(cluster: Cluster, names: list[str]) -> None:
    said, empty_before = "", False
    while names:
        _tell(cluster, names, stop=False)
        _refuse_unknown_jobs(state := survey(cluster), names)
        nodes = [node for node in state.nodes if node.name in names and node.ready]
        if lost := sorted(set(names) - {node.name for node in nodes}):
            raise ClusterError(f"{some_of(lost)} went out of reach before it was empty")
        for node in (node for node in nodes if node.problem):
            raise ClusterError(
                f"{node.name} cannot be emptied: {node.problem}. Mend that, or remove the folder"
                " and restart the node"
            )
        stored, busy = sum(n.stored_bytes for n in nodes), sum(n.busy_cores for n in nodes)
        empty = all(node.draining for node in nodes) and not stored and not busy
        if empty and empty_before:  # Twice, since masters take a moment to hear of the change.
            return
        empty_before = empty
        left = f"{format_size(stored)} and {plural(busy, 'busy core')}"
        if (stored or busy) and said != (said := left):
            print(f"tessel: waiting for {left}", file=sys.stderr)
        time.sleep(1)


def _tell(cluster: Cluster, names: list[str], *, stop: bool) -> None:
    for name in names:
        ask_heads(cluster, DrainNode(name, stop))


def _find(
    cluster: Cluster, nodes: list[NodeState], names: list[str], machines: list[str]
) -> list[NodeState]:
    """A machine goes by its own name, or by the one in the hosts file."""
    planned = {plan.name: plan.machine.rpartition("@")[2] for plan in cluster.settings().nodes}
    places = {node.name: {node.machine, planned.get(node.name) or None} for node in nodes}
    for kind, unknown in (
        ("node", set(names) - places.keys()),
        ("machine", set(machines).difference(*places.values())),
    ):
        if unknown:
            raise ClusterError(f"there is no {kind} {min(unknown)!r}; see `tessel status --all`")
    return [node for node in nodes if node.name in names or places[node.name] & set(machines)]
