"""What the judge knows of one line of the script, and of one run of a call."""

from dataclasses import dataclass, field

from tessel.protocol.script import Report
from tessel.script.residue.habits import Habits, Meeting
from tessel.script.residue.objects import Names
from tessel.values import residue
from tessel.values.entries import Entry
from tessel.values.residue import FRESH, Left, Start, State, Value, Variable


@dataclass
class Line:
    note: str
    habits: Habits
    primer: Start = field(default_factory=Start)
    names: Names = field(default_factory=lambda: Names(0, {}))  #: Those of its latest call.
    is_primed: bool = False
    primings: int = 0
    since_priming: int = 0  #: Calls.
    #: The outputs and variables that have differed between two runs from one start.
    noise: set[str | Variable] = field(default_factory=set)
    calls: int = 0  #: That have retired.
    has_differed: bool = False  #: In a trial that started ahead of its turn.
    is_held: bool = False  #: Whether the master has been told to run it in order.
    is_taken_back: bool = False  #: Whether its trials no longer run aside.
    #: What its first call found in undeclared files. A new worker may look at those again.
    files: dict[int, int] = field(default_factory=dict)


class Run:
    """One attempt at a call."""

    def __init__(self, report: Report, left: Left, known: list[State]) -> None:
        """`known` may have the values that its ticket had no room for."""
        self.report, self.left = report, left
        self.start = {v: _filled(v, value, known) for v, value in left.start.state.items()}
        self.end = self.start | {v: _filled(v, value, known) for v, value in left.changes.items()}
        self.looked_up = {Variable(h, n) for h, each in left.lookups.items() for n in each.names}

    @property
    def is_whole(self) -> bool:
        """Whether all that it started from and left is known."""
        return all_known(self.start) and all_known(self.end)

    def meetings(self, truth: State) -> list[Meeting]:
        start, end, used = self.start, self.end, self.looked_up
        return [
            Meeting(v, truth.get(v, FRESH), start.get(v, FRESH), end.get(v, FRESH), v in used)
            for v in residue.differing(truth, self.start)
            if v in start or not (Entry.is_only_made(truth[v]) and self._did_without(v, truth[v]))
        ]

    def _did_without(self, entry: Variable, value: Value) -> bool:
        """Say whether it has made the same for itself, or had no use for it."""
        return self.end[entry] == value if entry in self.end else entry.holder in self.left.listed

    def unlike(self, other: "Run") -> set[str]:
        own, others = self.left.outputs or {}, other.left.outputs or {}
        return {name for name in own | others if own.get(name) != others.get(name)}

    def applied_to(self, state: State) -> State:
        """Return a state as it is if the call replaces what it changes, and leaves the rest."""
        return state | {variable: self.end.get(variable, FRESH) for variable in self.left.changes}


def all_known(state: State) -> bool:
    return all(value.pieces is not None for value in state.values())


def all_travel(state: State) -> bool:
    return all(value.can_travel for value in state.values())


def _filled(variable: Variable, value: Value, known: list[State]) -> Value:
    same = (each[variable] for each in known if each.get(variable, FRESH).digest == value.digest)
    return next(same, value) if value.pieces is None else value
