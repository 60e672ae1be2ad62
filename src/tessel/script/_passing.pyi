"""Each returns a function that gives some arguments back, and calls `otherwise` on the rest."""

from collections.abc import Callable
from typing import Any

_Gate = Callable[[Any], Any]

def passing_classes(passes: dict[type, bool], otherwise: _Gate, /) -> _Gate: ...
def passing_functions(name: str, otherwise: _Gate, /) -> _Gate:
    """It gives back a function whose globals have this name."""

def passing_to_callers(name: str, otherwise: _Gate, /) -> _Gate:
    """It gives back anything, if the running function was called from globals with this name.

    The running function must not be a special method.
    """
