"""The script's tuples that hold more than atoms, for `originals`.

A decoded one is swapped for a tuple with the very same objects, and with equal values. Keeping a
tuple keeps its objects, so each is let go at a call or sync soon after the script has dropped it.
"""

import sys
from collections.abc import Callable, Iterable
from typing import Any

from tessel.cpython.instances import own_dict
from tessel.values import identity
from tessel.values._marshal import dumps
from tessel.values.encoder import CONSTANT_TYPES, Encoder
from tessel.values.marks import Ref

_LOOKS_A_SWEEP = 64
_UNHELD = 2  # The references of the table and of the call that counts them.

kept: dict[int, tuple[Any, ...]] = {}  #: By id, inner ones first.
_keys: dict[int, Any] = {}  # Of those that a result has been compared with.
_ids: dict[Any, int] = {}
_new: dict[int, None] = {}
_shapes: set[tuple[type, int]] = set()
_credit = 0


def keep(found: Iterable[tuple[Any, ...]]) -> None:
    global _credit
    for each in found:
        if id(each) not in kept:
            kept[id(each)], _new[id(each)] = each, None
            _shapes.add((type(each), tuple.__len__(each)))
            _credit += 2


def swap(copy: Any, *, keeps: bool) -> Any:
    """With `keeps`, a tuple that has no original becomes one."""
    identity.decoded_shapes.add((identity.shape(copy),))
    if own_dict(copy) or not (keeps or (type(copy), tuple.__len__(copy)) in _shapes):
        return copy
    while _new:
        address, _ = _new.popitem()
        _note(address, _key(kept[address]))
    if (key := _key(copy)) in _ids:
        identity.merged_tuples.add(_ids[key])
        return kept[_ids[key]]
    if keeps:
        keep([copy])
        _note(id(copy), key)
    return copy


def sweep(must_go: Callable[[Any], bool] | None = None) -> bool:
    """Return whether any has gone. A large table is not swept each time."""
    global _credit
    _credit += _LOOKS_A_SWEEP
    if _credit < (before := len(kept)) and must_go is None:
        return False
    _credit = 0
    for address in reversed([*kept]):
        is_held = sys.getrefcount(kept[address]) > _UNHELD
        if not is_held or (must_go and must_go(kept[address])):
            if is_held:
                identity.dropped_shapes.add((identity.shape(kept[address]),))
            if _ids.get(key := _keys.pop(address, None)) == address:
                del _ids[key]
            _new.pop(address, None)
            identity.merged_tuples.discard(address)
            del kept[address]
    return len(kept) < before


def _note(address: int, key: Any) -> None:
    _new.pop(address, None)
    _keys[address], _ids[key] = key, address


def _key(value: tuple[Any, ...]) -> Any:
    encoder = Encoder(_by_address)
    items = [_key(each) if issubclass(type(each), tuple) else encoder.node(each) for each in value]
    return dumps([id(type(value)), items, [*encoder.positions]])


def _by_address(item: Any) -> Ref | None:
    is_value = issubclass(type(item), (*CONSTANT_TYPES, float, complex, frozenset))
    return None if is_value and identity.is_copied[type(item)] else Ref(id(item))
