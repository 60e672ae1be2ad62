"""Objects whose class says how to pickle them.

Line by line nothing is pickled, so whatever such a pickle leaves out must travel too. An object of
the user's mostly goes as its attributes. Its pickle is used only for what no copy of those can do:
to stand in for one that cannot travel, to find an object of which each process has one, or to get a
new handle. The other attributes are laid over what it makes.

A library's pickle is always used. The public data that it leaves out is laid over that, and so
are the arrays that it gives to a constructor.
"""

import copyreg
import functools
import itertools
import pickle
import sys
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np

from tessel.cpython.instances import own_dict
from tessel.values import gaps, reducers
from tessel.values.errors import CannotTravel
from tessel.values.gaps import ABSENT
from tessel.values.modules import by_class
from tessel.values.nodes import ATOMS

_USUAL_MAKERS = [vars(copyreg)[name] for name in ("__newobj__", "__newobj_ex__", "_reconstructor")]
_CONTAINERS, _MOST_FIELDS = (list, tuple, dict), 64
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


def reduce_librarys(value: Any, can_travel: Callable[[Any], bool]) -> Any:
    is_open = reducers.says_how_to_pickle(cls := type(value)) and not reducers.is_compiled_class(
        cls
    )
    if is_open and _is_remade_as_another(value):
        return _as_it_is(value)
    if not (is_open and own_dict(value)):
        return reducers.reduce(value)
    own = reducers.reduce(value)
    if isinstance(own, str):
        return own
    maker, arguments, state, items, pairs, setter = (*own, None, None, None, None)[:6]
    parts = [state, *_fields(arguments), *_fields(state)]
    parts += [e for part in _fields(state) if type(state) is tuple for e in _fields(part)]
    sent = set(map(id, parts))
    left_out = {
        name: item
        for name, item in reducers.attributes(value).items()
        if id(item) not in sent and not str(name).startswith("_") and _is_data(item)
        if not _may_be_looked_up(cls, maker)
    }
    left_out |= _given_to_maker(value, arguments)
    if type(state) is not dict and not _may_be_looked_up(cls, maker):
        later = (
            (n, e) for n, e in vars(value).items() if n in _set_later(cls) and id(e) not in sent
        )
        left_out |= {name: item for name, item in later if not is_local(item, can_travel)}
    if not left_out:
        return own
    return (
        maker,
        arguments,
        ((maker, arguments), setter or reducers.set_state, state, left_out),
        items,
        pairs,
        _complete,
    )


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
    if isinstance(own, str) or _may_be_looked_up(cls, own[0]):
        return True
    state = own[2] if len(own) > 2 and type(own[2]) is dict else {}
    may_have_handle = any(type(e) is int and state.get(n) is not e for n, e in names.items())
    return may_have_handle and (own[0] is cls or hasattr(cls, "__setstate__"))


def _may_be_looked_up(cls: Any, maker: Any) -> bool:
    """Say whether a pickle's maker may return an object that was there before."""
    if not any(maker is each for each in (cls, *_USUAL_MAKERS)):
        return True
    has_own_new = any(type(vars(base).get("__new__")) is staticmethod for base in cls.__mro__)
    is_custom = has_own_new or type(cls).__call__ is not type.__call__
    return is_custom and not reducers.hides_its_state(cls)


def _fields(part: Any) -> Iterable[Any]:
    if type(part) is dict:
        return part.values()
    return part[:_MOST_FIELDS] if type(part) in _CONTAINERS else ()


def _is_remade_as_another(value: Any) -> bool:
    """A `__new__` may simplify what it is given, or be given too little."""
    cls: Any = type(value)
    is_value = cls.__hash__ not in (None, object.__hash__) and not reducers.hides_its_state(cls)
    if not (is_value and hasattr(cls, "__getnewargs__")) or hasattr(cls, "__getnewargs_ex__"):
        return False
    if isinstance(own := reducers.reduce(value), str) or any(own[2:]):
        return False
    try:
        return bool((twin := own[0](*own[1])) != value and twin == own[0](*own[1]))
    except Exception:  # Loading its pickle would fail in the same way.
        return True


def _as_it_is(value: Any) -> Any:
    """SymPy's root class makes any expression without evaluating it, and with empty caches."""
    root: Any = getattr(sys.modules.get("sympy"), "Basic", ())
    if not isinstance(value, root):
        raise CannotTravel(f"it is a {type(value).__name__}, whose pickle gives another value")
    own = {n: item for n, item in reducers.attributes(value).items() if n not in root.__slots__}
    return root.__new__, (type(value), *value._args), own, None, None, _add_attributes


