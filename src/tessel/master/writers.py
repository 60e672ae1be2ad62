"""The pack that each node is writing to, and its partner.

Partners are neighbours on a ring that every job sees alike, so each node shares data with few
others, and few pairs of deaths can destroy anything. A pack is sealed when it is large or old, or
when its partner fails; writing moves to a new one at once, and never waits for repair.
"""

import bisect
from dataclasses import dataclass
from operator import attrgetter

from tessel.master.copies import Copies, Pack
from tessel.master.hosts import Host
from tessel.wire.nodes import Extent, Open, Seal, pack_number

_MAX_LOG_BYTES = 32 * 2**20
_MAX_BYTES = 2**30
_MAX_SECONDS = 60.0
_SHUN_SECONDS = 30.0
_rank = attrgetter("rank")


@dataclass
class _Writing:
    pack: Pack
    partner: Host
    size: int = 0
    due: bool = False  # It should be sealed as soon as there is a partner for the next.


class Writers:
    def __init__(self, epoch: int, copies: Copies) -> None:
        self._copies = copies
        self.next_pack = pack_number(epoch, 1)  # 0 is the pack of the script's blobs.
        self._writing: dict[Host, _Writing] = {}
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
        number = self.next_pack
        self.next_pack += 1
        pack = Pack(number, now, sealed=False, copies={host: set(), partner: set()})
        self._writing[host], self._unsealed[number] = _Writing(pack, partner), (host, partner)
        self._copies.add_pack(pack)
        host.send(Open(number, partner.member.address))
        return True

    def wrote(self, host: Host, extents: list[Extent]) -> None:
        writing = self._writing.get(host)
        if writing and writing.pack.number == extents[-1].pack:
            writing.size += sum([extent.size for extent in extents])
            if writing.size > _MAX_BYTES or extents[-1].offset > _MAX_LOG_BYTES:
                writing.due = True

    def on_stranded(self, number: int, now: float) -> None:
        host, partner = self._unsealed[number]
        self._shunned[host.member.name, partner.member.name] = now + _SHUN_SECONDS
        if partner.alive:
            self._copies.distrust(self._copies.packs[number], partner)
            host.bench(now)  # The fault may be the writer's.
        self.seal(number)
        self._rotate(now)

    def on_sealed(self, number: int) -> None:
        del self._unsealed[number]
        pack = self._copies.packs[number]
        pack.sealed = True
        self._copies.changed(pack)

    def seal(self, number: int) -> None:
        """Have a pack sealed soon, if it is still being written."""
        if number in self._unsealed and (writing := self._writing.get(self._unsealed[number][0])):
            writing.due |= writing.pack.number == number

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

    def _rotate(self, now: float) -> None:
        for host, writing in list(self._writing.items()):
            if writing.due and host.member.draining and not host.load:
                del self._writing[host]
                host.send(Seal())
            elif writing.due and not host.member.draining:
                self.prepare(host, now)

    def _choose_partner(self, host: Host, now: float) -> Host | None:
        """Return the first on the ring after `host` with the fewest drawbacks."""
        name, machine, ring = host.member.name, host.member.machine, self._ring
        ideal = now, len(self._copies.machines) == 1, False
        best, fewest = None, None
        start = bisect.bisect_left(ring, host.rank, key=_rank)
        for index in range(start - len(ring), start):
            other = ring[index]
            if other is host or other.member.draining:
                continue
            shunned = max(now, self._shunned.get((name, other.member.name), 0.0))
            drawbacks = shunned, other.member.machine == machine, other.low_on_space
            if drawbacks == ideal:
                return other
            if fewest is None or drawbacks < fewest:
                best, fewest = other, drawbacks
        return best
