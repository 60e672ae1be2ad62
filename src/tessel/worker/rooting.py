"""Finding the text of the job's folder in what a task made, which is then of no use in another.

Files, links and encoded values are searched, but not arrays. See also `tessel.master.moves`.
"""

import os
import re
from collections.abc import Iterable
from contextlib import suppress
from functools import cache
from pathlib import PurePath
from stat import S_ISLNK, S_ISREG

from tessel.system import reading
from tessel.values import origin

_CHUNK_BYTES = 2**20


@cache
def _pattern(folder: str) -> re.Pattern[bytes]:
    return re.compile(re.escape(os.fsencode(folder)) + rb"(?![\w.-]+/)")  # Not a sibling.


def in_pieces(pieces: Iterable[object]) -> bool:
    """Arrays' buffers are passed over."""
    text, search = os.fsencode(origin.directory), _pattern(origin.directory).search
    for piece in pieces:
        if type(piece) is bytes and (at := piece.find(text)) >= 0 and search(piece, at):
            return True
    return False


def in_file(path: str) -> bool:
    """Or in a link's text."""
    with suppress(OSError):
        status = os.lstat(path)
        if S_ISLNK(status.st_mode):
            return in_pieces([os.readlink(os.fsencode(path))])
        if S_ISREG(status.st_mode) and len(origin.directory) <= status.st_size:
            with reading.opened(path) as descriptor:
                size = _CHUNK_BYTES + len(os.fsencode(origin.directory))  # So that they overlap.
                starts = range(0, status.st_size, _CHUNK_BYTES)
                return in_pieces(os.pread(descriptor, size, start) for start in starts)
    return False


def in_value(value: object) -> bool:
    """For one that is never encoded, since only the next task reads it."""
    todo, seen = [value], set()
    while todo:
        if isinstance(item := todo.pop(), str | PurePath):
            if origin.directory in str(item):
                return True
        elif (type(item) is list or type(item) is tuple or type(item) is dict) and id(
            item
        ) not in seen:
            seen.add(id(item))
            todo += [*item, *item.values()] if isinstance(item, dict) else item
    return False
