"""Where a task had its immutable values from; see `values.literals` and `values.identity`."""

import datetime
import itertools
from collections.abc import Iterable
from typing import Any

from tessel.cpython.instances import own_dict
from tessel.protocol.work import Call
from tessel.values import codec, literals
from tessel.values._walker import is_flat
from tessel.values.modules import is_user_class
from tessel.values.nodes import ATOMS
from tessel.worker.arguments import Arguments
from tessel.worker.programs import Program

_HOLDERS = list, dict, tuple, set, str, datetime.date, datetime.timedelta


def marks(
    result: list[Any], program: Program, arguments: Arguments | None, atoms: tuple[Any, ...]
) -> dict[int, literals.Constant]:
    """`atoms` are the arguments of a call that has nothing else."""
    if len(result) == 1 and result[0] is None:
        return {}
    found = literals.followed(holders := _inside(result))
    if arguments is not None and (inputs := arguments.groups()):
        found = [*itertools.filterfalse(set(program.constants).__contains__, found)]
        shapes = _shapes(holders)
        theirs = {at: _inside(group) for at, group in inputs.items()} if found or shapes else {}
        has_tuples = any(not shapes.isdisjoint(_shapes(each)) for each in theirs.values() if shapes)
        followed = {at: literals.followed(each) for at, each in theirs.items()}
        return literals.marks_for_passed(found, followed, has_tuples)
    if not found:
        return {}
    if arguments is None:
        return literals.marks_for_own(found, [literals.followed(atoms), program.constants])
    if arguments.writes or program.caches or not literals.are_plain(map(type, arguments.objects)):
        return {}
    given = [*arguments.args, arguments.kwargs, *arguments.bound, *arguments.objects]
    return literals.marks_for_own(found, [literals.followed(given), program.constants])


def _shapes(holders: list[Any]) -> set[tuple[type, ...]]:
    return {tuple(map(type, each)) for each in literals.other_tuples(holders)}


def _inside(group: list[Any]) -> list[Any]:
    """What a library's object holds depends on how it has been used, so that is left out."""
    holders, seen = [*group], set()
    for item in holders:
        if id(item) in seen or is_flat(item):
            continue
        seen.add(id(item))
        if issubclass(cls := type(item), dict):
            parts: Iterable[Any] = dict.values(item)
        elif cls is list or cls is set:
            parts = item
        elif issubclass(cls, tuple):
            parts = tuple.__iter__(item)
        else:
            parts = [own_dict(item)] if is_user_class(cls) and not issubclass(cls, type) else ()
        holders += [part for part in parts if type(part) not in ATOMS]
    return [each for each in holders if issubclass(type(each), _HOLDERS)]


def has_brought(call: Call, program: Program | None, atoms: list[Any]) -> bool:
    """Say whether all of these may have come with the call or its code."""
    if call.inputs or program is None or program.caches or program.has_properties:
        return True
    # Without the tag or the length, which code has in other forms.
    wanted = (codec.dumps(atom)[5 if type(atom) in (str, bytes) else 1 :] for atom in atoms)
    return all(data in call.arguments or data in program.encoded for data in wanted)
