"""The items of a large argument's tables are decoded once; see `tessel.values.tables`.

They cannot change, so tasks share them. Each task gets its own list or dict around them.
"""

import marshal
from typing import Any, NamedTuple

import xxhash

from tessel.values import codec, tables
from tessel.values.decoder import Decoder
from tessel.values.nodes import Node

_MAX_SPILLS, MAX_SPILL_BYTES = 16, 2**25


class _Items(NamedTuple):
    values: list[Any]
    objects: list[Any]  #: Those that have numbers: model dates, and what they were made from.
    caches: list[list[int]]


class Spill:
    """One blob. In `_data`, the index of each known list of items has taken its place."""

    def __init__(self, data: memoryview) -> None:
        self.size = len(data)
        self._data, self._known = bytes(data), list[_Items]()
        self._dicts: dict[int, dict[Any, Any]] = {}
        self._uses = 0  # Most blobs come only once, so the second use looks for tables.

    def decode(self, decoder: Decoder) -> Any:
        self._uses += 1
        return decoder.value(marshal.loads(self._data))

    def items(self, items: list[Node] | int, decoder: Decoder) -> list[Any]:
        if isinstance(items, int):
            decoder.objects += self._known[items].objects
            return self._known[items].values
        if self._uses != 2 or len(items) < tables.MIN_ITEMS:
            return decoder.each(items)
        are_dates = tables.are_model_dates(items)
        if not (are_dates or tables.are_constant(items)):
            return decoder.each(items)
        chunk, first = codec.dumps(items), len(decoder.objects)
        values = decoder.each(items)
        if self._data.count(chunk) == 1:  # Another could be a list that stands for itself.
            self._data = self._data.replace(chunk, codec.dumps(len(self._known)))
            caches = tables.caches_of(values) if are_dates else []
            self._known.append(_Items(values, decoder.objects[first:], caches))
        return values

    def entries(self, keys: int, values: int, decoder: Decoder) -> dict[Any, Any]:
        """Copying a dict is several times quicker than filling one."""
        pairs = zip(self.items(keys, decoder), self.items(values, decoder), strict=True)
        if keys not in self._dicts:
            self._dicts[keys] = dict(pairs)
        return self._dicts[keys]

    def is_unchanged(self) -> bool:
        return all(tables.caches_of(it.values) == it.caches for it in self._known if it.caches)


_spills: dict[int, Spill] = {}  # By checksum, oldest use first.


def spill_of(data: memoryview) -> Spill:
    spill = _spills.pop(key := xxhash.xxh3_128_intdigest(data), None)
    if spill is None or not spill.is_unchanged():
        spill = Spill(data)
        while _spills and (
            len(_spills) >= _MAX_SPILLS or sum(s.size for s in _spills.values()) > MAX_SPILL_BYTES
        ):
            del _spills[next(iter(_spills))]
    _spills[key] = spill
    return spill
