"""Updating a path that cannot be swapped whole: the working directory, say, or a hard link."""

import fcntl
import filecmp
import os
import shutil
from collections.abc import Container
from contextlib import suppress
from os import access, lstat, readlink  # By name, because the ones in `os` get wrapped.
from stat import S_ISDIR, S_ISREG

from tessel.script.files.stashes import exists
from tessel.values import tree


def is_folder(path: str) -> bool:
    return exists(path) and S_ISDIR(lstat(path).st_mode)


def has_links(path: str, skip: Container[str] = ()) -> bool:
    """Whether any file at or under `path` has another name."""
    return any(S_ISREG(s.st_mode) and s.st_nlink > 1 for _, s in tree.walk(path, skip))


def open_paths(*, to_write: bool = False) -> set[str]:
    """Return the paths that this process has open or is working in."""
    paths = set()
    for name in ("../cwd", *os.listdir("/proc/self/fd")):
        with suppress(OSError):
            if not to_write or (name.isdigit() and _is_writable(int(name))):
                paths.add(readlink(f"/proc/self/fd/{name}"))
    return paths


def is_in_use(path: str, *others: str) -> bool:
    """Whether a folder holds one of `others`, or anything that this process has open."""
    busy = {*others, *open_paths()} if is_folder(path) else ()
    return any(f"{each}/".startswith(path + "/") for each in busy)


def _is_writable(descriptor: int) -> bool:
    return bool(fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE)


def changed_meanwhile(path: str) -> RuntimeError:
    return RuntimeError(
        f"{path} was changed by compiled code or another program while a task's write to it was "
        "pending; call tessel.sync on the path before it is used"
    )


def outside_changes(source: str, target: str, before: tree.Signature) -> set[str]:
    """Return the paths under `target` that others have added, or that this process is writing.

    Raise if anything else has changed since `before`, because a merge would undo that.
    """
    known, busy = {item[:4] for item in before}, open_paths()
    names = {item[0] for item in before}
    changed = [item[0] for item in tree.signature(target) if item[:4] not in known]
    for name in changed:
        if target + name not in busy and (name in names or exists(source + name)):
            raise changed_meanwhile(target + name)
    return {target + name for name in changed}


def merge(source: str, target: str, spared: set[str], written: set[str], new: set[str]) -> None:
    """Make `target` like `source`, one file at a time, but for the paths under it in `spared`.

    The files in `written` are open, and must stay the same files. Those in `new` must not.
    """
    if is_folder(source) and is_folder(target):
        for name in {*os.listdir(source), *os.listdir(target)}:
            if f"{target}/{name}" not in spared:
                merge(f"{source}/{name}", f"{target}/{name}", spared, written, new)
        shutil.copymode(source, target)
    elif all(exists(path) and S_ISREG(lstat(path).st_mode) for path in (source, target)):
        filecmp.clear_cache()  # It goes by sizes and times, and `source` is a name that recurs.
        if target in new:
            os.unlink(target)  # A move from another file system would write through it.
            shutil.move(source, target)
        elif filecmp.cmp(source, target, shallow=False):
            shutil.copymode(source, target)
        elif (
            target in written
            or lstat(target).st_nlink > 1
            or not access(os.path.dirname(target), os.W_OK)
        ):
            shutil.copy(source, target)
        else:
            shutil.move(source, target)
    else:
        tree.remove(target)
        if exists(source):
            shutil.move(source, target)
