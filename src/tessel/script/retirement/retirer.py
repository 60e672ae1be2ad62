"""Retiring tasks in program order.

Tasks that used no undeclared file settle as their reports arrive. One that did, and all behind it,
wait here for a thread that checks its reads and makes its writes. Only then do they settle, so
nothing that they printed or raised has been seen, and the master has withheld their results.
"""

import os
import threading
from collections import deque
from collections.abc import Callable
from itertools import compress, islice
from operator import not_

from tessel.client.link import JobStopped, Link
from tessel.client.threads import is_own_thread
from tessel.paths import deeds
from tessel.paths.facade import Files
from tessel.paths.turns import turn_at, updated_by
from tessel.protocol.files import LateWrite
from tessel.protocol.script import MAX_USES_BYTES, Report, Retired, Untrack
from tessel.protocol.tags import WROTE, tag_of
from tessel.script.retirement.checks import Settled, Stale
from tessel.script.retirement.gifts import Gifts
from tessel.script.retirement.late import LateWrites
from tessel.script.retirement.order import Order
from tessel.script.retirement.routines import find_repeats
from tessel.script.retirement.validation import Validator
from tessel.script.retirement.writes import Writes
from tessel.system.conditions import Condition
from tessel.usercode.sites import Sites
from tessel.values import untracked

# The script's changes to files wait for a batch. Each large ticket in it holds a descriptor.
_BATCH_TASKS, _BATCH_FETCHES, _BATCH_BYTES = 1024, 64, 256 * 2**20
_AHEAD_TASKS, _AHEAD_FETCHES, _AHEAD_BYTES = 32768, 128, 2**30


