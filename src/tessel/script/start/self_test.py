"""A script that leans on all that Tessel assumes of NumPy. Each line that it prints is one topic.

`tessel.script.start.tested` runs a copy line by line and in parallel, and compares the two.
"""

from typing import Any

import numpy as np

from tessel import Accumulate, ReadWrite, Write, sync, task


@task
def bump(array: ReadWrite[Any]) -> None:
    array += 1


@task
def fill(array: Write[Any], value: float) -> None:
    array[...] = value


@task
def bump_field(records: ReadWrite[Any]) -> None:
    records["n"] += 1


@task
def add(total: Accumulate[Any], highest: Accumulate[Any], part: Any) -> None:
    total += part
    np.maximum(highest, part, out=highest)


@task
def describe(value: Any) -> str:
    return repr((type(value), value.dtype, value.flags.f_contiguous, value.tolist()))


@task
def same(value: Any) -> Any:
    return value


@task
def summed(array: Any) -> float:
    return float(array.sum())


@task
def surroundings() -> str:
    return repr((np.geterr(), np.getbufsize(), np.array([1 / 3])))


@task
def draw(generator: ReadWrite[Any], seed: int) -> Any:
    np.random.seed(seed)
    return np.random.rand(), generator.random()


def main() -> None:
    grid = np.zeros((4, 6))
    early = grid[1]
    for view in grid[:3], grid[1:], grid.T[::2], np.lib.stride_tricks.as_strided(grid, (3,), (8,)):
        bump(view)
    fill(grid[3, 2:], 0.5)
    early[0] = 7
    bump(grid)
    print("views:", early.tolist(), (grid @ grid.T).tolist(), bytes(memoryview(grid[3])))

    line, records = np.zeros(3), np.zeros(2, [("n", int), ("x", float)])
    flat, record = line.flat, records[1]
    bump(line)
    bump_field(records)
    print("iterators and records:", flat[1], record["n"])

    values = [
        *(np.asfortranarray(grid), np.arange(200_000.0)[::40_000], np.arange(3, dtype=">i2")),
        *(np.ma.masked_less(line, 2), np.float32(0.1), np.array(["a", 1], object), records),
        *(np.array(["2000-01-01"], "M8[D]"), np.array(["ab"], np.dtypes.StringDType())),
    ]
    print("arguments:", sync([describe(value) for value in values]))
    print("results:", [repr(sync(same(value.copy()))).split() for value in values])

    total, highest, large = np.zeros(3, np.float32), np.zeros(3), np.zeros(2**18)
    sums = []
    for step in range(5):
        add(total, highest, np.full(3, 0.1 * step))
        large[step * 1000] = step
        sums.append(summed(large))
    print("accumulators:", total.tolist(), highest.tolist())
    print("changed arguments:", sync(sums))

    with np.errstate(divide="raise"), np.printoptions(precision=2):
        inside = surroundings()
    print("settings:", sync(inside), sync(surroundings()))

    generator = np.random.default_rng(1)
    print("generators:", sync([draw(generator, seed) for seed in range(2)]), generator.random())


if __name__ == "__main__":
    main()
