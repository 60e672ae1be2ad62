"""The two kinds of scout.

A *spine* makes each turn's calls up to its first wait, and then skips to the next turn. If the
loop's turns are known to make more calls after that, it first forks a *finisher*, which waits for
the true values and runs the rest of that one turn.
"""

import sys
from types import FrameType
from typing import TYPE_CHECKING, NoReturn

import xxhash

from tessel.protocol.ahead import DOUBTFUL, FIRST, NO_KIND, Give
from tessel.protocol.endings import without_times
from tessel.script.ahead import frames, words
from tessel.script.ahead.ending import end_scout, limit_computing, trace
from tessel.script.ahead.habits import Rung
from tessel.script.ahead.lanes import Lane
from tessel.script.ahead.link import ScoutLink, Wait
from tessel.script.ahead.roles import Call, Catcher, Knowledge, Role, catcher_of
from tessel.script.ahead.stack import Moment, Turn, line_of
from tessel.usercode.gating import turns

if TYPE_CHECKING:
    from tessel.script.ahead.forking import Forker

_MOST_BARREN = 64  # Turns in a row that a spine leaves with no call made.
_BARREN_FETCH = 1 / 32  # Of such a turn: a value that is ready, where a call may yet follow.
_MOST_DRY = 256  # Calls and waits in one turn, on values that are not the true ones.
_MOST_REMEMBERED = 1024  # Versions of skipped turns. Each finisher pays for what a spine gathers.
_PACE_CALLS = 64


class Skip(BaseException):
    """Takes a spine to the end of a turn."""


class _Scout(Role):
    _link: ScoutLink

    def on_call(self, call: Call, frame: FrameType) -> int:
        limit_computing()
        if not (place := self._place(call, frame)) or not self._is_startable(call):
            self._link.place_next(())
            return NO_KIND
        if (blobs := self._forker.gifts()) is not None:
            self._link.say(Give(blobs))
        flags = DOUBTFUL * self._known.record.is_doubtful(line_of(place))
        self._link.place_next(place, flags | FIRST * self._is_first(), frames.numbers_of(frame))
        return call[0]

    def _is_first(self) -> bool:
        """Whether its next call begins a member."""
        return False

    def _is_startable(self, call: Call) -> bool:
        return self._known.lacking.isdisjoint(call[3])

    def _now(self) -> Moment:
        return self._link.next_ticket, self._forker.mark_files()

    def _after_turns(self, left: list[Turn]) -> None:
        if self._scope in left:
            self.end("its turn is over")
        super()._after_turns(left)

    def _is_scopes(self, loop: turns.Loop | None, frame: FrameType) -> bool:
        return (loop, frame.f_trace) in (self._scope.loop.run, *self._scope.loop.consumers)

    def end(self, why: object) -> NoReturn:
        try:
            self._link.flush()
        finally:
            end_scout(why)


class Finisher(_Scout):
    _is_unlikely = False  # Whether it has made a call that the script will hardly make.
    sends_spines = True

    def on_call(self, call: Call, frame: FrameType) -> int:
        if (kind := super().on_call(call, frame)) != NO_KIND:
            self._is_unlikely |= self._known.record.is_unlikely(line_of(self._stack.place))
        return kind

    def on_wait(self, wait: Wait) -> Role | None:
        """Send a spine through any inner loop that has had none."""
        limit_computing()
        if self._is_unlikely:  # It would keep a finisher of a later turn from being forked.
            self.end("its last call is unlikely")
        self._follow(wait.frame)
        free = self._skippable(self._scope, wait) if self.sends_spines else []
        if free and not free[-1].loop.is_scouted and free[-1].place:
            if isinstance(spine := self._forker.fork_spine(self._scope), Role):
                return spine
            for turn in free:
                turn.loop.is_scouted = True
        return None

    def catches(self, loop: turns.Loop | None, frame: FrameType) -> bool:
        if self._is_scopes(loop, frame) and not isinstance(sys.exception(), GeneratorExit):
            self.end(sys.exception())
        return False


