"""What a task did to paths that it had not declared, from the view's table and its private tree."""

import enum
import filecmp
import os
from collections.abc import Container, Iterator
from contextlib import suppress
from stat import S_IMODE, S_ISDIR, S_ISLNK, S_ISREG
from typing import NamedTuple

from tessel.trees import tree
from tessel.trees.sights import Shape, status_of
from tessel.values import errors
from tessel.worker.files.exempt import with_parents
from tessel.worker.files.stamps import given_owner
from tessel.worker.files.table import (
    CHANGED_AND_LOST,
    CONTENT,
    COPIED,
    DATED,
    DECLARED,
    FOLDER,
    HAS_ORIGINALS,
    HAS_OWNERS,
    MODE_SET,
    NO_FOLDER,
    NOTHING,
    ONLY_READ,
    REMOVED,
    RETAINED,
    UNLINKED,
    WRITTEN,
    Entry,
)
from tessel.worker.files.table import Found as Found
from tessel.worker.files.view import View

_COARSEST_NS = 2 * 10**9  # Of the times that a copy can keep.
_UNSEEN = Entry(0, None)
_MET = {FOLDER: Shape.FOLDER, NOTHING: Shape.MISSING, NO_FOLDER: Shape.OTHER}


class How(enum.IntFlag):
    LOOKED = 1  #: Its status, a link's target, or that nothing is there.
    READ = 2  #: Also the source of a rename or link, and a file that is changed in place.
    LISTED = 4
    EXECUTED = 8
    LOADED = 16
    CLAIMED = 32  #: The task wanted the name to be free, or made it and removed it again.
    APPENDED = 64  #: Opened only to add to it. What the task added starts at the size it found.


class Read(NamedTuple):
    path: str
    how: How
    found: Found | None  #: None if nothing was there.
    is_retained: bool  #: Whether it was used to fill a cache.


class Kind(enum.Enum):
    FILE = enum.auto()  #: Or a link.
    FOLDER = enum.auto()  #: Without what is in it.
    CHANGED_FOLDER = enum.auto()  #: Its mode, or any attribute if it is not on the disk yet.
    REMOVED = enum.auto()  #: With all that was in it.


class Change(NamedTuple):
    path: str
    kind: Kind
    private: str = ""  #: Where it lies until the call ends.
    #: For a file that an earlier task left open: where this task's addition starts.
    appended_from: int | None = None
    found_mode: int | None = None  #: See `uses.Write`.
    owner: tree.Owner | None = None
    is_dated: bool = False  #: Whether the task has set a folder's time.
    old: Found | None = None  #: The file that was there, if the task has changed that in place.
    mode: int | None = None  #: The permissions that the task has set for a folder.
    moved_from: str = ""  #: See `uses.Write`.


class Footprint(NamedTuple):
    reads: list[Read]
    changes: list[Change]  #: Removals first, and then parents before children.
    #: What the disk had at each path that the task went to or through, at the time that it did.
    met: dict[str, Shape]


def is_inside(path: str, folders: Container[str]) -> bool:
    while path := path.rpartition("/")[0]:
        if path in folders:
            return True
    return False