def _add_attributes(value: Any, names: dict[str, Any]) -> None:
    reducers.set_attributes(value, reducers.attributes(value) | names)


@by_class
def _set_later(cls: type) -> set[str]:
    """Return the private attributes that a property shows, and that no constructor or setter has.

    A pickle that lists what it keeps has probably not thought of them.
    """
    members = [pair for base in cls.__mro__ for pair in vars(base).items()]
    shown = {f"_{name}" for name, each in members if type(each) is property and not each.fset}
    makers = (each for name, each in members if name in ("__init__", "__setstate__"))
    return shown.difference(*(e.__code__.co_names for e in makers if hasattr(e, "__code__")))


def _given_to_maker(value: Any, arguments: Any) -> dict[str, Any]:
    """Return the arrays of floats that a constructor gets, and might normalize once more."""
    given = [e for e in _fields(arguments) if type(e) is np.ndarray and e.dtype.kind in "fc"]
    held = reducers.attributes(value).items() if given else ()
    arrays = ((name, item) for name, item in held if type(item) is np.ndarray)
    return {n: e for n, e in arrays if any(np.may_share_memory(e, g) for g in given)}


def _is_data(item: Any, around: tuple[int, ...] = ()) -> bool:
    cls = type(item)
    if cls in _CONTAINERS:
        parts = itertools.chain(item, item.values()) if cls is dict else item
        return id(item) not in around and all(_is_data(e, (*around, id(item))) for e in parts)
    is_plain = (
        cls in ATOMS
        or issubclass(cls, np.number)
        or (cls is np.ndarray and not item.dtype.hasobject)
    )
    return is_plain and not (cls is int and item in _ADDRESSES)


def _complete(value: Any, parts: tuple[Any, Any, Any, dict[str, Any]]) -> None:
    """What differs in each copy, as a descriptor does, stays as the library has made it."""
    (maker, arguments), setter, state, left_out = parts
    made = _filled(value, setter, state)
    others = functools.cache(lambda: _filled(maker(*arguments), setter, state))
    for name, item in left_out.items():
        own: Any = made.get(name)
        if own is item is not None:
            continue
        if _has_same_form(item, own):  # The rest of the copy may point into it.
            own[...] = item
        elif name not in made or (
            _is_data(own)
            and pickle.dumps(item) != (mark := pickle.dumps(own))
            and (own is None or mark == pickle.dumps(others().get(name)))
        ):
            made = made | {name: item}
    reducers.set_attributes(value, made)


def _filled(copy: Any, setter: Any, state: Any) -> dict[str, Any]:
    if state is not None:
        setter(copy, dict(state) if type(state) is dict else state)
    return dict(reducers.attributes(copy))


def _make(maker: Any, arguments: tuple[Any, ...]) -> Any:
    value, alone = maker(*arguments), object()
    if sys.getrefcount(value) > sys.getrefcount(alone) and maker(*arguments) is value:
        _found.add(id(value))
    return value


def _fill(value: Any, parts: tuple[Any, ...]) -> None:
    (maker, arguments), (setter, state), order, sent, marks = parts
    made = _filled(value, setter, state)
    if id(value) in _found:
        _found.remove(id(value))
        return
    numbers = [n for n, e in sent.items() if type(e) is type(made.get(n)) is int and made[n] != e]
    if any(map(made.get, numbers)):  # A handle, such as a descriptor, differs in each copy.
        other = _filled(maker(*arguments), setter, state)
        sent |= {name: made[name] for name in numbers if other.get(name) != made[name]}
    for name, item in sent.items() if marks else ():
        if _has_same_form(item, made.get(name)):  # What was made anew may point into it.
            made[name][...], sent[name] = item, made[name]
    found = made | sent
    reducers.set_attributes(value, {name: found[name] for name in order if name in found})
    for name, mark in marks.items():
        if not gaps.is_like(made.get(name, ABSENT), mark):
            gaps.note(value, name, mark)


def _has_same_form(sent: Any, made: Any) -> bool:
    are_arrays = (
        type(sent) is type(made) is np.ndarray and sent is not made and made.flags.writeable
    )
    return are_arrays and (sent.shape, sent.dtype) == (made.shape, made.dtype)
