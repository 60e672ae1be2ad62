"""Turning trees (see `nodes`) back into objects: new ones, or existing ones filled in place."""

import functools
import importlib
import marshal
import sys
from collections.abc import Callable
from typing import Any

import numpy as np

from tessel.values import arrays, finalizers, gaps, hooks, nodes, reducers, sets
from tessel.values.catalog import catalog
from tessel.values.encoder import METHOD_TYPES, ArrayTable, Encoder, can_travel
from tessel.values.errors import Unfit, met
from tessel.values.modules import is_user_class
from tessel.values.nodes import ATOMS, MARSHAL_VERSION, Node
from tessel.values.stored_names import MODULES

_NO_TARGETS: dict[int, Any] = {}


class Decoder:
    """Decodes the nodes of one encoder, in the same order. Subclasses say where the rest is."""

    __slots__ = ("blocks", "borrowed", "flat", "objects", "table", "targets", "wrappers")

    def __init__(self, table: ArrayTable, blocks: list[Any]) -> None:
        self.table, self.blocks = table, blocks
        self.objects: list[Any] = []  #: By number.
        self.borrowed: list[Any] = []  #: Objects that belong to an input.
        #: Tuples and the like, which have no number. Whoever keeps one keeps the objects in it.
        self.wrappers: list[Any] = []
        self.flat = 0  #: How many of the objects are lists and dicts of atoms.
        self.targets = _NO_TARGETS  #: Objects to fill instead of making new ones, by number.

    def member(self, position: int, index: int) -> Any:
        raise NotImplementedError

    def path(self, index: int) -> Any:
        raise NotImplementedError

    def buffer(self, index: int) -> np.ndarray:
        """Return, as writable bytes, a block that was too large for the tree."""
        raise NotImplementedError

    def spilled(self, index: int) -> Any:
        return self.value(marshal.loads(self.buffer(index).data))

    def value(self, node: Node) -> Any:
        cls = type(node)
        if cls is tuple:
            return _HANDLERS[node[0]](self, node)
        if cls in ATOMS:
            return node
        self.flat += 1
        container = self._begin(node)
        if container is not node and not hooks.refill(container, node):
            container.clear()
            (container.update if cls is dict else container.extend)(node)
        return container

    def each(self, items: list[Node]) -> list[Any]:
        value = self.value
        return [node if type(node) in ATOMS else value(node) for node in items]

    def items(self, items: list[Node]) -> list[Any]:
        """Decode what is in a list, dict or tuple. The caller must not change the result."""
        return self.each(items)

    def entries(self, keys: list[Node], values: list[Node]) -> Any:
        """Return what to update an empty dict with."""
        return zip(self.items(keys), self.items(values), strict=True)

    def _begin(self, fresh: Any) -> Any:
        """Give the next number to `fresh`, or to the object that must be filled in its place."""
        if self.targets:
            fresh = self.targets.get(len(self.objects), fresh)
        self.objects.append(fresh)
        return fresh

    def _reserve(self) -> int:
        self.objects.append(None)
        return len(self.objects) - 1

    def _wrap(self, wrapper: Any) -> Any:
        self.wrappers.append(wrapper)
        return wrapper

    def _constant(self, node: Node) -> Any:
        value = self.value(node[1])(*self.each(node[2]))
        return self._wrap(value) if type(value) in METHOD_TYPES else value

    def _list(self, node: Node) -> Any:
        value = self._begin([])
        items = self.items(node[1])
        if not (self.targets and hooks.refill(value, items)):
            value[:] = items
        return value

    def _dict(self, node: Node) -> Any:
        value = self._begin({})
        pairs = self.entries(node[1], node[2])
        if not (self.targets and hooks.refill(value, pairs)):
            value.clear()
            value.update(pairs)
        return value

    def _set(self, node: Node) -> Any:
        value = self._begin(set())
        items = self.each(node[1])
        is_filled = self.targets and hooks.refill(value, items)
        if not is_filled and (not value or value != set(items)):  # Untouched, it keeps its order.
            value.clear()
            value.update(items)
        return sets.restore(value, items, *node[2:]) if len(node) > 2 or self.targets else value

    def _frozenset(self, node: Node) -> Any:
        value = frozenset(items := self.each(node[1]))
        return self._wrap(sets.restore(value, items, *node[2:]) if len(node) > 2 else value)

    def _input(self, node: Node) -> Any:
        value = self.member(node[1], node[2])
        self.borrowed.append(value)
        return value

    def _array(self, node: Node) -> Any:
        number = self._reserve()
        _, index, geometry = self.table[node[1]]
        dtype = arrays.dtype_of(node[2]) if type(node[2]) is str else self.value(node[2])
        block = self.blocks[index]
        if type(block) is int:
            block = self.blocks[index] = self.buffer(block)
        elif type(block) is bytes and geometry[3] is not None:
            block = self.blocks[index] = np.frombuffer(block, np.uint8).copy()
        value = arrays.unpack(geometry, dtype, block)
        if number in self.targets:
            value = overwrite(self.targets[number], value)
        self.objects[number] = value
        if len(node) > 3:
            cls = self.value(node[3])
            if type(value) is np.ndarray:
                value = self.objects[number] = value.view(cls)
            names = dict(zip(node[4][0], self.each(node[4][1]), strict=True))
            if not (cls is np.memmap and number in self.targets):  # It stays tied to its file.
                reducers.set_attributes(value, names)
        return value

    def _instance(self, node: Node) -> Any:
        number = self._reserve()
        cls = self.value(node[1])
        if number in self.targets:
            value = _require_class(self.targets[number], cls)
        else:
            value = object.__new__(cls)
            if hooks.in_worker or finalizers.is_sparing:
                reducers.spare(value)
        self.objects[number] = value
        names = object.__getattribute__(value, "__dict__")
        names.clear()
        self.wrappers.append(names)
        # One by one, since a later attribute may hold a set that needs this object's hash.
        for key, item in zip(*node[2], strict=True):
            names[sys.intern(key)] = item if type(item) in ATOMS else self.value(item)
        return value

    def _object(self, node: Node) -> Any:
        number = self._reserve()
        value = self.value(node[1])(*(arguments := self.each(node[2])))
        if hooks.in_worker or finalizers.is_sparing or self.targets.get(number, value) is not value:
            reducers.spare(value)
        before, is_trapped = None, number in self.targets and hooks.is_pending(self.targets[number])
        if number in self.targets and not is_trapped and value is not self.targets[number]:
            before = reducers.attributes(self.targets[number])
            reducers.reset(_require_class(self.targets[number], type(value)), value)
            _keep_what_the_class_supplied(self.targets[number], type(value), before)
            value = self.targets[number]
        self.objects[number] = self.targets[number] if is_trapped else value
        state, items, pairs, setter = self.each(node[3:])
        for item in items or ():
            value.append(item)
        for key, item in pairs or ():
            value[key] = item
        if state is not None:
            (setter or reducers.set_state)(value, state)
        if is_trapped:
            hooks.refill(self.targets[number], value)
            return self.targets[number]
        if before is not None and reducers.hides_its_state(type(value)):
            _require_made_from(value, arguments)
        if before and is_user_class(type(value)):
            _restore_local_attributes(value, before)
        return value

    def _apply(self, node: Node) -> Any:
        number = self._reserve()
        first = len(self.borrowed)
        value = self.objects[number] = self.value(node[1])(*self.each(node[2]))
        if issubclass(type(value), np.ndarray) and any(
            isinstance(source, np.ndarray) and np.may_share_memory(value, source)
            for source in self.borrowed[first:]
        ):
            self.borrowed.append(value)
        return value


