from collections.abc import Callable
from typing import Any

def tap(
    function: Any, before: Callable[..., Callable[[Any], None] | None], hears_all: bool, /
) -> None:
    """Give `before` the arguments of each call, or of those that get only numbers and text.

    What it returns gets the result. Once it returns None, it hears no more.
    """

def count_effects() -> tuple[int, Any]:
    """Count the calls that got only numbers and text, and gave nothing. Add the last function."""
