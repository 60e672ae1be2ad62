"""Joining what an attempt prints to what was printed before its checkpoint.

A task that prints the same from either start prints all of the earlier text again, and then nothing
is added. Most models instead print a heading, and then a line for each step that they take. So the
earlier text comes first, and the heading is left out of the new.

If all steps print the same lines, the new text may begin with the earlier in either case. The files
then decide: a task that goes through its done steps again has changed none at its first checkpoint.
"""

from collections.abc import Callable, Iterator
from itertools import takewhile
from typing import Any

_DIRECT, _TEXT, _RECORD, _EVENT = range(4)
Line = tuple[int, Any]  #: One of those, and its bytes or event. See `worker.output` for pieces.


class Printed:
    def __init__(self, earlier: list[Line] | None = None, first: int | None = None) -> None:
        self.earlier = earlier or []
        self._first = first  # How many of those came before the call's first checkpoint,
        self._own_first: int | None = None  # and how many of this attempt's before its own.
        self._has_moved_on = False  # Whether it had changed a file by then.

    def mark(self, so_far: Callable[[], list[Any]], has_changed_files: Callable[[], bool]) -> None:
        """The attempt is asking for a checkpoint."""
        if self._own_first is None:
            self._own_first = len(_shown(_lines(so_far())))
            self._has_moved_on = bool(self.earlier) and has_changed_files()

    def to_store(self, pieces: list[Any]) -> tuple[list[Line], int | None]:
        """Other events than log records are about a process, which no later attempt has."""
        return _shown(self._join(pieces)), self._own_first if self._first is None else self._first

    def whole(self, pieces: list[Any]) -> list[Any]:
        joined: list[Any] = [bytearray()]
        for kind, content in self._join(pieces):
            if kind >= _RECORD:
                joined += content, bytearray()
            elif kind == _DIRECT:
                joined[-1] += content
            elif len(joined) > 1 and not joined[-1] and type(joined[-2]) is bytearray:
                joined[-2] += content
            else:
                joined += bytearray(content), bytearray()
        return [bytes(piece) if type(piece) is bytearray else piece for piece in joined]

    def _join(self, pieces: list[Any]) -> list[Line]:
        lines = list(_lines(pieces))
        old, new = list(map(_gist, self.earlier)), list(map(_gist, _shown(lines)))
        common = len(list(takewhile(lambda pair: pair[0] == pair[1], zip(old, new, strict=False))))
        is_last = common == len(old) - 1 < len(new)
        first, own_first = self._first or 0, self._own_first
        is_new_step = self._has_moved_on and own_first == first and {*old} == {*old[:first]}
        is_continued = is_last and new[common].startswith(old[common])
        if is_continued or (common == len(old) and not is_new_step):
            return lines
        # What each step begins with, such as a program's banner, is no part of the heading.
        step = old[first:] or (new[own_first:] if own_first is not None else [])
        common = min(common, first)
        heading = next(at for at in range(common + 1) if old[at:common] == step[: common - at])
        rest = []
        for line in lines:
            if line[0] != _EVENT and heading:
                heading -= 1
            else:
                rest.append(line)
        return self.earlier + rest


def _lines(pieces: list[Any]) -> Iterator[Line]:
    for at, piece in enumerate(pieces):
        if type(piece) is bytes:
            yield from ((_TEXT if at % 2 else _DIRECT, each) for each in piece.splitlines(True))
        elif piece[0] == "log":  # A run of records; see `ambient.logs`.
            *key, fields, changes = piece
            for change in fields, *changes:
                yield _RECORD, (*key, fields := fields | change, [])
        else:
            yield _EVENT, piece


def _shown(lines: Iterator[Line] | list[Line]) -> list[Line]:
    return [line for line in lines if line[0] != _EVENT]


def _gist(line: Line) -> bytes:
    kind, content = line
    return f"\0{content[-2]['msg']}\0".encode(errors="replace") if kind == _RECORD else content
