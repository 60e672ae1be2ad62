"""State that the script hands to single calls, which go on from it; see `script.ambient.figures`.

It is a dict with some of these keys.
"""

import contextlib
from collections.abc import Iterator
from typing import Any

from tessel.ambient import figures
from tessel.values import hooks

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
        figures.elsewhere[:] = handed.get(FIGURES, ())

    def put_away(self) -> None:
        """Leave nothing for a task that is not handed it."""
        figures.elsewhere.clear()
