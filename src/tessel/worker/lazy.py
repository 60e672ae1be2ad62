"""What a task finds and leaves in the lazy attributes of its objects; see `values.lazy`."""

from dataclasses import dataclass
from types import FrameType
from typing import Any

from tessel.values import errors, gaps, hooks, lazy
from tessel.values._openings import dict_of
from tessel.values.encoder import can_travel
from tessel.values.entries import Entry
from tessel.values.residue import FRESH, NOWHERE, Piece, State, Value, Variable

#: What no start can give. A call that leaves it is tried by running twice in one process.
_STRANDED = Value.of({("", 0): Piece(b"", links={0: (NOWHERE, 0)})})


@dataclass
class _Attribute:
    variable: Variable
    owner: object
    length: int | None
    is_written: bool
    start: Value
    blank: object = None
    handle: lazy.Handle | None = None  #: The one that it stands for.
    source: int | None = None  #: Once the task has set it.
    entry: Entry | None = None  #: If to something that cannot travel.
    is_lost: bool = False  #: Whether the call's own copy has a gap there.


class Lazy:
    def __init__(self) -> None:
        self.followed: dict[tuple[int, str], _Attribute] = {}  #: By the object's id and a name.
        self._kept: dict[Variable, Any] = {}  # What the last task has left, and cannot travel.
        self._files: set[tuple[str, int]] = set()  # Those that were open before it.
        hooks.setting_attribute = self._setting

    def follow(self, owner: object, start: State, *, is_written: bool, is_repeated: bool) -> None:
        lost = gaps.of(owner)  # Line by line, those are not blank.
        for holder, name in lazy.names_of(owner).items():
            if not self.followed:
                self._files = gaps.open_files()
            if name in lost:
                variable = Variable(holder, hooks.name_of(owner))
                own = _Attribute(variable, owner, None, is_written, FRESH, is_lost=True)
                self.followed[id(owner), name] = own
                if is_repeated and variable in self._kept:
                    dict_of(owner)[name] = self._kept[variable][0]
                continue
            variable, length = Variable(holder, hooks.name_of(owner)), lazy.length_of(owner, name)
            own = _Attribute(variable, owner, length, is_written, start.get(variable, FRESH))
            self.followed[id(owner), name], own.blank = own, dict_of(owner).get(name)
            if length is None:
                gaps.watch(type(owner), name)
            if is_repeated and variable in self._kept:
                dict_of(owner)[name], own.start = self._kept[variable]
            else:
                own.handle = lazy.give(owner, name, own.start)

    def _setting(self, owner: object, name: str, value: Any, setter: FrameType) -> None:
        if (own := self.followed.get((id(owner), name))) and own.source is None and not own.is_lost:
            own.source = lazy.source_of(owner, setter)
            own.entry = None if can_travel(value) else Entry(None, value)

    def after_task(self, unfit: list[str], emptied: dict[Variable, Any]) -> State:
        """Return the state of all that it has had."""
        followed, self.followed, self._kept, end = self.followed, {}, {}, State()
        for (_, name), own in followed.items():
            variable, is_remade = own.variable, own.source is not None and own.handle
            if is_remade and (
                is_remade.source != own.source or (is_remade.is_changed and own.is_written)
            ):
                unfit.append(variable.holder)
            if own.is_lost:
                end |= self._leave_remade(own, name)
                continue
            if own.is_written:
                end[variable], emptied[variable] = FRESH, None
                end |= self._leave_remade(own, name) if own.start != FRESH else {}
                continue
            is_untouched = own.length is None and dict_of(own.owner).get(name) is own.blank
            if gaps.forget(own.owner, name):
                end[variable] = own.start
            elif is_untouched:
                end[variable] = FRESH
            elif (value := lazy.read(own.owner, name, own.length)) is not None:
                end[variable] = value
            else:
                end |= self._leave_handle(own, dict_of(own.owner)[name])
        return end

    def _leave_handle(self, own: _Attribute, value: Any) -> State:
        entry, variable = own.entry, own.variable
        is_changed = not entry or entry.has_lost_change() or entry.look() is not None
        handle = lazy.Handle(f"{type(value).__name__} None", own.source or 0, is_changed)
        is_new = own.source is not None or own.start == FRESH or own.length is not None
        self._kept[variable] = value, (state := lazy.of_handle(handle) if is_new else own.start)
        is_tried = is_changed or self._is_in_memory(value)
        inside = variable._replace(holder=f"the object in {variable.holder}")
        return {variable: state} | ({inside: _STRANDED} if is_tried else {})

    def _leave_remade(self, own: _Attribute, name: str) -> State:
        if errors.raised or not self._is_in_memory(handle := dict_of(own.owner).get(name)):
            return {}
        self._kept[own.variable] = handle, own.start
        return {Variable(lazy.REMADE + own.variable.holder, ""): _STRANDED}

    def _is_in_memory(self, value: Any) -> bool:
        """Say whether it is a handle, and the task has opened no file that could hold its state."""
        return not (value is None or can_travel(value) or gaps.open_files() - self._files)
