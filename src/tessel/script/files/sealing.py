"""The end of a run's journal: what was left half done is undone, and the files' states are noted.

If the script is killed, a watching shell runs this module. If that dies too, the job's next run
does it, or any job that meets a placeholder.
"""

import fcntl
import math
import os
from contextlib import suppress
from os import readlink  # By name, because the ones in `os` get wrapped.
from stat import S_ISLNK

from tessel.script.files.databases import is_unsettled
from tessel.script.files.edits import traces_of
from tessel.script.files.homes import locked
from tessel.script.files.journal import Journal
from tessel.script.files.merge import is_folder
from tessel.script.files.stashes import (
    exists,
    file_states,
    folders_above,
    is_placeholder,
    item_behind,
    move_back,
    remove_litter,
)
from tessel.script.files.tails import Appenders, End, size_of
from tessel.values import clocks, tree


def seal(journal: Journal, *, taking_over: bool = False, finished: bool = False) -> None:
    """Undo what was left half done, and note what the script itself went on to change."""
    if not journal.is_open or journal.is_sealed or not exists(journal.file):
        return
    try:
        _seal(journal, taking_over=taking_over, finished=finished)
    except OSError:
        # This needs only renames, and can be done again, so a full disk need not stop it.
        for path in reversed(list(journal.aside)):
            with suppress(OSError):
                journal.put_back(path)
        raise


def _seal(journal: Journal, *, taking_over: bool, finished: bool) -> None:
    # Once its lease is gone, so is its litter, and the scratch folder may be a later run's.
    for path in journal.littered if taking_over or all(map(exists, journal.leases[:1])) else ():
        remove_litter(path)
    known = {*journal.originals, *journal.made}
    tops = (path for path in known if known.isdisjoint(folders_above(path)))
    links = {t + name for t in tops for name, s in tree.walk(t) if S_ISLNK(s.st_mode)}
    for path in links - journal.aside.keys():
        if is_placeholder(path) and f"/{journal.tag}/" in readlink(path):  # Its line was lost.
            journal.record("aside", path, item_behind(path))
    unedited = [path for path in known if journal.ended_ns and _is_unedited(journal, path)]
    created = journal.created - known if journal.ended_ns and not finished else ()
    unedited += [path for path in created if _is_unedited(journal, path)]
    if behind := [path for path, turn in journal.awaits.items() if turn < journal.reached]:
        journal.record("behind", behind[0])
    for path in reversed(list(journal.aside)):
        journal.put_back(path)
    journal.settle_spares(finished=finished)
    journal.give_tails_back(journal.tails)
    journal.drop_repeats(journal.uncut, is_cut_short=True)
    for path in unedited:
        if not journal.is_accounted_for(path):
            journal.record("changed", path)
            if path in journal.originals and path not in journal.touched:
                continue
        journal.note_state(path)
    for path in sorted(journal.leftovers):
        is_restored = path in journal.restoring or known.isdisjoint(folders_above(path))
        if is_restored and path not in known and exists(journal.leftovers[path].item):
            journal.keep(path)  # The run died while it restored this path.
            journal.note_state(path)
    journal.give_back(journal.leftovers)
    for path in filter(is_folder, journal.originals.keys() & unedited):
        journal.record("files", path, file_states(path))
    journal.expect_change(filter(is_unsettled, journal.databases & journal.originals.keys()))
    if not finished:
        _note_traces(journal, {*unedited, *journal.restoring} - journal.databases)
    if journal.ended_ns:
        for path in journal.ends:
            journal.record("size", path, size := size_of(path))
            start = max(0, journal.ends[path].size)
            start = journal.found.get(path, size or 0) if path in journal.apart else start
            if size and size > start and not Appenders(path, journal.file).are_mixed():
                journal.record("span", path, [start, End.of(path, size)])
        journal.record("sealed")
    journal.flush()


def _note_traces(journal: Journal, paths: set[str]) -> None:
    originals = {path: item for path, item in journal.originals.items() if path in paths}
    for path, traces in traces_of(originals).items():
        journal.record("traces", path, traces)
        if journal.file.endswith(".log"):  # A copy of a journal is about to be used up.
            Appenders(path, journal.file).join()


def _is_unedited(journal: Journal, path: str) -> bool:
    """Whether nothing at `path` has changed since the run ended."""
    changed = max((item[4] for item in tree.signature(path)), default=0)
    if changed and journal.ended_ns < math.inf:
        home, folder = os.path.dirname(journal.file), os.path.dirname(path)
        changed -= clocks.lead(folder, home)
    return changed <= journal.ended_ns


def seal_dead_run(file: str, *, taking_over: bool = False) -> None:
    if exists(file):
        with locked(os.path.dirname(file)), suppress(FileNotFoundError):
            journal = Journal.read(file)
            seal(journal, taking_over=taking_over)
            journal.close(delete=not journal.needed())


def put_back_if_abandoned(placeholder: str) -> None:
    """Undo what another run set aside, if that run has died unseen."""
    with suppress(OSError):
        item = item_behind(placeholder)
        file = readlink(f"{os.path.dirname(item)}/journal")
        with suppress(FileNotFoundError), open(file, "rb+") as log:
            fcntl.flock(log, fcntl.LOCK_EX | fcntl.LOCK_NB)
        seal_dead_run(file)
        if is_placeholder(placeholder) and exists(item):
            move_back(item, placeholder)
