"""*Gaps*: attributes that cannot travel, and that their class's own pickle does not make again.

A copy has something else there, such as None for an open file. Code may read that in order to fill
it, as a lazy `open` does. Code that reads it and goes on has seen what it does not see line by
line, and is refused. Code that seems only to close it gets a stand-in, which allows no more.
"""

import contextlib
import dis
import functools
import io
import itertools
import os
import re
import sys
import traceback
import weakref
from collections import deque
from collections.abc import Iterator
from types import CodeType, FrameType, GeneratorType, GetSetDescriptorType, MemberDescriptorType
from typing import Any, NoReturn

from tessel.cpython.instances import own_dict
from tessel.values import errors, hooks, reducers
from tessel.values._openings import dict_of, watched
from tessel.values.errors import TaskMisuse
from tessel.values.nodes import ATOMS

ABSENT: Any = object()  #: Stands for an attribute that is not there.
_OPEN, _CLOSED, _CLOSABLE = " open", " closed", " closable"  # How a mark can end.
_UNSEEN = "__getstate__", "__reduce__", "__reduce_ex__", "__del__"  # They run for copies alone.
_CONTENTS, _CONTAINERS = re.compile(r"\|\S*"), (list, dict, set, deque)


class _Gap:
    def __init__(self, mark: str, blank: Any, owner: object) -> None:
        self.mark, self.blank, self.owner = mark, blank, owner
        self.error: TaskMisuse | None = None  #: From its first read on.
        self.files: set[tuple[str, int]] = set()  #: Those open by then, if it had contents.
        self.is_closed = False  #: By way of a stand-in.

    def suits(self, reader: CodeType, name: str) -> bool:
        """Say whether a stand-in will do. A task cannot close what the script has."""
        is_handle = self.mark.endswith((_OPEN, _CLOSED, _CLOSABLE)) and not hooks.in_worker
        return is_handle and (self.is_closed or _only_closes(reader, name))


class _Handle:
    """Stands for what a task has made, and what has ended with that task."""

    def __init__(self, gap: _Gap, watch: "Watch") -> None:
        object.__setattr__(self, "_parts", (gap, watch))

    def __getattribute__(self, name: str) -> Any:
        gap, watch = object.__getattribute__(self, "_parts")
        if name == "close":
            return functools.partial(setattr, gap, "is_closed", True)
        if name == "closed" and gap.mark.endswith((_OPEN, _CLOSED)):
            return gap.is_closed or gap.mark.endswith(_CLOSED)
        raise errors.met(watch.error_for(gap, sys._getframe(1)))

    def _refuse(self, *_: Any) -> NoReturn:
        gap, watch = object.__getattribute__(self, "_parts")
        raise errors.met(watch.error_for(gap, sys._getframe(1)))

    __repr__ = __setattr__ = __iter__ = __next__ = __getitem__ = __enter__ = __exit__ = _refuse


_gaps: dict[tuple[int, str], _Gap] = {}  # By the copy's id and the attribute's name.
_errors = weakref.WeakSet[TaskMisuse]()


def mark_of(item: Any) -> str:
    """Describe what cannot travel, so that one made anew can be told to be its like."""
    position: object = None
    with contextlib.suppress(OSError, ValueError):
        if issubclass(type(item), io.IOBase) and item.readable() and item.seekable():
            position = "unknown"  # A text file does not tell while it is iterated over.
            position = item.tell()
    if type(item) is GeneratorType:
        position = item.gi_frame.f_lasti if item.gi_frame else -1
    state = ""
    with contextlib.suppress(Exception):
        if issubclass(type(item), io.IOBase):
            state = _CLOSED if item.closed else _OPEN
        elif hasattr(type(item), "close") and item:
            state = _CLOSABLE
    return f"{'|'.join([type(item).__name__, *_contents(item)])} {position}{state}"


def is_like(item: Any, mark: str) -> bool:
    """A `__setstate__` is trusted to have brought back the contents."""
    return _CONTENTS.sub("", mark_of(item)) == _CONTENTS.sub("", mark)


