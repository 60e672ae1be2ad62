"""Making the copies of one object that a call gets one object again; see `values.joins`."""

import functools
import itertools
from collections import defaultdict
from collections.abc import Hashable
from typing import Any

import numpy as np

from tessel.objects.sharing.arenas import Arena
from tessel.objects.sharing.healing import moved_to, room_for, with_one_dict
from tessel.protocol.work import Body
from tessel.values import arrays, codec, joins, residue
from tessel.values.errors import CannotTravel, Unfit
from tessel.values.joins import Joins, Spot
from tessel.values.members import mutable_objects
from tessel.values.report import read_report
from tessel.values.uses import Uses
from tessel.values.windows import Extent
from tessel.worker.arguments import BySpot
from tessel.worker.storage import Inputs

Objects = dict[Spot, Any]
_SAMPLES = 8


def choose(ticket: int, body: Body, inputs: Inputs, objects: BySpot, marked: set[int]) -> Joins:
    """Return what the script has asked for, or else a guess. `marked` says where copies may be."""
    if ticket in body.starts:
        start = residue.decode_start(inputs.read(body.starts[ticket]))
        if start.joins is not None:
            return start.joins
        likely = start.likely_joins
    else:
        likely = None
    if body.remade and ticket in body.given.get(ticket, ()):
        first = read_report(Uses.load(inputs.read(ticket))[1]).joins  # Of its first run.
        return joins.decode(first).joins if first else Joins()
    guess = _Guess({spot: objects[spot] for spot in objects.keys() - objects.hidden}, marked)
    return likely if likely is not None and guess.allows(likely) else guess.joins()


class _Guess:
    """Equal objects are taken for copies, if either is in a version that is known to have some."""

    def __init__(self, objects: Objects, marked: set[int]) -> None:
        self._objects, self._marked = objects, marked
        self._spots = {id(item): spot for spot, item in objects.items()}
        self._contents: dict[Spot, Hashable] = {}
        self._firsts: dict[Spot, Spot] = {}
        self._unread: dict[Hashable, list[Spot]] = {}  # By shape.
        self._by_content: dict[Hashable, Spot] = {}

    def allows(self, likely: Joins) -> bool:
        return all(
            self._objects.keys() >= set(spots) and len(set(map(self._content, spots))) == 1
            for spots in likely.same
        )

    def joins(self) -> Joins:
        order = sorted(self._objects, key=lambda spot: (spot[0] in self._marked, spot))
        for where, spots in itertools.groupby(order, lambda spot: spot[0]):
            shapes = [(spot, shape) for spot in spots if (shape := _shape(self._objects[spot]))]
            taken: set[Spot] = set()
            for spot, shape in shapes if where in self._marked else ():
                if shape in self._unread and spot not in self._firsts:
                    self._match(spot, shape, taken)
            for spot, shape in shapes:
                if spot not in self._firsts:
                    self._unread.setdefault(shape, []).append(spot)
        same: dict[Spot, list[Spot]] = defaultdict(list)
        for spot, first in self._firsts.items():
            same[first].append(spot)
        return Joins(sorted(sorted([first, *rest]) for first, rest in same.items()))

    def _match(self, spot: Spot, shape: Hashable, taken: set[Spot]) -> None:
        for earlier in self._unread[shape]:
            self._by_content.setdefault(self._content(earlier), earlier)
        self._unread[shape].clear()
        if (equal := self._by_content.get(self._content(spot))) is None:
            return
        for own, other in zip(self._inside(spot), self._inside(equal), strict=False):
            first = other and self._firsts.get(other, other)
            if own and first and own[0] != first[0] and not (own in self._firsts or first in taken):
                self._firsts[own] = first
                taken.add(first)

    def _inside(self, spot: Spot) -> list[Spot | None]:
        return [self._spots.get(id(item)) for item in mutable_objects([self._objects[spot]])]

    def _content(self, spot: Spot) -> Hashable:
        if spot not in self._contents:
            try:
                self._contents[spot] = codec.fingerprint(self._objects[spot])
            except CannotTravel:
                self._contents[spot] = spot
        return self._contents[spot]


