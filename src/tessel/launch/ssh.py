"""Members on other machines, started over ssh.

Each machine needs Tessel under the same Python path as here. It gets a copy of the cluster's
directory at the same path, unless it shares ours. Requests go to `tessel.launch.remote` on standard
input, so keys never appear on a command line, and the remote shell sees only fixed words.
"""

import os
import random
import re
import shlex
import subprocess
import sys
import time
from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import msgspec

from tessel.launch import remote
from tessel.launch.hosts import Machine, port_or_count
from tessel.launch.launcher import Launcher, describe_failures, head_machines
from tessel.launch.network import is_loopback
from tessel.net.cluster import HeadPlan
from tessel.protocol.wording import plural
from tessel.system.errors import ClusterError

_MOST_AT_ONCE = 32
_COMMAND_SECONDS = 120
_PAUSES = 0.25, 0.5, 1, 2, 4, 8, 16  # Seconds, at most, before each further try.
#: How ssh tells of a server that hung up before its greeting, as one does past MaxStartups.
_TURNED_AWAY = re.compile(rb"_exchange_identification|Connection (closed|reset) by \S+ port")
_BEYOND_THE_JUMP = b"open failed"  # The jump host let us in, but cannot reach the machine.
T = TypeVar("T")


class SshLauncher(Launcher):
    def plan_heads(self, machines: list[Machine], count: int, with_etcd: bool) -> list[HeadPlan]:
        names = head_machines(machines, count)
        found = self._inspect(names, ports=3 * len(names), etcd=with_etcd)
        self._leave_loopback(found, [one.name for one in machines if one.name not in found])
        plans = []
        for number, name in enumerate(names):
            port, *etcd_ports = found[name].ports[3 * number : 3 * number + 3]
            client_port, peer_port = etcd_ports if with_etcd else (0, 0)
            host = found[name].address
            plans.append(HeadPlan(f"head{number}", host, port, client_port, peer_port, name))
        return plans

    def check_counts(self, machines: list[Machine]) -> None:
        """Take `name:N` for slots only if ssh reaches the machine as it is, and it has N cores.

        A large cluster always has a dead machine. It passes if N is a count elsewhere.
        """
        unsure = {machine.name: machine.unsure for machine in machines if machine.unsure}
        cores, failures = self._try(dict.fromkeys(unsure, remote.CountCores()), int)
        known = self.cluster.settings().nodes if self.cluster.exists() else []
        counts = {node.slots for node in known} | {unsure[name] for name in cores}
        for name, count in unsure.items():
            if name in failures and count not in counts:
                why = f"ssh failed ({failures[name]})"
            elif cores.get(name, count) < count:
                why = f"that machine has {plural(cores[name], 'core')}"
            else:
                continue
            raise ClusterError(
                f"the hosts file has `{name}:{count}`, but {why}. {port_or_count(count)}"
            )

    def start(self) -> dict[str, str]:
        folder, etcd = self.cluster.path, os.environ.get("TESSEL_ETCD")
        files = {str(f.relative_to(folder)): f.read_bytes() for f in self.cluster.shared_files()}
        members = self._by_machine(self.cluster.settings().members)
        requests = {one: remote.Start(files, names, etcd) for one, names in members.items()}
        return self._try(requests, bool)[1]

    def stop(self) -> None:
        machines = self._by_machine(self.cluster.settings().members)
        try:
            self._call(dict.fromkeys(machines, remote.Stop()), bool)
        finally:
            super().stop()

    def stop_nodes(self, names: list[str]) -> None:
        members = self._by_machine(set(names) & self.cluster.settings().members.keys())
        self._try({one: remote.StopNodes(nodes) for one, nodes in members.items()}, bool)

    def is_running(self, name: str) -> bool:
        requests = dict.fromkeys(self._by_machine([name]), remote.IsRunning(name))
        return all(self._call(requests, bool).values())

    def logs(self, names: list[str], lines: int, containing: str = "") -> dict[str, list[str]]:
        members = self._by_machine(names)
        requests = {one: remote.Logs(names, lines, containing) for one, names in members.items()}
        replies, failures = self._try(requests, dict[str, list[str]])
        for machine, reason in failures.items():
            replies[machine] = {name: [f"(out of reach: {reason})"] for name in members[machine]}
        return {name: log for reply in replies.values() for name, log in reply.items()}

    def _inspect(self, machines: list[str], ports: int, etcd: bool) -> dict[str, remote.Findings]:
        request = remote.Inspect(ports, etcd, os.environ.get("TESSEL_ETCD"))
        return self._call(dict.fromkeys(machines, request), remote.Findings)

    def _leave_loopback(self, found: dict[str, remote.Findings], others: list[str]) -> None:
        """One of the machines may be this one, reached over loopback. The others know it better."""
        witnesses = list(found.values())
        if all(is_loopback(one.caller) for one in witnesses):
            requests = dict.fromkeys(others[:_MOST_AT_ONCE], remote.Inspect(1, False, None))
            witnesses += self._try(requests, remote.Findings)[0].values()
        outside = [one.caller for one in witnesses if not is_loopback(one.caller)]
        for one in found.values():
            if outside and is_loopback(one.address):
                one.address = outside[0]

    def _by_machine(self, names: Iterable[str]) -> dict[str, list[str]]:
        plans = self.cluster.settings().members
        members: dict[str, list[str]] = {}
        for name in names:
            members.setdefault(plans[name].machine, []).append(name)
        return members

    def _call(self, requests: Mapping[str, remote.Request], reply: type[T]) -> dict[str, T]:
        replies, failures = self._try(requests, reply)
        if failures:
            raise ClusterError(describe_failures(failures))
        return replies

    def _try(
        self, requests: Mapping[str, remote.Request], reply: type[T]
    ) -> tuple[dict[str, T], dict[str, str]]:
        """Make each machine's request. Return the replies, and the reasons of those that failed."""
        path, key = self.cluster.path, self.cluster.path / "key"
        first_path = self.cluster.settings().directory if self.cluster.exists() else None
        known = first_path, key.read_bytes() if key.exists() else None
        with ThreadPoolExecutor(_MOST_AT_ONCE) as pool:
            calls = {
                one: pool.submit(
                    self._ssh, one, remote.Call(remote.VERSION, str(path), request, *known), reply
                )
                for one, request in requests.items()
            }
        failures = {one: str(error) for one, call in calls.items() if (error := call.exception())}
        return {one: call.result() for one, call in calls.items() if one not in failures}, failures

    def _ssh(self, machine: str, call: remote.Call, reply: Any) -> Any:
        ssh = shlex.split(os.environ.get("TESSEL_SSH") or "ssh")
        command = shlex.join([sys.executable, "-P", "-m", remote.__name__])
        options = "-T", "-oBatchMode=yes", "-oConnectTimeout=15", "-oRemoteCommand=none"
        words = [*ssh, *options, "--", machine, command]
        for pause in 0, *_PAUSES:
            time.sleep(random.uniform(pause / 2, pause))
            result = subprocess.run(
                words,
                input=msgspec.json.encode(call),
                capture_output=True,
                timeout=_COMMAND_SECONDS,
            )
            busy = _TURNED_AWAY.search(result.stderr) and _BEYOND_THE_JUMP not in result.stderr
            if result.returncode != 255 or not busy:
                break
        if result.returncode or not result.stdout:
            said = result.stderr.decode(errors="replace").strip().splitlines()
            raise ClusterError(" ".join(said[-3:]) or f"exit status {result.returncode}")
        # Only the last line is ours: login scripts print too.
        return msgspec.json.decode(result.stdout.splitlines()[-1], type=reply)
