"""Noticing a task that may be blocked for good. It is left to run: a long sleep looks the same."""

from contextlib import suppress

import psutil

NOTICE_SECONDS = 600.0
_LOOKS = 10  # In that time.
_IDLE_SHARE = 0.001  # Of a core. A thread that only wakes to wait again takes less.


class Stillness:
    """One worker's."""

    def __init__(self) -> None:
        self._turns = self._still_looks = 0
        self._used = self._looked_at = 0.0

    def is_news(self, pid: int, turns: int, now: float) -> bool:
        """Return True once, when a task has used no CPU for long. `turns` tells tasks apart."""
        if turns != self._turns:
            self._turns, self._still_looks, self._looked_at = turns, -1, now
        if now < self._looked_at + (pause := NOTICE_SECONDS / _LOOKS):
            return False
        before, self._used, self._looked_at = self._used, _seconds_used(pid), now
        is_still = self._still_looks < 0 or abs(self._used - before) <= _IDLE_SHARE * pause
        self._still_looks = self._still_looks + 1 if is_still else 0
        return self._still_looks == _LOOKS


def _seconds_used(pid: int) -> float:
    """By a process and all below it."""
    seconds = 0.0
    with suppress(psutil.Error):
        for process in (worker := psutil.Process(pid)), *worker.children(recursive=True):
            seconds += sum(process.cpu_times()[:4])
    return seconds
