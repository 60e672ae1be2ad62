"""Outputs that share an object with an argument, as when a task returns its own parameter.

Line by line, a change to the shared object shows on both sides. Here the two are copies. That is
harmless until one of them changes while the script still has the other, and then it is an error.

Only the worker can tell that something is shared, so each call *lends* its mutable arguments until
its report is in. A report of sharing makes a *link*, which is checked when the result is synced,
and again at each barrier and at the end. A link ends when a writer reports that it has *released*
the object, unchanged: it replaced the entry, or copied from it.

By the time of a check the script may have dropped a side. Keeping every side would keep every
version, so only the first calls of each site are *watched* (see `tessel.script.watches`).
"""

import collections
import gc
import weakref
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

from tessel.script.copies import Chains, Contents, Copy, Link
from tessel.script.future import Future, set_loan, set_value
from tessel.script.kept import Keeper
from tessel.script.link import Link as Line
from tessel.script.loans import Handle, Loan, gone, own_fingerprint
from tessel.script.plan import is_fixed, unwrap
from tessel.script.sites import Site
from tessel.script.watches import Watches
from tessel.values import hooks
from tessel.values.releases import MAX_FOLLOWED
from tessel.values.report import Part, Shared, TaskReport

if TYPE_CHECKING:
    from tessel.script.waits import Waiter

__all__ = ["Aliases", "Loan"]

_FIRST_PRUNE = 64


