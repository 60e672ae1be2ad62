"""Bringing a job's files to where its next run is to start."""

import os
from contextlib import suppress

from tessel.undo import (
    applying,
    conflicts,
    files,
    finding,
    folder_times,
    looks,
    machines,
    members,
    neighbours,
    outside,
    room,
    seals,
    side_files,
    tidying,
)
from tessel.undo.choices import AS_THEY_ARE, Choice, Notify, Refused, named
from tessel.undo.jobs import UNDECLARED, Index, LoggedRun, State
from tessel.undo.records import CHANGES, IS_AHEAD, Head, Kind, changed_paths
from tessel.undo.saving import Saver
from tessel.undo.seals import Seal

_HAS_ASKED = 2  # As `Head.KEEPS`.
_PRESUMED = "an analysis"  # As `kept_for`: the user has not chosen this, so it lasts for one run.


def complete_steps(index: Index, notify: Notify) -> None:
    """Finish an undo, or the reverse of one, that has begun."""
    saver = Saver(index.id)
    try:
        for state in State.UNDOING, State.REDOING:
            for run in index.logged():
                if run.entry.state == state:
                    room.give_back(run, notify)
                    applying.complete(run, saver)
    finally:
        saver.report(notify)


def undo(index: Index, choice: Choice, notify: Notify, version: str, variables: str) -> bool:
    """Undo the run that stands. Return whether an input of it has been edited."""
    complete_steps(index, notify)
    released = _released(index, choice, version)
    is_edited = _undo(run, choice, notify, variables) if (run := index.standing()) else False
    for run in released:
        run.entry.state = State.STANDS
        is_edited |= _undo(run, choice, notify, variables)
    if any(each.state == State.KEPT for each in index.runs):
        notify("the files are back as they were when --keep was last given")
    return is_edited


def _released(index: Index, choice: Choice, version: str) -> list[LoggedRun]:
    """Return the kept runs that are to be undone after all, newest first.

    Those are the ones whose files were only read, or were kept for another script, such as an
    analysis. On top of them, the script that made them would repeat its updates.
    """
    runs, found = index.logged(), list[LoggedRun]()
    for run in (each for each in reversed(runs) if each.entry.state == State.KEPT):
        entry = run.entry
        if entry.kept_for != _PRESUMED and any(map(_has_changes, runs[entry.number + 1 :])):
            if entry.kept_for in (entry.version, version) or not files.exists(run.log.file):
                break
            if version != entry.version and not choice.undo:
                break  # It may be the analysis, mended. `changed_again` will tell.
        found.append(run)
    return found


def changed_again(run: LoggedRun) -> set[str]:
    """Return the files that a run has changed on top of those kept for another script."""
    paths = set[str]()
    for kept in (each for each in reversed(run.index.logged()) if each.entry.state == State.KEPT):
        if kept.entry.kept_for in (kept.entry.version, run.entry.version):
            break
        paths |= changed_paths(kept.records())
        paths.update(seal.paths if (seal := seals.load(kept)) else ())
    return set(filter(files.is_file, paths and paths & changed_paths(run.records())))


def _has_changes(run: LoggedRun) -> bool:
    return any(record.kind in CHANGES for record in run.log.records())


def _undo(run: LoggedRun, choice: Choice, notify: Notify, variables: str) -> bool:
    index = run.index
    if reason := room.explain(run):
        raise Refused(f"{reason}. {AS_THEY_ARE}")
    folder_times.note_before_undo(run)
    seal = sealed(run)
    choice = side_files.kept_along(run, choice)
    if choice.kept_paths:
        _ask_if_unsynced(run, choice)
    outside.check(run, seal, choice, notify)
    side_files.put_back(run, seal, choice, notify)
    is_edited = looks.has_edited_input(run, seal)
    others = members.others_paths(run, seal, variables, choice)
    plan = conflicts.plan_undo(run, seal, choice, notify, others)
    neighbours.check(run, plan)
    _warn_of_circles(run, seal, notify)
    _warn_of_idle_keep(run, choice, notify)
    applying.start_undo(run, plan)
    run.entry.is_withdrawn |= bool(run.log[Head.REHEARSER])
    index.save()
    complete_steps(index, notify)
    return is_edited or bool(choice.kept_paths)


def keep(index: Index, choice: Choice, notify: Notify, version: str = "") -> None:
    """Leave the files as the last run that did any work left them."""
    complete_steps(index, notify)
    _take_back_rehearsal(index, notify)
    if (run := index.standing()) is None:
        if not index.runs or index.runs[-1].state != State.UNDONE or index.runs[-1].is_withdrawn:
            return
        applying.start_redo(index.logged()[-1])  # Its undo was all that the next run came to.
        index.save()
        complete_steps(index, notify)
        run = index.logged()[-1]
    with suppress(Refused):  # For a log that is missing or stale.
        sealed(run)
        if not (choice.is_kernel and _has_changes(run)) and (earlier := better_than(run)):
            withdraw(run, earlier, notify)
            run = earlier
    if choice.asks:
        _ask_if_unsynced(run, choice)
    if run.log[IS_AHEAD] and choice.asks:
        _ask_if_uneven(run, choice)
    elif early := looks.early_markers(run):
        notify(f"{named(early)} was made ahead of the job's tasks, and may lack its work")
    is_passing = choice.is_presumed or choice.dry_run
    run.entry.state, run.entry.kept_for = State.KEPT, _PRESUMED if is_passing else version


