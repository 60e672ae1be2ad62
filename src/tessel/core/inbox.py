"""The nodes' news, which a master takes in by turns.

Hundreds of nodes can send more than a master can deal with at once. If it dealt with all that had
arrived before it did anything else, a turn of its loop would take seconds, and each append takes
several turns. So news waits here, in order of arrival, and a turn takes only a slice of it. How
long the oldest has waited says whether the master is behind. See `journal/commits-never-starve.md`.
"""

from collections import deque
from collections.abc import Callable

TURN_SECONDS = 0.04
_SWAMPED_SECONDS, _WARY_SECONDS = 1.0, 120.0
_REST_OVER_ROUND, _LONGEST_ROUND_SECONDS = 1, 1.0


class Inbox:
    def __init__(self) -> None:
        self._waiting: deque[tuple[float, Callable[[], object]]] = deque()

    def __len__(self) -> int:
        return len(self._waiting)

    def put(self, deal_with: Callable[[], object], now: float) -> None:
        self._waiting.append((now, deal_with))

    def take_turn(self, clock: Callable[[], float]) -> None:
        """Deal with the oldest news, until there is none or the turn's time is up."""
        waiting, end = self._waiting, clock() + TURN_SECONDS
        while waiting and clock() < end:
            waiting.popleft()[1]()

    def lag(self, now: float) -> float:
        return now - self._waiting[0][0] if self._waiting else 0.0


class Throttle:
    """Spreads out the dispatch of a master that news has lately swamped.

    A unit costs less to send than to take in. So a slow master that has caught up would fill every
    slot at once, and fall further behind when those units end. Only rounds that leave work over are
    followed by a rest, so a master that keeps up loses nothing by one late turn.
    """

    def __init__(self) -> None:
        self._wary_until = self._rests_until = self._sent_at = 0.0

    def allows(self, now: float, lag: float, *, was_cut_short: bool) -> bool:
        """Call before each round. `was_cut_short` is of the one in the turn before."""
        if lag > _SWAMPED_SECONDS:
            self._wary_until = now + _WARY_SECONDS
        if was_cut_short and now < self._wary_until:
            spent = min(now - self._sent_at, _LONGEST_ROUND_SECONDS)
            self._rests_until = now + _REST_OVER_ROUND * spent
        self._sent_at = now
        return now >= self._rests_until
