"""`pairs.py FORM wrong` and `pairs.py FORM twin` differ only where `is_wrong` is used."""

import ctypes
import functools
import sqlite3
import sys
import time
from pathlib import Path

from tessel import ReadWrite, task

sys.path.append(str(Path(__file__).with_name("site-packages")))
import moraine

form, is_wrong = sys.argv[1], sys.argv[2] == "wrong"


class Store:
    connection = None

    def __getstate__(self):
        return {}

    def ask(self, text, path=":memory:"):
        if self.connection is None:
            self.connection = sqlite3.connect(path)
        return self.connection.execute(text).fetchall()


class Grid:
    @functools.cached_property
    def weight(self):
        return 1


@task
def ask(store: ReadWrite, *question):
    return store.ask(*question)


store, first = Store(), "pragma foreign_keys" + "= 1" * is_wrong
if form in ("handle", "flag", "object", "scratch"):
    routine = getattr(moraine, f"by_{form}")
    print(routine(7), [task(lambda: routine(7 + is_wrong))() for _ in range(4)])
elif form == "untried":
    print(store.ask(first), ask(store, "pragma foreign_keys"))
elif form == "script":
    print(ask(store, first), store.ask("pragma foreign_keys"))
elif form == "file":
    print(store.ask(first, "runs.db"), ask(store, "pragma foreign_keys", "runs.db"))
elif form == "address":
    grid = Grid()
    size = ctypes.c_ssize_t.from_address(id(vars(grid if is_wrong else time)) + 16)
    weights = [task(lambda grid: grid.weight)(grid) for _ in range(4)]
    print(size.value, weights)
