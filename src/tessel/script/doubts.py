"""How far the output is known not to depend on anything that will be refused.

Most faults are known once the tasks before them have reported, and output waits for that anyway. It
must wait longer for a call that is still being logged, and for updates that are yet to be replayed.
"""

import math
import threading
from typing import Any

from tessel.client.link import Link
from tessel.objects.sharing.aliases import Aliases
from tessel.paths import hooks
from tessel.script.ambient.follower import Follower
from tessel.script.failures import Failures
from tessel.script.printing.output import Output
from tessel.script.replays import Batch, Replays
from tessel.values import gaps


class Doubts:
    def __init__(
        self,
        link: Link,
        aliases: Aliases,
        ambient: Follower,
        replays: Replays,
        failures: Failures,
        lock: threading.RLock,
        output: Output,
    ) -> None:
        self._output = output
        self._link, self._aliases, self._ambient = link, aliases, ambient
        self._replays, self._failures = replays, failures
        self._lock: Any = lock
        self._batches: list[Batch] = []  # Whose first call has settled, and whose replay has not.
        self._sure_until, self._end = 0, math.inf

    def judge(self, settled: int) -> tuple[float, float]:
        """Return the times from which output may be wrong, and from which it is. Any thread may."""
        # A quick task can settle before the thread that called it has logged the call.
        is_logged = settled < self._link.next_ticket or not self._is_calling()
        doubt: float = math.inf if is_logged else self._sure_until
        self._sure_until = settled if is_logged else self._sure_until
        end, begun = self._aliases.sound_until(settled), self._replays.begun
        while begun and begun[0].first_call < settled:
            self._batches.append(begun.popleft())
        unfinished = []
        for batch in self._batches:
            if batch.replay < settled:
                if self._failures.is_misuse(int(batch.replay)):
                    self._end = min(self._end, batch.first_call)
                continue
            unfinished.append(batch)
            if batch.may_run_users_code or self._aliases.has_copies(batch.version):
                doubt = min(doubt, batch.first_call)
        self._batches = unfinished
        return doubt, min(end, self._end)

    def before_print(self) -> None:
        """Raise if the script has done, since its last call or sync, what the next would refuse."""
        if not self._lock._is_owned() and self._lock.acquire(blocking=False):
            try:
                self._ambient.before_print()
                self._aliases.before_print()
                gaps.raise_for_reads()
            finally:
                self._lock.release()

    def before_program(self, *, may_print: bool) -> None:
        """The same, and wait for the verdict: what a program does cannot be withheld."""
        if self._lock._is_owned():
            return
        with hooks.watched():
            self.before_print()
            if self._ambient.take_doubt() or may_print:
                self._output.await_tasks()
            if may_print and self._output.is_in_doubt():
                with self._lock:
                    self._replays.submit()
                self._output.await_tasks()
            self.refuse_before(math.inf)

    def refuse_before(self, ticket: float) -> None:
        """Raise the refusal that is waiting, if it concerns a task before this one."""
        if self._output.refused_from() < ticket:
            self._ambient.check()
            self._aliases.after_sync()

    def _is_calling(self) -> bool:
        if is_free := self._lock.acquire(blocking=False):
            self._lock.release()
        return not is_free
