"""Running a unit's calls, and holding each task to what it declared.

For each call the executor binds the task's program, takes on the script's process state, decodes
the arguments, runs the function, checks what it did and stores its outputs. Whatever goes wrong on
the way is that task's failure, except for the node's own faults, which pass through.
"""

import contextlib
import marshal
import os
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from tessel.values import (
    blanks,
    caches,
    codec,
    errors,
    figures,
    generators,
    hooks,
    leftovers,
    process,
    recorder,
    setup,
)
from tessel.values.errors import CannotTravel
from tessel.values.generators import GENERATORS
from tessel.values.imports import Finder
from tessel.values.nodes import ATOMS
from tessel.values.report import TaskReport
from tessel.wire.work import Call, Kind, Setup
from tessel.worker import failures
from tessel.worker.arguments import Arguments
from tessel.worker.output import Capture
from tessel.worker.private_text import holds_path, mend_arrays
from tessel.worker.programs import Program
from tessel.worker.sandbox import Sandbox
from tessel.worker.sharing import Matching, Sharing
from tessel.worker.storage import CorruptInput, Inputs, Outputs
from tessel.worker.versions import Versions

_BOUND, _BLOCKS, _DESCRIPTION, _STATE = 1, 6, 7, 10  # Positions in a call.
_clock = time.perf_counter


class NodeFault(BaseException):
    """Carries an OSError of the node's own past the handlers for a task's errors."""


def prepare(job: Setup) -> None:
    """Get a job's template process ready to fork workers, or refuse this node for the job."""
    hooks.in_worker = True
    setup.adopt(job)


