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

    A base must come before its subclass.
    """

def living_apart() -> list[Any]: ...
def watch_arrays(cls: type, /) -> None:
    """Have arrays note who takes their address, and list their `.flat` apart. Then `watch`."""

def is_exposed(array: object, /) -> bool:
    """Say whether the address of an array that is no view of another may be kept somewhere."""

def is_numbered(array: object, /) -> bool:
    """Say whether the address of such an array has ever been given out as an integer."""

def take_exposed() -> list[Any]:
    """Return the living arrays that are exposed. They are then so no longer."""

def take_uncounted(array: object, /) -> bool:
    """Say whether such an array has been exposed since this was last asked."""

def expose_again(array: object, /) -> None: ...
