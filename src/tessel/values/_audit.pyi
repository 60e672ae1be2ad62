from collections.abc import Callable
from typing import Any

def install(listener: Callable[[str, tuple[Any, ...]], None], /) -> None:
    """Do as `sys.addaudithook`, once. The listener is sure to get only the wanted events."""

def want(event: str, /) -> None: ...
