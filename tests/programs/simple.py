"""Seeded programs over objects, files and directories in Read, Write and ReadWrite.

Every task folds all that it reads into all that it writes, so a stale or misordered version
changes the output. The programs are correct: they sync before they look.
"""

import random

PRELUDE = """
import os, shutil, time, zlib
from pathlib import Path
import numpy as np
from tessel import *

def content(thing):
    if isinstance(thing, np.ndarray):
        return thing.tobytes().hex()
    if isinstance(thing, (str, Path)):
        path = Path(thing)
        if path.is_dir():
            return [(inner.name, content(inner)) for inner in sorted(path.iterdir())]
        return path.read_text() if path.exists() else None
    if isinstance(thing, (list, tuple)):
        return [content(item) for item in thing]
    if isinstance(thing, dict):
        return [(key, content(item)) for key, item in thing.items()]
    return content(vars(thing)) if isinstance(thing, Model) else thing

def digest(*things):
    return zlib.crc32(repr(content(things)).encode())

class Model:
    def __init__(self):
        self.field, self.log, self.count = np.zeros(3), [], 0

def change(thing, n):
    if isinstance(thing, np.ndarray):
        thing *= 0.7
        thing += n % 1000 / 7
    elif isinstance(thing, list):
        thing.append(n)
        del thing[:-3]
    elif isinstance(thing, dict):
        thing[n % 3] = n
    else:
        change(thing.field, n)
        change(thing.log, n)
        thing.count += 1

@task
def work(
    tag, *, read=(), read_file: list[ReadFile] = (), read_dir: ReadDir | None = None,
    write: Write[np.ndarray] | None = None, write_file: WriteFile | None = None,
    write_dir: WriteDir | None = None, update: ReadWrite[object] | None = None,
    update_file: ReadWriteFile | None = None, update_dir: ReadWriteDir | None = None,
):
    n = digest(tag, read, read_file, read_dir, update, update_file, update_dir)
    time.sleep(0.02 * (n % 16 == 0))  # So that tasks finish out of order.
    if write is not None:
        write[...] = n % 1000 / 3
    if write_file is not None:
        Path(write_file).write_text(str(n))
    if write_dir is not None:
        shutil.rmtree(write_dir, ignore_errors=True)
        os.mkdir(write_dir)
        Path(write_dir, "0").write_text(str(n))
    if update is not None:
        change(update, n)
    if update_file is not None:
        with open(update_file, "a") as file:
            file.write(f"+{n}")
    if update_dir is not None:
        Path(update_dir, str(n % 3)).write_text(str(n))
    return [n]

a, b, large = np.zeros(4), np.ones((4, 4)), np.zeros(10_000)
items, table, model = [], {}, Model()
r0, r1, r2 = work(0), work(1), put([2])
temporary = scratch("part.txt")
os.makedirs("d0", exist_ok=True)
os.makedirs("d1", exist_ok=True)
"""
ENDING = """
barrier()
print([digest(x) for x in sync([a, b, large, items, table, model, r0, r1, r2, temporary])])
"""


class SimpleProgram:
    prelude = PRELUDE
    arrays = ("a", "b", "large")
    results = ("r0", "r1", "r2")
    objects = (*arrays, *results, "items", "table", "model")
    files = ("'f0'", "'f1'", "Path('f2')", "temporary")
    directories = ("'d0'", "'d1'")

    def __init__(self, seed):
        self.random = random.Random(seed)

    def source(self, length):
        statements, weights = zip(*self.statements().items(), strict=True)
        chosen = self.random.choices(statements, weights, k=length)
        return self.prelude + "\n".join(statement() for statement in chosen) + ENDING

    def statements(self):
        """Map each kind of statement to how often it appears."""
        return {
            self.assignment: 30,
            self.call: 50,
            self.synced_print: 8,
            self.barrier: 1,
            self.loop: 2,
        }

    def pick(self, *pools):
        return self.random.choice([name for pool in pools for name in pool])

    def tag(self):
        return self.random.randrange(1000)

    def call(self):
        pools = {
            "write": self.arrays,
            "update": self.objects,
            "read": self.objects,
            "write_file": self.files,
            "update_file": self.files,
            "read_file": self.files,
            "write_dir": self.directories,
            "update_dir": self.directories,
            "read_dir": self.directories,
        }
        used, arguments = set(), [str(self.tag())]
        for parameter, pool in pools.items():
            free = [name for name in pool if self.datum(name) not in used]
            if free and self.random.random() < (0.1 if "dir" in parameter else 0.35):
                many = parameter in ("read", "read_file")
                names = self.random.sample(free, min(len(free), 2 if many else 1))
                used.update(map(self.datum, names))
                value = ", ".join(names)
                arguments.append(f"{parameter}=[{value}]" if many else f"{parameter}={value}")
        return f"work({', '.join(arguments)})"

    def datum(self, name):
        """What `name` stands for. One call never gets the same datum twice."""
        return name

    def assignment(self):
        return f"{self.pick(self.results)} = {self.call()}"

    def synced_print(self):
        return f"print(digest(sync({self.pick(self.objects, self.files, self.directories)})))"

    def loop(self):
        """Repeated calls, which the runtime may group into chains and batches."""
        body = (self.pick([self.call, self.assignment])() for _ in range(self.pick([1, 2, 3])))
        return "for _ in range(15):\n    " + "\n    ".join(body)

    def barrier(self):
        return "barrier()"
