"""Where a cell has assigned its calls' results, and what those have replaced.

After `states[m] = step(states[m])`, nothing else holds the old state.
"""

import ast
import functools
import inspect
import itertools
from array import array
from bisect import bisect_left
from collections.abc import Iterator
from dataclasses import dataclass, field
from types import CodeType, FrameType
from typing import Any, NamedTuple

import numpy as np

from tessel.client.future import Future, make_future, pending_version
from tessel.client.link import Link
from tessel.cpython import native
from tessel.objects.containers import INSTANCE, Search, shape_of
from tessel.protocol.script import Report
from tessel.usercode.gating import sources
from tessel.usercode.gating.syntax import statements, walk
from tessel.values.nodes import ATOMS

#: To hold any other object to the cell's end could put off a finalizer, which may close a file.
_DATA = list, dict, tuple, np.ndarray, Future


class _Target(NamedTuple):
    node: ast.expr
    text: str
    is_direct: bool  #: It gets the call's own result.
    is_read: bool  #: Its statement computes the new value from the old.


@dataclass
class _Slot:
    """A global, an item or an attribute."""

    holder: Any  #: A list or a dict.
    key: Any
    target: _Target
    before: tuple[object, ...]  #: What it held before these calls, if anything.
    is_global: bool
    tickets: "array[int]" = field(default_factory=lambda: array("q"))
    #: For each of those, the version that it held then, if that was a result itself.
    replaced: "array[int]" = field(default_factory=lambda: array("q"))
    looked_at: int = 0  #: The id of its last value.


class Stores:
    def __init__(self, link: Link) -> None:
        self._link = link
        self._slots: dict[tuple[int, object], _Slot] = {}
        self.obstacle = ""

    def note_call(self, ticket: int, caller: FrameType) -> None:
        frame: FrameType | None = caller
        while frame is not None:
            for target in _targets(frame.f_code, frame.f_lasti, frame is caller):
                try:
                    self._note(ticket, target, *_slot_of(target.node, frame), frame)
                except (LookupError, TypeError):
                    if target.is_read:
                        self.obstacle = f"their results replace `{target.text}`"
            frame = None if frame.f_code.co_name == "<module>" else frame.f_back

    def clear(self) -> None:
        self._slots, self.obstacle = {}, ""

    def go_back(self) -> list[str]:
        """Mend those that hold results which will never be made. Say which lose done ones."""
        older = {slot.target.text: 0 for slot in self._slots.values() if self._unassign(slot)}
        return [f"`{text}` is back at an earlier value" for text in older]

    def _note(self, ticket: int, target: _Target, holder: Any, key: Any, frame: FrameType) -> None:
        value, slot = _held(holder, key), self._slots.get((id(holder), key))
        version = pending_version(*value) if value else 0
        if slot and value and not version and id(value[0]) == slot.looked_at:
            return
        newest = version or max(map(pending_version, _futures_in(value)), default=0)
        if not (slot and newest > slot.tickets[0]):
            is_data = not value or native.real_type(*value) in _DATA
            if not (is_data or target.is_direct or target.is_read):
                self._slots.pop((id(holder), key), None)
                return
            slot = _Slot(holder, key, target, value, holder is frame.f_globals)
            self._slots[id(holder), key] = slot
        slot.looked_at = id(*value) if value else 0
        slot.tickets.append(ticket)
        slot.replaced.append(version)

    def _unassign(self, slot: _Slot) -> bool:
        """Return whether it has gone back further than line by line."""
        link, holder, key = self._link, slot.holder, slot.key
        value = _held(holder, key) if type(holder) in (list, dict) else ()  # It may be trapped.
        versions = [v for v in map(pending_version, _futures_in(value)) if v > slot.tickets[0]]
        if not versions or max(versions) >= link.settled:  # An interrupt has left it running.
            return False
        states = link.fetch(versions, most=0, passing=True)
        if not (causes := [each.ticket for each in states if isinstance(each, Report)]):
            return False
        is_direct, first = type(value[0]) is Future, bisect_left(slot.tickets, min(causes))
        if is_direct and first == len(slot.tickets):  # It is a later call's, by another way.
            return False
        wanted = list(filter(None, slot.replaced[first:])) if first and is_direct else []
        for at, state in enumerate(link.fetch(wanted, most=0, passing=True) if wanted else ()):
            if not isinstance(state, Report) and len(state):
                (data,) = link.fetch([wanted[at]], passing=True)
                holder[key] = make_future(link.put([bytes(data)]))  # type: ignore[arg-type]
                return False
        is_older = first > (not is_direct)  # A list has one ticket for all of its calls.
        # A state is better old than lost. Any other value would only pass for the last result.
        if slot.before and (slot.target.is_read or not is_older):
            holder[key] = slot.before[0]
            return is_older
        if slot.is_global and is_direct:  # IPython looks at it even before it assigns to it.
            del holder[key]
        return False


