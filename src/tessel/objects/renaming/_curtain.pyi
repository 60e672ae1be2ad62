from collections.abc import Callable

def draw(cls: type, before_use: Callable[[object], None], /) -> None:
    """Have a look at any instance call the function first. All classes share the last one given."""

def lift(cls: type, /) -> None: ...
