"""A worker's side of `wholeness`: objects that a task has made."""

import functools
import linecache
import re
import sys
import weakref
from inspect import getattr_static
from typing import Any

from tessel.ambient.installed import packages, wholeness
from tessel.cpython import native
from tessel.values.errors import CannotTravel, unfit
from tessel.values.modules import is_user_file

_lacking: dict[int, tuple[object, list[str]]] = {}  # By a copy's id: a weak reference, and readers.


def inspect(encoder: Any, value: Any) -> tuple[Any, Any] | None:
    """The task has run, and cannot be kept in the script. So a loss refuses it.

    A copy that its library takes for equal differs at most in such things as the size of a buffer.
    That refuses it only if the user asks for them.
    """
    if not wholeness.is_foreign(type(value)):
        return None
    repairs, lost = wholeness.losses(value)
    is_equal = bool(lost) and wholeness.passes_for_equal(value)
    for name in lost:
        if not is_equal or name == "__len__" or _is_used(name):
            raise CannotTravel(f"it is a {type(value).__name__}, whose pickle loses its `{name}`")
    if lost:
        return _mark, (repairs, lost)
    return (wholeness.repair, repairs) if repairs else None


def _mark(copy: Any, notes: tuple[list[wholeness.Repair], list[str]]) -> Any:
    repairs, lost = notes
    copy, forget = wholeness.repair(copy, repairs), _lacking.pop
    cls: Any = type(copy)
    key = id(copy)
    if cls.__weakrefoffset__:
        _lacking[key] = weakref.ref(copy, lambda _: forget(key, None)), lost
    for name in lost:
        _watch(cls, name)
    return copy


@functools.cache
def _watch(cls: type, name: str) -> None:
    """Any object of the same package may be a part of the copy, or made from it."""
    modules = packages.modules()[package := packages.of(cls)]
    values = (each for module in modules for each in [*packages.names_of(module).values()])
    for owner in {cls, *(each for each in values if issubclass(type(each), type))}:
        member = getattr_static(owner, name, None) if packages.of(owner) == package else None
        if hasattr(member, "__get__") and type(member) is not _Watch:
            native.set_on_class(owner, name, _Watch(name, member, cls.__name__))


class _Watch:
    """Stands in a class for a property or method that a copy has lost.

    The user's code may ask no object for it, and a library may ask any but that copy.
    """

    def __init__(self, name: str, member: Any, copied: str) -> None:
        self._name, self._member, self._copied = name, member, copied

    def __get__(self, instance: Any, owner: type) -> Any:
        if instance is not None and not wholeness.is_reading():
            reader = sys._getframe(1)  # Tessel's code reads for the user's, as through a future.
            is_ours = str(reader.f_globals.get("__name__")).startswith("tessel.")
            is_copy = self._name in _lacking.get(id(instance), (None, ()))[1]
            if is_copy or is_ours or is_user_file(reader.f_code.co_filename):
                raise unfit(
                    f"this may come from a task's {self._copied}, whose pickle loses its"
                    f" `{self._name}`. Have the task return that too"
                )
        return self._member.__get__(instance, owner)

    def __set__(self, instance: Any, value: Any) -> None:
        self._member.__set__(instance, value)


def _is_used(name: str) -> bool:
    """Say whether the user's code has a reader's name, or that of another one of its subject.

    No watch sees such another one.
    """
    subject = re.match(r"(?:(?:get|is|has)_|Get|Is|Has)?([A-Za-z][a-z]*?)s?(?![a-z])", name)
    word = re.compile(rf"\.({name}\b|(get|set|has|is)_?{subject[1] if subject else name})", re.I)
    files = (file for file in [*linecache.cache] if is_user_file(file))
    return any(word.search(line) for file in files for line in linecache.getlines(file))
