"""Which calls each `finally` block and `with` statement has been around.

If one of those fails, its clean-up runs line by line too. The clean-up of any other block does not.
"""

import contextlib
import inspect
from collections.abc import Iterator
from types import CodeType, FrameType
from typing import Any

from tessel.cpython import blocks
from tessel.cpython._calling import nearest, place_of
from tessel.cpython._stack import exit_at
from tessel.cpython.blocks import Cleanup
from tessel.values.modules import is_tessel_file

_Block = tuple[int, frozenset[int]]  # The id of its code, and its lines.
Around = list[tuple[FrameType, Cleanup]]


class Cleanups:
    def __init__(self) -> None:
        # By `place_of`. The first has None if the frames further out matter, or else True.
        self._bare: dict[int, bool | None] = {}
        self._found: dict[int, list[Cleanup]] = {}
        self._running: dict[int, set[Cleanup]] = {}
        self._entries: dict[int, int | None] = {}
        self._codes: list[CodeType] = []
        self._calls: dict[_Block, range] = {}  # The tickets since each block was last entered.
        self._left: set[_Block] = set()  # Those whose clean-up has begun.
        self._latest = 0

    def before_call(self, ticket: int, start: FrameType) -> Around:
        """Return the clean-ups that a failure of this call would meet, in order."""
        around = [] if nearest(start, self._bare) is True else list(self._around(start))
        for frame, cleanup in around:
            calls = self._calls.get(block := (id(frame.f_code), cleanup.lines))
            goes_on = calls and calls.stop > self._latest and block not in self._left
            self._calls[block] = range(calls.start if calls and goes_on else ticket, ticket + 1)
            self._left.discard(block)
        self._latest = ticket
        return around

    def calls_served(self, start: FrameType) -> list[range]:
        """Return the calls after whose failure the script would still come to this frame."""
        found, running = list[range](), set[_Block]()
        frame: FrameType | None = start
        while frame:
            code, line, back = frame.f_code, frame.f_lineno, frame.f_back
            if (own := self._running.get(place := place_of(frame))) is None:
                is_own = is_tessel_file(code.co_filename)
                own = self._running[place] = (
                    set() if is_own else blocks.running(code, frame.f_lasti)
                )
                self._codes.append(code)
            if code.co_flags & inspect.CO_GENERATOR:  # It was not on the stack at the calls.
                is_managed = back is not None and back.f_globals is vars(contextlib)
                if is_managed and back and back.f_code.co_name == "__exit__" and not own:
                    break  # An exception would have passed this line.
                if own and not is_managed and blocks.cleans_up_after_yield(code, line):
                    found.append(range(self._latest + 1))
            running.update((id(code), cleanup.lines) for cleanup in own)
            frame = back
        for block in self._left - running:
            self._calls.pop(block, None)
        self._left = running
        return found + [calls for block in running if (calls := self._calls.get(block))]

    def line_of(self, start: FrameType) -> int:
        """Return the place from which Tessel was entered."""
        while type(frame := nearest(start, self._entries)) is FrameType:
            self._codes.append(code := frame.f_code)
            place = place_of(frame)
            self._entries[place] = None if is_tessel_file(code.co_filename) else place
        return frame if isinstance(frame, int) else 0

    def _around(self, start: FrameType) -> Iterator[tuple[FrameType, Cleanup]]:
        frame: Any = start
        while frame is not None and type(frame := nearest(frame, self._bare)) is FrameType:
            code, place = frame.f_code, place_of(frame)
            is_top = code.co_name == "<module>" and frame.f_globals.get("__name__") == "__main__"
            if place not in self._found:
                is_own = is_tessel_file(code.co_filename)
                self._found[place] = [] if is_own else blocks.cleanups_around(code, frame.f_lasti)
                self._codes.append(code)
                if not self._found[place]:
                    self._bare[place] = is_top or None
            for cleanup in self._found[place]:
                yield frame, cleanup
            frame = None if is_top else frame.f_back


def closed_first(around: Around) -> list[Any]:
    """Return the compiled managers, such as files, that a failure leaves before any code runs."""
    managers = []
    for frame, cleanup in around:
        leave = exit_at(frame, cleanup.depth) if cleanup.depth else None
        if not inspect.isbuiltin(leave):
            break
        managers.append(leave.__self__)
    return managers
