"""For tests: scouts where no policy would send one, so that any script meets them.

`TESSEL_AHEAD_FORCED` chooses:

patient  at each call, a scout that runs the whole rest of the script, which waits for it to end
hasty    the same, but the scout is a spine
waits    a spine at each wait, which races the script
"""

import threading
from functools import partial
from types import FrameType
from typing import TYPE_CHECKING

from tessel.script.ahead.link import AheadLink, Wait
from tessel.script.ahead.roles import Call, Knowledge, Role
from tessel.script.ahead.scouts import Finisher, Spine
from tessel.script.ahead.script import Script
from tessel.system.own_time import time

if TYPE_CHECKING:
    from tessel.script.ahead.forking import Forker

_SECONDS = 8.0  # That the script waits for scouts, in all. Their tasks may be waiting for it.
_EVERY_TIME = 32  # After so many calls or waits, scouts come at powers of two.
_TRIES = 200


class _Hasty(Spine):
    _is_new = False  # It begins at a call, and not in its parent's wait.


class Forced(Script):
    how = ""
    _count, _seconds_left = 0, _SECONDS

    def __init__(self, link: AheadLink, forker: "Forker", known: Knowledge) -> None:
        super().__init__(link, forker, known)
        link.places, link.on_ahead = [], lambda news: None
        self.is_following, known.slots = True, _EVERY_TIME // 4
        Finisher.sends_spines = self.how != "patient"

    def on_call(self, call: Call, frame: FrameType) -> int:
        if self.how != "waits" and self._is_due():
            self._follow(frame)
            if role := self._send_first():
                return role.on_call(call, frame)
        return super().on_call(call, frame)

    def on_wait(self, wait: Wait) -> Role | None:
        if self.how == "waits" and self._is_due():
            self._follow(wait.frame)
            for turn in self._stack.turns:
                turn.loop.habit.goes_on = True
            self._dismiss(are_wrong=False)
            if isinstance(spine := self._forker.fork_spine(self._scope), Role):
                return spine
            self._spines += [spine] if spine else []
        return None

    def _stays(self) -> bool:
        return True

    def _is_due(self) -> bool:
        self._count += 1
        is_due = self._count <= _EVERY_TIME or self._count.bit_count() == 1
        is_main = threading.current_thread() is threading.main_thread()
        return is_due and is_main and self._seconds_left > 0 and self._forker.is_possible()

    def _send_first(self) -> Role | None:
        """Let a scout go first, and wait until it has ended."""
        self._link.ready()
        fork = partial(self._forker.fork_spine, role=_Hasty)
        tries = map(
            self._forker.fork_finisher if self.how == "patient" else fork, [self._scope] * _TRIES
        )
        if isinstance(scout := next(filter(None, tries), None), Role):
            return scout
        if scout:
            began = time.monotonic()
            scout.wait(self._seconds_left)
            self._seconds_left -= time.monotonic() - began
            scout.kill_family()
        return None
