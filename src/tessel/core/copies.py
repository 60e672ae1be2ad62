"""Which nodes have each pack, and keeping enough of them.

The ledger says what is live, and only the nodes can say where it is. So a copy counts once its node
has checked it against the live extents' checksums, on the present connection. One order, Hold, does
every job: it checks a returning node, catches up an old disk, and makes a new copy. Adding a copy
is always safe, so a caretaker runs this same logic while the job has no master.
"""

import math
from array import array
from collections import Counter, defaultdict, deque
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import islice

from tessel.core.extents import FREED, Extents
from tessel.core.hosts import Host
from tessel.core.relays import Readers
from tessel.core.step import Outbox
from tessel.protocol.files import Loan
from tessel.protocol.framing import Address
from tessel.protocol.nodes import Extent, Free, Held, Hold, Position, Vacate, Want
from tessel.protocol.work import LARGE_BYTES

THIRD_COPY_SECONDS = 120.0
_REPAIRS_A_NODE = 4  # As source or target.
_YIELDING_BYTES = 16 * LARGE_BYTES  # A third copy of so much waits until no other is under way.
_RETRY_SECONDS, _REREAD_SECONDS = 0.5, 2.0
_CHEAP_TO_REVIEW = 64  # Packs. More than these wait for the next tick.
_EXTENTS_A_MESSAGE = 65536
FEW_READERS = 4


@dataclass(eq=False)
class Pack:
    number: int
    born: float
    sealed: bool = True
    inherited: bool = False  #: From an earlier run.
    is_passing: bool = False  #: It holds logs, which are on their way to be replayed.
    wanted: int = 2
    extents: "array[int]" = field(default_factory=lambda: array("i"))
    live: int = 0
    live_bytes: int = 0
    #: The checked copies, each with the offsets of the extents that it lacks.
    copies: dict[Host, set[int]] = field(default_factory=dict)
    unchecked: dict[Host, None] = field(default_factory=dict)
    #: Open Holds, each with the host that it copies from, unless it only checks.
    asked: dict[Host, Host | None] = field(default_factory=dict)
    visitors: dict[Host, None] = field(default_factory=dict)  #: Left with a log that they read.
    away: set[str] = field(default_factory=set)  #: Nodes that had it, and haven't been seen since.
    doubted: set[int] = field(default_factory=set)
    untidy: bool = False  #: Its copies may have extents that we never heard of.
    failures: int = 0  #: Repairs in a row that fell short.
    retry_at: float = 0.0
    unreadable: dict[Host, float] = field(default_factory=dict)  #: Since when disks give errors.

    def hosts(self) -> Iterable[Host]:
        return {**self.copies, **self.unchecked, **self.asked}

    def holders(self, offset: int) -> list[Host]:
        return [host for host, missing in self.copies.items() if offset not in missing]


