"""The ledger: what is done, where its outputs are, and what has been freed.

Records are gathered into a batch while the previous one is being appended. A batch is cut into
entries of limited size, each headed by the format's version and two flags: first and last of its
batch. A batch without its last entry was never acknowledged, and is ignored.
"""

from collections import deque
from collections.abc import Callable, Iterable, Iterator

import msgspec

from tessel.master.hosts import Halt
from tessel.wire.nodes import Extent
from tessel.wire.work import Stored

FORMAT = 1
ENTRY_BYTES = 1_000_000 - 2
_FIRST, _LAST = 1, 2


class Done(msgspec.Struct, array_like=True, gc=False):
    """One unit."""

    tasks: list[int]
    fingerprints: list[int]  #: 0 for a task that failed.
    tickets: list[int]
    ends: list[int]  #: One past each task's last version.
    #: Tasks that lineage ran again, each with those outputs that had no checksum to compare.
    redone: list[tuple[int, list[int]]]
    first_extent: int  #: Its extents are numbered from here.
    extents: list[Extent]
    stored: list[Stored]


class Batch(msgspec.Struct, omit_defaults=True):
    epoch: int
    digests: dict[str, int] = {}  #: Of each task function's code, by name.
    nodes: list[str] = []  #: Newly met. Any node that the job has met may hold its data.
    units: list[Done] = []
    freed: list[int] = []
    notes: dict[str, bytes] = {}


def read_batches(entries: Iterable[bytes]) -> Iterator[Batch]:
    pieces: list[bytes] = []
    for entry in entries:
        if entry[0] != FORMAT:
            raise Halt(f"the job's ledger has format {entry[0]}, and this release reads {FORMAT}")
        if entry[1] & _FIRST:
            pieces.clear()
        pieces.append(entry[2:])
        if entry[1] & _LAST:
            yield msgspec.msgpack.decode(b"".join(pieces), type=Batch)


class Ledger:
    def __init__(self, epoch: int, length: int, append: Callable[[int, bytes], None]) -> None:
        """`append(index, entry)` must retry until it knows the outcome.

        That is `on_appended`, or `take_back` if the entry can never land.
        """
        self.batch = Batch(epoch)  #: The next one.
        self.length = length
        #: Called with the number of units in each batch that has become durable.
        self.on_recorded: Callable[[int], None] = lambda count: None
        self._append = append
        self._sent = Batch(epoch)
        self._callbacks: list[Callable[[], None]] = []
        self._entries: deque[bytes] = deque()
        self._appending: list[Callable[[], None]] = []

    @property
    def busy(self) -> bool:
        return bool(self._entries)

    @property
    def pending(self) -> bool:
        return bool(self._callbacks or self.batch.units)

    def then(self, callback: Callable[[], None]) -> None:
        """Call back once what is in `batch` now is durable."""
        self._callbacks.append(callback)

    def flush(self) -> None:
        data = msgspec.msgpack.encode(self.batch)
        self._sent, self.batch = self.batch, Batch(self.batch.epoch)
        self._appending, self._callbacks = self._callbacks, []
        for start in range(0, len(data), ENTRY_BYTES):
            end = start + ENTRY_BYTES
            flags = _FIRST * (start == 0) | _LAST * (end >= len(data))
            self._entries.append(bytes([FORMAT, flags]) + data[start:end])
        self._append(self.length, self._entries[0])

    def on_appended(self) -> None:
        self.length += 1
        self._entries.popleft()
        if self._entries:
            self._append(self.length, self._entries[0])
            return
        sent, self._sent = self._sent, Batch(self.batch.epoch)
        self.on_recorded(len(sent.units))
        for callback in self._appending:
            callback()

    def take_back(self) -> None:
        """Drop the units of the refused batch and of the next. The rest goes into the next."""
        refused, later = self._sent, self.batch
        self.batch = Batch(
            later.epoch,
            refused.digests | later.digests,
            refused.nodes + later.nodes,
            freed=refused.freed + later.freed,
            notes=refused.notes | later.notes,
        )
        self._callbacks = self._appending + self._callbacks
        self._entries.clear()