def _contents(item: Any) -> list[str]:
    """Return the names of its public counters and containers that are not blank."""
    counters = (name for name, each in compiled_attributes(item) if type(each) is int and each)
    held = reducers.attributes(item).items()
    containers = (str(name) for name, each in held if type(each) in _CONTAINERS and each)
    return [name for name in (*counters, *containers) if name.isidentifier() and name[0] != "_"]


def compiled_attributes(item: Any) -> Iterator[tuple[str, object]]:
    """Only atoms count, since anything else may be made anew at each look."""
    for base in type(item).__mro__:
        for name, member in vars(base).items():
            if type(member) in (GetSetDescriptorType, MemberDescriptorType) and name[:1] != "_":
                with contextlib.suppress(Exception):
                    if type(value := member.__get__(item)) in ATOMS:
                        yield name, value


def open_files() -> set[tuple[str, int]]:
    found = set()
    for name in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            found.add((name, os.fstat(int(name)).st_ino))
    return found


def note(copy: Any, name: str, mark: str) -> None:
    key, cls = (id(copy), name), type(copy)
    forget = _gaps.pop
    owner = weakref.ref(copy, lambda _: forget(key, None)) if cls.__weakrefoffset__ else copy
    _gaps[key] = _Gap(mark, reducers.attributes(copy).get(name, ABSENT), owner)
    watch(cls, name)


def forget(copy: Any, name: str) -> bool:
    """Stop watching for reads, and say whether the gap was still open."""
    return bool(_open_gap(copy, name) and _gaps.pop((id(copy), name)))


def watch(cls: Any, name: str) -> None:
    if type(vars(cls).get(name)) is not Watch:
        type.__setattr__(cls, name, Watch(cls, name))


def of(copy: Any) -> dict[str, str]:
    """Return the marks of what a copy still lacks, by name."""
    names = [name for name, item in vars(type(copy)).items() if _gaps and type(item) is Watch]
    return {name: gap.mark for name in names if (gap := _open_gap(copy, name))}


def close(copy: Any, name: str) -> None:
    if (gap := _gaps.pop((id(copy), name), None)) and gap.error in errors.raised:
        errors.raised.remove(gap.error)


def exist() -> bool:
    return bool(_gaps or errors.raised)


def raise_for_reads() -> None:
    """This is for the script. A worker looks at `errors.raised` after each task."""
    for error in errors.raised:
        if error in _errors:
            raise errors.met(error)


def _open_gap(copy: Any, name: str) -> _Gap | None:
    gap = _gaps.get((id(copy), name))
    return gap if gap and reducers.attributes(copy).get(name, ABSENT) is gap.blank else None


def _reader() -> FrameType:
    """A trap may stand between the user's code and this module."""
    frame = sys._getframe()
    while frame.f_back and str(frame.f_globals.get("__name__")).startswith("tessel."):
        frame = frame.f_back
    return frame


@functools.cache
def _only_closes(code: CodeType, name: str) -> bool:
    """A wrong guess either way can only lead to a refusal."""
    steps = itertools.pairwise(dis.get_instructions(code))
    uses = {
        second.argval
        for first, second in steps
        if (first.opname, first.argval) == ("LOAD_ATTR", name)
        and second.opname in ("LOAD_ATTR", "LOAD_METHOD")
    }
    return "close" in code.co_names and uses <= {"close", "closed"}


def _can_stand_in(value: Any, gap: _Gap, setter: FrameType) -> bool:
    """A new one may lack the old one's contents only if it has opened a file that can hold them.

    A file that is opened anew is put where the old one was, if the setter does no more.
    """
    kind, position, *_ = (mark := gap.mark).split()
    if position == "None":
        if hasattr(type(value), "__next__"):
            return issubclass(type(value), io.IOBase)
        if hasattr(type(value), "copy") and not hasattr(type(value), "close"):
            return False  # Only what has state of its own needs copying, as a hash does.
        return {*kind.split("|")[1:]} <= {*_contents(value)} or bool(open_files() - gap.files)
    steps = dis.get_instructions(setter.f_code)
    after = next(step for step in steps if step.offset > setter.f_lasti)
    is_last = after.is_jump_target or (after.argval is None and "CONST" in after.opname)
    if is_last and position.isdigit() and issubclass(type(value), io.IOBase) and value.seekable():
        value.seek(int(position))
    return is_like(value, mark)


