"""Holding a task to only reading its other arguments and its globals, by a worker's rules."""

import functools
from collections import ChainMap
from collections.abc import Callable
from types import ModuleType
from typing import Any

from tessel.check.unsynced import overlap
from tessel.script.tasks import Task
from tessel.usercode.modes import Shape
from tessel.values import builtin, caches, codec, definitions, places
from tessel.values.catalog import catalog
from tessel.values.compare import difference
from tessel.values.errors import CannotTravel
from tessel.values.kinds import parameter_name
from tessel.values.members import mutable_objects
from tessel.values.modules import by_class, is_user_class
from tessel.values.nodes import ATOMS
from tessel.values.reach import Reach
from tessel.values.snapshot import Snapshot, changed_read

Check = Callable[[], None]  #: Raises TaskMisuse.
_filled: dict[int, Any] = {}  # By id, what tasks have put in cached properties, and so may change.


def watch_reads(task: Task, shape: Shape, given: dict[Any, Any], written: list[Any]) -> list[Check]:
    """What cannot be copied here, such as a lazy dataset, is left for a normal run to check."""
    declared = {use.key for use in (*shape.objects, *shape.paths)} | set(shape.tuples)
    reads: list[tuple[str, bool, Callable[[], Any]]] = []
    for key, value in given.items():
        if key not in declared and not any(overlap(value, item) for item in written):
            name = key if type(key) is str else parameter_name(task.function, key)
            reads.append((name, True, functools.partial(builtin.identity, value)))
    checks: list[Check] = []
    try:
        found = Reach(codec.Encoding([task.function]).encoder.found, lambda _: None, portable=False)
        foreign = {id(item): item for item in mutable_objects(written)}
    except CannotTravel:
        return checks
    for owner, name in found.dynamic.values():
        if type(owner) is not caches.Cache:
            read = functools.partial(definitions.read, owner, name)
            reads.append((places.describe(owner, name), False, read))
    for key, name in found.static:
        if type(owner := catalog.objects[key]) is not caches.Cache and name[:2] != "__":
            checks.append(functools.partial(_is_bound, owner, name, definitions.read(owner, name)))
    return checks + [check for read in reads if (check := _watch(*read, foreign))]


def _is_bound(owner: Any, name: str, old: object) -> None:
    if (new := definitions.read(owner, name)) is not old and type(new) is not ModuleType:
        raise changed_read(places.describe(owner, name), "", is_argument=False)


def _watch(
    name: str, is_argument: bool, read: Callable[[], Any], foreign: dict[int, Any]
) -> Check | None:
    try:
        snapshot, before = Snapshot([value := read()], foreign), _encode(value)
    except CannotTravel:
        return None

    owners = (each for each in mutable_objects([value]) if is_user_class(type(each)))
    empty = [(vars(e), n) for e in owners for n in _properties(type(e)) if n not in vars(e)]

    def check() -> None:
        made = (own.get(key) for own, key in empty)
        _filled.update((id(each), each) for each in made if type(each) not in ATOMS)
        if read() is not value:
            raise changed_read(name, "", is_argument=is_argument)
        if not snapshot.holds():
            old = codec.decode(before)[1]
            # A copy may differ from its original in ways that no task caused.
            path = difference(old, value, ChainMap(foreign, _filled))
            if path is not None and (foreign or _copies_differ(old, value)):
                raise changed_read(name, path, is_argument=is_argument)

    return check


@by_class
def _properties(cls: type) -> list[str]:
    members = (pair for base in cls.__mro__ if cls.__dictoffset__ for pair in vars(base).items())
    return [name for name, each in members if isinstance(each, functools.cached_property)]


def _copies_differ(old: object, value: object) -> bool:
    try:
        return difference(old, codec.decode(_encode(value))[1]) is not None
    except CannotTravel:
        return True


def _encode(value: object) -> bytes:
    return b"".join(codec.encode([None, value]))
