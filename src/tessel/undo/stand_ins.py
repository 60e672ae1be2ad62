"""Finding what a run has made in a leftover's stead, under a name that chance has changed.

Nothing observable tells such a name from one that an edit has changed, so this goes by the names
and the bytes. It only chooses between returning a leftover and saving it, and the run says which.
See journal/edits-between-runs.md.
"""

import os
import re
from collections.abc import Callable, Hashable, Iterator
from contextlib import suppress
from stat import S_ISDIR

from tessel.undo import applying, files

_NUMBER = re.compile(r"\d+")
_SLOT = re.compile(rf"/run-\d+/{applying.FOLDER}/\d+$")
_TURN = re.compile(r"\d(?=[a-z])|[a-z](?=\d)", re.IGNORECASE)
_LEAST_UNLIKE = 6  # Characters. Members' names differ by less.
_LEAST_TURNS = 3  # In two names. One that a person chose has mostly one, as `ssp585` does.
_LEAST_DIGITS = 5  # Of a time or a process's id. Years and members' numbers have fewer.
_MOST_TRIED = 16  # Names of each sort. One stand-in is enough, and a folder may have many.
_SAMPLE_BYTES = 1 << 16


class StandIns:
    def __init__(self, is_newcomer: Callable[[str], bool]) -> None:
        self._is_newcomer = is_newcomer
        self._folders: dict[str, dict[Hashable, list[str]]] = {}

    def has_one(self, path: str, item: str) -> bool:
        """Ask about a free path, whose leftover is `item`, or about its missing folder."""
        path, item = _outermost(path, item)
        return any(
            _are_scrambled(path, other) or (_differ_much(path, other) and _holds(other, item))
            for other in self._beside(path, item)
        )

    def may_have_one(self, path: str, item: str) -> bool:
        path, item = _outermost(path, item)
        return any(_differ_much(path, other) for other in self._beside(path, item))

    def _beside(self, path: str, item: str) -> list[str]:
        if (folder := os.path.dirname(path)) not in self._folders:
            self._folders[folder] = {}
            paths = (f"{folder}/{name}" for name in files.names_in(folder))
            for each in filter(self._is_newcomer, paths):
                for sort in _sorts_of(each, each):
                    self._folders[folder].setdefault(sort, []).append(each)
        sorts = _sorts_of(path, item) if (newcomers := self._folders[folder]) else ()
        return [each for sort in sorts for each in newcomers.get(sort, [])[:_MOST_TRIED]]


def _outermost(path: str, item: str) -> tuple[str, str]:
    """A slot has a number for its name, and no folder above it is a leftover."""
    while not files.exists(os.path.dirname(path)) and not _SLOT.search(item):
        path, item = os.path.dirname(path), os.path.dirname(item)
    return path, item


def _sorts_of(path: str, item: str) -> Iterator[Hashable]:
    yield len(path), os.path.splitext(path)[1]
    yield _NUMBER.sub("0", path)
    with suppress(OSError):
        if files.is_file(item):
            yield os.path.getsize(item), files.digest(item, 0, _SAMPLE_BYTES)


def _are_unlike(one: str, other: str) -> bool:
    return len(one) == len(other) and sum(map(str.__ne__, one, other)) >= _LEAST_UNLIKE


def _are_scrambled(one: str, other: str) -> bool:
    """Whether they differ only in a token, in which letters and digits take turns."""
    if not _are_unlike(one, other):
        return False
    places = [at for at, character in enumerate(one) if character != other[at]]
    start, stop = places[0], places[-1] + 1
    turns = sum(len(_TURN.findall(name[start:stop])) for name in (one, other))
    return 3 * len(places) >= 2 * (stop - start) and turns >= _LEAST_TURNS


def _differ_much(one: str, other: str) -> bool:
    if _NUMBER.sub("0", one) != _NUMBER.sub("0", other):
        return _are_unlike(one, other)
    numbers = zip(_NUMBER.findall(one), _NUMBER.findall(other), strict=True)
    return any(a != b and len(a) >= _LEAST_DIGITS for a, b in numbers)


def _holds(path: str, item: str) -> bool:
    """Whether a file or folder has all the bytes of a leftover, which has some."""
    sizes = {p: status.st_size for p, status in files.walk(item) if not S_ISDIR(status.st_mode)}
    return any(sizes.values()) and all(files.starts_with(path + p[len(item) :], p) for p in sizes)
