"""The one validation: whether what a task assumed is what it would have found line by line.

Every task passes it at its turn, whether it ran after its call, ahead of it for a scout, or in an
earlier run. A task that made no assumption has nothing to show.
"""

import math
import os
from collections.abc import Callable
from functools import cached_property
from typing import TYPE_CHECKING, NamedTuple

import msgspec

from tessel.client.link import Link
from tessel.paths.facade import Parts
from tessel.protocol.script import Distrust, Report
from tessel.script.retirement.checks import Checker, Settled, Stale, Unchecked
from tessel.script.retirement.gifts import Gifts
from tessel.script.retirement.keepers import Keepers, keeping_of
from tessel.script.retirement.late import LateWrites
from tessel.script.retirement.old_folders import OldFolders
from tessel.script.retirement.routines import Routine
from tessel.script.retirement.writes import Writes
from tessel.values import joins, untracked
from tessel.values.report import read_report
from tessel.values.uses import Uses

if TYPE_CHECKING:
    from tessel.objects.sharing.aliases import Aliases
    from tessel.objects.sharing.defaults import Defaults
    from tessel.script.residue.judge import Judge


class Judges(NamedTuple):
    """Of all but files. They need NumPy, and so come with the first call."""

    residue: "Judge"  #: Of what tasks leave in their process.
    keys: "Defaults"  #: Of the keys that their look-ups add.
    copies: "Aliases"  #: Of the copies of one object that they get.


class Validator:
    """Hold the disk's lock for `check`."""

    def __init__(
        self,
        link: Link,
        parts: Parts,
        gifts: Gifts,
        writes: Writes,
        late: LateWrites,
        is_void: Callable[[int], bool],
    ) -> None:
        self._link, self._disk, self._past = link, parts.disk, parts.past
        self._written, self._hints, self._is_void = parts.written, parts.hints, is_void
        self._gifts, self._writes, self._late = gifts, writes, late
        self._keepers, self._folder = Keepers(link), os.getcwd()
        self._distrusted: set[int] = set()  # Sites.
        self.judges: Judges

    def new_checker(self) -> Checker:
        checker = Unchecked if self._disk.is_private else Checker
        return checker(self._past, self._written, self._keepers, self._gifts.order)

    @cached_property
    def _old_folders(self) -> OldFolders:
        return OldFolders(self._link.ready().notes, self._folder)

    def check(
        self, batch: list[Settled], routines: list[Routine | None]
    ) -> tuple[int, list[Stale]]:
        """Return how many tasks can retire together, and what the next one read that is stale."""
        checker, first_late = self.new_checker(), min(self._late.waiting, default=math.inf)
        seen: set[tuple[bytes, bool]] = set()
        # Whether only declared outputs have changed any path, and no file has two names.
        is_calm = not (self._late.is_busy or self._writes.has_twins)
        for count, (task, routine) in enumerate(zip(batch, routines, strict=True)):
            if routine:
                if is_calm and routine.looks <= seen and self._repeats(task.report, routine):
                    continue
                if task.report.repeats:  # As the first of the next batch, it is unfolded.
                    return count, []
                self.load([task])
                self._past.learn(task.report.ticket, task.report.data)
            if first_late < task.report.ticket:  # A helper's writes come before later calls'.
                return count, []
            if self._is_void(task.report.ticket):
                task.uses = Uses()
                continue
            if task.report.crash and not self.judges.residue.accepts_crash(task.report):
                return count, []
            if task.uses is None:
                continue
            is_calm &= not (task.uses.writes or any(read.twins for read in task.uses.reads))
            content = read_report(task.report.data)
            # What it was given is known only once all before it have settled.
            if content.joins and (count or not self._accepts_joins(task.report, content.joins)):
                return count, []
            self._late.before_check(task)
            is_bare = not (content.residue or content.defaults or self._late.waiting)
            is_known = all((read.name, False) in seen for read in task.uses.reads)
            if is_bare and is_known and checker.is_as_replaced(task):
                continue
            if not (checker.can_tell(task) and all(map(checker.knows_times, task.uses.reads))):
                return count, []
            self._old_folders.refuse(
                use.path for uses in (task.uses.reads, task.uses.writes) for use in uses
            )
            for read in task.uses.reads:
                if (look := (read.name, read.is_listing)) not in seen:  # The disk is locked.
                    seen.add(look)
                    self._disk.run.saw(read.path, listed=read.is_listing)
            fetches, stale = self._past.fetches, checker.stale_reads(task)
            is_first = not self._gifts.passed[site := task.report.site]
            is_suspect = self._past.fetches > fetches or (
                is_first and self._gifts.has_strayed(site)
            )
            if is_suspect and site not in self._distrusted:
                self._distrusted.add(site)
                self._link.tell(Distrust(site))
            if stale:
                if count:  # What it is given, or let off, depends on all before it being on disk.
                    return count, []
                if stale := self._gifts.standing(task, stale):
                    return 0, stale
            if doubts := checker.doubts(task):
                return count, [] if count else doubts
            for read in task.uses.reads:
                if read.guarded:
                    self._gifts.guards.check(task.report, read)
                if read.program:
                    self._gifts.note_unfollowed(task.report, read.program)
            residue, keys = content.residue, content.defaults
            if keys and not self.judges.keys.accepts(task.report, keys, self.judges.residue.starts):
                return count, []
            if residue and not self.judges.residue.accepts(task.report, residue):
                return count, []
            if keys:
                self.judges.keys.retire(task.report, keys)
            self._keepers.retire(keeping_of(task.uses))
            self._gifts.passed[site] += 1
            if task.uses.writes:
                self._hints.saw_writer()
                checker.add_writes(task)
                if self._writes.reach_twins(task.uses.writes):
                    return count + 1, []
        return len(batch), []

    def _repeats(self, report: Report, routine: Routine) -> bool:
        if report.failed or any(map(self._is_void, tickets := report.tickets)):
            return False
        return routine.retire(tickets, self._past.history)

    def _accepts_joins(self, report: Report, data: bytes) -> bool:
        joined = joins.decode(data)
        wanted = self.judges.copies.joins_for(report, joined.unseen)
        return wanted is None or self.judges.residue.starts.accepts_joins(
            report, joined.joins, wanted
        )

    def load(self, tasks: list[Settled]) -> None:
        """Read what these tasks have used, unless that is known."""
        tasks = [task for task in tasks if task.report.uses and task.uses is None]
        large = [task.report.ticket for task in tasks if not task.report.data]
        fetched = iter(self._link.fetch(large, partial=True, early=True) if large else ())
        for task in tasks:
            data = task.report.data or next(fetched)
            task.uses, report = Uses.load(b"" if isinstance(data, Report) else data)
            task.report = msgspec.structs.replace(task.report, data=report)
            self._keepers.learn(keeping_of(task.uses))
            if untracked.paths:
                reads = task.uses.reads
                reads[:] = [r for r in reads if r.keeping or not untracked.is_untracked(r.path)]
