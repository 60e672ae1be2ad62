from collections.abc import Callable
from typing import Any

def install(listener: Callable[[str, tuple[Any, ...]], None], /) -> None:
    """Do as `sys.addaudithook`, once. The listener is sure to get only the wanted events."""

def want(event: str, /) -> None: ...
def enter(*ignored: object) -> None: ...
def leave(*ignored: object) -> None: ...
def depth_of(ignored: object, /) -> int:
    """Return how many more times this thread has called `enter` than `leave`."""

def tell_steps(address: int, /) -> None:
    """Have those two call a C function with 1 and -1. This comes first."""

def count_own_looks(change: int, /) -> None:
    """Call the function that `tell_steps` was given, with no change to the depth."""
