"""Bringing a cluster up."""

import time

from tessel.cli.survey import MemberState, survey
from tessel.launch import processes
from tessel.wire.cluster import Cluster, ClusterError

READY_SECONDS = 120.0


def bring_up(cluster: Cluster) -> None:
    """Start the members that are not running, and wait until all are ready."""
    names = list(cluster.settings().members)
    processes.start(cluster, names)
    deadline = time.monotonic() + READY_SECONDS
    while True:
        state = survey(cluster)
        members: list[MemberState] = [*state.heads, *state.nodes]
        waiting = [one.name for one in members if one.name in names and not one.ready]
        if not waiting:
            return
        for name in waiting:
            if not processes.is_running(cluster, name):
                tail = cluster.log_file(name).read_text(errors="replace").splitlines()[-10:]
                raise ClusterError("\n".join([f"{name} failed to start:", *tail]))
        if time.monotonic() > deadline:
            raise ClusterError(f"not ready after {READY_SECONDS:.0f} s: {', '.join(waiting)}")
        time.sleep(0.05)
