from typing import Any

def dumps(tree: Any, /) -> bytes:
    """Return `marshal.dumps(tree, 2)`, sooner."""

def dumps_if_small(tree: Any, /) -> bytes | None:
    """The same, or None for a tree of over 2 kB or with rarer types."""
