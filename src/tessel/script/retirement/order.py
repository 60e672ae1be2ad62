"""Whether the times that a task read were in program order, and those that the script will see."""

import math
from bisect import bisect
from itertools import pairwise

from msgspec.structs import replace

from tessel.paths import true_times
from tessel.paths.dates import Dates, this_run
from tessel.paths.undeclared.past import Past
from tessel.trees import sights
from tessel.trees.tree import FRESH
from tessel.values import origin
from tessel.values.uses import Shown, path_of

_Row = tuple[tuple[float, int], int]  # A rank, and the time that was shown.


class Order:
    """It takes a call's times and its ticket. All earlier writes to those files have been made."""

    def __init__(self, past: Past, dates: Dates) -> None:
        self._past, self._dates = past, dates

    def misplaced(self, times: list[Shown], ticket: int) -> str | None:
        """Return one of the paths, unless all is well."""
        for each in self._oldest_first([each for each in times if each.exact_at], ticket):
            if self._real(each, ticket, len(times)).time_ns != each.time_ns:
                return path_of(each.exact_at)
        if not any(each.name for each in times):
            return None
        truths = [(self._truth(each, ticket), each.time_ns) for each in times]
        for truth, shown in truths:  # The disk's change time only says when it was published.
            if truth.is_change and truth.back is None and truth.time_ns != shown:
                return path_of(truth.name)
        rows = [(self._rank(truth, ticket), shown) for truth, shown in truths]
        sure = sorted(row for row, each in zip(rows, times, strict=True) if not each.is_doubtful)
        pairs = list(pairwise(sure))
        for row in (row for row, each in zip(rows, times, strict=True) if each.is_doubtful):
            at = bisect(sure, row)
            pairs += pairwise([*sure[max(at - 1, 0) : at], row, *sure[at : at + 1]])
        if all(a[1] < b[1] or a[0] == b[0] or _may_be_copy(a, b) for a, b in pairs):
            return None
        return path_of(max(each.name for each in times))

    def real(self, times: list[Shown], ticket: int) -> list[Shown]:
        """Return those that may not be made up, each with its place if that is in this run."""
        wanted = [each for each in times if each.name or each.exact_at or each.back is None]
        return [self._real(each, ticket, len(times)) for each in self._oldest_first(wanted, ticket)]

    def _oldest_first(self, times: list[Shown], ticket: int) -> list[Shown]:
        """Of each version, so that its times are spread evenly."""
        return sorted(times, key=lambda each: -self._truth(each, ticket).later)

    def _real(self, shown: Shown, ticket: int, ranks: int) -> Shown:
        truth = self._truth(shown, ticket)
        path, when = path_of(shown.name or shown.exact_at), truth.time_ns
        if truth.back is not None:
            when = self._dates.fix(path, ticket - truth.back, truth.later, max(ranks, shown.ranks))
            if not shown.name:
                return replace(shown, time_ns=when)
        version = self._dates.versions_at(path, [when]).get(when)
        back = None if version is None else ticket - version
        return Shown(when, shown.name, back, is_change=shown.is_change)

    def _truth(self, shown: Shown, ticket: int) -> Shown:
        if not shown.name:
            return shown
        held = self._past.at(path := path_of(shown.name), ticket)
        place, when = held.place, held.changed_ns if shown.is_change else held.mtime_ns
        if held.version and held.content:
            stamp = held.content.stamps.get(held.part, FRESH)
            if shown.is_change and (stamp.is_written or stamp.changed):
                age, later = stamp.change
                return Shown(0, shown.name, ticket - held.version + age, later, is_change=True)
            if stamp.is_written and stamp.time_ns is None:
                return Shown(0, shown.name, ticket - held.version + stamp.age, stamp.later)
            place, when = None if stamp.is_written else path, stamp.time_ns
        if place and (status := sights.status_of(place)):
            when = true_times.of(status, is_change=shown.is_change)
        return shown if when is None else Shown(when, shown.name, is_change=shown.is_change)

    def _rank(self, truth: Shown, ticket: int) -> tuple[float, int]:
        if truth.back is not None:
            return ticket - truth.back, -truth.later
        path, when = path_of(truth.name) if truth.name else origin.directory, truth.time_ns
        outside = -math.inf if when < this_run().start else math.inf
        return self._dates.versions_at(path, [when]).get(when, outside), when


def _may_be_copy(first: _Row, second: _Row) -> bool:
    """A file that is on disk has the time that a pending copy's stands for."""
    return first[1] == second[1] and (first[0][1] > 0) != (second[0][1] > 0)
