"""Which of a task's readers go into its unit.

A reader can, once all that it waits for is in the unit. Then:

- A *light* one always does: a lifted operation, or a task that is short beside the one it reads.
- Of the others, the one with the most work behind it is the chain's next link. Links are added for
  as long as it takes to make loading and storing cheap, but not so long that the job ends unevenly.
- The rest are side readers. One joins if that saves storing a value which is large for its time.

See `journal/fusing.md`.
"""

import math
from dataclasses import dataclass, field

from tessel.core.estimates import Estimates
from tessel.core.graph import Graph
from tessel.core.ready import ReadyQueue
from tessel.core.tables import SENT, WAITING

_CHAIN_SECONDS, _MAX_CHAIN_SECONDS, _MAX_LARGE_CHAIN_SECONDS = 0.25, 2.0, 30.0
_CHAIN_OVER_OVERHEAD, _CHAIN_OVER_STORING = 50, 100
_HORIZON_OVER_CHAIN, _SLACK_OVER_CHAIN = 20, 7
_STORED_BYTES_A_SECOND = 50e6  # For one core: encoding, two copies and a fetch.
#: How much longer a chain with time to spare may get, for each byte that is then not stored.
FREE_SECONDS_A_BYTE = _CHAIN_OVER_OVERHEAD / _STORED_BYTES_A_SECOND
_STORED_OVER_HANDED = 4
_LINK_OVER_LIGHT = 20
_MAX_HELPERS = 64  # For each link.
_LONG_SECONDS = 1.0
# On so many cores, a brief task that makes so much for one link goes with it, however long that is.
# Or thousands of members would store their first states at once, and their steps wait for that.
_MANY_CORES, _BRIEF_SECONDS, _FIRST_STATE_BYTES = 128, 0.25, 256 * 1024


@dataclass(slots=True)
class Draft:
    """A unit that is being put together."""

    cores: int  #: The job's.
    fits: list[bool]  #: By kind.
    alone: set[int]
    saturated: bool  #: Whether all cores have work.
    least_seconds: float  #: That a chain may take.
    max_tasks: int
    argument_room: int  #: In bytes.
    max_output_bytes: int
    members: dict[int, None] = field(default_factory=dict)
    seconds: float = 0.0  #: Expected.
    #: How many of their inputs it makes, for readers that wait for several.
    inside: dict[int, int] = field(default_factory=dict)


