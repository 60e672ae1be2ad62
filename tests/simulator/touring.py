"""Tours at every chance, on clusters that would otherwise be too small for them."""

import contextlib
import tempfile
from collections import Counter
from unittest import mock

from tessel.core import tours
from tessel.node import legs
from tessel.node import tours as node_tours
from tests.simulator.program import Call, Program
from tests.simulator.world import World, scaled_down

_SIZES = [20, 300, 1500, 5000, 9000]


@contextlib.contextmanager
def touring(**more):
    """Yield a count of what happens to tours."""
    tally, on_leg, on_order = Counter(), tours.Tours.on_leg, node_tours.Tours.on_order

    def count_leg(self, host, leg, now):
        tally.update(legs=1, toured=len(leg.tickets), given_back=len(leg.given_back))
        on_leg(self, host, leg, now)

    def count_order(self, order):
        tally[type(order).__name__] += 1
        on_order(self, order)

    settings = {"LEAST_CORES": 1, "_LEAST_LINKS_A_SECOND": 1e-6} | more
    with (
        mock.patch.multiple(tours, **settings),
        mock.patch.object(tours.Tours, "on_leg", count_leg),
        mock.patch.object(node_tours.Tours, "on_order", count_order),
    ):
        yield tally


@contextlib.contextmanager
def eagerly():
    """Scale all of their limits down to the fault simulator's programs."""
    times = {"_SHORTEST_LINK_SECONDS": 0.0, "_QUIET_SECONDS": 0.005, "_BALANCE_SECONDS": 0.01}
    counts = {"_LEAST_LINKS": 2, "_MOST_LINKS": 9, "_CORES_A_CHAIN": 1, "_CHAINS_A_CORE": 3}
    deferring = {"_DEFERRED_BYTES": 4000, "_DEFERRED_BYTES_A_SECOND": 20_000}
    deferring |= {"_CHEAP_BYTES_IF_UNSURE": 20_000, "_JOINED_SECONDS": 0.3}
    with (
        touring(**times, **counts, _LARGE_BYTES=8000) as tally,
        mock.patch.multiple(node_tours, SHARED_BYTES=2000, _LARGE_HOLD_SECONDS=0.5, **deferring),
        mock.patch.multiple(legs, _MAX_SMALL_BYTES=2000, _MAX_FILE_BYTES=60_000),
    ):
        yield tally


def ensemble(random, slots, seconds):
    """Return members that step a state and reduce a history, in either order of the two loops."""
    members, years = random.choice([2, slots, 3 * slots]), random.choice([4, 12])
    members, seconds = min(members, 150 // years), seconds or random.choice([0.005, 0.1, 0.5])
    sizes, raise_rate = random.choices(_SIZES, k=2), random.choice([0, 0, 0.01])
    steps, states, results, ticket = [], {}, [], 1

    def call(kind, inputs, sizes, seconds):
        nonlocal ticket
        prints, raises = random.random() < 0.1, random.random() < raise_rate
        made = Call(
            kind, b"%d" % (ticket % 7), tuple(inputs), tuple(sizes), seconds, prints, raises
        )
        steps.append(("call", made))
        steps.extend(("drop", version) for version in inputs)
        ticket += 1 + len(sizes)
        return range(ticket - len(sizes), ticket)

    order = [(member, year) for member in range(members) for year in range(years)]
    for member, _ in sorted(order, key=lambda pair: pair[1]) if random.random() < 0.4 else order:
        length = seconds * (20 if random.random() < 0.01 else random.uniform(0.5, 1.5))
        *states[member], history = call(0, states.get(member, ()), sizes, length)
        results += call(1, [history], [20], seconds / 100)
        if random.random() < 0.01:
            steps.append(("sync", [random.choice(results)]))
    steps.append(("sync", results + [version for (version,) in states.values()]))
    return Program(steps, random.choice([20_000, 10**9]), varies=random.random() < 0.5)


def simulate_ensemble(seed, faults=(), crowded=False, seconds=0):
    with scaled_down(crowded=crowded), tempfile.TemporaryDirectory() as folder:
        world = World(seed, folder, faults=faults)
        world.program = ensemble(world.random, len(world.nodes) * world.cores, seconds)
        if crowded:
            world.crowd()
        world.outcome = world.play()
        return world
