"""The files that the observer writes. `observer.h` is the twin of this, and says what all means."""

import enum
import struct

FORMAT = 1
HEAD_BYTES = 4096
BLOCK_BYTES = 1 << 16
#: Where the head has the path that made the observer give up.
UNKEPT_AT = 1024
LOGS = "log", "steps", "calls"

#: Size, kind, state, the path's length, mark, inode, a, b and c.
RECORD = struct.Struct("=IccHqqqqq")
#: A record ends with its size again.
RECORD_END = struct.Struct("=I")


class Head(enum.IntEnum):
    """The positions of a head's 64-bit numbers."""

    LENGTH = 0
    MARK = 1
    GAVE_UP = 2
    FENCED = 3
    WANTS_ROOM = 4
    MADE_ROOM = 5
    STEPS_LOST = 6
    SKIPS_SYNC = 7
    SYNCED = 8
    FINISHED = 9
    FORMAT = 10
    NOTES_GONE = 11
    OPEN_CALLS = 12
    LEASE = 13
    HASTE = 14
    REHEARSER = 15
    IS_FULL = 16
    KEEPS = 17
    INSTALLED_CHANGES = 18


def new_head() -> bytes:
    return struct.pack(f"={8 * Head.FORMAT}xq", FORMAT).ljust(HEAD_BYTES, b"\0")
