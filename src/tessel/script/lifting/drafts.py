"""A file that the script opens for writing at a pending path. Each flush is a lifted append.

Once it needs to be more than that, it waits for the path and becomes the file on disk.
"""

import io
import os
import sys
from types import FrameType
from typing import TYPE_CHECKING, Any

from tessel.script.gating import sources

if TYPE_CHECKING:
    from tessel.script.lifting.paths import PathLifter

_BUFFER_BYTES = 2**20
_MAX_APPENDS = 8  # Each stores the whole file again.


class Draft(io.RawIOBase):
    def __init__(self, lifter: "PathLifter", name: Any, real: str, mode: str) -> None:
        self.name, self.mode, self.real = name, mode, real
        self._lifter, self._appends = lifter, 0
        self._position = None if "a" in mode else 0
        self._file: io.FileIO | None = None
        self._interrupted = b""

    def wrapped(self, mode: str, **options: Any) -> Any:
        """Return what `open` would."""
        binary = io.BufferedWriter(self, _BUFFER_BYTES)
        if "b" in mode:
            return binary
        text = io.TextIOWrapper(binary, **options)
        text.mode = mode  # type: ignore[misc]
        return text

    def on_disk(self) -> io.FileIO:
        if self._file is None:
            self._lifter.drafts.discard(self)
            flags = os.O_WRONLY | (os.O_APPEND if "a" in self.mode else 0)
            self._file = io.FileIO(os.open(self.real, flags), "w")
            self._file.seek(0, os.SEEK_END)
        return self._file

    def write(self, data: Any, /) -> int:
        content = bytes(data)
        appended, self._interrupted = self._interrupted, b""
        if appended and content.startswith(appended):
            return self._advance(len(appended))
        self._appends += 1
        # It stays relative, so that a job's folder can move.
        path = self.real if os.path.isabs(self.name) else os.path.relpath(self.real)
        is_on_disk = self._file or self._appends > _MAX_APPENDS
        if is_on_disk or not self._lifter.append(self, path, content):
            return self.on_disk().write(content)
        return self._advance(len(content))

    def note_interrupted(self, content: bytes) -> None:
        """`write` raises, though this will be appended. So the buffer will offer it again."""
        if len(content) <= _BUFFER_BYTES:  # Anything larger has bypassed the buffer.
            self._interrupted = content

    def _advance(self, size: int) -> int:
        if self._position is not None:
            self._position += size
        return size

    def tell(self) -> int:
        """Opening asks, and must not wait to learn the size of a file that is appended to."""
        if self._file or (self._position is None and sys._getframe(1).f_code is not _WRAPPING):
            return self.on_disk().tell()
        return self._position or 0

    def seek(self, offset: int, whence: int = 0, /) -> int:
        return self.on_disk().seek(offset, whence)

    def truncate(self, size: int | None = None, /) -> int:
        return self.on_disk().truncate(size)

    def fileno(self) -> int:
        return self.on_disk().fileno()

    def writable(self) -> bool:
        return True

    seekable = writable

    def close(self) -> None:
        self._lifter.drafts.discard(self)
        if self._file:
            self._file.close()
        super().close()


_WRAPPING = Draft.wrapped.__code__


def users_frame() -> FrameType | None:
    frame: FrameType | None = sys._getframe(1)
    while frame and not sources.is_users(frame.f_code.co_filename):
        frame = frame.f_back
    return frame
