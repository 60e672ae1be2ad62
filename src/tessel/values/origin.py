"""The process as it was before the script's first line. Light, so that it can be imported then."""

import os

THREAD_VARIABLES = [f"{name}_NUM_THREADS" for name in ("OMP", "OPENBLAS", "MKL", "BLIS", "NUMEXPR")]

environment = dict(os.environ)
directory = os.getcwd()


def for_workers() -> dict[str, str]:
    """Return the variables that a worker of this process's job must have from its start."""
    seed = os.environ.get("PYTHONHASHSEED", "0")
    return dict.fromkeys(THREAD_VARIABLES, "1") | {"PYTHONHASHSEED": seed}
