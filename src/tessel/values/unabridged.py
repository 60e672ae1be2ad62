"""Objects whose class, one of the user's, says how to pickle them.

Line by line nothing is pickled, so whatever such a pickle leaves out must travel too. Mostly the
object then goes as its attributes, and the class is not asked. Its pickle is used only for what no
copy of attributes can do: to stand in for one that cannot travel, to find an object of which each
process has one, or to get a new handle. The other attributes are laid over what it makes.
"""

import copyreg
import sys
from collections.abc import Callable
from typing import Any

import numpy as np

from tessel.values import gaps, reducers
from tessel.values.errors import CannotTravel
from tessel.values.gaps import ABSENT
from tessel.values.nodes import ATOMS

_USUAL_MAKERS = [vars(copyreg)[name] for name in ("__newobj__", "__newobj_ex__", "_reconstructor")]
_ADDRESSES = range(2**44, 2**48)
_found: set[int] = set()  # The ids of objects that a maker has looked up, until their state comes.


def reduce(value: Any, can_travel: Callable[[Any], bool]) -> Any:
    names, marks = reducers.attributes(value), gaps.of(value)
    for name, item in names.items():
        if name not in marks and is_local(item, can_travel):
            marks[name] = gaps.mark_of(item)
    if not (marks or _needs_its_class(value, names)):
        return reducers.reduce_instance(value)
    if isinstance(own := reducers.reduce(value), str):
        return own
    maker, arguments, state, items, pairs, setter = (*own, None, None, None, None)[:6]
    sent = {name: item for name, item in names.items() if name not in marks}
    making, filling = (maker, arguments), (setter or reducers.set_state, state)
    return _make, making, (making, filling, tuple(names), sent, marks), items, pairs, _fill


def is_local(item: Any, can_travel: Callable[[Any], bool]) -> bool:
    """Say whether an attribute means something only in this process."""
    if type(item) in ATOMS:
        return type(item) is int and item in _ADDRESSES
    return type(item) is np.memmap or not can_travel(item)


def _needs_its_class(value: Any, names: dict[str, Any]) -> bool:
    cls: Any = type(value)
    try:
        own = reducers.reduce(value)
    except CannotTravel:
        return False
    if isinstance(own, str) or not any(own[0] is each for each in (cls, *_USUAL_MAKERS)):
        return True
    if reducers.hides_its_state(cls):
        return False
    has_own_new = any(type(vars(base).get("__new__")) is staticmethod for base in cls.__mro__)
    if has_own_new or type(cls).__call__ is not type.__call__:
        return True
    state = own[2] if len(own) > 2 and type(own[2]) is dict else {}
    may_have_handle = any(type(e) is int and state.get(n) is not e for n, e in names.items())
    return may_have_handle and (own[0] is cls or hasattr(cls, "__setstate__"))


def _make(maker: Any, arguments: tuple[Any, ...]) -> Any:
    value, alone = maker(*arguments), object()
    if sys.getrefcount(value) > sys.getrefcount(alone) and maker(*arguments) is value:
        _found.add(id(value))
    return value


def _fill(value: Any, parts: tuple[Any, ...]) -> None:
    (maker, arguments), (setter, state), order, sent, marks = parts

    def filled(copy: Any) -> dict[str, Any]:
        if state is not None:
            setter(copy, dict(state) if type(state) is dict else state)
        return reducers.attributes(copy)

    made = filled(value)
    if id(value) in _found:
        _found.remove(id(value))
        return
    numbers = [n for n, e in sent.items() if type(e) is type(made.get(n)) is int and made[n] != e]
    if any(map(made.get, numbers)):  # A handle, such as a descriptor, differs in each copy.
        other = filled(maker(*arguments))
        sent |= {name: made[name] for name in numbers if other.get(name) != made[name]}
    for name, item in sent.items() if marks else ():
        if _has_same_form(item, made.get(name)):  # What was made anew may point into it.
            made[name][...], sent[name] = item, made[name]
    found = made | sent
    reducers.set_attributes(value, {name: found[name] for name in order if name in found})
    for name, mark in marks.items():
        if gaps.mark_of(made.get(name, ABSENT)) != mark:
            gaps.note(value, name, mark)


def _has_same_form(sent: Any, made: Any) -> bool:
    are_arrays = (
        type(sent) is type(made) is np.ndarray and sent is not made and made.flags.writeable
    )
    return are_arrays and (sent.shape, sent.dtype) == (made.shape, made.dtype)
