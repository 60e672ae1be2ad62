"""The other paths that a script uses. Each takes a range of numbers, and returns its answer."""

from pathlib import Path

import numpy as np
from stopwatch import Run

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
)

WORDS = 100


@tessel.task
def square(number):
    return number * number


@tessel.task
def weigh(values):
    return float(np.dot(values, np.arange(len(values)) % 7 + 1.0))


@tessel.task
def fill(array: Write[np.ndarray], number):
    array[:] = number


@tessel.task
def update(array: ReadWrite[np.ndarray], number):
    array *= 0.5
    array += number


@tessel.task
def record(table: Accumulate[dict], number):
    table[str(number)] = number / 7


@tessel.task
def write_text(path: WriteFile, number):
    Path(path).write_text(f"{number}\n")


@tessel.task
def increase(path: ReadWriteFile, number):
    Path(path).write_text(f"{(31 * int(Path(path).read_text()) + number) % 10**9}\n")


@tessel.task
def read_text(path: ReadFile):
    return Path(path).read_text()


@tessel.task
def read_texts(paths: list[ReadFile]):
    return [Path(path).read_text() for path in paths]


@tessel.task
def write_folder(folder: WriteDir, numbers):
    Path(folder).mkdir()
    for number in numbers:
        Path(folder, f"{number}.txt").write_text(f"{number}\n")


@tessel.task
def add_to_folder(folder: ReadWriteDir, number):
    Path(folder, "last.txt").write_text(f"{number}\n")


@tessel.task
def read_folder(folder: ReadDir):
    return [path.read_text() for path in sorted(Path(folder).iterdir())]


@tessel.task
def chat(number):
    for line in range(10):
        print(f"task {number}, line {line}")


def read(numbers):
    array, sums = np.zeros(WORDS), []
    for number in numbers:
        array[number % WORDS] = number
        sums.append(weigh(array))
    return sums


def write(numbers):
    array, sums = np.zeros(WORDS), []
    for number in numbers:
        fill(array, number)
        sums.append(weigh(array))
    return sums


def read_write(numbers):
    arrays = [np.zeros(WORDS) for _ in numbers]
    for index, number in enumerate(numbers):
        update(arrays[index], number)
    return arrays


def views(numbers):
    grid = np.zeros((len(numbers), WORDS))
    for row, number in enumerate(numbers):
        update(grid[row], number)
    return grid


def accumulate_keys(numbers):
    table = {}
    for number in numbers:
        record(table, number)
    return table


def input_files(numbers):
    for number in numbers:
        Path(f"{number}.txt").write_text(f"{number}\n")
    return [read_text(f"{number}.txt") for number in numbers]


def output_files(numbers):
    for number in numbers:
        write_text(f"{number}.txt", number)
    tessel.barrier()
    return [Path(f"{number}.txt").read_text() for number in numbers]


def scratch_files(numbers):
    paths = [tessel.scratch("part.txt") for _ in numbers]
    for index, number in enumerate(numbers):
        write_text(paths[index], number)
    return read_texts(paths)


def read_write_file(numbers):
    write_text("total.txt", 0)
    for number in numbers:
        increase("total.txt", number)
    return read_text("total.txt")


def directories(numbers):
    listings = []
    for number in numbers:
        folder = tessel.scratch("run")
        write_folder(folder, range(number, number + 10))
        add_to_folder(folder, number)
        listings.append(read_folder(folder))
    return listings


def large_directory(numbers):
    write_folder("archive", numbers)
    add_to_folder("archive", numbers[0])
    listing = read_folder("archive")
    tessel.sync("archive")
    return [listing, sorted(path.name for path in Path("archive").iterdir())]


def directory_parts(numbers):
    write_folder("archive", numbers)
    return [read_text(f"archive/{number}.txt") for number in numbers]


def opened_files(numbers):
    for number in numbers:
        write_text(f"{number}.txt", number)
    return [Path(f"{number}.txt").read_text() for number in numbers]


def used_futures(numbers):
    return [int(future) for future in [square(number) for number in numbers]]


def put(numbers):
    return [weigh(tessel.put(np.full(100 * WORDS, float(number)))) for number in numbers]


def many_inputs(numbers):
    return weigh([square(number) for number in numbers])


def chatty(numbers):
    for number in numbers:
        chat(number)
    tessel.barrier()


run = Run()
run.start()
answer = tessel.sync(globals()[run.path](range(run.seed, run.seed + run.size)))
run.finish(answer, us_per_item=1e6 * run.stop() / run.size)
