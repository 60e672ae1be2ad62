"""Which entries an `lru_cache` has dropped line by line, and with them what tasks did to those.

A worker's own cache has had other calls, so it cannot tell. While each call has looked up one key,
the order of use is known. Otherwise any entry may be gone once there are more keys than room.
"""

from tessel.values.residue import Lookups


class Recency:
    """Of one cache."""

    def __init__(self) -> None:
        self._names: dict[str, None] = {}  # The least recently used is first.
        self._is_known = True
        self.is_in_doubt = False  #: Whether any entry may be gone at any time.

    def note(self, lookups: Lookups) -> list[str]:
        """Return the entries that are dropped for these, or are in doubt from now on."""
        if self.is_in_doubt:
            return []
        self._is_known &= lookups.is_exact
        for name in lookups.names:
            self._names.pop(name, None)
            self._names[name] = None
        if len(self._names) <= lookups.room:
            return []
        if not self._is_known:
            self.is_in_doubt = True
            return [*self._names]
        del self._names[oldest := next(iter(self._names))]
        return [oldest]
