"""Sharing one node's cores and memory between the jobs that use it.

Whenever cores are free, the user who has the fewest goes next. If that user's first unit doesn't
fit, nothing else starts until it does, so a wide task never starves.
"""

from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass, field

from tessel.wire.nodes import Run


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
    running_cores: int = 0
    queue: deque[Booking] = field(default_factory=deque)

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
            tenant = min(waiting, key=lambda t: (self._by_user[t.user], t.running_cores))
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
        users = Counter(t.user for t in active)
        fair = -(-self.cores // (len(users) * users[tenant.user]))
        return max(fair, self.cores - self.busy_cores + tenant.running_cores)

    def _charge(self, tenant: Tenant, booking: Booking, sign: int) -> None:
        self.busy_cores += sign * booking.cores
        self._busy_memory += sign * booking.memory
        self._by_user[tenant.user] += sign * booking.cores
        tenant.running_cores += sign * booking.cores
