"""The order in which the script's disk lists declared folders, for `intercept/orders.c`.

That reads a file of rows, sorted as bytes. A row is a folder, a slash, a slash before each of its
names, and a zero.
"""

import os
from collections import defaultdict
from pathlib import Path

from tessel.values import times


class ListingOrders:
    def __init__(self, private_root: str) -> None:
        self._file = Path(f"{private_root}-orders")
        self._sources: list[tuple[str, bytes]] | None = None

    def give(self, sources: list[tuple[str, bytes]]) -> None:
        """Take the path and the encoded `Times` of each of a call's folders."""
        if sources == self._sources and (not sources or self._file.exists()):
            return
        folders: dict[str, dict[str, None]] = defaultdict(dict)
        for path, text in sources:
            for inner in filter(None, times.decode(text).by_name):
                folder, _, name = (path + inner).rpartition("/")
                folders[folder][name] = None
        rows = (f"{folder}//{'/'.join(names)}\0" for folder, names in folders.items())
        self._sources = None
        self._file.unlink(missing_ok=True)  # An earlier call's helper may have it mapped.
        if sources:
            self._file.write_bytes(b"".join(sorted(map(os.fsencode, rows))))
        self._sources = sources
