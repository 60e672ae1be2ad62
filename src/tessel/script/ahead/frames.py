"""Which loops a stack of frames is inside.

The user's loops are constants of the code; see `usercode.gating.turns`. A library's loop cannot be
seen. One is assumed wherever a library or a built-in function calls the user's function or a task.
"""

import ast
import builtins
import inspect
import itertools
from collections.abc import Iterable, Iterator
from types import CodeType, FrameType
from typing import Any, NamedTuple

import numpy as np

from tessel.cpython._calling import place_of
from tessel.paths.hooks import unwatched
from tessel.protocol.ahead import MOST_NUMBERS
from tessel.script.ahead.habits import number_of
from tessel.usercode.gating import sources, turns
from tessel.usercode.gating.syntax import imported_names, root_name, walk
from tessel.values.modules import is_tessel_file

_RESUMABLE = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR
_CALLERS = 3  # A wrapper around a task has one line for many uses.
_TASK = "_variant.<locals>.call"  # What the script calls, in `script.tasks`.
_COMPREHENSIONS = "<listcomp>", "<setcomp>", "<dictcomp>"
_NUMBERS, _LARGEST = (int, float, np.float64, np.float32, np.int64, np.int32), 10**300


class Tag:
    """Stands for one frame, and keeps none of its variables alive.

    It lies in the frame's `f_trace`, which only debuggers use, and so it can be called.
    """

    __slots__ = ()

    def __call__(self, *_: object) -> None:
        pass


class Spot(NamedTuple):
    """An instruction of some code."""

    code: CodeType  #: `place_of` holds while it is alive.
    line: int  #: A hash. Python moves a call to another instruction once it has run a few times.
    is_tessels: bool = False  #: But for the function that the script calls as a task.
    is_users: bool = False
    is_librarys: bool = False
    number: int = 0  #: For its file and position, the same in every process.
    bodies: tuple[turns.Loop, ...] = ()  #: The loops whose turn it is in, from the outermost in.
    heads: tuple[turns.Loop, ...] = ()  #: Those for which it gets the next item.
    may_be_called_back: bool = False
    is_resumable: bool = False
    can_catch: bool = False  #: Its function has the clause for scouts.
    #: None if it calls the next frame itself. Otherwise it does so only if that has this name.
    callee: str | None = None


#: One run of a loop: the loop or, for a library's, the place that has called it; and their frame.
Run = tuple[turns.Loop | int, Tag]


class Found(NamedTuple):
    run: Run
    spot: Spot
    callback: Tag | None  #: For a library's loop, the frame that is its turn.
    #: For a generator's or a library's loop: the loops that its turns are handing items to.
    consumers: tuple[Run, ...]


Frames = list[tuple[FrameType, Spot]]
_spots: dict[int, Spot] = {}


def spot_of(frame: FrameType) -> Spot:
    if (spot := _spots.get(place := place_of(frame))) is None:
        with unwatched:
            spot = _spots[place] = _look_at(frame)
    return spot


def tag_of(frame: FrameType) -> Tag:
    if type(tag := frame.f_trace) is Tag:
        return tag
    if frame.f_trace is None:
        frame.f_trace = tag = Tag()
        return tag
    return Tag()  # A debugger has come, so nothing matches any more.


def outwards(frame: FrameType | None) -> Iterator[tuple[FrameType, Spot]]:
    while frame is not None:
        yield frame, spot_of(frame)
        frame = frame.f_back


def outside_tessel(frame: FrameType | None) -> Frames:
    """Return the frames that can tell of a loop, from the innermost out."""
    found, known = [], _spots.get
    while frame is not None:
        if not (spot := known(place_of(frame)) or spot_of(frame)).is_tessels:
            found.append((frame, spot))
        frame = frame.f_back
    return found


def line_of(frames: Frames) -> int:
    """Return a number for the user's line and its callers. It is the same in every process."""
    return hash(tuple([spot.number for _, spot in frames if spot.is_users][:_CALLERS])) % 2**32


