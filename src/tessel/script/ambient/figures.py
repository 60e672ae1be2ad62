"""Refuses a use of pyplot's current figure that, line by line, would be another process's.

It keeps the figures that a sequential run would have open, from what `ambient.figures` tells.
A token names a figure, and is empty for none. A cleared figure is as good as a new one, unless the
new one is saved with another *form*, such as its size.
"""

import ast
import itertools
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from tessel.ambient import figures, handed
from tessel.script.ambient import display
from tessel.script.ambient.names import Text
from tessel.script.printing.output import Output
from tessel.usercode.sites import Site
from tessel.values.errors import Unfit

Submit = Callable[[tuple[Any, ...], dict[str, Any]], tuple[int, Any, bool]]
_NEWEST = 256
_PLOTTING = {"figure", "subplots", "gcf", "plot", "savefig"}
_MAKES_FIGURE = {f"matplotlib.pyplot.{name}" for name in ("figure", "gcf", "subplots")}
_PROBLEM = (
    "pyplot's current figure passes between a task and the script or another task, and each has its"
    " own. Make, save and close a figure in one place, with plt.subplots() and plt.close(), or"
    " return the data and draw it in the script"
)


@dataclass
class _Figure:
    name: int | str
    is_scripts: bool
    site: int
    number: int
    is_blank: bool = False
    form: tuple[str, ...] = ()
    #: If it stands in for a cleared one: that figure, and its own form as it was made.
    stands_for: "tuple[_Figure, tuple[str, ...]] | None" = None

    def true_form(self) -> tuple[str, ...]:
        """Return its form line by line: the cleared one's, but for what was set since."""
        if not self.stands_for or not self.stands_for[0].form:
            return self.form
        parts = zip(self.stands_for[0].form, self.stands_for[1], self.form, strict=False)
        return tuple(old if now == made else now for old, made, now in parts)


class Figures:
    def __init__(self, output: Output) -> None:
        self._output = output
        self._open: dict[str, _Figure] = {}  # By token, the current one last.
        self._named: dict[int | str, str] = {}
        self._next_name: int | str | None = None
        self._spared = ""  # Closed in its process, in place of another's.
        self._cleared: _Figure | None = None  # The next new figure stands in for it.
        self._is_doubt = False  # Whether the objection falls if the figure is cleared at once.
        #: By token, what a notebook is yet to show of the figures that tasks have left open.
        self._pictures: dict[str, list[bytes]] = {}
        output.notices["figure"] = self._hear
        display.follow(output)
        figures.count, figures.show_left = self._count, self._show_left

    def numbers(self) -> list[int]:
        return sorted(figure.number for figure in self._open.values())

    def _count(self) -> dict[str, int]:
        self._output.drain_past_failure()
        return {token: figure.number for token, figure in self._open.items()}

    def _show_left(self) -> None:
        with self._output.lock:
            pictures, self._pictures = self._pictures, {}
            for token in pictures:
                self._close(token)
        for request in itertools.chain(*pictures.values()):
            display.publish(request)

    def _hear(self, event: str, token: str, *details: Any) -> None:
        if event == "form":
            return self._note_form(token, *details)
        is_doubt, self._is_doubt = self._is_doubt, self._is_doubt and event == "raised"
        current = next(reversed(self._open), "")
        match event:
            case "raised":
                self._raise(token, *details)
            case "using":
                self._take_over(current, token, *details)
            case "naming":
                is_blank, self._next_name = details
                other = self._named.get(self._next_name, "")
                is_tasks = other in self._open and not self._open[other].is_scripts
                self._is_doubt = self._take_over(other, token, is_blank) and is_tasks
            case "wiping":
                self._output.objection = None if is_doubt else self._output.objection
                if current in self._open and not self._open[current].is_scripts:
                    self._open[current].is_blank = True
                self._take_over(current, token, True)
            case "saving" if token in self._open:
                self._check_form(self._open[token])
            case "left" if token in self._open:
                self._open[token].is_blank = details[0]
            case "closing" if current != token:
                self._spared = token
                self._close(current)
            case "closed" if token == self._spared:
                self._spared = ""
            case "closed":
                self._close(token)
            case "closed elsewhere":
                found = (t for t, each in self._open.items() if not each.is_scripts)
                self._close(next((t for t in found if self._open[t].number == details[0]), ""))
            case "pictured" if token in self._open:
                self._pictures[token] = details[0]
            case "closed all":
                for each in [*self._open]:
                    self._close(each)
            case "shown all":
                self._open, self._named = {}, {}

    def _note_form(self, token: str, form: tuple[str, ...]) -> None:
        if figure := self._open.get(token):
            figure.form = form
            if figure.stands_for and not figure.stands_for[1]:
                figure.stands_for = figure.stands_for[0], form

    def _check_form(self, figure: _Figure) -> None:
        if figure.stands_for and figure.form != figure.true_form():
            site = (
                self._output.site if figure.stands_for[0].is_scripts else figure.stands_for[0].site
            )
            self._output.object_once(Unfit(_PROBLEM), site)

    def _raise(self, token: str, is_scripts: bool, own: int = 0) -> None:
        """`own` is the figure's number in its process."""
        if (figure := self._open.pop(token, None)) is None:
            name = self._next_name
            if name is None:
                name = 1 + next((n for n in reversed(self._named) if isinstance(n, int)), 0)
            number = self._new_number(own)
            figure = _Figure(name, is_scripts, self._output.site, number)
            self._named[name] = token
            figure.stands_for, self._cleared = (self._cleared, ()) if self._cleared else None, None
        self._open[token], self._next_name = figure, None

    def _new_number(self, own: int) -> int:
        """Only the newest figures count, since a script may leave thousands open."""
        if isinstance(self._next_name, int):
            return self._next_name
        if self._cleared and self._next_name is None:
            return self._cleared.number
        newest = itertools.islice(reversed(self._open.values()), _NEWEST)
        return max(own, 1 + max((each.number for each in newest), default=0))

    def _take_over(self, expected: str, token: str, is_blank: bool) -> bool:
        """A process uses `token` in place of `expected`. Return whether that makes an objection."""
        figure, is_new = self._open.get(expected), self._output.objection is None
        is_wrong = expected != token and not (is_blank and (figure is None or figure.is_blank))
        if is_wrong:
            site = figure.site if figure and not figure.is_scripts else self._output.site
            self._output.object_once(Unfit(_PROBLEM), site)
        if expected != token:
            self._close(expected)
            if figure:
                figure.form, figure.stands_for = figure.true_form(), None
            self._cleared = None if token else figure
            if token:
                self._raise(token, is_scripts=token in self._open and self._open[token].is_scripts)
                self._open[token].stands_for = (figure, self._open[token].form) if figure else None
        if token in self._open:
            self._open[token].is_blank = False
        return is_wrong and is_new

    def _close(self, token: str) -> None:
        self._pictures.pop(token, None)
        if (figure := self._open.pop(token, None)) and self._named.get(figure.name) == token:
            del self._named[figure.name]


