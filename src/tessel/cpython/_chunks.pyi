def keep() -> None:
    """From now on, use the chunks of the stack of frames again, in place of mapping each anew."""
