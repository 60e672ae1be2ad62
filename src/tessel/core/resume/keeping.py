"""What a run with `--reuse` stores that others would fuse away or free.

Any output may be what an edited script reads. So each has one more reference, its *pin*, until the
job outgrows its share of the disks. Then the results of calls that the script no longer makes go
first, and the largest pinned outputs next. Their like are not pinned again in this run. What has
gone is made again by lineage, if it is ever needed.
"""

from itertools import compress, count

from tessel.core.copies import Copies
from tessel.core.graph import Graph
from tessel.core.resume.skips import Resume
from tessel.core.space import Space
from tessel.core.step import Outbox
from tessel.protocol.sizes import format_size
from tessel.protocol.work import LARGE_BYTES, SMALL_BYTES

_SHARE = 0.25  # Of the nodes' room, for two copies. It leaves more than a third copy takes.
_MOST_COPIES = 3
_SHED_TO = 0.75  # Of the limit, so that it is not reached again at once.
_PAUSE_SECONDS, _SECONDS_A_VERSION = 0.5, 1e-5  # Between looks at all versions.
_TIGHT_SECONDS = 4.0  # For the heads to drop older jobs' results first.


class Keeping:
    def __init__(
        self, graph: Graph, copies: Copies, space: Space, resume: Resume, outbox: Outbox, limit: int
    ) -> None:
        """`limit` is in bytes of two copies."""
        self._graph, self._copies, self._space, self._resume = graph, copies, space, resume
        self._outbox, self._limit = outbox, limit
        self._pins = bytearray(1)  # By version.
        self._given_up: set[tuple[int, int]] = set()  # Kinds, each with a place among its outputs.
        self._may_shed_at = self._roomy_at = 0.0
        self._has_shed = False

    def pin(self) -> None:
        """Call after each submission, before its versions can be dropped."""
        references = self._graph.versions.references
        new = range(len(self._pins), self._graph.next_ticket)
        self._pins += (
            bytes(self._slot(v) not in self._given_up for v in new)
            if self._given_up
            else b"\1" * len(new)
        )
        for version in compress(new, self._pins[new.start :]):
            references[version] += 1

    def tick(self, now: float) -> None:
        if not (self._space.tight and self._roomy_at):
            self._roomy_at = now
        is_tight = now > self._roomy_at + _TIGHT_SECONDS
        if now >= self._may_shed_at and (is_tight or self._copies.live_bytes > self._allowed()):
            self._may_shed_at = now + _PAUSE_SECONDS + _SECONDS_A_VERSION * len(self._pins)
            self._has_shed = True
            self._resume.shed()
            self._unpin(self._held() // 2 if is_tight else int(_SHED_TO * self._allowed()))

    def make_room(self, now: float) -> None:
        """A write has failed for lack of it."""
        self._roomy_at = min(self._roomy_at, now - _TIGHT_SECONDS)

    def finish(self) -> None:
        """The script has ended, so any version can go."""
        graph, allowed = self._graph, self._allowed()
        if self._copies.live_bytes > allowed:
            self._has_shed = True
            self._resume.shed_oldest(self._held() - allowed)
            for version in self._largest(self._held() - allowed, only_pinned=False):
                graph.extents.release(graph.versions.extent[version])
                graph.versions.extent[version] = 0
        self._copies.shed_read(list(self._copies.hosts.values()))

    @property
    def is_erasing(self) -> bool:
        """Whether nodes still report what has been shed. Embedded ones stop with the script."""
        most = min(_MOST_COPIES, len(self._copies.hosts)) * self._copies.live_bytes
        return self._has_shed and self._space.stored_bytes > most + LARGE_BYTES

    def _allowed(self) -> int:
        """Return the bytes of one copy. The room is unknown until two nodes have reported it."""
        room = self._space.capacity
        return (self._limit if room is None else min(self._limit, int(_SHARE * room))) // 2

    def _held(self) -> int:
        """Return the live bytes, without those that only wait for the ledger to free them."""
        extents, packs = self._graph.extents, self._copies.packs
        live = (at for at in range(1, extents.count) if extents.references[at] > 0)
        return sum(extents.size[at] for at in live if extents.pack[at] in packs)

    def _unpin(self, target: int) -> None:
        versions, known = self._graph.versions, len(self._given_up)
        leaving = self._largest(self._held() - target, only_pinned=True)
        if len(self._given_up) > known:
            pinned = compress(count(), self._pins)
            to_come = (version for version in pinned if not versions.extent[version])
            leaving += [version for version in to_come if self._slot(version) in self._given_up]
        for version in leaving:
            self._pins[version] = 0
        self._graph.release(leaving)

    def _largest(self, excess: int, *, only_pinned: bool) -> list[int]:
        """Choose outputs that take this much, and give up their like."""
        graph, versions, chosen = self._graph, self._graph.versions, []
        stored = compress(count(), versions.extent[: graph.next_ticket]) if excess > 0 else ()
        large = [v for v in stored if versions.size[v] > SMALL_BYTES and self._slot(v)[1]]
        large = [v for v in large if graph.extents.pack[versions.extent[v]] in self._copies.packs]
        if only_pinned:
            large = [v for v in large if self._pins[v] and versions.references[v] == 1]
        for version in sorted(large, key=lambda v: (versions.size[v], v), reverse=True):
            if excess <= 0:
                break
            excess -= versions.size[version]
            chosen.append(version)
            if not self._given_up:
                task = graph.describe(versions.producer[version])
                room = format_size(2 * self._allowed())
                self._outbox.notify(
                    f"not every output fits into the {room} that --reuse has. The largest, such"
                    f" as those of {task}, will be made again if a later run needs them"
                )
            self._given_up.add(self._slot(version))
        return chosen

    def _slot(self, version: int) -> tuple[int, int]:
        task = self._graph.versions.producer[version]
        return self._graph.tasks.kind[task], version - self._graph.tasks.ticket[task]
