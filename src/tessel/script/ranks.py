"""The words that start an MPI program on a task's own cores.

Launchers differ in their options, and ignore each other's variables, so all else is said by those.
"""

import os

from tessel.trees import tree
from tessel.values import allocation

_STARTER = os.path.join(os.path.dirname(__file__), "mpirun.sh")


def command(ranks: int) -> list[str]:
    changes = [f"{name}::{value}" for name, value in allocation.UNCONFINED.items()]
    if folder := tree.worker_folder:  # Open MPI's usual one comes and goes with all others' runs.
        changes += [f"{name}::{folder}" for name in allocation.SESSION_FOLDERS]
    if grant := allocation.grant:
        each = max(1, grant.cores // ranks)
        changes += [f"{name}:{grant.cores}:{each}" for name in grant.threads]
    return ["/bin/sh", _STARTER, *changes, "-n", str(ranks)]
