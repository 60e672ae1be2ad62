"""The public functions, other than `task`."""

from pathlib import Path
from typing import TypeVar, cast

from tessel.script import engine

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


def put(value: T) -> T:
    """Hand a snapshot of a large object to the cluster once, and return a future for it."""
    return cast(T, engine.get().put(value))


def scratch(name: str = "data") -> Path:
    """Return a fresh path for an intermediate file or directory, which stays on the cluster."""
    return engine.get().scratch(name)
