"""Keeping a notebook's variables usable after a failure.

A call that needs a failed task's output never runs, so what it writes has no newest version. Line
by line the cell stops before that call, and the variable keeps what it had.
"""

from tessel.client.future import pending_version, set_version
from tessel.client.link import Link, Value
from tessel.objects.containers import Search
from tessel.objects.renaming.objects import Objects
from tessel.protocol.script import Report
from tessel.script.start.hosted import ipython


class Salvage:
    def __init__(self, link: Link, objects: Objects) -> None:
        self._link, self._objects = link, objects
        self.is_wanted = bool(ipython())
        self.earlier: dict[int, int] = {}  #: For the running cell: what each version went on from.
        self._raised_at = 0  # The next ticket. Later calls are made line by line too.

    def saw_raise(self) -> None:
        self._raised_at = self._raised_at or self._link.next_ticket

    def end_cell(self) -> None:
        if self._raised_at and self.earlier:
            for cell in self._objects.all_cells():
                if not (cell.covered or cell.logs) and (data := self._last_made(cell.version)):
                    self._objects.update([(cell, data)])
            search = Search(paths=False)
            search.add(list(ipython().user_ns.values()))
            for future in search.futures:
                if data := self._last_made(version := pending_version(future)):
                    set_version(future, self._link.put([data]))
                    self._link.drop(version)
        self._raised_at = 0
        self.earlier.clear()

    def _last_made(self, newest: int) -> bytes | None:
        """Return None if the newest was made, or if none is at hand."""
        version = newest
        if version not in self.earlier or version >= self._raised_at:
            return None
        while isinstance(value := self._fetch(version), Report):
            if (version := self.earlier.get(version, 0)) == 0:
                return None
        return None if version == newest else bytes(value)

    def _fetch(self, version: int) -> Value:
        return self._link.fetch([version], partial=True)[0]