def _require_class(target: Any, cls: type) -> Any:
    # By name, since a class that a task defined is made anew each time that it is decoded.
    if type(target).__qualname__ != cls.__qualname__:
        raise met(
            Unfit(
                f"a task changed the class of a {type(target).__qualname__} to {cls.__qualname__}."
                " Have the task return a new object"
            )
        )
    return target


def _keep_what_the_class_supplied(target: Any, made: type, before: dict[str, Any]) -> None:
    """A maker may give a subclass that holds some attributes itself, as pint's has its registry."""
    if type(target) is not made:
        names = [name for name in before if hasattr(made, name) and not hasattr(type(target), name)]
        kept = {name: before[name] for name in names}
        reducers.set_attributes(target, kept | reducers.attributes(target))


def _require_made_from(value: Any, arguments: list[Any]) -> None:
    """Check that a compiled object, which was filled in place, took on all of its new state."""
    trees = [Encoder().each(parts) for parts in (reducers.reduce(value)[1], arguments)]
    if marshal.dumps(trees[0], MARSHAL_VERSION) != marshal.dumps(trees[1], MARSHAL_VERSION):
        raise met(
            Unfit(
                f"a task changed a {type(value).__qualname__}, which cannot be brought up to date"
                " in place. Have the task return a new one"
            )
        )


