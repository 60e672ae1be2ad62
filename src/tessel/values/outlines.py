"""Telling whether one object was changed in place, apart from the objects inside it.

An *outline* is a hash of an object's own contents, in which each inner object counts only by its
identity. So it means nothing to another process. See `tessel.script.copies` for what it is for.
"""

import time
from collections.abc import Callable, Iterable, Sequence
from types import FunctionType, ModuleType
from typing import Any

import numpy as np

from tessel.values import arrays, codec, hooks, reducers
from tessel.values._marshal import dumps
from tessel.values._walker import is_flat
from tessel.values.encoder import CONSTANT_TYPES
from tessel.values.errors import CannotTravel
from tessel.values.marks import Ref
from tessel.values.members import SEALING_LIBRARIES, library_of
from tessel.values.modules import by_class, is_user_class
from tessel.values.nodes import ATOMS

_BURST_SECONDS = 0.1
_SMALL_BYTES, _SMALL_ITEMS = 32 * 1024, 256


def outline(value: Any) -> int:
    cls = type(value)
    parts: Any
    if (cls is dict or cls is list) and is_flat(value):
        parts = value
    elif cls is dict:
        parts = _items([*value, *value.values()])
    elif cls is list:
        parts = _items(value)
    elif issubclass(cls, np.ndarray) and not (plain := _as_plain(value)).dtype.hasobject:
        found = array_outline(plain.shape, plain.dtype, arrays.content_hash(plain))
        return found if plain is value else hash((found, outline(reducers.attributes(value))))
    elif _is_open(cls):
        return hash((cls, outline(reducers.attributes(value)), outline(reducers.items(value))))
    else:
        return _whole_outline(value)
    return hash(dumps(parts))


def array_outline(shape: tuple[int, ...], dtype: np.dtype, content_hash: int) -> int:
    return hash((shape, dtype, content_hash))


def is_small(value: Any) -> bool:
    """Say whether an outline is sure to take only a few microseconds."""
    cls = type(value)
    if issubclass(cls, np.ndarray):
        return bool(_as_plain(value).nbytes <= _SMALL_BYTES)
    if issubclass(cls, dict | list | set):
        return len(value) <= _SMALL_ITEMS
    return _is_open(cls)


def _as_plain(array: Any) -> Any:
    return array if type(array) is np.ndarray else np.ndarray.view(array, np.ndarray)


def _items(items: Sequence[Any]) -> Iterable[Any]:
    return items if is_flat(items) else list(map(_item, items))


def _item(item: Any) -> Any:
    cls = type(item)
    if cls in ATOMS:
        return item
    if cls is tuple:
        return [_items(item)]
    return _stand_in_maker(cls)(item)


@by_class
def _stand_in_maker(cls: type) -> Callable[[Any], Any]:
    if issubclass(cls, np.generic) and not issubclass(cls, np.void):
        return lambda item: (id(cls), item.tobytes())
    if issubclass(cls, CONSTANT_TYPES):
        return lambda item: (repr(item),)
    return lambda item: (id(item),)


@by_class
def _is_open(cls: type) -> bool:
    """Say whether an instance is its attributes and items, and the encoder numbers those."""
    if library_of(cls) in SEALING_LIBRARIES or issubclass(cls, np.ndarray):
        return False
    is_users = is_user_class(cls) and not issubclass(cls, BaseException)
    return not reducers.hides_its_state(cls) and (is_users or reducers.is_transparent(cls))


def _whole_outline(value: Any) -> int:
    def refer(item: Any) -> Ref | None:
        # Encoding a definition would enter it in the catalog, and so show in later calls.
        is_definition = issubclass(type(item), type | FunctionType | ModuleType)
        stops = item is not value and (is_definition or hooks.is_pending(item))
        return Ref(id(item)) if stops else None

    try:
        return codec.fingerprint(value, refer)
    except CannotTravel:
        return 0


class Allowance:
    """Limits work that may be put off to a share of the time, after a first burst."""

    def __init__(self, share: float) -> None:
        self.share = share
        self._ready_at = 0.0

    def is_left(self) -> bool:
        return time.perf_counter() >= self._ready_at

    def top_up(self, seconds: float) -> None:
        self._ready_at = min(self._ready_at, time.perf_counter() - seconds / self.share)

    def spend(self, began: float) -> None:
        """Count the time since `began`, which is by `time.perf_counter`."""
        earliest = max(self._ready_at, began - _BURST_SECONDS / self.share)
        self._ready_at = earliest + (time.perf_counter() - began) / self.share
