"""What a task's programs are told of the batch job: that it is the task's cores, on this machine.

An MPI launcher starts ranks wherever those variables say. On another machine a rank would find
none of the task's files. Each launcher would also bind its ranks to the machine's first cores.
"""

import functools
import os
import re
import socket
from collections.abc import Mapping
from typing import NamedTuple

from tessel.system.memory_files import memory_file
from tessel.trees import tree
from tessel.values import threads

#: The script's, since the step that runs the nodes has none.
CORES_A_RANK = "SLURM_CPUS_PER_TASK"
#: Those that make a program take itself for a rank of whatever started the node.
_OF_RANK = re.compile(
    r"SLURM_(STEP_?ID|STEP_.*|SRUN_COMM_.*|LAUNCH_NODE_IPADDR|CPU_BIND.*|MPI_TYPE|PMIX?_.*)"
    r"|HYDRA_LAUNCHER_EXTRA_ARGS|I_MPI_HYDRA_BOOTSTRAP_EXEC_EXTRA_ARGS"
    r"|PMI_(FD|PORT|ID|RANK|SIZE|JOBID)|PMIX_(NAMESPACE|RANK|ID|SERVER_URI\d*)"
    r"|OMPI_(COMM_WORLD_.*|UNIVERSE_SIZE|MCA_(ess|ess_base_.*|pmix|orte_.*_uri|orte_launch))"
)
#: Those that launchers read, and so must describe the task even if the user's code names them.
_PLACES = {
    **dict.fromkeys(["SLURM_NODELIST", "SLURM_JOB_NODELIST"], "{host}"),
    **dict.fromkeys(["SLURM_TASKS_PER_NODE", "SLURM_JOB_CPUS_PER_NODE"], "{cores}"),
    "LSB_HOSTS": "{host_for_each_core}",
    "LSB_MCPU_HOSTS": "{host} {cores}",
}
_HOST_FILES = {
    **dict.fromkeys(
        ["PBS_NODEFILE", "LSB_DJOB_HOSTFILE", "SLURM_HOSTFILE"], "{line_for_each_core}"
    ),
    "PE_HOSTFILE": "{host} {cores} tessel UNDEFINED\n",
}
_SIZES = {
    **dict.fromkeys(["SLURM_NNODES", "SLURM_JOB_NUM_NODES"], "1"),
    CORES_A_RANK: "{threads}",
    **dict.fromkeys(["SLURM_NODEID", "SLURM_PROCID", "SLURM_LOCALID", "SLURM_GTIDS"], "0"),
    **dict.fromkeys(["SLURM_NTASKS", "SLURM_NPROCS", "SLURM_NTASKS_PER_NODE"], "{ranks}"),
    **dict.fromkeys(["SLURM_CPUS_ON_NODE", "PBS_NP", "LSB_DJOB_NUMPROC"], "{cores}"),
}
#: For Open MPI 4 and 5, Intel MPI and MVAPICH. MPICH binds only if it is asked to.
_UNBOUND = {
    "OMPI_MCA_hwloc_base_binding_policy": "none",
    "PRTE_MCA_hwloc_default_binding_policy": "none",
    "I_MPI_PIN": "0",
    "MV2_ENABLE_AFFINITY": "0",
}
#: More ranks than `cores` may have fitted the whole job or machine, and are only slow.
UNCONFINED = _UNBOUND | {
    "OMPI_MCA_rmaps_base_oversubscribe": "1",
    "PRTE_MCA_rmaps_default_mapping_policy": ":oversubscribe",
}
_IN_BATCH_JOB = {
    "OMPI_MCA_ras": "^tm,lsf",  # These ask the batch system, and read no variable.
    "PRTE_MCA_ras": "^pbs,lsf",
}
SESSION_FOLDERS = "OMPI_MCA_orte_tmpdir_base", "PRTE_MCA_prte_tmpdir_base"
#: MPICH and Intel MPI would have Slurm start even this machine's ranks, outside the task's view.
_WITHOUT_SRUN = {"HYDRA_BOOTSTRAP": "fork", "I_MPI_HYDRA_BOOTSTRAP": "fork"}

#: Variables that the user's code names, and that so have the script's values.
named: set[str] = set()
#: The variable that shows the running task its own GPUs, if it has asked for a number.
own_devices: dict[str, str] = {}


class Grant(NamedTuple):
    cores: int
    threads: list[str]  #: The variables that say `cores` only because the user has not set them.


grant: Grant | None = None  #: The running task's.
#: If that has several nodes: the host name of each, with its own first.
hosts: list[str] = []
#: A program that does for those what ssh would, if any is another machine.
agent = ""


def for_task(environment: Mapping[str, str], cores: int) -> dict[str, str]:
    """Begin a task of this many cores, and return its environment. The user's settings stand."""
    global grant
    defaults = threads.defaults(environment, cores)
    grant = Grant(cores, sorted(defaults))
    # Open MPI's usual folder comes and goes with all others' runs.
    sessions = dict.fromkeys(SESSION_FOLDERS, tree.worker_folder) if tree.worker_folder else {}
    return sessions | _narrowed(environment, cores) | defaults | own_devices


def _narrowed(environment: Mapping[str, str], cores: int) -> dict[str, str]:
    kept = {k: v for k, v in environment.items() if k in named or not _OF_RANK.fullmatch(k)}
    if kept.keys().isdisjoint(_PLACES | _HOST_FILES):
        return _UNBOUND | kept
    host = socket.gethostname()  # Launchers take any other name, even Slurm's, for another machine.
    asked = kept.get(CORES_A_RANK, "")
    each = max(1, min(cores, int(asked))) if asked.isdecimal() else 1
    words = {
        "host": host,
        "cores": cores,
        "threads": each,
        "ranks": cores // each,
        "host_for_each_core": " ".join([host] * cores),
        "line_for_each_core": f"{host}\n" * cores,
    }
    for name in kept.keys() & (_PLACES.keys() | (_SIZES.keys() - named)):
        kept[name] = (_PLACES | _SIZES)[name].format_map(words)
    for name in kept.keys() & _HOST_FILES.keys():
        kept[name] = _file_with(_HOST_FILES[name].format_map(words), os.getpid())
    return UNCONFINED | _IN_BATCH_JOB | kept | _WITHOUT_SRUN


@functools.cache
def _file_with(text: str, pid: int) -> str:
    os.write(file := memory_file(b"hosts"), text.encode())
    return f"/proc/{pid}/fd/{file}"
