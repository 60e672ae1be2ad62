"""An ordinary script that uses every mode on objects and files: `mixed.py SEED CALLS RINGS`.

It waits for a line of input before it ends, so that the ledger can be read while it still exists.
"""

import os
import random
import sys
from pathlib import Path

import numpy as np
from marks import attempt, note, pack, unpack

import tessel
from tessel import (
    Accumulate,
    ReadDir,
    ReadFile,
    ReadWrite,
    ReadWriteDir,
    ReadWriteFile,
    Write,
    WriteDir,
    WriteFile,
    task,
)

SIZES = [100] * 8 + [900, 3_000, 5_000, 40_000, 40_000, 300_000, 1_200_000]
HOT_BYTES = 6_000_000


def array(mark, size):
    return np.frombuffer(pack(mark, size), np.uint8).copy()


@task
def combine(call, seconds, size, sources):
    mark = attempt(call, [unpack(source) for source in sources], seconds)
    if call % 3 == 0:
        print("combined", mark)
    return array(mark, size)


@task(returns=2)
def split(call, seconds, size, source):
    mark = attempt(call, [unpack(source)], seconds)
    return array(mark, size), array(mark, 101)


@task
def exchange(call, seconds, size, *neighbours):
    return array(attempt(call, [unpack(one) for one in neighbours], seconds), size)


@task
def step(call, state: ReadWrite[dict], options):
    mark = attempt(call, [unpack(state["data"]), options["round"]])
    state["data"] = array(mark, len(state["data"]))
    state["steps"] += 1


@task
def couple(call, seconds, state: ReadWrite[dict], source):
    mark = attempt(call, [unpack(state["data"]), unpack(source)], seconds)
    state["data"][:] = array(mark, len(state["data"]))
    print("coupled", mark, state["steps"])
    return array(mark, 102)


@task
def overwrite(call, seconds, target: Write[np.ndarray], source):
    target[:] = array(attempt(call, [unpack(source)], seconds), len(target))


@task
def revise(call, seconds, row: ReadWrite[np.ndarray], other):
    row[:] = array(attempt(call, [unpack(row), unpack(other)], seconds), len(row))


@task
def tally(call, seconds, total: Accumulate[dict], seen: Accumulate[list], source):
    seen.append(attempt(call, [unpack(source)], seconds))
    total["sum"] += (-1.1) ** (call % 97)  # The sum's last bits depend on the order.


@task
def save(call, seconds, size, path: WriteFile, source):
    Path(path).write_bytes(pack(attempt(call, [unpack(source)], seconds), size))


@task
def load(call, seconds, path: ReadFile):
    return array(attempt(call, [unpack(Path(path).read_bytes())], seconds), 103)


@task
def extend(call, seconds, path: ReadWriteFile, source):
    last = Path(path).read_text().splitlines()[-1]
    with open(path, "a") as file:
        print(attempt(call, [last, unpack(source)], seconds), file=file)


@task
def save_folder(call, seconds, size, folder: WriteDir, source):
    mark = attempt(call, [unpack(source)], seconds)
    os.makedirs(folder, exist_ok=True)
    Path(folder, "first.bin").write_bytes(pack(mark, size))
    Path(folder, "second.bin").write_bytes(pack(mark, 104))


@task
def add_to_folder(call, seconds, folder: ReadWriteDir):
    first = Path(folder, "first.bin")
    mark = attempt(call, [unpack(first.read_bytes())], seconds)
    first.rename(Path(folder, "second.bin"))
    first.write_bytes(pack(mark, 106))


@task
def load_folder(call, seconds, folder: ReadDir):
    inputs = [unpack(path.read_bytes()) for path in sorted(Path(folder).iterdir())]
    return array(attempt(call, inputs, seconds), 105)


@task
def refuse(source):
    raise ValueError(unpack(source))


