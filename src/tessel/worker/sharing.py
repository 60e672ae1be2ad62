"""Finding outputs that hold an object, or memory, that something else holds too.

Line by line, a change to such an object would show in both. Once stored they are apart, so the
script must be told.
"""

from typing import Any

import numpy as np

from tessel.values import arrays, codec
from tessel.values.members import mutable_objects
from tessel.values.nodes import ATOMS
from tessel.values.report import Shared
from tessel.worker.arguments import Arguments


def find_sharing(
    arguments: Arguments, groups: list[list[Any]], *, reads: bool, walk: bool
) -> list[Shared]:
    """Return what the outputs share with each other and, if `reads`, with what the task read.

    Without `walk`, the one mutable output is taken to share whatever the task kept, since looking
    through a growing list at each link of a chain would take quadratic time.
    """
    if not walk:
        output = next(index for index, group in enumerate(groups) if is_mutable(group))
        return _describe(arguments, groups, [(output, name) for name in arguments.kept_names()])
    holders: list[Any] = [index for index, group in enumerate(groups) if is_mutable(group)]
    contents = [mutable_objects(groups[index]) for index in holders]
    if reads:
        written = {id(member) for group in arguments.writes for member in group}
        for name, value, _ in arguments.named():
            if type(value) not in ATOMS and id(value) not in written:
                holders.append(name)
                contents.append(mutable_objects([value], arguments.outside(written)))
    pairs = [(holders[a], holders[b]) for a, b in _overlaps(contents) if type(holders[a]) is int]
    return _describe(arguments, groups, pairs)


def is_mutable(group: list[Any]) -> bool:
    return len(group) > 1 or not (type(group[0]) in ATOMS or isinstance(group[0], np.number))


def _overlaps(contents: list[list[Any]]) -> list[tuple[int, int]]:
    """Return the pairs of positions whose objects meet. Only the first holder of each is paired."""
    first: dict[int, int] = {}
    pairs = set()
    views, owners = [], []
    for holder, objects in enumerate(contents):
        for value in objects:
            pairs.add((first.setdefault(id(value), holder), holder))
            if isinstance(value, np.ndarray):
                views.append(
                    np.ndarray.view(value, np.ndarray) if type(value) is not np.ndarray else value
                )
                owners.append(holder)
    for part in arrays.overlapping(views):
        pairs.update((owners[part[0]], owners[position]) for position in part)
    return sorted((a, b) for a, b in pairs if a != b)


def _describe(
    arguments: Arguments, groups: list[list[Any]], pairs: list[tuple[int, int | str]]
) -> list[Shared]:
    if not pairs:
        return []
    values = {name: value for name, value, _ in arguments.named()}
    names = {id(value): name for name, value in reversed(values.items())}
    shared = []
    for output, other in pairs:
        if isinstance(other, int):
            value = groups[other][0]
            name = next((names[id(m)] for m in groups[other] if id(m) in names), f"output {other}")
        else:
            name, value = other, values[other]
        digest = codec.fingerprint(value, None, arguments.block_hash)
        partner = other if isinstance(other, int) else None
        shared.append(Shared(output, name, groups[output][0] is value, digest, partner))
    return shared
