"""The public functions, other than `task`."""

import operator
import sys
from collections.abc import Callable, Iterable
from pathlib import Path
from types import CodeType
from typing import Any, Never, TypeVar, cast

from tessel.intercept import observer
from tessel.script import engine, mapping
from tessel.script.ranks import command
from tessel.values import hooks
from tessel.values import untracked as untracked_paths

T = TypeVar("T")
__tessel__ = None  # The gate lets futures through to functions whose module has this name.
_told: set[CodeType] = set()  # That a checkpoint there does nothing.


def sync(value: T) -> T:
    """Wait for `value` alone, and return it.

    It may be a future, an object that tasks wrote (which is brought up to date in place), a path
    (whose file is put there), or any container of these. If a task that it depends on raised, that
    exception comes out here.
    """
    return cast(T, engine.get().sync(value))


def barrier() -> None:
    """Wait for every task so far, and bring all written objects and files up to date."""
    engine.get().barrier()


def checkpoint(*nothing: Never, **named: Never) -> None:
    """Inside a task: store its files as they are now, on two nodes.

    If the task is then lost, its next attempt starts from its first line with those files. So it
    must look for its own restart files, and give the same result from either start. Anywhere else,
    this does nothing.
    """
    if nothing or named:
        raise TypeError(
            "tessel.checkpoint() takes no arguments: it stores all the files that the task has"
            " changed. Write the task's state to a file, and then call it"
        )
    caller = sys._getframe(1)
    if not hooks.in_worker and caller.f_code.co_name == "<module>" and caller.f_code not in _told:
        _told.add(caller.f_code)
        print(
            f"tessel: {caller.f_code.co_filename}:{caller.f_lineno}: tessel.checkpoint() does"
            " nothing here; call it inside a task. A script needs none, since it can be resumed",
            file=sys.stderr,
        )
    hooks.checkpoint(caller)


def map(function: Callable[..., T], /, *iterables: Iterable[Any]) -> list[T]:
    """Return a list of `function`'s values, with each call run as a task.

    Give it to a library that takes a parallel map: `workers=tessel.map`, or `pool=tessel`.
    """
    calls = zip(*iterables, strict=False)
    if (callee := mapping.as_task(function)) is None:
        return [function(*arguments) for arguments in calls]
    return engine.get().map(callee, calls, sys._getframe(1))


def mpirun(ranks: int) -> list[str]:
    """Return the words that start an MPI program on this task's own cores and nodes.

    Use them as in `subprocess.run([*tessel.mpirun(8), "./model"])`. The ranks share the task's
    threads evenly.
    """
    problem = f"tessel.mpirun({ranks!r}): the ranks must be a whole number above 0"
    if isinstance(ranks, bool) or not hasattr(ranks, "__index__"):
        raise TypeError(problem)
    if operator.index(ranks) < 1:
        raise ValueError(problem)
    return command(operator.index(ranks))


def put(value: T) -> T:
    """Hand a snapshot of a large object to the cluster once, and return a future for it."""
    return cast(T, engine.get().put(value))


def untracked(path: T) -> T:
    """Return `path`. From now on tasks use it, and all below it, in place and unwatched."""
    with observer.paused():  # Resolving it is no look at an input.
        untracked_paths.add(cast(str, path))
    return path


def scratch(name: str = "data") -> Path:
    """Return a fresh path for an intermediate file or directory, which stays on the cluster."""
    return engine.get().scratch(name)
