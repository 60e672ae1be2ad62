"""Tasks, and the script, that fill one entry of a cache or a `cached_property`, each for itself.

Line by line only the first would run the function. So what the others print is hidden, and it is an
error if they find another result because a global or a file has changed since, or other numbers.
"""

import collections
import ctypes
from typing import Any

from tessel.script.ambient.nans import KeptNans
from tessel.script.printing.output import Output
from tessel.script.residue.objects import Named
from tessel.script.start import handlers
from tessel.values import caches, hooks, tally
from tessel.values import made as probes
from tessel.values.catalog import catalog
from tessel.values.errors import Unfit

# These take any error for a value that cannot be compared, and would so take a handler's too.
for _probe in probes.describe, probes.digest, probes.digest_of_numbers:
    handlers.step(_probe)

_libc = ctypes.PyDLL(None)
_C_STDOUT = ctypes.c_void_p.in_dll(_libc, "stdout")
_MOST_ENTRIES = 2**17  #: That are remembered for one cache and set of objects.
_Digest = int | None  #: None is unknown.
#: Digests of an entry and its source, and whether it can be made again, with where it first was.
_Owned = dict[tuple[_Digest, int, bool], int]


class _Made:
    """A cache's entries for one set of objects; see `values.tally`."""

    def __init__(self) -> None:
        self.entries: dict[int, tuple[_Digest, _Digest]] = {}  #: By key: its result and source.
        self.last_uses: dict[int, int] = {}  #: By key, in a cache that drops entries.
        self._sources: set[int] = set()  # Of all that tasks have made,
        self.unlisted: set[_Digest] = set()  #: and of those that `entries` lacks.

    def agrees_with(self, source: _Digest, entries: dict[int, _Digest]) -> bool:
        if self.unlisted - {source} or (tally.ANY in entries and self._sources - {source}):
            return False
        for key in entries.keys() & self.entries.keys():
            first, its_source = self.entries[key]
            if first is None or (new := entries[key]) is None:
                if source != its_source and None not in (source, its_source):
                    return False
            elif source != its_source or source is None:
                if (first - new) % tally.NUMBERS:
                    return False
            elif len({first // tally.NUMBERS, new // tally.NUMBERS} - {0}) > 1:
                return False
        return True

    def add(self, source: _Digest, entries: dict[int, _Digest], is_tasks: bool) -> None:
        """The script's entries travel with its calls, if they can be encoded."""
        if is_tasks and source is not None:
            self._sources.add(source)
        for key in [each for each in entries if each not in self.entries]:
            if key != tally.ANY and (len(self.entries) < _MOST_ENTRIES or source is None):
                self.entries[key] = entries[key], source
            elif is_tasks:
                self.unlisted.add(source)


class Fills:
    def __init__(self, output: Output, objects: Named) -> None:
        self._output, self._objects = output, objects
        self._clock = 0  # It counts fills.
        self._entries: dict[str, dict[str, int]] = collections.defaultdict(dict)  # By cache.
        self._made: dict[str, dict[str, _Made]] = collections.defaultdict(dict)  # And objects.
        self._repeated: list[bool] = []  # For each fill that has begun.
        output.notices |= {"filling": self._begin, "filled": self._end, "cleared": self._forget}
        output.notices |= {"recursing": self._before_recursion, "recursed": self._recurse}
        output.notices |= {"made": self._compare, "used": self._note_uses}
        #: By recursive cache, the first call that printed, and whether any had inner levels.
        self._printers: dict[str, tuple[int, bool]] = {}
        output.notices |= {"owning": lambda cache: None, "owned": self._compare_with_ancestors}
        #: By cache, a part of a `Line`, and key.
        self._owned: dict[str, dict[int, dict[int, _Owned]]] = collections.defaultdict(dict)
        hooks.tell = self._tell
        self._nans = KeptNans(output, self._may_have_evicted)
        output.notices["property's nan"] = lambda holder, owner, *rest: self._nans.note_property(
            holder, self._own(owner), *rest
        )

    def _may_have_evicted(self, cache: str) -> bool:
        function, made = catalog.objects.get(cache), [*self._made[cache].values()]
        if (limit := function and function.cache_parameters()["maxsize"]) is None:
            return False
        return bool(any(e.unlisted for e in made) or sum(len(e.entries) for e in made) > limit)

    def _tell(self, *event: Any) -> None:
        _libc.fflush(_C_STDOUT)
        if event[0] == "owned":  # By its turn, the object may have been written again.
            name, line = self._objects.name_of(event[2]), self._objects.line_of(event[2])
            place = self._objects.names_in(0).line_of(name)[0], line
            event = *event[:2], place, *event[3:]
        self._output.tell(*event)

    def _before_recursion(self, cache: str, is_tasks: bool) -> None:
        if not is_tasks:  # Afterwards, the script's text may have been shown.
            self._recurse(cache, is_deep=False, is_tasks=False)

    def _recurse(self, cache: str, is_deep: bool, is_tasks: bool) -> None:
        """A task has printed, or the script may have, and nothing says for which entries."""
        ticket = self._output.ticket if is_tasks else -1
        first, was_deep = self._printers.get(cache, (ticket, False))
        if is_tasks:
            self._printers[cache] = first, is_deep or was_deep
        if first != ticket and (is_deep or was_deep) and not self._output.is_muted:
            problem = (
                f"the cached function {_name_of(cache)} calls itself and prints, and may repeat"
                " what it printed in a task. Print outside it, or call it in the script first"
            )
            self._output.object_to(Unfit(problem), self._output.site)

    def _begin(self, cache: str, arguments: str) -> None:
        self._repeated.append(self._own(arguments) in self._entries[cache])
        self._output.is_muted = any(self._repeated)

    def _end(self, cache: str, arguments: str, is_made: bool) -> None:
        arguments = self._own(arguments)
        if self._repeated.pop() and not is_made and catalog.objects.get(cache):
            self._object(cache, "")  # Line by line it would not have run, and so not raised.
        self._output.is_muted = any(self._repeated)
        entries, function = self._entries[cache], catalog.objects.get(cache)
        if not is_made:
            return
        self._clock += 1
        entries.pop(arguments, None)
        entries[arguments] = self._clock
        limit = function and function.cache_parameters()["maxsize"]  # A property has no function.
        if limit is None:
            return
        made, key = self._place_of(cache, arguments)
        oldest = entries.pop(next(iter(entries))) if len(entries) > limit else 0
        is_followed = limit <= caches.SMALL or made.entries.get(key, (0, 0))[1] is None
        if is_followed and made.last_uses.get(key, oldest) < oldest:  # The cache had dropped it.
            made.entries.pop(key, None)
        self._note_uses(cache, [arguments])

    def _note_uses(self, cache: str, names: list[str]) -> None:
        for name in names:
            made, key = self._place_of(cache, self._own(name))
            if key in made.last_uses or len(made.last_uses) < _MOST_ENTRIES:
                made.last_uses[key] = self._clock

    def _place_of(self, cache: str, name: str) -> tuple[_Made, int]:
        return self._made[cache].setdefault(tally.objects_in(name), _Made()), tally.hash_of(name)

    def _compare(
        self, cache: str, objects: str, source: _Digest, entries: dict[int, _Digest], is_tasks: bool
    ) -> None:
        made = self._made[cache].setdefault(self._own(objects), _Made())
        if not made.agrees_with(source, entries):
            self._object(cache, ", or it is not repeatable")
        made.add(source, entries, is_tasks)
        self._nans.check(cache)
        if made.unlisted:
            tally.unlisted.add(cache)

    def _compare_with_ancestors(
        self, cache: str, where: Any, source: int, fills: list[tuple[int, _Digest, bool]]
    ) -> None:
        """Nothing says which of an earlier version's objects this is, so any will do."""
        is_tasks = type(where) is not tuple
        place, line = (
            self._objects.names_in(self._output.ticket).line_of(where) if is_tasks else where
        )
        tables = [self._owned[cache].setdefault(root, {}) for root in line or [place]]
        place += type(where) is int  # The readers of an output do not know its objects by that.
        for key, digest, is_repeatable in fills:
            agreements = [
                can_repeat and (its == digest if key == each else its_source == source)
                for table in tables
                for each in (table if key == tally.ANY else table.keys() & {key, tally.ANY})
                for (its, its_source, can_repeat), first in table[each].items()
                if first != place
            ]
            if agreements and not any(agreements):
                self._object(cache, ", or its entry cannot be made again for a written object")
            elif is_tasks and not (agreements and is_repeatable):
                tables[0].setdefault(key, {}).setdefault((digest, source, is_repeatable), place)

    def _object(self, cache: str, other_cause: str) -> None:
        name = _name_of(cache)
        problem = (
            f"an earlier task filled the cache of {name}, and an object, a global or a file that it"
            f" reads has changed since{other_cause}. Call {name}.cache_clear() after the change, or"
            " call it once in the script to keep the old result"
        )
        self._output.object_to(Unfit(problem), self._output.site)

    def _own(self, arguments: str) -> str:
        return self._objects.names_in(self._output.ticket).own(arguments)

    def _forget(self, cache: str, arguments: str = "") -> None:
        if not arguments:
            self._nans.doubt(cache)
        self._printers.pop(cache, None)
        self._made.pop(cache, None)
        self._owned.pop(cache, None)
        (self._entries[cache] if arguments else self._entries).pop(
            self._own(arguments) or cache, None
        )


def _name_of(cache: str) -> str:
    return getattr(catalog.objects.get(cache), "__name__", cache)
