"""Changing one of the user's files, which another program may change in the same instant."""

import errno
import os
import shutil
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from os import lstat, stat_result  # By name, because the one in `os` gets wrapped.

from tessel.intercept.observer import paused
from tessel.intercept.preload import loaded
from tessel.paths.merge import begins, changed_meanwhile
from tessel.paths.probes import exists
from tessel.store.parts import checksum
from tessel.trees import tree

_BLOCK_BYTES = 2**16
_library = loaded()


def state_of(status: stat_result) -> tuple[int, int]:
    return status.st_size, status.st_mtime_ns


@contextmanager
def pinned(path: str) -> Iterator[int]:
    """Yield a descriptor of what is at a path, or -1."""
    with ExitStack() as stack:
        file = -1
        with paused(), suppress(FileNotFoundError):
            stack.callback(os.close, file := os.open(path, os.O_PATH | os.O_NOFOLLOW))
        yield file


def replace(source: str | None, target: str, pin: int) -> None:
    """Move a file or link over the one that is `pinned`, or with no source, remove that."""
    spare = f"{os.path.dirname(target)}/.tessel-{os.urandom(8).hex()}.old"
    number = _library.tessel_displace(
        source and os.fsencode(source), os.fsencode(target), pin, os.fsencode(spare)
    )
    if number and exists(spare):
        raise changed_meanwhile(target, f"an earlier content of it was moved to {spare}")
    if number == errno.EEXIST:
        raise changed_meanwhile(target)
    draft = f"{os.path.dirname(target)}/.tessel-copy"
    if number == errno.EXDEV and source and source != draft:
        try:
            tree.remove(draft)
            shutil.copy2(source, draft, follow_symlinks=False)
            replace(draft, target, pin)
        finally:
            tree.remove(draft)
        os.unlink(source)
    elif number:
        raise OSError(number, os.strerror(number), target)


def overwrite(source: str, target: str, then: stat_result) -> None:
    """Write only the blocks that differ, and only append, so that others' new bytes stay."""
    kept = min(size := lstat(source).st_size, then.st_size)
    blocks = [(min(_BLOCK_BYTES, kept - at), at) for at in range(0, kept, _BLOCK_BYTES)]
    with open(source, "rb") as ours, open(target, "r+b") as file:
        found = [checksum(os.pread(file.fileno(), *block)) for block in blocks]
        if state_of(lstat(target)) != state_of(then):
            raise changed_meanwhile(target)
        for (length, at), old in zip(blocks, found, strict=True):
            if checksum(data := ours.read(length)) != old:
                if checksum(os.pread(file.fileno(), length, at)) != old:
                    raise changed_meanwhile(target)
                file.seek(at)
                file.write(data)
                file.flush()
        if size < then.st_size:
            if lstat(target).st_size != then.st_size:
                raise changed_meanwhile(target)
            file.truncate(size)
        elif size > kept:
            with open(target, "ab") as end:
                shutil.copyfileobj(ours, end)
    if not begins(source, target):
        raise changed_meanwhile(target)
