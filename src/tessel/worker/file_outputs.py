"""Making the files that a task wrote fit to be stored."""

import builtins
import gc
import io
import os
import zlib
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from stat import S_IMODE, S_ISLNK
from typing import Any

from tessel.values.tree import Buffer, Packed

_HEADER_BYTES = 256 * 1024
_GZIP = b"\x1f\x8b"


class OpenFiles:
    """Finishes output files that a task left open, as the interpreter's exit would."""

    def __init__(self) -> None:
        self._known = 0
        self.unfinished = False  #: Whether an output may still be open, and so may change.

    def finish(self, is_output: Callable[[str], bool]) -> None:
        descriptors = os.listdir("/proc/self/fd")
        opened = descriptors if len(descriptors) > self._known else ()
        self.unfinished = any(map(is_output, map(_path_of, opened)))
        if self.unfinished:
            gc.collect()
            for item in gc.get_objects():
                if issubclass(type(item), io.TextIOWrapper | io.BufferedWriter | io.BufferedRandom):
                    with suppress(OSError, ValueError):
                        item.flush()
            descriptors = os.listdir("/proc/self/fd")
        self._known = len(descriptors)


class Appends:
    """Notices a task that appends to a WriteFile, and so expects the old content to be there.

    The functions are wrapped only while such a task runs. An audit hook would slow every task.
    """

    def __init__(self) -> None:
        self.found: set[str] = set()
        self._blank: set[str] = set()
        self._plain = open, os.remove, os.unlink
        self._wrapped = self._open, self._remove, self._remove

    def start(self, blank: set[str]) -> None:
        self._blank, self.found = blank, set()
        if blank:
            self._install(*self._wrapped)

    def stop(self) -> None:
        if os.remove is self._wrapped[1]:
            self._install(*self._plain)

    def _install(self, opener: Any, remove: Any, unlink: Any) -> None:
        builtins.open = io.open = opener
        os.remove, os.unlink = remove, unlink

    def _open(self, file: Any, mode: str = "r", *args: Any, **kwargs: Any) -> Any:
        if "a" in mode and not isinstance(file, int) and not os.path.lexists(file):
            self.found |= self._blank & {os.path.realpath(os.fsdecode(file))}
        return self._plain[0](file, mode, *args, **kwargs)

    def _remove(self, path: Any, **kwargs: Any) -> None:
        self._blank.discard(os.path.realpath(os.fsdecode(path)))
        self._plain[1](path, **kwargs)


def _path_of(descriptor: str) -> str:
    try:
        return os.readlink(f"/proc/self/fd/{descriptor}")
    except OSError:
        return ""


def pack_output(
    path: str, marker: bytes, restore: Callable[[bytes], bytes], appended: bool
) -> Packed:
    """Pack an output, with the script's paths in place of private ones in links and text files."""
    packed = Packed(path, appended=appended)
    changed = [item for k, item in enumerate(packed.items) if _mentions(packed[k], marker)]
    for name, mode, _ in changed:
        place = Path(path + name)
        content = os.readlink(os.fsencode(place)) if S_ISLNK(mode) else place.read_bytes()
        if b"\0" in content or content.startswith(_GZIP):
            raise ValueError(
                f"the task wrote one of its path arguments into {place}, a binary file, but a "
                "task's paths are private; write only the path's name, or pass the path again as "
                "a parameter with no mode"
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
    if isinstance(content, bytes):
        return marker in content
    head = bytes(content[:_HEADER_BYTES])
    if b"\0" in head:
        return marker in head or marker in bytes(content[-_HEADER_BYTES:])
    return bool(content.obj.find(marker) >= 0)  # type: ignore[attr-defined]
