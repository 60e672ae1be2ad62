"""Finding what a run has made in a leftover's stead, under a name that chance has changed.

Both names must have a token that the job was seen to draw, and be the same but for that. A name
that only looks random may be a hash, so its looks are at most a reason to ask.
See journal/edits-between-runs.md.
"""

import os
import re
from collections.abc import Callable, Hashable, Iterator
from contextlib import suppress
from functools import cached_property

from tessel.system.draws import Tokens
from tessel.undo import applying, files
from tessel.undo.jobs import LoggedRun

DRAWS = "draws"  #: A run's list of the tokens that it and its tasks have drawn.
_NUMBER = re.compile(r"\d+")
_SLOT = re.compile(rf"/run-\d+/{applying.FOLDER}/\d+$")
_LEAST_UNLIKE = 6  # Characters. Members' names differ by less.
_LEAST_DIGITS = 5  # Of a time or a process's id. Years and members' numbers have fewer.
_MOST_TRIED = 16  # Names of each sort. One stand-in is enough, and a folder may have many.
_SAMPLE_BYTES = 1 << 16


def drawn_in(runs: list[LoggedRun]) -> list[str]:
    return [token for run in runs for token in run.noted(DRAWS)]


class StandIns:
    def __init__(self, runs: list[LoggedRun], is_newcomer: Callable[[str], bool]) -> None:
        self._runs, self._is_newcomer = runs, is_newcomer
        self._frames: dict[str, set[str]] = {}  # By folder: its newcomers' names, blanked.
        self._folders: dict[str, dict[Hashable, list[str]]] = {}

    def has_one(self, path: str, item: str) -> bool:
        """Ask about a free path, whose leftover is `item`, or about its missing folder."""
        folder, name = os.path.split(_outermost(path, item)[0])
        if (frame := self._tokens.blanked(name)) == name:
            return False
        if folder not in self._frames:
            self._frames[folder] = set(map(self._tokens.blanked, self._newcomers(folder)))
        return frame in self._frames[folder]

    def may_have_one(self, path: str, item: str) -> bool:
        path, item = _outermost(path, item)
        return any(_differ_much(path, other) for other in self._beside(path, item))

    @cached_property
    def _tokens(self) -> Tokens:
        return Tokens(drawn_in(self._runs))

    def _newcomers(self, folder: str) -> Iterator[str]:
        return (name for name in files.names_in(folder) if self._is_newcomer(f"{folder}/{name}"))

    def _beside(self, path: str, item: str) -> list[str]:
        if (folder := os.path.dirname(path)) not in self._folders:
            self._folders[folder] = {}
            for each in (f"{folder}/{name}" for name in self._newcomers(folder)):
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


def _differ_much(one: str, other: str) -> bool:
    if _NUMBER.sub("0", one) != _NUMBER.sub("0", other):
        return _are_unlike(one, other)
    numbers = zip(_NUMBER.findall(one), _NUMBER.findall(other), strict=True)
    return any(a != b and len(a) >= _LEAST_DIGITS for a, b in numbers)
