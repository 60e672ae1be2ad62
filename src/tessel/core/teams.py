"""Units that take several whole nodes.

A task asks for those with `nodes`, or by being wider than each of one machine's nodes.
All of a team's nodes count as full from the start, so the job sends them nothing more. They are
then reserved one at a time, in the order of their names, so no two teams can wait for each other,
whatever their jobs. The last one runs the unit.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from itertools import islice
from typing import TypeVar

from tessel.core.attempts import Unit
from tessel.core.hosts import Host
from tessel.core.step import Outbox
from tessel.protocol.heads import Member
from tessel.protocol.nodes import Cancel, Reserve, Team
from tessel.protocol.work import Size

T = TypeVar("T")


def find(size: Size, nodes: Iterable[T], member: Callable[[T], Member]) -> list[T]:
    """Return the first nodes that can hold a call together, or none."""
    if size.nodes:
        team = [*islice((each for each in nodes if member(each).size.holds(size)), size.nodes)]
        return team if len(team) == size.nodes else []
    machines: defaultdict[object, list[T]] = defaultdict(list)
    for node in nodes:
        team = machines[machine_of(member(node))]
        team.append(node)
        if total(map(member, team)).holds(size):
            for spare in team[:-1]:  # It may have no GPU, say.
                if total(member(each) for each in team if each is not spare).holds(size):
                    team.remove(spare)
            return team
    return []


def among(size: Size, hosts: Iterable[Host]) -> list[Host]:
    team = find(size, hosts, lambda host: host.member)
    return sorted(team, key=lambda host: host.member.name)


def machine_of(member: Member) -> tuple[str, str]:
    """Its `machine` alone may stand for a rack."""
    return member.machine, member.address[0]


def total(members: Iterable[Member]) -> Size:
    return Size(*map(sum, zip(*(member.size for member in members), strict=True)))


def describe(unit: Unit) -> Team | None:
    if not unit.team:
        return None
    others = [host.member for host in unit.team[:-1]]
    devices = [device for member in others for device in member.gpus]
    return Team(devices, unit.tasks[0], [member.address for member in others])


def reserve_next(unit: Unit, kind: int, outbox: Outbox, after: Host | None = None) -> None:
    host = unit.team[unit.team.index(after) + 1 if after else 0]
    outbox.send(host, Reserve(unit.number, kind, [*unit.contacts] if host is unit.host else []))


def dismiss(unit: Unit, outbox: Outbox) -> None:
    """The last is told too: if it has given the unit back, a Reserve may have crossed that."""
    for host in unit.team:
        outbox.send(host, Cancel(unit.number))
