def watch(objects: tuple[object, ...], names: tuple[set[str], ...], /) -> None:
    """Add each name that any thread looks up on one of the objects to that object's set."""

def stop() -> bool:
    """Return whether every look-up was seen. A class with a `__getattr__` hides them."""
