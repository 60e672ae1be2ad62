"""Store space, the second window.

The nodes report their room a few times a second, and a job can fill a disk between two reports. So
the master keeps its own account: what is live, and what the tasks in flight are likely to write.
"""

from collections import Counter
from itertools import compress, count

from tessel.core.copies import Copies
from tessel.core.graph import Graph
from tessel.core.hosts import Host
from tessel.protocol.sizes import format_size

_FEW_HOSTS = 16  # Among more, the load evens out.
_LITTLE_BYTES = 1 << 20
_COPIES_IN_FLIGHT = 3  # Two, and one on the reader's node.


def describe_largest(graph: Graph) -> str:
    """Say which lines of the script made most of what is stored."""
    versions, tasks = graph.versions, graph.tasks
    sizes: Counter[tuple[int, int]] = Counter()
    example: dict[tuple[int, int], int] = {}
    for version in compress(count(), versions.extent[: graph.next_ticket]):
        task = versions.producer[version]
        example[key := (tasks.kind[task], tasks.site[task])] = task
        sizes[key] += versions.size[version]
    largest = sizes.most_common(3)
    return ", ".join(f"{format_size(n)} from {graph.describe(example[key])}" for key, n in largest)


class Space:
    def __init__(self, copies: Copies) -> None:
        self.stored_bytes = self.stored_peak_bytes = 0
        self.expected_bytes = 0  #: Of the units that nodes have.
        self._copies = copies
        self._capacity: dict[Host, int] = {}  # What the job could have on each, reserves apart.
        self._low: set[Host] = set()
        self._total = 0

    @property
    def capacity(self) -> int | None:
        """What the job could store on the nodes, in all copies, if two have said."""
        return self._total if len(self._capacity) >= 2 else None

    @property
    def least_capacity(self) -> int:
        return min(self._capacity.values())

    @property
    def tight(self) -> bool:
        """Whether more outputs could not be stored twice without the nodes' reserves."""
        unreported = max(0, 2 * self._copies.live_bytes - self.stored_bytes)
        if len(self._capacity) < 2:
            return False
        if len(self._capacity) <= _FEW_HOSTS:
            # All that is on its way may land on the two with most room, and two must keep theirs.
            rooms = sorted([size - host.stored_bytes for host, size in self._capacity.items()])
            if rooms[-2] <= unreported + self.expected_bytes:
                return True
        coming = unreported + _COPIES_IN_FLIGHT * self.expected_bytes
        return self.stored_bytes + coming >= self._total or len(self._capacity) - len(self._low) < 2

    @property
    def is_worth_shedding(self) -> bool:
        """Not if the job has little, and the nodes would be as low without it."""
        return bool(self.capacity) or self.stored_bytes > _LITTLE_BYTES

    def tick(self) -> None:
        self._copies.shed_read(self._capacity if self.tight else self._low)

    def make_room(self) -> None:
        """A write has failed for lack of it."""
        self._copies.shed_read(self._capacity)
        self._copies.shed_third_copies()

    def set_stored(self, host: Host, stored_bytes: int) -> None:
        self.stored_bytes += stored_bytes - host.stored_bytes
        host.stored_bytes = stored_bytes
        self.stored_peak_bytes = max(self.stored_peak_bytes, self.stored_bytes)

    def set_room(self, host: Host, room: int) -> None:
        host.low_on_space, self._copies.room[host] = room < 0, room
        (self._low.add if room < 0 else self._low.discard)(host)
        self._total -= self._capacity.get(host, 0)
        self._capacity[host] = max(0, host.stored_bytes + room)
        self._total += self._capacity[host]

    def leave(self, host: Host) -> None:
        self.set_stored(host, 0)
        self._low.discard(host)
        self._total -= self._capacity.pop(host, 0)
