"""Waiting for versions, and turning them into the script's own values."""

import operator
import threading
from collections import deque
from collections.abc import Callable, Sequence
from itertools import repeat
from typing import Any

import numpy as np

from tessel.client.future import (
    PENDING,
    Future,
    get_value,
    get_version,
    pending_version,
    set_value,
    set_version,
    value_of,
)
from tessel.client.link import Link, Value
from tessel.objects.containers import Search
from tessel.objects.renaming.cell import Cell
from tessel.objects.renaming.objects import Objects
from tessel.objects.renaming.remains import with_old_items
from tessel.objects.sharing.aliases import Aliases
from tessel.paths import Files, spent
from tessel.protocol.script import Report
from tessel.script import engine
from tessel.script.addressed import Addressed
from tessel.script.ambient.follower import Follower
from tessel.script.calls import Caller
from tessel.script.doubts import Doubts
from tessel.script.failures import Failures
from tessel.script.fallback import Fallback
from tessel.script.lifting.paths import PathLifter
from tessel.script.mapper import Mapper
from tessel.script.printing.output import Output
from tessel.script.residue.entries import Entries
from tessel.script.residue.heir import Heir
from tessel.script.residue.judge import Judge
from tessel.script.residue.objects import Named
from tessel.script.retirement.retirer import Retirer
from tessel.script.retirement.validation import Judges
from tessel.script.start import handlers
from tessel.script.submit import Submitter
from tessel.usercode.sites import Sites
from tessel.values import hooks, raised
from tessel.values.codec import decode_constants, decode_like_arrays
from tessel.values.garbage import Uncollected

_NUMBERS = frozenset({int, float, bool, np.float64})
_FETCH_AT_ONCE = 16384
#: Fewer futures than this are quicker to handle one by one.
_MANY = 8
_ticket = operator.attrgetter("ticket")


