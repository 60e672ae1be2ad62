"""Going back to a call, within a live run.

The observer keeps a second log for this, in which "old" means "from before the latest call". It is
never synced, and dies with the run. Going back is done with ordinary observed changes, so the
first log covers it as it does any other, and it needs no recovery of its own.
"""

import itertools
from collections.abc import Collection
from pathlib import Path

from tessel.intercept import observer
from tessel.undo import applying, asides, plans, rows
from tessel.undo.choices import Notify
from tessel.undo.jobs import LoggedRun
from tessel.undo.records import FAILED, Head, Kind, Log, changed_paths
from tessel.undo.rewinding import Rewound
from tessel.undo.saving import Saver

_DROPPED_BYTES = 1 << 18  # Of records, at a time.


class Steps:
    def __init__(self, run: LoggedRun, notify: Notify) -> None:
        self._run, self._notify = run, notify
        self._log = Log(f"{run.folder}/steps")
        self._released = 0  # The length of the records that nothing can go back to.
        self._undone: set[int] = set()  # Where those end that have been undone.
        self._numbers = itertools.count()

    def release(self, mark: int) -> None:
        """Free the before-images that only marks before this one need."""
        before = self._released
        for record, end in self._log.scan(self._released):
            if record.mark >= mark:
                break
            if record.kind in (Kind.OLD, Kind.SIZE, Kind.BLOCK):
                Path(record.other).unlink(missing_ok=True)
            self._released = end
        if self._released // _DROPPED_BYTES > before // _DROPPED_BYTES:
            self._log.drop(self._released)

    def undo(self, mark: int, until: int | None, spare: Collection[str]) -> None:
        found = self._log.scan(self._released)
        found = ((r, end) for r, end in found if r.mark >= mark and end not in self._undone)
        later = {end: record for record, end in found if record.state != FAILED}
        going = {end: r for end, r in later.items() if until is None or r.mark < until}
        kept = {*spare, *changed_paths(r for end, r in later.items() if end not in going)}
        model = Rewound(list(going.values()), kept)
        if self._run.log[Head.STEPS_LOST] >= mark or self._run.log[Head.GAVE_UP] or model.lost:
            self._notify("the script's changes after the call that failed stay, for lack of room")
            return
        self._undone.update(going)
        appends = rows.Appends(self._run.log.records())
        own = {n.now: appends.own(n) for n in model.nodes if n.size and rows.is_appended(n)}
        name = f"{asides.FOLDER}/back-{next(self._numbers)}"
        with observer.paused():
            plan = plans.make(self._run, model, own, name)
            applying.prepare(plan)
        for phase in applying.Steps(plan, saver := Saver(self._run.index.id)).forwards():
            phase()
        saver.report(self._notify)
