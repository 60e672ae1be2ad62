"""Seeing early that a loop over futures is too long to be lifted whole.

Such a loop ends by waiting for all of them, so lifting its start gains nothing.
"""

from collections.abc import Iterable

from tessel.script.future import Future, pending_version

_SURE_STEPS = 64


class Walks:
    """The loops that follow one run of calls, whose versions are below `end`."""

    def __init__(self, end: int) -> None:
        self._end = end
        self._by_place: dict[int, tuple[int, int, int]] = {}  # The version, step and streak.

    def steps_left(self, place: int, operands: Iterable[object]) -> int:
        """Note an operation. If its place steps evenly through the run, say how often it will."""
        versions = [pending_version(each) for each in operands if type(each) is Future]
        version = max((each for each in versions if each < self._end), default=0)
        last, last_step, streak = self._by_place.get(place, (0, 0, 0))
        step = version - last
        streak = streak + 1 if step == last_step and step > 0 else 0
        self._by_place[place] = version, step, streak
        return (self._end - version) // step if streak >= _SURE_STEPS else 0
