"""A ReadFile that is a glob pattern stands for the files that match it, pending ones included."""

import glob
from collections.abc import Callable
from fnmatch import fnmatchcase
from itertools import takewhile

from tessel.paths.names import Name
from tessel.paths.table import Table
from tessel.trees.tree import DIRECTORY, READ


def matches(pattern: str, resolve: Callable[[str], Name], table: Table) -> list[tuple[str, int]]:
    """Return the spelling and mode of each path that the task needs in order to expand it."""
    parts = pattern.split("/")
    plain = list(takewhile(lambda part: not glob.has_magic(part), parts))
    start = "".join(part + "/" for part in plain)
    folder, wanted = resolve(start or ".").real, [part for part in parts[len(plain) :] if part]
    if table.covers(folder):
        return [(start or ".", READ | DIRECTORY)]
    found = {path.rstrip("/") for path in glob.glob(pattern, recursive=True)}
    pending = (path[len(folder) + 1 :] for path in table.inside(folder))
    found.update(start + path for path in pending if _may_match(path.split("/"), wanted))
    return [(path, READ) for path in sorted(found) if path]


def _may_match(parts: list[str], wanted: list[str]) -> bool:
    """Whether a path matches, or may be a folder that holds a match, or lies in one that does."""
    if not parts or not wanted or wanted[0] == "**":
        return True
    return fnmatchcase(parts[0], wanted[0]) and _may_match(parts[1:], wanted[1:])
