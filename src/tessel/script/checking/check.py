"""`tessel run --check`: runs line by line, and reports every wrong declaration and missing sync.

Each task is watched as a worker would watch it, and more closely: a `Write` array notices reads,
and every file that the task opens is seen. What it wrote is then trapped, so that the script's next
use of it shows. Nothing stops the run, so one run finds every fault.
"""

import functools
import os
import re
import sys
from collections.abc import Callable
from types import FrameType
from typing import Any

import numpy as np

from tessel.script import setters
from tessel.script.checking.check_files import FileCheck
from tessel.script.checking.sequential import Sequential
from tessel.script.containers import Search
from tessel.script.gating import sources
from tessel.script.modes import Mode, Parameters, Shape
from tessel.script.renaming.plan import for_each_written
from tessel.script.renaming.trap import Traps, disarm
from tessel.script.start.options import RunOptions
from tessel.script.tasks import Task
from tessel.values import blanks, builtin, codec, definitions, places, recorder, settings
from tessel.values.compare import difference
from tessel.values.errors import CannotTravel, TaskMisuse
from tessel.values.generators import GENERATORS
from tessel.values.kinds import parameter_name
from tessel.values.marks import can_blank
from tessel.values.members import mutable_objects
from tessel.values.reach import Reach
from tessel.values.snapshot import changed_read


class _WriteOnly(np.ndarray[Any, Any]):
    """A blank array that refuses to be an operand while any of it is unwritten."""

    def __array_ufunc__(self, ufunc: Any, method: str, *inputs: Any, **kwargs: Any) -> Any:
        for operand in inputs:
            if isinstance(operand, _WriteOnly) and can_blank(np.asarray(operand)):
                blanks.require_written(np.asarray(operand), "an array that the task reads")
        outputs = kwargs.get("out")
        if outputs:
            kwargs["out"] = tuple(map(_plain, outputs))
        result = getattr(ufunc, method)(*map(_plain, inputs), **kwargs)
        return outputs[0] if outputs and len(outputs) == 1 else result


def _plain(operand: Any) -> Any:
    return np.asarray(operand) if isinstance(operand, _WriteOnly) else operand


