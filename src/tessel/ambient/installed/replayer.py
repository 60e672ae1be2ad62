"""A worker's side: it takes the script's steps, and refuses a task that draws from a `Stream`.

A step cannot be undone, unless it enters a block or has a slot. A worker that has gone too far for
a call is spent.
"""

import contextlib
import dataclasses
import functools
import itertools
import sys
from collections.abc import Callable
from types import FrameType
from typing import Any

from tessel.ambient import patches
from tessel.ambient.installed import outside, packages, seedings, settings, streams, ways
from tessel.ambient.installed.forks import in_a_fork
from tessel.ambient.installed.steps import CALL, ENTER, EXIT, Step
from tessel.ambient.installed.streams import Reading, Stream
from tessel.ambient.installed.surveys import Survey, packages_among
from tessel.ambient.libraries import TABLES
from tessel.values import codec, errors, hooks


class GoneTooFar(Exception):
    """This worker has taken a step that a call must not find."""


@dataclasses.dataclass
class _Seeding:
    step: Step
    function: Any
    again: Callable[[], Any]
    stream: Stream
    first: Reading = dataclasses.field(default_factory=dict)  #: After the last step.
    last: Reading = dataclasses.field(default_factory=dict)  #: Before the running task.
    #: By address, for each word that a task has changed: the bytes that seeding sets.
    masks: dict[int, int] = dataclasses.field(default_factory=dict)

    def tell(self) -> None:
        """A task has seeded it, and line by line the script would go on from there."""
        now, first = self.stream.read(), self.first
        moved = {key[0] for key in now.keys() & first if len(key) == 1 and now[key] != first[key]}

        def seed_again() -> dict[int, int]:
            self.again()
            reading = self.stream.read()
            return {address: reading[address,] for address in moved}

        if moved - self.masks.keys():
            for at, again in (in_a_fork(seed_again) or {}).items():
                self.masks[at] = streams.mask_of_seeding(first[at,], now[at,], again)
        own = {address: mask for address in moved if (mask := self.masks.get(address))}
        moves = streams.stretches(first, now, own) if moved <= self.masks.keys() else None
        hooks.tell("seeded", self.step.package, self.step.data, moves)


