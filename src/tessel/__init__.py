"""Run a sequential script across a cluster, with the result that it gives line by line.

Tessel's own processes import this package too, so the API is only loaded when it is asked for.
"""

import sys

TYPE_CHECKING = False  # `typing` is slow to import.
if TYPE_CHECKING:
    from tessel.script.api import barrier, checkpoint, mpirun, put, scratch, sync, untracked
    from tessel.script.api import map as map
    from tessel.script.failures import TaskCrashed
    from tessel.script.tasks import task
    from tessel.usercode.modes import (
        Accumulate,
        Read,
        ReadDir,
        ReadFile,
        ReadWrite,
        ReadWriteDir,
        ReadWriteFile,
        Write,
        WriteDir,
        WriteFile,
    )
    from tessel.values.errors import CannotTravel, TaskMisuse

# `map` is left out, so that `from tessel import *` does not hide the built-in one.
__all__ = [
    "Accumulate",
    "CannotTravel",
    "Read",
    "ReadDir",
    "ReadFile",
    "ReadWrite",
    "ReadWriteDir",
    "ReadWriteFile",
    "TaskCrashed",
    "TaskMisuse",
    "Write",
    "WriteDir",
    "WriteFile",
    "barrier",
    "checkpoint",
    "mpirun",
    "put",
    "scratch",
    "sync",
    "task",
    "untracked",
]

_HOMES = {
    "task": "script.tasks",
    "TaskCrashed": "script.failures",
    **dict.fromkeys(("barrier", "checkpoint", "map", "mpirun", "put"), "script.api"),
    **dict.fromkeys(("scratch", "sync", "untracked"), "script.api"),
    **dict.fromkeys(("CannotTravel", "TaskMisuse"), "values.errors"),
}
_joined = False


def _join() -> None:
    """Put the gate in place, in a script or a notebook."""
    global _joined
    _joined = True
    from tessel.script import engine
    from tessel.values import hooks

    if not hooks.in_worker and engine.current is None:
        from tessel.script.start.takeover import take_over_if_script

        take_over_if_script()
        if engine.current is None:
            from tessel.script.start.hosted import begin_hosted, gate_notebook

            begin_hosted()
            gate_notebook()


def _is_imported_for_itself() -> bool:
    """Say whether this is `import tessel`, and not a step on the way to one of its modules."""
    frame, depth = sys._getframe(2), 0
    while frame.f_code.co_filename.startswith("<frozen importlib") and frame.f_back is not None:
        depth += frame.f_code.co_name == "_find_and_load"
        frame = frame.f_back
    return depth == 1 and frame.f_globals.get("__name__") != "runpy"


def _load(name: str) -> object:
    if name not in __all__ and name not in _HOMES:
        raise AttributeError(f"module 'tessel' has no attribute {name!r}")
    if not _joined:
        _join()
    from importlib import import_module

    globals()[name] = getattr(import_module(f"tessel.{_HOMES.get(name, 'usercode.modes')}"), name)
    return globals()[name]


if not TYPE_CHECKING:
    __getattr__ = _load

if _is_imported_for_itself():
    _join()
