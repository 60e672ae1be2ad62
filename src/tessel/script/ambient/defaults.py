"""Keys that tasks' look-ups add to a `defaultdict` which they only read.

They show only when the script lists the table, so it waits there, and makes the same look-ups.
"""

import functools
from collections import defaultdict
from typing import Any

from tessel.script.gating import looks
from tessel.script.gating.looks import Table
from tessel.script.printing.output import Output
from tessel.values import codec


class Defaults:
    def __init__(self, output: Output) -> None:
        self._output = output
        self._heard: dict[tuple[int, int], bytes] = {}  # Keys, by ticket and number in that call.
        output.notices["defaults"] = self._hear
        looks.before_listing = self._before_listing

    def note_call(self, ticket: int, numbers: dict[int, int], objects: list[Any]) -> None:
        """`numbers` are those of the `objects` that the call carries, by id."""
        for key in numbers.keys() & looks.tables.keys():
            if type(items := objects[numbers[key]]) is defaultdict:
                (table := looks.tables[key]).is_lent = True
                place = ticket, numbers[key]
                self._output.in_turn(functools.partial(self._hand_out, place, table, len(items)))

    def _hear(self, number: int, keys: bytes) -> None:
        """A quick task can report before its call is noted."""
        if looks.tables:
            self._heard[self._output.ticket, number] = keys

    def _hand_out(self, place: tuple[int, int], table: Table, size: int) -> None:
        if keys := self._heard.pop(place, None):
            table.gains[keys] = size

    def _before_listing(self, items: Any, table: Table) -> None:
        if type(items) is not defaultdict or not table.is_lent:
            return
        table.is_lent = False
        self._output.drain()
        gains, table.gains, size_now = table.gains, {}, len(items)
        for keys, size in gains.items():
            if items.default_factory and size <= size_now:  # Else it was emptied by another name.
                for key in codec.decode(keys):
                    items[key]