def _take_back_rehearsal(index: Index, notify: Notify) -> None:
    """A dry run or a rehearsal that was cut off has left nothing to go on from."""
    if (run := index.standing()) and run.log[Head.REHEARSER]:
        before = (
            each for each in index.logged()[: run.entry.number] if not each.entry.is_withdrawn
        )
        last = next(reversed(list(before)), None)
        withdraw(run, last if last and last.entry.state == State.UNDONE else None, notify)
        if last and (last.entry.state, last.entry.kept_for) == (State.KEPT, _PRESUMED):
            last.entry.state = State.STANDS


def _ask_if_unsynced(run: LoggedRun, choice: Choice) -> None:
    """A loss of power may have left tasks' outputs with their names, and without their bytes."""
    if not ((seal := seals.load(run)) and seal.is_by_times) or run.log[Head.KEEPS] == _HAS_ASKED:
        return
    declared = {each.path for each in run.records() if each.kind == Kind.DECLARED}
    outputs = [p for p in seal.contents() if files.is_file(p)]
    if not files.exists(f"{run.folder}/{UNDECLARED}"):
        outputs = [path for path in outputs if files.is_within(path, declared)]
    if run.log[Head.KEEPS]:  # It synced each file before it gave that a name.
        inodes = {each.inode for each in run.records() if each.kind == Kind.SIZE}
        outputs = [path for path in outputs if os.lstat(path).st_ino in inodes]
    if not (choice.keep or choice.fresh):
        outputs = [path for path in outputs if files.is_within(path, choice.kept_paths)]
    if outputs:
        run.log[Head.KEEPS] = run.log[Head.KEEPS] if choice.dry_run else _HAS_ASKED
        raise Refused(
            f"the last run's machine was lost, so {named(outputs)} may be incomplete. To have that"
            f" made again, leave out --{'fresh' if choice.fresh else 'keep'}. To go on from the"
            " files as they are, give the same command again"
        )


def _ask_if_uneven(run: LoggedRun, choice: Choice) -> None:
    """Its files may be those of two moments. A new job minds that only if they show it."""
    late = looks.overtaken(records := run.records())
    uneven = looks.uneven_updates(run)
    if late or uneven or not choice.fresh or looks.markers(records):
        run.log[IS_AHEAD] = bool(choice.dry_run)
        harm = (
            f"one of {named(uneven)} may lack an update" if uneven else "a marker may lack its work"
        )
        harm = f"{named(late)} lacks an update" if late else harm
        raise Refused(
            f"the stopped run changed files before those of earlier tasks were on disk, so {harm}."
            f" To undo that run, leave out --{'fresh' if choice.fresh else 'keep'}. To go on from"
            " the files as they are, give the same command again"
        )


def withdraw(run: LoggedRun, earlier: LoggedRun | None, notify: Notify) -> None:
    """Undo a run. If it missed an earlier one's work, put that work back."""
    plan = conflicts.plan_undo(run, sealed(run), Choice(undo=True), notify)
    applying.start_undo(run, plan)
    run.entry.is_withdrawn = True
    if earlier:
        applying.start_redo(earlier)
    run.index.save()
    complete_steps(run.index, notify)


def sealed(run: LoggedRun) -> Seal:
    """Return the seal of a run that has ended. Make it, if its watcher has not."""
    if not files.exists(run.log.file):
        raise finding.missing(run.folder)
    seal = seals.load(run)
    if run.log.whole_bytes() < (seal.log_bytes if seal else run.log[Head.SYNCED]):
        raise finding.stale(run.index)
    if seal:
        return seal
    is_restored = not machines.is_same(machines.identity_of(run.folder), run.entry.identities[1])
    if is_restored and not run.is_copy and not files.exists(f"{run.folder}/ended"):
        raise finding.stale(run.index)  # It was copied while the run was alive.
    room.release(run)
    seal = seals.make(run, set())
    run.log.sync()
    seals.save(run, seal)
    tidying.sweep(run)
    tidying.shrink(run)
    return seal


def _warn_of_idle_keep(run: LoggedRun, choice: Choice, notify: Notify) -> None:
    changed = changed_paths(run.records()) if (kept := choice.kept_paths) else set()
    has_match = any(files.is_within(path, changed) for path in kept)
    if changed and not (has_match or any(files.is_within(path, kept) for path in changed)):
        notify(
            f"the stopped run changed nothing at {named(kept)}, so --keep keeps none of its work"
        )


def _warn_of_circles(run: LoggedRun, seal: Seal, notify: Notify) -> None:
    """A script that goes on from its own files, and ends by itself, would only repeat itself."""
    last = run.index.logged()[run.entry.number - 1]
    if not run.entry.number or looks.may_differ_from(last):
        return
    earlier = seals.load(last) if last.entry.state == State.UNDONE else None
    if earlier and earlier.contents() == seal.contents() and looks.has_seen_own_paths(run):
        notify(
            "the last two runs stopped with the same files, and each was undone. If the script is"
            " to go on from its own files, run it with --keep"
        )


def better_than(run: LoggedRun) -> LoggedRun | None:
    """Return an earlier run whose files this one had undone, and then did nothing in place of."""
    if room.explain(run):
        return None
    if missed := looks.missed_work(run, is_whole=False):
        return missed[0]
    for each in reversed(run.index.logged()[: run.entry.number + 1]):
        if each.entry.state == State.KEPT:
            break
        if _has_changes(each) and not each.entry.is_withdrawn:
            return each if each.entry.state == State.UNDONE else None
    return None
