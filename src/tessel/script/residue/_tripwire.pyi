from collections.abc import Callable

def arm(index: int, start: int, size: int, listener: Callable[[int], object], /) -> None:
    """Have the listener told the index once, before any code in these pages is run.

    If it returns False they are armed again soon after, and if an exception, that is raised then.
    """

def release(index: int, /) -> None:
    """Let the code in these pages run unheard."""

def disarm() -> None: ...
