"""What a running call has used and found, as its view has noted that.

A later attempt takes the notes on only if it would find the same. It then counts as having read
those files itself, so the script checks them as the call retires. The view must be paused.
"""

import os
import re
from stat import S_ISDIR, S_ISREG
from typing import Any, NamedTuple

from tessel.trees import sights
from tessel.trees.sights import Shape, Sight, Viewer
from tessel.trees.wildcards import matching
from tessel.values import untracked
from tessel.values.system_programs import build_of, is_installed
from tessel.worker.checkpoints.files import Refusal, Start
from tessel.worker.files import logins, peeks
from tessel.worker.files import table as flag
from tessel.worker.files.exempt import with_parents
from tessel.worker.files.footprint import How, is_bytecode
from tessel.worker.files.sandbox import Sandbox
from tessel.worker.files.statuses import Asking

_BY_INODE = re.compile(r"[A-Za-z]?[0-9a-f]+(:[0-9a-f]+)?")  # Such notes hold on one machine.
_MET = flag.FOLDER | flag.NOTHING | flag.NO_FOLDER
_OF_WORKER = flag.EXEMPT | flag.DIRECT | flag.TRACKED | flag.UNTRACKED | flag.RETAINED
_VOID = flag.FULL | flag.OUT_OF_TURN | flag.DIVERTED  # The attempt will not count.
_MOST_HASHED_BYTES = 64 * 2**20


class _Seen(NamedTuple):
    """An undeclared path, as it was before the call."""

    shape: int  #: These four are its `Sight`.
    size: int
    digest: int
    mtime_ns: int
    mode: int  #: Of a file. With 0, only its shape counts.
    was_made: bool  #: The call has made a folder here, which others may have by now.


class _Asked(NamedTuple):
    """The time of an input, or of an undeclared file."""

    how: int
    time_ns: int
    must_last: bool
    is_shown: bool  #: See `Statuses`.
    is_exact: bool


def take(sandbox: Sandbox, start: Start, viewer: Viewer) -> tuple[Any, ...]:
    table, listings = sandbox.view.table, sandbox.undeclared.listings
    rows = [r for r in table.rows() if not (_BY_INODE.fullmatch(r[0]) or start.skips(r[0]))]
    if table.state[0] & _VOID or table.paths_with(flag.SPLIT) or sandbox.is_in_doubt():
        raise Refusal
    above = frozenset().union(*map(with_parents, start.declared))
    sized, whole = set(table.paths_with(flag.ASKED_SIZE)), set(table.paths_with(flag.LISTED_WHOLE))
    seen, listed, inodes = {}, {}, dict[str, tuple[int, int]]()
    for path, flags, status in rows:
        if not (flags and _is_followed(path, start)) or flags & flag.DECLARED:
            continue
        how, found = flags % flag.WRITTEN, flag.Found(*status)
        if how & How.LISTED:
            patterns = [] if path in whole else sorted(listings.patterns.get(path, ()))
            listed[path] = patterns, _names(path, patterns, sandbox, above)
        only_adds = how == How.APPENDED or (how == How.APPENDED | How.LOOKED and found.mode)
        is_blind = (only_adds and path not in sized) or (flags & flag.WRITTEN and not how)
        if path in above or is_blind or not (how or flags & _MET):
            continue
        sight, now = _look(path, sandbox, viewer, found.size <= _MOST_HASHED_BYTES)
        is_on_disk = sandbox.undeclared.given.at(path) is None
        if is_on_disk and S_ISREG(found.mode) and (not now or sights.identity(now) != found):
            raise Refusal  # It has changed since the call read it.
        was_made = bool(flags & flag.WRITTEN) and os.path.isdir(sandbox.view.root + path)
        mode = found.mode if how and not S_ISDIR(found.mode) else 0
        seen[path] = tuple(
            _Seen(int(sight.shape), sight.size, sight.digest, sight.mtime_ns, mode, was_made)
        )
        if found.mode:
            inodes[path] = found.inode, sandbox.view.statuses.finer.get(found.inode, found.mtime_ns)
    patterns_by_folder = {folder: sorted(each) for folder, each in listings.patterns.items()}
    asked = _take_asked(sandbox, _inputs(start) | inodes)
    return rows, table.totals, seen, listed, patterns_by_folder, asked, _software(rows)