def take(view: View, entries: dict[str, Entry]) -> Footprint:
    """The call's declared paths must have been cleared away."""
    has_written = any(entry.flags & WRITTEN for entry in entries.values())
    found_there = [] if not has_written and view.mirror.is_empty() else tree.walk(view.root)
    left = {path: status for path, status in found_there if not is_bytecode(path)}
    declared = [path for path, entry in entries.items() if entry.flags & DECLARED]
    above = frozenset().union(*map(with_parents, declared))
    removed = {path for path, entry in entries.items() if entry.flags & REMOVED}
    if pruned := _in_own_folders(removed, view, entries, left.keys() - above):
        removed -= pruned
        entries = {
            p: e for p, e in entries.items() if p in left or pruned.isdisjoint(with_parents(p))
        }
    own = {path for path in removed if not entries[path].found and path not in view.mirror.folders}
    temporary = {path for path in own if entries[path].flags & How.CLAIMED and path not in left}
    drawn = set(view.table.paths_with(CONTENT) if temporary else ())
    reads = []
    for path, (flags, found) in entries.items():
        if flags & DECLARED or not (flags % WRITTEN or path in removed) or is_bytecode(path):
            continue
        how = How(flags % WRITTEN) | (How.CLAIMED if path in own and path not in left else 0)
        if not how and found and path not in left:  # It was overwritten, and then removed.
            how = How.LOOKED
        how &= How.LISTED if path in above else how
        if path in temporary:  # Had something been there, the task might have used that.
            how = How(0) if path in drawn and not how & How.LISTED else How.CLAIMED
        if how and not is_inside(path, temporary):
            reads.append(Read(path, how, found, bool(flags & RETAINED)))
    gone = sorted(path for path in removed - own if not is_inside(path, removed))
    changes = [Change(path, Kind.REMOVED) for path in gone]
    modes = view.table.counts_of(MODE_SET)
    for path, entry in entries.items():
        if entry.flags & (COPIED | WRITTEN) == COPIED and not is_inside(path, removed):
            is_laid = path in view.mirror.folders and os.path.isdir(view.root + path)
            if is_laid or path in modes:
                changes.append(Change(path, Kind.CHANGED_FOLDER, view.root + path))
    outputs = (path for path in declared if not entries[path].flags & ONLY_READ)
    made = {path for path in above & entries.keys() if entries[path].flags & WRITTEN}
    changes += _made(view, entries, left, above - made.difference(*map(with_parents, outputs)))
    for at, (path, kind, private, *_) in enumerate(changes):
        if path in modes and kind in (Kind.FOLDER, Kind.CHANGED_FOLDER):
            mode = S_IMODE(os.lstat(private).st_mode) if kind is Kind.FOLDER else modes[path]
            found = entries[path].found
            changes[at] = changes[at]._replace(mode=mode, found_mode=found.mode if found else 0)
    if gone and view.table.state[0] & HAS_ORIGINALS:
        originals = view.table.originals()
        lost = ((p, e.found) for p, e in entries.items() if not removed.isdisjoint(with_parents(p)))
        sources = {found.inode: path for path, found in lost if found}
        for at, (path, kind, *_) in enumerate(changes):
            if kind is Kind.FILE and (source := sources.get(originals.get(left[path].st_ino, 0))):
                changes[at] = changes[at]._replace(moved_from=source)
        moved = {sources[inode] for inode in originals.values() if inode in sources}
        for path in moved.difference(change.moved_from for change in changes):
            if (status := status_of(path)) and status.st_nlink > 1:
                errors.unsent(
                    f"the task renamed {path}, which has a hard link, to a declared path. Rename"
                    " it in the script"
                )
    if has_written and (spoilt := set(view.table.paths_with(CHANGED_AND_LOST))):
        for path in sorted(spoilt.difference(change.moved_from for change in changes)):
            errors.unsent(
                f"the task changed {path}, which has a hard link, and then removed or replaced that"
                " name. Do that in the script"
            )
    met = {
        path: _MET.get(kinds, Shape.UNSTEADY)
        for path, entry in entries.items()
        if (kinds := entry.flags & (FOLDER | NOTHING | NO_FOLDER))
    }
    return Footprint(reads, changes, met)


def _in_own_folders(
    paths: set[str], view: View, entries: dict[str, Entry], left: set[str]
) -> set[str]:
    """Return those below a folder whose name the task needed free. The disk had nothing there."""
    new = {path for path in left & entries.keys() if paths and not entries[path].found}
    own = {path for path in new if entries[path].flags & How.CLAIMED} - view.mirror.folders
    own.difference_update(view.table.paths_with(CONTENT) if own else ())
    return {path for path in paths if is_inside(path, own)}


def is_bytecode(path: str) -> bool:
    return "/__pycache__" in path


def _made(
    view: View, entries: dict[str, Entry], left: dict[str, os.stat_result], above: Container[str]
) -> Iterator[Change]:
    new_folders: set[str] = set()
    unlinked = set(view.table.paths_with(UNLINKED) if left else ())
    usual = left.get("") if view.table.state[0] & HAS_OWNERS else None
    for path, status in left.items():
        entry, private = entries.get(path, _UNSEEN), view.root + path
        is_moved_in = os.path.dirname(path) in new_folders
        owner = usual and given_owner(private, status, usual)
        if S_ISDIR(status.st_mode):
            is_known = path in view.mirror.folders or entry.flags & FOLDER or os.path.isdir(path)
            if entry.flags & WRITTEN or is_moved_in or not is_known:
                new_folders.add(path)
                if path not in above:
                    is_dated = bool(entry.flags & DATED)
                    yield Change(path, Kind.FOLDER, private, owner=owner, is_dated=is_dated)
        elif S_ISREG(status.st_mode) or S_ISLNK(status.st_mode):
            is_as_given = path in view.given and view.given[path] == tree.signature(private)
            is_new = is_moved_in or (owner and entry.flags & WRITTEN)
            if is_new or not (is_as_given or _is_unchanged_copy(path, private, status, entry)):
                found_mode = entry.found.mode if entry.found and not is_moved_in else 0
                old = None if is_moved_in or path in unlinked else entry.found
                yield Change(path, Kind.FILE, private, None, found_mode, owner, old=old)


def _is_unchanged_copy(path: str, private: str, status: os.stat_result, entry: Entry) -> bool:
    found = entry.found
    if entry.flags & (COPIED | REMOVED) != COPIED or found is None:
        return False
    if (found.mode, found.size) != (status.st_mode, status.st_size):
        return False
    with suppress(OSError):
        if S_ISLNK(found.mode):
            return os.readlink(path) == os.readlink(private)
        if 0 <= found.mtime_ns - status.st_mtime_ns < _COARSEST_NS:
            filecmp.clear_cache()
            return filecmp.cmp(path, private, shallow=False)
    return False
