from typing import Any

def of(objects: list[Any], known: int, /) -> list[Any] | None:
    """Return what refers to these, or None if some reference is neither an object's nor a variable.

    The objects are sorted by id. The caller can account for `known` more references.
    """
