"""Work that gives the script nothing new: trials, reruns of done calls, and scouts' wrong guesses.

It is counted only for people to read; see `master.observer`.
"""

from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from tessel.core.graph import Graph
from tessel.core.tables import DONE


class Reason(NamedTuple):
    culprit: int  #: The first task that was taken back with it.
    is_trial: bool  #: Whether that was only to see if it depends on what a model keeps.


class Waste:
    def __init__(self, graph: Graph) -> None:
        self._graph = graph
        self.trial_seconds: defaultdict[int, float] = defaultdict(float)  #: Core-seconds, by site.
        self.tried: dict[int, int] = {}  #: A task of each of those sites.
        self.repeated: dict[int, Reason] = {}  #: By task, until it is done again.
        #: The core-seconds of abandoned attempts, and one of their rows, both by site and kind.
        self.guess_seconds: defaultdict[tuple[int, int], float] = defaultdict(float)
        self.guessed: dict[tuple[int, int], int] = {}
        self.done_guess_seconds = 0.0  #: Of those that had ended, and so had counted as useful.
        #: By site, for calls inside tasks: the core-seconds of those that gave their results, and
        self.inner_seconds: defaultdict[int, float] = defaultdict(float)
        self.lent_seconds: defaultdict[int, float] = defaultdict(float)  #: of their tasks' waits.

    def on_trial(self, task: int, seconds: float) -> None:
        site, kind = self._graph.tasks.site[task], self._graph.tasks.kind[task]
        self.trial_seconds[site] += seconds * self._graph.kinds[kind].cores
        self.tried[site] = task

    def on_wrong_guess(self, row: int, seconds: float, *, has_ended: bool) -> None:
        site, kind = self._graph.tasks.site[row], self._graph.tasks.kind[row]
        seconds *= self._graph.kinds[kind].cores
        self.guess_seconds[site, kind] += seconds
        self.guessed[site, kind] = row
        self.done_guess_seconds += seconds * has_ended

    def on_take_back(self, tasks: list[int], *, is_trial: bool) -> None:
        state, reason = self._graph.tasks.state, Reason(tasks[0], is_trial)
        self.repeated.update((task, reason) for task in tasks if state[task] == DONE)

    def among(self, tasks: Iterable[int], seconds: Iterable[float]) -> dict[int, float]:
        """Return the seconds of those of a unit's tasks that had been done before."""
        timed = zip(tasks, seconds, strict=False) if self.repeated else ()
        return {task: each for task, each in timed if task in self.repeated}

    def on_done(self, tasks: Iterable[int]) -> None:
        for task in tasks if self.repeated else ():
            self.repeated.pop(task, None)
