from typing import Any

def watch(cls: type, /) -> bool:
    """List each new instance of exactly this class. Return False if it has its own allocator."""

def adopt(instance: object, /) -> None:
    """List an instance that was made before its class was watched. The class must be watched."""

def take_fresh() -> list[Any]:
    """Return the living instances that were listed since the last call."""

def living(address: int, /) -> Any:
    """Return the instance from `take_fresh` that lives at an address now, or None."""
