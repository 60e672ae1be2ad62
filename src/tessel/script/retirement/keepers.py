"""Whether it can matter that a library may have kept an undeclared file.

Line by line such a library has the content that it first read. Here each worker's has its own first
read, which later calls *inherit*. While the file stays the same, so do the answers. Once it has
changed, two kinds of call are in doubt, unless the reader has been seen to read a file again:

- One that inherited another content than line by line. It runs again on a new worker.
- One that read the new content. It gets a *trial*, running twice on a new worker. If the second run
  does not read the file, the library has kept it, and the job stops.
"""

from collections.abc import Callable, Iterator

from tessel.client.link import Link
from tessel.trees.sights import Sight
from tessel.values.uses import Keeping, Reading, Uses, decode_reading


def keeping_of(uses: Uses | None) -> Keeping:
    return (uses.reads[-1].keeping if uses and uses.reads else None) or Keeping()


class Keepers:
    def __init__(self, link: Link) -> None:
        self._link = link
        self._repeated: set[tuple[int, bytes]] = set()  # As in `Keeping`.
        self._noted: set[tuple[int, bytes]] = set()  # Those of them that a resume will know.
        self._first: dict[bytes, dict[int, Sight]] = {}  # Of retired calls, by name and reader.
        self._sound: set[bytes] = set()  # Readings that any later call may inherit.

    def learn(self, keeping: Keeping) -> None:
        """Take any attempt's."""
        self._repeated.update(keeping.repeated)

    def retire(self, keeping: Keeping) -> None:
        self._sound.update(keeping.own)
        for each in map(decode_reading, keeping.own):
            self._first.setdefault(each.name, {}).setdefault(each.reader, each.sight)

    def outdated(self, keeping: Keeping, is_current: Callable[[Reading], bool]) -> Iterator[bytes]:
        """Yield the names of files that a call may have used, and with the wrong content."""
        for each in map(decode_reading, sorted(set(keeping.inherited) - self._sound)):
            kept = self._kept_at(each.name)
            is_right = all(_is_same(each.sight, k) for k in kept) if kept else is_current(each)
            if not is_right and self.may_keep(each.reader, each.name):
                yield each.name

    def untried(self, keeping: Keeping) -> Iterator[bytes]:
        """Yield the names of changed files that a call has read, and line by line might not."""
        for each in map(decode_reading, keeping.own):
            first = self._first.get(each.name, {})
            others = (reader for reader in first if not _is_same(first[reader], each.sight))
            is_changed = any(self.may_keep(reader, each.name) for reader in others)
            if is_changed and self.may_keep(each.reader, each.name):
                yield each.name

    def may_keep(self, reader: int, name: bytes) -> bool:
        for key in (reader, b""), (reader, name):
            note = f"reads again {reader:x} {key[1].hex()}"
            if key in self._repeated and key not in self._noted:
                self._noted.add(key)
                self._link.note(note, b"1")
            if key in self._noted or self._link.has_earlier_note(note):
                return False
        return True

    def _kept_at(self, name: bytes) -> list[Sight]:
        first = self._first.get(name, {})
        return [sight for reader, sight in first.items() if self.may_keep(reader, name)]


def _is_same(one: Sight, other: Sight) -> bool:
    return one == other or bool(one.digest and one.digest == other.digest)
