"""Runs of one command that have other variables, and other files: `MEMBER=2 python study.py`.

Such a run cannot be told from a resume until it has ended, so it undoes the stopped one as usual.
If it has then done none of that one's work again, those files go back. They do so as the changes of
a new job's stopped run, so that their own member's next run still undoes them.
"""

import os
from typing import NamedTuple

from tessel.undo import applying, files, leftovers, seals, stores
from tessel.undo.footprints import Footprint
from tessel.undo.jobs import Index, LoggedRun
from tessel.undo.plans import Plan
from tessel.undo.saving import Saver

OWNERS = "owners"  #: In the folder of such a run: its paths, by the variables that made them.


class Work(NamedTuple):
    """One file of another member's."""

    variables: str
    path: str
    saved: str  #: Where it waits. After a kill it stays there, like any that is saved.


def take_out(index: Index) -> list[Work]:
    """Move other members' leftovers out of a finished job's store."""
    last, saver = index.logged()[-1], Saver(index.id)
    found, judged = dict[str, Work](), {last.entry.variables}
    for run, plan in leftovers.undone_plans(index):
        owners = files.load(f"{run.folder}/{OWNERS}")
        if run.entry.is_withdrawn or (not owners and run.entry.variables in judged):
            continue
        footprint, seal = Footprint(leftovers.standing_after(run), plan), seals.load(run)
        redone = footprint.redone() | footprint.perhaps_redone()
        tables = set(seal.own_rows if seal else ())  # Members may share those.
        for variables, noted in (owners or {run.entry.variables: footprint.undone}).items():
            paths = footprint.undone.keys() & map(run.relocate, noted) if owners else set(noted)
            if variables not in judged and paths & redone <= tables:
                for path in paths - redone - found.keys():
                    if saved := _save(run, plan, path, footprint.undone[path], saver):
                        found[path] = Work(variables, path, saved)
            judged.update([variables] * bool(paths))
    saver.report(lambda text: None)
    return list(found.values())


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
