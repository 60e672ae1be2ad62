"""An owner runs a turn line by line, on true values. It sends spines ahead, and learns from them.

The script owns everything. A finisher is a scout that owns one turn.
"""

import threading
from dataclasses import dataclass
from types import FrameType
from typing import TYPE_CHECKING

from tessel.protocol.ahead import Dismiss, Ended, Mark, Standing, Verdict
from tessel.script.ahead.ending import trace
from tessel.script.ahead.habits import Habit, Rung
from tessel.script.ahead.link import AheadLink, Wait
from tessel.script.ahead.roles import Call, Knowledge, Role, catcher_of
from tessel.script.ahead.stack import Loop, Turn, line_of
from tessel.system.own_time import time
from tessel.usercode.gating import turns

if TYPE_CHECKING:
    from tessel.script.ahead.forking import Forker, Scout

#: A shorter wait starts no first scout, and later does not even ask how the scouts have done.
_FIRST_SECONDS, _BRIEF_SECONDS = 0.02, 0.004
_LONGEST_POLL_SECONDS = 0.5
_START_SECONDS = 0.25  # A younger spine is not blamed for the calls that it has not made.
_LEAST_PAUSE_SECONDS, _LONGEST_PAUSE_SECONDS = 0.05, 60.0  # After a spine that has found nothing.
_MOST_QUIET = 2000  # Calls and turns with no wait, after which the script is left alone.
_FEW_TURNS = 8


@dataclass(slots=True)
class _Step:
    """The calls between two waits."""

    earlier: list[Turn]  #: The stack at the wait before.
    verdict: Verdict | None = None


