"""The short way to the disk for the commonest output: one small, plain file at a free name.

A run of those is handed to `intercept/new_files.c`, which needs no GIL and a third of the system
calls. It stops at any error, and the general way in `tessel.paths.disk` then takes that file.
"""

import ctypes
import struct
from os import fsencode
from stat import S_IFREG
from typing import NamedTuple

from tessel.intercept.preload import loaded
from tessel.paths import true_times
from tessel.paths.disk import Disk
from tessel.paths.staging import StagedTree, Staging
from tessel.protocol.files import STAGED_BYTES
from tessel.trees.tree import Buffer, Tree

_HEAD = struct.Struct("qqq")
_put, _can_put = loaded().tessel_put_files, loaded().tessel_can_put_files
_put.argtypes = ctypes.c_char_p, ctypes.c_long, ctypes.c_int, ctypes.c_void_p
_put.restype, _can_put.restype = ctypes.c_long, ctypes.c_bool


class SmallFile(NamedTuple):
    draft: str  #: Its path in a staging folder.
    content: Buffer | None  #: None if it is there already.


class SmallFiles:
    """For one round of publishing. Hold the disk's lock."""

    def __init__(self, disk: Disk, staging: Staging) -> None:
        self._disk, self._staging, self._is_possible = disk, staging, _can_put()
        self._mode = 0o666 & ~disk.umask  # The script may change that during the round.
        self._stages: dict[str, str] = {}  # By folder. Empty if it takes no files this way.

    def find(self, path: str, version: int, content: Tree) -> SmallFile | None:
        """Take a version for a path at which nothing should be. Return None unless it qualifies."""
        disk = self._disk
        is_plain = bool(content.items) and content.items[0][1] == S_IFREG | self._mode
        if not (self._is_possible and is_plain and disk.is_bare(path)):
            return None
        if (stage := self._stages.get(folder := path.rpartition("/")[0])) is None:
            is_open = disk.takes_files(folder)
            stage = self._stages[folder] = self._staging.plain_folder_for(path) if is_open else ""
        if not stage or content.items[0][2] >= STAGED_BYTES:
            return None
        if isinstance(content, StagedTree):
            is_there = content.spare.rpartition("/")[0] == stage
            return SmallFile(content.spare, None) if is_there else None
        data = content.lone_file()
        return None if data is None else SmallFile(f"{stage}/{version}.new", data)

    def put(self, files: list[tuple[SmallFile, str, int, int]]) -> list[int]:
        """Take each with its path, its task's ticket and its time.

        Return the times that the disk has, or -1, of the first so many, which are in place.
        """
        parts: list[Buffer] = []
        for (draft, content), path, ticket, when in files:
            size = -1 if content is None else len(content)
            head = _HEAD.pack(self._disk.mark_for(ticket), when, size)
            parts += head, fsencode(f"{draft}\0{path}\0"), content or b""
        true_times.watch_fields()
        times = (ctypes.c_int64 * len(files))()
        return times[: _put(b"".join(parts), len(files), self._mode, times)]
