"""Why a line waits again and again, and a change that ends it. Each line is named once.

The reason is read from the stack of the thread that waits, so no wait has to report itself.
"""

import ast
import itertools
import re
import sys
from collections.abc import Iterator
from types import FrameType
from typing import NamedTuple

from tessel.usercode.gating import sources


class Advice(NamedTuple):
    problem: str
    remedy: str

    def __str__(self) -> str:
        return ". ".join(filter(None, self))


_SECOND_LOOP = "a second loop, after all the calls have been made"
_LIBRARY = Advice(
    "a library calls the task here, and needs each value before it makes the next call",
    "Give it tessel.map, if it takes `workers=` or `pool=`. Otherwise make the calls yourself, with"
    " tessel.map or a loop.",
)
_CALL = Advice(
    "each call here waits, since its task writes something that the script could use unseen",
    "Have the task return a new value, or write a file that is not open and has no other name.",
)
_MAP = Advice(
    "each map here waits for all its calls, and has too few to fill the slots",
    "Map more at once, as with a larger population, or give the task more cores.",
)
_BRANCH = Advice(
    "the script needs a result here to choose its next line, and submits nothing meanwhile",
    f"Keep the results in a list, and test them in {_SECOND_LOOP}. Or move the test, with what"
    " depends on it, into a task.",
)
_FILES = Advice(
    "this line uses files that tasks are still writing, or starts a program that might",
    f"Move it to {_SECOND_LOOP}. Or make it a task, with a ReadFile or ReadDir parameter.",
)
_USE = Advice(
    "this line needs a result's value, and submits nothing while it waits",
    f"Move what it does into a task, or to {_SECOND_LOOP}.",
)
#: By the start of the name of a function of Tessel's on the stack. The first that is there counts.
_BY_FUNCTION = {
    "script.waits.Waiter.wait_for_call": _CALL,
    "script.mapper.Mapper.wait": _MAP,
    "script.api.": None,  # The script asked to wait.
    "script.lifting.": _FILES,
    "paths.": _FILES,
    "script.printing.output.Output._before_child": _FILES,
}
_told: dict[str, Advice] = {}
_put_off: dict[str, Advice] = {}
has_scouts = False  #: Whether run-ahead is at work on the script's loop.
why_no_scouts = ""  #: If it cannot be. That is worth saying only once waits have cost something.


def tell(site: str, advice: Advice) -> None:
    """Say why the line at `file:line` is slow.

    Scouts may fill the slots while it waits. It is then named only once idle slots are seen.
    """
    if has_scouts and re.search(r"\bwaits?\b", advice.problem):
        _put_off[site] = advice
    elif is_news(site, advice):
        file, _, line = site.rpartition(":")
        print(f"tessel: {file}, line {line}: {advice}", file=sys.stderr)


def is_news(site: str, advice: Advice) -> bool:
    """Return whether the line has yet to be named. The caller must then do so."""
    is_new = site not in _told
    _told.setdefault(site, advice)
    return is_new


def diagnose(frame: FrameType) -> Advice | None:
    """Say why this thread waits in a frame of the user's. Return None for a sync or barrier."""
    site = f"{frame.f_code.co_filename}:{frame.f_lineno}"
    if told := _told.get(site) or _put_off.get(site):
        return told
    # With this frame in it, the list would be a cycle, and keep the script's dropped files open.
    inner = list(itertools.takewhile(lambda each: each is not frame, _outwards(sys._getframe(1))))
    names = [f"{each.f_globals.get('__name__')}.{each.f_code.co_qualname}" for each in inner]
    for start, advice in _BY_FUNCTION.items():
        if any(name.startswith(f"tessel.{start}") for name in names):
            is_librarys = advice is _CALL and not all(name.startswith("tessel.") for name in names)
            return _LIBRARY if is_librarys else advice
    if any(name.startswith("tessel.script.gating.gate.returned") for name in names):
        return _LIBRARY
    return _BRANCH if _is_in_test(frame) else _USE


def _outwards(frame: FrameType | None) -> Iterator[FrameType]:
    while frame is not None:
        yield frame
        frame = frame.f_back


def _is_in_test(frame: FrameType) -> bool:
    """A jump has the place of its test, or in some Pythons of its whole statement."""
    line = frame.f_lineno
    for node in ast.walk(sources.tree_of(frame.f_code.co_filename)):
        match node:
            case ast.If(test) | ast.While(test) | ast.IfExp(test) | ast.Match(test):
                tests = [test]
            case ast.comprehension(ifs=tests):
                pass
            case _:
                continue
        if any(test.lineno <= line <= (test.end_lineno or 0) for test in tests):
            return True
    return False
