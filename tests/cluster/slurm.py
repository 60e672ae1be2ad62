"""A real Slurm of our own, whose machines are all this one."""

import contextlib
import getpass
import os
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest

from tessel.launch.network import lasting_ports
from tessel.net.cluster import LOOPBACK
from tests.support.commands import Command, wait_until
from tests.support.machines import on_machine, require_machines

MACHINES = ["c1", "c2", "c3"]  # Names that only Slurm knows.
CONFIGURATION = """
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmctldPort={port}
SlurmUser=root
AuthInfo=socket={folder}/munge,cred_expire=5
StateSaveLocation={folder}
SlurmdSpoolDir={folder}/spool-%n
SlurmctldPidFile={folder}/controller.pid
SlurmdPidFile={folder}/%n.pid
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_min_interval=0,sched_interval=1,bf_interval=1
CommunicationParameters=NoInAddrAny,NoCtldInAddrAny
GresTypes=gpu
MinJobAge=0
MailProg=/bin/true
ReturnToService=2
PartitionName=all Nodes=ALL Default=YES
PartitionName=short Nodes=ALL MaxTime=10
"""


@pytest.fixture
def slurm(monkeypatch, request):
    """With a parameter, each machine has its own host name."""
    is_apart = hasattr(request, "param")
    if is_apart:
        require_machines()
    programs = [shutil.which(name) for name in ("munged", "slurmctld", "slurmd", "sbatch")]
    if None in programs or getpass.getuser() != "root":
        pytest.skip("this needs root, and Slurm and MUNGE installed")
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        port, *ports = lasting_ports(4, LOOPBACK)
        host = socket.gethostname().partition(".")[0]
        text = CONFIGURATION.format(host=host, port=port, folder=folder)
        for name, port in zip(MACHINES, ports, strict=True):
            text += f"NodeName={name} NodeHostname={host} NodeAddr={LOOPBACK} Port={port}"
            text += f" CPUs=8 RealMemory=4000{' Gres=gpu:2' * (name == 'c3')}\n"
        (folder / "gres.conf").write_text("NodeName=c3 Name=gpu File=/dev/null,/dev/zero\n")
        (folder / "slurm.conf").write_text(text)
        (folder / "key").write_bytes(os.urandom(64))
        monkeypatch.setenv("SLURM_CONF", str(folder / "slurm.conf"))
        monkeypatch.setenv("SLURM_TMPDIR", str(folder))  # Killed nodes leave their folders.
        files = [f"--{kind}-file={folder}/{kind}" for kind in ("key", "pid", "seed")]
        munge = stack.enter_context(Command(["munged", "-Ff", f"--socket={folder}/munge", *files]))
        munge.wait_for((folder / "munge").exists, "munged")
        daemons = [["slurmctld", "-Dc"]]
        for name in MACHINES:
            words = ["slurmd", "-DN", name]
            daemons.append(on_machine(name, words, folder) if is_apart else words)
        for command in [stack.enter_context(Command(words)) for words in daemons]:
            stack.callback(lambda command=command: print(command))
        wait_until(lambda: run("sinfo", "-h", "-o%D %T") == "3 idle", "Slurm's machines")
        yield


def run(*words):
    return subprocess.run(words, capture_output=True, text=True).stdout.strip()