class Owner(Role):
    def __init__(self, link: AheadLink, forker: "Forker", known: Knowledge, scope: Turn) -> None:
        super().__init__(link, forker, known, scope)
        self._spines: dict[int, tuple[Scout, Habit]] = {}  # By number, with the innermost loop.
        self._forked_at = 0.0
        self._previous = self._stack.turns[:]  # At the last wait that followed a call.
        self._step, self._calls = _Step(self._previous, Verdict.FORESEEN), link.submitted
        self._wanted: Turn | None = None  # The turn that needs a new spine.

    def _begin_wait(self, wait: Wait) -> None:
        self._follow(wait.frame)
        if self._link.submitted > self._calls:
            self._step, self._calls = _Step(self._previous), self._link.submitted
            self._previous = self._stack.turns[:]

    def _consider(self, wait: Wait) -> Standing:
        """Find out how the scouts have done, and so whether a spine is wanted."""
        standing, step = self._link.poll(wait, self._known.label), self._step
        self._known.most_scouts = standing.slots + max(2, standing.slots // 2)
        self._take_news()
        if self._known.record.note_wasted([*map(line_of, standing.wasted)]):
            self._restart("a line's attempts are wasted")
        if step.verdict is None:
            step.verdict = standing.verdict
            self._judge(step, standing)
        elif step.verdict is not Verdict.FORESEEN and not self._spines:
            self._wanted = self._scope
        return standing

    def _judge(self, step: _Step, standing: Standing) -> None:
        shared, turned = self._stack.compare(step.earlier)
        if step.verdict is Verdict.FORESEEN:
            if turned:
                turned.habit.credit()
            return
        trace("unforeseen:", standing.verdict.name, "turned" * bool(turned))
        if turned and turned.habit.rung is Rung.CHAIN:
            turned.habit.note_chained_turn(is_idle=standing.busy < standing.slots / 4)
        if turned and turned.habit.rung is not Rung.CHAIN:
            self._judge_turn(turned, standing.verdict)
        elif around := self._stack.free_turns(self._scope, shared):
            if around[-1].loop.habit.goes_on:
                self._wanted = self._wanted or around[-1]
            else:
                around[-1].loop.habit.goes_on = True
                self._restart("turns go on after a wait")
        else:
            self._restart("a new loop")

    def _judge_turn(self, loop: Loop, verdict: Verdict) -> None:
        """A loop has turned, and no scout has made its call."""
        is_young = bool(self._spines) and time.monotonic() < self._forked_at + _START_SECONDS
        if verdict is not Verdict.WRONG and is_young and loop.is_scouted:
            return
        if loop.is_scouted and verdict is not Verdict.EXPECTED:
            has_climbed = loop.habit.strike()
            self._restart(f"a turn is wrong: {loop.habit.rung.name}", are_wrong=has_climbed)
        else:  # One that is behind would meet the owner's files, and go astray.
            self._restart("no spine is ahead")

    def _take_news(self) -> None:
        while self._link.news:
            if isinstance(news := self._link.news.popleft(), Ended):
                self._after_spine(news)
            elif habit := self._stack.habits.get(int(news.data)):
                self._chain(habit)

    def _after_spine(self, ended: Ended) -> None:
        if spine := self._spines.pop(ended.number, None):
            scout, habit = spine
            scout.kill()
            pause = min(max(2 * habit.pause, _LEAST_PAUSE_SECONDS), _LONGEST_PAUSE_SECONDS)
            habit.pause = 0.0 if ended.attempts else pause
            habit.paused_until = time.monotonic() + habit.pause

    def _chain(self, habit: Habit) -> None:
        """Each turn of this loop needs the last, so the loop around it needs finishers."""
        if habit.rung is not Rung.CHAIN:
            habit.rung, turns = Rung.CHAIN, self._stack.turns
            at = next((at for at, turn in enumerate(turns) if turn.loop.habit is habit), None)
            for turn in self._stack.free_turns(self._scope, turns[:at])[-1:]:
                turn.loop.habit.goes_on = True
            self._restart("a chain", are_wrong=True)

    def _after_turns(self, left: list[Turn]) -> None:
        if self._wanted in left:
            self._wanted = None
        for loop in (turn.loop for turn in left):
            # Such as retries. A spine cannot tell where it ends, and goes on in vain.
            is_short = loop.habit.may_end and loop.count < _FEW_TURNS and not loop.habit.retries
            if is_short and loop.is_scouted and loop is not self._stack.turns[-1].loop:
                if self._scope in self._stack.turns and self._free_turns():
                    self._chain(loop.habit)

    def _restart(self, why: str, *, are_wrong: bool = False) -> None:
        trace("restarts:", why)
        self._dismiss(are_wrong=are_wrong)
        self._wanted = self._scope

    def _dismiss(self, *, are_wrong: bool) -> None:
        if self._spines or are_wrong:
            self._link.say(Dismiss(0, are_wrong))
        while self._spines:
            self._spines.popitem()[1][0].kill()
        for turn in self._stack.turns:
            turn.loop.is_scouted = False

    def _send_spine(self, wait: Wait, standing: Standing) -> Role | None:
        """Fork one if it is wanted and could get anywhere. Return its role in it."""
        if not (self._wanted and (free := self._stack.free_turns(self._wanted))):
            self._wanted = None
            return None
        habit = free[-1].loop.habit
        can_skip = catcher_of(free[-1], wait.frame) or self._known.sample_for(wait) is not None
        if not (can_skip and standing.is_welcome) or time.monotonic() < habit.paused_until:
            return None
        scope = self._wanted
        if isinstance(scout := self._forker.fork_spine(scope), Role):
            return scout
        if scout:
            self._spines[scout.number] = scout, habit
            self._wanted, self._forked_at = None, time.monotonic()
            for turn in free:
                turn.loop.is_scouted = True
        return None


class Script(Owner):
    """It costs a script nothing until that has waited inside a loop while slots stood empty."""

    is_following = False
    _quiet = 0

    def on_call(self, call: Call, frame: FrameType) -> int:
        if threading.current_thread() is threading.main_thread() and self._stays():
            super().on_call(call, frame)
            self._known.record.note_made(line_of(self._known.label))
        return call[0]

    def on_turn(self, loop: turns.Loop, frame: FrameType) -> None:
        if threading.current_thread() is threading.main_thread() and self._stays():
            super().on_turn(loop, frame)

    def on_wait(self, wait: Wait) -> Role | None:
        link, self._quiet = self._link, 0
        if self.is_following:
            self._begin_wait(wait)
        is_due = self.is_following and (self._wanted or link.news)
        seconds = 0.0 if is_due else _BRIEF_SECONDS if self.is_following else _FIRST_SECONDS
        link.pause(wait.is_over, seconds)
        while not wait.is_over() and (self.is_following or self._begin_following(wait)):
            if not self._fills_slots(standing := self._consider(wait)):
                if role := self._send_spine(wait, standing):
                    return role
            seconds = min(max(2 * seconds, _BRIEF_SECONDS), _LONGEST_POLL_SECONDS)
            link.pause(lambda: wait.is_over() or bool(link.news), seconds if self._wanted else None)
        return None

    def stop_following(self) -> None:
        if self.is_following:
            self._dismiss(are_wrong=True)
            self._link.preface(Mark())
            self._stack.clear()
            self.is_following, self._wanted = False, None

    def _begin_following(self, wait: Wait) -> bool:
        self._stack.follow(wait.frame, (self._link.last_ticket, 0))
        self.is_following = len(self._stack.turns) > 1 and self._forker.is_possible()
        if self.is_following:
            self._previous, self._calls = self._stack.turns[:], self._link.submitted
            self._step, self._wanted = _Step(self._previous, Verdict.NEW), self._scope
        else:
            self._stack.clear()
        return self.is_following

    def _stays(self) -> bool:
        self._quiet += 1
        if self._quiet > _MOST_QUIET + 4 * self._known.most_scouts:
            self.stop_following()
        return self.is_following

    def _fills_slots(self, standing: Standing) -> bool:
        """Whether the script's own calls do. Each of those has two versions or more."""
        own = (self._link.next_ticket - self._link.settled) / 2
        return min(own, standing.busy + standing.queued) >= 0.75 * standing.slots
