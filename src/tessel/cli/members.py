"""Turns a process into members. Launchers run this module.

start DIR NAME...     start these members in the background, unless they are running
supervise DIR PID     keep all the members running for as long as process PID, our parent, does
step DIR              as a task of a Slurm step, run this machine's members until they end
batch DIR TICKET NAME...   as a batch script of `tessel run --slurm`, start a `task` on each machine
task DIR TICKET NAME...    keep this machine's one of those nodes running
stop DIR              stop this machine's members
"""

import contextlib
import functools
import logging
import os
import resource
import signal
import socket
import sys
from importlib import import_module
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from tessel.launch import logs, processes, templates
from tessel.launch.keeper import keep_alive
from tessel.launch.network import own_address
from tessel.launch.resources import share, share_of_gpus, usable_cores, usable_memory
from tessel.launch.supervisor import Members, fork, run_step, supervise
from tessel.net.cluster import Cluster, HeadPlan, NodePlan, Settings
from tessel.system.errors import ClusterError
from tessel.values import origin


def serve(
    cluster: Cluster,
    plan: HeadPlan | NodePlan,
    data_dir: Path | None = None,
    *,
    port: int = 0,
    machine: str | None = None,
    to_log_file: bool = False,
    expects_job: bool = False,
    only_stores: bool = False,
) -> None:
    """Be one member until SIGTERM. `port` and `machine` are a node's.

    A member imports only its own role. With `expects_job`, a node's workers load beside that.
    """
    settings = cluster.settings()
    data_dir = (data_dir or cluster.data_dir(plan.name)).absolute()
    processes.claim(cluster, plan.name, "head" if isinstance(plan, HeadPlan) else "node", data_dir)
    if to_log_file:
        logs.redirect_output(cluster.log_file(plan.name))
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    # A member of a large cluster has more connections than the usual soft limit of 1,024.
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    try:
        data_dir.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        if settings.data and data_dir == cluster.data_dir(plan.name):
            _check_not_planted(cluster, data_dir.parent)
        data_dir.mkdir(mode=0o700, exist_ok=True)
    except OSError as error:
        raise ClusterError(f"cannot make the data folder {data_dir}: {error.strerror}") from None
    plan = replace(plan, host=plan.host or own_address(_other_hosts(settings)))
    if isinstance(plan, HeadPlan):
        from tessel.head.main import run_head

        run_head(cluster, plan, data_dir)
        return
    if expects_job:
        templates.start_spare(origin.for_workers_start())
    else:
        _keep_ignored_signals_to_ourselves()
    from tessel.launch.local import make_local_folder
    from tessel.node.main import run_node

    sharers = [node.name for node in settings.nodes if node.machine == plan.machine]
    slots = plan.slots or share(usable_cores(), plan.name, sharers)
    memory = plan.memory or share(usable_memory(), plan.name, sharers)
    run_node(
        cluster,
        plan.name,
        data_dir,
        slots=0 if only_stores else slots,
        memory=0 if only_stores else memory,
        host=plan.host,
        port=port,
        machine=machine or socket.gethostname(),
        store_limit=plan.store_size,
        local=make_local_folder(settings, plan),
        gpus=()
        if only_stores
        else processes.claim_gpus(cluster, share_of_gpus(plan.name, sharers)),
    )


def _keep_ignored_signals_to_ourselves() -> None:
    """Under `nohup`, say. Tasks' programs would inherit SIG_IGN, and do not inherit a handler."""
    needed = {signal.SIGPIPE, signal.SIGXFSZ, signal.SIGTTIN, signal.SIGTTOU}
    for number in signal.valid_signals() - needed:
        if signal.getsignal(number) == signal.SIG_IGN:
            signal.signal(number, lambda *_: None)


