"""State that the script hands to single calls, which go on from it; see `script.ambient.relays`.

It is a dict with some of these keys.
"""

import contextlib
from collections.abc import Iterator
from typing import Any

from tessel.ambient import figures, variables
from tessel.values import hooks

VARIABLES = "variables"  #: Present if the task's compiled code may set environment variables.
FIGURES = "figures"  #: The numbers of the figures that would be open line by line.
#: In the script, what the call that is being made gets.
current: dict[str, Any] = {}


@contextlib.contextmanager
def handing(handed: dict[str, Any]) -> Iterator[None]:
    global current
    outer, current = current, handed
    hooks.state_changed()
    try:
        yield
    finally:
        current = outer
        hooks.state_changed()


class Taken:
    """What a worker holds for one task."""

    def __init__(self, handed: dict[str, Any]) -> None:
        self._variables = variables.behind() if VARIABLES in handed else None
        figures.elsewhere[:] = handed.get(FIGURES, ())

    def hand_back(self) -> None:
        if self._variables is not None and (changed := variables.set_since(self._variables)):
            variables.take_on(changed)  # So that the next state undoes it.
            hooks.tell("exported", changed)
        self.put_away()

    def put_away(self) -> None:
        """Leave nothing for a task that is not handed it."""
        figures.elsewhere.clear()
