def hook_for(original: int, is_open: bool, /) -> int:
    """Return the address of what stands in for the function that starts a statement."""

def take() -> bytes:
    """Return the units that were named since the last call, as integers of four bytes."""
