"""Files behind the lazy datasets that calls have been given.

Line by line, what a task reads of such a dataset stays in it. The script's own would read that
again, which gives the same only as long as the file does.
"""

import functools
import itertools
import math
import os
import posix
import sys
import weakref
from collections.abc import Callable, Iterable, Sequence
from typing import Any

import numpy as np

from tessel.system.own_time import time
from tessel.usercode.sites import Site
from tessel.values import _audit, compare, gaps, handles
from tessel.values.errors import Unfit, met

Refuse = Callable[[Unfit, int], None]
_ACQUIRE = "_acquire_with_cache_info"  # All of a manager's reads begin here.
_MOST_CHUNKS = 1024  # Of an array whose chunks are each stamped, as a call first gets it.


def note_call(site: Site, objects: Sequence[Any], refuse: Refuse) -> None:
    for manager in handles.scripts_managers(objects):
        if _ACQUIRE not in vars(manager):
            vars(manager)[_ACQUIRE] = _Guard(manager, refuse)
        guard = vars(manager)[_ACQUIRE]
        guard.find_change(was_open=handles.is_open(manager))
        guard.sites[site.number] = site
    for array in _cached_zarr_arrays(objects):
        if id(array) not in _stored and _stamp_of(folder := _folder_of(array)):
            _stored[id(array)] = _Stored(folder, _all_chunks(array), refuse)
            weakref.finalize(array, _stored.pop, id(array))
        if stored := _stored.get(id(array)):
            stored.find_change()
            stored.sites[site.number] = site


class _Guard:
    """Stands in one manager for its method."""

    def __init__(self, manager: Any, refuse: Refuse) -> None:
        self.sites: dict[int, Site] = {}
        self._manager = weakref.proxy(manager)  # A cycle would keep its file open.
        self._acquire = functools.partial(getattr(type(manager), _ACQUIRE), self._manager)
        self._path, self._refuse = manager._args[0], refuse
        self._stamp = _stamp_of(self._path)

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        was_open = handles.is_open(self._manager)
        try:
            return self._acquire(*args, **kwargs)
        finally:  # Only now is a pending version of the file in place.
            if error := self.find_change(was_open=was_open):
                raise met(error)

    def find_change(self, *, was_open: bool) -> Unfit | None:
        now = _stamp_of(self._path)
        has_lost_name = was_open and now[:1] != self._stamp[:1]
        is_same = now == self._stamp or has_lost_name
        return None if is_same else _refusal(self._path, self.sites, self._refuse)


class _Stored:
    """The folder of a Zarr array. Its stamp does not show chunks that lie further down.

    An append changes that stamp. It is harmless if each of the array's own `chunks` is as it was.
    """

    def __init__(self, folder: str, chunks: Iterable[str], refuse: Refuse) -> None:
        self.sites: dict[int, Site] = {}
        self._folder, self._refuse = folder, refuse
        self._stamp, self._since = _stamp_of(folder), time.time_ns()
        self._chunks = {path: _stamp_of(path) for path in (f"{folder}/{name}" for name in chunks)}

    def find_change(self, chunks: Iterable[str] = ()) -> Unfit | None:
        may_have_grown = self._chunks and (now := _stamp_of(self._folder)) != self._stamp
        if may_have_grown and all(_stamp_of(path) == then for path, then in self._chunks.items()):
            self._stamp = now
        stamps = filter(None, (_stamp_of(f"{self._folder}/{name}") for name in chunks))
        if _stamp_of(self._folder) == self._stamp and all(e[-1] < self._since for e in stamps):
            return None
        return _refusal(self._folder, self.sites, self._refuse)


class _ZarrRead(gaps.Watch):
    """Stands in xarray's class for the method that reads a part of a Zarr array."""

    is_tessels = True

    def __get__(self, instance: Any, owner: type) -> Any:
        read = self._read(instance, owner)
        if instance is None or not (stored := _stored.get(id(instance._array))):
            return read

        def read_and_check(key: Any) -> Any:
            try:
                return read(key)
            finally:
                if error := stored.find_change(_chunks_at(instance._array, key.tuple)):
                    raise met(error)

        return read_and_check


_stored: dict[int, _Stored] = {}  # By the array's id.


def _cached_zarr_arrays(objects: Sequence[Any]) -> list[Any]:
    cls = getattr(sys.modules.get("xarray.backends.zarr"), "ZarrArrayWrapper", None)
    if not (cls and "zarr" in sys.modules and cls in (classes := set(map(type, objects)))):
        return []
    if sys.modules["xarray.core.indexing"].MemoryCachedArray not in classes:
        return []
    if type(vars(cls)["__getitem__"]) is not _ZarrRead:
        type.__setattr__(cls, "__getitem__", _ZarrRead(cls, "__getitem__"))
    return [each._array for each in objects if type(each) is cls]


def _folder_of(array: Any) -> str:
    root = getattr(array.store, "root", None) or getattr(array.store, "path", None)
    return os.path.abspath(f"{root}/{array.path}") if root else ""


def _all_chunks(array: Any) -> Iterable[str]:
    """Return none if they are too many, or under Zarr 2, whose copies read their shape again."""
    if not hasattr(array, "metadata"):
        return ()
    try:
        axes = zip(array.shape, _chunk_shape(array), strict=True)
    except NotImplementedError:  # Its chunks differ in size.
        return ()
    counts = [-(-length // max(size, 1)) for length, size in axes]
    if math.prod(counts) > _MOST_CHUNKS:
        return ()
    return map(array.metadata.encode_chunk_key, itertools.product(*map(range, counts)))


def _chunk_shape(array: Any) -> Sequence[int]:
    """Return the shape of what one file holds."""
    return tuple(getattr(array, "shards", None) or array.chunks)


def _chunks_at(array: Any, index: tuple[Any, ...]) -> Iterable[str]:
    """Return the names of the files that a read may use."""
    axes = zip(array.shape, index, _chunk_shape(array), strict=True)
    numbers = (np.unique(np.arange(length)[part] // size).tolist() for length, part, size in axes)
    if hasattr(array, "metadata"):
        return map(array.metadata.encode_chunk_key, itertools.product(*numbers))
    return (array._chunk_key(e).removeprefix(array.path) for e in itertools.product(*numbers))


def _refusal(path: str, sites: dict[int, Site], refuse: Refuse) -> Unfit | None:
    if not sites or compare.is_under_way.get():
        return None
    site = next(iter(sites.values()))
    error = Unfit(
        f"{site.name} may have loaded a lazy dataset from {path}, which has changed since. Call"
        " load() on the dataset before the call",
        sites,
    )
    refuse(error, site.number)
    return error


def _stamp_of(path: str) -> tuple[int, ...]:
    _audit.enter()  # This is no look of the script's.
    try:
        status = posix.stat(path)
    except OSError:
        return ()
    finally:
        _audit.leave()
    return status.st_ino, status.st_size, status.st_mtime_ns