class Spine(_Scout):
    _is_new = True  # Its first wait is its parent's.
    _word = words.Word.LEFT
    _lookouts = 8  # That it has yet to fork, if the script is in its first turn.
    _is_steady = True  # Whether its own turns leave the process as it was.

    def __init__(self, link: ScoutLink, forker: "Forker", known: Knowledge, scope: Turn) -> None:
        super().__init__(link, forker, known, scope)
        self._leaving: tuple[Turn, Catcher] | None = None
        self._barren: float = 0
        self._dry = self._unpaced = self._found = 0
        self._lane = Lane(known.slots)
        self._has_turned = {number for number, it in known.stack.habits.items() if it.has_turned}
        self._habit = (self._free_turns() or [scope])[-1].loop.habit
        self._inherited = known.stack.turns[:]
        self._skipped: list[Turn] = []  # The stack at the last skip.
        self._calls: list[Call] = []  # Since then,
        self._calls_before: list[Call] = []  # and before.
        self._awaits_own = False  # Whether one of those is of the user's tasks.
        #: For what skipped turns make, and all that is made from that: the stack at the skip.
        self._tainted: dict[int | str, list[Turn]] = {}
        self._taint: list[Turn] | None = None  # That of all calls since the last skip, if any.

    def on_call(self, call: Call, frame: FrameType) -> int:
        self._unpaced += 1
        if self._unpaced > _PACE_CALLS:
            self._unpaced = 0
            self._link.hold_back()
        if (kind := super().on_call(call, frame)) != NO_KIND:
            self._note_call(call)
        return kind

    def on_wait(self, wait: Wait) -> Role | None:
        limit_computing()
        link, is_new, self._is_new = self._link, self._is_new, False
        if is_new:
            self._forker.runtime.leave_needless_wait()
        if self._leaving:  # A clean-up waits, or a bare `except` has caught it.
            self._leave(*self._leaving)
        self._follow(wait.frame)
        if dry := self._dry_turn():
            self._pass(dry, wait)
            return None
        self._forker.runtime.files.pretend(False)
        if not is_new:
            self._look_for_chain()
            if self._awaits_own:  # Even if it has ended, a finisher does the rest sooner.
                with self._lane.idle():
                    link.hold_back()
            elif link.obtain(wait, is_patient=False):
                # Or it would fetch all of a long list of results, one by one, beside the script.
                self._count_barren(1 if self._stack.only_collects() else _BARREN_FETCH)
                return None
            if finisher := self._hand_over():
                return finisher
        elif wait.fetch and (finisher := self._hand_over_first_turn()):
            return finisher
        self._skip(wait)
        return None

    def on_values(self, wait: Wait) -> None:
        """It gets few that are true."""

    def on_turn(self, loop: turns.Loop, frame: FrameType) -> None:
        super().on_turn(loop, frame)
        if self._leaving:
            self._leave(*self._leaving)

    def on_end(self, loop: turns.Loop, frame: FrameType) -> None:
        super().on_end(loop, frame)
        dry = self._dry_turn()
        if dry and dry.loop.habit.rung is Rung.LEAVE and (catcher := catcher_of(dry, frame)):
            self._leave(dry, catcher)

    def catches(self, loop: turns.Loop | None, frame: FrameType) -> bool:
        if isinstance(error := sys.exception(), GeneratorExit):
            return False
        if self._leaving:
            if is_there := self._leaving[1] == (frame, loop):
                self._leaving = None
            return is_there
        # Skipped turns may have left anything undone, so an error says little of later turns.
        for turn in self._free_turns():
            if turn.loop.has_gaps and catcher_of(turn, frame) == (frame, loop):
                trace("drops a turn for", error)
                if isinstance(error, OSError) and not self._dry_turn():
                    self._check_file(error.filename)
                turn.is_dry = turn.is_owned = True
                self._count_barren()
                return True
        if self._is_scopes(loop, frame):
            self.end(error)
        return False

    def _is_first(self) -> bool:
        return not self._calls and self._scope is self._stack.root

    def _is_startable(self, call: Call) -> bool:
        if self._leaving or self._dry_turn():
            self._dry += 1
            if self._dry > 4 * _MOST_DRY:
                self.end("it cannot get out of a turn")
            return False
        for version in self._known.lacking.intersection(call[3]):
            self._report_chain(self._tainted.get(version))
        return super()._is_startable(call)

    def _note_call(self, call: Call) -> None:
        tainted, first = self._tainted, self._link.next_ticket
        sources = [*call[3], *self._forker.runtime.files.updated_paths()]
        taint = next((tainted[each] for each in sources if each in tainted), None)
        self._taint = taint if self._taint or not self._calls else None
        if taint:
            tainted |= dict.fromkeys(range(first, first + 1 + call[4]), taint)
        if not (self._found or self._calls) and self._scope is self._stack.root:
            self._tell_of_first(call)
        if self._link.kinds.get(call[1], call[0]) != call[0]:
            self._lookouts = 0  # The process changes without them, so they would learn nothing.
            self._is_steady = not self._found  # A lookout that has taken over begins with a change.
        self._calls.append(call)
        del self._calls[_PACE_CALLS:]
        self._awaits_own |= not self._known.is_helper(call[1])

    def _tell_of_first(self, call: Call) -> None:
        if turned := self._stack.compare(self._skipped)[1]:
            digest = xxhash.xxh3_64_intdigest(without_times(call[2]))
            self._link.say(words.write(self._word, turned.habit.number, digest))

    def _look_for_chain(self) -> None:
        """Calls that read what skipped ones make, or that repeat them, show a chain at no cost."""
        self._report_chain(self._taint)
        turned = self._stack.compare(self._skipped)[1]
        is_repeat = self._calls == self._calls_before != [] and not self._forker.has_new_gifts
        # A `while` loop may only count after its wait. Alone, it is worth carrying through first.
        if turned and turned.habit.may_end and is_repeat:
            if len(self._free_turns()) > 1:
                self._report_chain(self._skipped)
            self.end("its turns repeat")

    def _check_file(self, name: object) -> None:
        if isinstance(name, str):
            self._report_chain(self._tainted.get(f"missing {self._forker.runtime.real(name)}"))

    def _report_chain(self, earlier: list[Turn] | None) -> None:
        turned = self._stack.compare(earlier)[1] if earlier else None
        if turned and not turned.habit.retries:
            self._link.say(words.write(words.Word.CHAIN, turned.habit.number, self._found))
            self.end("its turns are a chain")

    def _hand_over(self) -> Role | None:
        """Fork a finisher if the turn needs one. Return its role in it."""
        free, self._unpaced = self._free_turns(), 0
        scope = next((t for t in free if t.loop.habit.goes_on and not t.is_owned), None)
        if member := self._to_look_out_from(scope, free):
            self._lookouts -= 1
            lookout = self._forker.fork_finisher(member, looks_out=True)
            return lookout if isinstance(lookout, Role) else None
        if not scope:
            return None
        lane, is_scripts = self._lane, self._scope is self._stack.root
        if is_scripts and lane.is_first and scope is free[-1] and self._forker.needs_relays:
            return self._forker.keep_relay(scope, 1)
        if is_scripts and lane.should_split() and (is_new := self._forker.fork_same()) is not None:
            lane.split(is_new=is_new)
        if not lane.has(scope.place):
            return None
        with lane.idle():
            has_room = self._forker.has_room(may_wait=is_scripts, spines=lane.count)
        if has_room:
            for turn in free:
                turn.loop.is_scouted = True
            may_look_out = is_scripts and self._is_steady
            finisher = self._forker.fork_finisher(scope, may_look_out=may_look_out)
            return finisher if isinstance(finisher, Role) else None
        return None

    def _hand_over_first_turn(self) -> Role | None:
        """The script's first calls wait for their trials, and its first member need not."""
        is_first = self._scope is self._stack.root and self._stack.first_member()
        return self._hand_over() if is_first and not self._forker.needs_relays else None

    def _to_look_out_from(self, scope: Turn | None, free: list[Turn]) -> Turn | None:
        """Return the turn that a lookout is to finish, unless the script has finished one such."""
        if not (self._lookouts and self._scope is self._stack.root and self._calls):
            return None
        members = (turn for turn in reversed(free) if turn.loop.habit.has_calls)
        turn = scope or next(members, None)
        is_new = turn and not turn.is_owned and turn.loop.habit.number not in self._has_turned
        return turn if is_new and self._forker.has_room(may_wait=False, spines=1) else None

    def _skip(self, wait: Wait) -> None:
        """Somebody else has the rest of this turn, or it makes no more calls."""
        turns, known = self._stack.turns, self._known
        self._count_barren()
        self._found += bool(self._calls)
        for turn in turns:
            turn.is_owned = turn.loop.has_gaps = True
        self._skipped, self._calls_before, self._calls = turns[:], self._calls, []
        self._awaits_own, self._taint, self._forker.has_new_gifts = False, None, False
        dry = self._give_up()
        if len(self._tainted) > _MOST_REMEMBERED:
            self._tainted.clear()
            known.lacking.clear()
        awaited = wait.fetch.versions if wait.fetch else []
        made = range(dry.began[0], self._link.next_ticket)[-_MOST_REMEMBERED:]
        self._tainted |= dict.fromkeys([*made, *awaited], self._skipped)
        if not self._forker.runtime.files.are_paths(awaited):
            known.lacking.update(awaited)
        self._pass(dry, wait)

    def _give_up(self) -> Turn:
        """Return the innermost turn that the next one can do without, and stop trusting it."""
        if not (owned := [turn for turn in self._free_turns() if turn.is_owned]):
            self.end("no loop is left")
        owned[-1].is_dry, self._dry = True, 0
        return owned[-1]

    def _pass(self, dry: Turn, wait: Wait) -> None:
        """Get past a wait with no true values, by an earlier turn's or by leaving this one."""
        link, habit, catcher = self._link, dry.loop.habit, catcher_of(dry, wait.frame)
        link.leave_calls()
        self._dry += 1
        self._forker.runtime.files.pretend(True)
        # A library gets a function's result, and may not know what to do with a made-up one.
        carries = habit.rung is Rung.CARRY or habit.is_hidden or (not catcher and habit.has_calls)
        sample = self._known.sample_for(wait) if carries and self._dry < _MOST_DRY else None
        if sample is not None:
            if wait.fetch:
                link.answer(wait.fetch, sample)
            if wait.is_over():
                return
        if not catcher:
            dry.is_dry = dry.is_owned = False
            self._pass(self._give_up(), wait)
            return
        self._leave(dry, catcher)

    def _leave(self, turn: Turn, catcher: Catcher) -> NoReturn:
        self._leaving = turn, catcher
        raise Skip

    def _dry_turn(self) -> Turn | None:
        return next((turn for turn in self._stack.turns if turn.is_dry), None)

    def end(self, why: object) -> NoReturn:
        if self._scope is self._stack.root and self._lane.is_first:
            self._link.say(words.write(words.Word.DONE, self._habit.number, self._found))
        super().end(why)

    def _count_barren(self, share: float = 1) -> None:
        self._barren = 0 if self._calls else self._barren + share
        if self._barren > _MOST_BARREN:
            self.end("its turns make no calls")

    def _after_turns(self, left: list[Turn]) -> None:
        super()._after_turns(left)
        if self._leaving and self._leaving[0] in left:
            self._leaving = None
        if dry := next((turn for turn in left if turn.is_dry), None):
            self._forget(dry)
        if left[0].loop.has_gaps and self._stack.has_ended(left[0].loop) and not self._dry_turn():
            self._give_up()  # What follows a loop needs all of its turns.

    def _forget(self, turn: Turn) -> None:
        """The script will have dealt with that turn's files, and no finisher should copy them."""
        self._link.leave_calls()
        runtime = self._forker.runtime
        paths = runtime.files.forget_paths(turn.began[0])
        # The disk has the start of the turn that it was forked in, which the rest may clear up.
        if turn not in self._inherited:
            self._forker.roll_back_files(turn.began[1])
        for path in paths:
            if path.rpartition("/")[2] in turn.loop.habit.clears:
                runtime.files.clear_away(path)
            self._tainted[path if runtime.exists(path) else f"missing {path}"] = self._skipped
        for each in self._stack.turns:
            each.began = each.began if each.is_owned else self._now()


class Vanguard(Spine):
    """It forks nothing, and so keeps the slots full whenever the spine is slow to."""

    def _hand_over(self) -> None:
        pass

    def end(self, why: object) -> NoReturn:
        _Scout.end(self, why)


class Probe(Spine):
    """It carries one turn through. If its next call is not the spine's, leaving will not do."""

    _word = words.Word.CARRIED

    def __init__(self, link: ScoutLink, forker: "Forker", known: Knowledge, scope: Turn) -> None:
        super().__init__(link, forker, known, scope)
        self._habit.rung = Rung.CARRY

    def _hand_over(self) -> None:
        pass

    def _note_call(self, call: Call) -> None:
        self._tell_of_first(call)
        self.end("it has got to the next turn")

    def end(self, why: object) -> NoReturn:
        end_scout(why)
