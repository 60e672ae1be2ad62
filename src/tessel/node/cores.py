"""Sharing one node's cores and memory between the jobs that use it.

Whenever cores are free, the user who has the fewest for the size of their claims goes next. If that
user's first unit doesn't fit, nothing else starts until it does, so a wide task never starves.
"""

import math
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass, field

from tessel.wire.nodes import Run

_LEAST_WEIGHT = 0.001


@dataclass(eq=False)
class Booking:
    """A unit on this node, from its arrival to its outcome."""

    run: Run
    cores: int
    memory: int
    started: bool = False
    withdrawn: bool = False


@dataclass(eq=False)
class Tenant:
    """One job's place in the queue."""

    user: str
    start: Callable[[Booking], None]
    claim: float = 0.0
    running_cores: int = 0
    queue: deque[Booking] = field(default_factory=deque)

    @property
    def weight(self) -> float:
        return max(self.claim, _LEAST_WEIGHT)

    def first(self) -> Booking | None:
        while self.queue and self.queue[0].withdrawn:
            self.queue.popleft()
        return self.queue[0] if self.queue else None


class Cores:
    def __init__(self, cores: int, memory: int) -> None:
        self.tenants: list[Tenant] = []
        self.cores, self.memory = cores, memory
        self.busy_cores = 0
        self._busy_memory = 0
        self._by_user: Counter[str] = Counter()

    def enqueue(self, tenant: Tenant, booking: Booking) -> None:
        tenant.queue.append(booking)
        self.fill()

    def release(self, tenant: Tenant, booking: Booking) -> None:
        """Forget a booking, whether or not it has started."""
        booking.withdrawn = True
        if booking.started:
            self._charge(tenant, booking, -1)

    def fill(self) -> None:
        """Start what fits."""
        while self.busy_cores < self.cores:
            waiting = [tenant for tenant in self.tenants if tenant.first()]
            if not waiting:
                return
            tenant = waiting[0] if len(waiting) == 1 else min(waiting, key=self._rank)
            booking = tenant.queue[0]
            if (
                self.busy_cores + booking.cores > self.cores
                or self._busy_memory + booking.memory > self.memory
            ):
                return
            tenant.queue.popleft()
            # Ties go to whoever has waited longest.
            self.tenants.remove(tenant)
            self.tenants.append(tenant)
            booking.started = True
            self._charge(tenant, booking, 1)
            tenant.start(booking)

    def share(self, tenant: Tenant) -> int:
        """Return the cores that a job can count on: its fair part, or all that others leave."""
        active = [t for t in self.tenants if t is tenant or t.running_cores or t.first()]
        users = sum(map(self._user_weight, {t.user for t in active}))
        jobs = sum(t.weight for t in active if t.user == tenant.user)
        part = self._user_weight(tenant.user) / users * tenant.weight / jobs
        fair = max(1, math.ceil(round(self.cores * part, 1)))
        return max(fair, self.cores - self.busy_cores + tenant.running_cores)

    def _rank(self, tenant: Tenant) -> tuple[float, float]:
        user = tenant.user
        return self._by_user[user] / self._user_weight(user), tenant.running_cores / tenant.weight

    def _user_weight(self, user: str) -> float:
        return max(sum([t.claim for t in self.tenants if t.user == user]), _LEAST_WEIGHT)

    def _charge(self, tenant: Tenant, booking: Booking, sign: int) -> None:
        self.busy_cores += sign * booking.cores
        self._busy_memory += sign * booking.memory
        self._by_user[tenant.user] += sign * booking.cores
        tenant.running_cores += sign * booking.cores
