"""Seeded programs whose tasks call tasks.

The inner calls are long enough to be tried on other slots, and often do what is only right
inline. Each folds all that it can find of its process into its result.
"""

import random
import textwrap

from tests.programs.rich import RichProgram

PRELUDE = """
import dataclasses, decimal, math, os, random, tempfile, time, zlib
from pathlib import Path
import numpy as np
from tessel import *

TABLE, SCALE, FIELD = {"rate": 2}, 3, np.arange(2000.0)

@dataclasses.dataclass
class Model:
    field: np.ndarray
    count: int = 0

def content(thing):
    if isinstance(thing, np.ndarray):
        return thing.shape, thing.flags.c_contiguous, zlib.crc32(thing.tobytes())
    if isinstance(thing, (list, tuple)):
        return [content(item) for item in thing]
    if isinstance(thing, dict):
        return [(key, content(item)) for key, item in thing.items()]
    return content(vars(thing)) if isinstance(thing, Model) else thing

def digest(*things):
    return zlib.crc32(repr(content(things)).encode())

def spend(*things, seconds=0.03):
    time.sleep(seconds)
    process = np.geterr(), str(np.array([1 / 3])), decimal.getcontext().prec, math.tau
    return digest(things, process, TABLE, SCALE, FIELD, os.environ.get("NESTED"))

@task
def score(tag, *things, **more):
    return spend(tag, things, more)

@task
def slow(tag, thing):
    return spend(tag, thing, seconds=0.5)

@task
def make(tag, thing):
    return np.full((3, 400), spend(tag, thing) % 1000 / 7).T

@task(returns=2)
def pair(tag):
    return spend(tag), {"tag": [tag]}

@task
def speak(tag, thing):
    print("inner", n := spend(tag, thing), end=" ", flush=True)
    os.write(1, b"direct\\n")
    return n

@task
def step(tag, state: ReadWrite[np.ndarray], other=None):
    state *= 0.7
    state += spend(tag, state, other) % 1000 / 7
    return state

@task
def add(tag, total: Accumulate[np.ndarray]):
    total += spend(tag) % 1000 / 3

@task
def advance(tag, model: ReadWrite[Model]):
    model.field += spend(tag, model) % 10
    model.count += tag % 5 == 0

@task
def fickle(tag, array, items):
    n = spend(tag, array, items)
    if tag % 8 == 0:
        array += 1
    if tag % 8 == 1:
        items.append(n)
    if tag % 8 == 2:
        items[0] = list(items[0])
    return {3: array[::2], 4: [array], 5: items[0], 6: float("nan")}.get(tag % 8, [n])

@task
def risky(tag):
    if (n := spend(tag)) and tag % 3 == 0:
        print("about to raise", tag)
        raise KeyError(n)
    return n

@task
def tree(tag, depth):
    return digest([tree(tag + at, depth - 1) for at in range(2)]) if depth else spend(tag)

@task
def look(tag, path):
    return spend(tag, Path(path).read_text() if os.path.exists(path) else None)

@task
def note(tag, path):
    if (n := spend(tag)) and tag % 2:
        with open(path, "a") as file:
            file.write(str(n))

@task
def draw(tag):
    return spend(tag, np.random.random() if tag % 2 else random.random())

@task
def patch_once(tag):
    if (n := spend(tag)) and tag % 4 == 0:
        math.tau = tag
    return n

@task
def tiny(tag):
    return tag * SCALE
"""
START = """
a, b, items, model, seen = np.ones(6) * number, given.copy(), [[1]], Model(np.zeros(3)), []
"""
#: `{t}` is a tag, `{n}` a count, `{x}` an array, and `{o}` any object.
STATEMENTS = (
    "seen += [score({t} + i, {o}, key={x}) for i in range({n})]",
    "seen += [score({t}) for _ in range({n})]",
    "seen += map(score, range({t}, {t} + {n}))",
    "seen += sync([score.options(cores=1)({t} + i, {o}) for i in range({n})])",
    "seen.append(sum(score({t} + i) % 7 for i in range({n})))",
    "for i in range({n}):\n    if score({t} + i) % 2:\n        seen.append(score(i, {o}))",
    "for i in range({n}):\n    seen.append(score(i, isinstance(score({t} + i), int)))",
    "for i in range({n}):\n    print('outer', speak({t} + i, {o}))\n    a[0] += 1",
    "for i in range({n}):\n    low, high = pair({t} + i)\n    seen += [high, low]",
    "for i in range({n}):\n    seen.append(score({t}, {x}))\n    a[1] = seen[-1] % 3",
    "made = [make({t} + i, {o}) for i in range({n})]\nmade[0] += 1\nseen += made",
    "states = [make({t} + i, 0) for i in range(3)]\n"
    "for state in states:\n    for year in range(2):\n        step(year, state)\nseen += states",
    "for i in range({n}):\n    step({t}, b[i::{n}])[0] += 1",
    "for i in range({n}):\n    step({t}, b[i : i + 3], b)",
    "for i in range({n}):\n    add({t} + i, {x})",
    "for i in range({n}):\n    advance({t} + i, model)",
    "copies = [(a.copy(), [[i]]) for i in range({n})]\n"
    "kept = [each[1][0] for each in copies]\n"
    "made = [fickle({t} + i, *each) for i, each in enumerate(copies)]\n"
    "for array, inner in copies:\n    array += 1\n    inner[0].append(2)\n"
    "seen += copies, kept, made",
    "for i in range({n}):\n    try:\n        seen.append(risky({t} + i))\n"
    "    except KeyError as error:\n        seen.append(error.args)",
    "seen.append(tree({t}, 2))",
    "seen.append(sum(tiny(i) for i in range(1000)))",
    "seen += [score({t} + i, spend({t}, seconds=0.01)) for i in range({n})]",
    "@task\ndef local(i):\n    seen.append(spend(i, a))\nfor i in range({n}):\n    local(i)",
    "for i in range({n}):\n    seen.append(closure({t})(i))",
    "Path(f'f{{number}}').write_text('{t}')\n"
    "seen += [look(i, f'f{{number}}') for i in range({n})]\nos.remove(f'f{{number}}')",
    "with tempfile.TemporaryDirectory() as folder:\n    for i in range({n}):\n"
    "        note({t} + i, folder + '/f')\n        seen.append(look(i, folder + '/f'))",
    "for i in range({n}):\n    note({t} + i, f'log{{number}}')",
)
#: Each goes around a statement: a change of the process, and its undoing.
CHANGES = (
    ("old = np.seterr(divide='raise')", "np.seterr(**old)"),
    ("np.set_printoptions(precision=3)", "np.set_printoptions(precision=8)"),
    ("decimal.getcontext().prec = 7", "decimal.getcontext().prec = 28"),
    ("math.tau = 6", "math.tau = 2 * math.pi"),
    ("TABLE['rate'] = 5", "TABLE['rate'] = 2"),
    ("FIELD[7] = -1", "FIELD[7] = 7"),
    ("os.environ['NESTED'] = 'on'", "del os.environ['NESTED']"),
)
RARE = (
    "seen += [patch_once({t} + i) for i in range({n})]\nmath.tau = 2 * math.pi",
    "seen += [slow({t} + i, {o}) for i in range(2)]",
    "np.random.seed({t})\nrandom.seed({t})\nseen += [draw({t} + i) for i in range({n})]",
)
CLOSURE = """
def make_closure(offsets):
    @task
    def shifted(i):
        return spend(i, offsets)
    return shifted

SHIFTED = make_closure([1, 2])

def closure(tag):
    return SHIFTED if tag % 2 else make_closure([tag])
"""


