"""Modes on the fields of an argument or a global: a dataclass, a `TypedDict` or any class.

One object goes to many tasks, so a field's mode says only what some of them do. Each task gets what
its own code needs. A path stays in its object, since it is the same text in a task.

A path whose use is missed is an undeclared file, and so is still right. The worker refuses a task
that does more to an object or a file than it was given.
"""

import collections
import inspect
import itertools
import os
import sys
import types
import typing
from collections.abc import Iterable, Iterator
from typing import Any

from tessel.client.future import Future, pending_version, unwrap
from tessel.cpython import native
from tessel.usercode.classes import is_users_class
from tessel.usercode.declared.reads import FieldUses, field_uses
from tessel.usercode.modes import Mode, Shape, Use, classes_in, modes_in, scope_of
from tessel.values import reducers
from tessel.values.by_class import ByClass
from tessel.values.catalog import Namespace
from tessel.values.definitions import read
from tessel.values.fixed import is_fixed
from tessel.values.nodes import ATOMS
from tessel.values.places import Place

Found = Iterator[tuple[str, Mode, object]]  #: A field's name, its mode and its value.
_CONTAINERS = (list, tuple, collections.deque)


@ByClass
def _annotations(cls: type) -> dict[str, tuple[object, dict[str, Any]]]:
    """Return each field's annotation and its scope. Those of `__init__` count too."""
    found: dict[str, tuple[object, dict[str, Any]]] = {}
    for base in filter(is_users_class, reversed(cls.__mro__)):
        scope = getattr(sys.modules.get(base.__module__), "__dict__", {})
        for owner in vars(base).get("__init__"), base:
            found |= {name: (each, scope) for name, each in _annotations_of(owner).items()}
    return found


def _annotations_of(owner: Any) -> dict[str, Any]:
    if not (inspect.isfunction(owner) or inspect.isclass(owner)):
        return {}
    if sys.version_info >= (3, 14):
        from annotationlib import Format, get_annotations

        return get_annotations(owner, format=Format.FORWARDREF)
    return inspect.get_annotations(owner)


@ByClass
def _modes(cls: type) -> dict[str, Mode]:
    found = {}
    for name, (annotation, scope) in _annotations[cls].items():
        if len(modes := modes_in(annotation, scope) - {Mode.READ}) == 1:
            found[name] = modes.pop()
    return found


@ByClass
def _inner_classes(cls: type) -> dict[str, list[type]]:
    annotations = _annotations[cls].items()
    return {name: _users(classes_in([each], scope)) for name, (each, scope) in annotations}


def _users(classes: Iterable[type]) -> list[type]:
    return list(filter(is_users_class, classes))


def _leads_to_modes(classes: list[type]) -> bool:
    reached = classes[:]
    for cls in reached:  # The list grows as it is read.
        inner = itertools.chain.from_iterable(_inner_classes[cls].values())
        reached += [each for each in dict.fromkeys(inner) if each not in reached]
    return any(map(_modes.__getitem__, reached))


def watch_fields(shape: Shape, given: dict[Any, Any]) -> None:
    """Have a shape look into the arguments whose annotations, or first values, lead to modes."""
    declared = {use.key for use in shape.paths} | shape.tuples.keys()
    written, function = {use.key for use in shape.objects}, shape.function
    expected: dict[Any, list[type]] = {}
    for name, keys in shape.keys.items():
        classes = _users(classes_in([shape.annotations[name]], scope_of(function)))
        expected |= dict.fromkeys([keys] if type(keys) in (int, str) else keys, classes)
    code = getattr(inspect.unwrap(function), "__code__", None)
    watched = {}
    for key, value in given.items():
        classes = expected.get(key, [])
        if key not in declared and (
            _leads_to_modes(classes) or any(_Walk(code, key in written).of(value, classes))
        ):
            watched[key] = classes
    places = [place for place in _places(function) if _is_holder[type(read(*place))]]

    def find(given: dict[Any, Any]) -> Iterator[tuple[Use, object]]:
        known: set[object] = {id(unwrap(given[key])) for key in written}
        roots = [(given[key], classes, key in written) for key, classes in watched.items()]
        roots += [(read(*place), [], True) for place in places]  # Only their paths can be written.
        for root, classes, is_written in roots:
            for name, mode, value in _Walk(code, is_written).of(root, classes):
                if (mark := (id(value), mode) if mode.is_path else id(value)) not in known:
                    known.add(mark)
                    yield Use(f".{len(known)}", name, mode, 0), value

    shape.find_inner = find if watched or places else None


@ByClass
def _is_holder(cls: type) -> bool:
    return is_users_class(cls) and _leads_to_modes([cls])