class Executor:
    def __init__(self, folder: Path) -> None:
        hooks.in_worker = True
        self._folder, self._pid = str(folder), os.getpid()
        self._finder = Finder(self._folder)
        sys.meta_path.insert(0, self._finder)
        self._kinds: dict[int, Kind] = {}
        self._programs: dict[int, Program] = {}
        self._bound: Program | None = None
        self._state: bytes | None = None  # The process state in force.
        self._state_holds: Callable[[], bool] = lambda: False
        self._cores = 1
        self._script_seeded: tuple[str, ...] = ()
        self._versions, self._capture, self._sandbox = Versions(), Capture(), Sandbox(folder)
        self._sharing = Sharing(self._versions)
        self._reports: dict[int, TaskReport] = {}  # Of the running unit, by ticket.
        self._outputs: Outputs
        self._blanks: list[Any] = []  # Of the running call.
        self._arguments: Arguments | None = None
        for generator in GENERATORS:
            generator.scramble()

    def define(self, number: int, kind: Kind) -> None:
        self._kinds[number] = kind

    def run(
        self,
        calls: list[Call],
        unstored: set[int],
        inputs: Inputs,
        outputs: Outputs,
        may_start: Callable[[int], bool],
    ) -> tuple[list[float], bool]:
        """Run calls in order. Return each started one's seconds, and whether the last failed."""
        self._outputs, self._reports = outputs, {}
        self._versions.begin(calls, unstored, inputs, outputs)
        self._sandbox.begin(calls, unstored, inputs, outputs)
        seconds: list[float] = []
        failed = False
        try:
            for index, call in enumerate(calls):
                if failed or not may_start(index):
                    break
                failed = self._run_call(call)
                seconds.append(self._seconds)
                if index and call[4]:
                    self._versions.has_read(call[4])
            for version in self._sharing.unused():
                if (ticket := self._catch_up(version)) is not None:
                    outputs.add(ticket, [self._reports[ticket].dump()])
        except (NodeFault, CorruptInput, OSError) as fault:
            self._abandon()
            raise fault.args[0] if type(fault) is NodeFault else fault from None
        self._versions.end()
        self._sandbox.end(len(seconds))
        return seconds, failed

    def _abandon(self) -> None:
        """Forget a unit that will run again, so that the next one finds no trace of it."""
        self._sandbox.abandon()
        figures.end_task()
        self._capture.take()
        self._sharing = Sharing(self._versions)
        errors.raised.clear()
        recorder.borrowed.clear()
        if self._bound is not None:
            self._bound.unbind()
        self._arguments = self._bound = None

    def _run_call(self, call: Call) -> bool:
        """Run one call, store its outputs and its report, and return whether it failed."""
        self._seconds = 0.0
        self._has_files = self._in_sandbox = False
        self._arguments = None
        self._stored = 0  # How many of its outputs.
        self._ticket, self._is_followed = call[1], False
        failed = False
        try:
            self._attempt(call)
        except (CorruptInput, NodeFault):
            raise
        except BaseException as error:
            self._fail(call, errors.raised[0] if errors.raised else error)
            failed = True
        if self._arguments is not None:
            self._arguments.release(reusable=not failed)
            self._arguments = None
        if figures.managers:
            figures.end_task()
        if self._has_files:
            printed, note = self._capture.take(self._sandbox.restore_bytes), self._sandbox.note()
        else:
            printed, note = self._capture.take(), b""
        if printed or note or call[1] in self._reports:
            report = self._reporting()
            report.printed, report.files = printed, note
            self._outputs.add(call[1], [report.dump()])
        return failed

    def _attempt(self, call: Call) -> None:
        parts = marshal.loads(call[3])
        program = self._programs.get(call[0])
        if program is None or program is not self._bound:
            program = self._bind(call[0])
        if type(parts) is tuple:
            self._attempt_plain(call, program, parts)
            return
        arguments = self._prepare(call, program, parts)
        function = program.function if arguments.function is None else arguments.function
        self._sharing.begin(call, program, arguments)
        self._is_followed = True
        result = self._call(program, function, arguments.args, arguments.kwargs)
        if self._in_sandbox:
            self._leave_sandbox(failed=False)
        arguments.verify()
        for blank in self._blanks:
            blanks.require_written(blank, arguments.name_of(blank))
        groups = self._results(program, result)
        del result
        matching = self._review(call, program, arguments, groups)
        self._store(call, program, groups, matching)

    def _attempt_plain(self, call: Call, program: Program, args: tuple[Any, ...]) -> None:
        """Run a call that has only atoms for arguments, and one result."""
        if program.state is not self._state or program.cores != self._cores:
            self._enter_state(program.state, program.cores)
        if not program.ready:
            program.settle()
        result = self._call(program, program.function, args, {})
        if type(result) in ATOMS:
            self._add(call[1] + 1, codec.encode([result]))
        else:
            self._store(call, program, [[result]], None)

    def _prepare(self, call: Call, program: Program, parts: list[Any]) -> Arguments:
        state = parts[_STATE] or program.state
        if state is not self._state or program.cores != self._cores:
            self._enter_state(state, program.cores)
        paths = None
        if parts[_DESCRIPTION] is not None:
            try:
                paths = self._sandbox.enter(parts[_DESCRIPTION], call)
            except OSError as error:
                raise NodeFault(error) from None
            self._has_files = self._in_sandbox = True
        if program.caches and program.dynamic:
            program.clear_stale_caches(codec.dumps((parts[_BOUND], parts[_BLOCKS], call[4])))
        blanks.made.clear()
        arguments = Arguments(call, program, self._versions, paths)
        arguments.decode(parts)
        self._arguments, self._blanks = arguments, blanks.made[:]
        if not program.ready:
            program.settle()
        arguments.watch()
        return arguments

    def _call(self, program: Program, function: Any, args: Any, kwargs: dict[str, Any]) -> Any:
        began = _clock()
        try:
            result = function(*args, **kwargs)
        finally:
            self._seconds = _clock() - began
            if generators.seeded or GENERATORS[0].moved() or GENERATORS[-1].moved():
                self._check_generators()
            if not self._state_holds():
                self._state = None
                leftovers.end_task()
        if errors.raised:
            raise errors.raised[0]
        if not program.intact():
            program.verify()
        if program.caches:
            caches.end_task()
        return result

    def _bind(self, number: int) -> Program:
        if self._bound is not None:
            self._bound.unbind()
            self._bound = None
        if number not in self._programs:
            self._state = None  # A new program sets variables for its imports.
            self._programs[number] = Program(self._kinds[number], self._finder)
            self._capture.take()  # The script has shown what its imports print.
            for generator in GENERATORS:
                generator.scramble()
        program = self._programs[number]
        program.bind()
        self._bound = program
        if program.caches and not program.dynamic:
            program.clear_stale_caches(b"")
        return program

    def _enter_state(self, state: bytes, cores: int) -> None:
        if state != self._state or cores != self._cores:
            self._script_seeded = process.apply(state, cores, self._folder).seeded
            self._state_holds = process.make_guard()
        if cores != self._cores:
            process.limit_threads(cores, numba=False)
        self._state, self._cores = state, cores

    def _check_generators(self) -> None:
        report = self._reporting()
        for generator in GENERATORS:
            moved = generator.moved()
            if generator.drew_first or (moved and not generator.reseeded):
                report.drew += (generator.name,)
                if generator.name in self._script_seeded:
                    errors.misuse(
                        f"the task draws from the global generator of {generator.name}, which the"
                        " script has seeded, and tasks that run at once cannot share one stream."
                        " Pass each task a seed, and use numpy.random.default_rng(seed) in it"
                    )
            if generator.seeded and moved:
                report.seeded += (generator.name,)
            if generator.seeded and not generator.drew_first:
                generator.rewind()
            elif generator.seeded:
                generator.scramble()
            generator.mark()

    def _results(self, program: Program, result: Any) -> list[list[Any]]:
        if not program.split:
            return [[result]] * program.results
        values = list(result) if hasattr(result, "__iter__") else None
        if values is None or len(values) != program.results:
            got = f"a {type(result).__name__}" if values is None else f"{len(values)} values"
            raise ValueError(f"the task declares returns={program.results}, but returned {got}")
        return [[value] for value in values]

    def _review(
        self, call: Call, program: Program, arguments: Arguments, groups: list[list[Any]]
    ) -> Matching | None:
        """Add the written groups to the results, and report what they hold that may be a copy."""
        self._is_followed = False
        groups += arguments.writes
        matching = self._sharing.finish(call, program, arguments, groups)
        if matching and (review := self._sharing.report(matching, arguments)):
            self._reporting().reviews.append(review)
        return matching

    def _catch_up(self, version: int) -> int | None:
        """Make the review that a version was let off, and return the ticket that it adds to."""
        if (late := self._sharing.catch_up(version)) is None:
            return None
        self._reports.setdefault(late[0], TaskReport()).reviews.append(late[1])
        return late[0]

    def _written(self, group: list[Any], where: int, matching: Matching | None) -> list[Any]:
        """Return what to store for a written group: for an accumulator, the log."""
        if type(group[0]) is not recorder.Handle:
            return group
        slots = {*matching.shared[where], *matching.taken[where]} if matching else ()
        log = recorder.finish(group[0], slots)
        if self._has_files and self._sandbox.marker in log:
            log = recorder.map_operands(log, self._encode_now)
        return [log]

    def _store(
        self, call: Call, program: Program, groups: list[list[Any]], matching: Matching | None
    ) -> None:
        # Outputs that share with each other must come apart, as they would if they were stored.
        apart = matching is not None and matching.is_apart
        finished = [self._written(group, at, matching) for at, group in enumerate(groups, 1)]
        for index, group in enumerate(finished):
            version = call[1] + 1 + index
            try:
                if apart or self._has_files or not self._versions.hand_on(version, group):
                    self._store_one(version, group, shared=version in self._versions.marked)
            except CannotTravel as error:
                what = "the result" if index < program.results else "a written argument"
                raise error.within(f"in task {program.name}, {what}") from None
            self._stored = index + 1

    def _store_one(self, version: int, group: list[Any], *, shared: bool) -> None:
        may_hold_path = self._has_files and type(group[0]) in (str, bytes)
        pieces = None if shared or may_hold_path else codec.encode_simple(group)
        changed = False
        if pieces is None:
            encoding, changed = self._encode(group)
            pieces = encoding.pieces(shared=shared)
        if changed or not self._has_files or not self._versions.hand_on(version, group):
            self._add(version, pieces)

    def _encode(self, group: list[Any]) -> tuple[codec.Encoding, bool]:
        """Encode with the script's paths in place of private ones, and say if there were any."""
        encoding, sandbox = codec.Encoding(group), self._sandbox
        if not self._has_files:
            return encoding, False
        texts = [array for _, array in encoding.encoder.arrays if holds_path(array, sandbox.marker)]
        if texts:
            stand_ins = mend_arrays(texts, sandbox.restore_bytes)
            encoding = codec.Encoding(group, lambda value: stand_ins.get(id(value)))
        if found := sandbox.marker in encoding.tree:
            encoding.map_text(sandbox.restore, sandbox.restore_bytes)
        return encoding, found or bool(texts)

    def _encode_now(self, group: list[Any]) -> bytes:
        return b"".join(self._encode(group)[0].pieces())

    def _add(self, version: int, pieces: list[codec.Buffer], *, store: bool = False) -> None:
        self._catch_up(version)
        try:
            self._versions.add(version, pieces, store=store)
        except OSError as error:
            raise NodeFault(error) from None

    def _leave_sandbox(self, *, failed: bool) -> None:
        self._in_sandbox = False
        try:
            self._sandbox.leave(failed)
        except OSError as error:
            raise NodeFault(error) from None

    def _fail(self, call: Call, error: BaseException) -> None:
        """Report an exception, and store what the task writes as it left it."""
        if os.getpid() != self._pid:  # A child that the task forked has called `sys.exit`.
            os._exit(error.code or 0 if isinstance(error, SystemExit) else 1)  # type: ignore[arg-type]
        if self._in_sandbox:
            if full := self._sandbox.lack_of_room(error):
                raise NodeFault(full) from None
            self._leave_sandbox(failed=True)
        failure = failures.describe(error, self._kinds[call[0]].name, self._encode_now)
        if self._has_files:
            restore = self._sandbox.restore
            failure = failure._replace(
                message=restore(failure.message), traceback=restore(failure.traceback)
            )
        self._reporting().failure = failure
        if self._arguments is not None and self._bound is not None:
            self._store_partial(call, self._bound, self._arguments)
        errors.raised.clear()
        if self._bound is not None:
            self._bound.ready = False

    def _store_partial(self, call: Call, program: Program, arguments: Arguments) -> None:
        matching, first = None, call[1] + 1
        if self._is_followed:
            with contextlib.suppress(CannotTravel):  # Then the output is not stored either.
                matching = self._review(call, program, arguments, [[None]] * program.results)
        for index, group in enumerate(arguments.writes, program.results):
            if index < self._stored:
                continue
            try:
                for blank in self._blanks:
                    if blank is group[0]:
                        blanks.require_written(blank, "")
                data = self._encode_now(self._written(group, 1 + index, matching))
            except Exception:
                continue  # Whoever asks for this output gets the task's exception instead.
            self._add(first + index, [data], store=True)

    def _reporting(self) -> TaskReport:
        if (report := self._reports.get(self._ticket)) is None:
            report = self._reports[self._ticket] = TaskReport()
        return report
