"""The nodes' news, which a master takes in by turns.

Hundreds of nodes can send more than a master can deal with at once. If it dealt with all that had
arrived before it did anything else, a turn of its loop would take seconds, and each append takes
several turns. So news waits here, in order of arrival, and a turn takes only a slice of it. How
long the oldest has waited says whether the master is behind. See `journal/commits-never-starve.md`.
"""

from collections import deque
from collections.abc import Callable

TURN_SECONDS = 0.04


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
