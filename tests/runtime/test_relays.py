"""The tree that a hot version flows through: the master's plan, carried out by real stores."""

import random
from collections import deque

import pytest

from tessel.master.copies import Copies, Pack
from tessel.master.extents import Extents
from tessel.master.hosts import Host
from tessel.store.disk import Disk
from tessel.store.parts import checksum
from tessel.store.shelf import Shelf
from tessel.store.transfer import CHUNK_BYTES, Transfers
from tessel.wire.heads import Member
from tessel.wire.nodes import Extent

DATA = random.Random(0).randbytes(5 * CHUNK_BYTES + 17)
EXTENT = Extent(1, 0, len(DATA), checksum(DATA))
HOLDERS, READERS = [0, 1], list(range(2, 14))


class Tree:
    """Nodes are numbered, and the network delivers one request or reply at a time."""

    def __init__(self, folder):
        self.dead, self.missing, self._in_flight = set(), {}, deque()
        self.shelves = [Shelf(Disk(folder / str(node))) for node in HOLDERS + READERS]
        self.stores = [Transfers("job", shelf, self) for shelf in self.shelves]
        hosts = [Host(Member(str(n), str(n), ("", n), 1, 1), None) for n in HOLDERS + READERS]
        copies = Copies(Extents(), ("master", 0))
        copies.add_pack(Pack(EXTENT.pack, 0.0, copies={hosts[node]: set() for node in HOLDERS}))
        number = copies.add_extent(EXTENT)
        self._wants = {node: copies.want(number, hosts[node]) for node in READERS}
        for node in HOLDERS:
            self.shelves[node].disk.write(EXTENT, 0, DATA)
            self.shelves[node].enter(EXTENT)

    def ask(self, address, read, answer):
        node = address[1]

        def reply(data):
            self._in_flight.append(lambda: answer(None if node in self.dead else data))

        self._in_flight.append(lambda: self.stores[node].serve(read, reply))

    def fetch(self, nodes):
        for node in nodes:
            self.stores[node].gather(
                [self._wants[node]], lambda missing, node=node: self.missing.update({node: missing})
            )

    def deliver(self, until=lambda: False):
        while self._in_flight and not until():
            self._in_flight.popleft()()

    def run_out_of_patience(self):
        for minute in range(1, 4):
            for store in self.stores:
                store.tick(60.0 * minute)
            self.deliver()

    def assert_arrived(self, nodes):
        for node in nodes:
            assert self.missing[node] == []
            assert self.shelves[node].disk.read(EXTENT, 0, EXTENT.size) == DATA


@pytest.fixture
def tree(tmp_path):
    return Tree(tmp_path)


@pytest.mark.parametrize("order", [READERS, READERS[::-1]], ids=["root first", "leaves first"])
def test_the_holders_send_two_copies_and_so_does_each_relay_at_most(tree, order):
    for node in order:
        tree.fetch([node])
        tree.deliver()
    tree.assert_arrived(READERS)
    assert [tree.stores[node].sent_bytes for node in HOLDERS] == [EXTENT.size] * 2
    assert max(store.sent_bytes for store in tree.stores) == 2 * EXTENT.size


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


def test_a_relay_that_never_starts_is_given_up_on(tree):
    tree.fetch(READERS[1:])
    tree.deliver()
    assert len(tree.missing) < len(READERS[1:])
    tree.run_out_of_patience()
    tree.assert_arrived(READERS[1:])


def test_damage_at_the_root_reaches_no_reader(tree):
    tree.shelves[0].disk.write(EXTENT, CHUNK_BYTES, b"rot")
    tree.fetch(READERS)
    tree.deliver()
    tree.assert_arrived(READERS)


def test_with_every_holder_dead_each_reader_is_told(tree):
    tree.fetch(READERS)
    tree.dead.update(HOLDERS)
    tree.deliver()
    tree.run_out_of_patience()
    assert tree.missing == {node: [EXTENT] for node in READERS}
