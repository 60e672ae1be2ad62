"""The public functions, other than `task`."""

import operator
import sys
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, TypeVar, cast

from tessel.intercept import observer
from tessel.script import engine, mapping
from tessel.script.ranks import command
from tessel.values import untracked as untracked_paths

T = TypeVar("T")
__tessel__ = None  # The gate lets futures through to functions whose module has this name.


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
