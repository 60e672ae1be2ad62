"""Noticing the uses of *raw arrays*: those that lie in a pandas column and are held outside frames.

pandas copies a shared column before it writes, so only a raw array can tell a frame that shares a
column from one that has a copy; see `objects.sharing.frames`.
"""

import functools
import sys
from collections import Counter
from collections.abc import Callable
from types import FrameType
from typing import Any, Protocol

import numpy as np

from tessel.cpython import native
from tessel.objects.renaming.census import census, owner_of
from tessel.values import after_import, hooks
from tessel.values.members import blocks_of, parts_of, values_of


class Listener(Protocol):
    def before_write(self, refs: Any) -> bool:
        """pandas may write a block in place. Return True to have it copy the block instead."""

    def before_raw_write(self, column: Any) -> None:
        """Other code may write this array."""

    def hand_out(self, block: Any) -> None:
        """Other code is about to get a block's array."""

    def found_apart(self, first: Any, second: Any) -> None:
        """NumPy is about to tell the user's code that these share no memory."""


listener: Listener | None = None


def listen(new: Listener | None) -> None:
    global listener
    listener = new
    after_import.once("pandas", _wrap)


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
    held = [*map(values_of, blocks_of(refs))]
    for column in {id(each): each for each in held}.values():
        held += (part for part in parts_of(column) if part is not column)
    found, known = {id(each): each for each in held}, Counter(map(id, held))
    for owner in [owner_of(each) for each in held if type(each) is np.ndarray]:
        views = owner, *census().peek_views(owner)
        found |= {id(view): view for view in views if issubclass(type(view), np.ndarray)}
    known.update(id(each.base) for each in found.values() if isinstance(each, np.ndarray))
    frame: FrameType | None = sys._getframe()
    while frame and (package := _package(frame)) in ("tessel", "pandas"):
        if package == "pandas":
            known.update(map(id, (names := frame.f_locals).values()))
            if type(names) is dict and names is not frame.f_globals:  # Before 3.13, a snapshot.
                names.clear()
        frame = frame.f_back
    return [*found.values()], known


def _package(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]


def _wrap(pandas: Any) -> None:
    def replace(cls: type, name: str, wrapper: Callable[[Any], Any]) -> None:
        usual = vars(cls)[name]
        native.set_on_class(cls, name, functools.wraps(usual)(wrapper(usual)))

    replace(pandas._libs.internals.BlockValuesRefs, "has_reference", _asking)
    replace(np.ndarray, "setflags", _unlocking)
    for name in "external_values", "array_values":
        replace(pandas.core.internals.SingleBlockManager, name, _handing_out)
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
        usual(array, write, align, uic)
        if write and listener and _package(sys._getframe(1)) not in ("tessel", "pandas", "numpy"):
            listener.before_raw_write(array)

    return setflags


def _handing_out(usual: Any) -> Any:
    def values(manager: Any) -> Any:
        if listener and _package(sys._getframe(2)) not in ("tessel", "pandas"):
            listener.hand_out(manager._block)
            if usual.__name__ == "array_values":  # The NumPy array inside it is writable.
                listener.before_raw_write(manager._block.values)
        return usual(manager)

    return values


def _setting(usual: Any) -> Any:
    @functools.wraps(usual)
    def set_item(column: Any, key: Any, value: Any) -> None:
        if listener and _package(sys._getframe(1)) != "pandas":
            listener.before_raw_write(column)
        usual(column, key, value)

    # pandas blames a warning on the first line outside its own files.
    set_item.__code__ = set_item.__code__.replace(co_filename=usual.__code__.co_filename)  # type: ignore[attr-defined]
    return set_item


def _comparing(usual: Any) -> Any:
    @functools.wraps(usual)
    def shares(first: Any, second: Any, /, *args: Any, **kwargs: Any) -> Any:
        answer = usual(first, second, *args, **kwargs)
        if not answer and listener and "__tessel__" in sys._getframe(1).f_globals:
            listener.found_apart(np.asarray(first), np.asarray(second))
        return answer

    return shares
