"""Where a task takes the files of an output, one of which the script has open."""

import os
import re
from collections.abc import Iterator
from contextlib import suppress
from stat import S_ISREG

from tessel.trees import tree

_MAX_FILES = 256  # Each takes a descriptor. Those that look like logs come first.
_LOG = re.compile(r"log|\.(out|err|txt|csv|jsonl?)$")


class Moves:
    """A descriptor follows a file through renames, and unlike a link, a task cannot tell."""

    def __init__(self, root: str, path: str) -> None:
        self._root = root
        self._held: list[tuple[str, int, os.stat_result]] = []
        files = [path + name for name, status in tree.walk(root + path) if S_ISREG(status.st_mode)]
        files.sort(key=lambda file: not _LOG.search(os.path.basename(file)))
        with suppress(OSError):  # It may run out of descriptors.
            for file in files[:_MAX_FILES]:
                descriptor = os.open(root + file, os.O_PATH)
                self._held.append((file, descriptor, os.fstat(descriptor)))

    def end(self) -> tuple[tuple[str, str], ...]:
        """Return each file's old path and its new one, which is empty if it has been removed."""
        return tuple(self._found())

    def __del__(self) -> None:
        self.end()

    def _found(self) -> Iterator[tuple[str, str]]:
        while self._held:
            file, descriptor, status = self._held.pop()
            with suppress(OSError):
                if not os.path.samestat(status, now := os.fstat(descriptor)):
                    continue  # The task has closed it.
                place = os.readlink(f"/proc/self/fd/{descriptor}").removeprefix(self._root)
                os.close(descriptor)
                if not now.st_nlink:
                    yield file, ""
                elif os.path.samestat(now, os.lstat(self._root + place)):
                    yield file, place