class Numbering:
    """Hands calls that look at the numbers of figures those that would be open line by line."""

    def __init__(
        self, output: Output, open_figures: Figures, next_ticket: Callable[[], int]
    ) -> None:
        self._output, self._figures, self._next_ticket = output, open_figures, next_ticket
        self._counted: object = None  # What held when the figures were last counted.
        self._numbers: list[int] = []
        self._may_be_open = False  # Whether any task seems to leave figures.

    def way(self, submit: Submit, site: Site, words: set[str], counts: bool) -> Submit:
        """Return the function that submits a site's calls."""
        self._may_be_open |= bool(words & _PLOTTING) and "close" not in words
        if not counts:
            return submit

        def relay(args: tuple[Any, ...], kwargs: dict[str, Any]) -> tuple[int, Any, bool]:
            numbers = self._count_figures(site, words)
            with handed.handing({handed.FIGURES: numbers} if numbers else {}):
                submitted = submit(args, kwargs)
            self._counted = site, self._next_ticket(), [*figures.managers]
            return submitted

        return relay

    def _count_figures(self, site: Site, words: set[str]) -> list[int]:
        """Calls in a row, of a task that closes its figures, all find the same."""
        figures.watch()
        if not (figures.managers or self._may_be_open):
            return []
        is_same = self._counted == (site, self._next_ticket(), [*figures.managers])
        if not (is_same and "close" in words):
            self._output.drain_past_failure()
            self._numbers = self._figures.numbers()
        return self._numbers


def reads_figure_numbers(text: Text, nodes: list[ast.AST]) -> bool:
    """A number that only serves to name its figure again can be any."""
    calls = {node: text.called(node) for node in nodes if isinstance(node, ast.Call)}
    made = {call for call, name in calls.items() if name in _MAKES_FIGURE}
    if not made:
        return False
    assignments = (node for node in nodes if isinstance(node, ast.Assign) and node.value in made)
    targets = (getattr(each, "elts", [each])[0] for node in assignments for each in node.targets)
    own = {ast.unparse(each) for each in (*targets, *made)}
    naming = {f"matplotlib.pyplot.{name}" for name in ("close", "figure", "fignum_exists")}
    names = {each for call, name in calls.items() if name in naming for each in call.args}
    return any(
        isinstance(node, ast.Attribute)
        and node.attr == "number"
        and node not in names
        and ast.unparse(node.value) in own
        for node in nodes
    )
