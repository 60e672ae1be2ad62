"""An object's own attributes, read without running any of its code."""

from typing import Any


def own_dict(value: Any) -> dict[str, Any] | None:
    if not type(value).__dictoffset__:
        return None
    try:
        names: dict[str, Any] = object.__getattribute__(value, "__dict__")
    except AttributeError:  # From Python 3.12, a TypeVar has one that it does not show.
        return None
    return None if names is value else names
