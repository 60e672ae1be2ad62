"""Measuring a node's processes for its budget, with a small part of one core.

A process's resident size takes microseconds to read, but counts the pages that it shares with
others. Only a *walk* of its pages tells those apart, and that takes 14 ms a gigabyte. So walks are
made in a thread, and only where the answer can matter.
"""

import asyncio
import time
from dataclasses import dataclass

from tessel.node import memory
from tessel.node.budget import WARM, Budget, Charge, Footprint

#: The most of one core that looks take, and that walks take. A tight node spends more.
_CORE_SHARE, _TIGHT_CORE_SHARE = 0.01, 0.05
_LONGEST_PAUSE_SECONDS = 1.0
_WALK_SECONDS = 0.005  # Of one batch, unless a single walk takes longer.
_SMALL_BYTES = 16 * 2**20  # What so small a program shares is not worth a walk.


@dataclass(eq=False)
class _Family:
    """A worker with its descendants."""

    pid: int
    large: frozenset[int] = frozenset()  #: Those of the descendants that are not small.
    #: By how much the last walk fell short of the resident sizes, and `large` at that time.
    shared: tuple[int, frozenset[int]] | None = None
    walked_at: float = 0.0

    @property
    def is_known(self) -> bool:
        return self.shared is not None and self.shared[1] == self.large


class Meter:
    def __init__(self, budget: Budget) -> None:
        self._budget = budget
        self._families: dict[Charge, _Family] = {}
        self._look_at = self._walk_at = 0.0
        self._walking: asyncio.Future[None] | None = None

    def tick(self, now: float) -> None:
        budget, began = self._budget, time.thread_time()
        budget.now = now
        if now < self._look_at:
            return
        earlier, self._families = self._families, {}
        resident = own = memory.resident_bytes("self")
        for footprint in (pool.footprint for pool in budget.pools):
            if footprint.template_pid:
                footprint.template_size = memory.resident_bytes(footprint.template_pid)
                resident += footprint.template_size
            for worker in (worker for worker in footprint.workers if worker.pid):
                family = self._families[worker] = earlier.get(worker) or _Family(worker.pid)
                resident += _measure(worker, family, footprint)
            self._learn_copied_size(footprint)
        is_tight = resident + budget.others.used > WARM * budget.size
        share = _TIGHT_CORE_SHARE if is_tight else _CORE_SHARE
        pause = (time.thread_time() - began) / share if budget.pools else _LONGEST_PAUSE_SECONDS
        self._look_at = now + min(pause, _LONGEST_PAUSE_SECONDS)
        if not self._walking or (self._walking.done() and now >= self._walk_at):
            self._start_walks(share, is_tight=is_tight)
        budget.review(own, memory.available_bytes())

    def _learn_copied_size(self, footprint: Footprint) -> None:
        families = filter(None, map(self._families.get, footprint.workers))
        if shared := [each.shared[0] for each in families if each.shared and not each.shared[1]]:
            footprint.copied_size = max(
                1, footprint.template_size - sorted(shared)[len(shared) // 2]
            )

    def _start_walks(self, share: float, *, is_tight: bool) -> None:
        families = self._families.values()
        if due := [each for each in families if is_tight or (each.large and not each.is_known)]:
            due.sort(key=lambda each: (each.is_known, each.walked_at))
            self._walking = asyncio.get_running_loop().run_in_executor(None, self._walk, due, share)

    def _walk(self, families: list[_Family], share: float) -> None:
        began = time.thread_time()
        for family in families:
            large, family.walked_at = family.large, time.monotonic()
            before = sum(memory.resident_sizes(family.pid).values())
            if unshared := memory.unshared_bytes(family.pid):
                after = sum(memory.resident_sizes(family.pid).values())
                family.shared = max(0, min(before, after) - unshared), large
            if time.thread_time() > began + _WALK_SECONDS:
                break
        self._walk_at = time.monotonic() + (time.thread_time() - began) / share


def _measure(worker: Charge, family: _Family, footprint: Footprint) -> int:
    """Set a worker's size, and return the most that it can be."""
    sizes = memory.resident_sizes(worker.pid)
    family.large = frozenset(p for p in sizes if p != worker.pid and sizes[p] > _SMALL_BYTES)
    resident = sum(sizes.values())
    if family.shared and family.is_known:
        worker.size = max(0, resident - family.shared[0])
    else:  # Forked children may share all with each other, and an excess could stop a task.
        of_template = footprint.template_size - footprint.new_worker_size
        worker.size = max(0, max(sizes.values(), default=0) - of_template)
    return resident
