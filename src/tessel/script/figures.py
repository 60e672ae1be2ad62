"""Refuses a use of pyplot's current figure that, line by line, would be another process's.

It keeps the figures that a sequential run would have open, from what `tessel.values.figures` tells.
A token names a figure, and is empty for none. A cleared figure is as good as a new one.
"""

from dataclasses import dataclass
from typing import Any

from tessel.script.printing.output import Output
from tessel.values.errors import TaskMisuse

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
    is_blank: bool = False


class Figures:
    def __init__(self, output: Output) -> None:
        self._output = output
        self._open: dict[str, _Figure] = {}  # By token, the current one last.
        self._named: dict[int | str, str] = {}
        self._next_name: int | str | None = None
        self._spared = ""  # Closed in its process, in place of another's.
        self._is_doubt = False  # Whether the objection falls if the figure is cleared at once.
        output.notices["figure"] = self._hear

    def _hear(self, event: str, token: str, *details: Any) -> None:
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
            case "left" if token in self._open:
                self._open[token].is_blank = details[0]
            case "closing" if current != token:
                self._spared = token
                self._close(current)
            case "closed" if token == self._spared:
                self._spared = ""
            case "closed":
                self._close(token)
            case "closed all":
                self._open, self._named = {}, {}

    def _raise(self, token: str, is_scripts: bool) -> None:
        if (figure := self._open.pop(token, None)) is None:
            name = self._next_name
            if name is None:
                name = 1 + next((n for n in reversed(self._named) if isinstance(n, int)), 0)
            figure, self._named[name] = _Figure(name, is_scripts, self._output.site), token
        self._open[token], self._next_name = figure, None

    def _take_over(self, expected: str, token: str, is_blank: bool) -> bool:
        """A process uses `token` in place of `expected`. Return whether that makes an objection."""
        figure, is_new = self._open.get(expected), self._output.objection is None
        is_wrong = expected != token and not (is_blank and (figure is None or figure.is_blank))
        if is_wrong:
            site = figure.site if figure and not figure.is_scripts else self._output.site
            self._output.object_to(TaskMisuse(_PROBLEM), site)
        if expected != token:
            self._close(expected)
            if token:
                self._raise(token, is_scripts=token in self._open and self._open[token].is_scripts)
        if token in self._open:
            self._open[token].is_blank = False
        return is_wrong and is_new

    def _close(self, token: str) -> None:
        if (figure := self._open.pop(token, None)) and self._named.get(figure.name) == token:
            del self._named[figure.name]
