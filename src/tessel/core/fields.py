"""The master's part in `tessel.protocol.fields`: what goes into the ledger, and what comes back."""

from collections import Counter, defaultdict

import msgspec

from tessel.core.attempts import Unit
from tessel.core.graph import Graph
from tessel.core.ledger import FieldUse
from tessel.protocol.fields import Fields


def uses_in(unit: Unit, tasks: list[int], graph: Graph) -> list[FieldUse]:
    """Return what to record for these tasks of a unit."""
    by_keys = unit.outcome.unread if unit.outcome else []
    unread = {ticket: keys for keys, tickets in by_keys for ticket in tickets}
    columns, groups = graph.tasks, defaultdict[tuple[int, str, int], list[int]](list)
    for task in tasks:
        keys, alias = unread.get(columns.ticket[task], ""), columns.alias[task]
        if alias or columns.ticket[task] in unread:
            groups[columns.kind[task], keys, alias].append(task)
    return [
        FieldUse(
            graph.kinds[kind].name,
            graph.kinds[kind].digest,
            its,
            Fields(keys, graph.aliases[alias]),
        )
        for (kind, keys, alias), its in groups.items()
    ]


class Habits:
    """Which fields the calls of each function mostly leave unread, with its latest code."""

    def __init__(self) -> None:
        self._counts: dict[str, tuple[int, Counter[str]]] = {}  # A digest, and `Fields.unread`s.

    def add(self, use: FieldUse) -> None:
        if self._counts.get(use.name, (None,))[0] != use.digest:
            self._counts[use.name] = use.digest, Counter()
        self._counts[use.name][1][use.fields.unread] += len(use.tasks)

    def note(self) -> bytes:
        found = {}
        for name, (_, calls) in self._counts.items():
            counts = Counter[str]()
            for keys, count in calls.items():
                counts.update(dict.fromkeys(keys.split(), count))
            found[name] = [key for key, count in counts.items() if 2 * count > calls.total()]
        return msgspec.msgpack.encode(found) if found else b""
