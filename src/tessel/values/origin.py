"""The process as it was before the script's first line. Light, so that it can be imported then."""

import os

THREAD_VARIABLES = [f"{name}_NUM_THREADS" for name in ("OMP", "OPENBLAS", "MKL", "BLIS", "NUMEXPR")]
#: Or else gfortran, which finds a file behind standard output, would keep its text until the exit.
FORTRAN_UNBUFFERED = "GFORTRAN_UNBUFFERED_PRECONNECTED"

environment = dict(os.environ)
directory = os.getcwd()


def added_variables() -> dict[str, str]:
    """Return what the script has set, for libraries that read it only as they are imported."""
    added = os.environ.items() - environment.items()
    return {name: value for name, value in sorted(added) if name not in THREAD_VARIABLES}


def for_workers() -> dict[str, str]:
    """Return the variables that a worker of this process's job must have from its start."""
    seed = os.environ.get("PYTHONHASHSEED", "0")
    return dict.fromkeys([*THREAD_VARIABLES, FORTRAN_UNBUFFERED], "1") | {"PYTHONHASHSEED": seed}