def _held(holder: Any, key: Any) -> tuple[object, ...]:
    try:
        return (holder[key],)
    except LookupError:
        return ()


def _futures_in(values: tuple[object, ...]) -> list[Future]:
    search = Search(paths=False)
    search.add(values)
    return search.futures


@functools.lru_cache(maxsize=4096)
def _targets(code: CodeType, offset: int, is_caller: bool) -> list[_Target]:
    """Return what the statement at this place assigns to, but for its function's variables."""
    if not sources.is_users(code.co_filename):
        return []
    _, *end = next(itertools.islice(code.co_positions(), offset // 2, None))
    place, own = (end[0] or 0, end[2] or 0), (*code.co_varnames, *code.co_cellvars)
    own = () if code.co_name == "<module>" else (*own, *code.co_freevars)
    if code.co_name.startswith("<") and code.co_name != "<module>":  # The frame around it has that.
        return []
    for node in statements(sources.tree_of(code.co_filename)):
        is_assignment = isinstance(node, ast.Assign | ast.AnnAssign)
        value: Any = getattr(node, "value", None)
        if is_assignment and value and (value.lineno, value.col_offset) < place <= _end(value):
            read = {ast.unparse(each) for each in walk(value) if isinstance(each, ast.expr)}
            is_direct = is_caller and type(value) is ast.Call and place == _end(value)
            return [
                _Target(each, text := ast.unparse(each), is_direct, text in read)
                for each in _unpacked(getattr(node, "targets", None) or [vars(node)["target"]])
                if getattr(each, "id", "") not in own
            ]
    return []


def _end(node: Any) -> tuple[int, int]:
    return node.end_lineno, node.end_col_offset


def _unpacked(targets: list[ast.expr]) -> Iterator[ast.expr]:
    for each in targets:
        yield from _unpacked(each.elts) if isinstance(each, ast.Tuple | ast.List) else [each]


def _slot_of(node: ast.expr, frame: FrameType) -> tuple[Any, Any]:
    """Return a plain list or dict, and a key. No code of the user's runs, and nothing is synced."""
    match node:
        case ast.Name(name):
            return frame.f_globals, name
        case ast.Subscript(owner, index) if type(holder := _value(owner, frame)) in (list, dict):
            return holder, _key(index, frame)
        case ast.Attribute(owner, name):
            instance = _value(owner, frame)
            is_plain = (cls := type(instance)) not in native.real_types and cls.__dictoffset__
            if is_plain and shape_of(cls) == INSTANCE and not hasattr(cls, name):
                return object.__getattribute__(instance, "__dict__"), name
    raise LookupError


def _value(node: ast.expr, frame: FrameType) -> Any:
    if isinstance(node, ast.Constant):
        return node.value
    if isinstance(node, ast.Name) and (names := frame.f_locals) is not frame.f_globals:
        found = _held(names, node.id)
        if type(names) is dict and frame.f_code.co_flags & inspect.CO_OPTIMIZED:
            names.clear()  # It is a copy, which would keep every variable's value alive.
        if found:
            return found[0]
    holder, key = _slot_of(node, frame)
    return holder[key]


def _key(node: ast.expr, frame: FrameType) -> object:
    if isinstance(node, ast.Tuple):
        return tuple(_key(each, frame) for each in node.elts)
    key = _value(node, frame)
    parts = key if type(key) is tuple else [key]
    if not all(type(each) in ATOMS or issubclass(type(each), np.generic) for each in parts):
        raise LookupError
    return key
