"""`tessel run --check`: runs line by line, and reports every wrong declaration and missing sync.

Each task is watched as a worker would watch it, and more closely: a `Write` array notices reads,
and a call that may depend on what earlier tasks left is tried without that. Nothing stops the run,
so one run finds every fault.
"""

import functools
import sys
from collections.abc import Callable
from types import FrameType
from typing import Any

import numpy as np

from tessel.check.blank_reads import BlankReads
from tessel.check.check_files import FileCheck, paths_in
from tessel.check.findings import Findings
from tessel.check.outcomes import Outcomes
from tessel.check.reads import watch_reads
from tessel.check.residue import Residue
from tessel.check.sequential import Sequential
from tessel.check.unfollowed import Unfollowed
from tessel.check.unsynced import Unsynced, overlap
from tessel.client.link import JobStopped
from tessel.client.options import RunOptions
from tessel.objects.containers import Search
from tessel.objects.renaming.plan import for_each_written
from tessel.script.tasks import Task
from tessel.usercode.modes import Mode, Parameters, Shape
from tessel.values import blanks, recorder
from tessel.values.errors import CannotTravel, TaskMisuse
from tessel.values.marks import can_blank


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
        self._outcomes = Outcomes(options)
        self._findings = findings = Findings()
        self._files, self._unsynced = FileCheck(findings), Unsynced(findings)
        self._residue, self._blank_reads = Residue(findings), BlankReads()
        self._unfollowed = Unfollowed(findings)
        self._stateless: set[str] = set()  # Tasks' names.

    def run(
        self, task: Task, args: tuple[Any, ...], kwargs: dict[str, Any], caller: FrameType
    ) -> Any:
        self._findings.caller = caller
        self._stateless.update([task.name] * task.options.stateless)
        self._unsynced.disarm()
        try:
            if "parameters" not in vars(task):
                task.parameters = Parameters(task.function, as_declared=True)
            shape = task.shape(args, kwargs).with_inner(args, kwargs)
            given = shape.spread(args, kwargs)

            def call() -> object:
                return task.function(*args, **kwargs), [given[use.key] for use in shape.objects]

            paths = paths_in([given[use.key] for use in shape.paths])
            self._residue.try_call(task, caller, call, paths)
            changed = self._blank_reads.differences(
                task, caller, call, paths, _blanks(shape, given)
            )
            if not self._outcomes.has_compared:
                reads = (use for use in shape.paths if use.mode in (Mode.READ_FILE, Mode.READ_DIR))
                only_read = paths_in([given[use.key] for use in reads])
                self._unfollowed.try_call(task, caller, call, paths, only_read)
            faults = self._findings.reports
            writes = (use.mode not in (Mode.READ_FILE, Mode.READ_DIR) for use in shape.paths)
            with self._residue.watching(task, caller, bool(shape.objects) or any(writes)):
                result = self._run_watched(task, shape, given)
            if changed and self._findings.reports == faults:
                self._findings.fault(
                    f"{task.name}: its {' and '.join(changed[:3])} depends on what a Write argument"
                    " held before. Declare that ReadWrite"
                )
            return result
        finally:
            self._findings.caller = None
            self._unsynced.arm()

    def sync(self, value: Any) -> Any:
        search = Search(paths=True)
        search.add((value,))
        self._unsynced.sync(search)
        self._files.sync(search.paths)
        return value

    def barrier(self) -> None:
        self._unsynced.clear()
        self._files.unsynced.clear()

    def put(self, value: Any) -> Any:
        return super().put(self.sync(value))

    def finish(self, error: BaseException | None) -> BaseException | None:
        self.barrier()
        self._files.look_at_links()
        if not self._findings.faults:  # One would explain any difference.
            self._outcomes.report(self._findings, self._stateless)
        count = self._findings.faults
        if count or not isinstance(error, JobStopped):
            faults = f"{count or 'no'} fault{'s' * (count != 1)}"
            print(f"tessel: --check found {faults}", file=sys.stderr)
        return super().finish(error or (SystemExit(1) if count else None))

    def _run_watched(self, task: Task, shape: Shape, given: dict[Any, Any]) -> Any:
        written: list[tuple[Any, Mode, Any, str]] = []
        passed = dict(given)
        for use in shape.objects:

            def stand_in(item: Any, mode: Mode, name: str = use.name) -> object:
                written.append((item, mode, _stand_in(item, mode, given), name))
                return written[-1][2]

            passed[use.key] = for_each_written(given[use.key], use.mode, use.depth, stand_in)
        checks: list[Callable[[], object]] = []
        checks += watch_reads(task, shape, given, [item for item, *_ in written])
        result = None
        with self._files.watching(task.name, [(u.mode, given[u.key]) for u in shape.paths]):
            try:
                args, kwargs = shape.gather(passed)
                result = task.function(*args, **kwargs)
            except TaskMisuse as misuse:
                self._findings.fault(f"{task.name}: {misuse}")
                written = []
        for item, mode, stand, name in written:
            if stand is not item and mode is Mode.ACCUMULATE:
                checks.append(functools.partial(recorder.finish, stand))
            elif stand is not item:
                checks.append(functools.partial(blanks.require_written, item, f"`{name}`"))
                result = item if result is stand else result
            self._unsynced.add(item, task.name)
        for check in checks:
            try:
                check()
            except (TaskMisuse, CannotTravel) as misuse:
                self._findings.fault(f"{task.name}: {misuse}")
        return result


def _blanks(shape: Shape, given: dict[Any, Any]) -> list[np.ndarray]:
    found: list[np.ndarray] = []

    def note(item: Any, mode: Mode) -> object:
        found.extend([item] if _is_blank(item, mode, given) else [])
        return item

    for use in shape.objects:
        for_each_written(given[use.key], use.mode, use.depth, note)
    return found


def _is_alone(item: Any, given: dict[Any, Any]) -> bool:
    return sum(overlap(item, other) for other in given.values()) <= 1


def _is_blank(item: Any, mode: Mode, given: dict[Any, Any]) -> bool:
    return mode is Mode.WRITE and can_blank(item) and _is_alone(item, given)


def _stand_in(item: Any, mode: Mode, given: dict[Any, Any]) -> object:
    """Return what a task would get on a worker: a blank, a recorder, or the object itself."""
    if mode is Mode.ACCUMULATE and _is_alone(item, given):
        return recorder.Handle(recorder.Live(item), 0)
    if _is_blank(item, mode, given):
        blanks.poison(item)
        return item.view(_WriteOnly)
    return item
