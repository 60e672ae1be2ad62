"""The patterns for which a call has listed folders. The view knows only that it listed them."""

import os
import sys
from typing import Any

from tessel.trees.wildcards import pattern_at


class Listings:
    def __init__(self) -> None:
        self._listed: set[tuple[str, str | None]] = set()
        self._is_watching = False

    def watch(self) -> None:
        """An audit hook slows all code, so it waits for a function that seems to glob."""
        if not self._is_watching:
            self._is_watching = True
            sys.addaudithook(self._hear)

    def take(self) -> dict[str, list[str]]:
        """Return them by folder, but for one that was also listed whole."""
        listed, self._listed = self._listed, set()
        found = {(os.path.realpath(folder), pattern) for folder, pattern in listed}
        whole = {folder for folder, pattern in found if pattern is None}
        patterns: dict[str, list[str]] = {}
        for folder, pattern in found:
            if pattern and folder not in whole:
                patterns.setdefault(folder, []).append(pattern)
        return patterns

    def add(self, folder: str, patterns: list[str]) -> None:
        """The worker is listing a folder for the call."""
        self._listed.update([(folder, each) for each in patterns] or [(folder, None)])

    def forget(self) -> None:
        self._listed.clear()

    def _hear(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event in ("os.scandir", "os.listdir") and not isinstance(path := arguments[0], int):
            frame = sys._getframe(1)
            module = frame.f_globals.get("__name__") or ""
            if "importlib" not in module and not module.startswith("tessel."):
                self._listed.add((os.path.abspath(os.fsdecode(path or ".")), pattern_at(frame)))
