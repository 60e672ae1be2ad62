"""Deciding where each of a task's calls runs, and taking the results of those that ran apart."""

import contextlib
import os
from collections import Counter
from time import perf_counter
from types import FrameType
from typing import Any, NamedTuple

from tessel.ambient.guest import Guest
from tessel.intercept import variables
from tessel.protocol.nested import Answer, Fate
from tessel.protocol.work import Call, Kind
from tessel.values import errors
from tessel.values.members import mutable_objects
from tessel.values.nested import USES_FILES
from tessel.worker.nested import packing, proofs
from tessel.worker.nested.attributes import Attributes
from tessel.worker.nested.entrances import Entrance
from tessel.worker.nested.line import Line
from tessel.worker.nested.packing import Head, NotPlain, Outcome, Packed
from tessel.worker.nested.scout import Pending, Scout, leave
from tessel.worker.output import Capture
from tessel.worker.programs import Program

_WORTH_STORING_SECONDS = 0.5  # A shorter call that no other slot has started runs inline.
_MOST_DEPTH = 8  # Of tasks. Endless recursion must meet Python's limit.
_LOOK_SECONDS, _YOUNG_SECONDS = 0.05, 1.0
_MOST_UNTIMED = 32  # Calls that a scout offers of functions that its task has yet to reach.
_MOST_SKIPS = 16  # Of a function's calls, between scouts that find nothing.


class Context(NamedTuple):
    """The running task."""

    call: Call
    kind: Kind
    program: Program
    guest: Guest
    capture: Capture
    depth: int  #: How many tasks are above it.
    is_bound: bool  #: To this worker, with all its calls.


class _Lacks(Exception):
    """In a scout: a call needs a result that is not there."""


