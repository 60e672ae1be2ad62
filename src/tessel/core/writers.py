"""The pack that each node is writing to, and its partner.

Partners are neighbours on a ring that every job sees alike, so each node shares data with few
others, and few pairs of deaths can destroy anything. A pack is sealed when it is large or old, or
when its partner fails; writing moves to a new one at once, and never waits for repair.

A node also has a *side* pack for each node that its logs are steered to; see `homes`.
"""

import bisect
from collections import deque
from dataclasses import dataclass, field
from operator import attrgetter

from tessel.core.attempts import Stage, Unit
from tessel.core.copies import Copies, Pack
from tessel.core.hosts import Host
from tessel.core.step import Outbox
from tessel.protocol.nodes import Extent, Open, Seal, pack_number

_MAX_LOG_BYTES = 32 * 2**20
_MAX_BYTES = 2**30
_PACKS_A_STORE = 16  # At least. Packs move whole when a node is full, so they must fit elsewhere.
_MAX_SECONDS = 60.0
_SHUN_SECONDS = 30.0
_SIDE_SECONDS = 3.0  # Between looks at whether a side pack is still in use.
_rank = attrgetter("rank")


@dataclass
class _Writing:
    pack: Pack
    partner: Host
    size: int = 0
    due: bool = False  # It should be sealed as soon as there is a partner for the next.
    units: list[Unit] = field(default_factory=list)  # That may yet write to a side pack.