class Copies:
    def __init__(self, extents: Extents, outbox: Outbox, origin: Address | None = None) -> None:
        self.hosts: dict[str, Host] = {}
        self.machines: Counter[str] = Counter()  #: Of the hosts.
        self.packs: dict[int, Pack] = {}
        self.unseen: set[str] = set()  #: Nodes that earlier runs met, and this one has not.
        self.awaited: dict[str, float] = {}  #: Since when a node that is away has been needed.
        self.live_bytes = 0  #: Of one copy.
        self.lent: dict[int, Loan] = {}  #: By extent. See `tessel.master.loans`.
        #: Those of them that nodes have been told to read, and that somebody could not get.
        self.read_loans, self.doubted_loans = set[int](), set[int]()
        self.room: dict[Host, int] = {}  #: Outside their reserves, less what they are to copy.
        self._most_room = math.inf  # On one host, at the last tick.
        self._position = Position()  # The ledger's.
        self.caretaker = origin is None  #: It erases only third copies, and from drained nodes.
        self._extents, self._outbox, self._origin = extents, outbox, origin
        self._changed: dict[Pack, None] = {}
        self._packs_of: defaultdict[Host, dict[Pack, None]] = defaultdict(dict)
        self._left_with: dict[str, list[int]] = {}  # Packs, by node that is away.
        self._readers: dict[int, Readers] = {}  # By extent.
        self._have_read: set[Host] = set()  # Since they last shed.
        self._to_review: dict[Pack, None] = {}
        self._waiting: dict[Pack, None] = {}  # Short of copies, with nothing to be done just now.
        self._to_reread: dict[Pack, float] = {}  # And when.
        self._young: deque[Pack] = deque()
        self._repairs: Counter[Host] = Counter()
        self._to_free: defaultdict[Host, Free] = defaultdict(lambda: Free([], []))
        self._witnesses: dict[Host, object] = {}
        self._drained: set[Host] = set()

    def add_pack(self, pack: Pack) -> None:
        self.packs[pack.number] = pack
        if not pack.is_passing:
            self._young.append(pack)
        for host in pack.copies:
            self._packs_of[host][pack] = None
        self._to_review[pack] = None

    def add_extent(self, extent: Extent, number: int = 0) -> int:
        number = self._extents.add(extent, number)
        pack = self.packs[extent.pack]
        pack.extents.append(number)
        pack.live += 1
        pack.live_bytes += extent.size
        self.live_bytes += extent.size
        return number

    def packs_of(self, host: Host) -> list[Pack]:
        return list(self._packs_of.get(host, ()))

    def join(self, host: Host, has: list[int]) -> None:
        """A node has connected. Packs that the ledger doesn't know were never committed."""
        self.hosts[host.member.name] = host
        self.unseen.discard(host.member.name)
        self.awaited.pop(host.member.name, None)
        self.machines[host.member.machine] += 1
        if len(self.machines) == 2 and self.machines[host.member.machine] == 1:
            self._to_review.update(dict.fromkeys(self.packs.values()))  # All were on one machine.
        for number in has:
            if number in self.packs:
                self.distrust(self.packs[number], host)
            elif not self.caretaker:
                self._to_free[host].packs.append(number)
        for pack in filter(None, map(self.packs.get, self._left_with.pop(host.member.name, ()))):
            pack.away.discard(host.member.name)
        self._send_frees()

    def leave(self, host: Host) -> None:
        del self.hosts[host.member.name]
        self.machines -= Counter([host.member.machine])
        self._repairs.pop(host, None)
        self._have_read.discard(host)
        self.room.pop(host, None)
        packs = self._packs_of.pop(host, {})
        self._left_with[host.member.name] = [pack.number for pack in packs]
        for pack in packs:
            pack.away.add(host.member.name)
            self._forget(pack, host)
            self.changed(pack)

    def distrust(self, pack: Pack, host: Host) -> None:
        """The host may have some of the pack, and must be asked how much."""
        pack.copies.pop(host, None)
        pack.unchecked[host] = self._packs_of[host][pack] = None
        self._to_review[pack] = None

    def doubt(self, extent: int) -> None:
        """Somebody couldn't get an extent, so have its holders read it again."""
        pack = self.packs.get(self._extents.pack[extent])
        if pack:
            pack.doubted.add(extent)
            self._to_review[pack] = None
        elif extent in self.lent:
            self.doubted_loans.add(extent)

    def numbers_of(self, extents: list[Extent]) -> list[int]:
        """Return the numbers of those of the extents that are live."""
        places, table = {(extent.pack, extent.offset) for extent in extents}, self._extents
        return [
            number
            for pack in filter(None, map(self.packs.get, {extent.pack for extent in extents}))
            for number in pack.extents
            if (pack.number, table.offset[number]) in places and table.references[number] != FREED
        ]

    def changed(self, pack: Pack) -> None:
        self._to_review[pack] = self._changed[pack] = None

    def take_changed(self) -> Collection[Pack]:
        """Return the packs that have been sealed, or gained or lost copies, since the last call."""
        changed, self._changed = self._changed, {}
        return changed

    def holders(self, extent: int) -> list[Host]:
        pack = self.packs.get(self._extents.pack[extent])
        return pack.holders(self._extents.offset[extent]) if pack else []

    def reachable_by_nodes(self, extent: int) -> bool:
        """Leave out the holders that only we can reach."""
        return self.reachable(extent) and not any(
            (holders := self.holders(each)) and all(host.cut_off for host in holders)
            for each in self._extents.with_bases(extent)
        )

    def reachable(self, extent: int) -> bool:
        """Blobs, whose pack isn't one of ours, always are. A recipe needs its bases too."""
        if extent in self._extents.bases and not all(
            map(self.holders, self._extents.bases[extent])
        ):
            return False
        return self._extents.pack[extent] not in self.packs or bool(self.holders(extent))

    def nearby(self, extent: int, among: Collection[Host]) -> Iterator[Host]:
        """Yield those of the hosts that have the extent, or will. Holders come first."""
        yield from filter(among.__contains__, self.holders(extent))
        if readers := self._readers.get(extent):
            # Every node may have read it, and this is asked for each unit.
            few, many = sorted((readers.hosts, among), key=len)
            yield from filter(many.__contains__, few)

    def want(self, extent: int, host: Host | None, *, is_hot: bool = True) -> Want:
        """Say where `host`, or else the master, should get an extent.

        Relaying costs more for each byte, so a few readers go straight to the holders.
        """
        described, holders = self._extents[extent], self.holders(extent)
        others = [holder for holder in holders if holder is not host]
        sources, roots = [holder.member.address for holder in others if not holder.suspect], 2
        suspects = [holder.member.address for holder in others if holder.suspect]
        if described.pack not in self.packs and self._origin:
            sources, roots = [self._origin], 1
        if host is None or host in holders:
            return Want(described, sources + suspects)
        readers = self._readers.get(extent) or self._readers.setdefault(extent, Readers(roots))
        self._have_read.add(host)
        place = readers.add(host)
        routes = []
        if (is_hot or place >= FEW_READERS) and sources and described.size >= LARGE_BYTES:
            routes = readers.routes(place, sources) if place else [sources[:1]]
        if loan := self.lent.get(extent):
            self.read_loans.add(extent)
        return Want(described, (sources[::-1] if place % 2 else sources) + suspects, routes, loan)

    def evict(self, extent: int) -> None:
        """Have the nodes that only read an extent erase it."""
        for host in self._forget_readers(extent):
            self._to_free[host].extents.append(self._extents[extent])

    def shed_read(self, hosts: Iterable[Host]) -> None:
        """Have those of the hosts that are idle erase what they fetched only to read it."""
        idle = {host for host in hosts if host in self._have_read and not host.load}
        if not idle:
            return
        self._have_read -= idle
        for extent, readers in self._readers.items():
            pack = self.packs.get(self._extents.pack[extent])
            for host in idle.intersection(readers.hosts).difference(pack.hosts() if pack else ()):
                readers.remove(host)
                if pack:
                    pack.visitors[host] = None
                self._to_free[host].extents.append(self._extents[extent])
        self._send_frees()  # Now, or they could follow a Hold.

    def shed_third_copies(self) -> None:
        """Take them from idle hosts that are low on space, and make more to be taken next time."""
        cramped = [host for host in self.hosts.values() if host.low_on_space and not host.load]
        for host in sorted(cramped, key=lambda host: -host.stored_bytes):
            for pack in self.packs_of(host):
                if self._can_spare(pack, host):
                    self._to_free[host].packs.append(pack.number)
                    self._forget(pack, host)
                pack.wanted, self._to_review[pack] = 3, None
        self._send_frees()

    def give_way(self) -> None:
        """With no master, take one spare copy of each pack from a host that is in its reserve.

        Only what the ledger has is erased, since a paused master may yet commit the rest.
        """
        spare: defaultdict[Host, list[Extent]] = defaultdict(list)
        for pack in self.packs.values():
            cramped = [h for h in self._complete(pack) if self.room.get(h, 0) < 0]
            if able := [h for h in cramped if self._can_spare(pack, h, keeps_apart=True)]:
                host = able[pack.number % len(able)]
                spare[host] += self._live(pack)
                self._forget(pack, host)
        for host, extents in spare.items():
            for start in range(0, len(extents), _EXTENTS_A_MESSAGE):
                some = extents[start : start + _EXTENTS_A_MESSAGE]
                self._outbox.send(host, Free(some, [], self._position, are_spare=True))

    def free(self, extent: int) -> None:
        """The ledger has recorded that the extent is dead."""
        pack = self.packs[self._extents.pack[extent]]
        self._extents.references[extent] = FREED
        pack.live -= 1
        pack.live_bytes -= self._extents.size[extent]
        self.live_bytes -= self._extents.size[extent]
        described, hosts = self._extents[extent], pack.hosts()
        for host in hosts:
            self._to_free[host].extents.append(described)
        for host in self._forget_readers(extent):
            if host not in hosts:
                self._to_free[host].extents.append(described)
                pack.visitors[host] = None
        for missing in pack.copies.values():
            missing.discard(described.offset)
        if not pack.live:
            self._to_review[pack] = None

    def on_recorded(self, pack: int) -> None:
        """The ledger has more of a pack, which its holders must not lose to an older ledger."""
        self._witnesses.update(self.packs[pack].copies)

    def announce(self, position: Position) -> None:
        """Have the ledger's new position sent to the holders of what it adds, or to any two."""
        self._position = position
        for host in self._witnesses or islice(self.hosts.values(), 2):
            self._to_free.setdefault(host, Free([], []))
        self._witnesses.clear()

    def pass_on(self, mark: Position) -> None:
        """With no master, new copies get the furthest position that any node has been told of."""
        self._position = max(self._position, mark, key=lambda position: position.length)

    def on_held(self, host: Host, held: Held, now: float) -> None:
        pack = self.packs.get(held.pack)
        if pack is None or host not in pack.asked:
            return
        live = {extent.offset for extent in self._live(pack)}
        pack.copies[host] = live.intersection(held.missing)
        if held.may_return:
            pack.unreadable.setdefault(host, now)
            self._to_reread[pack] = now + _REREAD_SECONDS
        else:
            pack.unreadable.pop(host, None)
        if self._end_hold(pack, host):
            self._mark_new_copy(host)
            if len(self._waiting) <= _CHEAP_TO_REVIEW:
                self._retry_waiting()
            pack.failures = 0 if host in self._complete(pack) else pack.failures + 1
            if pack.failures:
                pack.retry_at = now + _RETRY_SECONDS
                # The fault may lie with the source.
                lacking = pack.copies[host]
                pack.doubted.update(e for e in pack.extents if self._extents.offset[e] in lacking)
        self.changed(pack)

    def tick(self, now: float) -> None:
        while self._young and now - self._young[0].born >= THIRD_COPY_SECONDS:
            pack = self._young.popleft()
            pack.wanted = 3
            self._to_review[pack] = None
        for pack in [pack for pack, due in self._to_reread.items() if due <= now]:
            del self._to_reread[pack]
            if pack.copies and set.intersection(*pack.copies.values()):  # Or repair will do.
                pack.untidy, self._to_review[pack] = True, None
        self._most_room = max((self.room.get(h, math.inf) for h in self.hosts.values()), default=0)
        self._retry_waiting()
        for host in self.hosts.values():
            if host.member.draining and host not in self._drained:
                self._drain(host)

    def review(self, now: float, *, may_copy: bool) -> None:
        """Send the orders that recent events call for, packs with the fewest copies first."""
        if self._to_review:
            packs, self._to_review = self._to_review, {}
            for pack in sorted(packs, key=lambda pack: len(pack.copies)):
                if pack.sealed and pack.number in self.packs:
                    self._review(pack, now, may_copy)
        self._send_frees()

    def at_rest(self) -> bool:
        """Whether nothing is being checked or copied, or is about to be."""
        return not self._to_review and not any(
            pack.asked or (pack in self._waiting and 0 < pack.failures < 5)
            for pack in self.packs.values()
        )

    def _review(self, pack: Pack, now: float, may_copy: bool) -> None:
        if not pack.live:
            self._drop(pack)
            return
        complete = self._complete(pack)
        # A returning node may have what all the others lack, so only whole copies make it surplus.
        whole = sum(not pack.copies[host] for host in complete)
        for host in [host for host in pack.unchecked if host not in pack.asked]:
            if whole >= 3 and not host.load and not self.caretaker:
                self._to_free[host].packs.append(pack.number)
                self._forget(pack, host)
            else:
                self._ask(pack, host, [], [])
        if pack.asked:
            return
        if pack.doubted or pack.untidy:
            pack.untidy = False
            live = self._extents.references
            doubted = [self._extents[extent] for extent in pack.doubted if live[extent] != FREED]
            pack.doubted.clear()
            for host in pack.copies:
                self._ask(pack, host, [], doubted)
        elif pack.copies and self._short(pack, complete):
            started = may_copy and now >= pack.retry_at and self._copy(pack, complete)
            if not started:
                self._waiting[pack] = None

    def _copy(self, pack: Pack, complete: list[Host]) -> bool:
        """Start one more copy, if a source and a target have room. Last copies have more room."""
        if len(complete) >= 2 and pack.live_bytes > self._most_room:
            return False  # Thousands of packs may wait for room, and each search reads every host.
        limit = _REPAIRS_A_NODE * (2 if len(complete) < 2 else 1)
        if len(complete) >= 2 and pack.live_bytes >= _YIELDING_BYTES:
            limit = 1
        sources = sorted(
            pack.copies, key=lambda h: (h.cut_off, len(pack.copies[h]), self._repairs[h])
        )
        target = self._target(pack, complete, limit) if self._repairs[sources[0]] < limit else None
        sources = [source for source in sources if source is not target]
        if target is None or not sources:
            return False
        self._repairs.update((target, sources[0]))
        if target in self.room:
            self.room[target] -= pack.live_bytes
        self._ask(pack, target, sources, [])
        return True

    def _mark_new_copy(self, host: Host) -> None:
        """Have it told the ledger's position, since it may outlast those that were."""
        self._to_free.setdefault(host, Free([], []))

    def _end_hold(self, pack: Pack, host: Host) -> bool:
        """Return whether the host was making a copy."""
        source = pack.asked.pop(host, None)
        if source:
            self._repairs.subtract(party for party in (host, source) if party.alive)
        return source is not None

    def _complete(self, pack: Pack) -> list[Host]:
        """Return the staying hosts that have all of the pack that anyone has."""
        absent = set.intersection(*pack.copies.values()) if pack.copies else set()
        return [h for h, lacks in pack.copies.items() if lacks <= absent and not h.member.draining]

    def _can_spare(self, pack: Pack, host: Host, *, keeps_apart: bool = False) -> bool:
        """Whether two other hosts have all of a pack, and if asked, on two machines."""
        whole = [h for h in self._complete(pack) if h is not host and not pack.copies[h]]
        if keeps_apart and len({h.member.machine for h in whole}) < min(2, len(self.machines)):
            return False
        return len(whole) >= 2 and pack.sealed and not (pack.asked or pack.doubted)

    def _short(self, pack: Pack, complete: list[Host]) -> bool:
        if len(complete) < 2 or len(complete) < pack.wanted <= len(self.hosts):
            return True
        return len({host.member.machine for host in complete}) < min(2, len(self.machines))

    def _target(self, pack: Pack, complete: list[Host], limit: int) -> Host | None:
        """Choose the host for one more copy: on another machine, and otherwise spread evenly."""
        machines = {host.member.machine for host in complete}
        hosts = [h for h in self.hosts.values() if h not in complete and not h.member.draining]
        hosts = [host for host in hosts if not host.suspect]
        if len(complete) >= 2:  # Reserves are not for third copies.
            size = pack.live_bytes
            hosts = [host for host in hosts if self.room.get(host, size) >= size]
        if len(complete) >= pack.wanted:
            hosts = [host for host in hosts if host.member.machine not in machines]
        if not pack.failures:
            hosts = [host for host in hosts if host.member.machine not in machines] or hosts
        return min(
            (host for host in hosts if self._repairs[host] < limit),
            key=lambda host: (
                host.low_on_space,
                (host in pack.copies) == bool(pack.failures),
                not host.member.cores,  # Those are on a login machine.
                hash((host.rank, pack.number, pack.failures)),
            ),
            default=None,
        )

    def _ask(self, pack: Pack, host: Host, sources: list[Host], doubted: list[Extent]) -> None:
        pack.unchecked.pop(host, None)
        pack.asked[host], self._packs_of[host][pack] = next(iter(sources), None), None
        addresses = [source.member.address for source in sources]
        self._outbox.send(host, Hold(pack.number, self._live(pack), addresses, doubted))

    def _live(self, pack: Pack) -> list[Extent]:
        references = self._extents.references
        if len(pack.extents) > pack.live:
            pack.extents = array("i", (e for e in pack.extents if references[e] != FREED))
        return [self._extents[extent] for extent in pack.extents]

    def _drop(self, pack: Pack) -> None:
        del self.packs[pack.number]
        for host in {**dict.fromkeys(pack.hosts()), **pack.visitors}:
            if not self.caretaker:
                self._to_free[host].packs.append(pack.number)
            self._forget(pack, host)

    def _forget(self, pack: Pack, host: Host) -> None:
        pack.copies.pop(host, None)
        pack.unchecked.pop(host, None)
        pack.unreadable.pop(host, None)
        self._end_hold(pack, host)
        self._packs_of.get(host, {}).pop(pack, None)

    def _forget_readers(self, extent: int) -> Iterable[Host]:
        readers = self._readers.pop(extent, None)
        return readers.hosts if readers else ()

    def _drain(self, host: Host) -> None:
        """Let a draining node erase everything, once nothing depends on it."""
        packs = self.packs_of(host)
        needed = [
            p for p in packs if not p.sealed or p.asked or p.unchecked or len(self._complete(p)) < 2
        ]
        self._to_review.update(dict.fromkeys(needed))
        if not needed and not host.load:
            for pack in packs:
                self._forget(pack, host)
                self.changed(pack)
            self._drained.add(host)
            if self.caretaker:
                self._outbox.send(host, Free([e for pack in packs for e in self._live(pack)], []))
            self._outbox.send(host, Vacate())

    def _retry_waiting(self) -> None:
        self._to_review.update(self._waiting)
        self._waiting.clear()

    def _send_frees(self) -> None:
        while self._to_free:
            host, order = self._to_free.popitem()
            if host.alive:
                order.position = self._position
                self._outbox.send(host, order)
