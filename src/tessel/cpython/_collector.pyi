def put_off() -> None:
    """Start no full collection until `resume`, or until half a million objects have grown old."""

def resume() -> None:
    """Go on as if a full collection had just found no garbage."""

def untrack(item: object, /) -> None:
    """Hide an object that can be in no cycle. A script may hold millions, and passes skip them."""
