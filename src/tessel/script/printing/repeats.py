"""Hides a task's logged warning if line by line Python would remember having shown it."""

import sys
from collections.abc import Callable

from tessel.ambient import logged_warnings
from tessel.script.printing.output import Output


class Repeats:
    def __init__(self, output: Output, follow_calls: Callable[[], None]) -> None:
        """After `follow_calls`, each call is to be preceded by `before_call`."""
        self._output, self._follow_calls = output, follow_calls
        self._shown: set[object] = set()
        self._imported: set[str] = set()  # By tasks.
        self._muted: list[bool] = []  # Whether the output was, as each warning began.
        self._has_changed = False  # The filters, in the script and since its last call.
        logged_warnings.on_change = self._note_change
        output.notices |= {
            "showing": self._begin,
            "shown": self._end,
            "filters changed": self._forget,
        }

    def _note_change(self) -> None:
        self._has_changed = True
        self._follow_calls()

    def before_call(self) -> None:
        if self._has_changed:
            self._has_changed = False
            self._output.in_turn(self._shown.clear)

    def _forget(self, module: str) -> None:
        """Each worker imports a module for itself, and line by line only the first task would."""
        if not module or not (module in self._imported or module in sys.modules):
            self._shown.clear()
        self._imported.add(module)

    def _begin(self, *warning: object) -> None:
        self._muted.append(self._output.is_muted)
        if not self._output.is_muted:
            self._output.is_muted = warning in self._shown
            self._shown.add(warning)

    def _end(self) -> None:
        self._output.is_muted = self._muted.pop() if self._muted else False
