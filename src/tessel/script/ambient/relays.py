"""Calls that go on from the script's state: a seeded generator, the environment, figure numbers.

Such a call is handed that state (`ambient.handed`), which is then in its fingerprint. It waits, and
the script takes on what it left. Which calls those are is told from the text. If a task's first
call turns out to leave nothing, its later ones are handed nothing, and do not wait.
"""

import collections
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from tessel.ambient import compiled, figures, generators, handed, patches, variables
from tessel.ambient.handed import FIGURES, STREAMS, VARIABLES
from tessel.script.ambient.figures import Figures
from tessel.script.ambient.foresight import Sight
from tessel.script.printing.output import Output
from tessel.script.sites import Site
from tessel.values import hooks
from tessel.values.errors import TaskMisuse

_PLOTTING = {"figure", "subplots", "gcf", "plot", "savefig"}
_OWN_GENERATOR = "each task a seed, and use numpy.random.default_rng(seed) in it"

Submit = Callable[[tuple[Any, ...], dict[str, Any]], tuple[int, Any, bool]]


@dataclass
class _History:
    """Of one task's calls that were handed something."""

    had_streams: bool = False
    has_drawn: bool = False
    exports: int = 0  #: How many have set a variable.
    is_settled: bool = False  #: Whether one has set none, before two had.


def may_export(sight: Sight) -> bool:
    """Say whether a task's compiled code may set an environment variable for others.

    A model that gives a result sets them for itself.
    """
    used = (each for each in compiled.loaded() if each.functions & sight.words)
    return bool(sight.exports) or (
        sight.gives_nothing and any(each.sets_variables for each in used)
    )


def may_draw(sight: Sight, generator: generators.GlobalGenerator) -> bool:
    """Say whether a task's text shows that it goes on with a stream that the script has seeded."""
    is_replaced = generator.name == "numpy.random" and generators.REPLACED in generators.seeded
    return generator.seeded and generator.name in sight.draws and not is_replaced


class Relays:
    def __init__(
        self, output: Output, open_figures: Figures, next_ticket: Callable[[], int]
    ) -> None:
        self._output, self._figures, self._next_ticket = output, open_figures, next_ticket
        self._histories: dict[object, _History] = collections.defaultdict(_History)
        self._left: list[tuple[dict[str, Any], bool]] | None = None  # While a call waits.
        self._counted: object = None  # What held when the figures were last counted.
        self._numbers: list[int] = []
        self._may_be_open = False  # Whether any task seems to leave figures.
        output.notices["handed back"] = self._hear

    def way(self, submit: Submit, site: Site, sight: Sight) -> Submit:
        """Return the function that submits a site's calls."""
        exports = may_export(sight)
        self._may_be_open |= bool(sight.words & _PLOTTING) and "close" not in sight.words
        if not (sight.draws or exports or sight.counts_figures):
            return submit
        history = self._histories[getattr(site.function, "__code__", site)]

        def relay(args: tuple[Any, ...], kwargs: dict[str, Any]) -> tuple[int, Any, bool]:
            streams = self._streams(sight) if history.has_drawn or not history.had_streams else {}
            is_looked_at = exports and (any(sight.exports) or not history.is_settled)
            if not (streams or is_looked_at or sight.counts_figures) or not hooks.is_latest_job():
                return submit(args, kwargs)
            given = {
                STREAMS: {name: handed.position(stream) for name, stream in streams.items()},
                VARIABLES: is_looked_at,
                FIGURES: sight.counts_figures and self._count_figures(site, sight),
            }
            is_awaited = bool(streams or is_looked_at)
            with self._output.lock:
                self._left = [] if is_awaited else None
            try:
                with handed.handing({key: value for key, value in given.items() if value}):
                    submitted = submit(args, kwargs)
                self._counted = site, self._next_ticket(), [*figures.managers]
                if is_awaited:
                    self._output.drain_past_failure()
            finally:
                with self._output.lock:
                    left, self._left = self._left, None
            if is_awaited:
                self._take_on(left or [], streams, site, history)
            return submitted

        return relay

    def _streams(self, sight: Sight) -> dict[str, Any]:
        if not sight.draws:
            return {}
        found = handed.streams(patches.assigned())
        names = {each.name for each in generators.GENERATORS if may_draw(sight, each)}
        return {name: each for name, each in found.items() if name in names or name.isdigit()}

    def _count_figures(self, site: Site, sight: Sight) -> list[int]:
        """Calls in a row, of a task that closes its figures, all find the same."""
        figures.watch()
        if not (figures.managers or self._may_be_open):
            return []
        is_same = self._counted == (site, self._next_ticket(), [*figures.managers])
        if not (is_same and "close" in sight.words):
            self._output.drain_past_failure()
            self._numbers = self._figures.numbers()
        return self._numbers

    def _take_on(
        self,
        told: list[tuple[dict[str, Any], bool]],
        streams: dict[str, Any],
        site: Site,
        history: _History,
    ) -> None:
        history.had_streams |= bool(streams)
        left, has_drawn = told[-1] if told else ({}, False)
        for name, position in left.get(STREAMS, {}).items():
            handed.move(streams[name], position)
        variables.take_on(left.get(VARIABLES, {}))
        history.has_drawn |= has_drawn
        history.exports += VARIABLES in left
        history.is_settled = VARIABLES not in left and history.exports < 2
        if has_drawn:
            site.advise_if_repeated(
                f"each call of {site.name} waits, since it draws from a generator that the script"
                f" has seeded. To run them in parallel, pass {_OWN_GENERATOR}."
            )
        elif VARIABLES in left:
            site.advise_if_repeated(
                f"each call of {site.name} waits, since its compiled code sets"
                f" ${min(left[VARIABLES])}. To run them in parallel, set that in the script."
            )

    def _hear(self, left: dict[str, Any], has_drawn: bool) -> None:
        if self._left is not None:
            self._left.append((left, has_drawn))
        elif has_drawn:  # Its turn came late, after a failure or an interrupt.
            problem = (
                "a task draws from a generator that the script has seeded, while an earlier task's"
                f" failure is not caught. Catch that at its call, or pass {_OWN_GENERATOR}"
            )
            self._output.object_to(TaskMisuse(problem), self._output.site)
