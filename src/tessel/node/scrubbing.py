"""Reading idle copies again, since one that nobody reads would count however damaged it was.

Passes over a job's data grow rarer as that gets older, and all jobs share one slow pace.
"""

import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import partial

from tessel.node.job import JobData
from tessel.protocol.nodes import Extent

_BYTES_A_SECOND = 4 * 2**20
_SEEK_BYTES = 16 * 1024  # What each extent costs besides its size.
_LEAST_REST_SECONDS, _MOST_REST_SECONDS = 5.0, 3600.0


@dataclass
class _Pass:
    first_seen: float
    due: float
    left: list[Extent] = field(default_factory=list)


class Scrubber:
    def __init__(
        self, jobs: Mapping[str, JobData], on_damage: Callable[[JobData, list[Extent]], None]
    ) -> None:
        self._jobs, self._on_damage = jobs, on_damage
        self._passes: dict[JobData, _Pass] = {}
        self._free_at = 0.0

    def tick(self, now: float) -> None:
        self._passes = {
            job: self._passes.get(job) or _Pass(now, now + _LEAST_REST_SECONDS)
            for job in self._jobs.values()
        }
        job = min(self._passes, key=lambda job: self._passes[job].due, default=None)
        if job is None or now < max(self._passes[job].due, self._free_at):
            return
        current, shelf = self._passes[job], job.shelf
        if not current.left:
            current.left = [extent for pack in shelf.packs() for extent in shelf.extents(pack)]
        batch, cost = [], 0
        while current.left and cost < _BYTES_A_SECOND:
            if (extent := current.left.pop()) in shelf:
                batch.append(extent)
                cost += extent.size + _SEEK_BYTES
        rest = min(max((now - current.first_seen) / 2, _LEAST_REST_SECONDS), _MOST_REST_SECONDS)
        current.due, self._free_at = now if current.left else now + rest, math.inf
        shelf.disk.scrub(batch, partial(self._scrubbed, job, now + cost / _BYTES_A_SECOND))

    def _scrubbed(
        self, job: JobData, free_at: float, found: list[Extent], *, is_sure: bool = False
    ) -> None:
        """What was freed or moved during a read looks damaged too, so it takes two reads."""
        is_live = self._jobs.get(job.id) is job
        damaged = [extent for extent in found if is_live and extent in job.shelf]
        if damaged and not is_sure:
            job.shelf.disk.scrub(damaged, partial(self._scrubbed, job, free_at, is_sure=True))
            return
        self._free_at = free_at
        if damaged:
            self._on_damage(job, damaged)
