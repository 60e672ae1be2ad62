"""Timing a task's inline calls, and naming the lines whose calls are long.

Only a call's start is seen. It counts as lasting until the next one starts that is no deeper.
"""

import os
from collections.abc import Callable
from threading import get_ident
from time import perf_counter
from types import FrameType
from typing import TYPE_CHECKING, Any, NamedTuple

from tessel.protocol.framing import Message
from tessel.protocol.nested import BRIEF_SECONDS, RanInline
from tessel.values.modules import is_user_file
from tessel.worker.nested.entrances import Entrance

if TYPE_CHECKING:
    from tessel.worker.programs import Program

#: After so many brief calls in a row, or at such a depth, a function is not watched for a time.
_MOST_BRIEF_CALLS, _MOST_FRAMES, _REST_SECONDS = 200, 64, 1.0
#: A line is named for no fewer calls and seconds. That waits for the task's end, up to a point.
_LEAST_CALLS, _LEAST_SECONDS, _MOST_SECONDS = 3, 1.0, 30.0


class _Inline(NamedTuple):
    entrance: Entrance
    depth: int
    began: float
    site: tuple[str, int]
    advice: str


class Watcher:
    def __init__(self) -> None:
        self.send: Callable[[Message], None] = lambda message: None  #: To the node.
        self._owner = os.getpid(), get_ident()
        self._running: list[_Inline] = []
        self._tallies: dict[tuple[str, int], RanInline] = {}
        self._root: FrameType | None = None

    def begin(self, program: "Program", root: FrameType) -> None:
        """`root` is about to call a task."""
        self._program, self._root, now = program, root, perf_counter()
        for entrance in program.entrances.values():
            if now >= entrance.rests_until:
                entrance.open(self._on_call)

    def end(self) -> None:
        self._root = None
        for entrance in self._program.entrances.values():
            entrance.close()
        if self._running and self._owner[0] == os.getpid():
            self._end_calls(0)
        while self._tallies and self._owner[0] == os.getpid():
            tally = self._tallies.popitem()[1]
            if tally.count >= _LEAST_CALLS and tally.seconds >= _LEAST_SECONDS:
                self.send(tally)

    def _on_call(self, entrance: Entrance, values: tuple[Any, ...], frame: FrameType) -> bool:
        if frame.f_back is self._root or self._owner != (os.getpid(), get_ident()):
            return False
        callers: list[FrameType] = []
        while (outer := frame.f_back) and outer is not self._root and len(callers) < _MOST_FRAMES:
            callers.append(frame := outer)
        self._end_calls(len(callers))
        if entrance.brief_calls >= _MOST_BRIEF_CALLS or outer is not self._root:
            entrance.brief_calls, entrance.rests_until = 1, perf_counter() + _REST_SECONDS
            entrance.close()
        elif line := next((f for f in callers if is_user_file(f.f_code.co_filename)), None):
            site, advice = (line.f_code.co_filename, line.f_lineno), entrance.callee.advice
            self._running.append(_Inline(entrance, len(callers), perf_counter(), site, advice))
        return False

    def _end_calls(self, depth: int) -> None:
        now, running = perf_counter(), self._running
        while running and running[-1].depth >= depth:
            entrance, _, began, site, advice = running.pop()
            is_brief = now - began < BRIEF_SECONDS
            entrance.brief_calls = (entrance.brief_calls + 1) * is_brief
            if is_brief or not advice or any(each.site == site for each in running):
                continue
            first = RanInline(*site, entrance.body.code.co_name, 0, 0.0, advice)
            tally = self._tallies.setdefault(site, first)
            tally.count, tally.seconds = tally.count + 1, tally.seconds + now - began
            if tally.count >= _LEAST_CALLS and tally.seconds >= _MOST_SECONDS:
                self.send(self._tallies.pop(site))
