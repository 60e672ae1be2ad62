"""Which files' times a task's programs and compiled code have used.

A status has all fields, and runtimes take that of each file that they open. But a process that
takes those of several files, and opens none of them, is taken to compare their times, as `make`
does. So is one that goes on to write one of them, as `cp -u` does. And one may ask for nothing but
the time.
"""

from collections import defaultdict

from tessel.worker.files.table import Table

_PEEKED, _PEEKED_AT_TIME, _OPENED_BY = "Pto"  # Events. Each has a process, and then a path.


def compared(table: Table, written: set[str]) -> set[str]:
    opened, peeked = _by_process(table, _OPENED_BY), _by_process(table, _PEEKED)
    groups = (paths if paths & written else paths - opened[by] for by, paths in peeked.items())
    return {path for paths in groups if len(paths) > 1 for path in paths}


def exact(table: Table) -> set[str]:
    return {path for paths in _by_process(table, _PEEKED_AT_TIME).values() for path in paths}


def _by_process(table: Table, event: str) -> defaultdict[str, set[str]]:
    found = defaultdict(set)
    for key in table.paths_with(event):
        _, process, path = key.split("/", 2)
        found[process].add(f"/{path}")
    return found
