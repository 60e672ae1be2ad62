"""What a task finds and leaves in the lazy attributes of its objects; see `values.lazy`."""

from dataclasses import dataclass
from types import FrameType
from typing import Any

from tessel.values import gaps, hooks, lazy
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


class Lazy:
    def __init__(self) -> None:
        self.followed: dict[tuple[int, str], _Attribute] = {}  #: By the object's id and a name.
        self._kept: dict[Variable, Any] = {}  # What the last task has left, and cannot travel.
        hooks.setting_attribute = self._setting

    def follow(self, owner: object, start: State, *, is_written: bool, is_repeated: bool) -> None:
        lost = gaps.of(owner)  # Line by line, those are not blank.
        for holder, name in lazy.names_of(owner).items():
            if name in lost:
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
        if (own := self.followed.get((id(owner), name))) and own.source is None:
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
            if own.is_written:
                end[variable], emptied[variable] = FRESH, None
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
        inside = variable._replace(holder=f"the object in {variable.holder}")
        return {variable: state} | ({inside: _STRANDED} if is_changed else {})
