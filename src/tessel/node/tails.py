"""Reading what running tasks write, for `tessel follow`. Tasks cannot tell that it happens."""

import glob
import os
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from stat import S_ISREG
from typing import BinaryIO

import msgspec

from tessel.protocol.nodes import Reply
from tessel.protocol.peeks import CALL_END, DIRECT, FOLLOWED, PRINTED, Tail, Written

_BACKLOG_BYTES = _REPLY_BYTES = 2**20
_COMPARED_BYTES = 4096


@dataclass
class _Stream:
    worker: str
    path: bytes
    file: BinaryIO
    last: bytes = b""  # Of those that have been read.

    def rewind_if_rewritten(self) -> None:
        start = self.file.tell() - len(self.last)
        if self.path and os.pread(self.file.fileno(), len(self.last), start) != self.last:
            self.file.seek(max(0, _length(self.file) - _BACKLOG_BYTES))
            self.last = b""


class Tails:
    """One connection's. Files stay open, so their last lines outlast their task."""

    def __init__(self, work: Path) -> None:
        self._work = work
        self._streams: dict[tuple[int, int], _Stream] = {}  # By device and inode.
        self._marks: set[Path] = set()

    def answer(self, tail: Tail) -> Reply:
        present = set()
        for worker, path, place in self._places(tail):
            with suppress(OSError):  # Its task has just ended.
                status = os.lstat(place) if path else os.stat(place)
                if S_ISREG(status.st_mode):
                    if (key := (status.st_dev, status.st_ino)) not in self._streams:
                        self._streams[key] = _Stream(worker, path, open_stream(place, path))
                    present.add(key)
        found, room = [], _REPLY_BYTES
        for key, stream in list(self._streams.items()):
            stream.rewind_if_rewritten()
            left = max(0, _length(stream.file) - stream.file.tell())
            data = stream.file.read(min(left, room))
            room -= len(data)
            stream.last = (stream.last + data)[-_COMPARED_BYTES:]
            if not (is_open := key in present or len(data) < left):
                self._streams.pop(key).file.close()
            data = data if stream.path else data.replace(CALL_END, b"")
            found.append(Written(stream.worker, stream.path, data, is_open))
        return Reply(tail.request, msgspec.msgpack.encode(found))

    def close(self) -> None:
        while self._streams:
            self._streams.popitem()[1].file.close()
        while self._marks:
            self._marks.pop().unlink(missing_ok=True)

    def _places(self, tail: Tail) -> Iterator[tuple[str, bytes, bytes]]:
        """Yield a worker's name, a path as the script has it, and where that is."""
        workers = glob.glob(f"{glob.escape(tail.job)}-*/[0-9]*", root_dir=self._work)
        for worker in sorted(workers) if tail.job.isalnum() else ():
            name, folder = os.path.basename(worker), self._work / worker
            if not tail.pattern:
                yield from ((name, b"", bytes(folder / link)) for link in (PRINTED, DIRECT))
                continue
            root = os.path.realpath(bytes(folder / "files"))
            for path in sorted(glob.glob(tail.pattern.lstrip(b"/"), root_dir=root)):
                if os.path.realpath(place := root + b"/" + path).startswith(root + b"/"):
                    with suppress(OSError):
                        (folder / FOLLOWED).touch()
                        self._marks.add(folder / FOLLOWED)
                    yield name, b"/" + path, place


def open_stream(place: bytes, path: bytes) -> BinaryIO:
    file = open(place, "rb", buffering=0)  # noqa: SIM115
    start = file.seek(max(0, _length(file) - _BACKLOG_BYTES))
    if not path and (end := file.read().rfind(CALL_END)) >= 0:
        start += end + len(CALL_END)  # Those calls have ended, and the script shows their text.
    file.seek(start)
    return file


def _length(file: BinaryIO) -> int:
    return os.fstat(file.fileno()).st_size
