"""Faults of the network."""

import contextlib
import socket
import time

from tests.promises.faults.scripts import stop_script
from tests.promises.faults.turn import NotNow, fault


def _cut(turn, senders, receivers, *, both_ways=True):
    pairs = [(sender, receiver) for sender in senders for receiver in receivers]
    pairs += [pair[::-1] for pair in pairs if both_ways]
    turn.claim("network")
    turn.strike(f"{senders} from {receivers}")
    turn.testbed.network.cut(pairs)
    time.sleep(0.5)
    turn.linger()
    turn.testbed.network.heal(pairs)


def _two_sides(turn):
    addresses = turn.testbed.network.addresses
    side = turn.random.sample(addresses, turn.pick([1, 1, 2, 3]))
    return turn.random.sample([side, [one for one in addresses if one not in side]], 2)


@fault(5, "testbed", "isolated")
def partition(turn):
    _cut(turn, *_two_sides(turn))


@fault(3, "testbed", "isolated")
def change_home_in_partition(turn):
    """The script alone is killed, and starts again at once, while the old run is being sealed."""
    turn.claim("network")
    job, (one, other) = turn.job(), _two_sides(turn)
    if not job.run.has("sync"):
        raise NotNow
    pairs = [pair for a in one for b in other for pair in ((a, b), (b, a))]
    turn.strike(f"{job.name}, with {one} cut from {other}")
    turn.testbed.network.cut(pairs)
    try:
        stop_script(job)
        job.run.end()
        job.change_home()
        job.start()
        turn.linger()
    finally:
        turn.testbed.network.heal(pairs)


@fault(4, "testbed", "isolated")
def one_way_partition(turn):
    _cut(turn, *_two_sides(turn), both_ways=False)


@fault(4, "testbed", "isolated")
def cut_node_from_peers(turn):
    node = turn.pick(turn.testbed.nodes)
    _cut(turn, [node.address], [other.address for other in turn.testbed.nodes if other is not node])


@fault(2, "testbed", "isolated")
def cut_master_from_some(turn):
    members = turn.random.sample(turn.testbed.members, 2)
    _cut(turn, [turn.testbed.script_address], [member.address for member in members])


def _machine(turn):
    address = turn.pick(turn.testbed.network.addresses)
    turn.claim("network")
    turn.strike(address)
    return address


@fault(3, "testbed", "isolated")
def slow_link(turn):
    with turn.testbed.network.throttled(_machine(turn), turn.pick([1, 5, 30])):
        time.sleep(1)
        turn.linger()


@fault(4, "testbed", "isolated")
def reset_connections(turn):
    address = _machine(turn)
    for _ in range(turn.pick([1, 1, 5, 20])):
        turn.testbed.network.reset_connections(address)
        time.sleep(0.3 * turn.random.random())


@fault(1, "testbed", "isolated")
def send_noise(turn):
    """A stray client connects to each port of one machine, and sends nonsense or nothing."""
    address = _machine(turn)
    for port in turn.testbed.network.ports(address):
        for size in 0, 3, 100_000:
            with contextlib.suppress(OSError):
                stray = turn.enter_context(socket.create_connection((address, port), timeout=1))
                stray.sendall(turn.random.randbytes(size))
    turn.linger()
