"""What the dynamic loader knows of this process's libraries."""

import ctypes
import mmap
import os
from collections.abc import Iterator

_libc = ctypes.PyDLL(None)


class Entry(ctypes.Structure):
    """The start of the loader's entry for one library."""

    _fields_ = (
        ("base", ctypes.c_size_t),
        ("path", ctypes.c_char_p),
        ("dynamic", ctypes.c_size_t),
        ("next", ctypes.c_size_t),
    )

    @property
    def name(self) -> str:
        return os.path.basename(os.fsdecode(self.path))


def entries() -> Iterator[Entry]:
    address = _libc._handle
    while address:
        yield (entry := Entry.from_address(address))
        address = entry.next


def bases() -> dict[str, int]:
    return {entry.name: entry.base for entry in entries()}


def library_at(address: int) -> tuple[str, int]:
    """Return the name and base of the library that an address lies in, if any."""
    about, entry, wants_entry = (ctypes.c_size_t * 4)(), ctypes.c_size_t(), 2
    if not _libc.dladdr1(ctypes.c_void_p(address), about, ctypes.byref(entry), wants_entry):
        return "", 0
    found = Entry.from_address(entry.value)
    return found.name, found.base


def redirect(slot: int, function: int, *, is_in_code: bool = False) -> None:
    """Have a library call another function in place of one that it imports."""
    page = map(ctypes.c_size_t, (slot - slot % mmap.PAGESIZE, mmap.PAGESIZE))
    _libc.mprotect(*page, mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC * is_in_code)
    ctypes.c_size_t.from_address(slot).value = function
