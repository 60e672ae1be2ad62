"""A shortcut past the encoder, for the arguments that most calls have.

They are atoms, paths, input versions, and lists or dicts of atoms that each appear once. Nothing
about these needs numbering. The nodes are exactly those that `Encoder` would make.
"""

from typing import Any

from tessel.values.encoder import Refer
from tessel.values.marks import Ref, Slot
from tessel.values.nodes import ATOMS, INPUT, SLOT

_all_atoms = ATOMS.issuperset


def flatten(values: list[Any], positions: dict[int, int], refer: Refer) -> bool:
    """Replace each value by its node, and note the inputs. Return False if one is not so simple."""
    containers: tuple[Any, ...] = ()
    at = -1
    for value in values:
        at += 1
        cls = type(value)
        if cls in ATOMS:
            continue
        if cls is Slot:
            values[at] = SLOT, value.index
            continue
        mark = value if cls is Ref else refer(value)
        if type(mark) is Ref:
            version, member = mark
            values[at] = INPUT, positions.setdefault(version, len(positions)), member
            continue
        if mark is not None or not (cls is dict or cls is list):
            return False
        if not _all_atoms(map(type, (*value, *value.values()) if cls is dict else value)):
            return False
        for other in containers:
            if other is value:
                return False
        containers += (value,)
    return True
