"""The undeclared files behind what a worker loads once: cache entries, modules and libraries.

Only the first call reads them, but every later one depends on them. So each looks at them again
before it starts, which makes them its own reads. A cache whose files have changed is emptied.
"""

import os
import sys
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from tessel.trees import sights
from tessel.values import caches
from tessel.worker.files.footprint import How, Read
from tessel.worker.files.listings import Listings

_MAX_FILLING_CALLS = 32  # A cache with an entry for each call would make each look at all files.
_of_template: set[str] = set()  # Modules.


@dataclass
class _Sources:
    """Of one cache."""

    files: dict[str, sights.Identity | None] = field(default_factory=dict)
    listings: dict[str, tuple[list[str], sights.Sight]] = field(default_factory=dict)
    calls: int = 0


class Retained:
    def __init__(self, listings: Listings) -> None:
        self._listings = listings
        self._of_caches: dict[Any, _Sources] = {}
        self._code: set[str] = set()  # Modules and libraries.
        self._modules = 0  # How many there were when they were last searched.
        self._real_files: dict[str, str] = {}  # Of those that the template lacks.
        self._reached: list[_Sources] = []  # Of the caches that the running call can use.
        self.filled: set[Any] = set()  #: Caches, by the running call.

    @property
    def has_any(self) -> bool:
        return bool(self._code or self._of_caches)

    def look_again(self, own_caches: Iterable[Any]) -> None:
        """A call is about to start, with its files in the view."""
        self._code = set(filter(sights.status_of, self._code))
        self._reached = []
        for cache in own_caches:
            if (sources := self._of_caches.get(cache)) is None:
                continue
            if self._are_same(sources):
                self._reached.append(sources)
            else:
                del self._of_caches[cache]
                caches.load(cache, None)

    def note(
        self, reads: Iterable[Read], listing_of: Callable[[str], tuple[list[str], sights.Sight]]
    ) -> None:
        """Take the reads of a call that has ended. The view must be paused."""
        modules = self._module_files()
        filled = [self._of_caches.setdefault(cache, _Sources()) for cache in self.filled]
        has_read = False
        for path, how, found, is_retained in reads:
            if path in modules or _is_loaded_library(path):
                self._code.add(path)
            for sources in filled if is_retained else ():
                has_read = True
                if how & How.LISTED:
                    sources.listings[path] = listing_of(path)
                elif not os.path.isdir(path):
                    sources.files[path] = found
        for sources in filled:
            sources.calls += has_read
            for other in self._reached:  # It may have been filled from one that was full already.
                sources.files |= other.files
                sources.listings |= other.listings

    def _are_same(self, sources: _Sources) -> bool:
        if sources.calls > _MAX_FILLING_CALLS:
            return False
        for folder, (patterns, sight) in sources.listings.items():
            if sights.listing(self._listings.names_in(folder, patterns)) != sight:
                return False
        return all(sights.identity_of(path) == found for path, found in sources.files.items())

    def _module_files(self) -> set[str]:
        """Return none unless there are new modules."""
        if self._modules == len(sys.modules):
            return set()
        self._modules = len(sys.modules)
        modules = (sys.modules.get(name) for name in set(sys.modules) - _of_template)
        files = (vars(each).get("__file__") for each in modules if type(each) is type(sys))
        for file in {file for file in files if type(file) is str} - self._real_files.keys():
            self._real_files[file] = os.path.realpath(file)
        return set(self._real_files.values())


def note_template() -> None:
    """No call will have read the files of the modules that are loaded by now."""
    _of_template.update(sys.modules)


def _is_loaded_library(path: str) -> bool:
    return ".so" in path and os.fsencode(path) + b"\n" in Path("/proc/self/maps").read_bytes()
