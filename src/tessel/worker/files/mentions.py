"""Finding scratch paths in what a task made. One whose text has got out must not be freed."""

import re
import zlib
from collections.abc import Iterator
from contextlib import suppress

import numpy as np

from tessel.protocol.work import SCRATCH_MARK
from tessel.trees.tree import Buffer

SCRATCH = SCRATCH_MARK.decode()

_NUMBER = re.compile(SCRATCH_MARK + rb"\w+/(\d{1,10})")
_END_BYTES = 256 * 1024


def in_bytes(data: Buffer) -> Iterator[int]:
    """Yield the numbers of the scratch folders that are named."""
    return map(int, _NUMBER.findall(data))


def in_array(array: np.ndarray) -> Iterator[int]:
    return _in_text(array.tobytes() if array.dtype.kind in "SUV" else b"")


def in_file(content: Buffer) -> Iterator[int]:
    """Of a large binary file, only the ends are read."""
    head = bytes(content[:_END_BYTES])
    if head.startswith(b"\x1f\x8b"):
        with suppress(zlib.error):
            head = zlib.decompressobj(31).decompress(head, _END_BYTES)
            return _in_text(head)
    if b"\0" not in head:
        return in_bytes(content)
    return _in_text(head + b" " + bytes(content[_END_BYTES:][-_END_BYTES:]))


def _in_text(data: bytes) -> Iterator[int]:
    """NumPy keeps four bytes for a letter."""
    is_wide = SCRATCH.encode("utf-32-le") in data
    return in_bytes(data.replace(b"\0\0\0", b"") if is_wide else data)