class Program:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.calls = 0
        self.values = [self.combine([]) for _ in range(24)]
        self.show("first", unpack(tessel.sync(self.values[0])))
        self.hot = combine(self.call(), 0, HOT_BYTES, [])
        self.states = [{"data": array("new", size), "steps": 0} for size in (100, 9_000, 200_000)]
        self.options, self.buffer = {}, array("new", 20_000)
        self.grid = np.stack([array("new", 2_000) for _ in range(4)])
        self.total, self.seen = {"sum": 0.0}, []
        self.written = ["input.bin"]

    def call(self):
        self.calls += 1
        note("call", call=self.calls)
        return self.calls

    def timed(self):
        return self.call(), self.random.choice([0] * 50 + [0.005] * 30 + [0.03] * 19 + [0.3])

    def show(self, what, text):
        note("sync", text=f"{what} {text}")
        print(what, text)

    def size(self):
        return self.random.choice(SIZES)

    def pick(self, items):
        # Passing the list to `random.choice` would sync all that is in it.
        return items[self.random.randrange(len(items))]

    def take(self):
        return self.pick(self.values)

    def keep(self, value):
        self.values[self.random.randrange(len(self.values))] = value

    def combine(self, sources):
        return combine(*self.timed(), self.size(), sources)

    def objects(self):
        self.keep(self.combine([self.take() for _ in range(self.random.randrange(1, 4))]))
        for half in split(*self.timed(), self.size(), self.take()):
            self.keep(half)

    def chain(self):
        state = self.pick(self.states)
        for _ in range(self.random.randrange(1, 20)):
            self.options["round"] = self.calls
            step(self.call(), state, self.options)
        self.keep(couple(*self.timed(), state, self.take()))

    def ring(self):
        """Short tasks that each read their neighbours' last results, as in a halo exchange."""
        width, seconds = self.random.randint(3, 8), self.random.choice([0.001, 0.002, 0.005])
        size, cells = self.random.choice([100, 3_000, 40_000]), [self.take()] * width
        for _ in range(self.random.choice([10, 20, 40, 150])):
            around = [(cells[at - 2], cells[at - 1], cells[at]) for at in range(width)]
            cells = [exchange(self.call(), seconds, size, *three) for three in around]
        self.keep(self.combine(cells))

    def renamed(self):
        overwrite(*self.timed(), self.buffer, self.take())
        self.keep(self.combine([self.buffer]))

    def views(self):
        for row in self.random.sample(range(4), 3):
            revise(*self.timed(), self.grid[row], self.take())
        self.keep(self.combine([self.grid[self.random.randrange(4)]]))

    def fan_out(self):
        if self.random.random() < 0.2:
            self.hot = combine(*self.timed(), HOT_BYTES, [self.take()])
        for _ in range(12):
            tally(*self.timed(), self.total, self.seen, self.hot)

    def accumulate(self):
        for _ in range(4):
            tally(*self.timed(), self.total, self.seen, self.take())

    def files(self):
        path = f"out{self.random.randrange(4)}.bin"
        save(*self.timed(), self.size(), path, self.take())
        self.written = sorted({*self.written, path})
        self.keep(load(*self.timed(), self.pick(self.written)))
        extend(*self.timed(), "journal.txt", self.take())

    def scratch(self):
        path, folder = tessel.scratch("part.bin"), self.pick([tessel.scratch(), "folder"])
        save(*self.timed(), self.size(), path, self.take())
        save_folder(*self.timed(), self.size(), folder, load(*self.timed(), path))
        if self.random.random() < 0.5:
            add_to_folder(*self.timed(), folder)
        self.keep(load_folder(*self.timed(), folder))

    def supply(self):
        self.keep(tessel.put(array(f"supplied{self.calls}", self.size())))
        print("supplied after call", self.calls)

    def look(self):
        match self.random.randrange(6):
            case 0:
                self.show("value", unpack(tessel.sync(self.take())))
            case 1:
                state = tessel.sync(self.pick(self.states))
                self.show("state", f"{unpack(state['data'])} {state['steps']}")
            case 2:
                tessel.sync([self.total, self.seen])
                self.show("total", f"{self.total['sum']!r} {len(self.seen)} {self.seen[-5:]}")
            case 3:
                path = tessel.sync(self.pick(self.written))
                self.show(path, unpack(Path(path).read_bytes()))
            case 4:
                lines = Path(tessel.sync("journal.txt")).read_text().splitlines()
                self.show("journal", f"{len(lines)} {lines[-1]}")
            case 5:
                try:
                    tessel.sync(refuse(self.take()))
                except ValueError as error:
                    self.show("refused", error.args[0])

    def run(self, calls, rings):
        moves = [self.objects, self.chain, self.renamed, self.fan_out, self.accumulate]
        moves += [self.files, self.scratch, self.supply, self.look, self.views, self.ring]
        weights = [16, 3, 4, 1, 4, 5, 2, 1, 1.5, 2, rings]
        while self.calls < calls:
            moves[self.random.choices(range(len(moves)), weights)[0]]()
        tessel.barrier()
        self.show("values", [unpack(value) for value in tessel.sync(self.values)])
        self.show("states", [(unpack(state["data"]), state["steps"]) for state in self.states])
        self.show("grid", [unpack(row) for row in self.grid])
        self.show("totals", f"{self.total['sum']!r} {self.seen} {unpack(self.buffer)}")


Program(int(sys.argv[1])).run(int(sys.argv[2]), float(sys.argv[3]))
note("gate")
sys.stdin.readline()
