"""Trials of calls that an earlier run has done, and may have shown the script.

To take such a call back would run its done readers again. So it first runs aside, with nothing
stored. If it makes the same outputs, they stand, and that run only says what it leaves.
"""

from collections.abc import Callable

from tessel.client.link import Link
from tessel.protocol.script import LEFT_OUT
from tessel.protocol.work import Trial
from tessel.values import residue
from tessel.values.residue import Left, Start


class Rehearsals:
    def __init__(self, link: Link) -> None:
        self._link = link
        self.due: tuple[int, Start] | None = None  #: Its call can retire only after `try_due`.
        self._last = 0, b""  # A ticket, and what it left.

    def left_by(self, ticket: int, start: Start) -> Left | None:
        """Return None if the run is now `due`, or has given no answer."""
        (tried, data), self._last = self._last, (ticket, b"")
        if tried != ticket:
            self.due = ticket, start
        return residue.decode_left(data) if data and not self.due else None

    def try_due(self, meanwhile: Callable[[], None], is_due: Callable[[], bool]) -> None:
        if self.due:
            (ticket, start), self.due = self.due, None
            blob = self._link.put([residue.encode(start)])
            data = self._link.try_call(ticket, Trial.CLEAN, [], meanwhile, is_due, blob)
            self._link.drop(blob)
            if data not in (b"", LEFT_OUT):
                self._last = ticket, residue.decode_sample(data).left
