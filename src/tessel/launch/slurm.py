"""Members on the machines of the Slurm allocation that we are in, as a job step.

The cluster's directory must be on a filesystem that they share. Nothing in it is tied to a machine
or a port, so the next allocation takes over the same members, with their data, wherever it runs.
"""

import os
import re
import subprocess
import time

from tessel.launch import processes
from tessel.launch.hosts import Machine
from tessel.launch.launcher import Launcher, head_machines
from tessel.launch.supervisor import STARTED
from tessel.net.cluster import HeadPlan
from tessel.system.errors import ClusterError

_START_SECONDS = 300.0
#: srun's options by which the loss of one machine or task does not end the rest.
OUTLIVING = "--no-kill", "--kill-on-bad-exit=0", "--wait=0"
#: srun would take these as options that override `--whole`, or that it refuses beside ours.
_NARROWING = (
    *("SLURM_CPUS_PER_TASK", "SRUN_CPUS_PER_TASK", "SLURM_TRES_PER_TASK"),
    *("SLURM_CPUS_PER_GPU", "SLURM_NTASKS_PER_GPU", "SLURM_EXACT"),
)
#: One task that runs out of memory must not end the step. An older srun would refuse the option.
_SPARING = {"SLURM_OOM_KILL_STEP": "0"}
#: These describe a heterogeneous job as a whole, or the machine that runs its script.
_OF_WHOLE = re.compile(r"SLURM_(.*_)?(HET|PACK)_|SLURM_(GPUS|MEM)|.*_VISIBLE_DEVICES$")
#: How srun names a machine that does not answer. It then gives up the whole step.
_SILENT = re.compile(r"Task launch for \S+ failed on node (\S+):")


class SilentMachines(ClusterError):
    """Slurm can take minutes to notice that one is down, and lists it until then."""

    def __init__(self, message: str) -> None:
        super().__init__(message)
        self.names = frozenset(_SILENT.findall(message))


def allocation() -> tuple[str, list[Machine]]:
    """Return the id and the machines of the allocation that we are in."""
    job = os.environ.get("SLURM_JOB_ID")
    if not job:
        raise ClusterError("--slurm works inside an allocation; run it under sbatch or salloc")
    names = list(_machines_of(job))
    if not names:
        raise ClusterError(f"SLURM_JOB_ID is {job}, but Slurm is running no such job")
    listing = _run("scontrol", "--all", "--oneliner", "show", "node", ",".join(names))
    addresses = dict(re.findall(r"^NodeName=(\S+).*? NodeAddr=(\S+)", listing, re.MULTILINE))
    return job, [Machine(name, address=addresses.get(name, name)) for name in names]


def _machines_of(job: str | None) -> dict[str, str]:
    """Return those that a job has now. SLURM_JOB_NODELIST goes on naming one that it has lost.

    In a heterogeneous job each comes with its component's number, since a step lies within one.
    """
    listing = _run("squeue", "--noheader", "--all", "--states=RUNNING", "--format=%A %i %N")
    found: dict[str, str] = {}
    for line in sorted(listing.splitlines()):
        number, name, machines = line.split(" ", 2)
        leader, _, group = name.partition("+")
        if job in (number, leader):
            for machine in _run("scontrol", "show", "hostnames", machines).split():
                found.setdefault(machine, group)
    return found


