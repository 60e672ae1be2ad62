"""Runs of one command that have other variables, and other files: `MEMBER=2 python study.py`.

Such a run cannot be told from a resume until it has ended, so it undoes the stopped one as usual.
If it has then done none of that one's work again, those files go back. They do so as the changes of
a new job's stopped run, so that their own member's next run still undoes them.
"""

import os
from typing import NamedTuple

from tessel.undo import applying, files, leftovers, looks, seals, stores
from tessel.undo.choices import Choice, Refused
from tessel.undo.footprints import Footprint
from tessel.undo.jobs import Index, LoggedRun
from tessel.undo.plans import Plan
from tessel.undo.records import changed_paths
from tessel.undo.saving import Saver

OWNERS = "owners"  #: In the folder of such a run: its paths, by the variables that made them.


class Work(NamedTuple):
    """One file of another member's."""

    variables: str
    path: str
    #: Where it waits. After a kill it stays there, like any that is saved. One that a stranger has
    #: changed has none: it has stayed in place, for its own member to ask about.
    saved: str


def others_paths(run: LoggedRun, seal: seals.Seal, variables: str, choice: Choice) -> set[str]:
    """Return those of other members than this one. Refuse if one of its own cannot be undone."""
    noted = files.load(f"{run.folder}/{OWNERS}") or {}
    owners = {owner: set(map(run.relocate, paths)) for owner, paths in noted.items()}
    changed = changed_paths(run.records()) if owners else set()
    for path in owners.pop(variables, set()) - seal.paths.keys():
        if not (choice.undo or files.is_within(path, {*changed, *choice.kept_paths})):
            raise Refused(
                f"the stopped job changed {path}, and so has someone else. An earlier run has saved"
                f" its original. Put there what this run is to start from, and add --keep {path}"
            )
    return set[str]().union(*owners.values())


def take_out(index: Index) -> tuple[list[Work], set[int]]:
    """Move other members' leftovers out of a finished job's store.

    Return too the runs that hold older work of theirs. If that returned, nothing would undo it.
    """
    last, saver, outdated = index.logged()[-1], Saver(index.id), set[int]()
    found, judged, others = dict[str, Work](), {last.entry.variables}, set[str]()
    for run, plan in leftovers.undone_plans(index):
        owners = files.load(f"{run.folder}/{OWNERS}")
        if run.entry.is_withdrawn or (not owners and run.entry.variables in judged):
            continue
        footprint, seal = Footprint(leftovers.standing_after(run), plan), seals.load(run)
        redone = footprint.redone() | footprint.perhaps_redone()
        tables = set(seal.own_rows if seal else ())  # Members may share those.
        for variables, noted in (owners or {run.entry.variables: footprint.undone}).items():
            if variables in others:
                outdated.add(run.entry.number)
            paths = footprint.undone.keys() & map(run.relocate, noted) if owners else set(noted)
            # After an edit, updates would return in any case, and so be applied twice.
            has_updates = any(files.exists(path) or path in tables for path in paths - redone)
            is_other = paths & redone <= tables or (has_updates and looks.is_edited_since(run))
            if paths and is_other and variables not in judged:
                others.add(variables)
            if is_other and variables not in judged:
                for path in paths - redone - found.keys():
                    if saved := _save(run, plan, path, footprint.undone[path], saver):
                        found[path] = Work(variables, path, saved)
                for path in map(run.relocate, noted) if owners else ():
                    if path in plan.kept or (seal and path not in seal.paths):
                        found.setdefault(path, Work(variables, path, ""))
            judged.update([variables] * bool(paths))
    saver.report(lambda text: None)
    outdated.update(each.number for each in index.runs if each.variables in others)
    return list(found.values()), outdated


def _save(run: LoggedRun, plan: Plan, path: str, leftover: str, saver: Saver) -> str | None:
    if files.is_folder(path) or not leftovers.is_work(leftover, path, run.index.directory):
        return None
    if leftover:
        files.move(leftover, saved := saver.place_for(path, stores.root_of(leftover)))
        return saved
    for each in plan.rewrites:
        if each.then == path and leftovers.can_rewrite(each):
            applying.write_later(
                each, saved := saver.save_copy(path, path, stores.root_of(each.later))
            )
            files.sync([saved])
            os.unlink(each.later)
            return saved
    return None
