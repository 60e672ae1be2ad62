"""Trees that wait between calls, and come back by a rename instead of a copy."""

import itertools
import os
from collections import Counter

from tessel.protocol.work import Call
from tessel.trees import tree
from tessel.worker.files.catalog import Catalog

_CACHE_BYTES, _CACHE_TREES = 256 * 2**20, 64


class Shelf:
    """Holds outputs that a later call of the unit reads, and caches trees of stored versions."""

    def __init__(self, folder: str) -> None:
        self.places = (f"{folder}/shelf-{number}" for number in itertools.count())
        self.lock = f"{os.path.dirname(folder)}/linking"  #: For all of the job's workers here.
        self.held: dict[int, str] = {}
        self.catalogs: dict[int, Catalog] = {}  #: Of those.
        self.readers: Counter[int] = Counter()  #: Reads of each version that the unit has to come.
        self._cache: dict[object, tuple[str, int, Catalog]] = {}
        self._cached_bytes = 0
        #: For the store's files that this worker has linked to: their times when it checked them.
        self.checked: dict[tuple[str, int], int] = {}

    def count_readers(self, calls: list[Call]) -> None:
        self.readers = Counter(version for call in calls for version in call.inputs)
        self.catalogs.clear()

    def hold(self, version: int, catalog: Catalog) -> str:
        """Return the place to put an output."""
        place = self.held[version] = next(self.places)
        self.catalogs[version] = catalog
        return place

    def pack(self, version: int) -> tree.Packed:
        return self.catalogs[version].pack(self.held[version])

    def finish_reading(self, version: int) -> None:
        self.readers[version] -= 1
        if not self.readers[version] and version in self.held:
            self.put_away(self.held.pop(version), self.catalogs.pop(version))

    def put_away(self, path: str, catalog: Catalog) -> str | None:
        """Cache a tree if it has a key, and return where, or else remove it.

        The newest stays, whatever its size.
        """
        cache = self._cache
        if catalog.key is None or catalog.key in cache:
            tree.remove(path)
            return None
        while cache and (len(cache) >= _CACHE_TREES or self._cached_bytes > _CACHE_BYTES):
            place, size, _ = cache.pop(next(iter(cache)))
            self._cached_bytes -= size
            tree.remove(place)
        tree.move(path, place := next(self.places))
        cache[catalog.key] = place, catalog.size, catalog
        self._cached_bytes += catalog.size
        return place

    def uncache(self, key: object, path: str, *, to_write: bool) -> Catalog | None:
        """Move a cached tree to `path`. One that is to be written must have been an output."""
        if key not in self._cache or (to_write and not self._cache[key][2].stamper):
            return None
        place, size, catalog = self._cache.pop(key)
        self._cached_bytes -= size
        if not catalog.is_intact(place):  # A task had left a file open, or a program running.
            tree.remove(place)
            return None
        tree.move(place, path)
        return catalog