def numbers_of(frame: FrameType) -> list[float]:
    """Return the first numbers among the arguments of the task that is being called."""
    for each, spot in outwards(frame):
        if not spot.is_tessels:
            given = each.f_locals if spot.code.co_qualname == _TASK else {"args": (), "kwargs": {}}
            numbers = _numbers_in([*given["args"], *given["kwargs"].values()], depth=1)
            return list(itertools.islice(numbers, MOST_NUMBERS))
    return []


def _numbers_in(values: Iterable[Any], depth: int) -> Iterator[float]:
    """Look into settings too. Going by exact types runs none of the user's code."""
    for each in itertools.islice(values, 2 * MOST_NUMBERS):
        if (kind := type(each)) in _NUMBERS:
            yield float(min(abs(each), _LARGEST)) if kind is int else float(each)
        elif depth and kind is dict:
            yield from _numbers_in(each.values(), depth - 1)
        elif depth and issubclass(kind, tuple):
            yield from _numbers_in(tuple.__iter__(each), depth - 1)
        elif depth and "__dataclass_fields__" in vars(kind) and kind.__dictoffset__:
            yield from _numbers_in(object.__getattribute__(each, "__dict__").values(), depth - 1)


def loops_around(frames: Frames) -> list[Found]:
    """Return them from the outermost in."""
    found: list[Found] = []
    heads: tuple[Run, ...] = ()
    caller: tuple[FrameType, Spot] | None = None  # The last of the user's frames.
    has_library = False  # Since then.
    for frame, spot in reversed(frames):
        has_library |= spot.is_librarys
        if caller and spot.may_be_called_back:
            is_direct = caller[1].callee in (None, spot.code.co_name) or not spot.is_users
            if has_library or not is_direct:
                run = caller[1].number, tag_of(caller[0])
                found.append(Found(run, caller[1], tag_of(frame), heads))
                heads = ()
        if spot.is_users:
            caller, has_library = (frame, spot), False
            for loop in spot.bodies:
                found.append(Found((loop, tag_of(frame)), spot, None, heads * spot.is_resumable))
                heads = ()
            for loop in spot.heads:
                heads += ((loop, tag_of(frame)),)
    return found


def _look_at(frame: FrameType) -> Spot:
    code, offset, file = frame.f_code, frame.f_lasti, frame.f_code.co_filename
    own = hash((id(code), frame.f_lineno))
    if is_tessel_file(file) or file.startswith("<frozen importlib"):
        is_task = code.co_qualname == _TASK
        return Spot(code, own, is_tessels=not is_task, may_be_called_back=is_task)
    if not sources.is_users(file):
        return Spot(code, own, is_librarys=True)
    line, end_line, column, end = next(itertools.islice(code.co_positions(), offset // 2, None))
    position = line or 0, column or 0
    loops = [each for each in code.co_consts if type(each) is turns.Loop and each.has(position)]
    loops.sort(key=lambda loop: loop.start)
    is_resumable = bool(code.co_flags & _RESUMABLE)
    is_function = bool(code.co_flags & inspect.CO_OPTIMIZED) and code.co_name not in _COMPREHENSIONS
    return Spot(
        code,
        own,
        is_users=True,
        number=number_of(f"{file}:{line}:{column}:{end}"),
        bodies=tuple(each for each in loops if each.has_in_body(position)),
        heads=tuple(each for each in loops if not each.has_in_body(position)),
        may_be_called_back=is_function and not is_resumable,
        is_resumable=is_resumable,
        can_catch=any(each is turns.in_function for each in code.co_consts),
        callee=_callees(file).get((end_line, end), ""),
    )


@sources.of_recent_text
def _callees(file: str) -> dict[tuple[int | None, int | None], str | None]:
    """Return `Spot.callee` for each call in a file, by where it ends."""
    tree = sources.tree_of(file)
    foreign = imported_names(tree) | vars(builtins).keys()
    return {
        (node.end_lineno, node.end_col_offset): (
            getattr(node.func, "attr", None) or root_name(node.func)
            if root_name(node.func) in foreign
            else None
        )
        for node in walk(tree)
        if type(node) is ast.Call
    }
