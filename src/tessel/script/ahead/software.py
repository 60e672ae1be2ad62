"""The script's changes to installed software. Nothing checks what a task reads there."""

import os
import sys

from tessel import undo
from tessel.intercept import observer
from tessel.paths.hooks import unwatched
from tessel.paths.names import parents
from tessel.values import origin
from tessel.values.software import installed_folders


class Software:
    def __init__(self) -> None:
        self._folders: list[str] = []
        self._search_path: list[str] = []  # When those were listed.
        self._changes = 0

    def has_changed(self) -> bool:
        """Whether the script or one of its programs has written there since the last question."""
        if self._search_path != sys.path:
            self._watch()
        earlier, self._changes = self._changes, int(observer.installed_changes())
        return earlier != self._changes

    def _watch(self) -> None:
        self._search_path = sys.path[:]
        checked = "/dev", origin.directory, *parents(origin.directory)
        with unwatched, undo.paused():
            found = set(map(os.path.realpath, installed_folders()))
            self._folders += found.difference(checked, self._folders)
            observer.watch_installed(self._folders)
