"""Noticing the uses of *raw arrays*: those that lie in a pandas column and are held outside frames.

pandas copies a shared column before it writes, so only a raw array can tell a frame that shares a
column from one that has a copy; see `objects.sharing.frames`.
"""

import functools
import sys
import weakref
from collections import Counter
from collections.abc import Callable
from types import FrameType
from typing import Any, Protocol

import numpy as np

from tessel.cpython import native
from tessel.objects.renaming.census import census, owner_of
from tessel.values import after_import, hooks
from tessel.values.members import blocks_of, parts_of, values_of
from tessel.values.modules import is_user_file


class Listener(Protocol):
    def before_write(self, refs: Any) -> bool:
        """pandas may write a block in place. Return True to have it copy the block instead."""

    def before_raw_write(self, column: Any) -> None:
        """Other code may write this array."""

    def hand_out(self, block: Any) -> None:
        """Other code is about to get a block's array."""

    def found_apart(self, first: Any, second: Any) -> None:
        """The user's code is about to be told that these are two, or share no memory."""


EVENT = "raw write"  #: A task's write has shown in one.
listener: Listener | None = None
_handed_out = weakref.WeakValueDictionary[int, Any]()  # By id.
_has_locked = False  # Whether pandas has made any array read-only.


def listen(new: Listener) -> None:
    global listener
    listener, hooks.found_apart = new, new.found_apart
    after_import.once(after_import.END_OF_PANDAS, lambda _: wrap(sys.modules["pandas"]))


def was_handed_out(raw: Any) -> bool:
    """Say whether pandas has given other code this, or its memory, in a writable form."""
    return id(owner_of(raw) if isinstance(raw, np.ndarray) else raw) in _handed_out


def _note_handed_out(raw: Any) -> None:
    if type(key := owner_of(raw) if isinstance(raw, np.ndarray) else raw).__weakrefoffset__:
        _handed_out[id(key)] = key
    else:  # Such as a `bytearray`.
        _handed_out[id(key)] = raw.base if isinstance(raw.base, np.ndarray) else raw


def is_locked(raw: Any) -> bool:
    return isinstance(raw, np.ndarray) and not native.is_writeable(raw)


def has_locked_view(refs: Any) -> bool:
    if not _has_locked:  # A worker need not begin a census.
        return False
    parts = (part for block in blocks_of(refs) for part in parts_of(values_of(block)))
    owners = (owner_of(part) for part in parts if type(part) is np.ndarray)
    return any(is_locked(view) for owner in owners for view in census().peek_views(owner))


def may_have_raw_arrays(root: Any) -> bool:
    if hooks.is_pending(root) or was_handed_out(root):
        return True
    return any(map(is_locked, census().peek_views(owner_of(root))))


def spare_references(refs: Any) -> list[tuple[Any, int]]:
    """Return the arrays on a block's memory, each with how many holders it has besides pandas."""
    found, known = _with_known_holders(refs)
    found.append(object())  # It shows how many references the counting itself takes.
    *counts, own = map(sys.getrefcount, found)
    return [
        (each, count - own - known[id(each)] - bool(hooks.kept_references(id(each))))
        for each, count in zip(found, counts, strict=False)
    ]


def _with_known_holders(refs: Any) -> tuple[list[Any], Counter[int]]:
    local = _pandas_locals()
    blocks = [*blocks_of(refs), *(each for each in local if hasattr(type(each), "mgr_locs"))]
    for each in local:  # A write makes blocks that `refs` does not list.
        blocks += each.blocks if hasattr(type(each), "blknos") else ()
    held = [values_of(block) for block in {id(block): block for block in blocks}.values()]
    found = {id(each): each for each in map(values_of, blocks_of(refs))}
    for column in {id(each): each for each in held + local}.values():
        held += [part for part in parts_of(column) if part is not column]
    for part in [part for column in found.values() for part in parts_of(column)]:
        if type(part) is np.ndarray:
            views = (owner := owner_of(part)), *census().peek_views(owner)
            found |= {id(view): view for view in views if issubclass(type(view), np.ndarray)}
    bases = [each.base for each in found.values() if issubclass(type(each), np.ndarray)]
    return [*found.values()], Counter(map(id, held + local + bases))