class Replayer:
    def __init__(self) -> None:
        self.is_spent = False
        self.needs_tasks = False  #: Whether `before_task` and `after_task` have anything to do.
        self._taken: list[Step] = []
        self._managers: list[Any] = []  # Of the open blocks. None if one could not be entered.
        self._entered: list[Any] = []
        # A block puts back what it found, which may be a patch that a later call does not have.
        self._patched: list[contextlib.AbstractContextManager[None]] = []
        self._failures: dict[int, str] = {}  # By position.
        self._seedings: dict[bytes, _Seeding] = {}
        self._drawn: _Seeding | None = None
        self._seeded: _Seeding | None = None  # The first that the running task has made too.

    def is_behind(self, wanted: list[Step]) -> bool:
        """Say whether there are blocks to leave or steps to take."""
        shared = self._count_shared(wanted)
        slots = {step.slot for step in wanted[shared:]} - {""}
        if any(step.kind != ENTER and step.slot not in slots for step in self._taken[shared:]):
            self.is_spent = True
            raise GoneTooFar
        return shared < max(len(self._taken), len(wanted))

    def _count_shared(self, wanted: list[Step]) -> int:
        pairs = zip(self._taken, wanted, strict=False)
        return sum(1 for _ in itertools.takewhile(lambda pair: pair[0][:2] == pair[1][:2], pairs))

    def catch_up(self, wanted: list[Step]) -> None:
        options = TABLES.capture()  # They travel as they are now, and so must not change here.
        for _ in self._taken[self._count_shared(wanted) :]:
            self._failures.pop(len(self._taken) - 1, None)
            if self._taken.pop().kind == ENTER:
                self._leave()
        for step in wanted[len(self._taken) :]:
            try:
                with outside.forbidden():
                    self._take(step)
            except Exception as error:
                if step.is_sure:
                    self._failures[len(self._taken)] = f"{type(error).__name__}: {error}"
            finally:
                patches.undo()
            self._taken.append(step)
        changed = ((name, key) for name, key, _ in TABLES.diff(options) if name != "data")
        TABLES.apply([(*place, options[place]) for place in changed if place in options])
        self.mark()
        self.needs_tasks = bool(self._failures or self._seedings)

    def _take(self, step: Step) -> None:
        if step.kind == EXIT:
            return self._leave()
        if step.kind == ENTER:
            self._managers.append(None)
            self._entered.append(None)
            self._patched.append(contextlib.nullcontext())
        way, found = codec.decode(step.data)[0]
        patches.apply(found)
        if step.kind == CALL and step.may_seed:
            return self._seed(step, way)
        result = ways.follow(way, self._entered)
        if step.kind == ENTER:
            self._patched[-1] = patches.once_more(found, [*settings.given])
            self._entered[-1], self._managers[-1] = type(result).__enter__(result), result

    def _leave(self) -> None:
        self._entered.pop()
        patched = self._patched.pop()
        if (manager := self._managers.pop()) is not None:
            with contextlib.suppress(Exception), patched, outside.forbidden():
                type(manager).__exit__(manager, None, None, None)

    def _seed(self, step: Step, way: ways.Way) -> None:
        function, (args, kwargs) = ways.follow(way[:-1], self._entered), way[-1][1]
        seed, key = functools.partial(function, *args, **kwargs), repr(way[:-1]).encode()
        seedings.mark()
        if known := self._seedings.get(key):
            stream, older = known.stream, known.stream.held()
            seed()
            stream.seeded_again(older)
        else:
            survey = Survey([step.package])
            seed()
            stream = Stream(survey.changes(), survey.objects)
        self._seedings[key] = _Seeding(step, function, seed, stream, stream.read())
        for kept, _, _ in seedings.take_uses():
            kept.is_followed |= step.seeds

    def before_task(self, code: bytes, values: list[Any]) -> None:
        """`code` has the names that the task uses, and `values` all that it is given."""
        used = packages.used_by(packages_among(values)) if self._failures else ()
        for at, problem in self._failures.items():
            if (step := self._taken[at]).package in used:
                raise errors.Unfit(
                    f"{step.line} changes {step.package}, and fails when a worker does the same"
                    f" ({problem}). Make that change inside the task"
                )
        self._drawn = self._seeded = None
        names = (getattr(each.function, "__name__", "") for each in self._seedings.values())
        if any(name.encode() in code for name in names):
            sys.setprofile(self._await_seeding)

    def _await_seeding(self, frame: FrameType, event: str, compiled: Any) -> None:
        """A task that seeds before it draws does not depend on the stream."""
        if event == "call" or event == "c_call":
            called = frame.f_code if event == "call" else compiled
            for each in self._seedings.values():
                if called == getattr(each.function, "__code__", each.function):
                    sys.setprofile(None)
                    self._seeded, self._drawn = each, self._moved()
                    return

    def after_task(self) -> None:
        if sys.getprofile() == self._await_seeding:
            sys.setprofile(None)
        if (drawn := self._drawn if self._seeded else self._moved()) is not None:
            test = functools.partial(drawn.stream.is_reset_by, drawn.again, drawn.last, drawn.first)
            if in_a_fork(test):
                errors.unfit(
                    f"the task draws from a generator of {drawn.step.package}, which"
                    f" {drawn.step.line} has seeded, and tasks that run at once cannot share one"
                    " stream. Pass each task a seed, and seed the generator in it"
                )
        for each in self._seedings.values() if self._seeded else ():
            if each.step.seeds and (each is self._seeded or each.stream.moved()):
                each.tell()
        if drawn or self._seeded:
            self.mark()

    def mark(self) -> None:
        for seeding in self._seedings.values():
            seeding.stream.mark()
            seeding.last = seeding.stream.read()

    def _moved(self) -> _Seeding | None:
        return next((each for each in self._seedings.values() if each.stream.moved()), None)
