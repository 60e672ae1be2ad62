"""Which nodes the job can use just now."""

from collections.abc import Callable

from tessel.master.claims import Claims
from tessel.master.copies import Copies
from tessel.master.dispatch import Dispatcher
from tessel.master.graph import Graph
from tessel.master.hosts import Halt, Host
from tessel.wire.heads import JobRecord, Member, Needs
from tessel.wire.nodes import Attached, Usage

_GATHER_SECONDS = 0.5  # Work waits this long for every member, so that partners are well chosen.
_SURVEY_SECONDS = 10.0  # Repair waits this long: a pack's holders may simply not have connected.
_NOTICE_SECONDS = 10.0
_STRIKES_TO_AVOID = 4  # Only while it is benched: without work, it could never clear them.


class Roster:
    def __init__(
        self,
        job: JobRecord,
        graph: Graph,
        copies: Copies,
        dispatcher: Dispatcher,
        notify: Callable[[str], None],
        now: float,
    ) -> None:
        self.all_connected = False
        self.lost: list[str] = []  #: Nodes, for whoever tells the user to take away.
        self._job, self._copies, self._dispatcher, self._notify = job, copies, dispatcher, notify
        self._hosts = copies.hosts
        self._members: set[str] = set()
        self.healthy: dict[Host, None] = {}
        self._claims = Claims(graph, dispatcher, self._place, job.id)
        self._began = self._last_usable = now
        self._gathered = self._surveyed = self._enough = self._all_low = False

    def on_members(self, members: list[Member], now: float) -> None:
        self._members = {member.name for member in members}
        for member in members:
            host = self._hosts.get(member.name)
            if host and host.member.address == member.address:
                host.member = member
        self._review(now)

    def on_grant(self, claims: dict[str, float], now: float) -> None:
        self._claims.on_grant(claims, self._hosts.values())
        self.cover_kinds()

    def cover_kinds(self) -> None:
        self._claims.cover(self.healthy)

    def demand(self, now: float) -> Needs:
        self._claims.sample(now)
        avoid = [
            name
            for name, host in self._hosts.items()
            if host.unfit
            or (host.strikes >= _STRIKES_TO_AVOID and now < host.benched_until)
            or (host.low_on_space and not self._all_low)
        ]
        if self.surveyed(now):
            avoid += sorted(self._members - self._hosts.keys())
        return self._claims.needs(avoid)

    def join(self, host: Host, attached: Attached, ledger_length: int, now: float) -> None:
        name = host.member.name
        if attached.epoch > self._job.epoch:
            raise Halt(f"a later run has taken this job over, says node {name}")
        if attached.position > ledger_length:
            raise Halt(
                f"node {name} has seen {attached.position} entries of the job's ledger, and the"
                f" heads have {ledger_length}: they have lost records. Restore them, or use"
                " --fresh."
            )
        self._copies.join(host, attached.packs)
        self._claims.join(host)
        if not self._review(now):
            self.refresh(host, now)

    def leave(self, host: Host, now: float) -> None:
        if not host.member.draining:
            self.lost.append(host.member.name)
        self._dispatcher.space.leave(host)
        self.refresh(host, now)
        self._copies.leave(host)
        self._review(now)

    def on_usage(self, host: Host, usage: Usage, now: float) -> None:
        if usage.share:  # Or the node has yet to hear of a claim.
            host.share, host.blocked = usage.share, usage.blocked
        was_low = host.low_on_space
        self._dispatcher.space.set_stored(host, usage.stored_bytes)
        self._dispatcher.space.set_room(host, usage.room)
        if host.low_on_space != was_low:
            self._review(now)
        self.refresh(host, now)

    def on_unfit(self, host: Host, reason: str, now: float) -> None:
        if not host.unfit:
            host.unfit = f"node {host.member.name} cannot run this job's tasks: {reason}"
            if self.all_connected and all(other.unfit for other in self._hosts.values()):
                raise Halt(host.unfit)
            self._notify(host.unfit)
        self._review(now)
        self.refresh(host, now)
        self._dispatcher.abandon(host)

    def surveyed(self, now: float) -> bool:
        return now - self._began > _SURVEY_SECONDS or self._surveyed

    def refresh(self, host: Host, now: float) -> None:
        healthy = (
            self._enough
            and host.alive
            and not (host.unfit or host.member.draining or now < host.benched_until)
            and (self._all_low or not host.low_on_space)
        )
        if healthy:
            self.healthy[host] = None
        else:
            self.healthy.pop(host, None)
        self._place(host)

    def tick(self, now: float, *, waiting: bool) -> None:
        if not self._review(now):
            for host in self._hosts.values():
                if host.benched_until or host.member.draining:
                    if now >= host.benched_until:
                        host.benched_until = 0.0
                    self.refresh(host, now)
        self._claims.borrow(self.healthy, now)
        self.cover_kinds()
        if self._enough or not waiting:
            self._last_usable = now
        elif now - self._last_usable > _NOTICE_SECONDS:
            self._last_usable = float("inf")
            self._notify(
                f"waiting for nodes: outputs need two, and {len(self._hosts)} can be reached"
            )

    def _place(self, host: Host) -> None:
        self._dispatcher.placement.update(host, host.claim > 0 and host in self.healthy)

    def _review(self, now: float) -> bool:
        """Work out what depends on all hosts. Return whether each had to be looked at again."""
        hosts = self._hosts
        self.all_connected = len(hosts) >= 2 and self._members <= hosts.keys()
        self._surveyed |= self.all_connected
        self._gathered |= self.all_connected or now - self._began > _GATHER_SECONDS
        staying = [host for host in hosts.values() if not host.member.draining]
        enough = self._gathered and len(staying) >= 2
        all_low = all(host.low_on_space or host.unfit for host in staying)
        if (enough, all_low) == (self._enough, self._all_low):
            return False
        self._enough, self._all_low = enough, all_low
        for host in hosts.values():
            self.refresh(host, now)
        return True
