"""Random scripts that update large accumulators, and print digests of their bits."""

import random

PRELUDE = """
import hashlib, sys, warnings
import numpy as np
import tessel
from tessel import Accumulate, ReadWrite, task

warnings.simplefilter("ignore")
FIRST = 1850
AWKWARD = [0.0, -0.0, np.nan, -np.nan, np.inf, -np.inf]

def field(seed, shape, dtype):
    rng = np.random.default_rng(seed)
    values = rng.normal(size=shape) * 10.0 ** rng.integers(-2, 3, shape)
    if np.dtype(dtype).kind not in "fc":
        return (values % 5 + 1).astype(dtype)
    if seed % 3 == 0:
        values = np.where(rng.random(shape) < 0.02, rng.choice(AWKWARD, shape), values)
    if np.dtype(dtype).kind == "c":
        return (values + 1j * rng.normal(size=shape)).astype(dtype)
    return values.astype(dtype)

class Wrapped:
    def __init__(self, values):
        self.values = values
    def __array_ufunc__(self, ufunc, method, total, _, out):
        return ufunc(total, self.values, out=out)

class Aloof:
    __array_priority__ = 100
    def __radd__(self, other):
        return other[::-1].copy()

def operand(how, seed, shape, dtype):
    if how == "broadcast":
        return field(seed, shape[-1:], dtype)
    if how == "strided":
        return field(seed, (*shape, 2), dtype)[..., 0]
    if how == "fortran":
        return np.asfortranarray(field(seed, shape, dtype))
    if how in ("number", "scalar"):
        scalar = field(seed + 1, (1,), dtype)[0]
        return scalar.item() if how == "number" else scalar
    values = field(seed, shape, dtype)
    if how == "masked":
        return np.ma.masked_less(values.real, 0)
    return Wrapped(values) if how == "wrapped" else values

def show(total):
    print(hashlib.md5(tessel.sync(total).tobytes()).hexdigest())

def add_twice(total, x):
    total += x
    total += x

@task
def halve(total: ReadWrite[np.ndarray]):
    total[...] = total[::-1].copy()

@task
def reshape(total: ReadWrite[np.ndarray]):
    total.shape = total.shape

@task
def look(total):
    return hashlib.md5(total.tobytes()).hexdigest()
"""
#: `x` has the shape of the whole, and `r` that of a row.
EACH = [
    "total += x",
    "total += x",
    "total -= x",
    "total *= x",
    "total += x; total *= 3; total -= x",
    "np.add(total, x, out=total)",
    "np.maximum(total, x, out=total)",
    "np.fmin(total, x, out=total)",
    "total += x; x *= 2; total += x",
    "total += x; total += Aloof(); total += 1",
    "if year % 2: total += x",
]
ROWS = [
    "total[year] += r",
    "total[year] += r",
    "total[year] *= r; total[year, ::2] += 1",
    "total[-1 - year] -= r",
    "total[(year + FIRST) % 3] += r",
    "np.maximum(total[year], r, out=total[year])",
    "add_twice(total[year], r)",
    "total[year, [5, 1, 5]] += 2",
    "total[year] += r; total[year][field(seed, shape[1:], 'f8') > 0] = 1",
    "np.add.at(total[year], [3, 3, 0], 1)",
]
MIXED = [
    "total[::-1] += x",
    "total += x; total[0] += 1",
    "total[year] += r; total[0] -= r",
    "year = 0; total[year] += r",
    "total[[year, 0]] += 1",
    "total[field(seed, shape, 'f8') > 0] += 1",
    "add_twice(total, x)",
    "total[year] = total[0]",
]
_TASK = """
@task
def update_{number}(total: Accumulate[np.ndarray], year, seed, how, shape, dtype):
    {name} = operand(how, seed, shape[{start}:], dtype)
    {statement}
"""
_DTYPES = {"f8": "f8 f8 f4 i4", "f4": "f4 f4 f8 f2", "c16": "c16 c8 f8", "i8": "i8 i4 u1"}
_HOWS = ["plain"] * 8 + ["broadcast", "strided", "fortran", "number", "scalar", "wrapped", "masked"]


def generate(seed):
    luck, lines = random.Random(seed), []
    dtype = luck.choice(list(_DTYPES))
    rows = luck.randint(3, 5)
    columns = 600_000 // rows // int(dtype[1:]) + luck.randrange(5000)
    shape = luck.choice([(rows, columns), (rows, 7, columns // 7)])
    lines.append(f"total = field({seed}, {shape}, {dtype!r})")
    statements = EACH + ROWS + MIXED
    for _ in range(luck.randint(2, 4)):
        usual = luck.choice([EACH, ROWS])
        for _ in range(luck.choice([3, 40, 70, 110])):
            statement = luck.choice(usual if luck.random() > 0.01 else statements)
            how = "plain" if "x *= 2" in statement else luck.choice(_HOWS)
            how = "plain" if how == "masked" and dtype == "c16" else how
            given = luck.randrange(10**6), how, shape, luck.choice(_DTYPES[dtype].split())
            year = luck.choice(["{}", "{}", "np.int32({})"]).format(luck.randrange(rows))
            lines.append(f"update_{statements.index(statement)}(total, {year}, *{given})")
        lines += luck.choice(
            [
                ["show(total)"],
                ["print(look(total))"],
                ["print(look(total[1]))"],
                ["halve(total)"],
                ["reshape(total)"],
                ["tessel.barrier()"],
                [],
                [],
                [  # The first of its updates is made, and the second raises.
                    "try:",
                    f"    fail(total, {shape})",
                    "except ValueError as error:",
                    "    print(error)",
                ],
            ]
        )
    tasks = [
        _TASK.format(
            number=number,
            statement=statement,
            name="x" if " x" in statement else "r",
            start=0 if " x" in statement else 1,
        )
        for number, statement in enumerate(statements)
    ]
    failing = """
@task
def fail(total: Accumulate[np.ndarray], shape):
    total += np.ones(shape, "u1")
    total += np.ones((2, *shape), "u1")
"""
    return "\n".join([PRELUDE, *tasks, failing, *lines, "show(total)\n"])
