"""Turning buffers into something that a store can keep, and mapping it back."""

import contextlib
import mmap
import os
import tempfile
from collections.abc import Iterable, Sequence

import xxhash

from tessel.wire.work import LARGE_BYTES, Part

Buffer = bytes | bytearray | memoryview  #: Flat, with one byte an item.

checksum = xxhash.xxh3_64_intdigest


def checksum_all(buffers: Iterable[Buffer]) -> int:
    digest = xxhash.xxh3_64()
    for buffer in buffers:
        digest.update(buffer)
    return digest.intdigest()


def make_part(buffers: Sequence[Buffer], folder: str, *, to_file: bool = False) -> Part:
    """Snapshot the joined buffers: in memory if small, and otherwise in a new file in `folder`."""
    size = sum(map(len, buffers))
    if size < LARGE_BYTES and not to_file:
        data = b"".join(buffers)
        return Part(size, checksum(data), data)
    descriptor, path = tempfile.mkstemp(dir=folder)
    try:
        with open(descriptor, "wb") as file:
            file.writelines(buffers)
    except OSError:
        os.unlink(path)
        raise
    return Part(size, checksum_all(buffers), path=path)


def move_to_part(path: str, folder: str) -> Part:
    """Move a large file into `folder`, which is on the same file system."""
    # A new name: renaming over an existing file makes ext4 write the data out there and then.
    target = f"{folder}/{os.urandom(16).hex()}"
    os.rename(path, target)
    os.chmod(target, 0o600)
    size = os.path.getsize(target)
    return Part(size, checksum(read_private(target, 0, size)), path=target)


def remove_files(parts: Iterable[Part]) -> None:
    """Remove the files of parts that no store will take."""
    for part in parts:
        if part.path:
            with contextlib.suppress(FileNotFoundError):
                os.unlink(part.path)


def read_private(path: str, start: int, size: int) -> memoryview:
    """Return bytes of a file as writable memory whose changes never reach the file.

    Large ranges are mapped, not copied. A range that starts an extent is page-aligned.
    """
    with open(path, "rb", buffering=0) as file:
        if size >= LARGE_BYTES:
            return memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY))[
                start : start + size
            ]
        memory = mmap.mmap(-1, size or 1, mmap.MAP_PRIVATE | mmap.MAP_POPULATE)
        view = memoryview(memory)[:size]
        os.preadv(file.fileno(), [view], start)
        return view
