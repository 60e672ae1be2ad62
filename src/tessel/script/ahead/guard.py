"""The script's only way into the code that sends scouts. A fault there costs only the scouts.

That code never waits for a task itself, and no signal's handler runs inside it. So an exception
that comes out of it is its own, and not one that the script should see.
"""

import contextlib
import os
from collections.abc import Callable, Sized
from types import FrameType
from typing import TYPE_CHECKING, Any, NamedTuple

from tessel import undo
from tessel.paths.hooks import unwatched
from tessel.protocol import ahead
from tessel.script.ahead.ending import end_scout, trace
from tessel.script.ahead.link import AheadLink, ScoutLink, Wait
from tessel.script.ahead.software import Software
from tessel.script.start import handlers
from tessel.usercode import advice
from tessel.usercode.gating import turns

if TYPE_CHECKING:
    from tessel.script.ahead.forking import Forker
    from tessel.script.ahead.roles import Call, Role
    from tessel.script.session import Session

FIRST_SECONDS = 0.02  #: A shorter wait starts no first scout.


class Pause(NamedTuple):
    """The script's role wants the wait to go on until there is news, or for so long."""

    news: Sized
    seconds: float | None
    then: Callable[[], "Role | Pause | None"]


class Guard:
    """The link and the loops' hooks take it for the script's role. It loads that when needed."""

    def __init__(self, session: "Session", link: Any, locks: list[Any]) -> None:
        """Tessel's other threads end with a fork, and must hold none of the `locks` then."""
        self._session, self._locks = session, locks
        self._link: AheadLink = link
        self._forker: Forker | None = None
        self._is_on, self.is_following = True, False
        self._software = Software()
        link.role = turns.listener = self
        os.register_at_fork(after_in_child=self._stop_listening)  # A scout's fork skips this.
        try:
            with unwatched, undo.paused():
                trace.open()
        except OSError as error:
            link.on_notice(f"cannot write TESSEL_AHEAD_TRACE, {error.filename}: {error.strerror}")
        if os.environ.get("TESSEL_AHEAD_FORCED"):
            self._load()
            self.is_following = True

    def close(self) -> None:
        """The script has got to its end. Return once every scout has gone."""
        self._stop_listening()
        with contextlib.suppress(Exception):
            if self._forker:
                self._forker.close()

    def end_cell(self) -> None:
        """Scouts go no further than their notebook cell, and the next is another's business."""
        if self._is_in_scout():
            end_scout("its cell is over")
        if self.is_following:
            self._tell("stop_following")

    def on_call(self, call: "Call", frame: FrameType) -> int:
        if self._try(self._software.has_changed):
            self._link.say(ahead.Dismiss())
            self._link.drop_promises()
        kind: int = self._tell("on_call", call, frame)
        return kind if self._is_in_scout() else call[0]

    def on_wait(self, wait: Wait) -> "Role | None":
        """Return a role only in a new scout."""
        if not self.is_following:
            self._link.pause(wait.is_over, FIRST_SECONDS)
            if wait.is_over():
                return None
        step = self._tell("on_wait", wait)
        while type(step) is Pause:
            self._pause(wait, step)
            step = self._try(step.then)
        return step if self._is_in_scout() else None

    def on_values(self, wait: Wait) -> None:
        self._tell("on_values", wait)

    def on_turn(self, loop: turns.Loop, frame: FrameType) -> None:
        self._tell("on_turn", loop, frame)

    def on_end(self, loop: turns.Loop, frame: FrameType) -> None:
        self._tell("on_end", loop, frame)

    def catches(self, loop: turns.Loop | None, frame: FrameType) -> bool:
        return False

    def _pause(self, wait: Wait, pause: Pause) -> None:
        self._link.pause(lambda: wait.is_over() or bool(pause.news), pause.seconds)

    def _tell(self, event: str, *args: object) -> Any:
        return self._try(lambda: getattr((self._forker or self._load()).script, event)(*args))

    @handlers.atomic_step
    def _try(self, deed: Callable[[], Any]) -> Any:
        if not self._is_on:
            return None
        try:
            result = deed()
            self.is_following = bool(self._forker and self._forker.script.is_following)
            advice.has_scouts = self.is_following and bool(self._forker and self._forker.forks)
        except Exception as error:
            if self._forker and self._forker.is_in_scout:
                end_scout(error)
            self._give_up(error)
            return None
        return result

    def _load(self) -> "Forker":
        with unwatched, undo.paused():
            from tessel.script.ahead.forking import Forker
        self._software.has_changed()  # It begins to watch.
        self._forker = Forker(self._session, self._link, self._locks)
        return self._forker

    def _is_in_scout(self) -> bool:
        return isinstance(self._link, ScoutLink)

    def _give_up(self, error: Exception) -> None:
        link = self._link
        link.places, link.on_ahead = None, lambda news: None
        self.close()
        with contextlib.suppress(Exception):
            trace("gives up:", error)
            link.say(ahead.Dismiss())
            reason = f"Tessel has a bug: {error!r}"
            link.on_notice(f"loops that wait run one turn at a time, with no scout: {reason}")

    def _stop_listening(self) -> None:
        """The user's own fork must not speak on the script's line, whatever loops it goes on in."""
        self._is_on = self.is_following = advice.has_scouts = False
        self._link.role = turns.listener = None
