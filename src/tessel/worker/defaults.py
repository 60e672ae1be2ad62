"""What a task does with the `defaultdict`s that it is given; see `values.defaults`."""

import itertools
from collections.abc import Callable
from typing import Any

from tessel.protocol.work import Body, Call
from tessel.values import _defaults, defaults, recorder, residue
from tessel.values.defaults import Given, Place, Use
from tessel.values.members import identities, mutable_objects
from tessel.values.nodes import ATOMS
from tessel.values.report import OF_A_TABLE, Review, Run, TaskReport, read_report
from tessel.values.uses import Uses
from tessel.worker.arguments import Arguments
from tessel.worker.storage import Inputs
from tessel.worker.versions import Versions

_MOST_MISSES = 256  # More count as a listing.


class Table:
    def __init__(
        self,
        instance: Any,
        place: Place,
        given: Given,
        objects: dict[int, Any],
        *,
        is_written: bool,
    ) -> None:
        self.instance = instance
        self.use = Use(place, dict.__len__(instance), given, is_written, is_listed=is_written)
        self._missed: dict[Any, None] = {}
        self._numbers = defaults.by_id(objects)
        decoded = ((position, defaults.decode(data, objects)) for position, data in given)
        pairs: list[Any] = [(position, *pair) for position, pair in decoded if pair]
        if pairs:
            defaults.merge(instance, pairs)
        #: Look-ups may add to the tables inside these.
        self._nested = [key for _, key, value in pairs if defaults.outermost(value)]
        self._size = dict.__len__(instance)
        if not is_written:
            _defaults.listen(instance, _Listener(self.use, self._missed))

    def added(self) -> list[tuple[Any, Any]]:
        table = self.instance
        if self.use.is_written or not (self._nested or dict.__len__(table) > self._size):
            return []
        new = itertools.islice(dict.items(table), self._size, None)
        return [*((key, dict.get(table, key)) for key in self._nested), *new]

    def finish(
        self, places_of: Callable[[Any], list[Place]], results: int, logs: list[int]
    ) -> Use | None:
        """`logs` are the outputs that are updates of an accumulator."""
        use = self.use
        _defaults.listeners.pop(id(self.instance), None)
        use.missed = [defaults.encode(key, None, self._numbers) for key in self._missed]
        for key, value in self.added():
            data = defaults.encode(key, value, self._numbers)
            parts = mutable_objects([value]) if data and type(value) not in ATOMS else []
            is_lost = any(places_of(part) for part in parts if part is not value)
            is_lost |= any(where > results for where, _ in places_of(value))
            use.added.append((b"" if is_lost else data, places_of(value)))
        self._missed.clear()
        use.copies = [] if use.is_written else places_of(self.instance)
        use.is_written |= any(where in logs for where, _ in use.copies)
        # Compiled code, such as `json`'s, sees that a dict is empty without asking it.
        use.is_listed |= bool(use.copies) or not dict.__len__(self.instance)
        return use if use.is_listed or use.given or use.missed or use.added else None


class _Listener:
    """It must not keep its table alive. That of an inner table has no `missed`."""

    def __init__(self, use: Use, missed: dict[Any, None] | None) -> None:
        self._use, self._missed = use, missed

    def before_listing(self, table: Any) -> None:
        self._use.is_listed = True
        _defaults.listeners.pop(id(table), None)

    before_bypass = before_listing

    def before_miss(self, table: Any, key: Any) -> None:
        if self._missed is None or len(self._missed) >= _MOST_MISSES:
            self.before_listing(table)
        else:
            self._missed[key] = None

    def before_add(self, table: Any, value: Any) -> None:
        for inner in defaults.outermost(value):
            _defaults.listen(inner, _Listener(self._use, None))

    def before_default(self, table: Any, key: Any, value: Any) -> None:
        pass


class Defaults:
    def __init__(self, versions: Versions) -> None:
        self._versions = versions
        self._body: Body
        self._inputs: Inputs
        #: By version and tag, the tables of other calls' that outputs hold, which may be handed on.
        self._copies: dict[int, dict[int, Any]] = {}

    def begin_unit(self, body: Body, inputs: Inputs) -> None:
        self._body, self._inputs, self._copies = body, inputs, {}

    def begin(self, call: Call, arguments: Arguments) -> None:
        found = arguments.tables(self._copies)
        given = self._given(call.ticket) if found else {}
        objects = defaults.among(arguments.objects, defaults.equals_only_itself) if found else {}
        arguments.defaults = [
            Table(instance, place, given.get(place, []), objects, is_written=is_written)
            for place, instance, is_written in found
        ]
        if len({id(instance) for _, instance, _ in found}) < len(found):
            for table in arguments.defaults:  # Copies have been joined, and share one listener.
                table.use.is_listed = True

    def finish(
        self,
        call: Call,
        arguments: Arguments,
        groups: list[list[Any]],
        reporting: Callable[[], TaskReport],
    ) -> None:
        tables: list[Table] = arguments.defaults
        values = (value for table in tables for _, value in table.added())
        may_hold = not ATOMS.issuperset(map(type, values)) or arguments.may_have_kept()
        may_hold = (may_hold or arguments.has_live) and not all(t.use.is_written for t in tables)
        logs = [at for at, group in enumerate(groups, 1) if type(group[0]) is recorder.Handle]
        places: dict[int, list[Place]] = {}
        for where, group in enumerate(groups, 1) if may_hold else ():
            inside = recorder.offered(group[0]) if where in logs else identities(group)[0]
            for tag, item in inside.items():
                places.setdefault(id(item), []).append((where, tag))
        results = len(groups) - len(arguments.writes)
        uses = [
            each.finish(lambda item: places.get(id(item), []), results, logs) for each in tables
        ]
        for table in tables:
            for where, tag in table.use.copies:
                if self._versions.stays_live(call.ticket + where):
                    self._copies.setdefault(call.ticket + where, {})[tag] = table.instance
        if any(uses):
            self._report([*filter(None, uses)], call.ticket, reporting())

    def _report(self, uses: list[Use], ticket: int, report: TaskReport) -> None:
        report.defaults = defaults.encode_uses(uses)
        report.uses = report.uses or Uses()  # So that its results wait until it has retired.
        # A new value that an output holds is a part of its table, which the script has yet to get.
        held = ((use.place, to) for use in uses for _, places in use.added for to in places)
        shares: list[Run] = [(*place, 1, *to, ()) for place, to in held]
        if shares:
            report.reviews.append(Review([], [], shares, [], OF_A_TABLE))
            self._versions.marked.update(ticket + run[3] for run in shares)
            self._versions.unstored.difference_update(ticket + run[3] for run in shares)

    def _given(self, ticket: int) -> dict[Place, Given]:
        body, inputs = self._body, self._inputs
        if ticket in body.starts:
            return residue.decode_start(inputs.read(body.starts[ticket])).keys
        if not (body.remade and ticket in body.given.get(ticket, ())):
            return {}
        uses = read_report(Uses.load(inputs.read(ticket))[1]).defaults  # Of its first run.
        return {use.place: use.given for use in defaults.decode_uses(uses)} if uses else {}
