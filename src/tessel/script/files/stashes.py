"""Stashes, where the user's old files wait, and the placeholders that stand for them."""

import ctypes
import os
import shutil
from os import access, lstat, readlink  # By name, because the ones in `os` get wrapped.
from stat import S_ISDIR, S_ISLNK

import xxhash

from tessel.values import tree
from tessel.wire.durable import sync_path

PLACEHOLDER = "/a-tessel-task-is-writing-this-path/call-tessel.sync-first"
FIXTURES = {"journal", "placeholder", "next", "lease"}  # What a stash holds besides items.
LATER = ".later"  # Ends the name of an item whose path has an original in the stash too.
MAX_SEPARATE_SYNCS = 200  #: For more files than this, `sync_file_system` is quicker.


def exists(path: str) -> bool:
    return access(path, os.F_OK, follow_symlinks=False)


def is_placeholder(path: str) -> bool:
    try:
        return readlink(path).endswith(PLACEHOLDER)
    except OSError:
        return False


def item_name(path: str) -> str:
    return f"{xxhash.xxh3_64_hexdigest(os.fsencode(path))}-{os.path.basename(path)[-40:]}"


def item_behind(placeholder: str) -> str:
    item = f"{readlink(placeholder).removesuffix(PLACEHOLDER)}/{item_name(placeholder)}"
    return item + LATER if exists(item + LATER) else item


def refuse_placeholder(path: str, index: list[tuple[str, int, int]]) -> None:
    """Raise if a tree that is about to be used holds another job's placeholder."""
    for name, mode, _ in index:
        if S_ISLNK(mode) and is_placeholder(path + name):
            raise RuntimeError(
                f"another Tessel job is writing {path}{name}, or was cut off while it did; wait "
                "for that job, run it again, or move the old content back from "
                + item_behind(path + name)
            )


def leave_placeholder(stash: str, path: str) -> None:
    try:  # A second name for one link is several times cheaper than a new link.
        os.link(f"{stash}/placeholder", path, follow_symlinks=False)
    except OSError:
        os.symlink(stash + PLACEHOLDER, path)


def swap_for_placeholder(path: str, item: str) -> bool:
    """Move a file with no moment at which its path is empty. That takes hard links."""
    try:
        os.link(path, item, follow_symlinks=False)
    except OSError:
        return False
    stash = os.path.dirname(item)
    try:
        leave_placeholder(stash, f"{stash}/next")
        os.rename(f"{stash}/next", path)
    except OSError:
        os.unlink(item)
        tree.remove(f"{stash}/next")
        return False
    return True


def move_back(item: str, path: str) -> None:
    if S_ISDIR(lstat(item).st_mode):  # Anything else replaces its placeholder in one step.
        tree.remove(path)
    os.makedirs(os.path.dirname(path), exist_ok=True)
    tree.move(item, path)


def link_or_copy(source: str, target: str, *, follow_symlinks: bool = False) -> None:
    try:
        os.link(source, target, follow_symlinks=False)
    except OSError:
        shutil.copy2(source, target, follow_symlinks=False)


def sync_file_system(folder: str) -> None:
    while not exists(folder):
        folder = os.path.dirname(folder)
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        if ctypes.CDLL(None, use_errno=True).syncfs(descriptor):
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), folder)
    finally:
        os.close(descriptor)


def sync_tree(path: str) -> None:
    items = tree.walk(path)
    if len(items) > MAX_SEPARATE_SYNCS:
        sync_file_system(path)
        return
    for name, status in items:
        if not S_ISLNK(status.st_mode) and access(path + name, os.R_OK):
            sync_path(path + name)
