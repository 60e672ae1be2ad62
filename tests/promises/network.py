"""A private network on this machine: a namespace for each "machine", routed through this process's.

This process first leaves the real network and mount table, so nothing here can touch either.
Without the right to do that, everything shares loopback, and there are no partitions.
"""

import contextlib
import ctypes
import os
import subprocess
from pathlib import Path

import psutil

_NEW_MOUNTS, _NEW_NETWORK = 0x20000, 0x40000000
_SUBNET = "198.18.0"
_ROUTER = f"{_SUBNET}.254"
_PROBE = "ip link add one type veth peer name two && ip rule add to 198.18.0.1 blackhole"


def can_isolate():
    probe = f"unshare --net --mount sh -c '{_PROBE} && nsenter --version && ss -V && tc -V'"
    return subprocess.run(probe, shell=True, capture_output=True).returncode == 0


def _shell(script, prefix=()):
    subprocess.run([*prefix, "sh", "-ec", script], check=True)


class Loopback:
    isolated = False

    def add_machine(self):
        """Return its address, and what to put before a command to run it there."""
        return "127.0.0.1", []


class PrivateNetwork:
    """Make it before any thread is started."""

    isolated = True

    def __init__(self, folder):
        if ctypes.CDLL(None, use_errno=True).unshare(_NEW_MOUNTS | _NEW_NETWORK):
            raise OSError(ctypes.get_errno(), "cannot make namespaces")
        self._folder, self.addresses = Path(folder), []
        self._folder.mkdir(parents=True)
        _shell(
            f"mount --make-rprivate /; ip link set lo up; ip address add {_ROUTER} dev lo;"
            "echo 1 > /proc/sys/net/ipv4/ip_forward"
        )

    def add_machine(self):
        number = len(self.addresses) + 1
        address, space = f"{_SUBNET}.{number}", self._folder / str(number)
        self.addresses.append(address)
        space.touch()
        subprocess.run(["unshare", f"--net={space}", "true"], check=True)
        link = ["ip", "link", "add", f"to{number}", "mtu", "60000", "type", "veth", "peer"]
        subprocess.run([*link, "name", "out", "mtu", "60000", "netns", space], check=True)
        _shell(f"ip link set to{number} up; ip route add {address} dev to{number} src {_ROUTER}")
        prefix = ["nsenter", f"--net={space}"]
        _shell(
            f"ip link set lo up; ip address add {address} dev out; ip link set out up;"
            f"ip route add default via {_ROUTER} dev out onlink",
            prefix,
        )
        return address, prefix

    def cut(self, pairs, verb="add"):
        """Drop, without a word, what each pair's first address sends to its second."""
        rules = "".join(f"rule {verb} pref 9 from {a} to {b} blackhole\n" for a, b in pairs)
        subprocess.run(["ip", "-batch", "-"], input=rules, text=True, check=True)

    def heal(self, pairs):
        self.cut(pairs, "delete")

    @contextlib.contextmanager
    def unplugged(self, addresses):
        """Drop all that these machines send, even the resets for their dead processes."""
        for address in addresses:
            _shell(f"ip rule add pref 8 from {address} blackhole")
        yield
        for address in addresses:
            _shell(f"ip rule delete pref 8 from {address} blackhole")

    @contextlib.contextmanager
    def throttled(self, address, megabits):
        """Slow what a machine receives. Its queue is short, so packets are dropped too."""
        queue = f"dev to{address.rpartition('.')[2]} root"
        _shell(f"tc qdisc add {queue} tbf rate {megabits}mbit burst 128k limit 256k")
        yield
        _shell(f"tc qdisc delete {queue}")

    def reset_connections(self, address):
        """Break all of a machine's connections, as a firewall that restarts does."""
        self._ss(address, "--kill", "state", "established")

    def ports(self, address):
        lines = self._ss(address, "--listening").splitlines()
        return [int(line.split()[3].rpartition(":")[2]) for line in lines]

    def processes(self, addresses):
        """Return all that run on these machines, orphans included."""
        spaces = {self._space(one).stat().st_ino for one in addresses}
        found = []
        for pid in psutil.pids():
            with contextlib.suppress(OSError, psutil.Error):
                if os.stat(f"/proc/{pid}/ns/net").st_ino in spaces:
                    found.append(psutil.Process(pid))
        return found

    def mount_small_disk(self, folder, size):
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "small", folder], check=True)

    def _space(self, address):
        return self._folder / address.rpartition(".")[2]

    def _ss(self, address, *words):
        words = ["nsenter", f"--net={self._space(address)}", "ss", "-Htn", *words]
        return subprocess.run(words, capture_output=True, text=True, check=True).stdout