class Fuser:
    def __init__(self, graph: Graph, ready: ReadyQueue, estimates: Estimates) -> None:
        self._graph, self._ready, self._estimates = graph, ready, estimates

    def follow(self, first: int, draft: Draft) -> None:
        """Add what should follow a member."""
        estimates, tasks = self._estimates, self._graph.tasks
        seconds, kinds = estimates.seconds, tasks.kind
        is_leading = estimates.light[kinds[first]] and len(draft.members) == 1
        link, budget, output_room, handed = first, 0.0, 0, 0
        while True:
            added = [link]
            heavy, waiting = self._add_light(added, draft)
            if not heavy:
                return
            link = heavy[0] if len(heavy) == 1 else self._add_sides(added, heavy, waiting, draft)
            # With cores to spare, other readers mustn't wait for the rest of the unit.
            is_in_the_way = waiting and (is_leading or not draft.saturated)
            if is_in_the_way and any(t != link and tasks.state[t] == WAITING for t in waiting):
                return
            if not budget:
                handed = self._private_bytes(link, (link,))
                budget = self._budget(first, handed, draft)
                output_room = max(draft.max_output_bytes, _STORED_OVER_HANDED * handed)
            limit = max(budget, _MAX_CHAIN_SECONDS) if is_leading else budget
            is_start = draft.cores >= _MANY_CORES and handed >= _FIRST_STATE_BYTES and not waiting
            is_start &= len(draft.members) == 1 and draft.seconds <= _BRIEF_SECONDS
            if output_room < 0 or (draft.seconds + seconds[kinds[link]] > limit and not is_start):
                return
            if budget > _MAX_CHAIN_SECONDS and self._ready.awaited in added:
                return
            if not self._add(link, draft):
                return
            is_leading = is_leading and estimates.light[kinds[link]]
            if estimates.sizes:
                output_room -= self._stored_bytes(added)

    def worth_storing(self, version: int) -> bool:
        """Whether to store an output that only its own unit reads.

        If the reader fails, an unstored input has to be made again. That may not take long,
        or must be unlikely: after `n` successes, a failure has about one chance in `2n`.
        """
        graph, estimates = self._graph, self._estimates
        kind = graph.tasks.kind[graph.versions.producer[version]]
        storing = self._size(version) / _STORED_BYTES_A_SECOND
        streak = min(estimates.streaks[graph.tasks.kind[task]] for task in graph.readers(version))
        odds = max(_CHAIN_OVER_OVERHEAD, 2 * streak)
        return estimates.seconds[kind] > max(_LONG_SECONDS, odds * storing)

    def _add(self, task: int, draft: Draft) -> bool:
        tasks = self._graph.tasks
        draft.argument_room -= tasks.arguments[task + 1] - tasks.arguments[task]
        if draft.argument_room < 0 or len(draft.members) >= draft.max_tasks:
            return False
        self._graph.take(task)
        draft.members[task] = None
        draft.seconds += self._estimates.seconds[tasks.kind[task]]
        return True

    def _add_light(self, added: list[int], draft: Draft) -> tuple[list[int], list[int]]:
        """Add the light tasks that can follow `added`, which is one task, to it and to the unit.

        Return the other readers that could join, and those that can't, but for light helpers.
        """
        graph, tasks, inside = self._graph, self._graph.tasks, draft.inside
        seconds, light = self._estimates.seconds, self._estimates.light
        spare = min(seconds[tasks.kind[added[0]]], _MAX_CHAIN_SECONDS) / _LINK_OVER_LIGHT
        heavy: list[int] = []
        waiting: list[int] = []
        for task in added:
            for edge in graph.versions.last_edge.span(tasks.ticket, task):  # None is a ticket's.
                while edge:
                    reader, edge = graph.edges.task[edge], graph.edges.previous[edge]
                    kind, missing = tasks.kind[reader], tasks.waiting[reader] - 1
                    if missing:
                        inside[reader] = count = inside.get(reader, 0) + 1
                        missing -= count - 1
                    if tasks.state[reader] != WAITING:
                        continue
                    if (
                        missing
                        or not draft.fits[kind]
                        or tasks.cause[reader]
                        or reader in draft.alone
                    ):
                        if not light[kind]:
                            waiting.append(reader)
                    elif light[kind] and len(added) <= _MAX_HELPERS and self._add(reader, draft):
                        added.append(reader)
                    elif seconds[kind] <= spare and self._add(reader, draft):
                        spare -= seconds[kind]
                        added.append(reader)
                    else:
                        heavy.append(reader)
        return heavy, waiting

    def _add_sides(
        self, added: list[int], heavy: list[int], waiting: list[int], draft: Draft
    ) -> int:
        """Return the next link. Add those of the others that pay, and leave the rest waiting."""
        tasks, estimates = self._graph.tasks, self._estimates
        own = tasks.kind[added[0]]
        link = max(heavy, key=lambda task: (tasks.level[task], tasks.kind[task] == own, -task))
        if not estimates.sizes or len(heavy) > _MAX_HELPERS:
            waiting += heavy
            return link
        # A side reader lengthens the chain. That is free while the chain would wait for a core.
        # Large logs fill the links, so then whatever saves bytes saves time.
        is_free = self._ready.has_logs or (draft.saturated and not self._ready.is_critical(link))
        worth = FREE_SECONDS_A_BYTE if is_free else 1 / _STORED_BYTES_A_SECOND
        for side in heavy:
            if side == link:
                continue
            saved = self._private_bytes(side, (side, link))
            most = max(worth * saved, estimates.seconds[own] if self._ready.has_logs else 0.0)
            if estimates.seconds[tasks.kind[side]] <= most and self._add(side, draft):
                more = [side]
                for readers in self._add_light(more, draft):
                    waiting += readers
                added += more
            else:
                waiting.append(side)
        return link

    def _budget(self, first: int, handed: int, draft: Draft) -> float:
        """Return how long a chain's unit may be, if one link hands so many bytes to the next."""
        estimates, ready = self._estimates, self._ready
        storing = handed / _STORED_BYTES_A_SECOND
        overhead = estimates.overhead[self._graph.tasks.kind[first]]
        worthwhile = max(
            _CHAIN_SECONDS,
            min(_CHAIN_OVER_OVERHEAD * overhead, _MAX_CHAIN_SECONDS),
            min(_CHAIN_OVER_STORING * storing, _MAX_LARGE_CHAIN_SECONDS),
        )
        if not draft.saturated:
            return max(draft.least_seconds, worthwhile)
        # A chain that waits for a core can afford to, as long as it has slack.
        slack = 0.0 if estimates.uneven else ready.horizon - ready.longest
        affordable = max(
            ready.horizon / _HORIZON_OVER_CHAIN,
            slack / _SLACK_OVER_CHAIN,
            math.sqrt(storing * ready.horizon),  # Storing then costs as much as an uneven end.
        )
        return max(draft.least_seconds, min(worthwhile, affordable))

    def _size(self, version: int) -> int:
        tasks, task = self._graph.tasks, self._graph.versions.producer[version]
        return self._estimates.sizes.get((tasks.kind[task], version - tasks.ticket[task]), 0)

    def _private_bytes(self, task: int, joining: tuple[int, ...]) -> int:
        """Guess how much of a reader's inputs need not be stored, if these tasks join."""
        if not self._estimates.sizes:
            return 0
        extent = self._graph.versions.extent
        made = {v for v in self._graph.inputs(task) if v > 0 and not extent[v]}
        return sum([self._size(v) for v in made if self._is_private(v, joining)])

    def _stored_bytes(self, members: list[int]) -> int:
        total = 0
        for task in members:
            if self._estimates.output_bytes[self._graph.tasks.kind[task]]:
                for version in self._graph.outputs(task):
                    if not self._is_private(version, ()):
                        total += self._size(version)
        return total

    def _is_private(self, version: int, joining: tuple[int, ...]) -> bool:
        """Whether only members and `joining` can read a member's output."""
        graph = self._graph
        references, edge = graph.versions.references[version], graph.versions.last_edge[version]
        while edge:
            reader, edge = graph.edges.task[edge], graph.edges.previous[edge]
            if graph.tasks.state[reader] != SENT and reader not in joining:
                return False
            references -= 1
        return references <= 0
