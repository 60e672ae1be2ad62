"""What a 64-bit shared library's file says about its data and its names."""

import mmap
import struct
from typing import NamedTuple

_SECTION, _SYMBOL = struct.Struct("=IIQQQQIIQQ"), struct.Struct("=IBBHQQ")
_RELOCATION = struct.Struct("=QQq")
_SYMBOLS, _RELOCATIONS, _NO_BITS, _DYNAMIC_SYMBOLS = 2, 4, 8, 11  # Kinds of section.
_DYNAMIC, _NEEDED = 6, 1  # A kind of section, and of its entries.
_OBJECT, _THREADS_OBJECT = 1, 6  # Kinds of symbol.
_OF_CODE, _OF_THREAD = 4, 0x400  # Flags of sections.
_DATA = (".data", ".bss", ".ldata", ".lbss")


class File(NamedTuple):
    sections: list[tuple[int, int, bool]]  #: Address, size, and whether it starts as zeros.
    variables: list[tuple[str, int, int]]  #: Name, address and size. A stripped file has few.
    exports: set[str]
    imports: set[str]
    thread_sections: list[tuple[int, int, bool]]  #: What each thread's own variables start as.
    thread_variables: list[tuple[str, int, int]]  #: Name, offset and size.
    code: list[tuple[int, int]]  #: The address and size of each section.
    slots: list[tuple[str, int]]  #: Imported names, each with where the loader puts its address.
    needed: list[str]  #: The libraries that are loaded with it.


def read(path: str, *, has_names: bool = True) -> File:
    """Most of its time goes to the names of variables and functions."""
    found = File([], [], set(), set(), [], [], [], [], [])
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data:
        start, count, names = struct.unpack_from("=Q12xHH", data, 40)
        headers = list(_SECTION.iter_unpack(data[start : start + count * _SECTION.size]))

        def text(section: int, offset: int) -> str:
            offset += headers[section][4]
            return data[offset : data.find(b"\0", offset)].decode(errors="replace")

        holding = {at for at, header in enumerate(headers) if text(names, header[0]) in _DATA}
        for at, (_, kind, flags, address, offset, size, strings, *_) in enumerate(headers):
            if flags & _OF_THREAD:
                found.thread_sections.append((address, size, kind == _NO_BITS))
            elif kind == _DYNAMIC:
                entries = struct.iter_unpack("=qQ", data[offset : offset + size])
                found.needed.extend(text(strings, name) for tag, name in entries if tag == _NEEDED)
            elif at in holding:
                found.sections.append((address, size, kind == _NO_BITS))
            elif flags & _OF_CODE:
                found.code.append((address, size))
            elif not has_names:
                continue
            elif kind == _RELOCATIONS and headers[strings][1] == _DYNAMIC_SYMBOLS:
                *_, first_symbol, _, names_of_symbols = headers[strings][:7]
                for slot, what, _ in _RELOCATION.iter_unpack(data[offset : offset + size]):
                    symbol = _SYMBOL.unpack_from(data, first_symbol + (what >> 32) * _SYMBOL.size)
                    if what >> 32 and not symbol[3]:
                        found.slots.append((text(names_of_symbols, symbol[0]), slot))
            elif kind in (_SYMBOLS, _DYNAMIC_SYMBOLS):
                for name, info, _, home, *span in _SYMBOL.iter_unpack(data[offset : offset + size]):
                    if info & 15 == _OBJECT and home in holding:
                        found.variables.append((text(strings, name), span[0], span[1]))
                    elif info & 15 == _THREADS_OBJECT and home:
                        found.thread_variables.append((text(strings, name), span[0], span[1]))
                    if kind == _DYNAMIC_SYMBOLS:
                        (found.exports if home else found.imports).add(text(strings, name))
    return found
