"""A scout's private files, for its attempts. A task may read any of them without declaring it.

An attempt is given those that the scout has changed last. That is a guess. What the task reads is
checked when its call retires, and it runs again if the script has anything else there.
"""

import ctypes
import os
from collections.abc import Callable, Sequence
from contextlib import suppress
from stat import S_ISDIR, S_ISLNK, S_ISREG
from typing import NamedTuple

from tessel.paths.hooks import unwatched
from tessel.paths.names import parents
from tessel.store.parts import Buffer
from tessel.trees import sights
from tessel.trees.sights import FOLDER, MISSING
from tessel.trees.tree import Packed, Tree, pack_one
from tessel.undo import is_placeholder
from tessel.values import origin
from tessel.values.uses import Deed, Uses, packed_folder

_MOST_PATHS, _MOST_BYTES = 48, 32 * 2**20  # For one attempt.
_OWN_BLOB_BYTES = 2**14  # Smaller files share one blob, which is sent again when any changes.


class _Item(NamedTuple):
    """What is at a private path. The mode is 0 if the scout has removed that."""

    path: str
    mode: int
    size: int
    mtime_ns: int
    inode: int


class Gifts:
    def __init__(self, library: ctypes.CDLL) -> None:
        self._library, self._text = library, ctypes.create_string_buffer(2**16)
        self._listed = b""
        self._blobs: dict[tuple[_Item, ...], int] = {}

    def update(
        self, root: str, put: Callable[[Sequence[Buffer]], int], drop: Callable[[int], object]
    ) -> list[int] | None:
        room = ctypes.c_size_t(len(self._text))
        size = self._library.tessel_jail_list_recent(self._text, room, _MOST_PATHS)
        if (listed := ctypes.string_at(self._text, size)) == self._listed:
            return None
        self._listed, old, self._blobs = listed, self._blobs, {}
        items = _within_limit(list(map(_parse, listed.split(b"\0")[:-1])))
        small = tuple(sorted(each for each in items if each.size < _OWN_BLOB_BYTES))
        large = [(each,) for each in items if each.size >= _OWN_BLOB_BYTES]
        with unwatched:
            for group in filter(None, [small, *large]):
                self._blobs[group] = old.pop(group, 0) or put(_pack(root, group).dump())
        for blob in old.values():
            drop(blob)
        return list(self._blobs.values())


def _parse(row: bytes) -> _Item:
    *numbers, path = row.split(b" ", 4)
    mode, size, mtime_ns, inode = (int(each, 16) for each in numbers)
    if S_ISDIR(mode):  # Only its mode is given.
        size = mtime_ns = inode = 0
    return _Item(os.fsdecode(path), mode, size, mtime_ns, inode)


def _within_limit(latest_first: list[_Item]) -> list[_Item]:
    chosen, room = [], _MOST_BYTES
    for each in latest_first:
        if each.size <= room:
            chosen.append(each)
            room -= each.size
    return chosen


def _with_folders(items: Sequence[_Item]) -> list[_Item]:
    """A worker would make those on the way unasked, and leave them out of a listing's check."""
    folders = {folder for each in items if each.mode for folder in parents(each.path)}
    folders -= {"", origin.directory, *parents(origin.directory), *(each.path for each in items)}
    found = ((folder, sights.status_of(folder)) for folder in folders)
    return sorted([*items, *(_Item(path, s.st_mode, 0, 0, 0) for path, s in found if s)])


def _pack(root: str, items: Sequence[_Item]) -> Uses:
    gift = Uses()
    for path, mode, _, mtime_ns, _ in _with_folders(items):
        with suppress(OSError):  # One of the scout's programs may have removed it.
            if not mode:
                gift.add(path, Deed.REMOVE, MISSING, Packed(""))
            elif S_ISDIR(mode):
                gift.add(path, Deed.MAKE_FOLDER, FOLDER, packed_folder(mode))
            elif S_ISREG(mode) or (S_ISLNK(mode) and not is_placeholder(root + path)):
                content = pack_one(mode, _read(root + path, mode))
                write = gift.add(path, Deed.PUT, sights.in_tree(Tree(content)), content)
                write.mtime_ns = mtime_ns
    return gift


def _read(private: str, mode: int) -> bytes:
    if S_ISLNK(mode):
        return os.fsencode(os.readlink(private))
    with open(private, "rb", buffering=0) as file:
        return file.read()