class Waiter:
    def __init__(
        self,
        link: Link,
        sites: Sites,
        failures: Failures,
        files: Files,
        retirer: Retirer,
        output: Output,
        lock: threading.RLock,
        fallback: Fallback,
    ) -> None:
        self.fallback = fallback
        #: If so, what a failed task wrote stays pending, so that later calls depend on the failure.
        self.is_unwitnessed: Callable[[], bool] = bool
        self._link, self._failures, self.awaited = link, failures, failures.awaited
        self._files, self._output, self._lock = files, output, lock
        hooks.replay_updates = self._replay_updates
        self.objects = Objects(link.drop, lambda instance: self.release([instance]), lock)
        hooks.version_mates = self._version_mates
        self.aliases = Aliases(link, sites, self.objects, output, lock)
        judge = Judge(
            link,
            sites,
            Named(lambda: min(link.settled, output.cleared()), self.aliases.read),
            retirer.later_reports,
        )
        retirer.validator.judges = Judges(judge, self.aliases.defaults, self.aliases)
        self.entries = entries = Entries(link, judge, output)
        self.aliases.on_objects, self.aliases.on_sync = entries.note_call, judge.objects.note_sync
        self.addressed = Addressed(self.objects.held, self.release)
        self.ambient = Follower(output, sites, Heir(link, judge, output), link)
        self.submitter = Submitter(link, self, sites, files, output)
        replays = self.submitter.replays
        self.doubts = Doubts(link, self.aliases, self.ambient, replays, failures, lock, output)
        output.judge = self.doubts
        self.caller = Caller(link, self, sites, files.open_files, output, lock)
        self.mapper = Mapper(link, self, sites, failures, output)
        self.paths = PathLifter(self, files, failures)

    def _version_mates(self, item: object) -> list[int]:
        cell = (held := self.objects.held.get(id(item))) and held.cell
        return [id(each.instance) for each in cell.members if each] if cell else []

    def sync(self, value: Any, *, paths: bool, explicit: bool = False) -> Any:
        """Wait for everything inside `value`, and return it with no future left in it."""
        items = value[0] if type(value) is tuple and len(value) == 1 else value
        if pending_version(items):  # Most often it is a number, and then nothing needs searching.
            self.update([items], [], partial=explicit)
            if type(number := get_value(items)) in _NUMBERS and not get_version(items):
                return number if items is value else (number,)
        search = Search(paths=paths and (self._files.has_pending or not explicit))
        if not (type(items) is list and self._sync_results(items, search, explicit)):
            search.add((value,))
        while search.futures or search.trapped:
            futures, trapped = search.futures, search.trapped
            search.futures, search.trapped = [], []
            search.add([*self.update(futures, trapped, partial=explicit, search=search), *trapped])
        if not explicit:
            self.aliases.defaults.before_library(value, search.entered.keys())
        if search.paths:
            self._files.sync_many(search.paths, for_library=not explicit)
            self._output.catch_up()
        if not search.met_future:
            return value
        with self._lock, self.aliases.filling(search.entered.keys()):
            return search.fill(value)

    def _sync_results(self, items: list[Any], search: Search, explicit: bool) -> bool:
        """Sync a list of only pending results in bulk. Return whether it needs no more search."""
        if len(items) < _MANY or not all(map(pending_version, items)):
            return False
        futures = items[:]
        if self.update(futures, [], partial=explicit, search=search):
            return False
        with self._lock, self.aliases.filling({id(items)}):
            # Another thread may have changed it.
            if is_same := len(items) == len(futures) and all(map(operator.is_, items, futures)):
                items[:] = map(get_value, futures)
        return is_same

    def resolve(self, futures: list[Future]) -> None:
        self.update(futures, [])

    def release(self, trapped: list[object]) -> None:
        self.update([], trapped)

    def update(
        self,
        futures: list[Future],
        trapped: list[object],
        *,
        partial: bool = False,
        search: Search | None = None,
    ) -> list[Future]:
        """Sync futures and release objects. Raise the earliest failure that prevents one.

        An object whose task raised stays trapped, so that a library that swallows the exception
        cannot go on with old contents. With `partial`, it gets what the task left in it.
        Return the futures that `search` could not finish with while later ones were awaited.
        """
        failed: list[Report] = []
        unfinished: list[Future] = []
        newest = max(map(get_version, futures), default=0) if self.ambient.leftovers.deferred else 0
        for start in range(0, len(futures), _FETCH_AT_ONCE):
            end = start + _FETCH_AT_ONCE
            later = futures[end : end + _FETCH_AT_ONCE]
            self._fetch_futures(batch := futures[start:end], failed, later)
            if search is None or len(futures) < _MANY or not search.finish_with(batch):
                unfinished += batch
        if held := self.objects.held:
            trapped = [*trapped, *(f for f in futures if id(f) in held)]
        if trapped:
            with self._lock:
                cells = self._await_cells(lambda: self.objects.cells_behind(trapped), failed)
                blocked = self._update_cells(cells, partial=partial, known=failed)
                failed += blocked
                if not blocked:
                    for instance in trapped:
                        self.objects.touch(instance)
        self._output.catch_up()
        self.ambient.check(newest)
        self.aliases.after_sync()
        self.entries.check()
        if failed:
            self._failures.raise_error(min(failed, key=_ticket))
        return unfinished

    def update_everything(self, failure: Report | None = None) -> None:
        """With a failure that is about to be raised, leave what tasks are still writing."""
        self.submitter.replays.submit()
        if failure is None:
            self._link.wait()
        self.aliases.sweep()
        if spent.freed(self._link, (cell.version for cell in self.objects.all_cells())):
            # An earlier run that was short of room has found out that the script cannot name it.
            self._link.tidying.ask(is_urgent=True)
            self._link.tidying.run()
        known = None if failure is None else [failure]
        cells = self._await_cells(self.objects.all_cells, known)
        self._update_cells(cells, partial=True, known=known)

    def _replay_updates(self) -> None:
        replays = self.submitter.replays
        if replays.has_logs and not (engine.is_plain() or self._output.is_replaying()):
            with self._lock:
                replays.submit()

    def check_shared_state(self) -> None:
        """Raise if the script and its tasks have parted ways. Every task must have settled."""
        self.ambient.look()
        self.ambient.check()
        self.aliases.check()
        self.entries.check()

    def _fetch(
        self,
        versions: list[int],
        known: list[Report] | None,
        *,
        partial: bool = False,
        most: int | None = None,
        upcoming: Sequence[int] = (),
    ) -> list[Value]:
        """With `known`, the failures met so far, wait only until the earliest is certain."""
        if len(versions) == 1 and not partial and (own := self._failures.of_result(versions[0])):
            return [own]
        first = min(map(_ticket, known)) if known else 0
        with self._link.tidying:
            return self._link.fetch(
                versions,
                partial=partial,
                hasty=known is not None,
                failure=first,
                most=most,
                upcoming=upcoming,
            )

    def _await_cells(
        self, find: Callable[[], list[Cell]], known: list[Report] | None
    ) -> list[Cell]:
        """Do the waiting where signals' handlers can run. One may use or write the same objects."""
        while (cells := find()) and handlers.are_set:
            self.submitter.replays.submit(cells)
            versions = [cell.version for cell in cells]
            self._fetch(versions, known, most=0)
            if versions == [cell.version for cell in find()]:
                break
        return cells

    @handlers.step
    def _update_cells(
        self, cells: list[Cell], *, partial: bool, known: list[Report] | None = None
    ) -> list[Report]:
        """Write the cells' versions into their objects, and return the failures met."""
        if not cells:
            return []
        self.submitter.replays.submit(cells)
        versions = [cell.version for cell in cells]
        values = self._fetch(versions, known)
        failed = [value for value in values if type(value) is Report]
        if failed and partial and not self.is_unwitnessed():
            left = self._fetch(versions, known, partial=True)
            values = list(map(with_old_items, cells, values, left))
        pairs = list(zip(cells, values, strict=True))
        # Writes to one array lie on top of each other, so if one is missing, none can be applied.
        spoilt = {r.block for cell, value in pairs if type(value) is Report for r in cell.regions}
        sound = [
            (cell, value)
            for cell, value in pairs
            if not (isinstance(value, Report) or any(r.block in spoilt for r in cell.regions))
        ]
        with self.aliases.releasing(), Uncollected():
            self.objects.update(sound)
        return failed

    def inherits_failure(self, result: Any, ticket: int) -> bool:
        """Wait for a call, and say whether it never ran, for an earlier failure that is unseen."""
        failed: list[Report] = []
        self._fetch_futures(list(result) if type(result) is tuple else [result], failed)
        first = min(map(_ticket, failed), default=ticket)
        return first < ticket and not self._failures.is_seen(first)

    def wait_for_call(
        self, result: Any, ticket: int, written: list[Any], given: dict[Any, Any]
    ) -> Any:
        """Finish a call as plain Python would: return its value, or raise with its writes made."""
        futures = list(result) if type(result) is tuple else [result]
        objects = [item for item in written if type(item) is not Future]
        try:
            with self._failures.catchable(since=ticket):
                self.update(futures, objects, partial=True)
        except BaseException as error:
            if self._failures.ticket_of(error) == ticket:
                self._output.release(ticket)  # No line has run since the call.
                with self._lock:
                    pending = [item for item in written if type(item) is Future]
                    for future in pending:
                        if future._tessel_version:
                            self.objects.adopt(future)
                    cells = self.objects.cells_behind([*pending, *objects])
                    self._update_cells(cells, partial=True)
                given |= {~index: each for index, each in enumerate(written)}
                raised.give_originals(error, given, lambda each: self.sync(each, paths=False))
                self._failures.note_timely(ticket)
            raise
        values = list(map(value_of, futures))
        return tuple(values) if type(result) is tuple else values[0]

    def _fetch_futures(
        self, futures: list[Future], failed: list[Report], later: Sequence[Future] = ()
    ) -> None:
        """The values of the `later` ones travel while these are decoded."""
        batch = list(filter(get_version, futures))
        if versions := list(map(get_version, batch)):
            values = self._fetch(versions, failed, upcoming=[*map(get_version, later)])
            with self._lock:
                if len(batch) < _MANY or not self._settle_in_bulk(batch, versions, values):
                    self._settle(batch, versions, values, failed)

    def _settle_in_bulk(
        self, futures: list[Future], versions: list[int], values: list[Value]
    ) -> bool:
        """Do what `_settle` would, in bulk, if each future is new, and no value can be shared."""
        if (
            list(map(get_version, futures)) != versions
            or len(set(versions)) < len(versions)
            or not all(map(operator.is_, map(get_value, futures), repeat(PENDING)))
        ):
            return False
        decoded = decode_constants(values, versions)
        if decoded is None and self.aliases.read.isdisjoint(versions):
            decoded = decode_like_arrays(values)
        if decoded is None:
            return False
        steps = zip(
            map(set_value, futures, decoded),
            map(set_version, futures, repeat(0)),
            map(self._link.drop, versions),
            strict=True,
        )
        deque(steps, maxlen=0)
        return True

    def _settle(
        self, futures: list[Future], versions: list[int], values: list[Value], failed: list[Report]
    ) -> None:
        drop = self._link.drop
        for future, version, value in zip(futures, versions, values, strict=True):
            if isinstance(value, Report):
                failed.append(value)
            elif future._tessel_version == version:  # It may be listed twice.
                if future._tessel_value is PENDING:
                    set_value(future, self.aliases.decode(version, value)[0])
                set_version(future, 0)
                drop(version)
