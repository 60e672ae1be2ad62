"""How long a task has run, for its `timeout`.

Time counts only as the node sees it pass, look by look. So a pause of the node or of its machine
costs the task one look. Nor is it charged while it or its programs wait for a core, for a
reader of its text, or for a disk. But it is if another file system hangs while the node's answers.
"""

import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from tessel.node.memory import family_of
from tessel.system.stopped import is_stopped, state_of

_LOOKS, _SHORTEST_SECONDS, _LONGEST_SECONDS = 20, 0.01, 1.0


class Sample(NamedTuple):
    now: float
    state: str  #: As `ps` shows it.
    ran: float  #: Seconds on a core, so far.
    held: float  #: Seconds of waiting for one, or for the reader.
    is_hung: bool = True  #: In state D: whether a thread has waited so ever since the last look.


class Sampler:
    """Follows the threads of a worker and of its programs, which come and go."""

    def __init__(self, cores: int) -> None:
        self._cores = cores
        self._times: dict[str, tuple[int, int]] = {}  # By thread: how long it has run, and waited.
        self._ran = self._held = self._last = 0.0

    def take(self, pid: int, now: float, stalled_seconds: float) -> Sample:
        times, states, is_hung = {}, set(), False
        ran = waited = 0.0
        for thread in _threads(pid):
            with suppress(OSError):  # It has just ended, or the kernel keeps no such times.
                states.add(state := state_of(thread))
                ran_ns, waited_ns, _ = map(int, Path(thread, "schedstat").read_bytes().split())
                times[thread] = ran_ns, waited_ns
                before = self._times.get(thread, (0, 0))
                is_hung |= state == "D" and ran_ns == before[0]
                ran += max(ran_ns - before[0], 0) / 1e9
                waited = max(waited, (waited_ns - before[1]) / 1e9)  # Their waits overlap.
        # Threads that wait for each other have had all the cores that the task asked for.
        self._held += min(waited, max(now - self._last - ran / self._cores, 0.0))
        self._times, self._ran, self._last = times, self._ran + ran, now
        state = "T" if is_stopped(pid) else next((s for s in "RD" if s in states), "S")
        return Sample(now, state, self._ran, self._held + stalled_seconds, is_hung)


def _threads(pid: int) -> Iterator[str]:
    members = [pid]
    with suppress(OSError):  # One has just ended.
        members = family_of(pid)
    for member in members:
        with suppress(OSError):
            yield from (entry.path for entry in list(os.scandir(f"/proc/{member}/task")))


class Stopwatch:
    def __init__(self, timeout: float) -> None:
        #: Between looks.
        self.interval = min(max(timeout / _LOOKS, _SHORTEST_SECONDS), _LONGEST_SECONDS)
        self.seconds = 0.0
        self.stopped_seconds = 0.0  #: Those in which a signal had stopped the worker.
        self._last: Sample | None = None

    def look(self, new: Sample | None, *, is_excused: bool = False) -> None:
        """Take a sample from inside the task's code, or None from outside it."""
        old, self._last = self._last, new
        if old is None or new is None or is_excused:
            return
        passed = new.now - old.now - (new.held - old.held)
        seconds = self.interval if passed > 2 * self.interval else max(passed, 0.0)
        if new.state == "T":
            self.stopped_seconds += seconds
        elif new.state == "D" and not new.is_hung:
            self.seconds += min(seconds, new.ran - old.ran)
        elif not (new.state == "R" and new.ran == old.ran > 0):  # A wait shows only as it ends.
            self.seconds += seconds
