"""Between extents and the user's own files. All of it may be slow, and is meant for threads."""

import os
from functools import partial
from itertools import chain
from stat import S_ISREG

import xxhash

from tessel.protocol.files import Loan, Staged
from tessel.protocol.nodes import Extent
from tessel.protocol.work import LARGE_BYTES
from tessel.store import bare, recipes
from tessel.store.parts import checksum_all
from tessel.system.durable import sync_path
from tessel.trees import tree


def unpack(extents: list[tuple[Extent, str, int]], path: str, *, is_spare: bool) -> Staged | None:
    """Put a stored version's files at `path`, durably. Return None if its bytes are damaged.

    `extents` has its own and any bases, each with its file and its offset in that. If those files
    are spare, their bytes have been checked, and one may become the version's.
    """
    found = [bare.read_path_file(file, start, extent.size) for extent, file, start in extents]
    for (extent, _, _), data in () if is_spare else zip(extents, found, strict=True):
        if (
            checksum_all(data.pieces if isinstance(data, tree.Joined) else [data])
            != extent.checksum
        ):
            return None
    (extent, file, _), *bases = extents
    content = tree.Tree(recipes.assemble(found))
    staged = Staged(0, os.fsencode(path), content.tail(), extent.checksum)
    if content.stamps or bases:
        staged.checksum = checksum_all(content.unstamped())
    if is_spare and not bases and extent.size >= LARGE_BYTES and content.is_dense_file():
        os.truncate(file, content.items[0][2])
        os.chmod(file, content.items[0][1])
        os.rename(file, path)
    else:
        content.extract(path)
    for name, mode, _ in content.items:
        if S_ISREG(mode) and os.access(path + name, os.R_OK):
            sync_path(path + name)
    return staged


def copy_lent(loan: Loan, extent: Extent, target: str | None) -> bool:
    """Return whether this machine has a lent extent's file, which is copied to `target`."""
    try:
        status = os.stat(loan.path)
    except OSError:
        return False
    if not S_ISREG(status.st_mode) or status.st_size + len(loan.tail) != extent.size:
        return False
    digest = xxhash.xxh3_64()
    with open(loan.path, "rb") as file, open(target or os.devnull, "wb", opener=_private) as copy:
        for chunk in chain(iter(partial(file.read, LARGE_BYTES), b""), [loan.tail]):
            digest.update(chunk)
            copy.write(chunk)
    return digest.intdigest() == extent.checksum


def _private(path: str, flags: int) -> int:
    return os.open(path, flags, 0o600)


remove = tree.remove
