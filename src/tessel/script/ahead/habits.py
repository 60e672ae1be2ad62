"""What has been learned about the script's loops and lines. Each fork inherits it."""

import enum
import zlib
from collections import Counter
from collections.abc import Container
from dataclasses import dataclass

_MOST_SCORE, _STRIKE = 64, 2
_IDLE_TURNS = 4  # They earn a chain its first new try. Each further try takes four times as many.
_LEAST_PAUSE_SECONDS, _LONGEST_PAUSE_SECONDS = 0.05, 60.0
_MOST_EXCUSES, _EXCUSES_A_HIT = 2, 0.25
MOST_UNSAMPLED = 3  #: Waits, after which a loop that should be carried is left after all.
FEW_TURNS = 8  #: An inner loop that a test ends within so many is not worth a spine.
_LEAST_WASTE = 4  # Attempts from one line.
_MEMORY = 256  # Calls from one line, after which the older ones count half.


class Rung(enum.IntEnum):
    """How a spine gets from one turn of a loop to the next. A loop climbs if that is wrong."""

    LEAVE = 0  #: It skips the rest of the turn.
    CARRY = 1  #: It runs the rest on an earlier turn's values, so that counters and draws advance.
    CHAIN = 2  #: It does not: each turn needs the last one's results.


@dataclass(eq=False, slots=True)
class Habit:
    """Of one loop of the text, or of one place where a library loops."""

    number: int  #: The same in every process.
    may_end: bool  #: Any turn could be its last.
    is_hidden: bool  #: It is inside a library, and may not be a loop at all.
    rung: Rung = Rung.LEAVE
    score: int = 0
    has_turned: bool = False
    has_calls: bool = False  #: If not, it may only collect the results of earlier calls.
    goes_on: bool = False  #: Its turns make calls after a wait, so they need finishers.
    draws_late: bool = False  #: By its text, from a shared generator, after its first call.
    clears: Container[str] = ()  #: By its text: the files that each turn renames or removes.
    idle_turns: int = 0  #: In a row, as a chain, while most slots stood empty.
    retries: int = 0
    unsampled: int = 0  #: Waits that no spine could be carried through, for want of earlier values.
    wrong_finishers: int = 0
    excuses: float = _MOST_EXCUSES
    pause: float = 0.0  #: Seconds. It grows with each spine that has been of no use.
    paused_until: float = 0.0

    def note_later_call(self) -> None:
        """Finishers of turns that were left would all make the same draws.

        The script is still in its first turn, so a spine may lack values for the later waits. It
        leaves at those, and is forgiven once.
        """
        self.goes_on = True
        if self.draws_late and self.rung is Rung.LEAVE:
            self.rung, self.unsampled = Rung.CARRY, MOST_UNSAMPLED + 1
            self.score += _STRIKE

    def credit(self) -> None:
        self.score, self.pause = min(self.score + 1, _MOST_SCORE), self.pause / 2
        self.excuses = min(max(self.excuses, 0) + _EXCUSES_A_HIT, _MOST_EXCUSES)

    def excuse(self) -> bool:
        """Say whether a change to the process may be blamed for a wrong turn, and not the rung.

        Libraries fill their caches now and then, but some do so in every turn.
        """
        self.excuses -= 1
        return self.excuses >= 0

    def strike(self) -> bool:
        """Scouts have got one of its turns wrong. Return whether it climbs."""
        self.score -= _STRIKE
        if has_climbed := self.score < 0:
            self.rung, self.score = Rung(min(self.rung + 1, Rung.CHAIN)), 0
        return has_climbed

    def note_spine(self, *, has_found: bool, now: float) -> None:
        pause = min(max(2 * self.pause, _LEAST_PAUSE_SECONDS), _LONGEST_PAUSE_SECONDS)
        self.pause = 0.0 if has_found else pause
        self.paused_until = now + self.pause

    def note_chained_turn(self, *, is_idle: bool) -> None:
        self.idle_turns = (self.idle_turns + 1) * is_idle
        if self.idle_turns > _IDLE_TURNS ** (self.retries + 1):
            self.rung, self.score, self.idle_turns = Rung.CARRY, 0, 0
            self.retries += 1


class Record:
    """How often each line's attempts are wanted.

    A finisher has not seen the results of earlier turns. So after `if score > best`, say, it makes
    calls that the script will not.
    """

    def __init__(self) -> None:
        self._made, self._wasted, self._due = Counter[int](), Counter[int](), Counter[int]()

    def note_made(self, line: int) -> None:
        self._made[line] += 1
        if self._made[line] > _MEMORY:
            self._made[line] //= 2
            self._wasted[line] //= 2

    def note_wasted(self, line: int) -> bool:
        """Return whether to start scouts that know it. They also know more of the results."""
        self._wasted[line] += 1
        if is_due := self._wasted[line] >= self._due[line] and self.is_doubtful(line):
            self._due[line] = 4 * self._wasted[line]
        return is_due

    def is_doubtful(self, line: int) -> bool:
        return self._wasted[line] >= max(_LEAST_WASTE, self._made[line] // 2)

    def is_unlikely(self, line: int) -> bool:
        """Whether its attempts are so seldom wanted that nothing should be built on them."""
        return self._wasted[line] >= max(_LEAST_WASTE, 2 * self._made[line])


def number_of(text: str) -> int:
    return zlib.crc32(text.encode(errors="surrogatepass"))
