"""Broadcast 2 GB to many nodes, with the real routes and transfers on a modelled network.

Time is virtual, and each 1 MiB chunk is stood in for by 1 KiB. Run it as `python -m
bench.relay_model [NODES]`. It prints each case's time as a multiple of one node-to-node copy.
"""

import heapq
import itertools
import sys
from collections.abc import Callable
from functools import partial
from types import SimpleNamespace
from typing import Any, cast

from tessel.core.copies import Copies, Pack
from tessel.core.extents import Extents
from tessel.core.hosts import Host
from tessel.core.step import Outbox
from tessel.net.connection import SILENCE_LIMIT_BEATS
from tessel.protocol.framing import Address
from tessel.protocol.heads import Member
from tessel.protocol.nodes import Extent
from tessel.store import transfer
from tessel.store.parts import checksum
from tessel.store.shelf import Shelf

_CHUNK, _CHUNKS = bytes(1024), 1908
_EXTENT = Extent(1, 0, len(_CHUNK) * _CHUNKS, checksum(_CHUNK * _CHUNKS))
_CHUNK_SECONDS = 0.002  # To send one, or to receive one: about 500 MB/s.
_DELAY_SECONDS = 0.0005
_DEATH_SECONDS = 1.0


class _NoDisk:
    def __init__(self) -> None:
        self.unreadable: set[Extent] = set()

    def packs(self) -> set[int]:
        return set()

    def usage(self, packs: set[int]) -> dict[int, int]:
        return {}

    def locate(self, extent: Extent) -> tuple[str, int]:
        return "", 0

    def stretch(self, extent: Extent, position: int, size: int) -> None:
        pass

    def write_behind(self, extent: Extent, growth: range, fill: Any, done: Any) -> None:
        fill(0, done)

    def hash_on(self, extent: Extent, span: range, digest: Any, done: Any) -> None:
        digest.update(bytes(len(span)))
        done(digest)

    def spare(self, extent: Extent) -> None:
        pass

    def begin_fetch(self, extent: Extent) -> None:
        pass

    def end_fetch(self, extent: Extent, *, found: bool) -> None:
        pass


class Model:
    """Nodes 0 and 1 hold the extent. With `one_core`, a node cannot send while it receives."""

    def __init__(self, nodes: int, *, one_core: bool, victim: int = -1) -> None:
        self._one_core, self._victim = one_core, victim
        self._now, self._order = 0.0, itertools.count()
        self._events: list[tuple[float, int, Callable[[], object]]] = []
        self._busy_until: dict[tuple[int, bool], float] = {}
        self._unfinished = set(range(2, nodes)) - {victim}
        self.stores = [self._start_node(node) for node in range(nodes)]
        hosts = [Host(Member("", "", ("", node), 1, 1)) for node in range(nodes)]
        copies = Copies(Extents(), Outbox(), ("master", 0))
        copies.add_pack(Pack(_EXTENT.pack, 0.0, copies={host: set() for host in hosts[:2]}))
        number = copies.add_extent(_EXTENT)
        for node in range(2, nodes):
            want = copies.want(number, hosts[node])
            self.stores[node].gather([want], partial(self._gathered, node))

    def run(self) -> float:
        self._tick()
        while self._unfinished:
            self._now, _, action = heapq.heappop(self._events)
            action()
        return self._now

    def _start_node(self, node: int) -> transfer.Transfers:
        shelf = Shelf(cast(Any, _NoDisk()))
        if node < 2:
            shelf.enter(_EXTENT)
        ask, take = partial(self._ask, node), partial(self._take, node)
        network = SimpleNamespace(ask=ask, take=take, offer=lambda _: b"")
        return transfer.Transfers("job", shelf, cast(Any, network))

    def _ask(self, asker: int, address: Address, read: Any, answer: transfer.Answer) -> None:
        source, finish = address[1], self._once(asker, address[1], answer)

        def reply(offer: bytes | None) -> None:
            if not self._is_dead(source):
                self._at(self._now + _DELAY_SECONDS, partial(finish, offer))

        self._at(self._now + _DELAY_SECONDS, partial(self.stores[source].serve, read, reply))

    def _take(self, taker: int, address: Address, _: bytes, span: range, *rest: Any) -> None:
        source, finish = address[1], self._once(taker, address[1], rest[-1])

        def send(left: int) -> None:
            if left and not self._is_dead(source):
                sent = self._occupy(source, sending=True)
                self._at(sent, partial(send, left - 1))
                self._at(sent + _DELAY_SECONDS, partial(arrive, is_last=left == 1))

        def arrive(*, is_last: bool) -> None:
            received = self._occupy(taker, sending=False)
            if is_last:
                self._at(received, partial(finish, 0))

        self._at(self._now + _DELAY_SECONDS, partial(send, len(span) // len(_CHUNK)))

    def _once(self, asker: int, source: int, answer: Any) -> Callable[[object], None]:
        """Return a way to answer. If the source goes silent, the answer is None in the end."""
        answered = False

        def finish(outcome: object) -> None:
            nonlocal answered
            if not answered and not self._is_dead(asker):
                answered = True
                answer(outcome)

        if source == self._victim:
            self._at(_DEATH_SECONDS + SILENCE_LIMIT_BEATS + 1, partial(finish, None))
        return finish

    def _occupy(self, node: int, *, sending: bool) -> float:
        """Return when the node will have dealt with one more chunk."""
        key = node, sending or self._one_core
        self._busy_until[key] = max(self._now, self._busy_until.get(key, 0.0)) + _CHUNK_SECONDS
        return self._busy_until[key]

    def _is_dead(self, node: int) -> bool:
        return node == self._victim and self._now >= _DEATH_SECONDS

    def _gathered(self, node: int, missing: list[Extent]) -> None:
        assert not missing or node == self._victim
        self._unfinished.discard(node)

    def _tick(self) -> None:
        for store in self.stores:
            store.tick(self._now)
        self._at(self._now + 0.1, self._tick)

    def _at(self, when: float, action: Callable[[], object]) -> None:
        heapq.heappush(self._events, (max(when, self._now), next(self._order), action))


def main() -> None:
    nodes = int(sys.argv[1]) if sys.argv[1:] else 800
    transfer.CHUNK_BYTES = len(_CHUNK)
    for name, one_core, victim in (
        ("limited by the network", False, -1),
        ("limited by one core", True, -1),
        ("network, and the first relay goes silent", False, 2),
    ):
        alone = Model(3, one_core=one_core).run()
        model = Model(nodes, one_core=one_core, victim=victim)
        seconds = model.run()
        most = max(store.sent_bytes for store in model.stores) / _EXTENT.size
        print(f"{name}: {seconds:.1f} s, {seconds / alone:.2f} copies; a node sent {most:.2f}")


if __name__ == "__main__":
    main()
