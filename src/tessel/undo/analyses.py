"""An edited run that looks for a stopped run's files, and changes none of them.

It is no resume, but an *analysis*, and belongs on top of those files. That is known only when it
ends. So it is then undone, and run again with the files kept. See `script.start.second_go`.
"""

import time

from tessel.undo import looks, plans
from tessel.undo.choices import Refused
from tessel.undo.footprints import Footprint
from tessel.undo.jobs import LoggedRun
from tessel.undo.records import IS_AHEAD, Head

_MOST_SECONDS = 5.0  # Of CPU time, for following one run. After that, an analysis is asked about.


class Analysis(Refused):
    """The run is undone, and the stopped one's files are back. It may be run again on those."""


def is_analysis(run: LoggedRun, earlier: LoggedRun) -> bool:
    """Ask about a run that has missed an earlier one's work."""
    footprint = Footprint([run], plans.load(earlier))
    is_apart = not (footprint.redone() or footprint.perhaps_redone())
    return is_apart and _can_follow(run, earlier)


def _can_follow(run: LoggedRun, earlier: LoggedRun) -> bool:
    """One with other variables may be another member, whose own run is still to be resumed."""
    is_same_member = run.entry.variables == earlier.entry.variables
    return is_same_member and looks.is_edited_since(earlier) and not earlier.log[IS_AHEAD]


class Outlook:
    """Follows a live run."""

    def __init__(self, run: LoggedRun) -> None:
        self._run, self._length, self._seconds, self._has_missed = run, -1, 0.0, False
        earlier = (each for each in looks.undone_before(run) if _can_follow(run, each))
        self._plans = list(map(plans.load, earlier))

    def has_missed(self) -> bool | None:
        """Whether it has looked for such files by now. None if it can be no analysis any more."""
        if self._plans and (length := self._run.log[Head.LENGTH]) != self._length:
            began = time.thread_time()
            found = [(plan, Footprint([self._run], plan)) for plan in self._plans]
            found = [(plan, each) for plan, each in found if each.undone and not each.redone()]
            self._has_missed = any(each.missed(set()) for _, each in found)
            self._length, self._seconds = length, self._seconds + time.thread_time() - began
            self._plans = [plan for plan, _ in found if self._seconds < _MOST_SECONDS]
        return self._has_missed if self._plans else None
