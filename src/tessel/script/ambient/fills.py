"""Tasks, and the script, that fill one entry of a cache or a `cached_property`, each for itself.

Line by line only the first would run the function. So what the others print is hidden, and it is an
error if they find another result because a global or a file has changed since.
"""

import collections
from typing import Any

from tessel.script.printing.output import Output
from tessel.script.residue.objects import Named
from tessel.values import hooks
from tessel.values.catalog import catalog
from tessel.values.errors import TaskMisuse


class Fills:
    def __init__(self, output: Output, objects: Named) -> None:
        self._output, self._objects = output, objects
        #: By cache and arguments: digests of the result, and of the globals behind it.
        self._entries: dict[str, dict[str, Any]] = collections.defaultdict(dict)
        self._repeated: list[bool] = []  # For each fill that has begun.
        output.notices |= {"filling": self._begin, "filled": self._end, "cleared": self._forget}
        output.notices |= {"recursing": lambda cache: None, "recursed": self._recurse}
        self._printers: dict[str, int] = {}  # By recursive cache, the first call that printed.
        hooks.tell = output.tell

    def _recurse(self, cache: str) -> None:
        """It has printed, and nothing says for which entries."""
        first = self._printers.setdefault(cache, self._output.ticket)
        if first != self._output.ticket and not self._output.is_muted:
            name = getattr(catalog.objects.get(cache), "__name__", cache)
            problem = (
                f"the cached function {name} calls itself and prints, and this task may repeat what"
                " it printed in another. Print outside it, or call it in the script first"
            )
            self._output.object_to(TaskMisuse(problem), self._output.site)

    def _begin(self, cache: str, arguments: str) -> None:
        self._repeated.append(self._own(arguments) in self._entries[cache])
        self._output.is_muted = any(self._repeated)

    def _end(self, cache: str, arguments: str, digests: tuple[Any, Any] | None) -> None:
        arguments = self._own(arguments)
        self._repeated.pop()
        self._output.is_muted = any(self._repeated)
        entries, function = self._entries[cache], catalog.objects.get(cache)
        if digests is None:
            return
        first = entries[arguments] = entries.pop(arguments, digests)
        limit = function and function.cache_parameters()["maxsize"]  # A property has no function.
        if limit is not None and len(entries) > limit:
            del entries[next(iter(entries))]
        if function is None:
            return
        if None not in (*first, *digests) and first[0] != digests[0] and first[1] != digests[1]:
            self._output.object_to(
                TaskMisuse(
                    f"an earlier task filled the cache of {function.__name__}, and an object,"
                    f" a global or a file that it reads has changed since. Call {function.__name__}"
                    ".cache_clear() after the change, or call it once in the script to keep the"
                    " old result"
                ),
                self._output.site,
            )

    def _own(self, arguments: str) -> str:
        return self._objects.names_in(self._output.ticket).own(arguments)

    def _forget(self, cache: str, arguments: str = "") -> None:
        self._printers.pop(cache, None)
        (self._entries[cache] if arguments else self._entries).pop(
            self._own(arguments) or cache, None
        )
