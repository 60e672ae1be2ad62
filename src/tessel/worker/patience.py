"""How long a task's end is put off for what the task has left running."""

import sys
import time
from collections.abc import Iterable

from tessel.worker.processes import seconds_used

#: For a helper, which may never come to rest.
GRACE_SECONDS = 5.0
IDLE_SECONDS = 30.0
_WORK_SECONDS = 1.5  # Of a core, in that time. What only polls uses less.


class Patience:
    """It lasts for as long as the processes that it waits for are seen to work."""

    def __init__(self, task: str) -> None:
        self._task = task
        self._began = self._renewed = self._checked = time.monotonic()
        self._used: float | None = None
        self._has_told = False

    @property
    def waited(self) -> float:
        return self._checked - self._began

    def pause(self) -> None:
        time.sleep(min(0.0002 + self.waited / 10, 0.25))
        self._checked = time.monotonic()

    def lasts(self, pids: Iterable[int], name: str, *, is_brief: bool = False) -> bool:
        if self.waited < 1:
            return True
        used = sum(map(seconds_used, pids))
        if self._used is None or abs(used - self._used) > _WORK_SECONDS:
            self._used, self._renewed = used, self._checked
        if self._checked - self._renewed > (GRACE_SECONDS if is_brief else IDLE_SECONDS):
            return False
        if self.waited > 2 * IDLE_SECONDS and not self._has_told:
            self._has_told = True
            print(f"tessel: task {self._task} waits for {name}, which it started", file=sys.stderr)
        return True
