"""A file that a task has renamed arrives as a copy. Its links and handles must follow it."""

import os
import shutil
from collections.abc import Container, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from stat import S_ISREG

from tessel.paths.merge import are_same, open_paths
from tessel.paths.names import is_within
from tessel.trees.sights import status_of
from tessel.undo.files import is_same_mount
from tessel.values.uses import Deed, Write, path_of


def keeping_undeclared_links(writes: list[Write]) -> AbstractContextManager[None]:
    sources = {each.path: path_of(each.moved_from) for each in writes if each.moved_from}
    removed = [each.path for each in writes if each.deed is Deed.REMOVE]
    return keeping_links(sources, removed, open_paths(to_write=True) if sources else ())


@contextmanager
def keeping_links(
    sources: dict[str, str], removed: list[str], held: Container[str] = ()
) -> Iterator[None]:
    """The block makes one task's writes. Meanwhile each such file has a spare name.

    `sources` has the old paths by the new ones. No spare goes into a folder that may be `removed`.
    """
    spares: dict[str, str] = {}
    statuses = {source: status_of(source) for source in sources.values()}
    try:
        for path, source in sources.items():
            status = statuses[source]
            if status and S_ISREG(status.st_mode) and (status.st_nlink > 1 or source in held):
                top = next((each for each in removed if is_within(source, each)), source)
                above = os.path.dirname(top)
                is_open = os.access(above, os.W_OK) and is_same_mount(above, top)
                folder = above if is_open or top == source else top
                spare = f"{folder}/.tessel-{os.urandom(8).hex()}.link"
                with suppress(PermissionError):  # It is another's, and may not be changed either.
                    os.link(source, spare)
                    spares[path] = spare
        yield
        for path, spare in spares.items():
            if status_of(path) and is_same_mount(os.path.dirname(path), os.path.dirname(spare)):
                if not are_same(path, spare):
                    shutil.copyfile(path, spare)
                with suppress(PermissionError):  # Only its owner can.
                    shutil.copystat(path, spare)
                os.rename(spare, path)
    finally:
        for spare in filter(status_of, spares.values()):
            os.unlink(spare)
