def put_off() -> None:
    """Start no full collection until `resume`, or until half a million objects have grown old."""

def resume() -> None:
    """Go on as if a full collection had just found no garbage."""