class NestedProgram:
    def __init__(self, seed):
        self.random = random.Random(seed)

    def source(self, outers=4, length=5, between=None):
        """`between` gives a line that comes while each outer call is under way."""
        names = [f"outer_{number}" for number in range(outers)]
        parts = [PRELUDE, CLOSURE, *(self.outer(name, length) for name in names)]
        parts.append("given = np.arange(900.0)\nresults = []")
        for number, name in enumerate(names):
            parts.append(self.call(name, number))
            parts += [f"sync(slow({number}, 0))", between(number)] if between else []
        return "\n".join([*parts, "print(sync(results))\n"])

    def outer(self, name, length):
        lines = [START, *(self.statement() for _ in range(length))]
        lines.append("return digest(seen, a, b, items, model)")
        return f"@task\ndef {name}(number, given):" + textwrap.indent("\n".join(lines), "    ")

    def call(self, name, number):
        """Some wait in a loop, so that the outer calls run ahead."""
        if self.random.random() < 0.3:
            return f"for n in range(2):\n    print({name}({10 * number} + n, given) + 1)"
        return f"results.append({name}({10 * number}, given))"

    def statement(self):
        pick = self.random.choice
        text = pick(RARE if self.random.random() < 0.06 else STATEMENTS).format(
            t=self.random.randrange(1000),
            n=self.random.randrange(2, 7),
            x=pick(["a", "b", "model.field"]),
            o=pick(["a", "b", "b[::-3]", "items", "model", "given", "TABLE", "(a, a[1:])"]),
        )
        if self.random.random() < 0.15:
            change, undoing = pick(CHANGES)
            return f"{change}\n{text}\n{undoing}"
        return text


class RichNestedProgram(RichProgram):
    """Its tasks have every mode, and leave their digests and their changes to inner calls."""

    prelude = (
        RichProgram.prelude.replace(
            "def change(thing, n):",
            "@task\ndef change(thing: ReadWrite[object], n):\n    time.sleep(0.025)",
        )
        .replace(
            "def digest(*things):",
            "@task\ndef part(text):\n    time.sleep(0.025)\n"
            "    return zlib.crc32(text.encode())\n\ndef digest(*things):",
        )
        .replace(
            "    n = digest(tag, read,",
            "    tag = [part(repr((tag, at))) for at in range(3)]\n    n = digest(tag, read,",
        )
    )
