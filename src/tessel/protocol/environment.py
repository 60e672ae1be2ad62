"""Which environment variables a job's workers take from the script, and which from their node."""

import os
import re
from collections.abc import Mapping

#: Variables that describe a machine or an allocation, and so stay as the node has them.
NODES_OWN = re.compile(
    # These say what the script is to work on.
    r"(?!.*(_ARRAY|_JOBINDEX|_SUBMIT_DIR|_O_WORKDIR)|SLURM_JOB_NAME|(PBS|LSB)_JOBNAME)"
    r"((SLURM|PBS|LSB|SSH|XDG|TESSEL)_.*|.*_VISIBLE_DEVICES|HOST(NAME)?|TE?MP(DIR)?"
    # What launchers tell their ranks. Other variables of an MPI are the user's settings.
    r"|PMI_.*|PMIX_(?!MCA_).*|OMPI_(COMM_WORLD_.*|UNIVERSE_SIZE|.*APP_CTX.*|FIRST_RANKS|COMMAND"
    r"|ARGV|FILE_LOCATION|MCA_(ess|ess_base_.*|pmix|initial_wdir|plm_slurm_args|orte_(ess_.*|.*_uri"
    r"|.*_session_dir|precondition_transports|app_num|num_nodes|launch|bound_at_launch)))"
    r"|PYTHONHOME)"
)
#: By these a Python finds its packages. Workers get the script's once they are running.
_INSTALLATION = re.compile(r"HOME|PYTHON(HOME|PATH|USERBASE|NOUSERSITE|PLATLIBDIR)")


def at_start(
    scripts: Mapping[bytes, bytes], *, is_scripts_python: bool = False
) -> dict[bytes, bytes]:
    """Return the environment in which this node starts Python for a script that has this one.

    The dynamic loader, the C library, Python and NumPy read theirs before any job is known.
    """

    def is_nodes(name: bytes) -> bool:
        if _INSTALLATION.fullmatch(text := os.fsdecode(name)):
            return not is_scripts_python
        return bool(NODES_OWN.fullmatch(text))

    own = {name: value for name, value in os.environb.items() if is_nodes(name)}
    return own | {name: value for name, value in scripts.items() if not is_nodes(name)}
