"""The places in the script that call tasks, and which of them must wait for the call.

A `try` around a call can only catch the task's exception if the call waits. So it does wait, unless
a loop lies between the two: that `try` guards a whole run, which waiting would make serial.
"""

import ast
import enum
import itertools
import sys
from collections.abc import Callable, Sequence
from types import CodeType, FrameType

from tessel.script import advice, native
from tessel.script._calling import nearest, place_of
from tessel.script.catchers import catches, catching_line
from tessel.script.containers import is_users_class
from tessel.script.gating import sources
from tessel.script.link import Link
from tessel.values.by_class import ByClass

_LOOPS = (ast.For, ast.AsyncFor, ast.While, ast.ListComp, ast.SetComp, ast.DictComp)
_FUNCTIONS = (ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda)
_WAITS_WORTH_ADVICE = 3


class Around(enum.Enum):
    """The nearest thing around a call, in its own function."""

    TRY = enum.auto()
    LOOP = enum.auto()
    NOTHING = enum.auto()
    MODULE = enum.auto()  #: Nothing, at the top level: whatever imports it is not looked at.


_TRY, _NOTHING = Around.TRY, Around.NOTHING


@ByClass
def _has_finalizer(cls: type) -> bool:
    return any("__del__" in vars(base) and is_users_class(base) for base in cls.__mro__)


class Site:
    def __init__(self, number: int, name: str, frame: FrameType, around: Around) -> None:
        self.number, self.name = number, name
        self.code, self.file, self.line = frame.f_code, frame.f_code.co_filename, frame.f_lineno
        #: Whether calls give plain values. A library would not know what to do with a future.
        self.is_direct = not sources.is_users(self.file)
        self.may_wait = self.is_direct or around in (_TRY, _NOTHING)
        self.function: object = None  #: What it called last.
        self.after_call: Callable[[], None] | None = None  #: See `script.ambient.leftovers`.
        self._waits = 0
        self.most_references = 0  #: To any written container so far; see `script.renaming.escapes`.
        self.times_lent = 0
        self.has_escapes = False

    def __str__(self) -> str:
        lines = sources.text_of(self.file).split("\n")
        text = lines[self.line - 1].strip() if self.line <= len(lines) else ""
        return (
            f'  File "{self.file}", line {self.line}, in {self.code.co_name}\n    {text}'.rstrip()
        )

    @property
    def is_lifted(self) -> bool:
        # This loads NumPy, which must wait until the script has had its chance to set it up.
        from tessel.values.lifted import is_lifted

        return is_lifted(self.function)

    def note(self) -> str:
        """Say where an error of its task comes from."""
        what = (
            "This line was run as a task"
            if self.is_lifted
            else f"The task {self.name} was called here"
        )
        return f"{what}:\n{self}"

    def advise(self, text: str) -> None:
        """`text` is a sentence on the problem, and then the remedy."""
        problem, _, remedy = text.partition(". ")
        advice.tell(f"{self.file}:{self.line}", advice.Advice(problem, remedy))

    def advise_if_repeated(self, text: str) -> None:
        self._waits += 1
        if self._waits == _WAITS_WORTH_ADVICE:
            self.advise(text)

    def has_finalizers(self, written: list[object]) -> bool:
        """Say whether the call must wait, lest a `__del__` find its object out of date."""
        for cls in filter(_has_finalizer.__getitem__, map(native.real_type, written)):
            self.advise_if_repeated(
                f"each call of {self.name} waits, since it writes a {cls.__name__}, which has a"
                " __del__. To run them in parallel, use a `with` block or a close method instead."
            )
            return True
        return False

    def advise_on_sharing(self, instance: object) -> None:
        self.advise_if_repeated(
            f"calls of {self.name} wait for each other, since the objects that they write share a"
            f" {instance.__class__.__name__}. Give each its own copy, or pass it separately."
        )


class Split:
    """The replays on an accumulator's parts. Only the earliest call's failure counts."""

    def __init__(self) -> None:
        self.logs: dict[int, Sequence[int]] = {}  #: By ticket. Earlier calls have lower versions.
        self.failures: list[int] = []  #: Tickets.


