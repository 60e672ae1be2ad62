from typing import Any

def watch(cls: type, /) -> bool:
    """List each new instance of exactly this class. Return False if it has its own allocator."""

def adopt(instance: object, /) -> None:
    """List an instance that was made before its class was watched. The class must be watched."""

def take_fresh() -> list[Any]:
    """Return the living instances that were listed since the last call."""

def living(address: int, /) -> Any:
    """Return the instance from `take_fresh` that lives at an address now, or None."""

def watch_apart(cls: type, present: list[Any], /) -> None:
    """Have `living_apart` give a class's instances: those in the list, and all new ones.

    If the class has its own allocator, that must take its memory from Python's.
    """

def living_apart() -> list[Any]: ...
def shares_its_keys(table: object, /) -> bool:
    """Say whether this is a dict that is, or was copied from, an ordinary object's `__dict__`."""

def lies_in_an_object(table: object, /) -> bool:
    """Say whether this is a `__dict__` whose values its object holds, hiding it from a search."""
