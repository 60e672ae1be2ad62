"""The aliases of this run's calls; see `tessel.protocol.fields`."""

from collections.abc import Sequence

from tessel.core.tables import Tasks
from tessel.protocol.fields import Alias, Replaced
from tessel.store.parts import checksum


class Aliases:
    def __init__(self, tasks: Tasks) -> None:
        self._tasks = tasks
        self._coming: dict[int, Alias] = {}  # By ticket. One may be a batch ahead of its call.
        self._replaced: list[Replaced] = [()]
        self._numbers: dict[Replaced, int] = {(): 0}

    def __bool__(self) -> bool:
        return bool(self._coming or self._replaced[1:2])

    def __getitem__(self, number: int) -> Replaced:
        """Take a cell of `Tasks.alias`."""
        return self._replaced[number]

    def expect(self, aliases: list[Alias]) -> None:
        self._coming.update((alias.ticket, alias) for alias in aliases)

    def apply(self, rows: range, arguments: Sequence[bytes]) -> list[bytes]:
        """Return the arguments by which the next tasks are known."""
        known = list(arguments)
        for at, task in enumerate(rows):
            alias = self._coming.pop(self._tasks.ticket[task], None)
            if alias and alias.checksum == checksum(arguments[at]):
                if alias.replaced not in self._numbers:
                    self._numbers[alias.replaced] = len(self._replaced)
                    self._replaced.append(alias.replaced)
                known[at], self._tasks.alias[task] = alias.arguments, self._numbers[alias.replaced]
        return known
