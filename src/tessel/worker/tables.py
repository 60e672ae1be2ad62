"""The items of a large argument's tables are decoded once; see `tessel.values.tables`.

They cannot change, so tasks share them. Each task gets its own list or dict around them.

An argument of many plain containers, such as a dict of records, is decoded once as a whole. A task
that has neither changed it nor kept any part of it leaves it for the next.
"""

import marshal
import math
from typing import Any, NamedTuple

import xxhash

from tessel.values import codec, nodes, tables
from tessel.values.decoder import Decoder
from tessel.values.nodes import Node
from tessel.values.snapshot import MANY_OBJECTS

_MAX_SPILLS, MAX_SPILL_BYTES = 16, 2**25
_CONTAINERS = nodes.LIST, nodes.DICT, nodes.TUPLE, nodes.SET, nodes.FROZENSET


class _Items(NamedTuple):
    values: list[Any]
    objects: list[Any]  #: Those that have numbers: model dates, and what they were made from.
    caches: list[list[int]]


class Decoded(NamedTuple):
    spill: "Spill"
    value: Any
    first: int  #: The number of its first object. Its nodes name objects by number.
    objects: list[Any]
    wrappers: list[Any]


class Spill:
    """One blob. In `_data`, the index of each known list of items has taken its place."""

    def __init__(self, data: memoryview) -> None:
        self.size = len(data)
        self._data, self._known = bytes(data), list[_Items]()
        self._dicts: dict[int, dict[Any, Any]] = {}
        self._uses = 0  # Most blobs come only once, so the second use looks for tables.

        self._lowest: float | None = None  # See `_lowest_number`.
        self.spare: Decoded | None = None  #: As a task has left it.

    def decode(self, decoder: Decoder, reusable: list[Decoded] | None = None) -> Any:
        """Add to `reusable` what may become the `spare`, once the task has ended."""
        first, wrappers = len(decoder.objects), len(decoder.wrappers)
        spare, self.spare = self.spare, None
        if spare is not None and spare.first == first and reusable is not None:
            decoder.objects += spare.objects
            decoder.wrappers += spare.wrappers
            reusable.append(spare)
            return spare.value
        self._uses += 1
        tree = marshal.loads(self._data)
        value = decoder.value(tree)
        if len(decoder.objects) >= first + MANY_OBJECTS and self._uses > 1:
            self._lowest = _lowest_number(tree) if self._lowest is None else self._lowest
            if self._lowest >= first and reusable is not None:
                parts = decoder.objects[first:], decoder.wrappers[wrappers:]
                reusable.append(Decoded(self, value, first, *parts))
        return value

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


def _lowest_number(tree: Node) -> float:
    """Return the least that a tree names, or -1 unless it has only containers and constants."""
    lowest, unvisited = math.inf, [tree]
    for node in unvisited:
        if type(node) is not tuple:
            pass
        elif node[0] in _CONTAINERS:
            parts = node[1:] if node[0] == nodes.DICT else node[1:2]
            unvisited += (item for part in parts if type(part) is list for item in part)
        elif node[0] == nodes.SEEN:
            lowest = min(lowest, node[1])
        elif not tables.are_constant([node]):
            return -1
    return lowest


_spills: dict[int, Spill] = {}  # By checksum, oldest use first.


def spill_of(data: memoryview) -> Spill:
    spill = _spills.pop(key := xxhash.xxh3_128_intdigest(data), None)
    if spill is None or not spill.is_unchanged():
        spill = Spill(data)
        while _spills and (
            len(_spills) >= _MAX_SPILLS or sum(s.size for s in _spills.values()) > MAX_SPILL_BYTES
        ):
            _spills.pop(next(iter(_spills))).spare = None  # It refers to its spill.
    _spills[key] = spill
    return spill
