"""What runs inside an allocation: its batch script, and a task on each machine."""

import contextlib
import os
import signal
import socket
import subprocess
import time
from collections.abc import Callable

from tessel.launch import slurm
from tessel.launch.demand.queue import Queue
from tessel.launch.demand.tickets import Tickets
from tessel.launch.processes import members_command
from tessel.launch.supervisor import Members, on_warning
from tessel.net.cluster import Cluster
from tessel.protocol.supply import outlives_a_machine

# Each look opens two files on the shared file system, so an older allocation looks less often.
_LOOK_SECONDS, _LONGEST_LOOK_SECONDS, _AGE_OVER_LOOK = 1.0, 15.0, 60
_SILENT_SECONDS = 600.0  # Several times the longest that the run can wait for Slurm.


def run_batch(cluster: Cluster, ticket: str, nodes: list[str]) -> None:
    """Run the nodes while the run wants them. When this process ends, Slurm ends all the rest."""
    tickets, step = Tickets(cluster), None
    on_warning(lambda: tickets.warn(ticket))
    tickets.hold(ticket)
    print(f"started on {socket.gethostname()}", flush=True)
    began = time.monotonic()
    last, heard_at = None, began
    while (pulse := tickets.pulse()) is not None:
        if pulse != last:
            last, heard_at = pulse, time.monotonic()
        elif time.monotonic() - heard_at > _SILENT_SECONDS:
            break
        if not tickets.is_valid(ticket) or (step and step.poll() is not None):
            return
        step = step or _start_step(cluster, ticket, nodes)
        pause = min((time.monotonic() - began) / _AGE_OVER_LOOK, _LONGEST_LOOK_SECONDS)
        with contextlib.suppress(subprocess.TimeoutExpired):
            step.wait(max(pause, _LOOK_SECONDS))
    print("the run has gone, so its allocations are given back", flush=True)
    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # Or scancel might end itself before the others.
    Queue(cluster).cancel()


def run_task(cluster: Cluster, ticket: str, nodes: list[str], run: Callable[[str], None]) -> None:
    """Keep this machine's node running, until SIGTERM."""

    def leave() -> None:
        """A warning that gets here has killed the workers, whose tasks must not start here anew."""
        Tickets(cluster).warn(ticket)
        os.kill(os.getpid(), signal.SIGTERM)

    on_warning(leave)
    name = nodes[int(os.environ["SLURM_PROCID"])]
    with Members(cluster, run) as members:
        while members.keep([name]):
            pass


def _start_step(cluster: Cluster, ticket: str, nodes: list[str]) -> "subprocess.Popen[bytes]":
    """In a small allocation, one task's end is that of all, so that it is replaced whole."""
    ties = (
        slurm.OUTLIVING if outlives_a_machine(len(nodes)) else ("--kill-on-bad-exit=1", "--wait=1")
    )
    command = members_command(cluster, "task", ticket, *nodes)
    words = ["srun", *slurm.step_options(len(nodes)), *ties, *command]
    return subprocess.Popen(words, env=slurm.step_environment(), stdin=subprocess.DEVNULL)
