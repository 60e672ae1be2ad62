"""Large files that tasks only read, as hard links to the store's own. See `tessel.store.bare`.

The view's library gives a task its own copy before any change or exclusive lock, and shows it one
link and its own time. See `journal/hot-inputs.md`.
"""

import os
from contextlib import suppress
from stat import S_IFREG, S_IRUSR

from tessel.store import bare
from tessel.trees.tree import Item, Tree
from tessel.worker.files.shelf import Shelf
from tessel.worker.storage import Inputs

_MAX_CHECKED = 4096


def link(inputs: Inputs, version: int, path: str, shelf: Shelf, time_ns: int | None) -> bool:
    """Return False if the version has to be copied. The first link gives the file `time_ns`."""
    if not (found := inputs.lone_file(version)):
        return False
    stored, size = found
    with suppress(OSError):
        os.link(stored, path)
        try:
            status = os.stat(path)
            if shelf.checked.get((stored, status.st_ino)) != status.st_mtime_ns:
                ((_, mode, length),) = (content := Tree(inputs.tree(version))).items
                is_plain = mode & ~0o777 == S_IFREG and mode & S_IRUSR and not content.stamps
                if not is_plain or content.appended or size - length > bare.END_BYTES:
                    raise OSError("its tail does not follow from the file")
                bare.lay_bare(path, mode, length, shelf.lock, time_ns)
                status = os.stat(path)
                if len(shelf.checked) >= _MAX_CHECKED:
                    shelf.checked.clear()
                shelf.checked[stored, status.st_ino] = status.st_mtime_ns
        except BaseException:
            os.unlink(path)
            raise
        return True
    return False


def is_same_file(old: Item, new: Item | None) -> bool:
    return new is not None and old[5] == new[5]


def is_untouched(old: Item, new: Item | None) -> bool:
    """Each link that another worker makes or removes gives it a new change time."""
    return new is not None and is_same_file(old, new) and old[:4] == new[:4]
