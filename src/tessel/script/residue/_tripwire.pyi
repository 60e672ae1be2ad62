from collections.abc import Callable

def arm(index: int, start: int, size: int, listener: Callable[[int, int], object], /) -> None:
    """Have the listener told the index once, before any code in these pages is run.

    If it returns False they are armed again soon after, and if an exception, that is raised then.
    It is also told whether it comes late, as it does for a thread that is not Python's.
    """

def release(index: int, /) -> None:
    """Let the code in these pages run unheard."""

def hide(pages: bytes, variables: bytes, reader: Callable[[int], object], /) -> None:
    """Have the reader told an address among the variables, before each use. Call `arm` first.

    Both are the starts and ends of spans, in order. It may return an exception.
    """

def pointing_within(items: list[object], kinds: tuple[type, ...], spans: bytes, /) -> list[object]:
    """Return the integers in these spans, and the objects of these kinds that point there."""

def after_collection(phase: str, details: dict[str, int], /) -> None: ...
def show() -> None: ...
def disarm() -> None: ...
