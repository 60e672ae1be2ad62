"""Whether a program that saw the node's disk, and not the view, may have missed a task's file.

`intercept/untraced.c` notes each path that such a program was not handed, as it starts.
"""

import filecmp
import os
from contextlib import suppress
from stat import S_ISLNK

from tessel.trees.sights import FOLDER, status_of
from tessel.values.uses import Read, name_of
from tessel.worker.files.layout import FileFault
from tessel.worker.files.table import Found, Table


def find_fault(table: Table, root: str) -> FileFault | None:
    """Call it outside the view, while the task's files are in place."""
    for note, entry in table.entries():
        if not note.startswith("/") and note.count("\n") >= 2:
            role, program, path = note.split("\n", 2)
            if role in ("started", "opened") or (role == "output" and _is_made(root + path)):
                continue
            if role == "input" and entry.found and _is_on_disk(path, root + path, entry.found):
                continue
            return FileFault(
                f"Tessel cannot follow `{program}`, which would miss the task's own {path}. Give it"
                " that path as an argument or in a variable, or run it in a ReadWriteDir that holds"
                " all of its files. In place of srun or ssh, start it directly or use mpirun"
            )
    return None


def unseen_reads(table: Table, root: str) -> list[Read]:
    """Return one for each such program, which stands for all that it may have read undeclared.

    There is another for each wrong file that it may have opened. Call it as `find_fault`.
    """
    reads = []
    for note, entry in table.entries():
        if note.startswith(("started\n", "opened\n")):
            _, program, path = note.split("\n", 2)
            if not (entry.found and _is_on_disk(path, root + path, entry.found)):
                reads.append(Read(name_of(path) or b"." if path else b"", FOLDER, program=program))
    return reads


def is_unlike_disk(path: str, root: str) -> bool:
    """Whether an input is pending, or the disk has another version. Call it as `find_fault`."""
    own, disk = status_of(root + path), status_of(path)
    return bool(own and not (disk and disk.st_mtime_ns == own.st_mtime_ns))


def _is_made(private: str) -> bool:
    return bool(os.listdir(private)) if os.path.isdir(private) else os.path.lexists(private)


def _is_on_disk(path: str, private: str, found: Found) -> bool:
    """Say whether the disk has held the task's version ever since it was `found`."""
    with suppress(OSError):
        if S_ISLNK(found.mode):
            return os.readlink(path) == os.readlink(private)
        filecmp.clear_cache()
        is_same = filecmp.cmp(path, private, shallow=False)  # Opening renews what NFS has cached.
        status = os.stat(path)
        return is_same and (status.st_ino, status.st_ctime_ns) == (found.inode, found.ctime_ns)
    return False
