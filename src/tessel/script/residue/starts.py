"""Telling the master what calls are to start from."""

from tessel.script.link import Link
from tessel.script.residue.objects import Named, Names
from tessel.values import residue
from tessel.values.residue import Start
from tessel.wire.script import Redo, Report, Retired


def _translated(start: Start, names: Names) -> Start:
    return Start(names.for_worker(start.state), start.most_bytes, start.is_repeated)


class Starts:
    """It collects orders, which the retiring thread then sends."""

    def __init__(self, link: Link, objects: Named) -> None:
        self._link, self._objects = link, objects
        self._primes: dict[int, Start] = {}  # By site.
        self._again: tuple[int, Start] | None = None
        self._stale: list[int] = []
        self._ordered: list[int] = []

    @property
    def takes_back(self) -> bool:
        return self._again is not None

    def run_again(self, report: Report, start: Start) -> None:
        self._again = report.ticket, _translated(start, self._objects.names_in(report.ticket))

    def prime(self, site: int, start: Start, names: Names) -> None:
        """This is for the calls that are not yet sent."""
        self._primes[site] = _translated(start, names)

    def take_back_later(self, site: int, *, in_order: bool) -> None:
        """The site's calls that follow the one that runs again do so too."""
        self._stale.append(site)
        self._ordered += [site] * in_order

    def send_redo(self) -> None:
        assert self._again is not None
        (ticket, start), self._again = self._again, None
        redo = Redo(0, {}, {}, [], self._ordered, {ticket: self._put(start)}, self._stale)
        self._stale, self._ordered, redo.primers = [], [], self._take_primers()
        self._link.redo(redo)
        self._drop([*redo.starts.values(), *redo.primers.values()])

    def send_retired(self, ticket: int) -> None:
        self._link.tell(Retired(ticket, 0, primers := self._take_primers()))
        self._drop([*primers.values()])

    def _take_primers(self) -> dict[int, int]:
        primes, self._primes = self._primes, {}
        return {site: self._put(start) for site, start in primes.items()}

    def _drop(self, blobs: list[int]) -> None:
        for blob in blobs:
            self._link.drop(blob)

    def _put(self, start: Start) -> int:
        return self._link.put([residue.encode(start)])
