"""The patterns for which a call has listed folders. The view knows only that it listed them."""

import os
from types import FrameType

from tessel.trees import sights
from tessel.trees.wildcards import matching, pattern_at


class Listings:
    def __init__(self) -> None:
        self._patterns: dict[str, set[str]] = {}
        self._own: dict[str, list[str]] = {}  # Those for which the worker is listing a folder.
        self._process = os.getpid()

    def hear(self, folder: str, frame: FrameType) -> bool:
        """Python is listing a folder. Return whether that is only for some names."""
        found = self._own.get(folder) or list(filter(None, [pattern_at(frame)]))
        self._patterns.setdefault(folder, set()).update(found)
        return bool(found) and os.getpid() == self._process

    def take(self, whole: list[str]) -> dict[str, set[str]]:
        """Return them by folder, but for those that were also listed `whole`."""
        patterns, self._patterns = self._patterns, {}
        return {folder: patterns[folder] for folder in patterns.keys() - whole}

    @property
    def patterns(self) -> dict[str, set[str]]:
        """Those of the running call so far, by folder."""
        return self._patterns

    def names_in(self, folder: str, patterns: list[str]) -> set[str]:
        """List a folder for the call."""
        self._own = {folder: patterns}
        try:
            return matching(sights.names_in(folder), patterns)
        finally:
            self._own = {}

    def forget(self) -> None:
        self._patterns.clear()
