"""An ordinary script that uses every mode on objects and files: `mixed.py SEED CALLS ...`.

The further arguments weigh these among its moves: rings, undeclared files, uses of what is
pending, what is large or long, ensembles, loops that wait, and what happens inside tasks.

It waits for a line of input before it ends, so that the ledger can be read while it still exists.
"""

import os
import random
import shutil
import sys
import time
from pathlib import Path

import numpy as np
import versions
from marks import (
    LONG_SECONDS,
    attempt,
    is_oracle,
    note,
    note_in,
    open_log,
    pack,
    unpack,
    unpack_all,
)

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
FIELD_ITEMS, ROWS = 72_000, 4  # Enough for a sum to be split, into slabs or by rows.
PIECE_BYTES, MOST_PIECES = 300_000, 8  # A piece is more than one of the store's blocks.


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
def save_own(call, seconds, size, number, source):
    """It names its output itself, as a model does."""
    mark = attempt(call, [unpack(source)], seconds)
    os.makedirs("own", exist_ok=True)
    Path(f"own/part{number}.bin").write_bytes(pack(mark, size))


@task
def load_undeclared(call, seconds, name):
    found = unpack(Path(name).read_bytes()) if os.path.exists(name) else "absent"
    return array(attempt(call, [found], seconds), 107)


@task
def list_own(call, seconds):
    inputs = [unpack(path.read_bytes()) for path in sorted(Path().glob("own/*.bin"))]
    return array(attempt(call, inputs, seconds), 108)


@task
def extend_undeclared(call, seconds, source):
    with open("diary.txt", "a") as file:
        print(attempt(call, [unpack(source)], seconds), file=file)


@task
def measure(call, seconds, source):
    mark = attempt(call, [unpack(source)], seconds)
    return {"mark": mark, "score": (-1.1) ** (call % 89), "data": array(mark, 109)}


@task
def simulate(call, seconds, size, folder: ReadWriteDir):
    """A model, which finds its settings and its last state in its run directory."""
    settings, state = Path(folder, "settings.txt"), Path(folder, "restart.bin")
    mark = attempt(call, [settings.read_text(), unpack(state.read_bytes())], seconds)
    Path(folder, "result.bin").write_bytes(pack(mark, size))


def field_of(mark, items):
    """Each item depends on the attempt, and a sum's last bits depend on the order."""
    draw = np.random.default_rng(list(mark.encode()))
    return draw.normal(size=items) * 10 ** draw.uniform(-3, 3)


@task
def add_field(call, seconds, field: Accumulate[np.ndarray], added: Accumulate[list], source):
    added.append(mark := attempt(call, [unpack(source)], seconds))
    field += field_of(mark, FIELD_ITEMS)


