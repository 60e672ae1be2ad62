"""How many threads a task's math libraries and programs get: the user's number, or else `cores`."""

import functools
import os
from collections.abc import Mapping
from contextlib import AbstractContextManager
from typing import Any

#: The variables that each library reads, by threadpoolctl's name for it. The first one set counts.
_READ_BY = {
    "openmp": ["OMP_NUM_THREADS"],
    "openblas": ["OPENBLAS_NUM_THREADS", "GOTO_NUM_THREADS", "OMP_NUM_THREADS"],
    "mkl": ["MKL_NUM_THREADS", "OMP_NUM_THREADS"],
    "blis": ["BLIS_NUM_THREADS", "OMP_NUM_THREADS"],
    "numexpr": ["NUMEXPR_NUM_THREADS", "OMP_NUM_THREADS"],
}
VARIABLES = [names[0] for names in _READ_BY.values()]
_SET_BY_THREADPOOLCTL = "KMP_DUPLICATE_LIB_OK"


def chosen_in(environment: Mapping[str, str]) -> dict[str, int]:
    """Return the number of threads for each library that this environment has one for."""
    chosen = {}
    for library, names in _READ_BY.items():
        texts = (environment.get(name, "").partition(",")[0].strip() for name in names)
        if number := next((int(text) for text in texts if text.isdecimal() and int(text)), 0):
            chosen[library] = number
    return chosen


def defaults(environment: Mapping[str, str], cores: int) -> dict[str, str]:
    """Return the variables to add to the user's."""
    chosen = chosen_in(environment)
    return {names[0]: str(cores) for library, names in _READ_BY.items() if library not in chosen}


def for_loading(environment: Mapping[str, str]) -> dict[str, str]:
    """Return the variables with which a worker loads libraries before it knows of any task."""
    chosen = chosen_in(environment)
    return {names[0]: str(chosen.get(library, 1)) for library, names in _READ_BY.items()}


def in_force(exported: Mapping[str, str]) -> dict[str, int]:
    """Return the user's numbers. One set by the script counts unless its library missed it."""
    first, chosen = chosen_in(exported), chosen_in(os.environ)
    for pool in loaded_pools().lib_controllers if chosen != first else ():
        library = pool.internal_api
        if library in chosen and pool.num_threads != _granted(library, chosen[library]):
            del chosen[library]
    return first | chosen


def limit(pools: Any, chosen: Mapping[str, int], cores: int) -> AbstractContextManager[object]:
    """Set the threads of loaded libraries, at once. Later ones read the environment."""
    limits = {
        pool.prefix: _granted(library, chosen[library]) if library in chosen else cores
        for pool in pools.lib_controllers
        for library in [pool.internal_api]
    }
    return pools.limit(limits=limits)  # type: ignore[no-any-return]


def loaded_pools() -> Any:
    """Look for math libraries, which takes a millisecond."""
    return _threadpoolctl().ThreadpoolController()


def _granted(library: str, number: int) -> int:
    """OpenBLAS takes no more from its variable than the process has processors."""
    return min(number, len(os.sched_getaffinity(0))) if library == "openblas" else number


@functools.cache
def _threadpoolctl() -> Any:
    """Importing it sets a variable, which would be in the fingerprint of every later call."""
    was_set = _SET_BY_THREADPOOLCTL in os.environ
    import threadpoolctl

    if not was_set:
        os.environ.pop(_SET_BY_THREADPOOLCTL, None)
    return threadpoolctl
