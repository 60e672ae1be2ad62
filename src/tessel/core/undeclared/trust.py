"""Which lines of the script can be expected to need nothing kept for their undeclared files.

Any task could read any path, or turn out stale. To be ready for that always, every version would
have to be stored, and kept until all before it has retired. So that is done only for a line that
has yet to show its habits, or has shown bad ones. If a trusted line does stray, lineage steps in.
"""

import math
from collections import Counter
from collections.abc import Iterable, Sequence

from tessel.core.columns import gather
from tessel.core.copies import Copies
from tessel.core.graph import Graph
from tessel.core.undeclared.order import Order
from tessel.protocol.script import FEWEST_TRUSTED_CALLS

# Calls that earn trust. Fewer do once the job stores much, for doubt is then dear.
_CALLS, _DEAR_CALLS, _DEAR_BYTES = 256, FEWEST_TRUSTED_CALLS, 256 * 2**20


class Trust:
    def __init__(self, graph: Graph, copies: Copies, order: Order) -> None:
        self._graph, self._copies, self._order = graph, copies, order
        self.sites: set[int] = set()
        self.user_kinds: set[int] = set()  #: Those that have used undeclared files.
        self.suspects: dict[int, int] = {}  #: Untrusted sites that have, with a kind of each.
        self.heirs: set[int] = set()  #: User kinds that have yet to run. See `inherit`.
        self.was_gained = self.was_lost = False  #: Since somebody cleared these.
        self._calls: Counter[int] = Counter()  # By site, since it was last blamed.
        self._factor: dict[int, float] = {}  # How many times the usual number a site needs.
        self._uses: Counter[int] = Counter()  # Those of them that used undeclared files.
        self._first_use: dict[int, int] = {}  # By site: a ticket, of those calls.
        self._reviewed = 0

    @property
    def is_dear(self) -> bool:
        return self._copies.live_bytes > _DEAR_BYTES

    @property
    def _usual_calls(self) -> int:
        return _DEAR_CALLS if self.is_dear else _CALLS

    def inherit(self, kind: int, earlier: int | None) -> None:
        """A function is sent anew. Its first calls may be fused, so its habits must be expected."""
        if earlier in self.user_kinds:
            self.user_kinds.add(kind)
            self.heirs.add(kind)

    def may_use_files(self, task: int) -> bool:
        site = self._graph.tasks.site[task]
        is_known = self._graph.tasks.kind[task] in self.user_kinds or site in self._factor
        return is_known and site not in self.sites

    def is_due(self, site: int, ticket: int) -> bool:
        """Whether a site has trust, or only waits for the check of a use before this ticket."""
        has_calls = site not in self._factor and self._calls[site] >= self._usual_calls
        return site in self.sites or (has_calls and self._first_use.get(site, ticket) < ticket)

    def users_among(self, unit: Sequence[int]) -> list[int]:
        """Return those that `may_use_files`."""
        if not (self.user_kinds or self._factor):
            return []
        is_trusted = self.sites.issuperset(gather(self._graph.tasks.site, unit))
        return [] if is_trusted else self._graph.walks.select_alike(list(unit), self.may_use_files)

    def saw(self, ran: Sequence[int], users: list[int], *, is_skipped: bool) -> None:
        """Of these tasks, `users` used undeclared files."""
        tasks = self._graph.tasks
        self.user_kinds.update(gather(tasks.kind, users))
        self.heirs.difference_update(gather(tasks.kind, ran) if self.heirs else ())
        if self.sites.issuperset(sites := gather(tasks.site, ran)):
            return
        for task in users:
            if (site := tasks.site[task]) not in self.sites:
                self.suspects[site], ticket = tasks.kind[task], tasks.ticket[task]
                self._first_use[site] = min(ticket, self._first_use.get(site, ticket))
                self._uses[site] += not is_skipped
        if not is_skipped:  # What an earlier run held against a site is not known yet.
            self._calls.update(sites)
            self._consider(set(sites) - self.sites)

    def review(self) -> None:
        """More tasks may have retired."""
        if self._reviewed < self._order.retired:
            self._reviewed = self._order.retired
            self._consider(list(self.suspects))

    def blame(self, stale: list[int]) -> None:
        """These tasks have to run again. Their sites start afresh, and need twice as many calls."""
        tasks = self._graph.tasks
        kinds = dict(zip(gather(tasks.site, stale), gather(tasks.kind, stale), strict=True))
        self.suspects.update(kinds)
        for site in kinds:
            self._withdraw(site, 2 * self._factor.get(site, 1))

    def ban(self, site: int) -> None:
        self._withdraw(site, math.inf)

    def _withdraw(self, site: int, factor: float) -> None:
        self._factor[site], self._calls[site], self._uses[site] = factor, 0, 0
        self._first_use.pop(site, None)
        self.was_lost |= site in self.sites
        self.sites.discard(site)

    def _consider(self, sites: Iterable[int]) -> None:
        """Uses count once the first has been checked. To wait for more would store too much."""
        usual = self._usual_calls
        for site in sites:
            is_checked = self._first_use.get(site, 0) < self._order.retired
            good = self._calls[site] - (0 if is_checked else self._uses[site])
            if good >= usual * self._factor.get(site, 1):
                self.sites.add(site)
                self.suspects.pop(site, None)
                self.was_gained = True
