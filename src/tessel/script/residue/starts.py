"""Telling the master what calls are to start from."""

from msgspec.structs import replace

from tessel.client.link import JobStopped, Link
from tessel.protocol.script import Redo, Report, Retired
from tessel.script.residue.firsts import Firsts
from tessel.script.residue.objects import Named, Names
from tessel.script.residue.verdicts import Verdicts
from tessel.values import residue
from tessel.values.joins import Joins
from tessel.values.residue import Keys, Settings, Sighting, Start


class Starts:
    """It collects orders, which the retiring thread then sends."""

    def __init__(self, link: Link, objects: Named, firsts: Firsts) -> None:
        self._link, self._objects, self._firsts = link, objects, firsts
        self.verdicts = Verdicts(link)  #: They are sent before their calls' results are let go.
        self._primers: dict[int, Start] = {}  # By site.
        self._unsent: set[int] = set()  # Of those sites.
        self._again: dict[int, Start] = {}  # By ticket.
        self.variables: Settings = {}  #: What the call whose turn it is has to find.
        self.keys: dict[int, Keys] = {}  #: Likewise for its `defaultdict`s, by its ticket.
        self._joins: dict[int, Joins] = {}  # And for its copies.
        self._missed: dict[int, tuple[int, Joins]] = {}  # By site, the last call that lacked those.
        self._void: set[int] = set()  # See `Start`.
        self.is_trial = False  #: See `Redo`.
        self._stale: list[int] = []
        self._ordered: list[int] = []

    @property
    def takes_back(self) -> bool:
        return bool(self._again)

    def run_again(self, report: Report, start: Start) -> None:
        self._again[report.ticket] = self.for_call(report, start)

    def for_call(self, report: Report, start: Start) -> Start:
        if start.variables is None:
            start = replace(start, variables=self.variables)
        return self._translated(start, self._objects.names_in(report.ticket))

    def _translated(self, start: Start, names: Names) -> Start:
        filled = [*names.for_worker(self._firsts.made.copy())]
        return replace(start, state=names.for_worker(start.state), filled=filled)

    def run_with(self, report: Report, variables: Settings) -> None:
        """Have a call run again as its line's do, but for its variables."""
        self._again[report.ticket] = replace(self._primer(report.site), variables=variables)

    def prime(self, site: int, start: Start, names: Names) -> None:
        """This is for the calls that are not yet sent."""
        start = replace(start, variables=self._primer(site).variables, keys=self._primer(site).keys)
        self._primers[site] = self._translated(start, names)
        self._unsent.add(site)

    def prime_with(self, site: int, variables: Settings) -> None:
        self._primers[site] = replace(self._primer(site), variables=variables)
        self._unsent.add(site)

    def _primer(self, site: int) -> Start:
        return self._primers.get(site) or Start(is_own=True)

    def run_with_keys(self, report: Report, *, and_later_calls: bool) -> None:
        """Have a call run again as its line's do, but for `keys`."""
        self._again[report.ticket] = primer = self._primer(report.site)
        if and_later_calls:
            self._primers[report.site] = replace(primer, keys=self.keys[report.ticket])
            self._unsent.add(report.site)
            self._stale.append(report.site)

    def accepts_joins(self, report: Report, made: Joins, wanted: Joins) -> bool:
        """If a worker has guessed wrong, have the call run again."""
        self._joins = {report.ticket: wanted}
        if made == wanted:
            return True
        site, primer = report.site, self._primer(report.site)
        last, self._missed[site] = self._missed.get(site), (report.ticket, wanted)
        if last == self._missed[site]:
            raise JobStopped("a worker has not joined the copies that a call got; this is a bug")
        self._again[report.ticket] = primer
        is_steady = last and last[1] == wanted and not (wanted.overlaps or wanted.dicts)
        if is_steady and primer.likely_joins != wanted:
            self._primers[site] = replace(primer, likely_joins=wanted)
            self._unsent.add(site)
            self._stale.append(site)
        return False

    def take_back_later(self, site: int, *, in_order: bool) -> None:
        """The site's calls that follow the one that runs again do so too."""
        self._stale.append(site)
        self._ordered += [site] * in_order

    def shun_workers(self, site: int, void: dict[int, Sighting]) -> None:
        """No call is to run again in a worker that has made one of these, which are by name."""
        if any(void[name].has_silent_heirs for name in void.keys() - self._void):
            self.take_back_later(site, in_order=False)
        self._void.update(void)

    def send_redo(self) -> None:
        again, self._again = self._again, {}
        for ticket in again.keys() & self.keys.keys():
            again[ticket] = replace(again[ticket], keys=self.keys[ticket])
        for ticket in again.keys() & self._joins.keys():
            again[ticket] = replace(again[ticket], joins=self._joins[ticket])
        starts = {ticket: self._put(start) for ticket, start in again.items()}
        redo = Redo(0, {}, {}, [], self._ordered, starts, self._stale)
        self._stale, self._ordered, redo.primers = [], [], self._take_primers()
        redo.is_trial, self.is_trial = self.is_trial, False
        self._link.redo(redo)
        self._drop([*redo.starts.values(), *redo.primers.values()])

    def send_retired(self, ticket: int) -> None:
        self.verdicts.send()
        self._link.tell(Retired(ticket, 0, primers := self._take_primers()))
        self._drop([*primers.values()])

    def _take_primers(self) -> dict[int, int]:
        sites, self._unsent = self._unsent, set()
        return {site: self._put(self._primers[site]) for site in sites}

    def _drop(self, blobs: list[int]) -> None:
        for blob in blobs:
            self._link.drop(blob)

    def _put(self, start: Start) -> int:
        return self._link.put([residue.encode(replace(start, void=sorted(self._void)))])
