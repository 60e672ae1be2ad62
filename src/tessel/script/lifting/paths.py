"""Lifting the script's operations on pending paths: renaming, removing, copying, writing.

The task calls the very function that the script did, in a view that has the paths' versions. So its
result and its errors are the function's own. See `path_plans` for what it declares.
"""

import functools
import os
import weakref
from types import FrameType, MethodType
from typing import TYPE_CHECKING, Any

from tessel.client.future import value_of
from tessel.paths import Files, hooks
from tessel.paths.names import is_within
from tessel.paths.operands import FILE, FOLDER, GONE, LINK
from tessel.paths.whereabouts import Place
from tessel.script import engine
from tessel.script.failures import Failures
from tessel.script.lifting import operations
from tessel.script.lifting.drafts import Draft, users_frame
from tessel.script.lifting.path_plans import (
    FROM_TASK,
    UPDATE,
    Plan,
    Planner,
    Use,
    overwriting,
    plain,
)
from tessel.script.lifting.path_table import ROWS, STARTERS, WITH_TARGET, Deed, Row
from tessel.script.lifting.programs import plan_program
from tessel.script.tasks import Options, Task
from tessel.trees.tree import READ, WRITE
from tessel.values.errors import CannotTravel
from tessel.values.nodes import ATOMS

if TYPE_CHECKING:
    from tessel.script.waits import Waiter

#: What a method returns if its caller must sync the paths, and do the operation itself.
WAIT: Any = object()
#: What each test is true of.
_TRUE_OF = {"exists": FILE | FOLDER, "lexists": FILE | FOLDER | LINK}
_TRUE_OF |= {"isfile": FILE, "is_file": FILE, "isdir": FOLDER, "is_dir": FOLDER}
_TRUE_OF |= {"islink": LINK, "is_symlink": LINK}
_PUT = f"{operations.__name__}:put"
_TEXT_OPTIONS = "encoding", "errors", "newline"


class _Assumed(BaseException):
    """Ends the wait for an operation, as if that had succeeded."""


