"""What retired tasks have done to undeclared paths."""

from collections import OrderedDict
from itertools import takewhile

MAX_REMEMBERED = 200_000


class Written:
    """When retired tasks last changed paths, and the names in folders. Only the latest are kept."""

    def __init__(self) -> None:
        self._paths: OrderedDict[str, int] = OrderedDict()
        self._names: dict[str, dict[str, int]] = {}  # By folder, oldest first.
        self.restamped: set[str] = set()  #: See `restamps`.
        self.set_modes: set[str] = set()  #: Folders whose modes they have changed.
        self.touched: OrderedDict[str, int] = OrderedDict()  #: See `touches`.
        self.large_reads: dict[str, int] = {}  #: When they last read some large files.

    def add(self, path: str, ticket: int, *, is_new_or_gone: bool) -> None:
        self._paths[path] = ticket
        self._paths.move_to_end(path)
        if is_new_or_gone:
            folder, _, name = path.rpartition("/")
            self._names.setdefault(folder, {}).pop(name, None)
            self._names[folder][name] = ticket
        if len(self._paths) > MAX_REMEMBERED:
            self.restamped.discard(oldest := self._paths.popitem(last=False)[0])
            folder, _, name = oldest.rpartition("/")
            if self._names.get(folder, {}).pop(name, None) and not self._names[folder]:
                del self._names[folder]

    def touch(self, path: str, ticket: int) -> None:
        self.touched[path] = ticket
        self.touched.move_to_end(path)
        if len(self.touched) > MAX_REMEMBERED:
            self.touched.popitem(last=False)

    def ticket_of(self, path: str) -> int:
        return max(self.changed_at(path), self.touched.get(path, -1))

    def is_as_made(self, path: str) -> bool:
        """Whether a task has made or removed it, and none has changed it since."""
        folder, _, name = path.rpartition("/")
        return self._names.get(folder, {}).get(name) == self.ticket_of(path)

    def changed_at(self, path: str) -> int:
        return self._paths.get(path, -1)

    def names_since(self, folder: str, ticket: int) -> set[str]:
        newest_first = reversed(self._names.get(folder, {}).items())
        return {name for name, _ in takewhile(lambda item: item[1] >= ticket, newest_first)}
