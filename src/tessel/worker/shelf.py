"""Trees that wait between calls, and come back by a rename instead of a copy."""

import itertools
from collections import Counter

from tessel.values import tree
from tessel.wire.work import Call

_CACHE_BYTES, _CACHE_TREES = 256 * 2**20, 64


class Shelf:
    """Holds outputs that a later call of the unit reads, and caches inputs that were only read."""

    def __init__(self, folder: str) -> None:
        self.places = (f"{folder}/shelf-{number}" for number in itertools.count())
        self.held: dict[int, str] = {}
        self.stamps: dict[int, tree.Stamps] = {}  #: Of those.
        self.readers: Counter[int] = Counter()  #: Reads of each version that the unit has to come.
        self._cache: dict[object, tuple[str, int]] = {}
        self._cached_bytes = 0

    def count_readers(self, calls: list[Call]) -> None:
        self.readers = Counter(version for call in calls for version in call[4])
        self.stamps.clear()

    def hold(self, version: int, stamps: tree.Stamps) -> str:
        """Return the place to put an output."""
        place = self.held[version] = next(self.places)
        self.stamps[version] = stamps
        return place

    def pack(self, version: int) -> tree.Packed:
        return tree.Packed(self.held[version]).stamp(self.stamps[version])

    def finish_reading(self, version: int) -> None:
        self.readers[version] -= 1
        if not self.readers[version] and version in self.held:
            tree.remove(self.held.pop(version))

    def cache(self, key: object, size: int, path: str) -> None:
        """Take the input at `path`. The newest one stays, whatever its size."""
        cache = self._cache
        while cache and (len(cache) >= _CACHE_TREES or self._cached_bytes > _CACHE_BYTES):
            place, old_size = cache.pop(next(iter(cache)))
            self._cached_bytes -= old_size
            tree.remove(place)
        tree.move(path, place := next(self.places))
        cache[key] = place, size
        self._cached_bytes += size

    def uncache(self, key: object, path: str) -> int | None:
        """Move a cached input to `path` and return its size, if there is one."""
        if key not in self._cache:
            return None
        place, size = self._cache.pop(key)
        self._cached_bytes -= size
        tree.move(place, path)
        return size
