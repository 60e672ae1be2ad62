"""Objects of settings, such as `args`, and the aliases of calls that carry one.

See `tessel.protocol.fields`. A note in the ledger has, for each function, the value that each field
first had in the latest runs, and the one that stood for it. Nothing here decides what is skipped.
"""

import argparse
import marshal
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import msgspec

from tessel.cpython.bytecode import summarize
from tessel.protocol.fields import UNREAD_NOTE, Replaced, key_of
from tessel.values import codec, nodes
from tessel.values.by_class import ByClass
from tessel.values.catalog import Body, catalog
from tessel.values.nodes import Node
from tessel.values.program import Program

_NOTE = "fields.1."
_MOST_VALUES, _MOST_VALUE_BYTES = 16, 2048  # For each field.
_BOUND, _POSITIONAL, _KEYWORDS = 1, 3, 4  # Positions in a call.
#: With these a task could use a field with no look-up that a worker sees. Its calls get no alias.
_UNSEEN_WAYS = {"setattr", "delattr", "get_referents", "get_objects", "__getstate__", "__get__"}


@ByClass
def holds_settings(cls: type) -> bool:
    return issubclass(cls, argparse.Namespace) or "__dataclass_fields__" in vars(cls)


class Aliases:
    def __init__(
        self, notes: Callable[[], Mapping[str, bytes]], save: Callable[[str, bytes], None]
    ) -> None:
        self._notes, self._save = notes, save
        self._histories: dict[str, dict[str, dict[bytes, bytes]]] = {}  # By function and key.
        self._firsts: dict[tuple[str, str], tuple[bytes, bytes]] = {}  # This run's, likewise.
        #: For each form of object: the index, first value and stand-in of the fields that have one.
        self._plans: dict[tuple[Any, ...], list[tuple[int, bytes, bytes]]] = {}

    def of(
        self, program: Program, call: list[Any], values: list[Any], numbers: Mapping[int, int],
        spilled: Sequence[codec.Buffer],
    ) -> tuple[bytes, Replaced] | None:  # fmt: skip
        """`values` are its globals and arguments, and `numbers` its objects', by id."""
        tops = [*call[_BOUND], *call[_POSITIONAL], *(call[_KEYWORDS] or {}).values()]
        replaced, objects = [], []
        for position, (node, value) in enumerate(zip(tops, values, strict=True)):
            if not (
                type(node) is tuple and node[0] == nodes.INSTANCE and holds_settings[type(value)]
            ):
                continue
            names, items = node[2][0], list(node[2][1])
            for index, first, stand_in in self._plan(program, position, names, items):
                if codec.dumps(items[index]) == first:
                    items[index] = marshal.loads(stand_in)
                    tops[position] = *node[:2], (names, items)
                    replaced.append((key_of(position, names[index]), codec.checksum(first)))
                    objects += [(value, True), (vars(value)[names[index]], False)]
        if not replaced:
            return None
        data = codec.dumps(_with_tops(call, tops))
        for item, may_recur in objects:  # Any other way to one would not be watched.
            if (number := numbers.get(id(item))) is not None:
                mention = codec.dumps(seen := (nodes.SEEN, number))
                count = sum(bytes(part).count(mention) for part in (data, *spilled))
                if count > tops.count(seen) * may_recur:
                    return None
        return data, tuple(replaced)

    def _plan(
        self, program: Program, position: int, names: tuple[str, ...], items: list[Node]
    ) -> list[tuple[int, bytes, bytes]]:
        if (form := (program.name, program.reach.digest, position, names)) not in self._plans:
            note, plan = _NOTE + program.name, []
            if program.name not in self._histories:
                self._histories[program.name] = self._noted(note)
            history = self._histories[program.name]
            before = msgspec.msgpack.encode(history)
            for index, (name, item) in enumerate(zip(names, items, strict=True)):
                if type(item) is not tuple and len(data := codec.dumps(item)) <= _MOST_VALUE_BYTES:
                    first, stand_in = self._first(program.name, key_of(position, name), data)
                    if first != stand_in and _is_watched(name, program):
                        plan.append((index, first, stand_in))
            if (after := msgspec.msgpack.encode(history)) != before:
                self._save(note, after)
            self._plans[form] = plan
        return self._plans[form]

    def _first(self, function: str, key: str, value: bytes) -> tuple[bytes, bytes]:
        """Return the first value that a field has in this run, and the one that stands for it."""
        if (function, key) not in self._firsts:
            known = self._histories[function].setdefault(key, {})
            latest = next(reversed(known.values()), value)
            is_unread = latest != value and key in self._noted(UNREAD_NOTE).get(function, ())
            is_alike = _is_numbered(latest) == _is_numbered(value)
            known[value] = known.pop(value, latest if is_unread and is_alike else value)
            if len(known) > _MOST_VALUES:
                del known[next(iter(known))]
            self._firsts[function, key] = value, known[value]
        return self._firsts[function, key]

    def _noted(self, key: str) -> Any:
        return msgspec.msgpack.decode(data) if (data := self._notes().get(key)) else {}


def _is_numbered(value: bytes) -> bool:
    return type(marshal.loads(value)) not in nodes.ATOMS


def _is_watched(name: str, program: Program) -> bool:
    """An assignment is no look-up, and one of the value that is there already leaves no trace."""
    found = map(catalog.objects.get, program.reach.recipes)
    codes = (each.code for each in found if type(each) is Body and each.code.co_name != "__init__")
    is_assigned = any(name in summarize(code).assigned for code in codes)
    return not is_assigned and _UNSEEN_WAYS.isdisjoint(program.reach.words)


def _with_tops(call: list[Any], tops: list[Node]) -> list[Any]:
    call, rest = call[:], iter(tops)
    for at in _BOUND, _POSITIONAL:
        call[at] = call[at] and [next(rest) for _ in call[at]]
    call[_KEYWORDS] = call[_KEYWORDS] and dict(zip(call[_KEYWORDS], rest, strict=True))
    return call