class Writers:
    def __init__(self, epoch: int, copies: Copies, outbox: Outbox) -> None:
        self._copies, self._outbox = copies, outbox
        self.next_pack = pack_number(epoch, 1)  # 0 is the pack of the script's blobs.
        self._writing: dict[Host, _Writing] = {}
        self._sides: dict[tuple[Host, Host], _Writing] = {}  # By writer and partner.
        self._looks: deque[tuple[float, Host, _Writing]] = deque()  # At those, and when.
        self._unsealed: dict[int, tuple[Host, Host]] = {}  # Writer and partner, by pack.
        self._ring: list[Host] = []
        self._shunned: dict[tuple[str, str], float] = {}

    def prepare(self, host: Host, now: float) -> bool:
        """Return whether the host has a pack to write to, opening one if need be."""
        writing = self._writing.get(host)
        if writing and not writing.due:
            return True
        partner = self._choose_partner(host, now)
        if partner is None:
            return False
        self._writing[host] = self._open(host, partner, now, is_side=False)
        return True

    def open_side(self, unit: Unit, partner: Host, now: float) -> bool:
        """Return whether a unit's host has a side pack with this partner, opening one if it may."""
        host = unit.host
        if host is None or not self._may_pair(host, partner, now):
            return False
        side = self._sides.get((host, partner))
        if side is None or side.due:
            side = self._open_side(host, partner, side.units if side else [], now)
        side.units.append(unit)
        return True

    def wrote(self, host: Host, extents: list[Extent]) -> None:
        most = _MAX_BYTES
        if (room := self._copies.room.get(host)) is not None:
            most = min(most, (host.stored_bytes + max(0, room)) // _PACKS_A_STORE)
        for extent in extents:
            if writing := self._being_written(extent.pack):
                writing.size += extent.size
                writing.due |= writing.size > most or extent.offset > _MAX_LOG_BYTES

    def pair(self, number: int) -> tuple[Host, Host]:
        """Return the writer and the partner of a pack that is not yet sealed."""
        return self._unsealed[number]

    def on_stranded(self, number: int, now: float) -> None:
        host, partner = self._unsealed[number]
        self._shunned[host.member.name, partner.member.name] = now + _SHUN_SECONDS
        if partner.alive:
            self._copies.distrust(self._copies.packs[number], partner)
            host.bench(now)  # The fault may be the writer's.
        self.seal(number)
        self._rotate(now)
        if (side := self._sides.get((host, partner))) and side.pack.number == number:
            self._seal_side(host, partner)

    def on_sealed(self, number: int) -> None:
        del self._unsealed[number]
        pack = self._copies.packs[number]
        pack.sealed = True
        self._copies.changed(pack)

    def seal(self, number: int) -> None:
        """Have a pack sealed soon, if it is still being written."""
        if writing := self._being_written(number):
            writing.due = True

    def leave(self, host: Host) -> list[Pack]:
        """Forget a lost host. Return the packs that it was writing, which are now sealed."""
        self._writing.pop(host, None)
        if host in self._ring:
            self._ring.remove(host)
        orphans = [n for n, (writer, _) in self._unsealed.items() if writer is host]
        for number in orphans:
            del self._unsealed[number]
            pack = self._copies.packs[number]
            pack.sealed = pack.untidy = True
        self.spare(host)
        return [self._copies.packs[number] for number in orphans]

    def spare(self, host: Host) -> None:
        """Have those who write to the host choose their partners again."""
        for writing in self._writing.values():
            writing.due |= writing.partner is host
        for writer, partner in [pair for pair in self._sides if host in pair]:
            self._seal_side(writer, partner)

    def join(self, newcomer: Host) -> None:
        bisect.insort(self._ring, newcomer, key=_rank)
        for host, writing in self._writing.items():
            machine = host.member.machine
            writing.due |= writing.partner.member.machine == machine != newcomer.member.machine

    def tick(self, now: float) -> None:
        for host, writing in self._writing.items():
            old = bool(writing.pack.extents) and now - writing.pack.born > _MAX_SECONDS
            writing.due |= old or host.member.draining or writing.partner.member.draining
        self._rotate(now)
        while self._looks and self._looks[0][0] <= now:
            _, host, side = self._looks.popleft()
            if self._sides.get((host, side.partner)) is side:
                self._review_side(host, side, now)

    def _open(self, host: Host, partner: Host, now: float, *, is_side: bool) -> _Writing:
        number = self.next_pack
        self.next_pack += 1
        copies = {host: set[int](), partner: set[int]()}
        pack = Pack(number, now, sealed=False, is_passing=is_side, copies=copies)
        self._unsealed[number] = host, partner
        self._copies.add_pack(pack)
        self._outbox.send(host, Open(number, partner.member.address, is_side))
        return _Writing(pack, partner)

    def _being_written(self, number: int) -> _Writing | None:
        if pair := self._unsealed.get(number):
            for writing in self._writing.get(pair[0]), self._sides.get(pair):
                if writing and writing.pack.number == number:
                    return writing
        return None

    def _may_pair(self, host: Host, partner: Host, now: float) -> bool:
        is_near = host.member.machine == partner.member.machine and len(self._copies.machines) > 1
        is_shunned = self._shunned.get((host.member.name, partner.member.name), 0.0) > now
        is_unfit = partner.suspect or partner.low_on_space or partner.member.draining
        return host is not partner and not (is_near or is_shunned or is_unfit)

    def _open_side(self, host: Host, partner: Host, units: list[Unit], now: float) -> _Writing:
        side = self._sides[host, partner] = self._open(host, partner, now, is_side=True)
        side.units = units
        self._looks.append((now + _SIDE_SECONDS, host, side))
        return side

    def _review_side(self, host: Host, side: _Writing, now: float) -> None:
        side.units = [unit for unit in side.units if unit.stage is Stage.SENT]
        if not (side.units and self._may_pair(host, side.partner, now)):
            self._seal_side(host, side.partner)
        elif side.due or (side.pack.extents and now - side.pack.born > _MAX_SECONDS):
            self._open_side(host, side.partner, side.units, now)
        else:
            self._looks.append((now + _SIDE_SECONDS, host, side))

    def _seal_side(self, host: Host, partner: Host) -> None:
        del self._sides[host, partner]
        if host.alive:
            self._outbox.send(host, Seal(partner.member.address))

    def _rotate(self, now: float) -> None:
        for host, writing in list(self._writing.items()):
            if writing.due and host.member.draining and not host.load:
                del self._writing[host]
                self._outbox.send(host, Seal())
            elif writing.due and not host.member.draining:
                self.prepare(host, now)

    def _choose_partner(self, host: Host, now: float) -> Host | None:
        """Return the first on the ring after `host` with the fewest drawbacks."""
        name, machine, ring = host.member.name, host.member.machine, self._ring
        ideal = False, now, len(self._copies.machines) == 1, False, False
        best, fewest = None, None
        start = bisect.bisect_left(ring, host.rank, key=_rank)
        for index in range(start - len(ring), start):
            other = ring[index]
            if other is host or other.member.draining:
                continue
            shunned = max(now, self._shunned.get((name, other.member.name), 0.0))
            near = other.member.machine == machine
            is_slow = other.slow or not other.member.cores  # Those are on a login machine.
            drawbacks = other.suspect, shunned, near, other.low_on_space, is_slow
            if drawbacks == ideal:
                return other
            if fewest is None or drawbacks < fewest:
                best, fewest = other, drawbacks
        return best
