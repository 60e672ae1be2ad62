"""Which files the script has open. Only a path that it has opened costs a look in /proc."""

import os

from tessel.paths.merge import each_open_path, open_paths
from tessel.paths.names import is_within, parents


class Opened:
    def __init__(self) -> None:
        paths = open_paths()
        self._written = set(map(hash, paths))
        # With the folders above them.
        self._read = {hash(each) for path in paths for each in (path, *parents(path))}
        #: What `list_written` found during the present call, if nothing has been opened since.
        self.listed: list[str] | None = None

    def list_written(self) -> list[str]:
        """Return the path of each descriptor that is open for writing."""
        self.listed = listed = each_open_path(to_write=True)
        return listed

    def saw_read(self, path: str) -> None:
        self._read.update(map(hash, (path, *parents(path))))

    def saw_write(self, path: str) -> None:
        self._written.add(hash(path))

    def is_open_to_write(self, path: str) -> bool:
        return hash(path) in self._written and path in open_paths(to_write=True)

    def is_followed(self, path: str) -> bool:
        """Whether the script holds a file at or under `path` open for reading."""
        if hash(path) not in self._read:
            return False
        held = open_paths() - open_paths(to_write=True)
        if not any(is_within(each, path) and os.path.isfile(each) for each in held):
            self._read.discard(hash(path))
        return hash(path) in self._read
