"""Keeping a notebook's variables usable after a call has failed, or an interrupt has cancelled it.

Line by line the cell stops at that call, the *cut*. Here it has run on, so its variables hold
versions that will never be made, or that line by line do not exist yet. As the cell ends, each gets
what it had at the cut. If the cluster has freed that, it gets the nearest that is still to be had.

writes   objects that calls have written
stores   variables, items and attributes to which their results were assigned
"""

from tessel.client.link import Link
from tessel.objects.renaming.objects import Objects
from tessel.script.salvage.stores import Stores
from tessel.script.salvage.writes import Writes
from tessel.script.start.hosted import ipython


class Salvage:
    def __init__(self, link: Link, objects: Objects) -> None:
        self.is_wanted = bool(ipython())
        self.writes, self.stores = Writes(link, objects), Stores(link)
        self._link = link
        self._raised_at = 0  # The next ticket. Later calls are made line by line too.

    @property
    def obstacle(self) -> str:
        """Why the running cell would lose a value if its calls were cancelled, if it would."""
        return self.writes.obstacle or self.stores.obstacle

    def saw_raise(self) -> None:
        self._raised_at = self._raised_at or self._link.next_ticket

    def go_back(self, cut: int) -> list[str]:
        """Say what is not as it was at the cut. If there is none, only mend what has failed."""
        if not (self._raised_at and self.is_wanted):
            return []
        end = self._link.next_ticket if cut else self._raised_at
        return [*self.writes.go_back(cut, end), *self.stores.go_back()]

    def end_cell(self) -> None:
        self._raised_at = 0
        self.writes.clear()
        self.stores.clear()
