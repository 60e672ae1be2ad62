from typing import Any

def dumps(tree: Any, /) -> bytes:
    """Return `marshal.dumps(tree, 2)`, sooner."""
