"""Tasks, and the script, that fill one entry of a `functools.cache`, each in its own process.

Line by line only the first would run the function. So what the others print is hidden, and it is an
error if they find another result because a global or a file has changed since, or if they add
to a file again.
"""

import collections
from typing import Any

from tessel.script.printing.output import Output
from tessel.values import hooks
from tessel.values.cached_appends import Append
from tessel.values.catalog import catalog
from tessel.values.errors import TaskMisuse

_MAX_REMEMBERED = 4096


class Fills:
    def __init__(self, output: Output) -> None:
        self._output = output
        #: By cache and arguments: digests of the result, and of the globals behind it.
        self._entries: dict[str, dict[str, Any]] = collections.defaultdict(dict)
        #: By cache and arguments: the files that the first fill added to, if a task made it.
        self._appended: dict[str, dict[str, list[str] | None]] = collections.defaultdict(dict)
        self._repeated: list[bool] = []  # For each fill that has begun.
        output.notices |= {"filling": self._begin, "filled": self._end, "cleared": self._forget}
        hooks.tell = output.tell

    def _begin(self, cache: str, arguments: str) -> None:
        self._repeated.append(arguments in self._entries[cache])
        self._output.is_muted = any(self._repeated)

    def _end(
        self,
        cache: str,
        arguments: str,
        digests: tuple[Any, Any] | None,
        appends: list[Append] | None = None,
    ) -> None:
        self._repeated.pop()
        self._output.is_muted = any(self._repeated)
        entries, function = self._entries[cache], catalog.objects.get(cache)
        if digests is None or function is None:
            return
        # What a task does to an untracked file may happen more than once, in a cache or not.
        appended = None if appends is None else [path for path, is_tracked in appends if is_tracked]
        if appended and arguments in self._appended[cache]:
            self._refuse_rows(function.__name__, self._appended[cache][arguments], appended)
        elif arguments not in entries and appended != []:
            self._appended[cache][arguments] = appended
        first = entries[arguments] = entries.pop(arguments, digests)
        limit = function.cache_parameters()["maxsize"]
        if len(entries) > (_MAX_REMEMBERED if limit is None else limit):
            del entries[next(iter(entries))]
            self._appended[cache].clear()  # Line by line too, any entry may be made again.
        if None not in (*first, *digests) and first[0] != digests[0] and first[1] != digests[1]:
            self._output.object_to(
                TaskMisuse(
                    f"an earlier task filled the cache of {function.__name__}, and a global or"
                    f" a file that it reads has changed since. Call {function.__name__}"
                    ".cache_clear() after the change, or call it once in the script to keep the"
                    " old result"
                ),
                self._output.site,
            )

    def _refuse_rows(self, name: str, first: list[str] | None, again: list[str]) -> None:
        if path := next((path for path in again if first is None or path in first), None):
            self._output.object_to(
                TaskMisuse(
                    f"the cached function {name} adds to {path}, and has now done so in more than"
                    f" one process. Call {name} once in the script, before the tasks"
                ),
                self._output.site,
            )

    def _forget(self, cache: str) -> None:
        self._appended.pop(cache, None)
        self._entries.pop(cache, None)