def _places(function: Any) -> list[Place]:
    """Return the globals and closure variables that a function may use."""
    if type(function := inspect.unwrap(function)) is not types.FunctionType:
        return []
    namespace = Namespace(function.__globals__)
    names = sorted(field_uses(function.__code__).names & namespace.names.keys())
    cells = [(cell, "cell_contents") for cell in function.__closure__ or ()]
    return [*((namespace, name) for name in names), *cells]


class _Walk:
    """Through one argument."""

    def __init__(self, code: Any, is_written: bool) -> None:
        self._code, self._is_written = code, is_written
        self._seen: set[int] = set()

    @property
    def _uses(self) -> FieldUses:
        return field_uses(self._code)

    def of(self, argument: Any, classes: list[type]) -> Found:
        """`classes` are those that its annotation names."""
        unvisited = [(argument, classes)]
        while unvisited:
            value, classes = unvisited.pop()
            if type(value := unwrap(value)) in ATOMS or id(value) in self._seen:
                continue
            self._seen.add(id(value))
            fields, kinds = _fields(value, classes)
            modes = {name: mode for kind in kinds for name, mode in _modes[kind].items()}
            if modes:
                yield from self._of_holder(value, fields, modes)
            for name, item in reversed(fields.items()):
                if type(item) not in ATOMS and name not in modes and self._may_use(value, name):
                    inner = [each for kind in kinds for each in _inner_classes[kind].get(name, ())]
                    unvisited.append((item, inner))
            if not kinds and (type(value) is dict or type(value) in _CONTAINERS):
                items = value.values() if type(value) is dict else value
                is_bare = not classes and all(map(pending_version, items))
                if not (is_bare or ATOMS.issuperset(map(type, items))):
                    unvisited += [(item, classes) for item in reversed(items)]

    def _may_use(self, holder: object, name: str) -> bool:
        return issubclass(type(holder), tuple) or self._uses.may_use(name)  # It may be unpacked.

    def _of_holder(self, holder: Any, fields: dict[str, Any], modes: dict[str, Mode]) -> Found:
        is_pending = type(holder) is Future or type(holder) in native.real_types
        used = {name: mode for name, mode in modes.items() if self._may_use(holder, name)}
        written = [name for name, mode in used.items() if not (mode.is_path or self._is_written)]
        for name in written:
            value = unwrap(fields.get(name))
            is_replaced = is_fixed(value) or name in self._uses.assigned
            if is_pending or (is_replaced and not issubclass(type(holder), tuple)):
                yield name, Mode.READ_WRITE, holder
                break
        else:
            yield from ((name, Mode.READ_WRITE, unwrap(fields.get(name))) for name in written)
        for name, mode in used.items():
            if mode.is_path:
                needed = self._path_mode(name, mode, may_be_stale=is_pending)
                yield from ((name, needed, path) for path in _paths(fields.get(name)))

    def _path_mode(self, name: str, mode: Mode, *, may_be_stale: bool) -> Mode:
        only_reads, writes, writes_first = self._uses.path_use(name)
        kind = "File" if mode.value.endswith("File") else "Dir"
        if kind == "Dir" and mode is not Mode.READ_DIR:  # Its files go by other names.
            return Mode.READ_WRITE_DIR
        if only_reads or (mode.value == f"Read{kind}" and not writes):
            return Mode(f"Read{kind}")
        is_new = mode is Mode.WRITE_FILE and writes_first and not may_be_stale
        return Mode.WRITE_FILE if is_new else Mode(f"ReadWrite{kind}")


def _fields(value: Any, classes: list[type]) -> tuple[dict[str, Any], list[type]]:
    """Return an object's fields, and the classes that say what they are."""
    cls = type(value)
    if cls is Future:
        return {}, classes
    if cls in native.real_types:  # A task is writing it, so these may be out of date.
        real = native.real_type(value)
        if not is_users_class(real):
            return {}, [each for each in classes if real is dict and typing.is_typeddict(each)]
        native.set_type(value, real)
        try:
            return reducers.attributes(value), [real]
        finally:
            native.set_type(value, cls)
    if cls is dict:
        kinds = [each for each in classes if typing.is_typeddict(each)]
        kinds = [kind for kind in kinds if not value.keys().isdisjoint(_annotations[kind])]
        return {name: item for name, item in value.items() if kinds and type(name) is str}, kinds
    if not is_users_class(cls) or issubclass(cls, type):
        return {}, []
    if issubclass(cls, tuple):
        return dict(zip(getattr(cls, "_fields", ()), value, strict=False)), [cls]
    return reducers.attributes(value), [cls]


def _paths(value: Any) -> Iterator[object]:
    cls = type(value := unwrap(value))
    if cls is Future or issubclass(cls, str | os.PathLike):
        yield value
    elif issubclass(cls, (dict, *_CONTAINERS)):
        for item in value.values() if isinstance(value, dict) else value:
            yield from _paths(item)
