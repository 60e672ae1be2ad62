"""A NaN in a cache's entry is one object, whichever processes make that entry; see `immutables`."""

import contextlib
import gc
from collections import deque
from collections.abc import Callable
from decimal import Decimal
from types import SimpleNamespace
from typing import Any

import numpy as np

from tessel.cpython.instances import own_dict
from tessel.values import codec, hooks, immutables
from tessel.values._walker import is_flat
from tessel.values.encoder import Encoder
from tessel.values.marks import Ref
from tessel.values.members import stop_at_pending
from tessel.values.modules import is_user_class

_FIXED = set, frozenset, deque
_PLAIN = *_FIXED, dict, list, tuple, float, complex, SimpleNamespace, Decimal, np.generic


def name(result: Any, holder: str, describe: Callable[[], Any], note: Callable[[int], None]) -> Any:
    """Return a new entry's result. `describe` gives what every process knows that entry by.

    If it has new NaNs, `note` gets their origin.
    """
    if is_flat((result,)) or is_flat(result) or codec.is_bare([result]):
        return result
    encoder, twins = Encoder(_stop_at_libraries), {}
    with contextlib.suppress(Exception):  # A cache may keep anything.
        encoder.node(result)
    if encoder.unnamed:
        with contextlib.suppress(Exception):
            origin = codec.fingerprint(describe(), stop_at_pending)
            twins = immutables.give_again(encoder.unnamed, origin, holder)
            note(origin)
            if not all(map(_can_swap, [result, *encoder.objects])):
                hooks.tell("entry dropped", holder)
    for each in encoder.objects if twins else ():
        _swap_inside(each, twins)
    return _swapped(result, twins) if twins else result


def _stop_at_libraries(item: Any) -> Ref | None:
    """Most datasets have a NaN for a fill value, and that is their library's."""
    cls = type(item)
    is_plain = issubclass(cls, _PLAIN) or is_user_class(cls)
    return stop_at_pending(item) if is_plain else Ref(0)


def _can_swap(holder: Any) -> bool:
    """Say whether `_swap_inside` reaches each NaN that this holds itself."""
    if issubclass(cls := type(holder), dict):
        fixed, others = [*holder], [*holder.values()]
    elif issubclass(cls, list | tuple):
        fixed, others = [], [*holder]
    else:
        others = [*(own_dict(holder) or {}).values()]
        fixed = [e for e in gc.get_referents(holder) if not any(e is other for other in others)]
    inner = (each for each in others if issubclass(type(each), tuple | frozenset))
    return not any(map(_has_nan, fixed)) and all(map(_can_swap, inner))


def _has_nan(value: Any) -> bool:
    if issubclass(type(value), tuple | frozenset):
        return any(map(_has_nan, value))
    return immutables.of(value) is not None


def _swap_inside(holder: Any, twins: dict[int, Any]) -> None:
    if issubclass(type(holder), list):
        table, pairs = holder, [*enumerate(holder)]
    else:
        table = holder if issubclass(type(holder), dict) else own_dict(holder) or {}
        pairs = [*table.items()]
    for key, item in pairs:
        if (twin := _swapped(item, twins)) is not item:
            table[key] = twin


def _swapped(value: Any, twins: dict[int, Any]) -> Any:
    if (cls := type(value)) is tuple or (issubclass(cls, tuple) and hasattr(cls, "_make")):
        items = [_swapped(item, twins) for item in value]
        if any(new is not old for new, old in zip(items, value, strict=True)):
            return tuple.__new__(cls, items)
    return twins.get(id(value), value)


hooks.name_kept_nans = name
