from typing import Any

def reach(roots: list[Any], fences: list[Any], closed: list[type], /) -> tuple[list[Any], bytes]:
    """Return the objects that the roots lead to, nearest first, and the index of each's holder.

    It leaves out the fences, and the instances of the `closed` classes.
    """

def marks(objects: list[Any], /) -> bytes:
    """Return a word for each object, which stands for what it holds."""

def insides(objects: list[Any], twister: type, /) -> bytes:
    """Return the spans of the objects whose classes are compiled, and are not Python's own."""

def libraries() -> list[tuple[bytes, bytes]]:
    """Return the path of each shared library, and the spans of its and this thread's variables."""

def follow(spans: bytes, heap: int, depth: int, most_words: int, /) -> bytes:
    """Return the spans, and then the blocks of `malloc`'s that they lead to."""

def has_gone(address: int, words: int, /) -> bool:
    """Say whether a block that `follow` found has been freed."""

def copy(spans: bytes, /) -> bytes: ...
def differences(one: bytes, other: bytes, /) -> bytes:
    """Return the indexes of the words that differ."""
