"""Which of the user's definitions each version may hold, for scripts that keep making new ones.

A task that takes versions reaches every portable definition (see `reach`), so each new class makes
it scan and send all the older ones again. Once that has happened often, new definitions are
*tracked* instead (see `catalog`). A call's outputs may hold the tracked definitions that its code
reached, and a call reaches only those of its arguments and of its own inputs.
"""

from collections.abc import Iterable

Keys = frozenset[str]
_NONE: Keys = frozenset()


class Holdings:
    def __init__(self) -> None:
        self._by_version: dict[int, Keys] = {}

    def add(self, versions: range, keys: Keys) -> None:
        if keys:
            self._by_version.update(dict.fromkeys(versions, keys))

    def of(self, versions: Iterable[int]) -> Keys:
        return _NONE.union(*filter(None, map(self._by_version.get, versions)))

    def forget(self, versions: Iterable[int]) -> None:
        """These versions have been dropped, or are known to be bare arrays."""
        for version in versions if self._by_version else ():
            self._by_version.pop(version, None)
