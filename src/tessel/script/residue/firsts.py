"""What the first fill of each `cached_property` made, which line by line is the only one."""

import threading
from collections import Counter, deque
from collections.abc import Callable

from tessel.values.residue import Made, Variable

_FIRST_SWEEP = 64


class Firsts:
    def __init__(self, living: Callable[[dict[Variable, Made]], dict[Variable, Made]]) -> None:
        self._living, self._sweep_at = living, _FIRST_SWEEP
        self.made: dict[Variable, Made] = {}
        self._ends: deque[tuple[int, Variable]] = deque()
        self._ending = Counter[Variable]()
        self._lock = threading.RLock()
        #: The ticket before which a library in the script has taken each to be empty.
        self.empty_before: dict[Variable, int] = {}
        self.noisy: set[str] = set()  #: Holders whose values differ between any two fills.
        self.given: set[Variable] = set()  #: Those that have become residue, since a fill differed.

    def stands(self, variable: Variable) -> bool:
        """Say whether the script's object has such a value by now, line by line."""
        return variable in self.made and not self.is_ending(variable)

    def is_ending(self, variable: Variable) -> bool:
        return variable in self._ending

    def other_than(self, variable: Variable, made: Made) -> Made | None:
        """Return the first, if it is not like this one."""
        first = self.made.get(variable, made)
        is_excused = variable.holder in self.noisy and first.piece is None
        return None if is_excused or first.is_like(made) else first

    def note(self, variable: Variable, made: Made) -> None:
        with self._lock:
            if self.made.setdefault(variable, made).is_like(made) and made.piece:
                self.made[variable] = made
            if len(self.made) > self._sweep_at:
                self.made = self._living(self.made)
                self._sweep_at = _FIRST_SWEEP + 2 * len(self.made)

    def empty(self, variable: Variable, made: Made | None) -> None:
        """A task has emptied a property, and may have filled it again."""
        with self._lock:
            self.made.pop(variable, None)
            self.given.discard(variable)
            if made:
                self.made[variable] = made

    def end(self, ticket: int, variable: Variable) -> None:
        """From this call on, the object itself says whether the property is filled."""
        with self._lock:
            self._ends.append((ticket, variable))
            self._ending[variable] += 1

    def catch_up(self, ticket: int) -> None:
        """All calls before this one have retired."""
        with self._lock:
            while self._ends and self._ends[0][0] <= ticket:
                _, variable = self._ends.popleft()
                self.made.pop(variable, None)
                self._ending[variable] -= 1
                if not self._ending[variable]:
                    del self._ending[variable]

    def take_ended(self) -> set[Variable]:
        """Return those that are residue no longer."""
        ended = {variable for variable in [*self.given] if variable not in self.made}
        self.given -= ended
        return ended
