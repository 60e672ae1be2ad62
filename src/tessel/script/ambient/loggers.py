"""Refuses the use of a logger that, line by line, an earlier task would have left otherwise.

See `ambient.loggers` for what each process tells.
"""

from dataclasses import dataclass, field
from typing import Any

from tessel.ambient.loggers import ADDS, FILLS, REPLACES, View
from tessel.script.printing.output import Output
from tessel.values.errors import Unfit


@dataclass
class _Left:
    """What the script's own logger lacks."""

    site: int = 0
    options: dict[str, Any] = field(default_factory=dict)
    handlers: list[str] | None = None
    is_altered: bool = False  #: Whether its filters are, or a handler's own settings.

    def handlers_for(self, own: list[str], way: str, earlier: list[str]) -> list[str]:
        """Return those that a process has line by line, which here has its `own`."""
        if self.handlers is None or way == REPLACES or self.handlers == earlier != []:
            return own
        added = [each for each in own if each not in earlier]
        return self.handlers + added * (way == ADDS or (bool(way) and not self.handlers))


class Loggers:
    def __init__(self, output: Output) -> None:
        self._output = output
        self._left: dict[str, _Left] = {}  # By name.
        output.notices |= {"logger left": self._note, "logger used": self._check}
        output.notices["logger altered"] = self._note_altered

    def _note_altered(self, name: str) -> None:
        left = self._left.setdefault(name, _Left())
        left.site, left.is_altered = self._output.site, True
        self._output.watch_prints()

    def _note(self, view: View, chosen: Any, way: str, earlier: list[str], is_tasks: bool) -> None:
        name, options, handlers = view
        left = self._left.setdefault(name, _Left())
        true = left.handlers_for(handlers, way, earlier)
        if is_tasks:
            left.site = self._output.site
            left.options |= {option: options[option] for option in chosen}
            if way == REPLACES or (way and handlers != earlier):
                left.handlers = true
            self._output.watch_prints()
        else:
            left.options = {key: each for key, each in left.options.items() if key not in chosen}
            left.handlers = None if true == handlers else true

    def _check(self, chain: list[tuple[View, list[str], str, list[str]]], level: int = 50) -> None:
        """It goes from the logger that gets a record of this level up to the root."""
        own, true = [], []
        for (name, options, handlers), chosen, way, earlier in chain:
            left = self._left.get(name) or _Left()
            chosen = [] if way == FILLS and left.handlers else chosen  # That may have been skipped.
            kept = {key: each for key, each in left.options.items() if key not in chosen}
            own.append((options, handlers))
            true.append((options | kept, left.handlers_for(handlers, way, earlier)))
        altered = [name for (name, *_), *_ in chain if self._left.get(name, _Left()).is_altered]
        if altered and _writers(true, level):
            self._object(altered[0])
        elif _writers(own, level) != _writers(true, level):
            self._object(next(e[0][0] for e, a, b in zip(chain, own, true, strict=True) if a != b))

    def _object(self, name: str) -> None:
        problem = (
            f"a task leaves the logger {name!r} changed, and the script or a later task uses it."
            " Set it up in the script, or undo the change in the task"
        )
        self._output.object_once(Unfit(problem), self._left[name].site)


def _writers(chain: list[tuple[dict[str, Any], list[str]]], level: int) -> list[str]:
    """Return the handlers that get a record, but for those of standard error."""
    least = next((options["level"] for options, _ in chain if options["level"]), 0)
    found: list[str] = []
    for options, handlers in chain if level >= least and not chain[0][0]["disabled"] else ():
        found += filter(None, handlers)
        if not options["propagate"]:
            break
    return found
