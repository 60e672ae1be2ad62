"""Short seeded programs whose tasks return their arguments, or store one inside another.

Line by line, the two names then share an object. The contract allows an error once that is changed,
so a run may stop, but it may not finish with another answer. A *harmless* program changes in place
only what it never shares, and must not be stopped.

Contents come from a small set, so that equal objects, and changes that are undone, are common.
"""

import random

PRELUDE = """
import numpy as np
from tessel import *

class Part:
    def __init__(self, n):
        self.items = [n]
    def __iadd__(self, items):
        self.items[0] += items[0]
        return self
    def __repr__(self):
        return f"Part({self.items})"

def box(n):
    field = np.full(6, float(n))[1:5] if n else np.zeros(4)
    shared = {"field": field, "log": [n], "part": Part(n)}
    return shared | {"own": np.full(4, float(n))}

def grow(part, n):
    if type(part) is list:
        part[0] += n
    else:
        part += [n]

COMMON = box(0)
make = task(box)

@task
def change(target: ReadWrite[dict], key, n):
    grow(target[key], n)

@task
def replace(target: ReadWrite[dict], key, n):
    target[key] = box(n)[key]

@task
def change_and_replace(target: ReadWrite[dict], key, n):
    grow(target[key], n)
    target[key] = box(n)[key]

@task
def change_and_fail(target: ReadWrite[dict], key, n):
    grow(target[key], n)
    raise ValueError

@task
def change_and_show(target: ReadWrite[dict], key, n, source):
    grow(target[key], n)
    print(source)

@task
def reorder(target: ReadWrite[dict], key):
    target[key] = target.pop(key)

@task
def flip(target: ReadWrite[dict]):
    target["field"] = target["field"][::-1]

@task
def add(target: Accumulate[dict], key, n):
    target[key] += [n]

@task
def bump(part: ReadWrite[object], n):
    grow(part, n)

@task
def fill(part: Write[np.ndarray], n):
    part[...] = n

@task
def advance(target: ReadWrite[dict], key, n):
    grow(target[key], n)
    return target

@task
def take(target: ReadWrite[dict], key, n):
    taken, target[key] = target[key], box(n)[key]
    return box(n) | {key: taken}

@task
def lend(target: ReadWrite[dict], key):
    return box(0) | {key: target[key]}

@task
def same(source):
    return source

@task
def pick(sources, index):
    return sources[index]

@task
def borrow(source, key):
    return box(0) | {key: source[key]}

@task
def borrow_common(key):
    return box(0) | {key: COMMON[key]}

@task
def wrap(part, key):
    return box(0) | {key: part}

@task
def window(source):
    return box(0) | {"field": source["field"][::-1]}

@task(returns=2)
def twins(key, n):
    first = box(n)
    return first, box(n) | {key: first[key]}

@task
def store(target: ReadWrite[dict], source, key):
    target[key] = source[key]

@task
def link(target: ReadWrite[dict], source: ReadWrite[dict], key):
    target[key] = source[key]

@task
def swap(target: ReadWrite[dict], source: ReadWrite[dict], key):
    target[key], source[key] = source[key], target[key]

@task
def assign(target: Accumulate[dict], source, key):
    target[key] = source[key]

@task
def copy_into(target: Accumulate[dict], source):
    target["own"][:] = source["own"]

@task
def measure(source):
    return len(repr(source))

@task
def show(source):
    print(source)

def attempt(call, *arguments):
    try:
        call(*arguments)
    except ValueError:
        pass
"""
#: `key` names a part that may be shared, and `victim` one that may be changed in place.
CHANGES = [
    "change({x}, {victim}, {n})",
    "change({x}, {victim}, 1); show({y}); change({x}, {victim}, -1)",
    "grow({x}[{victim}], 1); show({y}); grow({x}[{victim}], -1)",
    "change_and_replace({x}, {victim}, {n})",
    "change_and_show({x}, {victim}, {n}, {y})",
    "attempt(change_and_fail, {x}, {victim}, {n})",
    "add({x}, {addable}, {n})",
    "bump({x}[{victim}], {n})",
    "bump({x}[{array}][1:3], {n})",
    "fill({x}[{array}], {n})",
    "fill({x}[{array}][::2], {n})",
    "grow({x}[{victim}], {n})",
    "grow(COMMON[{victim}], {n})",
    "{x} = advance({x}, {victim}, {n})",
    "replace({x}, {key}, {n})",
    "{x}[{key}] = box({n})[{key}]",
    "reorder({x}, {key})",
    "flip({x})",
    "copy_into({x}, {y})",
]
SHARING = [
    "{x} = advance({y}, {victim}, {n})",
    "{x} = same({y})",
    "{x} = borrow({y}, {key})",
    "{x} = borrow(borrow({y}, {key}), {key})",
    "{x} = borrow(box({n}), {key})",
    "{x} = borrow_common({key})",
    "{x} = wrap({y}[{key}], {key})",
    "{x} = wrap({y}['field'][::-1], 'field')",
    "{x} = window({y})",
    "{x} = take({y}, {key}, {n})",
    "{x} = lend({y}, {key})",
    "{x}, {y} = twins({key}, {n})",
    "store({x}, {y}, {key})",
    "link({x}, {y}, {key})",
    "swap({x}, {y}, {key})",
    "assign({x}, {y}, {key})",
    "{x}[{key}] = {y}[{key}]",
    "{x} = {y}",
    "part = {x}[{key}]",
]
WHOLE_SHARING = ["{x} = pick([{x}, {y}], 1)"]
OTHERS = [
    *("show({x})", "show({x}[{key}])", "measure({x})", "print({x})", "sync({x})", "barrier()"),
    *(
        "show(part)",
        "print(part)",
        "part = None",
        "{x} = make({n})",
        "{x} = box({n})",
        "{x} = put({y})",
    ),
]
ENDINGS = ["print(sync([a, b, c]))", "show([a, b, c])", "print(sync(a))", "show(b)"]
KEYS = ["field", "field", "log", "part"]


def sharing_function(seed, *, harmless=False):
    """Return the source of a function called `program_SEED`, which needs `PRELUDE`."""
    generator = random.Random(seed)
    pick = generator.choice
    favourite = pick(KEYS)

    def statement():
        x, y = generator.sample("abc", 2)
        key = pick([favourite, favourite, pick(KEYS)])
        victim = "own" if harmless else pick([key, key, "own"])
        names = {"key": key, "victim": victim, "array": "own" if harmless else "field"}
        names["addable"] = victim.replace("log", "part")
        template = pick(pick([CHANGES, SHARING if harmless else SHARING + WHOLE_SHARING, OTHERS]))
        return template.format(
            x=x, y=y, n=pick([-1, 1, 1]), **{k: repr(v) for k, v in names.items()}
        )

    lines = [f"{name} = {pick(['box', 'make'])}({pick([0, 1])})" for name in "abc"]
    for _ in range(pick([2, 4, 6, 9])):
        if generator.random() < 0.1:
            lines += [f"for _ in range({pick([2, 20])}):", f"    {statement()}; {statement()}"]
        else:
            lines.append(statement())
    lines = ["global COMMON", "COMMON = box(0)", "part = None", *lines, pick(ENDINGS)]
    return f"\ndef program_{seed}():\n" + "".join(f"    {line}\n" for line in lines)


def sharing_program(*seeds, harmless=False):
    functions = [sharing_function(seed, harmless=harmless) for seed in seeds]
    return PRELUDE + "".join(functions) + "".join(f"program_{seed}()\n" for seed in seeds)