def _restore_local_attributes(value: Any, before: dict[str, Any]) -> None:
    """Give an object that was filled in place what it had that could not travel."""
    now, marks = reducers.attributes(value), gaps.of(value)
    if reducers.has_users_pickle(type(value)):
        names = [
            name for name in before if name in marks and marks[name] == gaps.mark_of(before[name])
        ]
    else:
        names = [name for name in before if name not in now and not can_travel(before[name])]
    for name in names:
        if now.get(name, gaps.ABSENT) is not before[name]:
            now[name] = before[name]
            gaps.close(value, name)
    reducers.set_attributes(value, now)


def overwrite(target: np.ndarray, source: np.ndarray) -> np.ndarray:
    if target.dtype != source.dtype or target.size != source.size:
        raise met(
            Unfit(
                f"a task changed the size or dtype of an array in place, from {target.dtype}"
                f" {target.shape} to {source.dtype} {source.shape}. Return the new array instead"
            )
        )
    if target.shape != source.shape:
        np.ndarray.resize(target, source.shape)
    is_open = target.flags.writeable or source.flags.writeable
    if (is_open or not arrays.have_same_items(target, source)) and arrays.unlock(target):
        np.copyto(np.ndarray.view(target, np.ndarray), source)
        if not source.flags.writeable:
            target.flags.writeable = False
    return target


def _import(module: str, name: str) -> Any:
    module = MODULES.get(module, module)
    found = sys.modules.get(module) or importlib.import_module(module)
    return functools.reduce(getattr, name.split("."), found) if name else found


_by_tag: dict[int, Callable[[Decoder, Node], Any]] = {
    nodes.SEEN: lambda self, node: self.objects[node[1]],
    nodes.INPUT: Decoder._input,
    nodes.SLOT: lambda self, node: self.path(node[1]),
    nodes.SPILLED: lambda self, node: self.spilled(node[1]),
    nodes.ATOM_TUPLE: lambda self, node: node[1],
    nodes.TUPLE: lambda self, node: self._wrap(tuple(self.items(node[1]))),
    nodes.LIST: Decoder._list,
    nodes.DICT: Decoder._dict,
    nodes.SET: Decoder._set,
    nodes.FROZENSET: Decoder._frozenset,
    nodes.SCALAR: lambda self, node: arrays.dtype_of(node[1]).type(node[2]),
    nodes.ARRAY: Decoder._array,
    nodes.INSTANCE: Decoder._instance,
    nodes.OBJECT: Decoder._object,
    nodes.CONSTANT: Decoder._constant,
    nodes.APPLY: Decoder._apply,
    nodes.IMPORTED: lambda self, node: _import(node[1], node[2]),
    nodes.DEFINED: lambda self, node: catalog.get(node[1]),
}
_HANDLERS = [_by_tag[tag] for tag in range(len(_by_tag))]
