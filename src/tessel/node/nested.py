"""A node's part in calls inside a task: passing messages on, and lending a waiting task's cores."""

from collections.abc import Callable

from tessel.node.cores import Booking, Cores, Tenant
from tessel.protocol.framing import Message
from tessel.protocol.nested import Answer, Asked, FromMaster, Leave, Lend, Request, Rush, Started


class Outers:
    """One session's units whose tasks have offered calls, and have yet to leave."""

    def __init__(
        self,
        bookings: dict[int, Booking],
        cores: Cores,
        tenant: Tenant,
        to_master: Callable[[Message], None],
        to_worker: Callable[[int, Message], None],
    ) -> None:
        self._bookings, self._cores, self._tenant = bookings, cores, tenant
        self._to_master, self._to_worker = to_master, to_worker
        self.units: set[int] = set()

    def on_request(self, unit: int, request: Request) -> None:
        booking = self._bookings[unit]
        if isinstance(request, Leave):
            self.units.discard(unit)
            self._cores.reclaim(booking)
        else:
            self.units.add(unit)
        cores = 0 if booking.run.is_beside else booking.cores + booking.lent
        self._to_master(Asked(unit, cores, request))

    def on_master(self, message: FromMaster) -> None:
        booking = self._bookings.get(message.unit)
        match message:
            case Rush() if booking:
                self._cores.rush(self._tenant, booking)
            case Lend(unit) if booking and unit in self.units:
                self._cores.lend(booking)
            case Answer(unit) | Started(unit) if booking and unit in self.units:
                if isinstance(message, Answer) and message.was_awaited:
                    self._cores.reclaim(booking)
                self._to_worker(unit, message)

    def on_release(self, unit: int) -> None:
        if unit in self.units:
            self.on_request(unit, Leave(is_lost=True))
