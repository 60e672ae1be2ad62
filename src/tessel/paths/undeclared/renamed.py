"""A file that a task has renamed arrives as a copy. Its links and handles must follow it."""

import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from stat import S_ISREG

from tessel.paths.merge import are_same, open_paths
from tessel.paths.names import is_within
from tessel.trees.sights import status_of
from tessel.undo.files import is_same_mount
from tessel.values.uses import Deed, Write, path_of


@contextmanager
def keeping_links(writes: list[Write]) -> Iterator[None]:
    """The block makes one task's writes. Meanwhile each such file has a spare name."""
    spares: dict[str, str] = {}
    held = open_paths(to_write=True) if any(each.moved_from for each in writes) else set()
    try:
        for write in (each for each in writes if each.moved_from):
            status = status_of(source := path_of(write.moved_from))
            if status and S_ISREG(status.st_mode) and (status.st_nlink > 1 or source in held):
                removed = (each.path for each in writes if each.deed is Deed.REMOVE)
                top = next((each for each in removed if is_within(source, each)), source)
                spare = f"{os.path.dirname(top)}/.tessel-{os.urandom(8).hex()}.link"
                with suppress(PermissionError):  # It is another's, and may not be changed either.
                    os.link(source, spare)
                    spares[write.path] = spare
        yield
        for path, spare in spares.items():
            if is_same_mount(os.path.dirname(path), os.path.dirname(spare)):
                if not are_same(path, spare):
                    shutil.copyfile(path, spare)
                with suppress(PermissionError):  # Only its owner can.
                    shutil.copystat(path, spare)
                os.rename(spare, path)
    finally:
        for spare in filter(status_of, spares.values()):
            os.unlink(spare)
