"""Jobs that write many times what the disks hold, and need only a little of it at once."""

import tempfile

from tests.simulator.program import Call, Program
from tests.simulator.world import World, scaled_down

SIZE = 30_000
_OUTPUTS_A_DISK = 24


class _Script:
    def __init__(self):
        self.steps, self._ticket = [], 1

    def call(self, kind, inputs=(), seconds=0.003, keep=(), size=SIZE):
        """Return the output. The script lets go of the inputs, but for `keep`."""
        self.steps.append(("call", Call(kind, b"", tuple(inputs), (size,), seconds)))
        self.steps += [("drop", version) for version in inputs if version not in keep]
        self._ticket += 2
        return self._ticket - 1


def pile(script, random):
    """Producers run ahead of a sum whose first input is slow."""
    total, width = [], random.choice([1, 3])
    for first in range(0, 60, width):
        parts = [script.call(0, seconds=0.003 if first + i else 3) for i in range(width)]
        total = [script.call(1, total + parts)]
    return total


def tables(script, random):
    """A few values that stay live are read on every node."""
    shared, total = [script.call(0) for _ in range(random.choice([4, 8]))], []
    for _ in range(40):
        table = random.choice(shared)
        part = script.call(0, [table], random.choice([0.003, 0.3]), keep=shared)
        total = [script.call(1, [*total, part])]
    return total


def tree(script, random, depth=6):
    if not depth:
        return [script.call(0, seconds=random.choice([0.003] * 9 + [2]))]
    return [script.call(1, tree(script, random, depth - 1) + tree(script, random, depth - 1))]


def _sum_in_threes(script, seconds, size=lambda number: SIZE):
    """As an accumulator's updates are replayed."""
    total = []
    for first in range(0, 90, 3):
        numbers = range(first, first + 3)
        parts = [script.call(0, seconds=seconds(n), size=size(n)) for n in numbers]
        total = [script.call(1, total + parts)]
    return total


def latecomers(script, random):
    """The first wave is sent before any size is known, and ends when others have taken the room."""
    return _sum_in_threes(script, lambda n: 3 if not n else 1 if n < 12 and n % 4 else 0.003)


def swelling(script, random):
    """Outputs are small until the room is nearly gone, and a wave of large ones is under way."""
    turn = random.randrange(20, 60)
    return _sum_in_threes(
        script, lambda n: 0.1 if n else 5, lambda n: SIZE // 4 if n < turn else SIZE
    )


def hoard(script, random):
    """This one does need it all at once."""
    return [script.call(0) for _ in range(60)]


def stream(script, random):
    """The script syncs each value and lets it go. A resumed one would need them all."""
    for _ in range(60):
        version = script.call(0)
        script.steps += [("sync", [version]), ("drop", version)]
    return [script.call(0)]


def simulate_cramped(seed, shapes=(pile, pile, tables, tree)):
    """Return the world once its job has finished or stopped. In half, one node is slow."""
    with scaled_down(), tempfile.TemporaryDirectory(prefix="tessel-simulator-") as folder:
        world = World(seed, folder, 3)
        for drive in world.drives.values():
            drive.capacity = _OUTPUTS_A_DISK * SIZE
        world.slow[str(seed % 3)] = seed % 2
        script = _Script()
        last = world.random.choice(shapes)(script, world.random)
        world.program = Program([*script.steps, ("sync", last)], 10**9, varies=False)
        world.start_run()
        world.clock.run_until(lambda: world.run.finished or not world.run.alive, 600)
        return world
