"""The files behind lazily opened xarray objects.

A handle travels as its path, and whoever uses it opens that. But an open handle outlives its file's
name: the script may have removed the file, and a task's files go when it ends. Then the handle
brings the file's content with it.
"""

import functools
import gc
import io
import operator
import os
import sys
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from tessel.values import hooks, singletons, wrapped
from tessel.values._guard import open_files
from tessel.values.errors import CannotTravel

Opener = Callable[..., Any]

_MAX_CARRIED_BYTES = 64 * 2**20
_OPEN_FROM_MEMORY = ("netCDF4", "h5netcdf", "xarray.backends.scipy_")
_CLASSIC_PADDING = 8192  # The netCDF library reads a classic header in blocks, past a short file.

#: Where a worker keeps those of its last call's paths that it has not removed, and their names.
shelved: dict[str, str] = {}


def reduce_manager(manager: Any) -> tuple[Any, ...]:
    """Leave out its id and any sharing, which would tie it to a file that is open already."""
    opener, args, mode, kwargs, lock, *_ = manager.__getstate__()
    if type(opener) is functools.partial and opener.func is _open_when_there:
        opener = opener.args[0]
    is_read = mode == "r" and is_open(manager) and args and type(args[0]) is str
    can_carry = is_read and str(getattr(opener, "__module__", "")).startswith(_OPEN_FROM_MEMORY)
    if can_carry and (content := _content_if_removed(args[0])) is not None:
        opener = functools.partial(_open_content, opener, content)
    return _make_manager, (type(manager), opener, args, mode, dict(kwargs), lock)


def is_open(manager: Any) -> bool:
    return manager._key in manager._cache


def scripts_managers(objects: Sequence[Any]) -> list[Any]:
    """Return those of files that the script itself has opened by name."""
    cls = getattr(sys.modules.get("xarray.backends.file_manager"), "CachingFileManager", None)
    found = (each for each in objects if type(each) is cls and each._args) if cls else ()
    return [
        e for e in found if type(e._args[0]) is str and type(e._opener) is not functools.partial
    ]


def reduce_locks(combined: Any) -> tuple[Any, ...]:
    """It keeps them in the order of their addresses."""
    locks = sorted(combined.locks, key=lambda lock: singletons.find(lock) or ("", ""))
    return type(combined), (tuple(locks),)


RULES: dict[str, Callable[[Any], Any]] = {
    # pandas keeps text in these. Their pickles are whole, which would be tested at each call.
    **{
        f"pyarrow.lib.{name}": operator.methodcaller("__reduce_ex__", 4)
        for name in ("Buffer", "DataType", "StringArray", "LargeStringArray")
    },
    **wrapped.RULES,
    "xarray.backends.file_manager.CachingFileManager": reduce_manager,
    "xarray.backends.locks.CombinedLock": reduce_locks,
}


def _content_if_removed(path: str) -> bytes | None:
    """Return what this process has open under a name, if the name no longer leads to it."""
    if len(contents := _removed_contents(path)) > 1:
        gc.collect()
        contents = _removed_contents(path)
    if len(contents) > 1 or (None in contents and not hooks.in_worker):
        raise CannotTravel(
            f"it reads lazily from {path}, which has been removed or replaced; call `.load()` on it"
        )
    return next(iter(contents), None)


def _removed_contents(path: str) -> set[bytes | None]:
    """None stands for a file that is too large."""
    removed = []
    places = {
        place + path[len(name) :]
        for place, name in shelved.items()
        if f"{path}/".startswith(f"{name}/")
    }
    for target, descriptor in open_files(0):
        if target == path:
            return set()
        if target in places or target.endswith(f"{path} (deleted)"):
            removed.append(Path(f"/proc/self/fd/{descriptor}"))
    return {
        link.read_bytes() if link.stat().st_size <= _MAX_CARRIED_BYTES else None for link in removed
    }


def _make_manager(cls: type, opener: Opener, args: Any, mode: Any, kwargs: Any, lock: Any) -> Any:
    if not (hooks.in_worker or type(opener) is functools.partial):
        opener = functools.partial(_open_when_there, opener)
    return cls(opener, *args, mode=mode, kwargs=kwargs, lock=lock)


def _open_when_there(opener: Opener, /, *args: Any, **kwargs: Any) -> Any:
    """Tessel puts a task's file in place when Python looks for it, but cannot see C do so."""
    if args and isinstance(args[0], str):
        os.path.exists(args[0])
    return opener(*args, **kwargs)


def _open_content(opener: Opener, content: bytes, path: str, /, *args: Any, **kwargs: Any) -> Any:
    if not opener.__module__.startswith("netCDF4"):
        return opener(io.BytesIO(content), *args, **kwargs)
    padding = bytes(_CLASSIC_PADDING * content.startswith(b"CDF"))
    return opener(path, *args, **kwargs | {"memory": content + padding})
