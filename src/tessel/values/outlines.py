"""Telling whether one object was changed in place, apart from the objects inside it.

An *outline* is a hash of an object's own contents, in which each inner object counts only by its
identity. Reading an object can fill caches in it, so where that may be so, an outline keeps enough
to tell them from changes. It means nothing to another process. See `objects.sharing.copies` for
what it is for.

A *digest* is a quicker hash of the same, which knows nothing of caches and only of the usual
classes. A sample whose digest is the same needs no new outline.
"""

import marshal
import time
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from tessel.values import codec, hooks, pages, reducers
from tessel.values._digest import Sample
from tessel.values._marshal import dumps
from tessel.values.compare import difference, is_cache
from tessel.values.digests import digest, is_open
from tessel.values.errors import CannotTravel
from tessel.values.marks import Ref
from tessel.values.nodes import ATOMS
from tessel.values.tables import TableEncoder

_BURST_SECONDS = 0.1
_SMALL_BYTES, _SMALL_ITEMS = 32 * 1024, 256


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
    return _fields(value, digest(reducers.items(value))) if is_open(cls) else _sketch(value, {})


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
    return is_open(cls)


def _as_plain(array: Any) -> Any:
    return array if type(array) is np.ndarray else np.ndarray.view(array, np.ndarray)


def _item(item: Any) -> Any:
    return item if type(item) in ATOMS else (digest([item]),)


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

    encoder = TableEncoder(refer)
    encoder.seals, encoder.ignores_caches = 1, True
    try:
        encoding = codec.Encoding([value], views=False, encoder=encoder)
    except CannotTravel:
        return _Sketch(b"", [], [])
    keys = [*encoding.encoder.positions, *map(codec.checksum, encoding.buffers)]
    return _Sketch(encoder.splice(b"".join(encoding.pieces()[:1])), keys, definitions)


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
