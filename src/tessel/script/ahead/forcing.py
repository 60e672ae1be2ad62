"""For tests: scouts where no policy would send one, so that any script meets them.

`TESSEL_AHEAD_FORCED` chooses:

patient  at each call, a scout that runs the whole rest of the script, which waits for it to end
hasty    the same, but the scout is a spine
waits    a spine at each wait, which races the script
"""

import threading
from types import FrameType

from tessel.script.ahead.link import Wait
from tessel.script.ahead.owners import Script
from tessel.script.ahead.roles import Call, Role
from tessel.system.own_time import time

_SECONDS = 8.0  # That the script waits for scouts, in all. Their tasks may be waiting for it.
_EVERY_TIME = 32  # After so many calls or waits, scouts come at powers of two.
_TRIES = 200


class Forced(Script):
    is_following = True
    how = ""
    _count, _seconds_left = 0, _SECONDS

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
            self._known.most_scouts = _EVERY_TIME
            scout = self._forker.fork_spine(self._scope, is_forced=True)
            if isinstance(scout, Role):
                return scout
            if scout:
                self._spines[scout.number] = scout, self._scope.loop.habit
        return None

    def stop_following(self) -> None:
        pass

    def _is_due(self) -> bool:
        self._count += 1
        is_due = self._count <= _EVERY_TIME or self._count.bit_count() == 1
        is_main = threading.current_thread() is threading.main_thread()
        return is_due and is_main and self._seconds_left > 0 and self._forker.is_possible()

    def _send_first(self) -> Role | None:
        """Let a scout go first, and wait until it has ended."""
        self._link.ready()
        is_patient = self.how == "patient"
        tries = (
            self._forker.fork_at_call(self._scope, is_patient=is_patient) for _ in range(_TRIES)
        )
        if isinstance(scout := next(filter(None, tries), None), Role):
            return scout
        if scout:
            began = time.monotonic()
            scout.process.wait(self._seconds_left)
            self._seconds_left -= time.monotonic() - began
            scout.kill()
        self._link.news.clear()
        return None
