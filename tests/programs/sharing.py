"""Short seeded programs whose tasks return their arguments, or store one inside another.

Line by line, the two names then share an object. The contract allows an error once that matters,
so a run may stop, but it may not finish with another answer.
"""

import random

PRELUDE = """
import numpy as np
from tessel import *

def box(n):
    return {"field": np.full(2, float(n)), "log": [n]}

@task
def make(n):
    return box(n)

@task
def change(target: ReadWrite[dict], key, n):
    target[key] += [n]

@task
def replace(target: ReadWrite[dict], key, n):
    target[key] = box(n)[key]

@task
def add(target: Accumulate[dict], key, n):
    target[key] += [n]

@task
def bump(part: ReadWrite[object], n):
    part += [n]

@task
def advance(target: ReadWrite[dict], n):
    target["field"] += n
    return target

@task
def same(source):
    return source

@task
def borrow(source, key):
    return box(0) | {key: source[key]}

@task
def window(source):
    return box(0) | {"field": source["field"][::-1]}

@task
def store(target: ReadWrite[dict], source, key):
    target[key] = source[key]

@task
def assign(target: Accumulate[dict], source, key):
    target[key] = source[key]

@task
def show(source):
    print(source)

a, b, c = box(1), box(2), make(3)
"""
CHANGES = [
    "change({x}, {key}, {n})",
    "replace({x}, {key}, {n})",
    "add({x}, {key}, {n})",
    "{x}[{key}] = box({n})[{key}]",
    "bump({x}[{key}], {n})",
    "{x}[{key}] += [{n}]",
    "{x} = advance({x}, {n})",
]
SHARING = [
    "{x} = advance({y}, {n})",
    "{x} = same({y})",
    "{x} = borrow({y}, {key})",
    "{x} = window({y})",
    "store({x}, {y}, {key})",
    "assign({x}, {y}, {key})",
    "{x}[{key}] = {y}[{key}]",
    "{x} = {y}",
]
OTHERS = ["show({x})", "print({x})", "sync({x})", "{x} = make({n})", "{x} = put({y})", "barrier()"]


def sharing_program(seed, length=6):
    generator = random.Random(seed)
    lines = []
    for n in range(10, 10 + length):
        x, y = generator.sample("abc", 2)
        key = repr(generator.choice(["field", "log"]))
        template = generator.choice(generator.choice([CHANGES, SHARING, OTHERS]))
        lines.append(template.format(x=x, y=y, key=key, n=n))
    ending = generator.choice(["print(sync([a, b, c]))", "show([a, b, c])", "print(sync(a))"])
    return PRELUDE + "\n".join([*lines, ending]) + "\n"
