"""Guessing which values a loop over futures will want next, to save it a round trip for each.

Calls from one loop have evenly spaced versions. When single fetches step evenly too, the master is
asked for the next few as well, and sends those that are small and done. They are then kept until
the job ends, like any fetched version, so the guess grows only while it keeps being right.
"""

_MAX_VERSIONS = 1024


class Lookahead:
    def __init__(self) -> None:
        self._values: dict[int, bytes] = {}
        self._last = self._step = self._streak = 0

    def take(self, version: int) -> bytes | None:
        """Note that the script wants a version, and return it if it came ahead of need."""
        step = version - self._last
        self._streak = self._streak + 1 if step == self._step else 0
        self._last, self._step = version, step
        return self._values.pop(version, None)

    def guess(self, version: int, next_ticket: int) -> list[int]:
        """Return the versions that are likely to be wanted after this one."""
        later = range(version, next_ticket, max(1, self._step))
        return (
            list(later[1 : min(self._streak, _MAX_VERSIONS)])
            if min(version, self._step) > 0
            else []
        )

    def keep(self, values: dict[int, bytes]) -> None:
        self._values = values