class Checker(Sequential):
    def __init__(self, options: RunOptions) -> None:
        super().__init__(options)
        self._faults: set[str] = set()
        self._caller: FrameType | None = None
        self._files = FileCheck(self._report)
        self._traps = Traps(self)
        self._unsynced: dict[int, tuple[object, str]] = {}  # With the task that wrote each.

    def run(
        self, task: Task, args: tuple[Any, ...], kwargs: dict[str, Any], caller: FrameType
    ) -> Any:
        if "parameters" not in vars(task):
            task.parameters = Parameters(task.function, as_declared=True)
        shape = task.shape(args, kwargs)
        given = shape.spread(args, kwargs)
        self._caller = caller
        for instance, _ in self._unsynced.values():
            disarm(instance)
        try:
            return self._run_watched(task, shape, given)
        finally:
            self._caller = None
            self._arm()

    def sync(self, value: Any) -> Any:
        search = Search(paths=True)
        search.add((value,))
        while trapped := search.trapped:
            search.trapped = []
            for instance in trapped:
                self._forget(instance)
            search.add(trapped)
        self._files.sync(search.paths)
        return value

    def barrier(self) -> None:
        for instance, _ in list(self._unsynced.values()):
            self._forget(instance)
        self._files.unsynced.clear()

    def put(self, value: Any) -> Any:
        return super().put(self.sync(value))

    def finish(self, error: BaseException | None) -> BaseException | None:
        self.barrier()
        super().finish(error)
        count = len(self._faults)
        print(f"tessel: --check found {count or 'no'} fault{'s' * (count != 1)}", file=sys.stderr)
        return error or (SystemExit(1) if self._faults else None)

    def release(self, instance: object) -> None:
        _, writer = self._unsynced[id(instance)]
        self._forget(instance)
        kind = type(instance).__name__
        self._report(f"this uses the {kind} that {writer} wrote, with no tessel.sync between")

    def peek(self, instance: object, name: str, look: Callable[[Any], Any]) -> Any:
        disarm(instance)
        try:
            answer = look(instance)
        finally:
            self._traps.arm(instance)
        if isinstance(answer, np.ndarray):
            self._unsynced[id(answer)] = answer, self._unsynced[id(instance)][1]
            self._traps.arm(answer)
        return answer

    def is_current(self, array: object) -> bool:
        return False

    def _run_watched(self, task: Task, shape: Shape, given: dict[Any, Any]) -> Any:
        written: list[tuple[Any, Mode, Any, str]] = []
        passed = dict(given)
        for use in shape.objects:

            def stand_in(item: Any, mode: Mode, name: str = use.name) -> object:
                written.append((item, mode, _stand_in(item, mode, given), name))
                return written[-1][2]

            passed[use.key] = for_each_written(given[use.key], use.mode, use.depth, stand_in)
        checks = self._watch_reads(task, shape, given, [item for item, *_ in written])
        checks += [self._watch_generators(), _watch_process(task)]
        result = None
        with self._files.watching(task.name, [(u.mode, given[u.key]) for u in shape.paths]):
            try:
                args, kwargs = shape.gather(passed)
                result = task.function(*args, **kwargs)
            except TaskMisuse as misuse:
                self._report(f"{task.name}: {misuse}")
                written = []
        for item, mode, stand, name in written:
            if stand is not item and mode is Mode.ACCUMULATE:
                checks.append(functools.partial(_replay, item, stand))
            elif stand is not item:
                checks.append(functools.partial(blanks.require_written, item, f"`{name}`"))
                result = item if result is stand else result
            self._unsynced[id(item)] = item, task.name
        for check in checks:
            try:
                check()
            except (TaskMisuse, CannotTravel) as misuse:
                self._report(f"{task.name}: {misuse}")
        return result

    def _watch_reads(
        self, task: Task, shape: Shape, given: dict[Any, Any], written: list[Any]
    ) -> list[Callable[[], None]]:
        declared = {use.key for use in (*shape.objects, *shape.paths)} | set(shape.tuples)
        reads: list[tuple[str, bool, Callable[[], Any]]] = []
        for key, value in given.items():
            if key not in declared and not any(_overlap(value, item) for item in written):
                name = key if type(key) is str else parameter_name(task.function, key)
                reads.append((name, True, functools.partial(builtin.identity, value)))
        try:
            found = Reach(
                codec.Encoding([task.function]).encoder.found, lambda _: None, portable=False
            )
            for place in found.dynamic.values():
                reads.append(
                    (places.describe(*place), False, functools.partial(definitions.read, *place))
                )
            foreign = set(map(id, mutable_objects(written)))
            copies = codec.decode(b"".join(codec.encode([None, *(read() for *_, read in reads)])))[
                1:
            ]
        except CannotTravel as error:
            self._report(f"{task.name}: {error}")
            return []

        def unchanged(name: str, is_argument: bool, read: Callable[[], Any], old: Any) -> None:
            if (path := difference(old, read(), foreign)) is not None:
                raise changed_read(name, path, is_argument=is_argument)

        def still_bound() -> None:
            if not found.holds():
                raise changed_read("a global variable", "", is_argument=False)

        pairs = zip(reads, copies, strict=True)
        return [still_bound, *(functools.partial(unchanged, *read, old) for read, old in pairs)]

    def _watch_generators(self) -> Callable[[], None]:
        seeded = [generator for generator in GENERATORS if generator.seeded]
        for generator in seeded:
            generator.mark()

        def check() -> None:
            for generator in seeded:
                if generator.drew_first or (generator.moved() and not generator.reseeded):
                    raise TaskMisuse(
                        f"it draws from the global generator of {generator.name}, which was seeded"
                        " outside it. Pass it a seed or a generator of its own"
                    )

        return check

    def _arm(self) -> None:
        for key, entry in list(self._unsynced.items()):
            if sys.getrefcount(entry[0]) <= 2:  # Ours, and the argument.
                del self._unsynced[key]
            else:
                self._traps.arm(entry[0])

    def _forget(self, instance: object) -> None:
        """Count an object as synced, with everything in it and every view of it."""
        for other, _ in self._unsynced.values():
            disarm(other)
        inside = mutable_objects([instance])
        for key, (other, _) in list(self._unsynced.items()):
            if other is instance or any(_overlap(other, item) for item in inside):
                del self._unsynced[key]
        self._arm()

    def _report(self, problem: str) -> None:
        frame: FrameType | None = self._caller or sys._getframe()
        while frame is not None and not sources.is_users(frame.f_code.co_filename):
            frame = frame.f_back
        if frame is not None:
            fault = f"tessel: {frame.f_code.co_filename}, line {frame.f_lineno}: {problem}"
            kind = fault.removesuffix(problem) + re.sub(r"/\S+", "", problem)  # For any path.
            if kind not in self._faults:
                self._faults.add(kind)
                print(fault, file=sys.stderr)


def _watch_process(task: Task) -> Callable[[], None]:
    is_taken_on = bool(setters.changes_in(task.function))  # See `tessel.script.leftovers`.
    before, modules = _process_state(is_taken_on), len(sys.modules)

    def check() -> None:
        now = _process_state(is_taken_on)
        # What a library does as it is imported, it does in each worker too.
        watched = before | now if len(sys.modules) == modules else ["the directory"]
        if changed := sorted(key for key in watched if before.get(key) != now.get(key)):
            raise TaskMisuse(
                f"it leaves {', '.join(changed)} changed, which the script and other tasks would"
                " never see. Undo the change in the task, or make it in the script"
            )

    return check


def _process_state(without_options: bool) -> dict[str, str]:
    state = {f"the variable {name}": value for name, value in os.environ.items()}
    skipped = settings.options() if without_options else {}
    state |= {
        f"the {table} setting {key}": repr(value)
        for table, key, value in settings.find()
        if (table, key) not in skipped
    }
    numpy = "" if without_options else repr((np.geterr(), np.get_printoptions()))
    return state | {"the directory": os.getcwd(), "NumPy's settings": numpy}


def _replay(item: object, handle: Any) -> None:
    recorder.replay(item, recorder.finish(handle))


def _overlap(first: object, second: object) -> bool:
    return first is second or (
        isinstance(first, np.ndarray)
        and isinstance(second, np.ndarray)
        and np.may_share_memory(first, second)
    )


def _stand_in(item: Any, mode: Mode, given: dict[Any, Any]) -> object:
    """Return what a task would get on a worker: a blank, a recorder, or the object itself."""
    aliases = sum(_overlap(item, other) for other in given.values())
    if aliases <= 1 and mode is Mode.ACCUMULATE:
        return recorder.start()
    if aliases <= 1 and mode is Mode.WRITE and can_blank(item):
        blanks.poison(item)
        return item.view(_WriteOnly)
    return item
