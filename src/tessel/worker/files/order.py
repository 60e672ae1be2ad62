"""When each of a call's outputs was written. A `tree.Stamp` holds no reading of a clock."""

import os
from functools import cached_property
from typing import NamedTuple

from tessel.protocol.work import Call, WrittenTimes
from tessel.system import clocks
from tessel.system.holes import Holes, holes_of
from tessel.values.times import squeeze, unsqueeze
from tessel.worker.files.dating import STEP_NS, Dating
from tessel.worker.files.stamps import NOW, Stamper, When
from tessel.worker.files.view import View
from tessel.worker.storage import Inputs

#: How far before the call some of its inputs were made, by position; each output's times; and its
#: holes, which depend on the node's disk.
_Note = tuple[dict[int, int], list[list[When]], list[dict[str, Holes]]]
_GAP_NS = 32 * STEP_NS  # Before a call's outputs, for its undeclared files.
_EARLY_NS = 10**6  # So that the next call need not wait for the files' clock to pass a time.


class Output(NamedTuple):
    path: str
    version: int
    source: int  #: The version that it comes from, or 0.
    stamper: Stamper
    #: The modification and change times of the files that the call has written,
    files: dict[str, tuple[int, int]]
    folders: dict[str, tuple[int, int]]  #: and of the folders that it has dated.


class Order:
    """One call's."""

    def __init__(self, call: Call, inputs: Inputs, view: View, dating: Dating) -> None:
        self._call, self._inputs, self._view, self._dating = call, inputs, view, dating
        self._backs: dict[int, int] = {}

    def place(self, version: int) -> int:
        """What the script supplies counts as made at the call."""
        return version if version > 0 else self._call.ticket

    def distance(self, source: int, other: int) -> int:
        """Return by how many versions one input comes before another."""
        return 0 if source == other else self._back(source) - self._back(other)

    def stamp(self, outputs: list[Output]) -> bytes:
        """Return a note for the ledger, if another attempt could come to other stamps."""
        times = self._times(outputs)
        if self._follows_note(times):
            times = [dict.fromkeys(own, NOW) for own in times]
            for own, earlier in zip(times, self._earlier[1], strict=False):
                own.update(zip(sorted(own), earlier, strict=False))
            holes = self._earlier[2]
        else:
            holes = list(map(self._holes, outputs))
        for output, its in zip(outputs, holes, strict=False):
            output.stamper.set_holes(its)
        for (_, version, source, stamper, files, _), own in zip(outputs, times, strict=True):
            has_older = source and len(stamper.by_name) > len(files)
            stamper.date(version - self._call.ticket + self._back(source) if has_older else 0, own)
        rows = [[own[name] for name in sorted(own)] for own in times]
        is_plain = not self._backs and [when for row in rows for when in row] in ([], [NOW])
        return b"" if is_plain and not any(holes) else squeeze((self._backs, rows, holes))

    def date(self, outputs: list[Output]) -> WrittenTimes:
        """Return the times that later calls and the script are to see, if the order allows."""
        if not outputs:
            return {}
        inputs, ticket = self._inputs, self._call.ticket
        counts = [max(1, len(output.files)) for output in outputs]
        counts[0] = sum(counts)  # All may count as written with the first.
        lead = (outputs[0].version - ticket - 1) * STEP_NS
        start = clocks.local().now_ns - _EARLY_NS - sum(counts) * STEP_NS - lead
        when = max(start, inputs.written_until + _GAP_NS)
        times, when = {ticket: (when, 0)}, when + lead
        for output, count in zip(outputs, counts, strict=True):
            inputs.written_until = when = when + count * STEP_NS
            times[output.version] = when, count
            if ticket not in inputs.orders:  # One that is made again keeps its time.
                inputs.written[output.version] = when
        return times

    def _follows_note(self, times: list[dict[str, When]]) -> bool:
        """Two writes share a tick of the clock by chance, which a trial must not take for state.

        But the times that the call has set on purpose are among what a trial compares.
        """
        if self._call.ticket not in self._inputs.orders:
            return False
        if not self._inputs.is_trial:
            return True
        own = [[each[name][0] for name in sorted(each)] for each in times]
        return own == [[when[0] for when in row] for row in self._earlier[1]]

    def _holes(self, output: Output) -> dict[str, Holes]:
        paths = ((name, self._view.root + output.path + name) for name in output.files)
        return {name: holes for name, path in paths if (holes := holes_of(path, os.lstat(path)))}

    def _times(self, outputs: list[Output]) -> list[dict[str, When]]:
        times, new = [dict[str, When]() for _ in outputs], []
        for at, output in enumerate(outputs):
            for name, (when, changed_ns) in (output.files | output.folders).items():
                origin = self._dating.origin_of(when, changed_ns)
                if isinstance(origin, int):
                    times[at][name] = origin, 0, 0
                    self._view.statuses.kept.add(origin)
                elif name in output.folders:
                    times[at][name] = NOW
                elif origin:
                    times[at][name] = None, output.version - origin[0], -origin[1]
                if name in output.files:
                    new.append((changed_ns if name in times[at] else when, at, name))
        if len(new) > 1:  # Those of one tick of the clock go by which was opened first.
            opened = self._view.statuses.opening
            new.sort(key=lambda row: (row[0], opened(outputs[row[1]].path + row[2]), row))
        places = [at for _, at, _ in new]
        is_mixed = places != sorted(places)  # Then all count as written with the first output.
        lasts = {at: index for index, at in enumerate(places)}
        for index, (_, at, name) in enumerate(new):
            age = outputs[at].version - outputs[0].version if is_mixed else 0
            later = (len(new) - 1 if is_mixed else lasts[at]) - index
            kept = times[at].get(name)
            times[at][name] = (*kept[:3], kept[1] - age, later) if kept else (None, age, later)
        return times

    def _back(self, version: int) -> int:
        if version < 0:
            return 0
        at = self._positions[version]
        return self._backs.setdefault(at, self._earlier[0].get(at, self._call.ticket - version))

    @cached_property
    def _positions(self) -> dict[int, int]:
        return {version: at for at, version in enumerate(self._call.inputs)}

    @cached_property
    def _earlier(self) -> _Note:
        """A call that is done, and runs again, is given its own note."""
        if note := self._inputs.orders.get(self._call.ticket):
            earlier: _Note = unsqueeze(note)
            return earlier
        return {}, [], []
