"""Guessing how long an attempt will take, so that long ones can start early.

Members that start in program order end in another. The script then waits for one long member while
finished ones pile up behind it, and the last long one leaves the cluster idle. A member's length
often follows one of its numbers, such as a count of steps. Where that has held so far, attempts
start at such times that they *end* roughly in program order.
See journal/longest-members-first.md.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field

from tessel.protocol.ahead import MOST_NUMBERS, Place

_LEAST_SAMPLES, _MEMORY_SAMPLES = 8, 256
_LEAST_FIT = 0.7  # The share of the variance that a number has to explain.
_LEAST_SECONDS = 0.05  # The order of shorter tasks hardly matters.
_MOST_WAVES = 8  # Of attempts that are held, and the most that a guess exceeds the mean by.
#: A member starts this many times its length early. With 1, the last long ones still end last, as
#: the short ones move up as the queue empties.
_LEAD = 2
_TINY = 1e-300


@dataclass(slots=True)
class _Line:
    """A running fit of log(seconds) to the log of one number."""

    x: float = 0.0
    y: float = 0.0
    xx: float = 0.0
    xy: float = 0.0
    yy: float = 0.0

    def add(self, x: float, y: float, weight: float) -> None:
        dx, dy, rest = x - self.x, y - self.y, 1 - weight
        self.x, self.y = self.x + weight * dx, self.y + weight * dy
        self.xx = rest * (self.xx + weight * dx * dx)
        self.xy = rest * (self.xy + weight * dx * dy)
        self.yy = rest * (self.yy + weight * dy * dy)

    @property
    def fit(self) -> float:
        return self.xy**2 / spread if (spread := self.xx * self.yy) > _TINY else 0.0


@dataclass(slots=True)
class _Function:
    lines: list[_Line] = field(default_factory=list)  # One for each of its numbers.
    best: int | None = None
    samples: int = 0
    mean_seconds: float = 0.0


class Lengths:
    def __init__(self) -> None:
        self._functions: dict[tuple[str, int], _Function] = {}  # By name, and count of numbers.
        self._last: Place = ()  # Of the attempts so far.
        self._work = 0.0  # The guessed seconds of all those, for each core.
        self._longest = 0.0  # Of the recent guesses, over their function's mean.

    @property
    def waves(self) -> float:
        """How many attempts for each core must be known, for the longest to start in time."""
        return max(0.0, self._longest - 1)

    def learn(self, name: str, numbers: Sequence[float], seconds: float) -> None:
        if not (logs := _logs(numbers)):
            return
        if (known := self._functions.get(key := (name, len(logs)))) is None:
            known = self._functions[key] = _Function([_Line() for _ in logs])
        known.samples = min(known.samples + 1, _MEMORY_SAMPLES)
        known.mean_seconds += (seconds - known.mean_seconds) / known.samples
        for line, x in zip(known.lines, logs, strict=True):
            line.add(x, math.log(max(seconds, _LEAST_SECONDS / 10)), 1 / known.samples)
        fit, best = max((line.fit, at) for at, line in enumerate(known.lines))
        is_known = known.samples >= _LEAST_SAMPLES and known.mean_seconds >= _LEAST_SECONDS
        known.best = best if is_known and fit >= _LEAST_FIT else None

    def start_for(self, name: str, numbers: Sequence[float], place: Place, cores: int) -> float:
        """Return when a new attempt should start, on a clock that only serves to order them.

        It is 0, which is at once, for a call that a member makes after later members' calls.
        """
        if place <= self._last:
            return 0.0
        self._last, self._longest = place, self._longest * (1 - 1 / (_MOST_WAVES * max(cores, 2)))
        known = self._functions.get((name, min(len(numbers), MOST_NUMBERS)))
        if not known or known.best is None:
            return self._work
        line, most = known.lines[known.best], math.log(_MOST_WAVES * known.mean_seconds)
        seconds = math.exp(
            min(line.y + (_logs(numbers)[known.best] - line.x) * line.xy / line.xx, most)
        )
        self._work += seconds / max(cores, 1)
        self._longest = max(self._longest, seconds / known.mean_seconds)
        return max(0.0, self._work - _LEAD * seconds)

    def start_again(self) -> None:
        """The scouts have been dismissed, and the next ones begin from the script's place."""
        self._last = ()


def _logs(numbers: Sequence[float]) -> list[float]:
    """A scout may have sent anything."""
    usable = (abs(each) if math.isfinite(each) else 0.0 for each in numbers[:MOST_NUMBERS])
    return [math.log(max(each, _TINY)) for each in usable]
