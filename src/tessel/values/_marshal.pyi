from typing import Any

def dumps(tree: Any, /) -> bytes:
    """Return `marshal.dumps(tree, 2)`, sooner."""

def dumps_within(tree: Any, limit: int, /) -> bytes | None:
    """The same, or None if that takes more than `limit` bytes."""
