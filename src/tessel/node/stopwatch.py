"""How long a task has run, for its `timeout`.

Time counts only as the node sees it pass, look by look. So a pause of the node or of its machine
costs the task one look. Nor is it charged while it waits for a core, or for a reader of its text.
"""

from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

_LOOKS, _SHORTEST_SECONDS, _LONGEST_SECONDS = 20, 0.01, 1.0


class Sample(NamedTuple):
    now: float
    state: str  #: As `ps` shows it.
    ran: float  #: Seconds on a core, so far.
    held: float  #: Seconds of waiting for one, or for the reader.


def sample(pid: int, now: float, stalled_seconds: float) -> Sample:
    state, ran_ns, waited_ns = "", 0, 0
    with suppress(OSError):  # It has just ended, or the kernel keeps no such times.
        state = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b") ")[2][:1].decode()
        ran_ns, waited_ns, _ = map(int, Path(f"/proc/{pid}/schedstat").read_bytes().split())
    return Sample(now, state, ran_ns / 1e9, waited_ns / 1e9 + stalled_seconds)


class Stopwatch:
    def __init__(self, timeout: float) -> None:
        #: Between looks.
        self.interval = min(max(timeout / _LOOKS, _SHORTEST_SECONDS), _LONGEST_SECONDS)
        self.seconds = 0.0
        self.stopped_seconds = 0.0  #: Those in which a signal had stopped the worker.
        self._last: Sample | None = None

    def look(self, new: Sample | None) -> None:
        """Take a sample from inside the task's code, or None from outside it."""
        old, self._last = self._last, new
        if old is None or new is None:
            return
        passed = new.now - old.now - (new.held - old.held)
        seconds = self.interval if passed > 2 * self.interval else max(passed, 0.0)
        if new.state == "T":
            self.stopped_seconds += seconds
        elif not (new.state == "R" and new.ran == old.ran > 0):  # A wait shows only as it ends.
            self.seconds += seconds
