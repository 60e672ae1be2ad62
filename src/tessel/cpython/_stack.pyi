from types import FrameType
from typing import Any

def exit_at(frame: FrameType, depth: int, /) -> Any:
    """Return the bound `__exit__` of a `with`. The frame must be inside one of this depth."""

def has_local(frame: FrameType, item: object, /) -> bool:
    """Say whether a variable of a running frame is this object. `f_locals` would hold them."""

def operands(frame: FrameType, depth: int, /) -> tuple[Any, Any]:
    """Only for a trace function, before an instruction that takes two."""