class Sites:
    def __init__(self, link: Link) -> None:
        self.by_number: list[Site] = []
        #: By ticket, for each replay of updates from several sites: the site of each.
        self.of_replays: dict[int, Sequence[int]] = {}
        self.of_parts: dict[int, Split] = {}  #: By ticket, for each replay on a part.
        self._link = link
        # Both are by `place_of`, which holds while the code is alive.
        self._sites: dict[tuple[int, str], Site] = {}
        self.around: dict[int, Around | None] = {}  #: None for nothing.
        self._codes: list[CodeType] = []
        self.mapping: list[FrameType] = []  #: Frames that are in `tessel.map`, which waits once.

    def find(self, frame: FrameType, name: str) -> Site:
        key = place_of(frame), name
        if key not in self._sites:
            number = self._link.site(frame.f_code.co_filename, frame.f_lineno)
            self._sites[key] = Site(number, name, frame, self._around_frame(frame))
            self.by_number.append(self._sites[key])
        return self._sites[key]

    def must_wait(self, site: Site, caller: FrameType) -> bool:
        if site.after_call is not None:
            site.after_call()
        if caller in self.mapping:
            return False
        if site.is_direct:
            return True
        if not self.is_in_try(caller):
            return False
        site.advise_if_repeated(
            f"each call of {site.name} waits, so that the `try` around it can catch its exception."
            " To run them in parallel, catch it inside the task, and return it."
        )
        return True

    def is_in_try(self, frame: FrameType) -> bool:
        """Say whether a `try` is around a frame's line, with no loop between them."""
        while type(around := nearest(frame, self.around)) is FrameType:
            self._around_frame(around)
        return around is _TRY

    def may_be_caught(self) -> bool:
        """Say whether any `try` of the user's is around the code that is running."""
        frame: FrameType | None = sys._getframe()
        while frame is not None:
            file = frame.f_code.co_filename
            if sources.is_users(file) and catching_line(file, frame.f_lineno, managers=False):
                return True
            frame = frame.f_back
        return False

    def _around_frame(self, frame: FrameType) -> Around:
        code, key = frame.f_code, place_of(frame)
        if key not in self.around:
            around = Around.NOTHING
            if code.co_name.endswith(("comp>", "genexpr>")):
                around = Around.LOOP
            elif sources.is_users(code.co_filename):
                positions = itertools.islice(code.co_positions(), frame.f_lasti // 2, None)
                line, _, column, _ = next(positions)
                place = line or frame.f_lineno, column or 0
                file = code.co_filename
                around = _around(sources.tree_of(file), file, place, Around.NOTHING)
            if around is _NOTHING and code.co_name == "<module>":
                around = Around.MODULE
            self.around[key] = None if around is _NOTHING else around
            self._codes.append(code)
        return self.around[key] or _NOTHING


def _around(parent: ast.AST, file: str, place: tuple[int, int], nearest: Around) -> Around:
    for child in ast.iter_child_nodes(parent):
        if not hasattr(child, "lineno"):
            if isinstance(child, ast.match_case) and any(_holds(s, place) for s in child.body):
                return _around(child, file, place, nearest)
        elif _holds(child, place):
            in_body = (
                child in body if isinstance(body := getattr(parent, "body", 0), list) else True
            )
            if isinstance(parent, _FUNCTIONS) and in_body:
                nearest = Around.TRY if catches(parent, file) else Around.NOTHING
            elif isinstance(parent, _LOOPS) and in_body:
                nearest = Around.LOOP
            elif in_body and catches(parent, file):
                nearest = Around.TRY
            return _around(child, file, place, nearest)
    return nearest


def _holds(node: ast.AST, place: tuple[int, int]) -> bool:
    start = node.lineno, node.col_offset  # type: ignore[attr-defined]
    return bool(start <= place < (node.end_lineno, node.end_col_offset))  # type: ignore[attr-defined]
