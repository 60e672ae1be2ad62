"""Which loops leave a turn that has failed, and take the next.

A loop passes the error on if its later turns need the failed one. One that has left a turn ends
with an error too, since what follows a loop may need all of it. Either way, the loop around it
decides next.
"""

import ast
import itertools
import os
import sys
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any

from tessel.usercode import carried
from tessel.usercode.gating import skips, sources
from tessel.usercode.gating.syntax import walk
from tessel.usercode.gating.turns import Position

_Run = tuple[Position, int]  # A loop, and the id of its frame.


class Incomplete(BaseException):
    """Ends a loop that has left out a part of some turn."""


class Skipper:
    def __init__(
        self,
        is_failure: Callable[[BaseException], bool],
        go_past: Callable[[BaseException, FrameType], str],
    ) -> None:
        """`go_past` takes an error that a loop would like to drop, or says why it may not."""
        self._is_failure, self._go_past, self._process = is_failure, go_past, os.getpid()
        self.iterators: dict[_Run, Iterator[Any]] = {}  #: Of comprehensions.
        self.skipped = Counter[str]()  #: Turns, by the loop's line.
        #: The last error that a loop has passed on, that loop's line, and why.
        self.refusal: tuple[BaseException, str, str] | None = None
        self._gaps: dict[_Run, FrameType] = {}  # The frames keep their ids from being used again.
        self._restarting: _Run | None = None

    def catches(self, place: Position, frame: FrameType) -> bool:
        error, is_main = sys.exception(), threading.current_thread() is threading.main_thread()
        if not (error and is_main and os.getpid() == self._process):  # It may be a scout.
            return False
        loop, run = _loop_at(frame, place), (place, id(frame))
        if not (loop and (type(error) is Incomplete or self._is_failure(error))):
            return False
        assert error.__traceback__ is not None
        if isinstance(loop, ast.For):
            why = carried.why_needed(loop, error.__traceback__.tb_lineno, frame)
        elif _is_in_turn(loop, frame, error.__traceback__.tb_lasti) and run not in error.args:
            why = ""
        else:
            return False
        line = f"{frame.f_code.co_filename}:{loop.lineno}"
        if why := why or self._go_past(error, frame):
            self.refusal = error, line, why
            return False
        self.skipped[line] += 1
        self._gaps[run], self._restarting = frame, run
        return True

    def on_end(self, place: Position, frame: FrameType) -> None:
        if (run := (place, id(frame))) in self._gaps:
            del self._gaps[run]
            raise Incomplete(run)

    def items_left(self, place: Position, frame: FrameType) -> Iterator[Any] | None:
        if self._restarting != (place, id(frame)):
            return None
        self._restarting, end = None, map(self.on_end, [place], [frame])
        return itertools.chain(self.iterators[place, id(frame)], end)


def _loop_at(frame: FrameType, place: Position) -> Any:
    nodes = walk(sources.tree_of(frame.f_code.co_filename))
    loops = (node for node in nodes if isinstance(node, (ast.For, *skips.COMPREHENSIONS)))
    return next((loop for loop in loops if skips.start_of(loop) == place), None)


def _is_in_turn(comprehension: Any, frame: FrameType, offset: int) -> bool:
    """The rest of its statement is inside the same `try`, and so is its first iterable."""
    line, _, column, _ = next(itertools.islice(frame.f_code.co_positions(), offset // 2, None))

    def is_in(node: Any) -> bool:
        return skips.start_of(node) <= (line, column) < (node.end_lineno, node.end_col_offset)

    return None not in (line, column) and is_in(comprehension) > is_in(_source(comprehension))


def _source(comprehension: Any) -> Any:
    return comprehension.generators[0].iter
