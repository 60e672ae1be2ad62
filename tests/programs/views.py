"""Short seeded programs whose tasks return views of arrays that the script also slices and writes.

As in `sharing`, a run may stop once shared memory is changed, but may not give another answer.
"""

import random

PRELUDE = """
import numpy as np
from tessel import *

def grid(n):
    return np.arange(n, n + SIZE * 16.0).reshape(4, -1)

make = task(grid)

@task
def bump(part: ReadWrite[np.ndarray], n):
    part += n

@task
def fill(part: Write[np.ndarray], n):
    part[...] = n

@task
def add(part: Accumulate[np.ndarray], n):
    part += n

@task
def bump_and_show(part: ReadWrite[np.ndarray], other):
    part += 1
    print(other[:, :4].tolist())

@task
def bump_inside(holder: ReadWrite[list], n):
    holder[0] += n

@task
def bump_and_cut(part: ReadWrite[np.ndarray], index):
    part += 1
    return part[index]

@task
def cut(array, index):
    return array[index]

@task(returns=2)
def cut_twice(array, first, second):
    return array[first], array[second]

@task
def show(array):
    print(array[:, :4].tolist())
"""
SLICES = ["[:]", "[:2]", "[-2:]", "[:1]", "[-1:]", "[::-1]", "[::2]", "[:, :2]", "[:, -1:]"]
CHANGES = [
    *("bump({x}, 1)", "bump({x}{s}, 1)", "fill({x}, 7)", "fill({x}{s}, 7)", "add({x}{s}, 1)"),
    *("add({x}, 1)", "{x}{s} += 1", "{x}{s} += 1; show({y}); {x}{s} -= 1"),
    *("bump({x}{s}, 1); show({y}); bump({x}{s}, -1)", "bump_inside([{x}{s}], 1)"),
    *("bump_inside([{x}], 1)", "bump_and_show({x}{s}, {y})", "bump_and_show({x}, {y})"),
]
SHARING = [
    *("{x} = cut({y}, np.s_{s})", "{x} = cut({y}{t}, np.s_{s})", "{x} = {y}{s}"),
    *("{x} = bump_and_cut({y}, np.s_{s})", "{x} = bump_and_cut({y}{t}, np.s_{s})"),
    "{x}, {y} = cut_twice({y}, np.s_{s}, np.s_{t})",
    "{x}, {y} = cut({y}{s}, ...), cut({y}{t}, ...)",
]
OTHERS = [
    *("show({x})", "show({x}{s})", "print({x}[:, :4].tolist())", "sync({x})", "barrier()"),
    *("{x} = make(1)", "{x} = grid(2)", "{x} = put({y})"),
]
ENDINGS = ["show(a); show(b); show(c)", "print([x[:, :4].tolist() for x in (a, b, c)])", "show(a)"]


def views_function(seed):
    """Return the source of a function called `program_SEED`, which needs `PRELUDE`."""
    generator = random.Random(seed)
    pick = generator.choice
    lines = ["global SIZE", f"SIZE = {pick([1, 1, 1000])}"]
    lines += [f"{name} = {pick(['grid', 'grid', 'make'])}(0)" for name in "abc"]
    for _ in range(pick([2, 3, 5, 8])):
        x, y = generator.sample("abc", 2)
        template = pick(pick([CHANGES, SHARING, OTHERS]))
        lines.append(template.format(x=x, y=y, s=pick(SLICES), t=pick(SLICES)))
    return f"\ndef program_{seed}():\n" + "".join(
        f"    {line}\n" for line in [*lines, pick(ENDINGS)]
    )


def views_program(seed):
    return f"{PRELUDE}{views_function(seed)}program_{seed}()\n"
