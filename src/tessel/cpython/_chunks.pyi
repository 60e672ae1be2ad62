def keep() -> None:
    """From now on, use the chunks of the stack of frames again, in place of mapping each anew."""

def fill_arenas() -> None:
    """From now on, give each new arena of objects all its pages at once, and not fault by fault."""
