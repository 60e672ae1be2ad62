"""The script's side of `Accumulate`.

Such a task gets a recorder, and its log of updates is an ordinary output. Built-in tasks replay the
logs on the accumulator, in batches and in program order. Batches never end by time or by the
size of the logs, so that every run of a script submits the same tasks.
"""

import array

from tessel.script.link import Link
from tessel.script.printing.output import Output
from tessel.script.renaming.cell import Cell
from tessel.script.sites import Site, Sites
from tessel.values.calls import PackedTask
from tessel.values.catalog import catalog
from tessel.values.marks import Ref

#: An accumulator's logs are replayed when it has this many, and everyone's after this many in all.
_PER_REPLAY, _IN_ALL = 32, 2048
_BATCH_BYTES = 4 * 2**20


class Replays:
    def __init__(self, link: Link, task: PackedTask, sites: Sites, output: Output) -> None:
        self.submitted = 0
        self._link, self._task, self._sites, self._output = link, task, sites, output
        self._waiting: dict[Cell, None] = {}
        self._logs = 0

    def add(self, cell: Cell, log: int, site: Site) -> bool:
        """Note a call's log. Return whether `submit_due` must follow, once the call is entered."""
        self._waiting[cell] = None
        cell.sites.append(site.number)
        cell.logs.append(log)
        self._logs += 1
        return self._logs >= _IN_ALL or _is_due(cell)

    def submit_due(self, cells: list[Cell]) -> None:
        if self._logs >= _IN_ALL:
            self._logs = 0
            self.submit()
        self.submit(list(filter(_is_due, cells)))

    def submit(self, cells: list[Cell] | None = None) -> None:
        """Replay the logs of these cells, or of all."""
        for cell in list(self._waiting) if cells is None else cells:
            if not cell.logs:
                continue
            versions = [cell.version, *cell.logs]
            self._output.before_call()
            refs = tuple(map(Ref, versions))
            ticket = self._task.submit(cell.sites[0], refs, writes=(cell.version,))
            for version in versions:
                self._link.drop(version)
            if len(set(cell.sites)) > 1:
                self._sites.of_replays[ticket] = array.array("i", cell.sites)
            cell.version, cell.logs, cell.sites = ticket + 1, [], []
            if cell.is_plain:
                self._task.packer.holdings.forget([cell.version])
            del self._waiting[cell]
            self.submitted += 1


def _is_due(cell: Cell) -> bool:
    # An `add` method of the user's must see the globals as they are now.
    may_run_users_code = bool(catalog.portable or catalog.tracked) and not cell.is_plain
    if may_run_users_code or len(cell.logs) >= _PER_REPLAY:
        return True
    # Logs wait in the store, and each may be as large as the accumulator.
    return cell.is_plain and len(cell.logs) * cell.regions[0].nbytes >= _BATCH_BYTES
