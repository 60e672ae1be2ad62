"""Short seeded programs that change one holder of a shared part, use another, and undo the change.

Tasks keep the part in many ways: as it is, or in a tuple, a frozenset, a bound method, a closure or
an object's `__dict__`. As in `sharing`, a run may stop but may not give another answer, and a
*harmless* program, which changes only what it never shares, must not be stopped.
"""

import random

PRELUDE = """
import collections
import numpy as np
from tessel import *

class Part:
    def __init__(self):
        self.n = 0

class Slotted:
    __slots__ = ("n",)
    def __init__(self):
        self.n = 0

class Model:
    def __init__(self, part):
        self.part = part
    def get(self):
        return self.part

KINDS = {
    "list": lambda: [0, 0], "dict": lambda: {0: 0.0}, "part": Part, "slotted": Slotted,
    "deque": lambda: collections.deque([0]), "ordered": lambda: collections.OrderedDict({0: 0}),
    "small": lambda: np.zeros(3), "strided": lambda: np.zeros(6)[::2],
    "large": lambda: np.zeros(40_000), "row": lambda: np.zeros((8, 6000))[3],
}
WRAP = {
    "plain": lambda part: part,
    "tuple": lambda part: (1, (part,)),
    "frozenset": lambda part: frozenset([Model(part)]),
    "method": lambda part: Model(part).get,
    "builtin": lambda part: {0: part}.get,
    "closure": lambda part: lambda: part,
    "model": Model,
}
UNWRAP = {
    "plain": lambda held: held,
    "tuple": lambda held: held[1][0],
    "frozenset": lambda held: next(iter(held)).part,
    "method": lambda held: held(),
    "builtin": lambda held: held(0),
    "closure": lambda held: held(),
    "model": lambda held: held.part,
    "vars": lambda held: held["part"],
    "names": lambda held: held,
}

def box(kind, way, others=0):
    held = WRAP[way](KINDS[kind]())
    return {"held": held, "way": way, "own": KINDS[kind](), "others": [[] for _ in range(others)]}

def part_of(box, key="held"):
    return UNWRAP[box["way"]](box[key]) if key == "held" else box[key]

def place_in(part):
    if type(part) is np.ndarray:
        return len(part) // 2
    return "n" if "n" in part else 0

def level(box):
    part = part_of(box)
    return part.n if isinstance(part, (Part, Slotted)) else float(part[place_in(part)])

def grow(part, n):
    if isinstance(part, (Part, Slotted)):
        part.n += n
    else:
        part[place_in(part)] += n

make = task(box)

@task
def borrow(source):
    held, way = source["held"], source["way"]
    return {"held": held, "way": way, "own": [0]}

@task
def rewrap(source, way):
    return {"held": WRAP[way](part_of(source)), "way": way, "own": [0]}

@task
def attributes(source):
    held, way = source["held"], source["way"]
    if way == "model" or type(held) is Part:
        held, way = vars(held), "vars" if way == "model" else "names"
    return {"held": held, "way": way, "own": [0]}

@task
def store(target: ReadWrite[dict], source):
    target["held"], target["way"] = source["held"], source["way"]

@task
def assign(target: Accumulate[dict], source):
    target["held"], target["way"] = source["held"], source["way"]

@task
def change(target: ReadWrite[dict], key, n):
    grow(part_of(target, key), n)

@task
def bump(part: ReadWrite[object], n):
    grow(part, n)

@task
def add(target: Accumulate[dict], key, place, n):
    target[key][place] += n

@task
def touch(target: ReadWrite[dict], other):
    target["count"] = target.get("count", 0) + 1

@task
def measure(source):
    return level(source)

@task
def show(source):
    print(level(source))
"""
KINDS = ["list", "dict", "part", "slotted", "deque", "ordered", "small", "strided", "large", "row"]
WAYS = ["plain", "plain", "plain", "tuple", "frozenset", "method", "builtin", "closure", "model"]
SHARING = [
    *("{x} = borrow({y})", "{x} = borrow(borrow({y}))", "{x} = rewrap({y}, {way})"),
    *("{x} = attributes({y})", "store({x}, {y})", "assign({x}, {y})"),
]
#: Each is run with 1 and then with -1.
CHANGES = [
    *("grow(part_of({x}, {key}), {n})", "grow(part_of({x}, {key}), {n})"),
    *("change({x}, {key}, {n})", "change({x}, {key}, {n})", "bump(part_of({x}, {key}), {n})"),
]
USES = [
    "show({y})",
    "show({y})",
    "print(level({y}))",
    "show(borrow({y}))",
    "seen.append(measure({y}))",
]
OTHERS = [
    *("sync({x})", "barrier()", "measure({x})", "touch({x}, [])", "touch({x}, named[0])"),
    *("for _ in range(12): measure({x})", "for other in named: touch({x}, other)"),
    *("for other in named: measure(box('list', 'plain'))", "{x} = box('list', 'plain')"),
]


def undone_function(seed, *, harmless=False):
    """Return the source of a function called `program_SEED`, which needs `PRELUDE`."""
    generator = random.Random(seed)
    pick = generator.choice
    kind, way = pick(KINDS), pick(WAYS)
    key = "own" if harmless else "held"
    changes = CHANGES
    if way == "plain" and kind in ("list", "dict", "deque") and not harmless:
        changes = [*CHANGES, *["add({x}, {key}, 0, {n})"] * 3]
    sharing = [line for line in SHARING if changes is CHANGES or "rewrap" not in line]

    def some(templates, counts):
        for _ in range(pick(counts)):
            x, y = generator.sample("abc", 2)
            yield pick(templates).format(x=x, y=y, way=repr(pick(WAYS)))

    lines = ["seen, named = [], [[n] for n in range(20)]"]
    for name in "abc":
        lines.append(f"{name} = {pick(['box', 'make'])}({kind!r}, {way!r}, {pick([0, 0, 40])})")
    x, y = generator.sample("abc", 2)
    lines += [*some(OTHERS, [0, 1]), pick(sharing).format(x=x, y=y, way=repr(pick(WAYS)))]
    lines += some(sharing + OTHERS, [0, 1, 2, 4])
    x, y = pick([(x, y), (y, x), (y, x), generator.sample("abc", 2)])
    change = pick(changes)
    lines += [change.format(x=x, key=repr(key), n=1), *some(OTHERS[2:-1], [0, 0, 1])]
    lines += [pick(USES).format(y=y), change.format(x=x, key=repr(key), n=-1)]
    lines += [*some(OTHERS, [0, 1]), "print(sync(seen))"]
    return f"\ndef program_{seed}():\n" + "".join(f"    {line}\n" for line in lines)


def undone_program(*seeds, harmless=False):
    functions = [undone_function(seed, harmless=harmless) for seed in seeds]
    return PRELUDE + "".join(functions) + "".join(f"program_{seed}()\n" for seed in seeds)
