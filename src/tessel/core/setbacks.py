"""When work that keeps coming back, as from full disks, means that a job can get no further."""

from collections.abc import Iterable

from tessel.core.attempts import Unit

#: A worker's death costs its task no retry. But a task that is `FELLED` this often has failed.
MAX_KILLS = 8
#: Other kills are never its error. After so many in a row with nothing else going on, a job stops.
MAX_FUTILE_KILLS = 32
STUCK_SECONDS = 60.0
_CALM_SECONDS = 30.0  # Well over the longest pause that a setback earns a node.
_GRACE_SECONDS = 10.0


class Setbacks:
    """A run of them, with no task done and no long calm between."""

    def __init__(self) -> None:
        self._first = self._last = 0.0
        self._longest = 0.0  # That an attempt lasted before it came back.
        self._executed = -1

    def note(self, now: float, sent_at: float, executed: int) -> None:
        """An attempt that was sent then has come back. `executed` counts the tasks done."""
        if executed != self._executed or sent_at - self._last > _CALM_SECONDS:
            self._first, self._longest = now, 0.0
        self._last, self._executed = now, executed
        self._longest = max(self._longest, now - sent_at)

    def are_hopeless(self, underway: Iterable[Unit]) -> bool:
        """A unit that is older than they are, or has far outlasted them all, may yet succeed."""
        oldest = max(self._first, self._last - 2 * self._longest - _GRACE_SECONDS)
        is_long = self._last - self._first > STUCK_SECONDS
        return is_long and all(unit.sent_at > oldest for unit in underway)
