"""What a call finds at the paths that it only writes: its *ground*.

A finished run leaves its outputs there, so the next run describes the same call otherwise. The
folder now exists, the executable has permissions to keep, and the WriteDir holds files. Under
`--reuse` the description is therefore followed by a *bare* one, without all that. The call's
fingerprint is made from the bare one, and its record says what ground it had.
"""

import marshal
import os
import struct
from typing import NamedTuple

import xxhash

_MARK = b"\0<ground of the call>"
_LENGTH = struct.Struct("<I")  # As marshal puts it before bytes.
MOST_PATHS = 64


class Ground(NamedTuple):
    """The masks have a bit for each written path."""

    no_folder: int = 0  #: Its folder is missing.
    occupied: int = 0  #: Something is there that the result may show.
    tokens: tuple[int, ...] = ()  #: Of each that is occupied.


def token(path: str, permissions: int, checksum: int) -> int:
    """`checksum` is of a folder's content, and 0 for a file."""
    return xxhash.xxh3_64_intdigest(b"%s %d" % (os.fsencode(path), permissions), checksum)


def attach(description: bytes, bare: bytes, inputs: list[int], ground: Ground) -> bytes:
    """`inputs` are the positions of those of the call's inputs that are only ground."""
    rest = marshal.dumps((bare, inputs, tuple(ground)), 2)
    return b"".join([description, _MARK, _LENGTH.pack(len(description)), rest])


def is_in(arguments: bytes) -> bool:
    return _MARK in arguments


def split(arguments: bytes, inputs: list[int]) -> tuple[bytes, list[int], Ground]:
    """Return a call's encoded arguments and inputs as they are on bare ground, and its ground."""
    if (mark := arguments.rfind(_MARK)) < 0:
        return arguments, inputs, Ground()
    rest = mark + len(_MARK) + _LENGTH.size
    start = mark - _LENGTH.unpack_from(arguments, rest - _LENGTH.size)[0] - _LENGTH.size
    end = start + _LENGTH.size + _LENGTH.unpack_from(arguments, start)[0]
    bare, positions, ground = marshal.loads(arguments[rest:end])
    return (
        b"".join([arguments[:start], _LENGTH.pack(len(bare)), bare, arguments[end:]]),
        [version for at, version in enumerate(inputs) if at not in positions],
        Ground(*ground),
    )
