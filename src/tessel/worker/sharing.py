"""Finding outputs that hold an object, or memory, that something else holds too.

Line by line, a change to such an object would show in both. Once stored they are apart, so the
script must be told.
"""

import functools
import sys
from collections import defaultdict
from collections.abc import Iterable
from typing import Any

import numpy as np

from tessel.values import arrays, codec, recorder
from tessel.values.members import mutable_objects
from tessel.values.nodes import ATOMS
from tessel.values.report import Part, Shared
from tessel.values.windows import through, window_of
from tessel.worker.arguments import Arguments

_MAX_PARTS = 256
_WINDOW_BYTES = 64 * 1024
_OWN_REFERENCES = 2  # The group's, and that of the call which counts them.

#: For an output, and another output or the name of a read value: the objects of each that meet.
Meetings = dict[tuple[int, int | str], list[tuple[Any, Any]]]


def may_share(group: list[Any]) -> bool:
    """Return False for an output that is immutable, or is one object which nothing else holds."""
    cls = type(group[0])
    if len(group) > 1:
        return True
    if cls in ATOMS or issubclass(cls, np.number) or (cls is tuple and _is_flat(group[0])):
        return False
    if sys.getrefcount(group[0]) > _OWN_REFERENCES:
        return True
    if cls is np.ndarray:
        return group[0].base is not None or group[0].dtype.hasobject
    return not (
        _is_flat(group[0], group[0].values()) if cls is dict else cls is list and _is_flat(group[0])
    )


def _is_flat(*parts: Iterable[Any]) -> bool:
    return all(ATOMS.issuperset(map(type, part)) for part in parts)


def find_sharing(arguments: Arguments, groups: list[list[Any]], *, reads: bool) -> list[Shared]:
    """Return what the outputs share with each other and, if `reads`, with what the task read."""
    contents: dict[Any, list[Any]] = {
        index: mutable_objects(group) for index, group in enumerate(groups) if may_share(group)
    }
    return describe(arguments, groups, _meetings(contents | (arguments.reads() if reads else {})))


def assume_sharing(arguments: Arguments, groups: list[list[Any]], output: int) -> list[Shared]:
    """Take the one mutable output to hold whatever the task kept of what it read.

    Looking through a growing list at each link of a chain would take quadratic time.
    """
    kept = arguments.kept_ids()
    meetings: Meetings = {}
    for name, objects in arguments.reads().items():
        held = [value for value in objects if id(value) in kept]
        held = held or [v for v in objects if isinstance(v, np.ndarray) and id(v.base) in kept]
        if held:
            meetings[output, name] = [(value, value) for value in held]
    return describe(arguments, groups, meetings)


def find_offers(arguments: Arguments, results: int) -> Meetings:
    """Return the read objects that the task handed to an accumulator."""
    offers = {
        index: list({id(value): value for value in recorder.offered(group[0])}.values())
        for index, group in enumerate(arguments.writes, results)
        if type(group[0]) is recorder.Handle and recorder.offered(group[0])
    }
    if not offers or not arguments.may_have_kept():
        return {}
    return {k: v for k, v in _meetings(offers | arguments.reads()).items() if type(k[1]) is str}


def _meetings(contents: dict[Any, list[Any]]) -> Meetings:
    """Pair each holder of an object with its first holder, if that is an output."""
    found: Meetings = defaultdict(list)
    first: dict[int, Any] = {}
    views: list[tuple[Any, np.ndarray]] = []
    for holder, objects in contents.items():
        for value in objects:
            if id(value) in first:
                found[first[id(value)], holder].append((value, value))
                continue
            first[id(value)] = holder
            if isinstance(value, np.ndarray):
                views.append((holder, value))
    plain = [v if type(v) is np.ndarray else np.ndarray.view(v, np.ndarray) for _, v in views]
    for earliest, *others in arrays.overlapping(plain):
        for other in others:
            found[views[earliest][0], views[other][0]].append((views[earliest][1], views[other][1]))
    return {(a, b): parts for (a, b), parts in found.items() if type(a) is int and a != b}


def describe(arguments: Arguments, groups: list[list[Any]], meetings: Meetings) -> list[Shared]:
    if not meetings:
        return []
    values = {name: value for name, value, _ in arguments.named()}
    names = {id(value): name for name, value in reversed(values.items())}
    compute = functools.partial(codec.fingerprint, block_hash=arguments.block_hash)
    digests: dict[int, int] = {}

    def digest(value: Any) -> int:
        return digests.get(id(value)) or digests.setdefault(id(value), compute(value))

    def part(ours: Any, theirs: Any, positions: dict[int, int]) -> Part:
        # Of a large array, only what the view shows matters.
        is_large = positions and ours is not theirs and theirs.nbytes >= _WINDOW_BYTES
        window = window_of(ours, theirs) if is_large and theirs is value else None
        shown = digest(theirs) if window is None else compute(through(theirs, window))
        return digest(ours), shown, positions.get(id(theirs), 0), window

    shared, reads = [], arguments.reads()
    for (output, other), objects in meetings.items():
        if isinstance(other, int):
            value, partner, inside = groups[other][0], other, []
            name = next((names[id(m)] for m in groups[other] if id(m) in names), f"output {other}")
        else:
            value, partner, name, inside = values[other], None, other, reads[other]
        positions = {id(item): position for position, item in enumerate(inside)}
        parts = [part(ours, theirs, positions) for ours, theirs in objects[:_MAX_PARTS]]
        shared.append(Shared(output, name, groups[output][0] is value, len(inside), partner, parts))
    return shared