class PathLifter:
    def __init__(self, waiter: "Waiter", files: Files, failures: Failures) -> None:
        self._failures = failures
        self.is_from_task, self.last_write = failures.is_from_task, files.last_write
        self.drafts: weakref.WeakSet[Draft] = weakref.WeakSet()  #: Open, and not on disk.
        #: Only a scout may guess so. See journal/renames-that-do-not-wait.md.
        self.assumes_success = False
        self._awaits_success = False
        self._waiter, self._files, self._whereabouts = waiter, files, files.whereabouts
        self._task = Task(operations.on_paths, Options())
        self._planner, self._is_listening = Planner(files.whereabouts), False

    def call(self, function: Any, args: Any, kwargs: dict[str, Any], frame: FrameType) -> Any:
        """Lift a call if it is an operation on a pending path."""
        if type(function) is MethodType:
            function, args = function.__func__, (function.__self__, *args)
        if name := STARTERS.get(id(function)):
            plan = plan_program(self._planner, name, args, kwargs) if self._files.active else None
            if plan is None or not plan.uses:
                return WAIT
            given = args[0] if type(args[0]) is str else type(args[0])(map(plain, args[0]))
            return self._run(Plan(plan.uses, FROM_TASK), name, (given,), kwargs, frame)
        row = ROWS.get(id(function))
        return WAIT if row is None else self._lift(row, args, kwargs, frame)

    def append(self, path: str, content: bytes) -> bool:
        place = self._planner.find(path) if self._files.active else None
        if place is None or not place.is_covered:
            return False
        plan = Plan([Use(place, UPDATE, place.known & FILE)])
        done = self._submit(plan, _PUT, (path, "ab", content), {}, users_frame())
        if done is WAIT:
            return False
        value_of(done)
        return True

    def remove_temporary(self, path: str, options: dict[str, Any]) -> Any:
        place = self._planner.find(path) if self._files.active else None
        if place is None or not (place.is_covered or place.has_inside):
            return WAIT
        name = "tempfile:TemporaryDirectory._rmtree"
        return self._run(Plan([Use(place, UPDATE, GONE)]), name, (path,), options, users_frame())

    def leave_wait(self) -> None:
        """In a scout that was forked in a wait. If that was only for an error, do not return."""
        if self._awaits_success:
            raise _Assumed

    def _lift(self, row: Row, args: Any, kwargs: Any, frame: FrameType) -> Any:
        if not self._files.has_pending or not self._files.active:
            return WAIT
        given = dict(zip(row.signature.parameters, args, strict=False)) | kwargs
        paths = [given.pop(name, None) for name in row.paths]
        places = list(map(self._planner.find, paths[row.deed is Deed.LINK :]))
        found = [place for place in places if place is not None]
        if len(found) < len(places) or not any(p.is_covered or p.has_inside for p in found):
            return WAIT
        if any(type(value) not in ATOMS or "dir_fd" in key for key, value in given.items()):
            return WAIT
        if not _fits(row.name, len(args), *kwargs):
            return WAIT
        if row.deed is Deed.OPEN:
            return self._open(found[0], paths[0], row, given, frame)
        if row.deed in (Deed.TEST, Deed.MEASURE):
            if (answer := _test(row, found[0], given)) is not FROM_TASK:
                return answer
            plan: Plan | None = Plan([Use(found[0], READ)], FROM_TASK)
        elif row.deed in WITH_TARGET:
            plan = self._planner.transfer(row, found[0], found[1], paths[1])
        else:
            plan = self._planner.change(row, found[0], paths[0], given)
        if plan is None:
            return WAIT
        if not plan.uses:
            return None
        return self._run(plan, row.name, args, kwargs, frame)

    def _open(self, place: Place, path: Any, row: Row, options: Any, frame: FrameType) -> Any:
        mode = options.pop("mode", "r")
        if mode not in ("w", "wt", "wb", "x", "xt", "xb", "a", "at", "ab"):
            return WAIT
        if not place.is_covered or place.known == LINK:
            return WAIT
        if options.keys() - (() if "b" in mode else _TEXT_OPTIONS):
            return WAIT
        use = overwriting(place) if "w" in mode else Use(place, UPDATE, place.known & FILE)
        binary = mode[0] + "b"
        if self._run(Plan([use]), _PUT, (place.spelling, binary, b""), {}, frame) is WAIT:
            return WAIT
        self.drafts.add(draft := Draft(self, place.spelling, place.real, binary))
        if not self._is_listening:
            self._is_listening = True
            events = "os.rename", "os.remove", "shutil.rmtree"
            hooks.listen(dict.fromkeys(events, self._before_moving))
        return draft.wrapped(mode, **options)

    def _before_moving(self, event: tuple[Any, ...]) -> None:
        """An open file stays the same file, whatever becomes of its name."""
        if self.drafts and isinstance(event[0], str | os.PathLike):
            moved = os.path.realpath(event[0])
            for draft in [each for each in self.drafts if is_within(each.real, moved)]:
                draft.on_disk()

    def _run(self, plan: Plan, name: str, args: Any, kwargs: Any, frame: FrameType | None) -> Any:
        if (done := self._submit(plan, name, args, kwargs, frame)) is WAIT:
            return WAIT
        if plan.result is FROM_TASK:
            return value_of(done)
        if not self.assumes_success:  # Line by line, nothing after an operation that fails is done.
            try:
                self._awaits_success = True
                value_of(done)
            except _Assumed:
                pass
            finally:
                self._awaits_success = False
        return plan.result

    def _submit(
        self, plan: Plan, name: str, args: Any, kwargs: Any, frame: FrameType | None
    ) -> Any:
        written = [use for use in plan.uses if use.mode & WRITE]
        opened = [draft.real for draft in self.drafts] if name != _PUT else ()
        if any(is_within(path, use.place.real) for path in opened for use in written):
            return WAIT
        if not (frame and self._may_lift(frame)):
            return WAIT
        # A task's work would go with all that follows the failure, as later writes should.
        failure = self._failures.unwinding()
        if failure and all(self._files.last_write(use.place.real) <= failure for use in plan.uses):
            return WAIT
        if any(self._planner.lacks_folder(use.place) for use in written):
            return WAIT
        with self._whereabouts.lock, hooks.unwatched:
            if not all(self._whereabouts.may_become_pending(use.place) for use in written):
                return WAIT
            operands = self._planner.operands(plan.uses)
        given = operands, name, *map(plain, args)
        named = {key: plain(value) for key, value in kwargs.items()}
        try:
            done = self._waiter.caller.call_helper(self._task, given, named, frame)
        except CannotTravel:
            return WAIT
        with self._whereabouts.lock, hooks.unwatched:
            for use in written:
                self._whereabouts.saw_change(use.place, use.leaves, use.goal)
        return done

    def _may_lift(self, frame: FrameType) -> bool:
        return not engine.is_plain() and self._waiter.mapper.is_uncaught(frame)


def _test(row: Row, place: Place, options: Any) -> Any:
    if (not place.is_covered and place.known) or place.is_linked or options or place.known == LINK:
        return WAIT  # The disk can tell.
    if row.deed is Deed.TEST and place.known:
        return bool(place.known & _TRUE_OF[_short(row.name)])
    return FROM_TASK


@functools.cache
def _fits(name: str, count: int, *keywords: str) -> bool:
    """Whether the function of a row takes such arguments."""
    signature = next(row.signature for row in ROWS.values() if row.name == name)
    try:
        signature.bind(*range(count), **dict.fromkeys(keywords))
    except TypeError:
        return False
    return True


def _short(name: str) -> str:
    return name.rpartition(":")[2].removeprefix("Path.")