class SlurmLauncher(Launcher):
    def plan_heads(self, machines: list[Machine], count: int, with_etcd: bool) -> list[HeadPlan]:
        if with_etcd:
            raise ClusterError(
                "etcd cannot move from one allocation to the next; with --slurm, use one head,"
                " or name your site's etcd with --etcd"
            )
        names = head_machines(machines, count)
        return [HeadPlan(f"head{i}", "", machine=name) for i, name in enumerate(names)]

    def start(self) -> dict[str, str]:
        machines, log_file = self._machines(), self.cluster.log_file("srun")
        log_file.parent.mkdir(mode=0o700, exist_ok=True)
        log_file.unlink(missing_ok=True)  # An earlier step may still be writing to it.
        with log_file.open("ab") as log:
            steps = [
                subprocess.Popen(
                    self._step("step", group, names),
                    env=step_environment(group),
                    cwd=self.cluster.path,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )
                for group, names in self._by_group().items()
            ]
        deadline = time.monotonic() + _START_SECONDS
        while True:
            ended = not steps or any(step.poll() is not None for step in steps)
            said = log_file.read_text(errors="replace")
            if said.count(STARTED) >= len(machines):
                return {}
            if ended or time.monotonic() > deadline:
                for step in steps:
                    step.terminate()
                if _SILENT.search(said):
                    for step in steps:  # Their members must be gone before the next try.
                        step.wait()
                    raise SilentMachines(said)
                raise ClusterError(f"srun did not start the members: {said.strip()[-2000:]}")
            time.sleep(0.05)

    def stop(self) -> None:
        if (groups := self._by_group()) and "SLURM_JOB_ID" in os.environ:
            self.check_free()
        for group, names in groups.items():
            while names:
                try:
                    _run(*self._step("stop", group, names), group=group)
                    break
                except ClusterError as error:
                    if names.isdisjoint(silent := _SILENT.findall(str(error))):
                        raise
                    names = names.difference(silent)
        super().stop()

    def check_free(self) -> None:
        """Refuse to let one allocation take over, or stop, the members that another is running."""
        owner = self.cluster.settings().allocation
        if owner != os.environ.get("SLURM_JOB_ID") and self._granted() and self._has_members():
            raise ClusterError(
                f"{self.cluster.path} is running in Slurm job {owner}; give each allocation its own"
                f" directory, or submit this one with --dependency=afterany:{owner}"
            )

    def _granted(self) -> set[str]:
        return set(_machines_of(self.cluster.settings().allocation))

    def _has_members(self) -> bool:
        return any(map(self.is_running, self.cluster.settings().members))

    def _machines(self) -> set[str]:
        return {plan.machine for plan in self.cluster.settings().members.values()}

    def _by_group(self) -> dict[str, set[str]]:
        """Return the members' machines that the job still has."""
        groups: dict[str, set[str]] = {}
        machines = self._machines()
        for name, group in _machines_of(self.cluster.settings().allocation).items():
            if name in machines:
                groups.setdefault(group, set()).add(name)
        return groups

    def _step(self, action: str, group: str, machines: set[str]) -> list[str]:
        return [
            "srun",
            f"--jobid={self.cluster.settings().allocation}",
            *([f"--het-group={group}"] if group else ()),
            f"--nodelist={','.join(sorted(machines))}",
            *step_options(len(machines)),
            *OUTLIVING,
            *processes.members_command(self.cluster, action),
        ]


def step_options(machines: int) -> list[str]:
    """Return srun's options for one task on each machine."""
    return [
        *("--job-name=tessel", "--export=ALL", "--mpi=none"),
        *(f"--nodes={machines}", f"--ntasks={machines}", "--ntasks-per-node=1"),
        # All that the allocation has on each machine, without keeping other steps out.
        *("--whole", "--overlap", "--cpu-bind=none"),
    ]


def step_environment(group: str = "") -> dict[str, str]:
    """Return ours, without what would narrow a step, or filter the jobs that squeue lists.

    For a component of a heterogeneous job, it describes that as a job by itself.
    """
    ours = dict(os.environ)
    if group:
        suffix = f"_HET_GROUP_{group}"
        varying = {name.partition("_HET_GROUP_")[0] for name in ours if "_HET_GROUP_" in name}
        its = {name.removesuffix(suffix): ours[name] for name in ours if name.endswith(suffix)}
        ours = {k: v for k, v in ours.items() if k not in varying and not _OF_WHOLE.match(k)} | its
    kept = {k: v for k, v in ours.items() if k not in _NARROWING and not k.startswith("SQUEUE_")}
    return kept | _SPARING


def _run(*command: str, group: str = "") -> str:
    result = subprocess.run(
        command,
        env=step_environment(group),
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
    )
    if result.returncode:
        raise ClusterError(f"{command[0]} failed: {result.stderr.strip()}")
    return result.stdout
