"""The soft state that a `HeadClient` keeps up with every head.

No head stores any of it, so each role says its part again whenever a link comes up.
"""

import asyncio
import logging
import signal
from collections.abc import Callable

import msgspec

from tessel.net.head_link import HeadLink
from tessel.protocol import heads as wire
from tessel.protocol.accounts import Admission
from tessel.protocol.heads import Fenced, JobRecord, JobStatus, Member, NodeStatus
from tessel.protocol.membership import Membership

_DEMAND_SECONDS = 0.05

log = logging.getLogger(__name__)


class Role:
    def connected(self, link: HeadLink) -> None:
        pass

    def lost(self, link: HeadLink) -> None:
        pass

    def take(self, link: HeadLink, message: wire.FromHead) -> None:
        pass

    def tick(self, links: list[HeadLink]) -> None:
        pass


class Watcher(Role):
    """Follows which nodes are alive."""

    def __init__(self, on_change: Callable[[list[Member]], None]) -> None:
        self._on_change = on_change
        self._membership = Membership()

    def connected(self, link: HeadLink) -> None:
        link.send(wire.Watch())

    def lost(self, link: HeadLink) -> None:
        if self._membership.lose(link.name):
            self._on_change(self._membership.members())

    def take(self, link: HeadLink, message: wire.FromHead) -> None:
        if isinstance(message, wire.Members) and self._membership.update(link.name, message):
            self._on_change(self._membership.members())


class AdmissionsWatcher(Role):
    def __init__(self, on_change: Callable[[list[Admission]], None]) -> None:
        self._on_change = on_change

    def take(self, link: HeadLink, message: wire.FromHead) -> None:
        if isinstance(message, wire.Admitted):
            self._on_change(message.admissions)


class Reporter(Role):
    """Shows that a job has a master."""

    def __init__(
        self, job: JobRecord, status: Callable[[], JobStatus], on_fenced: Callable[[Fenced], None]
    ) -> None:
        self._job, self._status, self._on_fenced = job, status, on_fenced
        self._fenced = False

    def connected(self, link: HeadLink) -> None:
        self.tick([link])

    def lost(self, link: HeadLink) -> None:
        if link.is_unwelcome:
            self.take(link, wire.Refused(link.problem))

    def take(self, link: HeadLink, message: wire.FromHead) -> None:
        if isinstance(message, wire.Refused) and not self._fenced:
            self._fenced = True
            self._on_fenced(Fenced(message.reason))

    def tick(self, links: list[HeadLink]) -> None:
        report = wire.JobReport(self._job, self._status())
        for link in links:
            link.send(report)


class Applicant(Role):
    """All masters ask the first head in reach, by name, so that their grants fit together."""

    def __init__(
        self,
        user: str,
        needs: Callable[[], wire.Needs],
        on_grant: Callable[[dict[str, float]], None],
        links: list[HeadLink],
    ) -> None:
        self._user, self._needs, self._on_grant = user, needs, on_grant
        self._links = sorted(links, key=lambda link: link.name)
        self._claims: dict[str, float] = {}
        self._told: dict[HeadLink, wire.Demand] = {}
        self._poll()

    def connected(self, link: HeadLink) -> None:
        self._told.pop(link, None)
        self._tell()

    def take(self, link: HeadLink, message: wire.FromHead) -> None:
        if isinstance(message, wire.Grant) and link in self._told and self._told[link].asking:
            self._claims = message.claims
            self._on_grant(message.claims)

    def _poll(self) -> None:
        asyncio.get_running_loop().call_later(_DEMAND_SECONDS, self._poll)
        self._tell()

    def _tell(self) -> None:
        needs, reachable = self._needs(), [link for link in self._links if link.connection]
        for link in reachable:
            demand = wire.Demand(self._user, needs, self._claims, link is reachable[0])
            if demand != self._told.get(link):
                self._told[link] = demand
                link.send(demand)


class Resident(Role):
    """Keeps a node in the cluster."""

    def __init__(
        self,
        presence: wire.Presence,
        status: Callable[[], NodeStatus],
        on_finished: Callable[[list[str]], None],
        on_cancelled: Callable[[dict[str, int]], None],
    ) -> None:
        self._on_cancelled = on_cancelled
        self._presence, self._status, self._on_finished = presence, status, on_finished
        self._joined: dict[HeadLink, wire.Presence] = {}  # What each head has been told.
        self._reported = b""
        self._last_warning: dict[HeadLink, str] = {}

    def connected(self, link: HeadLink) -> None:
        self._joined[link] = self._presence
        link.send(wire.Join(self._presence))
        link.send(wire.NodeReport(self._status(), 0))

    def lost(self, link: HeadLink) -> None:
        if self._joined.pop(link, None) is not None or link.foreign:
            self._warn(link, link.problem)

    def take(self, link: HeadLink, message: wire.FromHead) -> None:
        match message:
            case wire.Probe(number):
                link.send(wire.NodeReport(self._status(), number))
                self._reported = b""  # The heads now differ in what they heard last.
            case wire.JobsEnded(ids):
                if ended := [job for job in self._status().jobs if job in ids]:
                    self._on_finished(ended)
            case wire.RunsCancelled(epochs):
                self._on_cancelled(epochs)
            case wire.NameTaken(by):
                self._joined.pop(link, None)
                self._warn(link, f"process {by.pid} on {by.member.machine} has this node's name")
            case wire.DrainNode(stop=False):
                member = msgspec.structs.replace(self._presence.member, draining=True)
                self._presence = msgspec.structs.replace(self._presence, member=member)
                self.connected(link)
            case wire.DrainNode(stop=True) if self._presence.member.draining:
                log.info("drained, so stopping")
                signal.raise_signal(signal.SIGTERM)

    def tick(self, links: list[HeadLink]) -> None:
        report = wire.NodeReport(self._status(), 0)
        previous, self._reported = self._reported, msgspec.msgpack.encode(report)
        for link in links:
            if link.connection is not None and self._joined.get(link) != self._presence:
                self.connected(link)
            elif self._reported != previous:
                link.send(report)

    def _warn(self, link: HeadLink, problem: str) -> None:
        if self._last_warning.get(link) != problem:
            self._last_warning[link] = problem
            log.warning("%s: %s", link.name, problem)
