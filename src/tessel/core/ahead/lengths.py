"""Guessing how much of a member's work lies ahead, so that long ones can start early.

A *member* is the calls from one of a spine's skips to the next. Members that start in program order
end in another. The script then waits for one long member while finished ones pile up behind it, and
the last ones leave the cluster idle. So each attempt starts ahead of its member's turn by twice
the work that the member has left, and members *end* roughly in program order.

A call's length often follows one of its numbers, such as a count of steps. The work after it is
learned from the members that the script has passed. See journal/longest-members-first.md.

Once a spine has come to the loop's end, the last members of several calls form a *finale*: they
share one turn, and so end together. Otherwise 40 members on 32 slots would take as long as 64.
"""

import bisect
import math
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from operator import attrgetter

from tessel.protocol.ahead import MOST_NUMBERS, Place

_LEAST_SAMPLES, _MEMORY_SAMPLES = 8, 256
_LEAST_FIT = 0.7  # The share of the variance that a number has to explain.
_LEAST_SECONDS = 0.05  # The order of shorter tasks hardly matters.
_MOST_WAVES = 8  # Of attempts that are held, and the most that a guess exceeds the mean by.
#: An attempt starts early by this many times the work that is left. With 1, the last long members
#: still end last, as the short ones move up as the queue empties.
_LEAD = 2
_MOST_CALLS = 256  # Of one member. Later ones start at once.
_STEPS_OVER_LONGEST = 1.25  # If a member's longest call is more of it, it counts as one step.
_WARY_WAVES = 8  # Of members, after a wrong guess has thrown some away.
_FINALE_WAVES = 1.75  # With more, the script has more members to get through after the last task.
_FINALE_SECONDS = 0.1  # Of a member, for each core. With less, that costs more than a finale gains.
_LEADERS = (
    9  # The script's first member and its lookouts' are in no finale, as their ends are news.
)
_AT_ONCE = -_LEAD * _MOST_WAVES - _FINALE_WAVES  # No other start is earlier.
_TINY = 1e-300
_START = attrgetter("start")


@dataclass(slots=True)
class _Line:
    """A running fit of y to x, which forgets old samples."""

    samples: int = 0
    x: float = 0.0
    y: float = 0.0
    xx: float = 0.0
    xy: float = 0.0
    yy: float = 0.0

    def add(self, x: float, y: float) -> None:
        self.samples = min(self.samples + 1, _MEMORY_SAMPLES)
        dx, dy, rest = x - self.x, y - self.y, 1 - (weight := 1 / self.samples)
        self.x, self.y = self.x + weight * dx, self.y + weight * dy
        self.xx = rest * (self.xx + weight * dx * dx)
        self.xy = rest * (self.xy + weight * dx * dy)
        self.yy = rest * (self.yy + weight * dy * dy)

    @property
    def fit(self) -> float:
        return self.xy**2 / spread if (spread := self.xx * self.yy) > _TINY else 0.0

    def at(self, x: float) -> float:
        has_slope = self.samples >= _LEAST_SAMPLES and self.xx > _TINY
        return self.y + (x - self.x) * self.xy / self.xx if has_slope else self.y


@dataclass(slots=True)
class _Function:
    lines: list[_Line]  # Of log(seconds), to the log of each of its numbers.
    best: int | None = None
    seconds: _Line = field(default_factory=_Line)  # Only for their mean.

    def guess(self, logs: list[float]) -> float:
        if self.best is None:
            return self.seconds.y
        most = math.log(_MOST_WAVES * self.seconds.y)
        return math.exp(min(self.lines[self.best].at(logs[self.best]), most))


@dataclass(slots=True)
class _Member:
    start: Place
    turn: float  # The members before it, for each core.
    #: By place, each attempt's function and its seconds, which are 0 until it has ended.
    calls: dict[Place, tuple[str, float]] = field(default_factory=dict)


