"""Telling whether one object was changed in place, apart from the objects inside it.

An *outline* is a hash of an object's own contents, in which each inner object counts only by its
identity. Reading an object can fill caches in it, so where that may be so, an outline keeps enough
to tell them from changes. It means nothing to another process. See `script.sharing.copies` for what
it is for.

A *digest* is a quicker hash of the same, which knows nothing of caches and only of the usual
classes. A sample whose digest is the same needs no new outline.
"""

import array
import collections
import enum
import marshal
import time
from collections.abc import Callable
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from tessel.values import _digest, codec, hooks, pages, reducers
from tessel.values._digest import Sample, digest
from tessel.values._marshal import dumps
from tessel.values.by_class import ByClass
from tessel.values.compare import difference, is_cache
from tessel.values.encoder import CONSTANT_TYPES
from tessel.values.errors import CannotTravel
from tessel.values.marks import Ref
from tessel.values.members import SEALING_LIBRARIES, library_of
from tessel.values.modules import by_class, is_user_class
from tessel.values.nodes import ATOMS

_BURST_SECONDS = 0.1
_SMALL_BYTES, _SMALL_ITEMS = 32 * 1024, 256
_OPAQUE, _FIELDS, _ARRAY = range(3)  # As in `_digest.c`.


class _Fields(NamedTuple):
    cls: type
    contents: object  #: The outline of all but the attributes.
    attributes: bytes


class _Sketch(NamedTuple):
    """A library's object, encoded without its arrays."""

    tree: bytes
    keys: list[int]  #: Of what the tree leaves out: ids, and the outlines of arrays.
    definitions: list[Any]


def outline(value: Any) -> object:
    cls = type(value)
    if cls is dict or cls is list:
        return digest(value)
    if issubclass(cls, np.ndarray) and not (plain := _as_plain(value)).dtype.hasobject:
        found = array_outline(plain.shape, plain.dtype, pages.content_hash(plain))
        return found if plain is value else _fields(value, found)
    return _fields(value, digest(reducers.items(value))) if _is_open(cls) else _sketch(value, {})


def take_digest(sample: Sample) -> None:
    """Call this just before taking an outline that the digest is to vouch for."""
    value = sample.instance
    if type(value) is not np.ndarray:
        sample.digest = digest(value)
    elif value.dtype.hasobject:
        sample.digest = 0
    else:
        sample.guard = guard = pages.guard_of(value)
        sample.digest = digest(value, guard is not None)


def is_same(old: object, new: object, value: Any) -> bool:
    """Say whether two outlines of a value differ by caches at most. `new` is its present one."""
    if old == new:
        return True
    if type(old) is _Fields and type(new) is _Fields and old[:2] == new[:2]:
        before, after = (dict(zip(*marshal.loads(o.attributes), strict=True)) for o in (old, new))
        return all(
            dumps([name in before, before.get(name)]) == dumps([name in after, after.get(name)])
            or is_cache(old.cls, name, before.get(name))
            for name in before | after
        )
    return type(old) is _Sketch and _is_like(old, value)


def _fields(value: Any, contents: object) -> _Fields:
    names = reducers.attributes(value)
    parts = list(map(str, names)), list(map(_item, names.values()))
    return _Fields(type(value), contents, dumps(parts))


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


def _item(item: Any) -> Any:
    return item if type(item) in ATOMS else (digest([item]),)


def _stand_in(cls: type) -> Callable[[Any], Any] | bool | None:
    """Say what an item counts by: an atom made from it, True for its bytes, None for its id."""
    if issubclass(cls, np.generic) and not issubclass(cls, np.void):
        return True if issubclass(cls, np.number) else cls.tobytes
    is_constant = issubclass(cls, CONSTANT_TYPES) and not issubclass(cls, enum.Enum)
    return repr if is_constant or cls is complex else None


def _kind(cls: type) -> int:
    if cls is np.ndarray:
        return _ARRAY
    # The collector is not shown the order of the first, nor the items of the others.
    is_hidden = issubclass(cls, collections.OrderedDict | bytearray | array.array)
    return _FIELDS if _is_open(cls) and not is_hidden else _OPAQUE


@by_class
def _is_open(cls: type) -> bool:
    """Say whether an instance is its attributes and items, and the encoder numbers those."""
    if library_of(cls) in SEALING_LIBRARIES or issubclass(cls, np.ndarray):
        return False
    is_users = is_user_class(cls) and not issubclass(cls, BaseException)
    return not reducers.hides_its_state(cls) and (is_users or reducers.is_transparent(cls))


def _sketch(value: Any, left_out: dict[int, Any]) -> _Sketch:
    definitions = []

    def refer(item: Any) -> Ref | None:
        if item is value:
            return None
        # Encoding a definition would enter it in the catalog, and so show in later calls.
        if issubclass(type(item), type | FunctionType | ModuleType):
            definitions.append(item)
        elif not (hooks.is_pending(item) or codec.is_bare([item])):
            return None
        key = hash(outline(item)) if type(item) is np.ndarray else id(item)
        left_out[key] = item
        return Ref(key)

    try:
        encoding = codec.Encoding([value], refer, views=False)
    except CannotTravel:
        return _Sketch(b"", [], [])
    keys = [*encoding.encoder.positions, *map(codec.checksum, encoding.buffers)]
    return _Sketch(b"".join(encoding.pieces()[:1]), keys, definitions)


def _is_like(old: _Sketch, value: Any) -> bool:
    """Build the object as it was, from those of its arrays that it still has, and compare."""
    left_out = {id(definition): definition for definition in old.definitions}
    _sketch(value, left_out)

    class Rebuilder(codec.GroupDecoder):
        def member(self, position: int, index: int) -> Any:
            return left_out[old.keys[position]]

    try:
        is_whole = all(key in left_out for key in old.keys)
        return is_whole and difference(Rebuilder(old.tree).group[0], value) is None
    except Exception:  # Such as a file that has gone, behind a lazy array.
        return False


_digest.configure(ByClass(_kind), ByClass(_stand_in))


class Allowance:
    """Limits work that may be put off to a share of the time, after a first burst."""

    def __init__(self, share: float) -> None:
        self.share = share
        self._ready_at = 0.0

    def is_left(self) -> bool:
        return time.perf_counter() >= self._ready_at

    def spend(self, began: float) -> None:
        """Count the time since `began`, which is by `time.perf_counter`."""
        earliest = max(self._ready_at, began - _BURST_SECONDS / self.share)
        self._ready_at = earliest + (time.perf_counter() - began) / self.share
