"""One queue for a node's cores, whichever of its processes a unit is in."""

import itertools
from collections.abc import Callable

from tessel.node.cores import Booking, Cores, Tenant
from tessel.protocol import branches as wire
from tessel.protocol.framing import Message, ProtocolError
from tessel.protocol.heads import Member
from tessel.protocol.nodes import Run


class BorrowedCores(Cores):
    """A branch's end. The node gives a unit its cores, and it then waits for memory here."""

    def __init__(self, member: Member, send: Callable[[Message], None]) -> None:
        super().__init__(member.cores, member.memory, member.gpus)
        self._send, self._counter = send, itertools.count()
        self._numbers: dict[Booking, int] = {}
        self._waiting: dict[int, tuple[Tenant, Booking]] = {}
        self._granted: dict[Booking, Tenant] = {}  # They have cores, but have not started.
        self.standing = wire.Standing({}, False, 0, 0)

    @property
    def are_wanted(self) -> bool:
        return self.standing.are_wanted or bool(self._granted)

    def awaited_cores(self) -> dict[int, int]:
        return {id(tenant): tenant.awaited_cores for tenant in self.tenants}

    def leave(self, tenant: Tenant) -> None:
        self.tenants.remove(tenant)
        self._send(wire.Left(id(tenant)))

    def set_claim(self, tenant: Tenant, cores: float) -> None:
        tenant.claim = cores
        self._send(wire.Claimed(id(tenant), cores))

    def enqueue(self, tenant: Tenant, booking: Booking) -> None:
        number = self._numbers[booking] = next(self._counter)
        self._waiting[number] = tenant, booking
        needs = booking.cores, booking.memory, booking.run.seconds, booking.gpus
        self._send(wire.Queued(id(tenant), number, *needs, booking.run.may_overbook))

    def release(self, booking: Booking) -> None:
        booking.withdrawn = True
        if (number := self._numbers.pop(booking, None)) is not None:
            self._waiting.pop(number, None)
            self._granted.pop(booking, None)
            self.standing.are_wanted = False  # These may be enough.
            self._send(wire.Released(number))

    def hand_over(self, booking: Booking, tenant: Tenant) -> None:
        self._send(wire.HandedOver(id(tenant), self._numbers[booking]))

    def on_started(self, number: int, devices: list[str]) -> None:
        if number in self._waiting:
            tenant, booking = self._waiting.pop(number)
            booking.devices, self._granted[booking] = devices, tenant
            self.fill()

    def fill(self) -> None:
        for booking, tenant in list(self._granted.items()):
            if booking in self._granted and not tenant.is_barred():
                if not tenant.admits(booking):
                    return
                del self._granted[booking]
                booking.since = self.now
                self._start(tenant, booking)

    def tick(self, now: float) -> None:
        self.now = now
        self.fill()

    def share(self, tenant: Tenant) -> int:
        return self.standing.shares.get(id(tenant), (0, 0))[0]

    def within_reach(self, tenant: Tenant) -> int:
        held = sum(booking.cores for booking, holder in self._granted.items() if holder is tenant)
        return max(0, self.standing.shares.get(id(tenant), (0, 0))[1] - held)


class LentCores:
    """The node's end, for one branch."""

    def __init__(self, cores: Cores, user: str, send: Callable[[Message], None]) -> None:
        self._cores, self._user, self._send = cores, user, send
        self._tenants: dict[int, Tenant] = {}
        self._bookings: dict[int, Booking] = {}

    def on_message(self, message: wire.Booked) -> None:
        cores, bookings = self._cores, self._bookings
        match message:
            case wire.Claimed(tenant, claim):
                cores.set_claim(self._tenant(tenant), claim and min(max(claim, 0.001), cores.cores))
            case wire.Left(tenant):
                cores.leave(self._tenant(tenant))
                del self._tenants[tenant]
            case wire.Queued(tenant, number, width, memory, seconds, gpus, may_overbook) if (
                number not in bookings
            ):
                run = Run(
                    number, 0, [], b"", urgent=False, seconds=seconds, may_overbook=may_overbook
                )
                size = min(width, cores.cores), min(memory, cores.memory)
                bookings[number] = Booking(run, *size, min(gpus, len(cores.devices)))
                cores.enqueue(self._tenant(tenant), bookings[number])
            case wire.HandedOver(tenant, number) if number in bookings and bookings[number].started:
                cores.hand_over(bookings[number], self._tenant(tenant))
            case wire.Released(number) if number in bookings:
                cores.release(bookings.pop(number))
                cores.fill()
            case _:
                raise ProtocolError(f"{message} does not fit what came before")

    def note_awaited(self, awaited: dict[int, int]) -> None:
        for number, tenant in self._tenants.items():
            tenant.awaited_cores = awaited.get(number, 0)

    def shares(self) -> dict[int, tuple[int, int]]:
        share, reach = self._cores.share, self._cores.within_reach
        return {n: (share(one), reach(one)) for n, one in self._tenants.items() if one.claim}

    def take_back(self) -> None:
        """The branch has ended."""
        while self._bookings:
            self._cores.release(self._bookings.popitem()[1])
        while self._tenants:
            self._cores.leave(self._tenants.popitem()[1])
        self._cores.fill()

    def _tenant(self, number: int) -> Tenant:
        if number not in self._tenants:
            self._tenants[number] = Tenant(self._user, self._on_start)
            self._cores.tenants.append(self._tenants[number])
        return self._tenants[number]

    def _on_start(self, booking: Booking) -> None:
        self._send(wire.Started(booking.run.unit, booking.devices))
