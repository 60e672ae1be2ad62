"""The tree that a hot version flows through: the master's plan, carried out by real stores."""

import os
import random
import subprocess
import sys
from collections import Counter, deque
from pathlib import Path

import pytest

from tessel.core.copies import Copies, Pack
from tessel.core.extents import Extents
from tessel.core.hosts import Host
from tessel.core.step import Outbox
from tessel.protocol.heads import Member
from tessel.protocol.nodes import Extent, Want
from tessel.protocol.work import Part
from tessel.store import pacing, transfer
from tessel.store.disk import Disk
from tessel.store.parts import checksum
from tessel.store.shelf import Shelf
from tessel.store.transfer import CHUNK_BYTES, Transfers

DATA = random.Random(0).randbytes(11 * CHUNK_BYTES + 17)
EXTENT = Extent(1, 0, len(DATA), checksum(DATA))
HOLDERS, READERS = [0, 1], list(range(2, 14))


class Tree:
    """Nodes are numbered, and the network delivers one request or reply at a time."""

    def __init__(self, folder):
        self.dead, self.missing, self._in_flight = set(), {}, deque()
        self.silent, self.unanswered = set(), []
        self.shelves = [Shelf(Disk(folder / str(node))) for node in HOLDERS + READERS]
        for shelf in self.shelves:
            shelf.disk._in_thread = lambda _, work, done: self._in_flight.append(
                lambda: done(work())
            )
        self.stores = [Transfers("job", shelf, self) for shelf in self.shelves]
        hosts = [Host(Member(str(n), str(n), ("", n), 1, 1)) for n in HOLDERS + READERS]
        copies = Copies(Extents(), Outbox(), ("master", 0))
        copies.add_pack(Pack(EXTENT.pack, 0.0, copies={hosts[node]: set() for node in HOLDERS}))
        number = copies.add_extent(EXTENT)
        self._wants = {node: copies.want(number, hosts[node]) for node in READERS}
        for node in HOLDERS:
            self.shelves[node].disk.write(EXTENT, 0, DATA)
            self.shelves[node].enter(EXTENT)

    def ask(self, address, read, answer):
        node = address[1]

        if node in self.silent:
            self.unanswered.append(answer)
            return

        def reply(data):
            self._in_flight.append(lambda: answer(None if node in self.dead else data))

        self._in_flight.append(lambda: self.stores[node].serve(read, reply))

    def offer(self, stretch):
        return stretch

    def take(self, source, stretch, span, file, done):
        file = os.dup(file)

        def carry():
            whole = Path(os.fsdecode(stretch.path)).read_bytes()
            data = whole[stretch.start :][: stretch.size] + stretch.tail
            os.pwrite(file, data, span.start)
            os.close(file)
            done(None if source[1] in self.dead else checksum(data))

        self._in_flight.append(carry)

    def fetch(self, nodes):
        for node in nodes:
            self.stores[node].gather(
                [self._wants[node]], lambda missing, node=node: self.missing.update({node: missing})
            )

    def deliver(self, until=lambda: False):
        while self._in_flight and not until():
            self._in_flight.popleft()()

    def wait(self, seconds):
        for second in range(seconds):
            for store in self.stores:
                store.tick(second)
            self.deliver()

    def assert_arrived(self, nodes):
        for node in nodes:
            assert self.missing[node] == []
            assert self.shelves[node].disk.read(EXTENT, 0, EXTENT.size) == DATA


@pytest.fixture
def tree(tmp_path):
    return Tree(tmp_path)


@pytest.mark.parametrize("order", [READERS, READERS[::-1]], ids=["root first", "leaves first"])
def test_each_reader_gets_one_copy_and_nobody_sends_much_more(tree, order):
    for node in order:
        tree.fetch([node])
        tree.deliver()
    tree.assert_arrived(READERS)
    sent = [store.sent_bytes for store in tree.stores]
    assert sum(sent) == len(READERS) * EXTENT.size
    assert max(sent) <= EXTENT.size + 3 * CHUNK_BYTES


@pytest.mark.parametrize("pack", [EXTENT.pack, 0], ids=["a task's output", "the script's value"])
def test_routes_to_a_thousand_nodes_are_short_and_even(pack):
    hosts = [Host(Member(str(n), str(n), ("", n), 1, 1)) for n in range(1000)]
    copies = Copies(Extents(), Outbox(), ("master", 0))
    copies.add_pack(Pack(EXTENT.pack, 0.0, copies={hosts[node]: set() for node in HOLDERS}))
    number = copies._extents.add(Extent(pack, 0, 2 * 10**9, 0))
    depths, copies_sent = Counter(), Counter()
    for host in hosts[2:]:
        want = copies.want(number, host)
        senders = [route[0] for route in want.routes] or want.sources[:1]
        depths[host.member.address] = 1 + max(depths[sender] for sender in senders)
        for sender in senders:
            copies_sent[sender] += 1 / len(senders)
    assert max(copies_sent.values()) == 1.25
    assert max(depths.values()) <= 30


def test_those_below_a_silent_relay_do_not_all_turn_to_the_holders(tree):
    tree.silent.add(READERS[0])
    tree.fetch(READERS[1:])
    tree.deliver()
    tree.wait(7)
    for answer in tree.unanswered:
        answer(None)
    tree.deliver()
    tree.assert_arrived(READERS[1:])
    assert sum(tree.stores[node].sent_bytes for node in HOLDERS) < 3 * EXTENT.size


