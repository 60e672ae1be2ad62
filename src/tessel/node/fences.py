"""Keeping a task that is already running from any outside effect.

The worker's table is a file in memory, and has a byte for each side; see `end_if_speculative` in
`intercept/table.c`. Each side sets its own and then reads the other's. So either the node learns
that the task has been outside, or the task learns of the fence before it goes there.
"""

import contextlib
import os
import sys
from collections.abc import Iterator

_TABLE_NAME = "/memfd:tessel-view-"
_STATE, _IS_EXPOSED, _IS_FENCED, _FATE = 0, 60, 61, 62  # Offsets.
_ENDS = b"\2"
_NOTED = 2  # In the state.


def put_up(pid: int) -> bool:
    """Return False, and leave no fence, if any task of this worker's has been outside."""
    with contextlib.suppress(OSError), _table(pid) as table:
        os.pwrite(table, b"\1", _IS_FENCED)
        if os.pread(table, 1, _IS_EXPOSED) == b"\0":
            return True
        os.pwrite(table, b"\0", _IS_FENCED)
    return False


def has_used_files(pid: int) -> bool:
    """Whether the running task has used an undeclared path, or may have."""
    with contextlib.suppress(OSError), _table(pid) as table:
        return bool(int.from_bytes(os.pread(table, 4, _STATE), sys.byteorder) & _NOTED)
    return True


def take_down(pid: int) -> bool:
    """Return False if that comes too late."""
    with contextlib.suppress(OSError), _table(pid) as table:
        os.pwrite(table, b"\0", _IS_FENCED)
        return os.pread(table, 1, _FATE) != _ENDS
    return False


@contextlib.contextmanager
def _table(pid: int) -> Iterator[int]:
    folder = f"/proc/{pid}/fd"
    for name in sorted(os.listdir(folder), key=int):
        with contextlib.suppress(FileNotFoundError):  # The task has just closed that one.
            if os.readlink(f"{folder}/{name}").startswith(_TABLE_NAME):
                table = os.open(f"{folder}/{name}", os.O_RDWR)
                break
    else:
        raise FileNotFoundError(folder)
    try:
        yield table
    finally:
        os.close(table)
