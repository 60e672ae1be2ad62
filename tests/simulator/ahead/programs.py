"""Scripts that wait. A call's arguments say all that it does, so a worker can run any attempt."""

import zlib
from ast import literal_eval
from dataclasses import replace

from tests.simulator.program import PURE_KIND, Call, Program, generate

_SIZES = [20, 20, 300, 5000, 9000, 30000]


def call(kind, label, inputs=(), sizes=(20,), seconds=0.1, prints=False, raises=False):
    """A label from "5" on raises, and an earlier one crashes; see `Call.crashes`."""
    raises &= kind != PURE_KIND
    arguments = f"{label} {(tuple(sizes), seconds, prints, raises)}".encode()
    return Call(kind, arguments, tuple(inputs), tuple(sizes), seconds, prints, raises)


def decode(kind, arguments, inputs):
    return Call(
        kind, arguments, tuple(inputs), *literal_eval("((" + arguments.decode().partition(" ((")[2])
    )


def report(call):
    """Some other lengths would say that it has used undeclared files."""
    return b"report %08x" % zlib.crc32(call.arguments)


class Script:
    def __init__(self):
        self.steps, self._ticket, self._blob = [], 1, 0

    def call(self, *args, **kwargs):
        self.steps.append(("call", made := call(*args, **kwargs)))
        self._ticket += 1 + len(made.sizes)
        return list(range(self._ticket - len(made.sizes), self._ticket))

    def put(self, data):
        self.steps.append(("put", data))
        self._blob -= 1
        return self._blob

    def sync(self, *versions):
        self.steps.append(("sync", list(versions)))

    def drop(self, *versions):
        self.steps += [("drop", version) for version in versions]

    def program(self, *, varies=False, window=10**9):
        return Program(self.steps, window, varies)


def members(count, years, seconds=1.0, *, sizes=(20, 20), are_equal=False, waits=True):
    """The last step's second output is printed, and with `waits` each one's.

    With `are_equal`, all members make the same calls.
    """
    script = Script()
    for member in range(count):
        state = []
        for year in range(years):
            label = year if are_equal else f"{year}.{member}"
            new, mean = script.call(0, label, state, sizes, seconds)
            script.drop(*state)
            if waits or year == years - 1:
                script.sync(mean)
            script.drop(mean)
            state = [new]
        script.drop(*state)
    return script


def ensemble(random):
    """Members that share a base, begin alike, and wait at some of their steps."""
    script, scale = Script(), random.choice([0.002, 0.05, 0.5])
    wait_rate, raise_rate = random.choice([0.2, 1]), random.choice([0, 0, 0.02])
    sizes, alike = random.choices(_SIZES, k=2), random.choice([0, 1, 9])
    base = script.call(0, "base", sizes=sizes[:1], seconds=scale)
    for member in range(random.choice([4, 12, 24])):
        state = script.call(random.choice([0, PURE_KIND]), "start", seconds=scale)
        for year in range(random.randint(1, 5)):
            blobs = [script.put(bytes([year]) * sizes[0])] if random.random() < 0.2 else []
            label, seconds = (
                (year, scale) if year < alike else (member % 9, scale * random.random())
            )
            habits = random.random() < 0.2, random.random() < raise_rate
            new, mean = script.call(year % 2, label, state + base + blobs, sizes, seconds, *habits)
            script.drop(*state, *blobs)
            if random.random() < wait_rate:
                script.sync(mean)
            script.drop(mean)
            state = [new]
        script.sync(*state)
        script.drop(*state)
    return script.program(varies=random.random() < 0.6, window=random.choice([5000, 10**9]))


def tangle(random):
    """Any graph of calls, with a wait after many of them."""
    program, steps, ticket = generate(random, random.choice([30, 100]), 8), [], 1
    for step, item in program.steps:
        if step == "call":
            how = item.sizes, item.seconds, item.prints, item.raises
            item = replace(call(item.kind, item.arguments.decode(), (), *how), inputs=item.inputs)
        steps.append((step, item))
        if step == "call":
            steps += [("sync", [ticket + 1])] * (random.random() < 0.3)
            ticket += 1 + len(item.sizes)
    return Program(steps, program.window, program.varies)