def test_a_relay_passes_chunks_on_before_it_has_them_all(tree):
    tree.fetch(READERS)
    tree.deliver(until=lambda: tree.stores[READERS[0]].sent_bytes)
    assert EXTENT not in tree.shelves[READERS[0]]


@pytest.mark.parametrize("victims", [[0], [2], [4], [0, 2, 3, 4, 5]], ids=str)
def test_readers_carry_on_when_their_sources_die_midway(tree, victims):
    tree.fetch(READERS)
    tree.deliver(until=lambda: tree.stores[victims[0]].sent_bytes >= 5 * CHUNK_BYTES)
    assert len(tree.missing) < len(READERS)
    tree.dead.update(victims)
    tree.deliver()
    tree.assert_arrived(set(READERS) - tree.dead)


def test_an_extent_that_is_freed_while_a_write_is_under_way_leaves_no_file(tree, tmp_path):
    node = READERS[0]
    tree.fetch([node])
    tree.deliver(until=lambda: any((tmp_path / str(node)).iterdir()))
    tree.stores[node].free([EXTENT], [])
    tree.deliver()
    assert tree.missing[node] == [EXTENT]
    assert not any((tmp_path / str(node)).iterdir())


def test_extents_from_one_source_arrive_shortest_first(tree):
    streams = pacing._STREAMS_A_SOURCE  # So many start as they are asked for. The rest queue.
    parts = [*[DATA] * (streams + 2), DATA[: 2 * CHUNK_BYTES]]
    extents = [Extent(2, n, len(part), checksum(part)) for n, part in enumerate(parts)]
    arrivals = []
    for extent, part in zip(extents, parts, strict=True):
        tree.shelves[0].add(extent, Part(extent.size, extent.checksum, part))
        tree.stores[2].gather(
            [Want(extent, [("", 0)])],
            lambda missing, n=extent.offset: arrivals.append((n, missing)),
        )
    tree.deliver()
    assert arrivals == [(n, []) for n in (*range(streams), streams + 2, streams, streams + 1)]


def test_a_reader_that_borrows_a_pack_relays_it_without_a_copy(tree, tmp_path):
    node = READERS[0]
    tree.stores[node].borrow(EXTENT.pack, tree.shelves[0].disk)
    tree.fetch(READERS)
    tree.deliver()
    tree.assert_arrived(READERS[1:])
    assert tree.stores[node].locate(EXTENT) == tree.shelves[0].disk.locate(EXTENT)
    assert tree.stores[node].sent_bytes and not any((tmp_path / str(node)).iterdir())


def test_a_relay_that_never_starts_is_given_up_on(tree):
    tree.fetch(READERS[1:])
    tree.deliver()
    assert len(tree.missing) < len(READERS[1:])
    tree.wait(60)
    tree.assert_arrived(READERS[1:])


@pytest.mark.parametrize("holder", HOLDERS)
def test_damage_at_a_holder_reaches_no_reader(tree, holder):
    tree.shelves[holder].disk.write(EXTENT, CHUNK_BYTES, b"rot")
    tree.fetch(READERS)
    tree.deliver()
    tree.assert_arrived(READERS)


def test_damage_at_a_relay_reaches_no_reader(tree):
    tree.fetch(READERS[:1])
    tree.deliver()
    tree.shelves[READERS[0]].disk.write(EXTENT, 0, bytes(EXTENT.size))
    tree.fetch(READERS[1:])
    tree.deliver()
    tree.assert_arrived(READERS[1:])


def test_with_every_holder_dead_each_reader_is_told(tree):
    tree.fetch(READERS)
    tree.dead.update(HOLDERS)
    tree.deliver()
    tree.wait(60)
    assert tree.missing == {node: [EXTENT] for node in READERS}


def test_in_virtual_time_a_broadcast_takes_under_three_copies():
    command = [sys.executable, "-m", "bench.relay_model", "10"]
    lines = subprocess.check_output(command, cwd=Path(__file__).parents[2], text=True).splitlines()
    copies = [float(line.split(" copies")[0].split()[-1]) for line in lines]
    assert len(copies) == 3 and max(copies) < 3


@pytest.mark.parametrize("is_busy", [False, True])
def test_repair_yields_to_the_jobs_own_traffic_and_still_ends(tree, monkeypatch, is_busy):
    monkeypatch.setattr(transfer, "_CHUNKS_A_SPAN", 1)
    data, store, asked, ended = DATA[:CHUNK_BYTES], tree.stores[2], [], []
    wants = [Want(Extent(2, 64 * n, len(data), checksum(data)), [("", 0)]) for n in range(7)]
    for want in wants:
        tree.shelves[0].add(want.extent, Part(len(data), checksum(data), data))
    ask = tree.ask
    tree.ask = lambda *given: (asked.append(given[1].extent.offset // 64), ask(*given))
    store.gather(wants[:is_busy], ended.append)
    store.gather(wants[1:], ended.append, urgent=False)
    assert asked == ([0, 1] if is_busy else [1, 2, 3, 4, 5, 6])
    store.gather(wants[-1:], ended.append)  # A task needs one of them.
    assert asked[-1] == 6
    tree.deliver()
    assert ended == [[], [], []] and all(want.extent in tree.shelves[2] for want in wants[1:])
