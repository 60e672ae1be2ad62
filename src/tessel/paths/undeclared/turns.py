"""Jobs take turns at the folders in which their tasks update files, such as a shared database.

A task's own locks are on its private copy. So the check of what it read and the making of its
writes must be one step. The locks are bytes of one file in Tessel's home, and so bind one account.
"""

import errno
import fcntl
import os
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager

import xxhash

from tessel.intercept.observer import paused
from tessel.system.locks import UNSUPPORTED
from tessel.undo import stores
from tessel.values.uses import Deed, Uses

_NO_LOCKS = *UNSUPPORTED, errno.EACCES, errno.EROFS, errno.ENOSPC, errno.EDQUOT, errno.ENOTDIR


def updated_by(uses: Uses) -> set[str]:
    """Return the files that a task has read, and then replaced."""
    written = {write.name for write in uses.writes if write.deed is Deed.PUT}
    return {read.path for read in uses.reads if read.name in written}


@contextmanager
def turn_at(paths: Iterable[str]) -> Iterator[None]:
    """Where nothing can be locked, `Writes` is left to notice a collision."""
    places = {xxhash.xxh32_intdigest(os.fsencode(os.path.dirname(path))) >> 1 for path in paths}
    with ExitStack() as held:
        if places:
            try:
                with paused():
                    os.makedirs(stores.home(), 0o700, exist_ok=True)
                    file = os.open(f"{stores.home()}/turns", os.O_RDWR | os.O_CREAT, 0o600)
                    held.callback(os.close, file)
                    for place in sorted(places):
                        fcntl.lockf(file, fcntl.LOCK_EX, 1, place)
            except OSError as error:
                if error.errno not in _NO_LOCKS:
                    raise
        yield
