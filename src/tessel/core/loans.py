"""Scratch files that the script can name again only if their own tasks give it their paths.

The script learns that in program order, long after the file's last reader may have run. So it
*lends* its reference meanwhile, and the file can be freed, or never stored. A loan is taken up only
if the functions that use the file have been seen to keep their paths to themselves. If one does not
after all, its loans are returned, and a unit that has not stored such a file runs again.

A function that adds to a large sum is presumed to keep them. It may first run at a member's end, by
when thousands of members would have been told to store its input.
"""

from collections import defaultdict

from tessel.core.columns import gather
from tessel.core.graph import Graph
from tessel.core.tables import DONE
from tessel.protocol.work import REPLAY, Outcome


class Loans:
    def __init__(self, graph: Graph) -> None:
        self._graph = graph
        self._taken: set[int] = set()
        self._offered: set[int] = set()
        self._returned: set[int] = set()  # Units that were planned before may not store them.
        self._waiting: defaultdict[int, list[int]] = defaultdict(list)  # For a kind's first run.
        self._seen: set[int] = set()
        self._telling: set[int] = set()  # Kinds.

    def offer(self, versions: list[int]) -> None:
        graph, tasks = self._graph, self._graph.tasks
        self._offered.update(versions)
        for version in versions:
            if graph.skipped:  # So that units which outlived the last run are planned alike.
                skipped = [task for task in self._users(version) if self._was_silent(task)]
                self._see({tasks.kind[task] for task in skipped})
            self._consider(version)
        self._see({kind for kind, held in self._waiting.items() if self._sums(kind, held[0])})

    def settle(self, dropped: list[int]) -> list[int]:
        """Return those of the script's dropped versions whose references it still has."""
        if not (self._offered or self._taken or self._returned):
            return dropped
        owned = [version for version in dropped if version not in self._taken]
        for group in self._offered, self._taken, self._returned:
            group.difference_update(dropped)
        return owned

    def on_ran(self, tasks: list[int], outcome: Outcome) -> bool:
        """Call before the outputs are placed. Return whether a file is wanted that wasn't kept."""
        graph, kinds = self._graph, self._graph.tasks.kind
        is_short = False
        if outcome.placed:
            tellers = set(gather(graph.versions.producer, outcome.placed)).intersection(tasks)
            if new := {kinds[task] for task in tellers} - self._telling:
                self._telling |= new
                self._give_back(new)
            used = {v for task in tellers for v in (*graph.inputs(task), *graph.outputs(task))}
            doubted = (used & self._returned) - {entry[0] for entry in outcome.stored}
            self._returned -= used
            is_short = not all(gather(graph.versions.extent, list(doubted)))
        self._see(set(gather(kinds, tasks)))
        return is_short

    def _see(self, kinds: set[int]) -> None:
        new = kinds - self._seen
        self._seen |= new
        for kind in new:
            for version in filter(self._offered.__contains__, self._waiting.pop(kind, ())):
                self._consider(version)

    def _users(self, version: int) -> list[int]:
        return [self._graph.versions.producer[version], *self._graph.readers(version)]

    def _sums(self, kind: int, version: int) -> bool:
        """Whether this kind's use of a version makes a log for a large accumulator."""
        graph, kinds = self._graph, self._graph.tasks.kind
        made = (v for t in self._users(version) if kinds[t] == kind for v in graph.outputs(t))
        names = (graph.kinds[kinds[reader]].name for v in made for reader in graph.readers(v))
        return any(name.startswith(REPLAY) and name != REPLAY for name in names)

    def _was_silent(self, task: int) -> bool:
        """Whether an earlier run did the task, and it left no report, which might name a path."""
        tasks = self._graph.tasks
        is_skipped = tasks.record[task] > 0 and tasks.state[task] == DONE
        return is_skipped and not self._graph.versions.size[tasks.ticket[task]]

    def _consider(self, version: int) -> None:
        graph, tasks = self._graph, self._graph.tasks
        for task in self._users(version):
            kind = tasks.kind[task]
            if kind in self._telling or (tasks.record[task] and not self._was_silent(task)):
                return
            if kind not in self._seen:
                self._waiting[kind].append(version)
                return
        self._offered.remove(version)
        self._taken.add(version)
        graph.release([version])

    def _give_back(self, kinds: set[int]) -> None:
        graph = self._graph
        for version in list(self._taken):
            if not kinds.isdisjoint(gather(graph.tasks.kind, self._users(version))):
                self._taken.remove(version)
                self._returned.add(version)
                graph.versions.references[version] += 1