def _check_not_planted(cluster: Cluster, folder: Path) -> None:
    """Under /tmp, say, another account may have made it first, and could then lead us anywhere."""
    maker, owners = folder.lstat().st_uid, (0, os.geteuid(), cluster.path.stat().st_uid)
    if folder.parent.stat().st_mode & 0o022 and maker not in owners:
        raise ClusterError(f"{folder} belongs to account {maker}, and not to the owner; remove it")


def _other_hosts(settings: Settings) -> list[str]:
    """Return hosts that lie on the cluster's network."""
    if settings.launcher == "slurm":
        return settings.addresses
    return [head.host for head in settings.heads]


def _serve_forked(cluster: Cluster, plan: HeadPlan | NodePlan, **manner: Any) -> None:
    try:
        serve(cluster, plan, to_log_file=True, **manner)
    except ClusterError as error:
        sys.exit(str(error))


def _serve_planned(cluster: Cluster, name: str) -> None:
    def run() -> None:
        _serve_forked(cluster, cluster.settings().members[name])

    if not cluster.settings().restart:
        return run()
    try:
        keep_alive(cluster, name, run, to_log_file=True)
    except ClusterError as error:
        sys.exit(str(error))


def _supervise(cluster: Cluster, owner: int) -> None:
    """Run an embedded cluster. A node that has been in an allocation runs here with no cores."""
    settings = cluster.settings()
    names = dict.fromkeys([*settings.members, *(p.name for p in cluster.path.glob("data/node*"))])

    def run(name: str) -> None:
        plan = settings.members.get(name)
        if plan and (isinstance(plan, HeadPlan) or not settings.supply):
            _serve_forked(cluster, plan, expects_job=True)
        else:
            plan = NodePlan(name, settings.heads[0].host, local="none")
            _serve_forked(cluster, plan, only_stores=True)

    if settings.supply is None:
        supervise(cluster, lambda _: names, run, owner)
        return
    from tessel.launch.demand.supplier import Supplier

    def at_home(members: Members) -> list[str]:
        names.update(dict.fromkeys(away := supplier.tend(members.is_free)))
        return [name for name in names if name not in away]

    import_module("tessel.node.main")  # Once, for all the nodes that are forked.
    with contextlib.closing(Supplier(cluster, settings.supply)) as supplier:
        supervise(cluster, at_home, run, owner)


def _in_allocation(cluster: Cluster, action: str, ticket: str, *nodes: str) -> None:
    from tessel.launch.demand.batch import run_batch, run_task

    def run(name: str) -> None:
        _serve_forked(cluster, NodePlan(name, "", machine=os.environ["SLURMD_NODENAME"]))

    if action == "batch":
        run_batch(cluster, ticket, list(nodes))
    else:
        run_task(cluster, ticket, list(nodes), run)


def _detach(cluster: Cluster, name: str) -> None:
    os.setsid()
    _serve_planned(cluster, name)


def main(action: str, directory: str, *words: str) -> None:
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # If it is ignored, no child can be waited for.
    cluster = Cluster(Path(directory))
    if action == "stop":  # It needs no settings, which may be damaged.
        processes.stop(cluster)
        return
    if action in ("batch", "task"):  # The job may have been discarded while this was queued.
        _in_allocation(cluster, action, *words)
        return
    plans, run = cluster.settings().members, functools.partial(_serve_planned, cluster)
    if action in ("start", "step"):  # Once, for all the members that are forked.
        import_module("tessel.head.main"), import_module("tessel.node.main")
    if action == "start":
        processes.drop_stale_addresses(cluster)
        for name in words:
            if not processes.is_running(cluster, name):
                fork(functools.partial(_detach, cluster, name))
    elif action == "supervise":
        _supervise(cluster, owner=int(words[0]))
    elif action == "step":
        here = os.environ["SLURMD_NODENAME"]
        run_step(cluster, [name for name in plans if plans[name].machine == here], run)


if __name__ == "__main__":
    main(*sys.argv[1:])
    os._exit(0)  # A script's end waits for this process, and there is nothing to tidy.
