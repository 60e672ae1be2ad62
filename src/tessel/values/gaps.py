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
import sys
import traceback
import weakref
from types import CodeType, FrameType, GeneratorType
from typing import Any, NoReturn

from tessel.cpython.instances import own_dict
from tessel.values import errors, hooks, reducers
from tessel.values._openings import dict_of, watched
from tessel.values.errors import TaskMisuse

ABSENT: Any = object()  #: Stands for an attribute that is not there.
_OPEN, _CLOSED, _CLOSABLE = " open", " closed", " closable"  # How a mark can end.
_UNSEEN = "__getstate__", "__reduce__", "__reduce_ex__", "__del__"  # They run for copies alone.


class _Gap:
    def __init__(self, mark: str, blank: Any, owner: object) -> None:
        self.mark, self.blank, self.owner = mark, blank, owner
        self.error: TaskMisuse | None = None  #: From its first read on.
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
        raise watch.error_for(gap, sys._getframe(1))

    def _refuse(self, *_: Any) -> NoReturn:
        gap, watch = object.__getattribute__(self, "_parts")
        raise watch.error_for(gap, sys._getframe(1))

    __repr__ = __setattr__ = __iter__ = __next__ = __getitem__ = __enter__ = __exit__ = _refuse


_gaps: dict[tuple[int, str], _Gap] = {}  # By the copy's id and the attribute's name.
_errors = weakref.WeakSet[TaskMisuse]()


def mark_of(item: Any) -> str:
    """Describe what cannot travel, so that one made anew can be told to be its like."""
    position = None
    with contextlib.suppress(OSError, ValueError):
        position = item.tell() if issubclass(type(item), io.IOBase) and item.readable() else None
    if type(item) is GeneratorType:
        position = item.gi_frame.f_lasti if item.gi_frame else -1
    state = ""
    with contextlib.suppress(Exception):
        if issubclass(type(item), io.IOBase):
            state = _CLOSED if item.closed else _OPEN
        elif hasattr(type(item), "close") and item:
            state = _CLOSABLE
    return f"{type(item).__name__} {position}{state}"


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
            raise error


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
        if hasattr(type(hidden := self._hidden()), "__set__"):
            hidden.__set__(instance, value)
        else:
            vars(instance)[self._name] = value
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
        plain = (e.under.get(self._name, ABSENT) if type(e) is Watch else e for e in found)
        return next((each for each in plain if each is not ABSENT), ABSENT)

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

    def error_for(self, gap: _Gap, reader: FrameType) -> TaskMisuse:
        error = errors.misuse(
            f"{reader.f_code.co_filename}:{reader.f_lineno} reads `{self._name}` of a"
            f" {self._cls.__name__} from another process. There it is a {gap.mark.split()[0]},"
            " which cannot be sent, and the class's pickle does not make its like. Have"
            " `__setstate__` do that, or make it where it is used"
        )
        _errors.add(error)
        return error
