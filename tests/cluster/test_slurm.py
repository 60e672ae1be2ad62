"""`tessel up --slurm`, on a real Slurm of our own whose machines are all this one."""

import contextlib
import getpass
import json
import os
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

import psutil
import pytest

from tessel.launch.network import lasting_ports
from tessel.wire.cluster import LOOPBACK
from tests.cluster.heads import is_alive
from tests.support.commands import TESSEL, Command, tessel, wait_until

# Addresses as names, so that they resolve.
MACHINES = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
CONFIGURATION = """
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmctldPort={port}
SlurmUser=root
AuthInfo=socket={folder}/munge
StateSaveLocation={folder}
SlurmdSpoolDir={folder}/spool-%n
SlurmctldPidFile={folder}/controller.pid
SlurmdPidFile={folder}/%n.pid
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_min_interval=0
CommunicationParameters=NoInAddrAny,NoCtldInAddrAny
MailProg=/bin/true
ReturnToService=2
PartitionName=all Nodes=ALL Default=YES
"""


@pytest.fixture
def slurm(monkeypatch):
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
            text += " CPUs=8 RealMemory=4000\n"
        (folder / "slurm.conf").write_text(text)
        (folder / "key").write_bytes(os.urandom(64))
        monkeypatch.setenv("SLURM_CONF", str(folder / "slurm.conf"))
        files = [f"--{kind}-file={folder}/{kind}" for kind in ("key", "pid", "seed")]
        munge = stack.enter_context(Command(["munged", "-Ff", f"--socket={folder}/munge", *files]))
        munge.wait_for((folder / "munge").exists, "munged")
        daemons = [["slurmctld", "-Dc"], *(["slurmd", "-DN", name] for name in MACHINES)]
        for command in [stack.enter_context(Command(words)) for words in daemons]:
            stack.callback(lambda command=command: print(command))
        wait_until(lambda: run("sinfo", "-h", "-o%D %T") == "3 idle", "Slurm's machines")
        yield


def run(*words):
    return subprocess.run(words, capture_output=True, text=True).stdout.strip()


@contextlib.contextmanager
def allocation(folder, machines, then):
    """Run `tessel up --slurm` in a batch job, which is cancelled afterwards, as at its walltime."""
    log = folder.with_name(f"job-{machines}.log")
    script = f"{TESSEL} up --slurm --cluster {folder} && cd {folder.parent} && {then}; sleep 600"
    shape = f"--nodes={machines}", "--ntasks-per-node=2", "--mem=1000"
    job = run("sbatch", "--parsable", *shape, f"--output={log}", f"--wrap={script}")
    try:
        wait_until(lambda: log.exists() and log.read_text(), "the job to say something")
        assert "is ready" in log.read_text()
        yield json.loads(tessel("status", "--cluster", folder, "--json"))
    finally:
        run("scancel", job)
        wait_until(lambda: not run("squeue", "-h"), "the job to end")


STUDY = """
import os, time, tessel

@tessel.task
def step(state: tessel.ReadWrite[list], year, folder):
    while year == 5 and not os.path.exists(f"{folder}/go"):
        time.sleep(0.05)
    state.append(year)

states = [[member] for member in range(3)]
for year in range(10):
    for state in states:
        step(state, year, os.getcwd())
    if year == 4:
        tessel.barrier()
        open("halfway", "w").close()
print(tessel.sync(states))
"""


def test_a_smaller_allocation_carries_on_from_a_larger(slurm, tmp_path):
    folder = tmp_path / "cluster"
    (tmp_path / "study.py").write_text(STUDY)
    study = f"{TESSEL} run --cluster {folder} --report report.json study.py > printed"
    with allocation(folder, machines=3, then=study) as first:
        assert {(node["cores"], node["memory"]) for node in first["nodes"]} == {(2, 1000 * 2**20)}
        wait_until((tmp_path / "halfway").exists, "half of the tasks to be done")
        for command in "up --slurm", "down":  # Another allocation leaves this one alone.
            words = TESSEL, *command.split(), "--cluster", folder
            with Command(["srun", "--mem=100", *words]) as other:
                assert other.wait() == 1
                assert "is running in Slurm job 1" in other.stderr
        processes = [psutil.Process(one["pid"]) for one in first["heads"] + first["nodes"]]
    assert not any(map(is_alive, processes))
    (tmp_path / "go").touch()
    with allocation(folder, machines=2, then=f"{study} && touch finished") as second:
        assert [node["data_dir"] for node in second["nodes"] if node["alive"]] == [
            node["data_dir"] for node in first["nodes"]
        ]
        assert sum(node["cores"] for node in second["nodes"]) == 4
        wait_until((tmp_path / "finished").exists, "the script to finish")
        assert (tmp_path / "printed").read_text() == f"{[[m, *range(10)] for m in range(3)]}\n"
        report = json.loads((tmp_path / "report.json").read_text())
        assert (report["skipped"], report["executed"]) == (15, 15)
        processes = [psutil.Process(one["pid"]) for one in second["heads"] + second["nodes"]]
        tessel("down", "--cluster", folder)
        assert not any(map(is_alive, processes))
