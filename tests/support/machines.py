"""Nodes that MPI takes for machines of their own: each has its host name and its own disk."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

import pytest

from tests.support.clusters import Cluster
from tests.support.commands import TESSEL, Command, wait_until

# Slurm's daemons listen where their names lead.
_HOSTS = "\n127.0.1.2 a\n127.0.1.3 b\n127.0.1.4 c\n127.0.0.1 c1\n127.0.0.1 c2\n127.0.0.1 c3\n"
#: Open MPI may run as root, keeps to loopback, and does not spin on a busy machine.
MPI_SETTINGS = {
    "OMPI_ALLOW_RUN_AS_ROOT": "1",
    "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
    "OMPI_MCA_oob_tcp_if_include": "lo",
    "OMPI_MCA_btl_tcp_if_include": "lo",
    "OMPI_MCA_pml": "ob1",
    "OMPI_MCA_btl": "self,vader,tcp",
    "OMPI_MCA_mpi_yield_when_idle": "1",
}


def require_machines():
    can_unshare = not os.getuid() and not subprocess.run(["unshare", "-um", "true"]).returncode
    if not (can_unshare and shutil.which("mpirun")):
        pytest.skip("this needs root, namespaces and Open MPI")


def on_machine(name, words, folder, hidden=()):
    """Return words that run these under a host name, with an empty disk at each `hidden` folder."""
    if not (hosts := folder / "hosts").exists():
        hosts.write_text(Path("/etc/hosts").read_text() + _HOSTS)
    mounts = f"mount --bind {hosts} /etc/hosts && "
    mounts += "".join(f"mount -t tmpfs none {each} && " for each in ["/dev/shm", *hidden])
    return ["unshare", "-um", "sh", "-c", f'{mounts}hostname {name} && exec "$@"', "sh", *words]


class Machines(contextlib.ExitStack):
    def __init__(self, folder):
        super().__init__()
        self.cluster, self._disk, self.nodes = (
            Cluster(folder / "cluster", 0, 0),
            folder / "disk",
            {},
        )
        self._disk.mkdir()

    def start(self, *names, slots=2, hidden=(), env=None):
        if not self.cluster.folder.exists():
            self.enter_context(Command([TESSEL, "head", "--cluster", self.cluster.folder]))
            wait_until(lambda: any(self.cluster.folder.glob("addresses/*")), "the head")
        for name in names:
            words = [TESSEL, "node", "--cluster", self.cluster.folder, "--slots", slots]
            words = on_machine(
                name, [*words, "--data-dir", self._disk], self._disk.parent, [self._disk, *hidden]
            )
            self.nodes[name] = self.enter_context(Command(words, env=env))
        wait_until(lambda: self._ready().issuperset(names), "the nodes")

    def _ready(self):
        return {node["name"] for node in self.cluster.status()["nodes"] if node["ready"]}
