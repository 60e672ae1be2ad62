"""Keeping a notebook's variables usable after a failure.

A call that needs a failed task's output never runs, so what it writes has no newest version. Line
by line the cell stops before that call, and the variable keeps what it had. So does a global to
which such a call's result is assigned.
"""

import dis
import functools
import itertools
from array import array
from bisect import bisect_left
from types import CodeType, FrameType
from typing import Any, NamedTuple

from tessel.client.future import make_future, pending_version, set_version
from tessel.client.link import Link, Value
from tessel.objects.containers import Search
from tessel.objects.renaming.objects import Objects
from tessel.protocol.script import Report
from tessel.script.start.hosted import ipython


class _Assignments(NamedTuple):
    """The results that a global has been given, one after the other."""

    names: dict[str, Any]
    before: tuple[object, ...]  #: What it held until then, if anything.
    tickets: "array[int]"
    replaced: "array[int]"  #: For each of those but the first, the version that it held.


@functools.lru_cache(maxsize=1024)
def _targets(code: CodeType, offset: int) -> list[str]:
    """Return the globals to which the call at this place is assigned."""
    stores = "STORE_GLOBAL", *["STORE_NAME"] * (code.co_name == "<module>")
    skipped = "CALL", "UNPACK_SEQUENCE", "EXTENDED_ARG"
    later = [each for each in dis.get_instructions(code) if each.offset > offset]
    later = later[later[0].opname == "CALL" :]
    is_look_up = later[0].opname == "BINARY_SUBSCR" or later[0].argrepr == "[]"
    if is_look_up and later[1].opname == "UNPACK_SEQUENCE":  # The gate's, of what is unpacked.
        del later[0]
    steps = (each for each in later if each.opname not in skipped)
    return [each.argval for each in itertools.takewhile(lambda e: e.opname in stores, steps)]


class Salvage:
    def __init__(self, link: Link, objects: Objects) -> None:
        self._link, self._objects = link, objects
        self.is_wanted = bool(ipython())
        self.earlier: dict[int, int] = {}  #: For the running cell: what each version went on from.
        self._raised_at = 0  # The next ticket. Later calls are made line by line too.
        self._assigned: dict[tuple[int, str], _Assignments] = {}

    def note_call(self, ticket: int, caller: FrameType) -> None:
        names = caller.f_globals
        for name in _targets(caller.f_code, caller.f_lasti):
            known, version = self._assigned.get((id(names), name)), pending_version(names.get(name))
            if not (known and version > known.tickets[0]):
                before = (names[name],) if name in names else ()
                known = _Assignments(names, before, array("q"), array("q"))
                self._assigned[id(names), name] = known
            known.tickets.append(ticket)
            known.replaced.append(version)

    def saw_raise(self) -> None:
        self._raised_at = self._raised_at or self._link.next_ticket

    def end_cell(self) -> None:
        if self._raised_at and self.earlier:
            for cell in self._objects.all_cells():
                if not (cell.covered or cell.logs) and (data := self._last_made(cell.version)):
                    self._objects.update([(cell, data)])
            search = Search(paths=False)
            search.add(list(ipython().user_ns.values()))
            for future in search.futures:
                if data := self._last_made(version := pending_version(future)):
                    set_version(future, self._link.put([data]))
                    self._link.drop(version)
        assigned, self._assigned = self._assigned, {}
        for (_, name), each in assigned.items() if self._raised_at else ():
            self._unassign(name, each)
        self._raised_at = 0
        self.earlier.clear()

    def _unassign(self, name: str, assigned: _Assignments) -> None:
        names, before, tickets, replaced = assigned
        if (version := pending_version(names.get(name))) < tickets[0]:
            return
        if version >= self._link.settled:  # An interrupt has left it running.
            return
        if not isinstance(failure := self._link.fetch([version], most=0)[0], Report):
            return
        if (first := bisect_left(tickets, failure.ticket)) == 0:
            del names[name]
            names.update(zip([name], before, strict=False))
        elif first < len(tickets):
            (data,) = self._link.fetch([replaced[first]], passing=True)
            if not isinstance(data, Report) and data:
                names[name] = make_future(self._link.put([bytes(data)]))
            else:  # IPython looks at a name's value even before a line that assigns to it.
                del names[name]

    def _last_made(self, newest: int) -> bytes | None:
        """Return None if the newest was made, or if none is at hand."""
        version = newest
        if version not in self.earlier or version >= self._raised_at:
            return None
        while isinstance(value := self._fetch(version), Report):
            if (version := self.earlier.get(version, 0)) == 0:
                return None
        return None if version == newest else bytes(value)

    def _fetch(self, version: int) -> Value:
        return self._link.fetch([version], partial=True)[0]