def _pandas_locals() -> list[Any]:
    found: list[Any] = []
    frame: FrameType | None = sys._getframe(1)
    while frame and (package := _package(frame)) in ("tessel", "pandas"):
        if package == "pandas":
            found += (names := frame.f_locals).values()
            if type(names) is dict and names is not frame.f_globals:  # Before 3.13, a snapshot.
                names.clear()
        frame = frame.f_back
    return found


def _package(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]


def _is_users(frame: FrameType) -> bool:
    return is_user_file(frame.f_code.co_filename)


def wrap(pandas: Any) -> None:
    def replace(cls: type, name: str, wrapper: Callable[[Any], Any]) -> None:
        usual = vars(cls)[name]
        native.set_on_class(cls, name, functools.wraps(usual)(wrapper(usual)))

    replace(pandas._libs.internals.BlockValuesRefs, "has_reference", _asking)
    replace(np.ndarray, "setflags", _unlocking)
    for name in "external_values", "array_values":
        replace(pandas.core.internals.SingleBlockManager, name, _handing_out)
    for name in "to_numpy", "__array__":
        setattr(pandas.Series, name, _converting(getattr(pandas.Series, name)))
    classes = [pandas.api.extensions.ExtensionArray]
    for cls in classes:
        classes += (each for each in cls.__subclasses__() if each not in classes)
        if "__setitem__" in vars(cls):
            cls.__setitem__ = _setting(cls.__setitem__)
    tests: list[Any] = [np.shares_memory, np.may_share_memory]
    for test in tests:
        native.replace_field(test, test._implementation, _comparing(test._implementation))


def _asking(usual: Any) -> Any:
    def has_reference(refs: Any) -> bool:
        if (is_shared := usual(refs)) or not listener or _package(sys._getframe(1)) != "pandas":
            return bool(is_shared)
        return listener.before_write(refs)

    return has_reference


def _unlocking(usual: Any) -> Any:
    def setflags(array: Any, /, write: Any = None, align: Any = None, uic: Any = None) -> None:
        global _has_locked
        usual(array, write, align, uic)
        _has_locked |= (package := _package(sys._getframe(1))) == "pandas"
        if write and package not in ("tessel", "pandas", "numpy"):
            _note_handed_out(array)
            if listener:
                listener.before_raw_write(array)

    return setflags


def _handing_out(usual: Any) -> Any:
    def values(manager: Any) -> Any:
        if _package(sys._getframe(2)) not in ("tessel", "pandas"):
            _hand_out(manager._block, is_open=usual.__name__ == "array_values")
        return usual(manager)

    return values


def _hand_out(block: Any, *, is_open: bool) -> None:
    """With `is_open`, even the NumPy array inside is writable."""
    if is_open or type(block.values) is not np.ndarray:
        if listener:
            listener.hand_out(block)
        for raw in block.values, *parts_of(block.values):
            _note_handed_out(raw)
    if is_open and listener:
        listener.before_raw_write(block.values)


def _setting(usual: Any) -> Any:
    def set_item(column: Any, key: Any, value: Any) -> None:
        if listener and _package(sys._getframe(1)) != "pandas":
            listener.before_raw_write(column)
        usual(column, key, value)

    return _disguised(set_item, usual)


def _converting(usual: Any) -> Any:
    def convert(series: Any, /, *args: Any, **kwargs: Any) -> Any:
        if _package(sys._getframe(1)) not in ("tessel", "pandas"):
            _hand_out(series._mgr._block, is_open=False)
        return usual(series, *args, **kwargs)

    return _disguised(convert, usual)


def _disguised(wrapper: Any, usual: Any) -> Any:
    """pandas blames a warning on the first line outside its own files."""
    wrapper.__code__ = wrapper.__code__.replace(co_filename=usual.__code__.co_filename)
    return functools.wraps(usual)(wrapper)


def _comparing(usual: Any) -> Any:
    @functools.wraps(usual)
    def shares(first: Any, second: Any, /, *args: Any, **kwargs: Any) -> Any:
        answer = usual(first, second, *args, **kwargs)
        if not answer and listener and _is_users(sys._getframe(1)):
            listener.found_apart(np.asarray(first), np.asarray(second))
        return answer

    return shares
