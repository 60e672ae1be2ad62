"""Turns a process into members. Launchers run this module, which needs neither typer nor rich.

start DIR NAME...     start these members in the background, unless they are running
supervise DIR PID     keep all the members running for as long as process PID, our parent, does
"""

import functools
import logging
import os
import resource
import sys
from pathlib import Path

from tessel.head.main import run_head
from tessel.launch import processes
from tessel.launch.resources import usable_cores, usable_memory
from tessel.launch.supervisor import fork, supervise
from tessel.node.main import run_node
from tessel.wire.cluster import Cluster, ClusterError, HeadPlan, NodePlan


def serve(
    cluster: Cluster,
    plan: HeadPlan | NodePlan,
    data_dir: Path | None = None,
    *,
    port: int = 0,
    to_log_file: bool = False,
) -> None:
    """Be one member until SIGTERM. `port` is a node's."""
    data_dir = (data_dir or cluster.data_dir(plan.name)).absolute()
    processes.claim(cluster, plan.name, "head" if isinstance(plan, HeadPlan) else "node", data_dir)
    if to_log_file:
        _redirect_output(cluster.log_file(plan.name))
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    # A member of a large cluster has more connections than the usual soft limit of 1,024.
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    for folder in data_dir.parent, data_dir:
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    if isinstance(plan, HeadPlan):
        run_head(cluster, plan, data_dir)
    else:
        slots, memory = plan.slots or usable_cores(), plan.memory or usable_memory()
        run_node(cluster, plan.name, data_dir, slots, memory, plan.host, port)


def _redirect_output(log_file: Path) -> None:
    log_file.parent.mkdir(exist_ok=True)
    with log_file.open("ab") as file:
        os.dup2(file.fileno(), 1)
        os.dup2(file.fileno(), 2)


def _serve_planned(cluster: Cluster, name: str) -> None:
    try:
        serve(cluster, cluster.settings().members[name], to_log_file=True)
    except ClusterError as error:
        sys.exit(str(error))


def _detach(cluster: Cluster, name: str) -> None:
    os.setsid()
    _serve_planned(cluster, name)


def main(action: str, directory: str, *words: str) -> None:
    cluster = Cluster(Path(directory))
    if action == "start":
        for name in words:
            if not processes.is_running(cluster, name):
                fork(functools.partial(_detach, cluster, name))
    elif action == "supervise":
        run = functools.partial(_serve_planned, cluster)
        supervise(cluster, list(cluster.settings().members), run, owner=int(words[0]))


if __name__ == "__main__":
    main(*sys.argv[1:])
    os._exit(0)  # A script's end waits for this process, and there is nothing to tidy.