class Aliases:
    def __init__(self, line: Line, waiter: "Waiter") -> None:
        self.contents = Contents(line, waiter)
        self._line = line
        self._keeper = Keeper(waiter.objects.references_to, own_fingerprint)
        # These four are filled on the link's thread.
        self._reported: dict[int, tuple[Site, list[Shared]]] = {}  # By ticket.
        self._shared_fingerprints: set[int] = set()
        self._releases: dict[int, list[tuple[int, int]]] = {}  # By ticket.
        self._new_releases: collections.deque[int] = collections.deque()
        self._watches, self._chains = Watches(line, self._keeper, self._reported), Chains()
        hooks.let_go, hooks.is_followed = self._watches.let_go, self._keeper.is_watched
        waiter.objects.note_write = self.note_write
        self._due: list[Due] = []
        self._latest: dict[tuple[Site, int], Loan] = {}  # By the id of the first written object.
        self._read: set[int] = set()  # Versions of the results among those due.
        self._links: list[Link] = []
        #: The ticket of the last release, by a handle's id and a fingerprint.
        self._released: dict[tuple[int, int], tuple[int, Handle]] = {}
        self._prune_at = _FIRST_PRUNE
        self._checking = False

    def take_report(self, ticket: int, site: Site, report: TaskReport) -> None:
        if report.shared:
            self._reported[ticket] = site, report.shared
            for shared in report.shared:
                self._shared_fingerprints.update(*(part[:2] for part in shared.parts))
        if report.released:
            self._releases[ticket] = report.released
            self._new_releases.append(ticket)
        while self._new_releases and self._new_releases[0] < self._line.settled:
            oldest = self._new_releases.popleft()
            if not any(found in self._shared_fingerprints for _, found in self._releases[oldest]):
                del self._releases[oldest]

    def lend(
        self, site: Site, values: tuple[Any, ...], keywords: Any, written: Any, ticket: int
    ) -> Loan:
        """Note a call's arguments. `written` has one object for each output after the results."""
        key = site, id(written[0]) if written else 0
        loan = self._latest.get(key)
        if loan is None or not loan.is_for(values):
            loan = Loan(site, list(map(self._handle, values)), tuple(keywords))
            if not self._watches.consider(loan, ticket):
                self._latest[key] = loan
        if written:
            loan.tickets.append(ticket)
            if not loan.written:
                self._note_writer(loan, written)
        return loan

    def lend_results(self, loan: Loan, results: tuple[Future, ...]) -> None:
        loan.results = list(map(weakref.ref, results))
        for result in results:
            set_loan(result, loan)

    def note_replay(self, accumulator: object, site: Site, ticket: int) -> None:
        """A replay has no result, and releases what the accumulator did not keep."""
        loan = Loan(site, [], ())
        loan.tickets.append(ticket)
        self._note_writer(loan, [accumulator])

    def note_write(self, result: Future) -> None:
        """A task is about to get a result to write. It is kept, in case an argument changes too."""
        loan = result._tessel_loan
        set_loan(result, None)
        self._watches.note_use(result, loan)
        self._watches.follow_result(result, loan)
        if loan.watch or any(handle() is not None for handle in (*loan.arguments, *loan.results)):
            self._add_due(Due(loan, weakref.ref(result), result._tessel_version, result))

    def note_read(self, result: Future) -> None:
        loan = result._tessel_loan
        if loan.watch is not None:
            self._watches.note_use(result, loan)
        if (version := result._tessel_version) not in self._read:
            self._read.add(version)
            self._add_due(Due(loan, weakref.ref(result), version))

    def on_sync(self, result: Future, version: int, loan: Loan | None) -> None:
        """A result that is known to share something has been fetched."""
        self._line.wait(version)
        if not (found := self._sharing_of(version)):
            return
        site, sharing = found
        loan = loan or Loan(site, [], ())
        for shared in sharing:
            if shared.whole and (source := loan.find(shared, self._handle))() is not None:
                set_value(result, source())
                return
        holder = weakref.ref(result) if loan.watch else self._handle(result)
        self._watches.follow_result(result, loan)
        if loan.watch or len(self._links) > self._prune_at:
            self._prune()
        links = self._links_to(holder, loan, sharing, version)
        self._links += links
        for link in links:
            if link.holder.side is holder and self._has_changed(link.source):
                raise link.refusal()

    def after_sync(self) -> None:
        self.contents.clear()
        self._watches.after_sync()

    def check(self) -> None:
        """Raise if a shared object has changed. Every task must have settled."""
        self._watches.let_go()
        self._prune()
        links, self._links = self._links, []
        newest = {(id(link.holder.side), link.site, link.parameter): link for link in links}
        seen = [[self._may_be_seen(copy, link) for copy in link[:2]] for link in links]
        try:
            for link, (holder_seen, source_seen) in zip(links, seen, strict=True):
                latest = newest[id(link.holder.side), link.site, link.parameter].holder.since
                if self._disagrees(link, holder_seen, source_seen, link.holder.since < latest):
                    raise link.refusal()
        finally:
            self.contents.clear()
        self._links += links

    def forget(self, instance: object) -> None:
        """Give up every reference to an array, whose owner needs to have the only one."""
        if type(instance) is np.ndarray:
            self._watches.unpin(instance)
            self._keeper.forget(instance)
            gc.collect(1)

    def _handle(self, value: Any) -> Handle:
        value = unwrap(value)
        if type(value) is Future:
            return weakref.ref(value)
        return gone if is_fixed(value) and type(value) is not tuple else self._keeper.keep(value)

    def _note_writer(self, loan: Loan, written: Any) -> None:
        loan.written = list(map(self._handle, written))
        self._watches.note_writer(loan)
        self._add_due(Due(loan, None, 0))

    def _add_due(self, due: "Due") -> None:
        self._due.append(due)
        if len(self._due) > self._prune_at:
            self._prune()

    def _prune(self) -> None:
        """Turn settled loans into links, and forget those that can no longer matter."""
        settled, waiting = self._line.settled, self._due
        self._due, self._latest, self._read = [], {}, set()
        for due in waiting:
            loan, result, version, _ = due
            sides = loan.written if result is None else [result]
            if loan.watch is None and all(side() is None for side in sides):
                continue
            if (version or loan.tickets[-1]) < settled:
                self._settle(due)
            elif (
                result is None
                or loan.watch
                or any(side() is not None for side in (*loan.arguments, *loan.results))
            ):
                self._due.append(due)
                self._read.add(version)
                if result is None and loan.arguments and loan.watch is None:
                    self._latest[loan.site, id(loan.written[0]())] = loan
        self._watches.close_settled()
        self._links = [link for link in self._links if self._may_matter(link)]
        self._prune_at = _FIRST_PRUNE + 2 * (len(self._due) + len(self._links))

    def _settle(self, due: "Due") -> None:
        loan, result, version, kept = due
        if not self._reported:
            return
        if result is not None:
            sharing = (self._sharing_of(version) or (None, []))[1]
            self._links += self._links_to(result, loan, sharing, version, kept)
            return
        first_written = (len(loan.results) or 1) if loan.arguments else 0
        newest: dict[str, tuple[Shared, int]] = {}
        for ticket in loan.tickets:
            for index, found in self._releases.get(ticket, ()):
                if index < len(loan.written):
                    self._released[id(loan.written[index]), found] = ticket, loan.written[index]
            for shared in self._reported.get(ticket, (None, []))[1]:
                newest[repr(shared)] = shared, ticket
        for shared, ticket in newest.values():
            if 0 <= (index := shared.output - first_written) < len(loan.written):
                self._links += self._links_to(loan.written[index], loan, [shared], ticket)

    def _links_to(
        self,
        holder: Handle,
        loan: Loan,
        sharing: list[Shared],
        since: int,
        kept: object = None,
    ) -> list[Link]:
        watch, links = loan.watch, []
        for shared in sharing:
            side = loan.find(shared, self._handle)
            parts = watch.parts.get(id(side), []) if watch else []
            for ours, theirs, position, window in shared.parts:
                if len(parts) == shared.size > 0:
                    source = Copy(parts[position], theirs, since, True, window)
                else:
                    source = Copy(side, theirs, since, window is not None, window)
                evidence = (watch,) if watch else ()
                link = Link(
                    Copy(holder, ours, since), source, loan.site, shared.parameter, evidence, kept
                )
                links.append(link)
                if watch is not None:
                    links += self._chains.extend(link)
        return links

    def _sharing_of(self, version: int) -> tuple[Site, list[Shared]] | None:
        for ticket in range(version - 1, max(0, version - 1024), -1):
            if ticket in self._reported:
                site, sharing = self._reported[ticket]
                output = version - ticket - 1
                mirrored = [_mirror(shared) for shared in sharing if shared.partner == output]
                return site, [shared for shared in sharing if shared.output == output] + mirrored
        return None

    def _may_matter(self, link: Link) -> bool:
        if self._is_released(link.holder) or self._is_released(link.source):
            return False
        return link.was_read_stale() or any(
            changed.may_differ() and (other.side() is not None or link.has_witness(other))
            for changed, other in (link[:2], link[1::-1])
        )

    def _may_be_seen(self, copy: Copy, link: Link) -> bool:
        return link.has_witness(copy) or self._watches.is_named(copy.side)

    def _disagrees(self, link: Link, holder_seen: bool, source_seen: bool, is_old: bool) -> bool:
        if link.was_read_stale():
            return True
        if (holder := unwrap(link.holder.side())) is unwrap(link.source.side()) is not None:
            return False
        # In a holder too large for a worker to follow, a site's later store may have replaced it.
        if is_old and holder is not None and self.contents.count(link.holder) > MAX_FOLLOWED:  # noqa: SIM102
            if not self.contents.is_unchanged(link.holder):
                return False
        changed = (source_seen and self._has_changed(link.holder)) or (
            holder_seen and self._has_changed(link.source)
        )
        return changed and self._may_matter(link)

    def _has_changed(self, copy: Copy) -> bool:
        if self._checking:
            return False
        self._checking = True  # Syncing one side must not check the other in turn.
        try:
            if self._is_released(copy) or self.contents.is_unchanged(copy):
                return False
        finally:
            self._checking = False
        self._line.wait()
        self._prune()
        return not self._is_released(copy)

    def _is_released(self, copy: Copy) -> bool:
        # A future that has been synced is written under its value's handle.
        sides = copy.side, self._keeper.find(unwrap(copy.side()))
        found = [self._released.get((id(side), copy.fingerprint), (0,))[0] for side in sides]
        return max(found) > copy.since


class Due(NamedTuple):
    """A loan to look at once it has settled."""

    loan: Loan
    result: Handle | None  #: One that a task went on to use, or None for what the calls write.
    version: int
    kept: object = None  #: The result itself, if it must stay.


def _mirror(shared: Shared) -> Shared:
    parts: list[Part] = [(theirs, ours, 0, None) for ours, theirs, _, _ in shared.parts]
    return shared._replace(
        output=shared.partner or 0, partner=shared.output, parts=parts, whole=False, size=0
    )
