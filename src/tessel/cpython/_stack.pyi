from types import FrameType
from typing import Any

def exit_at(frame: FrameType, depth: int, /) -> Any:
    """Return the bound `__exit__` of a `with`. The frame must be inside one of this depth."""

def operands(frame: FrameType, depth: int, /) -> tuple[Any, Any]:
    """Only for a trace function, before an instruction that takes two."""
