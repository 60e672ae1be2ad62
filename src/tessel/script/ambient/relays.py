"""Calls that go on from the numbers of the script's figures, which they are handed."""

from collections.abc import Callable
from typing import Any

from tessel.ambient import figures, handed
from tessel.ambient.handed import FIGURES
from tessel.script.ambient.figures import Figures
from tessel.script.ambient.foresight import Sight
from tessel.script.printing.output import Output
from tessel.script.sites import Site

_PLOTTING = {"figure", "subplots", "gcf", "plot", "savefig"}

Submit = Callable[[tuple[Any, ...], dict[str, Any]], tuple[int, Any, bool]]


class Relays:
    def __init__(
        self, output: Output, open_figures: Figures, next_ticket: Callable[[], int]
    ) -> None:
        self._output, self._figures, self._next_ticket = output, open_figures, next_ticket
        self._counted: object = None  # What held when the figures were last counted.
        self._numbers: list[int] = []
        self._may_be_open = False  # Whether any task seems to leave figures.

    def way(self, submit: Submit, site: Site, sight: Sight) -> Submit:
        """Return the function that submits a site's calls."""
        self._may_be_open |= bool(sight.words & _PLOTTING) and "close" not in sight.words
        if not sight.counts_figures:
            return submit

        def relay(args: tuple[Any, ...], kwargs: dict[str, Any]) -> tuple[int, Any, bool]:
            numbers = self._count_figures(site, sight)
            with handed.handing({FIGURES: numbers} if numbers else {}):
                submitted = submit(args, kwargs)
            self._counted = site, self._next_ticket(), [*figures.managers]
            return submitted

        return relay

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
