"""The outputs that each node has yet to mirror, and how long that will take.

Nothing can be done or freed until its bytes are on two nodes. So a node that makes them faster than
its link takes them away only fills its disk, and is given no more such work until it has caught up.
"""

from collections import Counter, defaultdict, deque
from dataclasses import dataclass, field

from tessel.core.hosts import Host
from tessel.protocol.nodes import Ran
from tessel.protocol.work import LARGE_BYTES

_MOST_SECONDS = 2.0
_FIRST_GUESS_BYTES, _FIRST_GUESS_SECONDS = 5e6, 0.1
_MEMORY_SECONDS = 10.0


@dataclass
class _Link:
    #: For each pack: the place among its outcomes, and the size, of each large one that waits.
    packs: defaultdict[int, deque[tuple[int, int]]] = field(
        default_factory=lambda: defaultdict(deque)
    )
    waiting_bytes: int = 0
    since: float = 0.0  # From when it has been busy, and not yet measured.
    moved_bytes: float = _FIRST_GUESS_BYTES
    busy_seconds: float = _FIRST_GUESS_SECONDS


class Backlog:
    def __init__(self) -> None:
        self.behind: dict[Host, float] = {}  #: The hosts that are, and by how many seconds.
        self._links: defaultdict[Host, _Link] = defaultdict(_Link)
        self._counts: Counter[int] = Counter()  # Outcomes, by pack.

    def on_ran(self, host: Host, message: Ran, now: float) -> None:
        sizes = dict.fromkeys([extent.pack for extent in message.extents], 0)
        for extent in message.extents:
            sizes[extent.pack] += extent.size
        for pack, size in sizes.items():
            self._counts[pack] += 1
            if size >= LARGE_BYTES:
                link = self._links[host]
                link.since = link.since if link.waiting_bytes else now
                link.packs[pack].append((self._counts[pack], size))
                self._change(host, size)

    def on_stored(self, host: Host, pack: int, count: int, now: float) -> None:
        link, moved = self._links.get(host), 0
        waiting = link.packs.get(pack) if link else None
        while waiting and waiting[0][0] <= count:
            moved += waiting.popleft()[1]
        if link and moved:
            seconds, link.since = now - link.since, now
            kept = _MEMORY_SECONDS / (_MEMORY_SECONDS + seconds)
            link.moved_bytes = kept * link.moved_bytes + moved
            link.busy_seconds = kept * link.busy_seconds + seconds
            self._change(host, -moved)

    def on_sealed(self, host: Host, pack: int) -> None:
        """What still waits will never be stored, since the pack is stranded."""
        del self._counts[pack]
        if link := self._links.get(host):
            self._change(host, -sum(size for _, size in link.packs.pop(pack, ())))

    def leave(self, host: Host) -> None:
        self._links.pop(host, None)
        self.behind.pop(host, None)

    def _change(self, host: Host, size: int) -> None:
        link = self._links[host]
        link.waiting_bytes += size
        seconds = link.waiting_bytes * link.busy_seconds / link.moved_bytes
        if seconds > _MOST_SECONDS:
            self.behind[host] = seconds
        else:
            self.behind.pop(host, None)
