"""Calls that go on from the script's state: the environment, or the numbers of figures.

Such a call is handed that state (`ambient.handed`). If it may set a variable it waits, and the
script takes on what it left. A task's calls stop waiting once one has set nothing new. If a later
one does after all, any call that has missed that and starts a program is refused.
"""

import collections
import functools
import os
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from tessel.ambient import compiled, elf, figures, handed, variables
from tessel.ambient.handed import FIGURES, VARIABLES
from tessel.script.ambient.figures import Figures
from tessel.script.ambient.foresight import Sight
from tessel.script.files.undeclared import hints
from tessel.script.printing.output import Output
from tessel.script.sites import Site
from tessel.values.errors import TaskMisuse

_PLOTTING = {"figure", "subplots", "gcf", "plot", "savefig"}

Submit = Callable[[tuple[Any, ...], dict[str, Any]], tuple[int, Any, bool]]


@dataclass
class _History:
    """Of one task's calls that were handed something."""

    exports: int = 0  #: How many have set a variable.
    is_settled: bool = False  #: Whether one has set none, before two had.


def may_export(sight: Sight) -> bool:
    """Say whether a task's compiled code may set an environment variable."""
    used = (each for each in compiled.loaded() if each.functions & sight.words)
    return (
        bool(sight.exports)
        or any(each.sets_variables for each in used)
        or any(elf.read(file).imports & variables.SETTERS for file in library_files(sight))
    )


def library_files(sight: Sight) -> list[str]:
    """A task may load a library that the script has not."""
    return [word for word in sight.words if word.endswith(".so") and os.path.isfile(word)]


class Relays:
    def __init__(
        self, output: Output, open_figures: Figures, next_ticket: Callable[[], int]
    ) -> None:
        self._output, self._figures, self._next_ticket = output, open_figures, next_ticket
        self._histories: dict[object, _History] = collections.defaultdict(_History)
        self._left: dict[str, str | None] | None = None  # While a call waits.
        self._counted: object = None  # What held when the figures were last counted.
        self._numbers: list[int] = []
        self._may_be_open = False  # Whether any task seems to leave figures.
        self._starter: tuple[int, Site | None] = 0, None  # The last call that starts programs.
        output.notices["exported"] = self._hear

    def way(self, submit: Submit, site: Site, sight: Sight) -> Submit:
        """Return the function that submits a site's calls."""
        exports = may_export(sight)
        self._may_be_open |= bool(sight.words & _PLOTTING) and "close" not in sight.words
        if hints.starts_programs(site.function):
            submit = functools.partial(self._submit_starter, submit, site)
        if not (exports or sight.counts_figures):
            return submit
        history = self._histories[getattr(site.function, "__code__", site)]

        def relay(args: tuple[Any, ...], kwargs: dict[str, Any]) -> tuple[int, Any, bool]:
            is_awaited = exports and (any(sight.exports) or not history.is_settled)
            given = {
                VARIABLES: exports,
                FIGURES: sight.counts_figures and self._count_figures(site, sight),
            }
            with self._output.lock:
                self._left = {} if is_awaited else None
            try:
                with handed.handing({key: value for key, value in given.items() if value}):
                    submitted = submit(args, kwargs)
                self._counted = site, self._next_ticket(), [*figures.managers]
                if is_awaited:
                    self._output.drain_past_failure()
            finally:
                with self._output.lock:
                    left, self._left = self._left, None
            if left is not None:
                self._take_on(left, site, history)
            return submitted

        return relay

    def _submit_starter(
        self, submit: Submit, site: Site, args: tuple[Any, ...], kwargs: dict[str, Any]
    ) -> tuple[int, Any, bool]:
        self._starter = self._next_ticket(), site
        return submit(args, kwargs)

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

    def _take_on(self, left: dict[str, str | None], site: Site, history: _History) -> None:
        variables.take_on(left)
        history.exports += bool(left)
        history.is_settled = not left and history.exports < 2
        if left:
            site.advise_if_repeated(
                f"each call of {site.name} waits, since its compiled code sets ${min(left)}."
                " To run them in parallel, set that in the script."
            )

    def _hear(self, left: dict[str, str | None]) -> None:
        if self._left is not None:
            self._left |= left
            return
        variables.take_on(left)
        ticket, starter = self._starter
        if starter and ticket > self._output.ticket and starter.number != self._output.site:
            self._output.object_to(
                TaskMisuse(
                    f"the task's compiled code sets ${min(left)}, which the programs of a later"
                    f" call of {starter.name} have missed. Set it in the script, or sync the task"
                ),
                self._output.site,
            )
