"""Hearing a task's calls, timing those that run inline, and naming the lines where they are long.

Only a call's start is seen. It counts as lasting until the next one starts that is no deeper.
"""

import os
import socket
from collections.abc import Callable
from threading import get_ident
from time import perf_counter
from types import FrameType
from typing import Any, NamedTuple

from tessel.protocol.framing import Message
from tessel.protocol.nested import BRIEF_SECONDS, RanInline
from tessel.values.modules import is_user_file
from tessel.worker.files.table import Table
from tessel.worker.nested.attributes import Attributes
from tessel.worker.nested.entrances import Entrance
from tessel.worker.nested.inner import unsealed_uses
from tessel.worker.nested.line import Line
from tessel.worker.nested.outer import Context, Outer
from tessel.worker.nested.packing import NotPlain
from tessel.worker.nested.scout import leave
from tessel.worker.programs import Program

#: After so many brief calls in a row, or at such a depth, a function is not watched for a time.
_MOST_BRIEF_CALLS, _MOST_FRAMES, _REST_SECONDS = 200, 64, 1.0
_BRIEF_CALLS_TO_WITHDRAW = 3
#: A line is named for no fewer calls and seconds. That waits for the task's end, up to a point.
_LEAST_CALLS, _LEAST_SECONDS, _MOST_SECONDS = 3, 1.0, 30.0


class _Inline(NamedTuple):
    entrance: Entrance
    depth: int
    site: tuple[str, int]
    advice: str
    began: float
    uses: int  #: Of files and programs, until then.


class Watcher:
    def __init__(self, describe: Callable[[Program], Context], table: Table) -> None:
        self._table = table
        self._describe, self._owner = describe, (os.getpid(), get_ident())
        self._running: list[_Inline] = []
        self._tallies: dict[tuple[str, int], RanInline] = {}
        self._root: FrameType | None = None
        self._outer: Outer | None = None
        self._attributes: dict[Program, tuple[bytes | None, Attributes]] = {}

    def connect(self, node: socket.socket, send: Callable[[Message], None]) -> None:
        self._node, self._send = node, send

    def attributes_for(self, program: Program, state: bytes | None) -> Attributes:
        """Call before a task, once the process has that state."""
        known = self._attributes.get(program)
        if known is None or known[0] != state:
            known = self._attributes[program] = state, Attributes(program)
        return known[1]

    def begin(self, program: Program, state: bytes | None, root: FrameType) -> None:
        """`root` is about to call a task."""
        self._program, self._root, now = program, root, perf_counter()
        self._before = self.attributes_for(program, state)
        for entrance in program.entrances.values():
            if now >= entrance.rests_until:
                entrance.open(self._on_call)

    def end(self) -> None:
        self._root, outer, self._outer = None, self._outer, None
        for entrance in self._program.entrances.values():
            entrance.close()
        if not (outer or self._running or self._tallies):
            return
        if outer and outer.is_scout:
            leave()
        if self._owner[0] != os.getpid():
            return  # The task has forked.
        self._end_calls(0)
        if outer:
            outer.close()
        while self._tallies:
            tally = self._tallies.popitem()[1]
            if tally.count >= _LEAST_CALLS and tally.seconds >= _LEAST_SECONDS:
                self._send(tally)

    def _on_call(self, entrance: Entrance, values: tuple[Any, ...], frame: FrameType) -> bool:
        """Return whether the entrance has the call's result."""
        if self._outer and self._outer.is_scout:
            return self._outer.call(entrance, values, [])
        if frame.f_back is self._root or self._owner != (os.getpid(), get_ident()):
            return False
        callers: list[FrameType] = []
        while (above := frame.f_back) and above is not self._root and len(callers) < _MOST_FRAMES:
            callers.append(frame := above)
        self._end_calls(len(callers))
        if entrance.brief_calls >= _MOST_BRIEF_CALLS or above is not self._root:
            entrance.brief_calls, entrance.rests_until = 1, perf_counter() + _REST_SECONDS
            entrance.close()
            return False
        with self._table:  # A look at whose a file is must not count as the task's use of it.
            return self._decide(entrance, values, callers)

    def _decide(
        self, entrance: Entrance, values: tuple[Any, ...], callers: list[FrameType]
    ) -> bool:
        if not (line := next((f for f in callers if is_user_file(f.f_code.co_filename)), None)):
            return False  # A wrapper is calling the task itself.
        advice = entrance.advice
        if not advice and (not entrance.brief_calls or (self._outer and self._outer.has_offers)):
            if self._outer is None:
                self._outer = Outer(
                    self._describe(self._program), self._before, Line(self._node, self._send)
                )
            try:
                if self._outer.call(entrance, values, callers):
                    return True
            except NotPlain as reason:
                advice = str(reason)
        site, began = (line.f_code.co_filename, line.f_lineno), perf_counter()
        self._running.append(
            _Inline(entrance, len(callers), site, advice, began, unsealed_uses.value)
        )
        return False

    def _end_calls(self, depth: int) -> None:
        now, running = perf_counter(), self._running
        while running and running[-1].depth >= depth:
            entrance, _, site, advice, began, uses = running.pop()
            entrance.seconds, is_brief = now - began, now - began < BRIEF_SECONDS
            entrance.brief_calls = (entrance.brief_calls + 1) * is_brief
            entrance.may_use_files = uses != unsealed_uses.value and not entrance.is_proven
            if entrance.brief_calls == _BRIEF_CALLS_TO_WITHDRAW and self._outer:
                self._outer.withdraw(entrance)
            if is_brief or any(each.site == site for each in running):
                continue
            tally = self._tallies.setdefault(site, RanInline(*site, entrance.name, 0, 0.0, ""))
            tally.count, tally.seconds = tally.count + 1, tally.seconds + now - began
            tally.advice = advice or tally.advice
            if tally.count >= _LEAST_CALLS and tally.seconds >= _MOST_SECONDS:
                self._send(self._tallies.pop(site))
