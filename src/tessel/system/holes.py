"""The holes in sparse files."""

import os
from collections.abc import Iterator
from contextlib import suppress
from stat import S_ISREG

from tessel.system import reading

Holes = tuple[tuple[int, int], ...]  #: The start and the end of each, in order.

_ZEROS = bytes(2**20)


def holes_of(path: str, status: os.stat_result) -> Holes:
    if not S_ISREG(status.st_mode) or status.st_blocks * 512 >= status.st_size:
        return ()
    found, end = [], 0
    with suppress(OSError), reading.opened(path) as descriptor:
        while (start := os.lseek(descriptor, end, os.SEEK_HOLE)) < status.st_size:
            found.append((start, status.st_size))  # The next line raises if no data follows.
            found[-1] = start, (end := os.lseek(descriptor, start, os.SEEK_DATA))
    return tuple(found)


def data_spans(holes: Holes, size: int) -> Iterator[tuple[int, int]]:
    """Yield what lies around them."""
    start = 0
    for stop, end in (*holes, (size, size)):
        yield start, stop
        start = end


def are_zeros(data: bytes | memoryview) -> bool:
    step = len(_ZEROS)
    return all(_ZEROS.startswith(data[at : at + step]) for at in range(0, len(data), step))
