"""The words that start an MPI program on a task's own cores.

Launchers differ in their options, and ignore each other's variables, so all else is said by those.
"""

import math
import os
from collections import Counter

from tessel.trees import tree
from tessel.values import allocation

_STARTER = os.path.join(os.path.dirname(__file__), "mpirun.sh")
#: Launchers are to start ranks through the agent, and ask no batch system where.
_THROUGH_AGENT = {
    "OMPI_MCA_plm": "rsh",
    "OMPI_MCA_orte_leave_session_attached": "1",
    "OMPI_MCA_plm_rsh_agent": "{agent}",
    "OMPI_MCA_plm_rsh_no_tree_spawn": "1",
    "OMPI_MCA_plm_rsh_disable_qrsh": "1",
    "OMPI_MCA_ras": "^slurm,tm,lsf,gridengine",
    "OMPI_MCA_if_base_do_not_resolve": "1",
    "PRTE_MCA_plm": "ssh",
    "PRTE_MCA_prte_leave_session_attached": "1",
    "PRTE_MCA_plm_ssh_agent": "{agent}",
    "PRTE_MCA_plm_ssh_no_tree_spawn": "1",
    "PRTE_MCA_plm_ssh_disable_qrsh": "1",
    "PRTE_MCA_ras": "^slurm,pbs,lsf,gridengine",
    "PRTE_MCA_rmaps_default_mapping_policy": "slot:oversubscribe",  # Or one host gets all.
    "HYDRA_RMK": "user",
    "HYDRA_BOOTSTRAP": "rsh",
    "HYDRA_BOOTSTRAP_EXEC": "{agent}",
    "I_MPI_HYDRA_BOOTSTRAP": "rsh",
    "I_MPI_HYDRA_BOOTSTRAP_EXEC": "{agent}",
}


def command(ranks: int) -> list[str]:
    changes = [f"{name}::{value}" for name, value in allocation.UNCONFINED.items()]
    hosts, options = allocation.hosts, ["-n", str(ranks)]
    if folder := tree.worker_folder:  # Open MPI's usual one comes and goes with all others' runs.
        changes += [f"{name}::{folder}" for name in allocation.SESSION_FOLDERS]
    if grant := allocation.grant:
        each = max(1, grant.cores // math.ceil(ranks / max(1, len(hosts))))
        changes += [f"{name}:{grant.cores}:{each}" for name in grant.threads]
    if agent := allocation.agent:
        changes += [f"{name}:@:{text.format(agent=agent)}" for name, text in _THROUGH_AGENT.items()]
        counts = Counter(hosts[rank * len(hosts) // ranks] for rank in range(ranks))
        options[:0] = "-host", ",".join(f"{host}:{count}" for host, count in counts.items())
    return ["/bin/sh", _STARTER, *changes, *options]
