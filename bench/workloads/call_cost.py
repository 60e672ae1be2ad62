"""Microseconds that the script spends on a call, for each kind of argument.

The `cpu` figures count only the calling thread, so a busy machine disturbs them less.
"""

import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from stopwatch import Run

import tessel
from tessel import Accumulate, ReadFile, ReadWrite, Write, WriteFile

SETTINGS = {"albedo": 0.3, "diffusivity": 0.55}


@dataclass
class State:
    temperature: np.ndarray
    year: int = 0


@tessel.task
def read(*values):
    return len(values)


@tessel.task
def read_global(number):
    return SETTINGS["albedo"] * number


@tessel.task
def overwrite(array: Write[np.ndarray], number):
    array[:] = number


@tessel.task
def update(array: ReadWrite[np.ndarray], number):
    array *= 0.5
    array += number


@tessel.task
def add(total: Accumulate[np.ndarray], number):
    total += number / 7


@tessel.task
def read_file(path: ReadFile):
    return Path(path).read_text()


@tessel.task
def write_file(path: WriteFile, number):
    Path(path).write_text(str(number))


@tessel.task
def age(state: ReadWrite[State], years):
    state.year += years


@tessel.task
def step(state: ReadWrite[State], parameters, history: WriteFile):
    state.temperature += parameters["year"] * parameters["albedo"]
    Path(history).write_text(str(state.temperature[0]))


def changed_parameters(number):
    parameters["year"] = number
    return parameters


run = Run()
random = np.random.default_rng(run.seed)
parameters = {"year": 0, "albedo": 0.3, "diffusivity": 0.55, "scheme": "implicit", "ice": True}
small, blank, updated, total = (random.random(100) for _ in range(4))
large, grid = random.random(1_000_000), random.random((100, 100))
constant, state = State(random.random(100)), State(random.random(100))
futures = [read(number) for number in range(10)]
Path("forcing.txt").write_text(str(run.seed))

CALLS = {
    "nothing": lambda number: read(),
    "scalars": lambda number: read(number, 0.5, "text"),
    "small_dict": lambda number: read(changed_parameters(number)),
    "small_array": lambda number: read(small),
    "large_array": lambda number: read(large),
    "dataclass": lambda number: read(constant),
    "global_dict": lambda number: read_global(number),
    "future": lambda number: read(futures[0]),
    "ten_futures": lambda number: read(futures),
    "write_array": lambda number: overwrite(blank, number),
    "read_write_array": lambda number: update(updated, number),
    "read_write_object": lambda number: age(state, number),
    "read_write_view": lambda number: update(grid[number % 100], number),
    "accumulate": lambda number: add(total, number),
    "read_file": lambda number: read_file("forcing.txt"),
    "write_file": lambda number: write_file("output.txt", number),
    "state_dict_path": lambda number: step(state, changed_parameters(number), "history.txt"),
}

results, costs = [], {}
run.start()
for kind, call in CALLS.items():
    call(0)  # The first call also ships the function.
    began, cpu_began = run.elapsed(), time.thread_time()
    for number in range(run.size):
        last = call(number)
    costs[f"{kind}_us"] = 1e6 * (run.elapsed() - began) / run.size
    costs[f"{kind}_cpu_us"] = 1e6 * (time.thread_time() - cpu_began) / run.size
    results.append(tessel.sync(last))
    tessel.barrier()
run.stop()
files = [Path(name).read_text() for name in ("output.txt", "history.txt")]
run.finish([results, blank, updated, total, grid, state.temperature, state.year, files], **costs)