@task
def add_row(call, seconds, table: Accumulate[np.ndarray], row, added: Accumulate[list], source):
    mark = attempt(call, [unpack(source)], seconds)
    added.append((row, mark))
    table[row] += field_of(mark, FIELD_ITEMS // ROWS)


@task
def grow(call, seconds, folder: ReadWriteDir, tape: ReadWriteFile):
    """It changes a little of a large folder, and adds a little to a large file."""
    pieces, recorded = sorted(Path(folder).iterdir()), Path(tape).read_bytes()
    inputs = [unpack(piece.read_bytes()) for piece in pieces]
    mark = attempt(call, [*inputs, unpack_all(recorded)], seconds)
    if len(pieces) >= MOST_PIECES:
        pieces.pop(call % len(pieces)).unlink()
    if pieces and call % 3 == 0:
        with open(pieces[call % len(pieces)], "r+b") as file:
            file.write(pack(mark, PIECE_BYTES))
    Path(folder, f"piece{call:05}.bin").write_bytes(pack(mark, PIECE_BYTES))
    with open(tape, "ab" if len(recorded) < MOST_PIECES * PIECE_BYTES else "wb") as file:
        file.write(pack(mark, PIECE_BYTES))


@task
def toil(call, seconds, path: WriteFile, seen: Accumulate[list], state: ReadWrite[dict]):
    """It is long enough to be adopted, and has an effect of every kind."""
    print("toiling", call)
    mark = attempt(call, [unpack(state["data"])], seconds)
    Path(path).write_bytes(pack(mark, 40_000))
    seen.append(mark)
    state["data"] = array(mark, len(state["data"]))
    print("toiled", mark)


@task
def advance(call, seconds, state: ReadWrite[np.ndarray], history: WriteFile):
    mark = attempt(call, [unpack(state)], seconds)
    state[:] = array(mark, len(state))
    Path(history).write_bytes(pack(mark, 2_000))
    if call % 5 == 0:
        print("advanced", mark)


@task
def restart(call, seconds, path: ReadWriteFile):
    data = Path(path).read_bytes()
    Path(path).write_bytes(pack(attempt(call, [unpack(data)], seconds), len(data)))


@task
def diagnose(call, total: Accumulate[dict], seen: Accumulate[list], history: ReadFile):
    seen.append(attempt(call, [unpack(Path(history).read_bytes())]))
    total["sum"] += (-1.1) ** (call % 97)


@task
def part(mark, number, seconds):
    """It logs nothing, since an inner call that uses a file runs inline."""
    time.sleep(seconds)
    return array(f"{mark}+{number}", 3_000)


@task
def delegate(seconds, count, source):
    """Nor may the outer task log anything."""
    mark = unpack(source).split()[0]
    return [part(mark, number, seconds) for number in range(count)]


@task
def persist(call, seconds, folder: WriteDir, source):
    """A year that a checkpoint has lost, repeated or torn changes the truth."""
    os.makedirs(folder, exist_ok=True)
    mark, tape = unpack(source).split()[0], Path(folder, "tape.bin")
    if first := len(list(Path(folder).glob("year*"))):
        print("restarting from a checkpoint", file=sys.stderr)
    for year in range(first, 5):
        Path(folder, f"year{year}.bin").write_bytes(pack(f"{mark}+{year}", 1_200_000))
        with open(tape, "ab") as file:
            file.write(pack(f"year{year}", 200))
        tessel.checkpoint()
        time.sleep(0 if is_oracle() else seconds)
    inputs = [unpack_all(path.read_bytes()) for path in sorted(Path(folder).iterdir())]
    tape.write_bytes(pack(mark := attempt(call, inputs), 111))
    return array(mark, 112)


def is_rare(mark):
    """True for a quarter of the calls, whichever attempt made the mark."""
    return mark.partition(":")[2][0] in "0123"


@task
def refuse(source):
    raise ValueError(unpack(source))


class Program:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.calls = 0
        self.log = open_log("call")  # Opening a file for each call might wait for earlier tasks.
        self.values = [self.combine([]) for _ in range(24)]
        self.show("first", unpack(tessel.sync(self.values[0])))
        self.hot = combine(self.call(), 0, HOT_BYTES, [])
        self.states = [{"data": array("new", size), "steps": 0} for size in (100, 9_000, 200_000)]
        self.options, self.buffer = {}, array("new", 20_000)
        self.grid = np.stack([array("new", 2_000) for _ in range(4)])
        self.total, self.seen = {"sum": 0.0}, []
        self.written = ["input.bin"]
        self.score, self.scores, self.trail = 0.0, np.zeros(3), ""
        self.field, self.fields_added = np.zeros(FIELD_ITEMS), []
        self.table, self.rows_added = np.zeros((ROWS, FIELD_ITEMS // ROWS)), []
        self.results, self.has_grown = [], False

    def call(self):
        self.calls += 1
        note_in(self.log, "call", call=self.calls)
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

    def undeclared(self):
        own = f"own/part{self.random.randrange(6)}.bin"
        match self.random.randrange(8):
            case 0 | 1 | 2:
                save_own(*self.timed(), self.size(), self.random.randrange(6), self.take())
            case 3:
                self.keep(load_undeclared(*self.timed(), self.pick([own, *self.written])))
            case 4:
                self.keep(list_own(*self.timed()))
            case 5 | 6:
                extend_undeclared(*self.timed(), self.take())
            case 7:
                tessel.barrier()
                self.show(own, os.path.exists(own) and unpack(Path(own).read_bytes()))

    def pending_values(self):
        for _ in range(3):
            result = measure(*self.timed(), self.take())
            self.score += result["score"] / 3
            self.scores[self.random.randrange(3)] += result["score"]
            self.trail += result["mark"] + " "
        print(f"measured {result['mark']} {float(result['score']):.3f}", self.score)
        self.keep(result["data"].copy())

    def pending_paths(self):
        kept, twin = (f"kept{number}.bin" for number in self.random.sample(range(3), 2))
        save(*self.timed(), self.size(), "draft.bin", self.take())
        match self.random.randrange(4):
            case 0:
                os.replace("draft.bin", kept)
            case 1:
                shutil.copy("draft.bin", kept)
                os.remove("draft.bin")
            case 2:
                Path("draft.bin").rename(twin)
                shutil.copy(twin, kept)
            case 3:
                shutil.move("draft.bin", kept)
                if os.path.exists(twin):
                    os.remove(twin)
        self.keep(load(*self.timed(), kept))

    def run_directory(self):
        """The script makes it anew, and rewrites it between a model's legs."""
        shutil.rmtree("run", ignore_errors=True)
        os.makedirs("run")
        shutil.copy("input.bin", "run/restart.bin")
        for leg in range(self.random.randrange(1, 4)):
            with open("run/settings.txt", "w") as file:
                file.write(f"leg {leg} after call {self.calls}")
            simulate(*self.timed(), self.size(), "run")
            os.replace("run/result.bin", "run/restart.bin")
        shutil.copy("run/restart.bin", archive := f"archive{self.random.randrange(2)}.bin")
        self.keep(load(*self.timed(), archive))

    def rows(self):
        with open("rows.txt", "a") as file:
            for _ in range(2):
                result = measure(*self.timed(), self.take())
                file.write(f"{result['mark']}\n")

    def new_result(self):
        """Nothing syncs or rewrites such a path, so it appears only in its turn."""
        self.results.append(f"result{self.calls + 1}.bin")
        return self.results[-1]

    def keep_result(self):
        path = self.new_result()
        save(*self.timed(), self.random.choice([100, 40_000, 1_200_000]), path, self.take())
        self.keep(load(*self.timed(), self.pick(self.results)))

    def long_tasks(self):
        for state in self.states:
            path = self.new_result()
            toil(self.call(), LONG_SECONDS * self.random.choice([1, 1, 3]), path, self.seen, state)

    def large_sums(self):
        by_rows = self.random.random() < 0.5
        for _ in range(self.random.choice([5, 40, 45, 70])):
            if by_rows:
                row = self.random.randrange(ROWS)
                add_row(*self.timed(), self.table, row, self.rows_added, self.take())
            else:
                add_field(*self.timed(), self.field, self.fields_added, self.take())
        if self.random.random() < 0.4:
            self.show_sums()

    def show_sums(self):
        """Every part of a sum must come from the attempts that its list names."""
        tessel.sync([self.field, self.fields_added, self.table, self.rows_added])
        field, table = np.zeros_like(self.field), np.zeros_like(self.table)
        for mark in self.fields_added:
            field += field_of(mark, FIELD_ITEMS)
        for row, mark in self.rows_added:
            table[row] += field_of(mark, FIELD_ITEMS // ROWS)
        right = field.tobytes() == self.field.tobytes(), table.tobytes() == self.table.tobytes()
        self.show("sums", f"{right} {self.fields_added} {self.rows_added}")

    def growing(self):
        if not self.has_grown:
            os.makedirs("growing")
            Path("tape.bin").write_bytes(b"")
            self.has_grown = True
        for _ in range(self.random.randrange(1, 5)):
            grow(*self.timed(), "growing", "tape.bin")
        self.keep(load_folder(*self.timed(), "growing"))

    def ensemble(self, sizes=(100, 9_000, 200_000, 1_200_000), counts=(8, 20)):
        """Members whose steps are long enough for tours. Some keep their state in a file."""
        size = self.random.choice(sizes)
        members, years = self.random.randint(*counts), self.random.randint(4, 7)
        states = [combine(self.call(), 0, size, [self.take()]) for _ in range(members)]
        paths = [tessel.scratch("restart.bin") for _ in range(members // 4)]
        for path, state in zip(paths, states, strict=False):
            save(self.call(), 0, size, path, state)
        steps = [(member, year) for member in range(members) for year in range(years)]
        if self.random.random() < 0.3:
            steps.sort(key=lambda step: step[1])
        for member, _ in steps:
            seconds = self.random.choice([0.1, 0.2, 0.2, 0.5])
            if member < len(paths):
                restart(self.call(), seconds, paths[member])
            else:
                advance(self.call(), seconds, states[member], "history.bin")
                diagnose(self.call(), self.total, self.seen, "history.bin")
        states += [load(*self.timed(), path) for path in paths]
        self.keep(self.combine(states))

    def turns(self, calls):
        """Number each turn's calls beforehand, since a scout skips the end of a turn."""
        first, count = self.calls + 1, self.random.randint(8, 20)
        self.calls += calls * count
        seconds = [self.random.choice([0.05, 0.1, 0.2, 0.5]) for _ in range(count)]
        return list(zip(range(first, self.calls + 1, calls), seconds, strict=True))

    def screening(self):
        """Some results lead to another call, and some change what later turns are given."""
        source, best, is_carried = self.take(), self.take(), self.random.random() < 0.3
        for call, seconds in self.turns(2):
            result = tessel.sync(measure(call, seconds, best if is_carried else source))
            print("screened", result["mark"])
            if is_rare(result["mark"]):
                best = combine(call + 1, seconds, 40_000, [result["data"], source])
        self.keep(best)

    def sweep(self):
        """Each turn writes the model's settings, runs it, and reads its output."""
        os.makedirs("run", exist_ok=True)
        shutil.copy("input.bin", "run/restart.bin")
        for call, seconds in self.turns(1):
            Path("run/settings.txt").write_text(f"sweep {call}")
            simulate(call, seconds, 3_000, "run")
            print("swept", unpack(Path("run/result.bin").read_bytes()))
            os.remove("run/result.bin")

    def converging(self):
        """Each member is stepped until its state says that it may stop."""
        for first, seconds in self.turns(4):
            state = array(f"member{first}", 9_000)
            for call in range(first, first + 4):
                advance(call, seconds, state, "history.bin")
                if is_rare(unpack(tessel.sync(state))):
                    break
            print("converged", unpack(state))

    def nesting(self):
        for _ in range(self.random.randint(1, 3)):
            parts = delegate(0 if is_oracle() else 0.2, self.random.randint(4, 12), self.take())
            self.keep(self.combine(parts))

    def checkpointing(self):
        for _ in range(self.random.randint(2, 5)):
            seconds, folder = self.random.choice([0.2, 0.7]), tessel.scratch()
            self.keep(persist(self.call(), seconds, folder, self.take()))
        self.keep(load_folder(*self.timed(), folder))

    def gathering(self):
        """One call has enough small inputs for them to be decoded in bulk."""
        source, sizes = self.take(), self.pick([[100], [100, 900], [100] * 30 + [300_000]])
        count = self.random.randint(64, 90)
        parts = [combine(self.call(), 0, self.pick(sizes), [source]) for _ in range(count)]
        self.keep(self.combine(parts))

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

    def run(self, calls, rings, undeclared, pending=0, bulk=0, members=0, loops=0, inside=0):
        moves = [self.objects, self.chain, self.renamed, self.fan_out, self.accumulate]
        moves += [self.files, self.scratch, self.supply, self.look, self.views, self.ring]
        moves += [self.undeclared, self.pending_values, self.pending_paths]
        moves += [self.run_directory, self.rows]
        moves += [self.keep_result, self.long_tasks, self.large_sums, self.growing]
        moves += [self.ensemble, self.screening, self.sweep, self.converging]
        moves += [self.nesting, self.checkpointing, self.gathering]
        weights = [16, 3, 4, 1, 4, 5, 2, 1, 1.5, 2, rings, undeclared]
        weights += [pending, pending, pending / 2, pending / 4]
        weights += [4 * bulk, 0.6 * bulk, 0.6 * bulk, 2 * bulk]
        weights += [members, loops / 2, loops / 4, loops / 4]
        weights += [inside, inside, inside / 4]
        if inside and members:  # Large states tour early while their first step awaits its turn.
            self.keep(combine(self.call(), 8 * LONG_SECONDS, 100, []))
            self.ensemble([300_000, 1_200_000], (30, 40))
        while self.calls < calls:
            moves[self.random.choices(range(len(moves)), weights)[0]]()
        tessel.barrier()
        if bulk:
            self.show_sums()
        self.show_all()

    def show_all(self):
        self.show("values", [unpack(value) for value in tessel.sync(self.values)])
        self.show("states", [(unpack(state["data"]), state["steps"]) for state in self.states])
        self.show("grid", [unpack(row) for row in self.grid])
        self.show("totals", f"{self.total['sum']!r} {self.seen} {unpack(self.buffer)}")
        score, scores, trail = tessel.sync([self.score, self.scores, self.trail])
        self.show("scores", f"{score!r} {scores.tolist()} {trail}")


if __name__ == "__main__":
    tessel.untracked(os.environ["PROMISES_HISTORY"])  # Every attempt logs there.
    versions.record()
    Program(int(sys.argv[1])).run(int(sys.argv[2]), *map(float, sys.argv[3:]))
    note("gate")
    sys.stdin.readline()