class Outer:
    """One attempt of a task, from its first call that may be long."""

    def __init__(self, context: Context, attributes: Attributes, line: Line) -> None:
        self._context, self._attributes, self._line = context, attributes, line
        self._counts = Counter[bytes]()  # Of equal calls so far.
        self._failed: set[Entrance] = set()  # No more of their calls are offered.
        self._libraries: set[str] | None = None
        self._scout: Scout | None = None
        self._scouted: Entrance | None = None  # At whose call that began.
        self._unwritten: dict[int, Any] = {}  # In a scout: what pending calls write, by id.
        self._forked_at, self._untimed = 0.0, 0
        self.is_scout = False

    @property
    def has_offers(self) -> bool:
        return bool(self._line.offered)

    def call(self, entrance: Entrance, values: tuple[Any, ...], callers: list[FrameType]) -> bool:
        """Return whether the entrance has the result. If not, or with NotPlain, it runs inline."""
        if self.is_scout:
            return self._call_in_scout(entrance, values)
        self._require_plain(entrance, callers)
        packed, line = self._pack(entrance, values), self._line
        key = self._key_for(packed)
        is_long = entrance.seconds >= _WORTH_STORING_SECONDS and not entrance.may_use_files
        try:
            line.listen(0)
            if key not in line.offered and not (entrance in self._failed or entrance.brief_calls):
                if is_long:
                    line.offer(packed.offer(self._context.call.ticket, entrance.name, key))
                self._scout_after_miss(entrance)
            if key in line.offered and key not in line.answers and not self.is_scout:
                if is_long or key in line.started:
                    line.ask_for(key)
                else:
                    line.withdraw([key])
            while key in line.offered and key not in line.answers and not self.is_scout:
                line.listen(_LOOK_SECONDS)
                self._scout_if_unblocked(entrance)
            if self.is_scout:
                return self._give_in_scout(entrance, values, key)
        except BaseException:
            if self.is_scout:
                leave()
            raise
        answer = line.reach(key)
        return answer is not None and self._take(entrance, values, answer)

    def withdraw(self, entrance: Entrance) -> None:
        """Its calls have turned out to be brief, or unable to run apart."""
        if self._scouted is entrance:
            self._end_scout()
        offered = self._line.offered.copy().items()
        self._line.withdraw([key for key, name in offered if name == entrance.name])

    def close(self) -> None:
        self._end_scout()
        self._line.close()

    def _require_plain(self, entrance: Entrance, callers: list[FrameType]) -> None:
        _, kind, program, guest, capture, depth, is_bound = self._context
        if is_bound:
            raise NotPlain("Their caller starts from what other tasks have left in its process")
        if depth >= _MOST_DEPTH:
            raise NotPlain(f"They lie below {depth} other tasks")
        proofs.require_plain_task(program, kind)
        if self._libraries is None:
            self._libraries = proofs.libraries_of(program)
        proofs.require_plain_callers(callers, self._libraries, entrance.callee.is_stateless)
        proofs.require_same_process(program, guest, capture, self._attributes)

    def _pack(self, entrance: Entrance, values: tuple[Any, ...]) -> Packed:
        _, _, program, guest, _, depth, _ = self._context
        is_stateless, state = entrance.callee.is_stateless, guest.state or b""

        def refer(item: Any) -> None:
            if type(item) is Pending or id(item) in self._unwritten:
                raise _Lacks
            packing.require_plain(item, allows_libraries=is_stateless)

        state = b"" if state == program.state else state
        head = Head(
            entrance.key, packing.written_positions(entrance), is_stateless, depth + 1, state
        )
        misuses = len(errors.raised)
        try:
            return Packed(head, packing.group_of(values, program), refer)
        except (NotPlain, _Lacks):
            raise
        except Exception as error:
            raise NotPlain(f"An argument or a global cannot be sent: {error}") from None
        finally:
            del errors.raised[misuses:]

    def _key_for(self, packed: Packed) -> bytes:
        """Equal calls may give other results, so each has a key of its own."""
        self._counts[packed.digest] += 1
        return b"%x %d %s" % (
            self._context.call.fingerprint,
            self._counts[packed.digest],
            packed.digest.hex().encode(),
        )

    def _take(self, entrance: Entrance, values: tuple[Any, ...], answer: Answer) -> bool:
        if answer.fate is Fate.FAILED:  # Inline, it raises as it does line by line.
            self._failed.add(entrance)
        try:
            if answer.fate is Fate.ENDED and not entrance.is_proven:
                raise NotPlain(USES_FILES)
            if answer.fate is not Fate.DONE:
                return False
            printed, outcome = proofs.printed_by(answer.report), Outcome.load(answer.value)
            if outcome.advice:
                raise NotPlain(outcome.advice)
            positions = packing.written_positions(entrance)
            result = packing.take(outcome, values, positions, self._context.program)
        except NotPlain as reason:
            if not entrance.is_proven:
                entrance.advice = str(reason)
                self.withdraw(entrance)
            raise
        self._context.capture.repeat(printed)
        for key in outcome.variables:
            variables.note_read(key)
        with contextlib.suppress(OSError):
            os.write(2, answer.errors)
        entrance.is_proven, entrance.may_use_files = True, False
        entrance.seconds, entrance.brief_calls = outcome.seconds, 0
        entrance.result.append(result)
        return True

    def _scout_after_miss(self, entrance: Entrance) -> None:
        """In a chain of calls no scout finds anything, so they become rarer."""
        is_young = perf_counter() < self._forked_at + _YOUNG_SECONDS
        if self._scout and is_young and not (self._scout.has_ended or self._scout.offers):
            return  # It has yet to overtake the task.
        self._end_scout()
        entrance.skips += 1
        if entrance.skips > min(entrance.fruitless_scouts - 1, _MOST_SKIPS):
            self._fork(entrance)

    def _scout_if_unblocked(self, entrance: Entrance) -> None:
        """The last scout went past calls for lack of results, and more have come since."""
        scout = self._scout
        if not (scout and scout.has_ended and scout.has_passed_calls):
            return
        if (
            scout.answered < self._line.answered
            and perf_counter() > self._forked_at + _LOOK_SECONDS
        ):
            self._end_scout()
            self._fork(entrance)

    def _fork(self, entrance: Entrance) -> None:
        with contextlib.suppress(OSError):
            self._scout, self._scouted, entrance.skips = Scout(self._line), entrance, 0
            self.is_scout = self._scout.is_inside
        self._forked_at = perf_counter()

    def _end_scout(self) -> None:
        if (scout := self._scout) and (entrance := self._scouted):
            self._scout = self._scouted = None
            scout.close()
            entrance.fruitless_scouts = 0 if scout.offers else entrance.fruitless_scouts + 1

    def _call_in_scout(self, entrance: Entrance, values: tuple[Any, ...]) -> bool:
        assert self._scout
        key, lacks_results = b"", False
        if entrance.brief_calls and not any(type(each) is Pending for each in values):
            return False
        try:
            if not (entrance.advice or entrance.brief_calls or entrance in self._failed):
                key = self._key_for(packed := self._pack(entrance, values))
                is_fit = entrance.callee.is_stateless or not self._libraries
                is_timed = entrance.seconds or entrance is self._scouted
                self._untimed += not is_timed
                if (
                    is_fit
                    and key not in self._line.offered
                    and (is_timed or self._untimed <= _MOST_UNTIMED)
                ):
                    self._scout.offer(packed.offer(self._context.call.ticket, entrance.name, key))
        except _Lacks:
            lacks_results = True
        except NotPlain:
            pass
        except OSError:
            leave()
        self._scout.pass_call(lacks_results=lacks_results)
        return self._give_in_scout(entrance, values, key)

    def _give_in_scout(self, entrance: Entrance, values: tuple[Any, ...], key: bytes) -> bool:
        answer, positions = self._line.answers.get(key), packing.written_positions(entrance)
        if answer and answer.fate is Fate.DONE and not (done := Outcome.load(answer.value)).advice:
            entrance.result.append(packing.take(done, values, positions, self._context.program))
            return True
        written = [values[at] for at in positions if type(values[at]) is not Pending]
        with contextlib.suppress(Exception):
            self._unwritten.update({id(each): each for each in mutable_objects(written)})
        entrance.result.append(Pending())
        return True