def _shape(item: Any) -> tuple[Any, ...] | None:
    """Return what is cheap to compare, or None if equal objects like this are usually no copies."""
    if type(item) in (list, dict, set):
        return (type(item), len(item)) if item else None
    if type(item) is not np.ndarray or item.dtype.kind not in "biufc":
        return (type(item),)
    return item.shape, item.dtype, item.flat[:: 1 + item.size // _SAMPLES].tobytes()


class Joining:
    """Stand-ins for a second decoding of a call. `objects` are from the first."""

    def __init__(self, wanted: Joins, objects: Objects) -> None:
        self._objects = objects
        self._names: dict[Spot, Spot] = {}  # Leads to one spot of all that are the same object.
        self._made: dict[Spot, Any] = {}  # By that spot.
        self._sites: dict[Spot, tuple[Arena, Extent]] = {}
        self._memory: list[Any] = []  # An arena does not keep its own.
        spots = {*itertools.chain(*wanted.same, *wanted.dicts, *map(dict, wanted.overlaps))}
        if not spots <= objects.keys():
            raise _refusal()
        for same in wanted.same:
            self._unite(same)
        self._dicts: dict[Spot, Spot] = {}  # By owner.
        for owner, names in wanted.dicts:
            if type(objects[names]) is not dict:
                raise _refusal()
            is_dict = type(objects[owner]) is dict
            self._unite([owner if is_dict else self._dicts.setdefault(owner, names), names])
        self._dicts = {self._name(owner): self._name(each) for owner, each in self._dicts.items()}
        self._owners = {names: owner for owner, names in self._dicts.items()}
        if wanted.overlaps:
            self._lay_out([dict(overlap) for overlap in wanted.overlaps])
        self.stand_ins: dict[int, codec.StandIns] = {}  #: By where they are.
        for spot in spots | self._sites.keys():
            by_tag = self.stand_ins.setdefault(spot[0], {})
            by_tag[spot[1]] = functools.partial(self._stand_in, spot)

    def close(self) -> None:
        """Let go of every object, since references to them are counted."""
        self._objects, self._made, self._memory = {}, {}, []
        self.stand_ins.clear()

    def _name(self, spot: Spot) -> Spot:
        while spot in self._names:
            spot = self._names[spot]
        return spot

    def _unite(self, spots: list[Spot]) -> None:
        first, *others = sorted(set(map(self._name, spots)))
        self._names |= dict.fromkeys(others, first)

    def _stand_in(self, spot: Spot, copy: Any) -> Any:
        name, made = self._name(spot), self._made
        if name in made:
            return made[name]
        if spot in self._sites and (copy := moved_to(*self._sites[spot], copy)) is None:
            raise _refusal()
        if name in self._dicts:
            with_one_dict(copy, made.get(self._dicts[name]))
        elif name in self._owners and self._owners[name] in made:
            copy = with_one_dict(made[self._owners[name]], None)
        made[name] = copy
        return copy

    def _lay_out(self, wanted: list[dict[Spot, Extent]]) -> None:
        """Give each array a place. Those that share memory already have to move together."""
        groups = [*wanted, *self._present_overlaps()]
        by_spot: dict[Spot, list[dict[Spot, Extent]]] = defaultdict(list)
        for group in groups:
            for spot in group:
                by_spot[spot].append(group)
        for first in filter(None, wanted):
            placed, reached = first.copy(), [*first]
            for spot in reached:
                for group in filter(None, by_spot[spot]):
                    shift = placed[spot][0] - group[spot][0]
                    reached += group.keys() - placed.keys()
                    for other, (start, shape, strides, dtype) in group.items():
                        extent = start + shift, shape, strides, dtype
                        if _items(placed.setdefault(other, extent)) != _items(extent):
                            raise _refusal()
                    group.clear()
            arena = Arena([*placed.values()])
            largest = max(placed, key=lambda spot: self._objects[spot].nbytes)
            self._memory.append(room_for(arena, placed[largest], self._objects[largest]))
            self._sites |= {spot: (arena, extent) for spot, extent in placed.items()}

    def _present_overlaps(self) -> list[dict[Spot, Extent]]:
        spots = [spot for spot, item in self._objects.items() if issubclass(type(item), np.ndarray)]
        plain = [np.ndarray.view(self._objects[spot], np.ndarray) for spot in spots]
        extents = [(a.ctypes.data, a.shape, a.strides, f"|V{a.itemsize}") for a in plain]
        return [{spots[at]: extents[at] for at in part} for part in arrays.overlapping(plain)]


def _items(extent: Extent) -> Hashable:
    """Return what says where the items lie."""
    return *extent[:2], *(step for n, step in zip(*extent[1:3], strict=True) if n > 1)


def _refusal() -> Unfit:
    return Unfit(
        "the task gets an unsynced result, and something else that shares memory with it. Here they"
        " can only be copies. Call tessel.sync on the result first, or have its task return a copy"
    )
