"""How members are started on this machine. Those for ssh and Slurm change some of it."""

import subprocess
import sys

from tessel.launch import logs, processes
from tessel.launch.etcd import find_etcd
from tessel.launch.hosts import Machine
from tessel.launch.network import lasting_ports
from tessel.net.cluster import LOOPBACK, Cluster, HeadPlan
from tessel.protocol.wording import plural
from tessel.system.errors import ClusterError

_MOST_LISTED = 20


def describe_failures(failures: dict[str, str]) -> str:
    lines = [f"\n  {machine}: {reason}" for machine, reason in failures.items()][:_MOST_LISTED]
    return f"ssh failed on {plural(len(failures), 'machine')}:{''.join(lines)}" if lines else ""


def head_machines(machines: list[Machine], count: int) -> list[str]:
    return [machines[number % len(machines)].name for number in range(count)]


class Launcher:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster

    def plan_heads(self, machines: list[Machine], count: int, with_etcd: bool) -> list[HeadPlan]:
        """Plan heads on the first of the machines."""
        if not with_etcd:
            return [HeadPlan(f"head{i}") for i in range(count)]
        find_etcd()
        ports = lasting_ports(2 * count, LOOPBACK)
        return [HeadPlan(f"head{i}", LOOPBACK, 0, ports.pop(), ports.pop()) for i in range(count)]

    def start(self) -> dict[str, str]:
        """Start the members that are not running, and return once each is marked as running.

        The result has the machines that were out of reach, each with the reason.
        """
        self.start_here(list(self.cluster.settings().members))
        return {}

    def start_here(self, names: list[str]) -> None:
        # Each member holds the output pipes until it is marked, and `run` reads them to the end.
        result = subprocess.run(
            processes.members_command(self.cluster, "start", *names),
            cwd=self.cluster.path,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
        )
        if result.returncode:
            raise ClusterError(f"the members could not be started: {result.stderr.strip()}")
        sys.stderr.write(result.stderr)

    def stop(self) -> None:
        processes.stop(self.cluster)

    def stop_nodes(self, names: list[str]) -> None:
        """Stop those of them that are in reach, even if they hang."""
        processes.stop(self.cluster, names)

    def is_running(self, name: str) -> bool:
        return processes.is_running(self.cluster, name)

    def logs(self, names: list[str], lines: int, containing: str = "") -> dict[str, list[str]]:
        """Return the end of each member's log."""
        return {name: logs.tail(self.cluster, name, lines, containing) for name in names}