class Watch:
    """Stands in a class for one attribute, and acts as if it were not there."""

    def __init__(self, cls: Any, name: str) -> None:
        self._cls, self._name = cls, name
        #: What the class has by that name, if anything.
        self.under = {name: vars(cls)[name]} if name in vars(cls) else {}
        self._is_plain = cls.__dictoffset__ and not hasattr(type(self._hidden()), "__set__")

    def __get__(self, instance: Any, owner: type) -> Any:
        if id(instance) in watched:
            hooks.reading_attribute(instance, self._name)
        if not _gaps:
            return self._read(instance, owner)
        gap = _open_gap(instance, self._name)
        if gap and gap.suits(_reader().f_code, self._name):
            return _Handle(gap, self)
        try:
            return self._read(instance, owner)
        finally:
            if (gap := _open_gap(instance, self._name)) and gap.error not in errors.raised:
                self._doubt(gap)

    def __set__(self, instance: Any, value: Any) -> None:
        hooks.setting_attribute(instance, self._name, value, _reader())
        self._write(instance, value)
        is_refilled = (gap := _gaps.get((id(instance), self._name))) and gap.error in errors.raised
        if not (gap and is_refilled) or _can_stand_in(value, gap, _reader()):
            close(instance, self._name)

    def __delete__(self, instance: Any) -> None:
        hooks.reading_attribute(instance, self._name)
        close(instance, self._name)
        if hasattr(type(hidden := self._hidden()), "__delete__"):
            hidden.__delete__(instance)
        elif vars(instance).pop(self._name, ABSENT) is ABSENT:
            raise AttributeError(self._name)

    def _hidden(self) -> Any:
        found = (vars(base).get(self._name, ABSENT) for base in self._cls.__mro__)
        plain = (
            e.under.get(self._name, ABSENT) if issubclass(type(e), Watch) else e for e in found
        )
        return next((each for each in plain if each is not ABSENT), ABSENT)

    def _write(self, instance: Any, value: Any) -> None:
        if hasattr(type(hidden := self._hidden()), "__set__"):
            hidden.__set__(instance, value)
        else:
            vars(instance)[self._name] = value

    def _read(self, instance: Any, owner: type) -> Any:
        if self._is_plain and instance is not None and self._name in (own := dict_of(instance)):
            return own[self._name]
        hidden, names = self._hidden(), own_dict(instance) or {}
        if self._name in names and not hasattr(type(hidden), "__set__"):
            return names[self._name]
        if hidden is ABSENT:
            raise AttributeError(f"{owner.__name__!r} object has no attribute {self._name!r}")
        return hidden.__get__(instance, owner) if hasattr(type(hidden), "__get__") else hidden

    def _doubt(self, gap: _Gap) -> None:
        reader = _reader()
        if not any(frame.f_code.co_name in _UNSEEN for frame, _ in traceback.walk_stack(reader)):
            gap.error = self.error_for(gap, reader)
            gap.files = open_files() if "|" in gap.mark else set()

    def error_for(self, gap: _Gap, reader: FrameType) -> TaskMisuse:
        kind = _CONTENTS.sub("", gap.mark).split()[0]
        error = errors.misuse(
            f"{reader.f_code.co_filename}:{reader.f_lineno} reads `{self._name}` of a"
            f" {self._cls.__name__} from another process. There it is a {kind},"
            " which cannot be sent, and the class's pickle does not make its like. Have"
            " `__setstate__` do that, or make it where it is used",
            errors.Unfit,
        )
        _errors.add(error)
        return error