class Retirer:
    def __init__(
        self,
        link: Link,
        files: Files,
        sites: Sites,
        is_void: Callable[[int], bool],
        settle: Callable[[int, list[Report]], None],
    ) -> None:
        """See `Failures.is_void`. `settle` takes the fields of a `Progress`."""
        disk, table, names, dates, past, written, looks, _, twins = files.parts
        self._link, self._disk, self._past, self._settle = link, disk, past, settle
        self._writes = writes = Writes(
            disk, table, names, dates, past, looks, written, sites, twins
        )
        self._gifts = gifts = Gifts(link, past, sites, Order(past, dates))
        late = LateWrites(link, disk, table, past, looks)
        self.validator = Validator(link, files.parts, gifts, writes, late, is_void)
        files.on_caught, files.on_fatal = self.caught, self.stop_behind
        files.on_server = gifts.note_server
        self._process = os.getpid()
        self._queue: deque[Settled] = deque()
        self._reported = 1  # The queue has the reports of all tasks before this ticket.
        self._is_busy = self._is_closed = False
        self._changed = Condition()
        self._thread = threading.Thread(target=self._run, name="tessel-retire", daemon=True)
        # Failed tasks that the script may not get past. No later task's writes are made meanwhile.
        self._failures: deque[int] = deque()
        self._caught: set[int] = set()
        self._survived: set[int] = set()
        self._waited_past = 0  # A ticket.
        self.behind = 0  #: The failure that is holding writes back, if any.
        self._late, link.on_late_write = late, self._on_late_write
        untracked.listeners.append(self._untrack)
        for path in untracked.paths:
            self._untrack(path)

    def defers(self, settled: int, reports: list[Report]) -> bool:
        """Take a `Progress`, unless it can settle at once."""
        with self._changed:
            self._reported = settled
            is_busy = self._is_busy or self._late.arrived or self._late.waiting
            if not is_busy and not any(report.uses or report.crash for report in reports):
                self._failures += (report.ticket for report in reports if report.failed)
                return False
            self._queue += map(Settled, reports)
            self._wake()
            return True

    def caught(self, ticket: int) -> None:
        """The script has seen a failure, which may yet end it."""
        self._caught.add(ticket)

    def before_waiting(self, version: int, is_fetch: bool) -> None:
        """The script has got past the failures that it saw. A fetch can raise any other."""
        if is_own_thread():
            return
        with self._changed:
            self._waited_past = max(self._waited_past, 0 if is_fetch else version)
            while self._caught:
                self._survived.add(self._caught.pop())
            if self.behind and self._failure() != self.behind:
                self.behind = 0
                self._link.tell(Retired(self._link.settled))
                self._changed.notify()

    def later_reports(self) -> list[Report]:
        """Return those that wait behind the task whose turn it is, with their tickets' data."""
        with self._changed:
            self._unfold(_AHEAD_TASKS)
            rest = self._first(_AHEAD_TASKS, _AHEAD_FETCHES, _AHEAD_BYTES)[1:]
        self.validator.load(rest)
        return [task.report for task in rest if task.uses is not None]

    def await_late_writes(self) -> None:
        """Make or refuse what tasks' helpers have written. Workers look only now and then."""
        late, link = self._late, self._link

        def are_dealt_with() -> bool:
            are_due = late.arrived or any(ticket < link.settled for ticket in late.waiting.copy())
            return bool(self.behind) or not are_due

        link.take_last_look(are_dealt_with)

    def stop_behind(self, failure: int) -> None:
        """That failure ends the run, though the script may have waited past it."""
        self._stop()
        if self._thread.ident is not None:
            self._link.tell(Retired(self._link.settled, failure))

    @property
    def is_at_rest(self) -> bool:
        """Whether its thread is sure to hold no lock."""
        return not self._is_busy or bool(self.behind)

    def enter_scout(self) -> None:
        """A scout leaves earlier tasks to the script, and has no thread but its own."""
        self._queue.clear()
        self._failures.clear()
        self._is_busy, self.behind, self._changed = False, 0, Condition()
        self._thread = threading.current_thread()

    def retire_here(self) -> None:
        """In a scout, do what the thread would. No failure holds writes back."""
        while self._is_busy:
            self._waited_past = self._reported
            self._retire(self._before_failure())

    def close(self) -> None:
        untracked.listeners.remove(self._untrack)
        self._stop()

    def _stop(self) -> None:
        with self._changed:
            self._is_closed = True
            self._changed.notify()
        if self._thread.ident is not None:
            with self._disk.lock:  # A batch that is being written ends first.
                pass

    def _on_late_write(self, write: LateWrite) -> None:
        with self._changed:
            self._late.arrived.append(write)
            self._wake()

    def _wake(self) -> None:
        self._is_busy = True
        if self._thread.ident is None:
            self._thread.start()
        self._changed.notify()

    def _untrack(self, path: str) -> None:
        if os.getpid() == self._process:
            self._link.tell(Untrack(os.fsencode(path)))

    def _failure(self) -> int:
        failures = self._failures
        while failures and (failures[0] < self._waited_past or failures[0] in self._survived):
            self._survived.discard(failures.popleft())
        return failures[0] if failures else 0

    def _run(self) -> None:
        try:
            while (batch := self._next_batch()) is not None:
                self._retire(batch)
        except (JobStopped, RuntimeError) as error:
            self._link.stop(str(error))
        except BaseException as error:
            self._link.stop(f"a task's undeclared files could not be checked or written: {error!r}")
            if not isinstance(error, OSError):
                raise

    def _next_batch(self) -> list[Settled] | None:
        with self._changed:
            while not self._is_closed:
                if self._is_busy and not self.behind:
                    if (batch := self._before_failure()) or not self._queue:
                        return batch
                    self.behind = self._failure()
                    self._link.tell(Retired(self._link.settled, self.behind))
                    self._link.settle(self._link.settled)  # Somebody may be waiting for this.
                self._changed.wait()
        return None

    def _before_failure(self) -> list[Settled]:
        batch, has_failed = [], bool(self._failure())
        for task in self._first(_BATCH_TASKS, _BATCH_FETCHES, _BATCH_BYTES):
            if has_failed and tag_of(task.report.uses) & WROTE:
                break
            batch.append(task)
            has_failed |= task.report.failed
        return batch

    def _first(self, count: int, fetches: int, room: int) -> list[Settled]:
        tasks = []
        for task in islice(self._queue, count):
            tasks.append(task)
            if task.report.uses > MAX_USES_BYTES:
                fetches, room = fetches - 1, room - task.report.uses
                if fetches <= 0 or room <= 0:
                    break
        return tasks

    def _unfold(self, count: int) -> None:
        """Give each of the first so many tasks a report of its own. Hold `_changed`."""
        tasks: list[Settled] = []
        while self._queue and len(tasks) < count:
            task = self._queue.popleft()
            tasks += map(Settled, task.report.unfolded()) if task.report.repeats else [task]
        self._queue.extendleft(reversed(tasks))

    def _retire(self, batch: list[Settled]) -> None:
        routines = find_repeats(batch)
        whole = list(compress(batch, map(not_, routines)))
        if any(task.report.repeats for task in whole):
            with self._changed:
                self._unfold(sum(len(task.report.tickets) for task in batch))
            return
        self.validator.load(whole)
        replacing = [t for t in whole if t.uses and any(read.old for read in t.uses.reads)]
        for task in whole if replacing else ():
            self._past.learn(task.report.ticket, task.report.data)
        if replacing:
            last = next(compress(reversed(batch), reversed(routines)), replacing[-1])
            self._past.await_entry(max(last.report.tickets[-1], replacing[-1].report.ticket))
        updated = (path for task in whole if task.uses for path in updated_by(task.uses))
        with turn_at(updated), self._disk.lock:
            if self._is_closed:
                return
            self._late.sort()
            self._writes.before_check(batch)
            count, stale = self.validator.check(batch, routines)
            self._writes.make(batch[:count])
            with self._changed:
                rest = self._queue[count] if count < len(self._queue) else None
                settled = rest.report.ticket if rest else self._reported
            self._late.make(batch[:count], settled)
        reports = []
        for task, routine in zip(batch[:count], routines, strict=False):
            if task.uses is not None or not routine:
                reports.append(task.report)
            if task.uses:
                deeds.note_undeclared(self._link, task.report.ticket, task.uses)
        with self._changed:
            for _ in range(count):
                self._queue.popleft()
            self._failures += (report.ticket for report in reports if report.failed)
        self._gifts.forget_before(settled)
        self._settle(settled, reports)
        judge = self.validator.judges.residue
        with self._changed:
            self._link.settle(settled)
            judge.starts.send_retired(settled)
            self._is_busy = bool(self._queue or self._late.arrived) or self._reported > settled
        if stale:
            self._redo(stale)
        elif judge.starts.takes_back:
            judge.starts.send_redo()
            self._go_back_to(settled)
        else:  # A running task may hold the trial's slot until its signal has been passed on.
            judge.try_due(self._sort_late, lambda: bool(self._late.arrived))

    def _sort_late(self) -> None:
        with self._disk.lock:
            if self._is_closed:
                raise JobStopped("the script has ended")
            self._late.sort()

    def _redo(self, stale: list[Stale]) -> None:
        with self._changed:
            self._unfold(_AHEAD_TASKS)
            first, *rest = self._first(_AHEAD_TASKS, _AHEAD_FETCHES, _AHEAD_BYTES)
        self.validator.load(rest)
        with turn_at(each.path for each in stale), self._disk.lock:
            self._gifts.plan(first, stale, rest, self.validator.new_checker())
        self._gifts.send()
        self._go_back_to(first.report.ticket)

    def _go_back_to(self, ticket: int) -> None:
        self._late.before_redo(ticket)
        with self._changed:
            self._queue.clear()
            self._reported, self._is_busy = ticket, False
            self._link.tell(Retired(ticket))
