"""The blocks of `malloc`'s that a library's data leads to.

Nothing says which words are pointers, so any counts that has glibc's header of a live block before
it. Memory is read through /proc, where an address that has gone is an error and no crash.
"""

import contextlib
import ctypes
import os
import struct
from bisect import bisect_left
from collections.abc import Iterable, Iterator

LOWEST, HIGHEST = 2**22, 2**48  #: Of the addresses that memory can be given.
_IN_USE_BEFORE, _MAPPED, _FLAGS = 1, 2, 15  # In a block's size.
#: A larger block that is not all pointers may never have been set, and lead to others' blocks.
_RECORD_BYTES = 256
PAGE = os.sysconf("SC_PAGE_SIZE")
_mincore = ctypes.PyDLL(None).mincore


class Memory:
    """This process's, for as long as the context lasts."""

    def __enter__(self) -> "Memory":
        self._file = os.open("/proc/self/mem", os.O_RDONLY)
        return self

    def __exit__(self, *_: object) -> None:
        os.close(self._file)

    def read(self, address: int, size: int) -> bytes:
        """Return fewer bytes if some are not there."""
        with contextlib.suppress(OSError, OverflowError):
            return os.pread(self._file, size, address)
        return b""

    def word(self, address: int) -> int:
        return int(struct.unpack("Q", self.read(address, 8).ljust(8, b"\0"))[0])

    def is_object(self, address: int) -> bool:
        """Say whether a live Python object is here: a count of references, and then a class."""
        return 0 < self.word(address) < 2**32 and self.word(self.word(address + 8) + 8) == id(type)

    def block_size(self, address: int) -> int:
        """Return how much of a live block starts here, or 0."""
        header = 0 if address % 16 else self.word(address - 8)
        size = header & ~_FLAGS
        if header & _MAPPED:
            is_whole = address % PAGE == 16 and size and not size % PAGE
            return size - 16 if is_whole and self.read(address + size - 17, 1) else 0
        following = self.word(address + size - 8) if 32 <= size < 2**26 else 0
        return size - 8 if following & _IN_USE_BEFORE and 16 < following < 2**40 else 0


def reachable(data: Iterable[tuple[int, bytes]]) -> dict[int, bytes]:
    """Return the contents of each block that these pieces of memory lead to, by address."""
    blocks: dict[int, bytes] = {}
    unvisited = [word for address, piece in data for word in _addresses(address, piece)]
    if unvisited:
        with Memory() as memory:
            while unvisited:
                address = unvisited.pop()
                size = 0 if address in blocks else memory.block_size(address)
                if size and not memory.is_object(address):
                    blocks[address] = memory.read(address, size)
                    inner = _addresses(address, blocks[address])
                    is_table = len(inner) >= size // 8 - 1
                    unvisited += inner if size <= _RECORD_BYTES or is_table else ()
    return blocks


def changes(blocks: dict[int, bytes]) -> Iterator[tuple[int, bytes, bytes]]:
    if blocks:
        with Memory() as memory:
            for address, old in blocks.items():
                if (now := memory.read(address, len(old))) != old:
                    yield address, old, now


def is_any_mapped(pages: list[int]) -> bool:
    """They are in order. To read all mappings takes as long as to ask about 1,000 pages."""
    if len(pages) < 1000:
        spare = ctypes.create_string_buffer(1)
        return any(not _mincore(ctypes.c_size_t(page), 1, spare) for page in pages)
    with open("/proc/self/maps", "rb") as file:
        spans = [[int(edge, 16) for edge in line.split()[0].split(b"-")] for line in file]
    return any(bisect_left(pages, start) < bisect_left(pages, end) for start, end in spans)


def _addresses(address: int, data: bytes) -> list[int]:
    data = data[-address % 8 :]
    words = memoryview(data)[: len(data) & ~7].cast("Q")
    return [word for word in set(words) if LOWEST <= word < HIGHEST and not word % 16]