class Lengths:
    def __init__(self) -> None:
        self._functions: dict[tuple[str, int], _Function] = {}  # By name, and count of numbers.
        #: By a call's function and its rank in its member: the seconds after it, fitted to its own.
        self._rests = defaultdict[tuple[str, int], _Line](_Line)
        self._whole = _Line()  # The seconds of a member, fitted to those of its longest call.
        self._members: list[_Member] = []  # That the script has yet to pass.
        self._last: Place = ()  # Of the attempts so far.
        self._turn = self._wary_until = 0.0
        self._longest = 0.0  # Of the recent guesses, over a member's mean.
        self._has_later_calls = self._has_last_member = False
        self._cores = 0

    @property
    def finale(self) -> float:
        """The turn that all later members share. If that changes, ask for their starts again."""
        is_worth_it = not self._whole.samples or self._whole.y > _FINALE_SECONDS * self._cores
        is_due = self._has_last_member and self._has_later_calls and is_worth_it
        return self._turn - _FINALE_WAVES if is_due else math.inf

    @property
    def waves(self) -> float:
        """How many more members for each core must be known, for all to start in time."""
        may_have_steps = self._has_later_calls and not self._whole.samples
        return max(0.0, self._longest - 1) + (self._is_steered or may_have_steps)

    @property
    def _is_steered(self) -> bool:
        """Whether members have several steps, and take turns at them."""
        has_steps = self._whole.y > max(_LEAST_SECONDS, _STEPS_OVER_LONGEST * self._whole.x)
        return has_steps and self._turn >= self._wary_until

    def begin_member(self, place: Place, cores: int) -> None:
        if not self._members or place > self._members[-1].start:
            self._turn += 1 / max(cores, 1)
            self._longest *= 1 - 1 / (_MOST_WAVES * max(cores, 2))
            self._members.append(_Member(place, self._turn))
            self._has_last_member, self._cores = False, cores

    def end_spine(self, place: Place) -> None:
        """One has ended, with its last call there."""
        self._has_last_member |= 0 < self._count_to(place) == len(self._members)

    def is_in_finale(self, place: Place) -> bool:
        count = self._count_to(place)
        is_leader = count <= _LEADERS * (not self._whole.samples)
        return not is_leader and self._members[count - 1].turn > self.finale

    def start_for(self, name: str, numbers: Sequence[float], place: Place) -> float:
        """Return when a new attempt should start, on a clock that only serves to order them."""
        is_late, self._last = place <= self._last, max(place, self._last)
        if not (member := self._member_at(place)) or len(member.calls) >= _MOST_CALLS:
            return _AT_ONCE
        rank = sum(each < place for each in member.calls)
        member.calls[place] = name, 0.0
        self._has_later_calls |= rank > 0
        known = self._functions.get((name, len(logs := _logs(numbers))))
        seconds = known.guess(logs) if known else 0.0
        is_last = self.is_in_finale(place)
        is_learned = self._is_steered and (self._whole.samples >= _LEAST_SAMPLES or not is_last)
        if is_learned and (rest := self._rests.get((name, rank))):
            share = min((seconds + max(0.0, rest.at(seconds))) / self._whole.y, _MOST_WAVES)
        elif is_last and rank and not is_learned:
            share = 1 / (1 + rank)  # The member that has had the fewest calls goes next.
        elif is_late and (rank or not is_last):
            return _AT_ONCE
        else:
            share = seconds / known.seconds.y if known and known.best is not None else 1.0
        self._longest = max(self._longest, share)
        if is_last:
            return self.finale - _LEAD * share
        return start if (start := member.turn - _LEAD * share) > 0 else _AT_ONCE

    def learn(self, name: str, numbers: Sequence[float], place: Place, seconds: float) -> None:
        """An attempt has ended."""
        if (member := self._member_at(place)) and place in member.calls:
            member.calls[place] = name, seconds
        logs = _logs(numbers)
        if (known := self._functions.get(key := (name, len(logs)))) is None:
            known = self._functions[key] = _Function([_Line() for _ in logs])
        known.seconds.add(0, seconds)
        if known.seconds.y < _LEAST_SECONDS:
            known.best = None
            return
        for line, x in zip(known.lines, logs, strict=True):
            line.add(x, math.log(max(seconds, _LEAST_SECONDS / 10)))
        fit, best = max(((line.fit, at) for at, line in enumerate(known.lines)), default=(0, 0))
        is_known = fit >= _LEAST_FIT and known.lines[best].samples >= _LEAST_SAMPLES
        known.best = best if is_known else None

    def pass_to(self, place: Place) -> None:
        """The script has got there, so the members before it make no more calls."""
        passed = max(0, self._count_to(place) - 1)
        for member in self._members[:passed]:
            calls = [member.calls[each] for each in sorted(member.calls)]
            if calls and all(lengths := [seconds for _, seconds in calls]):
                self._whole.add(max(lengths), rest := sum(lengths))
                for rank, (name, seconds) in enumerate(calls):
                    self._rests[name, rank].add(seconds, rest := rest - seconds)
        del self._members[:passed]

    def start_again(self, *, has_wasted: bool) -> None:
        """The scouts have been dismissed, and the next ones begin from the script's place.

        Steering has twice as many members under way, and so doubles what a wrong guess wastes.
        """
        self._last, self._members, self._has_last_member = (), [], False
        if has_wasted and self._whole.samples:
            self._wary_until = self._turn + _WARY_WAVES

    def _member_at(self, place: Place) -> _Member | None:
        return self._members[count - 1] if (count := self._count_to(place)) else None

    def _count_to(self, place: Place) -> int:
        return bisect.bisect(self._members, place, key=_START)


def _logs(numbers: Sequence[float]) -> list[float]:
    """A scout may have sent anything."""
    usable = (abs(each) if math.isfinite(each) else 0.0 for each in numbers[:MOST_NUMBERS])
    return [math.log(max(each, _TINY)) for each in usable]
