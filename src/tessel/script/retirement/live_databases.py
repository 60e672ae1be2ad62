"""Tasks' undeclared writes to a SQLite database with a log, which the script has open.

A task has copies of its files, and so takes itself for the only connection. Even if it only reads,
it moves the log into the database and removes it, which would strand the script's connection.
"""

import os
import tempfile

from tessel.paths import databases
from tessel.paths.merge import are_same, open_paths
from tessel.trees import sights, tree
from tessel.values.uses import Deed, Uses

_KEPT = "", "-wal"  # SQLite can do without the rest.


def database_of(path: str) -> str:
    """Return the database that a path would belong to."""
    return path[:-4] if path.endswith(("-wal", "-shm")) else path


def among(tasks: list[Uses]) -> set[str]:
    """Return those that these tasks have written to, and not removed."""
    writes = [write for uses in tasks for write in uses.writes]
    found = {database_of(write.path) for write in writes if write.deed is not Deed.MAKE_FOLDER}
    found = {path for path in found if sights.status_of(path + "-wal")}
    found -= {write.path for write in writes if write.deed is Deed.REMOVE}
    return set(filter(databases.is_database, found & open_paths())) if found else found


def update(path: str, tasks: list[Uses]) -> bool:
    """Have SQLite make the tasks' changes. Return whether they made any."""
    tasks = [uses for uses in tasks if any(database_of(each.path) == path for each in uses.writes)]
    with tempfile.TemporaryDirectory(prefix="tessel-") as folder:
        old, new = f"{folder}/old", f"{folder}/new"
        found = [sights.identity_of(path + side) for side in _KEPT]
        for side in _KEPT:
            content = tree.Tree(tree.Packed(path + side))
            content.extract(old + side)
            content.extract(new + side)
        is_as_read = _is_as_read(path, old, tasks[0])
        for uses in tasks:
            for index, write in enumerate(uses.writes):
                if write.path in (path + side for side in _KEPT):
                    tree.remove(place := new + write.path.removeprefix(path))
                    uses.content(index).extract(place)
        for copy in old, new:
            databases.settle(copy)
        if are_same(old, new):
            return False
        if not is_as_read or found != [sights.identity_of(path + side) for side in _KEPT]:
            raise RuntimeError(
                f"the script changed the database {path} while a task's use of it was pending;"
                " declare it as a ReadFile or ReadWriteFile"
            )
        databases.overwrite(new, path)
        databases.regain_locks()
        return True


def _is_as_read(path: str, copy: str, uses: Uses) -> bool:
    viewer = sights.Viewer()
    for read in uses.reads:
        if read.path == path + "-wal" and read.sight.shape is sights.Shape.FILE:
            now = viewer.sight(copy + "-wal", os.lstat(copy + "-wal"), whole=True)
            return now.size == read.sight.size and read.sight.digest in (0, now.digest)
    return True