def take_on(findings: tuple[Any, ...], sandbox: Sandbox, start: Start, viewer: Viewer) -> bool:
    """Return False, and change nothing, if this attempt would find anything else."""
    rows, totals, seen, listed, patterns, asked, software = findings
    view, given, statuses = sandbox.view, sandbox.undeclared.given, sandbox.view.statuses
    above = frozenset().union(*map(with_parents, start.declared))
    if any(names != _names(path, its, sandbox, above) for path, (its, names) in listed.items()):
        return False
    found, inodes = {}, _inputs(start)
    for path, fields in seen.items():
        then = _Seen(*fields)
        sight, status = _look(path, sandbox, viewer, bool(then.digest))
        if not _is_same(then, sight, status):
            return False
        if status:
            found[path] = list(sights.identity(status))
            inodes[path] = status.st_ino, statuses.finer.get(status.st_ino, status.st_mtime_ns)
    times = [(_Asked(*fields), *inodes.get(path, (0, 0))) for path, fields in asked.items()]
    if any(then.must_last and then.time_ns != when for then, _, when in times):
        return False
    if software != _software(rows):
        return False
    for at, (path, flags, status) in enumerate(rows):
        if flags & flag.GIVEN and not flags & flag.DECLARED:  # This attempt has its own gifts.
            flags &= ~(flag.GIVEN | flag.ABSENT)
        if flags and given.at(path) is not None:
            flags &= ~_MET
        rows[at] = path, flags & ~_OF_WORKER, found.get(path, status) if status[0] else status
    view.table.go_on_from(rows, totals)
    for folder, its in patterns.items():
        sandbox.undeclared.listings.patterns.setdefault(folder, set()).update(its)
    for each, inode, when in times:
        statuses.asked(inode, each.how)
        if each.is_shown:
            statuses.shown[inode, False] = when
        statuses.exact.update([when] * each.is_exact)
    return True


def _is_followed(path: str, start: Start) -> bool:
    is_exempt = not path.startswith("/") or untracked.is_untracked(path) or is_bytecode(path)
    return not is_exempt and start.declared.isdisjoint(with_parents(path))


def _look(
    path: str, sandbox: Sandbox, viewer: Viewer, is_whole: bool
) -> tuple[Sight, os.stat_result | None]:
    """Return what is at a path but for the call's own changes, and its status if that is intact."""
    if (given := sandbox.undeclared.given.at(path)) is not None:
        return given, sights.status_of(sandbox.view.root + path)
    status = sights.status_of(path)
    return viewer.sight(path, status, whole=is_whole), status


def _is_same(then: _Seen, sight: Sight, status: os.stat_result | None) -> bool:
    shape, size, digest, mtime_ns, *_ = then
    if shape != sight.shape or shape == Shape.UNSTEADY:
        return then.was_made and (shape, sight.shape) == (Shape.MISSING, Shape.FOLDER)
    if not then.mode:
        return True
    if not status or (then.mode, size) != (status.st_mode, sight.size):
        return False
    return digest == sight.digest if digest else mtime_ns == sight.mtime_ns


def _names(folder: str, patterns: list[str], sandbox: Sandbox, declared: frozenset[str]) -> int:
    given = sandbox.undeclared.given
    on_disk = sights.names_in(folder) if given.shows_disk(folder) else set()
    names = (n for n in given.names_in(folder, on_disk)[0] if f"{folder}/{n}" not in declared)
    return sights.listing(matching(names, patterns)).digest


def _inputs(start: Start) -> dict[str, tuple[int, int]]:
    """Return their inodes and times. A folder's time is only noted, for a resume."""
    inputs = {path: (item[5], start.time_of(path)) for path, item in start.items.items()}
    for path in (path for path, item in start.items.items() if S_ISDIR(item[1])):
        status = sights.status_of(start.view.root + path)
        inputs[path] = status.st_ino if status else 0, 0
    return inputs


def _take_asked(sandbox: Sandbox, inodes: dict[str, tuple[int, int]]) -> dict[str, tuple[Any, ...]]:
    statuses, asked = sandbox.view.statuses, {}
    peeked = peeks.exact(sandbox.view.table)
    for path, (inode, when) in inodes.items() if statuses.has_asked() else ():
        if (inode, True) in statuses.shown:
            name = os.path.basename(path)
            raise Refusal(f"the task has read the st_ctime of {name}; use st_mtime")
        if inode and (how := statuses.asked(inode)):
            is_sure = how & Asking.SURE == Asking.SURE or path in peeked
            is_shown = (inode, False) in statuses.shown
            is_exact = is_shown and when in statuses.exact
            asked[path] = tuple(_Asked(how, when, is_sure, is_shown, is_exact))
    return asked


def _software(rows: list[tuple[str, int, list[int]]]) -> list[Any]:
    """Return the builds of the installed programs that were run, and the logins' settings read."""
    ran = (name[1:] for name, *_ in rows if name.startswith(flag.RAN_INSTALLED + "/"))
    builds = [build_of(path) for path in ran if is_installed(path)]
    return [builds, logins.digests([name for name, *_ in rows])]
