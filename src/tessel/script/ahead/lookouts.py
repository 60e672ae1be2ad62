"""Finding out early that the rest of a turn changes the process.

The first `xarray.open_dataset` or `plt.figure` imports modules and fills caches. Later calls carry
that state, so they can adopt nothing that a spine has started before it. The script would find out
only once its own first member has ended. *Lookouts* finish some other members, and the first to end
finds out sooner. It then goes on as the spine, since it has the new state. Finishers of earlier
turns go on too, since only some turns may make the change. One of those may take over in its turn.

A member of many steps shows a change long before its end. Its lookout then forks an *heir*, which
skips to the next member, and takes over if that begins otherwise than the spine has had it.
"""

import sys
from types import FrameType
from typing import TYPE_CHECKING, NoReturn

from tessel.protocol.ahead import Dismiss
from tessel.script.ahead import words
from tessel.script.ahead.link import ScoutLink, Wait
from tessel.script.ahead.roles import Call, Knowledge, Role
from tessel.script.ahead.scouts import Finisher, Spine
from tessel.script.ahead.stack import Turn

if TYPE_CHECKING:
    from tessel.script.ahead.forking import Forker


class Lookout(Finisher):
    """A finisher that goes on to the next turn's first call."""

    _is_past = False  # Its turn.
    _has_new_kind = False
    _wants_heir = True

    def __init__(self, link: ScoutLink, forker: "Forker", known: Knowledge, scope: Turn) -> None:
        super().__init__(link, forker, known, scope)
        self._spines_kinds = link.kinds.copy()

    def on_call(self, call: Call, frame: FrameType) -> int:
        if not self._is_past:
            self._follow(frame)  # A library's loop turns unseen.
        if not self._is_past:
            self._has_new_kind |= _differs(call, self._spines_kinds)
            return super().on_call(call, frame)
        if not _differs(call, self._link.kinds):
            self.end("the process is as it was")
        _take_over(self._link, self._scope)
        return self._forker.become(_Successor).on_call(call, frame)

    def on_wait(self, wait: Wait) -> Role | None:
        if not self._is_past:
            self._follow(wait.frame)
        if self._is_past:
            self.end("the next turn begins with a wait")
        if self._has_new_kind and self._wants_heir and not self._free_turns():
            self._wants_heir = False
            if isinstance(heir := self._forker.fork_spine(self._stack.root, _Heir), _Heir):
                heir.inherit(self._scope, self._spines_kinds)
                return heir
        return super().on_wait(wait)

    def _after_turns(self, left: list[Turn]) -> None:
        if self._scope in left:
            self._is_past = True
        if self._is_past and self._stack.has_ended(self._scope.loop):
            self.end("its loop is over")


class CasualLookout(Lookout):
    """Any later finisher. Going on takes time, so it does only if its turn has made an import."""

    _wants_heir = False

    def __init__(self, link: ScoutLink, forker: "Forker", known: Knowledge, scope: Turn) -> None:
        super().__init__(link, forker, known, scope)
        self._modules = len(sys.modules)

    def _after_turns(self, left: list[Turn]) -> None:
        if self._scope in left and len(sys.modules) == self._modules:
            self.end("its turn is over")
        super()._after_turns(left)


class _Successor(Spine):
    _is_new = False  # It begins at a call, and not in its parent's wait.
    _lookouts = 0

    def end(self, why: object) -> NoReturn:
        super(Spine, self).end(why)  # It has passed turns over, so its count would mislead.


class _Heir(_Successor):
    _is_new = True
    _member: Turn | None = None  # Its parent's, until it has taken over.

    def inherit(self, member: Turn, spines_kinds: dict[int, int]) -> None:
        self._member, self._spines_kinds = member, spines_kinds

    def on_call(self, call: Call, frame: FrameType) -> int:
        if self._member:
            self._follow(frame)
        if self._member and self._member not in self._stack.turns:
            if not _differs(call, self._spines_kinds):
                self.end("each member begins as the first did")
            _take_over(self._link, self._member)
            self._member = None
        return super().on_call(call, frame)


def _differs(call: Call, kinds: dict[int, int]) -> bool:
    return kinds.get(call[1], call[0]) != call[0]


def _take_over(link: ScoutLink, member: Turn) -> None:
    """The master ends the spines and the later turns' scouts, so only one spine goes on."""
    link.say(Dismiss((*member.place, sys.maxsize)))
    link.say(words.write(words.Word.CHANGED, member.loop.habit.number))
