"""A file that the script opens for writing at a pending path. Each flush is a lifted append.

Once it needs to be more than that, it waits for the path and becomes the file on disk.
"""

import io
import os
import sys
from types import FrameType
from typing import TYPE_CHECKING, Any

from tessel.usercode.gating import sources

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
            flags = os.O_WRONLY | (os.O_APPEND if "a" in self.mode else 0)
            file = io.FileIO(os.open(self.real, flags), "w")
            file.seek(0, os.SEEK_END)
            self._file = file
            self._lifter.drafts.discard(self)
        return self._file

    def write(self, data: Any, /) -> int:
        """A signal's handler may raise at any point. The buffer then offers the bytes again."""
        content = bytes(data)
        if (written := self._interrupted) and content.startswith(written):
            size = len(written)
            self._interrupted = b""
            return size
        self._interrupted, before, size = b"", self._progress(), len(content)
        try:
            self._appends += 1
            # It stays relative, so that a job's folder can move.
            path = self.real if os.path.isabs(self.name) else os.path.relpath(self.real)
            is_on_disk = self._file or self._appends > _MAX_APPENDS
            if is_on_disk or not self._lifter.append(path, content):
                before = None
                file, before = self.on_disk(), self._progress()
                size = file.write(content)
        except BaseException as error:
            if before in (None, self._progress()) or self._lifter.is_from_task(error):
                size = 0
            elif size <= _BUFFER_BYTES:  # Anything larger has bypassed the buffer.
                self._interrupted = content
            raise
        finally:  # With no call, and so with no signal.
            self._position = None if self._position is None else self._position + size
        return size

    def _progress(self) -> int | None:
        return self._file.tell() if self._file else self._lifter.last_write(self.real)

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
