"""Which of the script's objects a version may hold a copy of, before any report says.

Those are the objects that were given to the calls behind it. A version has a few *groups* of them,
and shares those with the versions that it came from, so that a call takes the same time however
long its chain. An object leaves every group when it goes, or proves to have no copies.
"""

from collections.abc import Iterable, Sequence
from typing import Any

from tessel.cpython.tables import discard_keys
from tessel.objects.sharing.kept import Kept
from tessel.values import codec

Groups = Sequence[set[Kept]]
_MAX_GROUPS, _FIRST_PRUNING = 8, 4096
NO_GROUPS: Groups = ()
_BARE: Groups = []  # For a version that is one array of numbers, and so can keep nothing.


class Suspects:
    def __init__(self) -> None:
        #: Synced objects, with the time of the sync. Any version may have a copy of one.
        self.synced: dict[Kept, float] = {}
        self._by_version: dict[int, Groups] = {}
        self.get = self._by_version.get
        self._prune_at = _FIRST_PRUNING
        self._last: Groups = NO_GROUPS  # Calls in a loop often have the same.

    def of(self, versions: list[int]) -> Groups:
        found = NO_GROUPS
        for version in versions:
            if (groups := self._by_version.get(version)) and groups is not found:
                if found:
                    every = filter(None, map(self._by_version.get, versions))
                    return list({id(group): group for one in every for group in one}.values())
                found = groups
        return found

    def note_call(
        self, groups: Groups, lent: set[Kept], ticket: int, first: int, writes: Sequence[Any]
    ) -> None:
        """`groups` are those of its inputs. `first` is the output of the first of `writes`."""
        if len(groups) != 1 or not lent <= groups[0]:
            groups = self._joined(groups, lent)
        table, version = self._by_version, ticket + 1
        while version < first:
            table[version] = groups
            version += 1
        for write in writes:
            is_bare = table.get(write) is _BARE if type(write) is int else codec.is_bare(write)
            table[version] = _BARE if is_bare else groups
            version += 1
        if len(table) > self._prune_at:
            self._prune()

    def forget(self, versions: Iterable[int]) -> None:
        discard_keys(self._by_version, versions)

    def _joined(self, groups: Groups, lent: set[Kept]) -> Groups:
        if not groups:
            if len(self._last) != 1 or self._last[0] != lent:
                self._last = [lent.copy()]
            return self._last
        for group in groups:
            lent = lent - group
        groups = [*filter(None, groups), lent] if lent else groups
        return _merged(groups) if len(groups) > _MAX_GROUPS else groups

    def _prune(self) -> None:
        for version, groups in list(self._by_version.items()):
            if groups is not _BARE and not any(
                kept.instance is not None for one in groups for kept in one
            ):
                self._by_version.pop(version, None)
        self._prune_at = _FIRST_PRUNING + 2 * len(self._by_version)


def _merged(groups: Groups) -> Groups:
    """Join the smallest groups, so that an object is copied only as often as its group doubles."""
    rest = sorted(groups, key=len, reverse=True)
    joined: set[Kept] = set()
    while rest and (len(rest) >= _MAX_GROUPS or len(rest[-1]) <= 2 * len(joined) + 1):
        joined.update(kept for kept in rest.pop() if kept.instance is not None)
    return [*rest, joined] if joined else rest
