"""Finishing many turns in a few processes, where memory cannot hold a finisher for each slot.

A *relay* is a spine that waits for the true values of each turn's first few waits, makes the calls
that follow, and skips at the next wait. It forks one relay that goes a wait further. So a member
of n waits needs n processes, however many members are under way. A busy relay splits, as a
spine does; see `lanes`.

Each relay repeats the calls before its own, which the master knows by their places. It also takes
the members in order, so a slow one holds up the next calls of later ones. Finishers do neither, and
so come first. See journal/relays.md.
"""

import contextlib
from typing import TYPE_CHECKING, NoReturn

from tessel.script.ahead.ending import limit_computing
from tessel.script.ahead.link import ScoutLink, Wait
from tessel.script.ahead.roles import Knowledge, Role
from tessel.script.ahead.scouts import Spine
from tessel.script.ahead.stack import Turn

if TYPE_CHECKING:
    from tessel.script.ahead.forking import Forker

_DEEPEST = 64  # The repeats grow with the square of this. The last relay forks finishers.


class Relay(Spine):
    def __init__(
        self, link: ScoutLink, forker: "Forker", known: Knowledge, member: Turn, depth: int
    ) -> None:
        """It begins in that turn, at the last of the `depth` waits that it sees through."""
        super().__init__(link, forker, known, known.stack.root)
        self._member, self._depth, self._waits = member, depth, depth
        self._is_own = True  # Whether that turn is in its lane.
        self._found, self._is_new = 1, False  # Only the spine speaks to the script.
        for turn in known.stack.turns[: known.stack.turns.index(member)]:
            turn.is_owned = turn.loop.has_gaps = True
        member.loop.has_gaps = True

    def on_wait(self, wait: Wait) -> Role | None:
        limit_computing()
        if not self._leaving:
            self._follow(wait.frame)
        members = [turn for turn in self._stack.turns if turn.loop.habit is self._member.loop.habit]
        if self._leaving or self._dry_turn() or not members:
            return super().on_wait(wait)
        if members[0] is not self._member:
            self._begin(members[0])
        awaits_own, self._awaits_own, self._unpaced = self._awaits_own, False, 0
        self._waits += awaits_own
        self._forker.runtime.files.pretend(False)
        if self._is_own and self._waits <= self._depth:
            with self._lane.idle() if awaits_own else contextlib.nullcontext():
                if self._link.obtain(wait, is_patient=True):
                    return None
        elif self._is_own and (child := self._hand_over()):
            return child
        self._skip(wait)
        return None

    def end(self, why: object) -> NoReturn:
        super(Spine, self).end(why)

    def _begin(self, member: Turn) -> None:
        lane = self._lane
        if lane.should_split() and (is_new := self._forker.fork_same()) is not None:
            lane.split(is_new=is_new)
        self._member, self._waits, self._is_own = member, 0, lane.has(member.place)

    def _hand_over(self) -> Role | None:
        forker, lane = self._forker, self._lane
        if self._member not in self._stack.turns:
            return None
        if self._depth < _DEEPEST:
            return forker.keep_relay(self._member, self._depth + 1) if lane.is_first else None
        has_room = forker.has_room(may_wait=True, spines=lane.count)
        finisher = forker.fork_finisher(self._member) if has_room else None
        return finisher if isinstance(finisher, Role) else None

    def _report_chain(self, earlier: list[Turn] | None) -> None:
        """Like a finisher, it only leaves out the calls that need an earlier turn's results."""

    def _after_turns(self, left: list[Turn]) -> None:
        if self._member in left and not any(turn.is_dry for turn in left):
            self._forget(self._member)  # It has run all of that turn.
        super()._after_turns(left)
