"""The blocks of memory that the user's libraries own.

Those that a library allocates after it has loaded are known exactly (see `_blocks.c`). Of older
ones nothing is known, so any word counts as a pointer that has glibc's header of a live block
before it. Memory is read through /proc, where an address that has gone is an error and no crash.
"""

import contextlib
import ctypes
import os
import struct
from bisect import bisect_right
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from tessel.ambient import _blocks, loader

LOWEST, HIGHEST = 2**22, 2**48  #: Of the addresses that memory can be given.
#: Below this, a word is far likelier to be an ordinary number than an address.
HIGH = 2**40
_IN_USE_BEFORE, _MAPPED, _FLAGS = 1, 2, 15  # In a block's size.
_OBJECT_FLAGS = 7 << 48  # From 3.14, beside the count of references: immortal, static.
#: A larger block that is not all pointers may never have been set, and lead to others' blocks.
_RECORD_BYTES = 256
PAGE = os.sysconf("SC_PAGE_SIZE")
_libc = ctypes.PyDLL(None)


class Block(NamedTuple):
    start: int
    size: int
    is_adopted: bool  #: It was there when its library was last marked.


class Heap:
    """This process's blocks as they are now. It is a context, in which memory can be read."""

    def __enter__(self) -> "Heap":
        self._file = os.open("/proc/self/mem", os.O_RDONLY)
        self._blocks = sorted(struct.iter_unpack("3Q", _blocks.listed()))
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

    def block_at(self, address: int) -> Block | None:
        """Return the known block that an address lies in, or just behind."""
        if at := bisect_right(self._blocks, (address, HIGHEST)):
            start, size, is_adopted = self._blocks[at - 1]
            if address <= start + size:
                return Block(start, size, bool(is_adopted))
        return None

    def is_object(self, address: int) -> bool:
        """Say whether a live Python object is here: a count of references, and then a class."""
        count = self.word(address) & ~_OBJECT_FLAGS
        return 0 < count < 2**32 and self.word(self.word(address + 8) + 8) == id(type)

    def foreign_size(self, address: int) -> int:
        """Return how much of a live block of anybody's starts here, or 0."""
        header = 0 if address % 16 else self.word(address - 8)
        size = header & ~_FLAGS
        if header & _MAPPED:
            is_whole = address % PAGE == 16 and size and not size % PAGE
            return size - 16 if is_whole and self.read(address + size - 17, 1) else 0
        following = self.word(address + size - 8) if 32 <= size < 2**26 else 0
        return size - 8 if following & _IN_USE_BEFORE and 16 < following < 2**40 else 0

    def reachable(self, address: int, data: bytes, seen: set[int]) -> Iterator[tuple[int, bytes]]:
        """Yield the start and contents of each block that some data leads to, in a fixed order."""
        unvisited = addresses_in(address, data)
        for word in unvisited:  # The list grows as it is read.
            known = self.block_at(word)
            start, size = known[:2] if known else (word, self.foreign_size(word))
            if size and start not in seen and not self.is_object(start):
                seen.add(start)
                yield start, (contents := self.read(start, size))
                inner = addresses_in(start, contents)
                if known or size <= _RECORD_BYTES or len(inner) >= size // 8 - 1:
                    unvisited += inner


def follow(slots: Iterable[tuple[str, int]], path: str) -> None:
    """Note what a library allocates from now on. `slots` hold its imported functions' addresses."""
    for name, slot in slots:
        if hook := _blocks.hook_for(name):
            if name.startswith("_Zn"):
                _blocks.set_new(
                    ctypes.cast(ctypes.PyDLL(path)["_Znwm"], ctypes.c_void_p).value or 0
                )
            loader.redirect(slot, hook)


@contextlib.contextmanager
def apart() -> Iterator[None]:
    """Give each block that libraries allocate pages to itself, which can then be protected."""
    _blocks.set_own_pages(PAGE)
    try:
        yield
    finally:
        _blocks.set_own_pages(0)


def is_mapped(address: int) -> bool:
    page = ctypes.c_size_t(address - address % PAGE)
    return not _libc.mincore(page, 1, ctypes.create_string_buffer(1))


def addresses_in(address: int, data: bytes) -> list[int]:
    """Return the words that may be addresses, in some data that lies at this one."""
    return _blocks.words_within(memoryview(data)[-address % 8 :], LOWEST, HIGHEST)
