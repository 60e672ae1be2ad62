from collections.abc import Callable
from typing import Any

After = Callable[..., object]
Listener = Callable[[str, tuple[Any, ...]], object]

def around(
    function: Any, before: Callable[[tuple[Any, ...], dict[str, Any]], After | None], /
) -> Any:
    """Return what to call in a function's place.

    What `before` returns is called afterwards with the result, or with nothing after an exception.
    """

def listen(listener: Listener | None, /) -> Listener | None:
    """Have all audit events go to a function. Return the one that got them so far."""
