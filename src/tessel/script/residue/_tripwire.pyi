from collections.abc import Callable

def arm(index: int, start: int, size: int, listener: Callable[[int], object], /) -> None:
    """Have the listener told the index once, before any code in these pages is run.

    If it returns False they are armed again soon after, and if an exception, that is raised then.
    """

def release(index: int, /) -> None:
    """Let the code in these pages run unheard."""

def hide(pages: bytes, variables: bytes, reader: Callable[[int], object], /) -> None:
    """Have the reader told an address among the variables, before each use. Call `arm` first.

    Both are spans: a word for the start, and one for the end. It may return an exception.
    """

def show() -> None: ...
def disarm() -> None: ...
