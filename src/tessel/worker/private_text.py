"""Taking a task's private paths out of what it made: its files, and its arrays of text."""

import os
import zlib
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from stat import S_IMODE, S_ISLNK
from typing import Any

import numpy as np

from tessel.values.marks import Apply
from tessel.values.tree import Buffer, Packed

Restore = Callable[[bytes], bytes]

_HEADER_BYTES = 256 * 1024
_GZIP = b"\x1f\x8b"
_NETCDF = (b"CDF\1", b"CDF\2", b"CDF\5", b"\x89HDF")


def pack_output(path: str, marker: bytes, root: str, restore: Restore, appended: bool) -> Packed:
    """Pack an output, with the script's paths in place of private ones.

    `marker` is in each of the worker's private paths, and the present call's start with `root`.
    """
    packed = Packed(path, appended=appended)
    changed = [k for k in range(len(packed.items)) if _mentions(packed[k], marker)]
    for position in changed:
        name, mode, _ = packed.items[position]
        place = Path(path + name)
        if bytes(packed[position][:4]) in _NETCDF:
            # An earlier call's path may linger in the free space of a file that was mended.
            is_ours = _mentions(packed[position], os.fsencode(os.path.basename(root)) + b"/")
            if not is_ours or _mend_history(place, restore):
                continue
        content = bytes(packed[position])
        if b"\0" in content or content.startswith(_GZIP):
            raise ValueError(
                f"the task wrote one of its path arguments into {place}, a binary file, but a "
                "task's paths are private; write only the path's name, or pass the path again as "
                "a parameter with no mode (for the history that CDO and NCO write, install netCDF4)"
            )
        place.unlink()
        if S_ISLNK(mode):
            place.symlink_to(os.fsdecode(restore(content)) or ".")
        else:
            place.write_bytes(restore(content))
            place.chmod(S_IMODE(mode))
    return Packed(path, appended=appended) if changed else packed


def _mentions(content: Buffer, marker: bytes) -> bool:
    """Whether a file holds a private path. Of a large binary file, only the ends are read."""
    if content[:2] == _GZIP:
        with suppress(zlib.error):
            return marker in zlib.decompressobj(31).decompress(
                content[:_HEADER_BYTES], _HEADER_BYTES
            )
    head = content if isinstance(content, bytes) else bytes(content[:_HEADER_BYTES])
    if head.startswith(b"\x93NUMPY") and b"<U" in head[:1024] and _wide(marker) in head:
        return True
    if isinstance(content, bytes):
        return marker in content
    if b"\0" in head:
        return marker in head or marker in bytes(content[-_HEADER_BYTES:])
    return bool(content.obj.find(marker) >= 0)  # type: ignore[attr-defined]


def _mend_history(file: Path, restore: Restore) -> bool:
    """Mend the command lines that CDO and NCO record. Return whether they were all there was.

    That may leave other bytes than line by line, but such lines have the time of day in them.
    """
    with suppress(ImportError, OSError):
        import netCDF4

        with netCDF4.Dataset(file, "r+") as dataset:
            found = [
                (owner, name, os.fsdecode(mended))
                for owner in _attribute_owners(dataset)
                for name in owner.ncattrs()
                if (mended := restore(text := os.fsencode(str(owner.getncattr(name))))) != text
            ]
            if found and all(name.lower().startswith("history") for _, name, _ in found):
                for owner, name, line in found:
                    owner.setncattr(name, line)
                return True
    return False


def _attribute_owners(group: Any) -> Iterator[Any]:
    yield from (group, *group.variables.values())
    for inner in group.groups.values():
        yield from _attribute_owners(inner)


def holds_path(array: np.ndarray, marker: bytes) -> bool:
    kind = array.dtype.kind
    return kind in "SU" and (_wide(marker) if kind == "U" else marker) in array.tobytes()


def _wide(marker: bytes) -> bytes:
    """Return text as NumPy keeps it."""
    return marker.decode().encode("utf-32-le")


def mend_arrays(arrays: list[np.ndarray], restore: Restore) -> dict[int, Apply]:
    """Mend arrays of text in place. Return, by id, stand-ins for those that must get narrower."""
    stand_ins = {}
    for array in arrays:
        is_text = array.dtype.kind == "U"
        old = array.ravel().tolist()
        new = [restore(os.fsencode(item)) for item in old]
        items: Any = tuple(map(os.fsdecode, new) if is_text else new)
        if np.array(old).dtype == array.dtype or not array.flags.writeable:
            stand_ins[id(array)] = Apply(np.reshape, items, array.shape)
        else:
            array[...] = np.reshape(items, array.shape)
    return stand_ins
