from io import BufferedRandom, BufferedWriter, TextIOWrapper

def in_binary(file: BufferedWriter | BufferedRandom, /) -> bytes | None:
    """Return its unwritten bytes, or None unless they end at its position. No type is checked."""

def in_text(file: TextIOWrapper, /) -> bytes:
    """Return what it has yet to pass to its buffer. No type is checked."""
