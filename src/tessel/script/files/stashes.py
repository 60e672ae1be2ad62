"""Stashes, where the user's old files wait, and the placeholders that stand for them."""

import ctypes
import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from os import access, lstat, readlink  # By name, because the ones in `os` get wrapped.
from stat import S_IMODE, S_ISDIR, S_ISLNK, S_ISREG, S_IWUSR
from typing import Any

import xxhash

from tessel.values import tree
from tessel.wire.durable import sync_path

PLACEHOLDER = "/a-tessel-task-is-writing-this-path/call-tessel.sync-first"
FIXTURES = {"journal", "placeholder", "next", "lease"}  # What a stash holds besides items.
LATER = ".later"  # Ends the name of an item whose path has an original in the stash too.
_REMOVALS = 20
MAX_SEPARATE_SYNCS = 200  #: For more files than this, `sync_file_system` is quicker.


def exists(path: str) -> bool:
    return access(path, os.F_OK, follow_symlinks=False)


def is_placeholder(path: str) -> bool:
    try:
        return readlink(path).endswith(PLACEHOLDER)
    except OSError:
        return False


def is_movable(path: str) -> bool:
    return not os.path.ismount(path) and access(os.path.dirname(path), os.W_OK)


def folders_above(path: str) -> list[str]:
    """Return them outermost first, without the top."""
    parts = path.split("/")
    return ["/".join(parts[:count]) for count in range(2, len(parts))]


def state_of(path: str) -> str:
    """Return a digest that survives renames, and changes when the content does."""
    return xxhash.xxh3_64_hexdigest(ascii([item[:4] for item in tree.signature(path)]).encode())


def file_states(path: str) -> dict[str, str]:
    """Return the same for each file and link under a folder, by name."""
    files = (item for item in tree.signature(path) if not S_ISDIR(item[1]))
    return {item[0]: xxhash.xxh32_hexdigest(ascii(item[1:4]).encode()) for item in files}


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


@contextmanager
def opened(*folders: str) -> Iterator[None]:
    """Make those of this account's folders that are read-only writable for a while."""
    modes = {}
    for folder in folders:
        with suppress(OSError):
            if S_ISDIR(mode := lstat(folder).st_mode) and not access(folder, os.W_OK):
                os.chmod(folder, S_IMODE(mode) | S_IWUSR)
                modes[folder] = S_IMODE(mode)
    try:
        yield
    finally:
        for folder in filter(exists, modes):
            os.chmod(folder, modes[folder])


def move_out(item: str, path: str) -> None:
    """Move a part of a stash to a free path on any file system, though folders are read-only."""
    with opened(os.path.dirname(item)):
        try:
            tree.move(item, path)
        except OSError:
            copy_tree(item, path)
            tree.remove(item)


def remove_from_stash(item: str) -> None:
    with opened(os.path.dirname(item)):
        tree.remove(item)


def copy_tree(source: str, target: str, copy: Any = shutil.copy2) -> None:
    def copy_item(old: str, new: str) -> None:
        if _is_special((status := lstat(old)).st_mode):
            os.mknod(new, status.st_mode, status.st_rdev)
            shutil.copystat(old, new)
        else:
            copy(old, new, follow_symlinks=False)

    tree.remove(target)
    if S_ISDIR(lstat(source).st_mode):
        shutil.copytree(source, target, symlinks=True, copy_function=copy_item)
    else:
        copy_item(source, target)


def _is_special(mode: int) -> bool:
    """Whether it is a pipe, socket or device, which has no content."""
    return not (S_ISREG(mode) or S_ISDIR(mode) or S_ISLNK(mode))


def packed(path: str) -> tree.Packed:
    """Return what is at a path, less any pipe, socket or device in it."""
    try:
        return tree.Packed(path)
    except ValueError:
        special = {path + name for name, status in tree.walk(path) if _is_special(status.st_mode)}
        return tree.Packed("" if path in special else path, special)


def save(item: str, path: str, folder: str) -> str:
    """Move what was once at `path` into a folder that Tessel never deletes from. Return where."""
    os.makedirs(folder, 0o700, exist_ok=True)
    saved, number = folder + path, 1
    while exists(saved) or any(exists(f) and not os.path.isdir(f) for f in folders_above(saved)):
        saved, number = f"{folder}/{number + 1}{path}", number + 1
    os.makedirs(os.path.dirname(saved), exist_ok=True)
    move_out(item, saved)
    sync_tree(saved)
    sync_path(os.path.dirname(saved))
    return saved


def link_or_copy(source: str, target: str, *, follow_symlinks: bool = False) -> None:
    try:
        os.link(source, target, follow_symlinks=False)
    except OSError:
        shutil.copy2(source, target, follow_symlinks=False)


def remove_litter(path: str) -> None:
    """A node that has been given up on may still be adding to a staging folder."""
    for _ in range(_REMOVALS):
        with suppress(OSError):
            return tree.remove(path)
    return tree.remove(path)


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
    modes = {path + name: status.st_mode for name, status in items}
    paths = [each for each, mode in modes.items() if S_ISREG(mode) or S_ISDIR(mode)]
    paths = [each for each in paths if access(each, os.R_OK)]
    # This starts all the writes, so one commit of the file system's journal serves every sync.
    for file in [each for each in paths if S_ISREG(modes[each])] if len(paths) > 1 else ():
        with open(file, "rb", buffering=0) as opened:
            os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    for each in paths:
        sync_path(each)


def sync_trees(paths: list[str]) -> None:
    """Sync what is at these paths, and their names."""
    folders = {os.path.dirname(path) for path in paths}
    if len(paths) > MAX_SEPARATE_SYNCS:
        for folder in {lstat(folder).st_dev: folder for folder in filter(exists, folders)}.values():
            sync_file_system(folder)
        return
    for path in paths:
        sync_tree(path)
    for folder in folders:
        sync_path(folder)
