"""Which of the cluster's nodes a master connects to.

A session costs the master a handshake, and then keep-alives. So on a large cluster a new job keeps
to a few nodes to begin with, those that it has ever been granted, and their partners on the ring.
That only saves time. Whatever could make the job wait, stop or choose badly for want of a node has
it *widen*: from then on it connects to all. `Roster` says when.
"""

from collections.abc import Iterable

from tessel.core.hosts import ring_rank
from tessel.protocol.heads import JobRecord, Member

_FEW_NODES, _FIRST_NODES = 64, 4
_DIAL_SECONDS = 10.0  # Hundreds of handshakes can take this long.


class Sessions:
    def __init__(self, job: JobRecord) -> None:
        self.listed: dict[str, Member] = {}  #: By the heads.
        self.wanted: dict[str, Member] = {}  #: Those of them to connect to. A change replaces it.
        self._is_wide = job.epoch > 1  # An earlier run's packs may be anywhere.
        self._seed = ring_rank(job.id)
        self._granted: set[str] = set()
        self._chosen: set[str] = set()  # Ever. A node that comes back may have the job's packs.
        self._due: dict[str, float] = {}  # By when those that were chosen late should have joined.

    @property
    def is_narrow(self) -> bool:
        return len(self.wanted) < len(self.listed)

    @property
    def other_cores(self) -> int:
        """Those of the nodes that it leaves alone."""
        return sum(self.listed[name].cores for name in self.listed.keys() - self.wanted.keys())

    def on_members(self, members: list[Member], now: float) -> None:
        self.listed = {member.name: member for member in members}
        self._choose(now)

    def on_grant(self, names: Iterable[str], now: float) -> None:
        if not self._granted.issuperset(names):
            self._granted.update(names)
            self._choose(now)

    def on_joined(self, name: str) -> None:
        self._due.pop(name, None)

    def widen(self, now: float) -> None:
        self._is_wide = True
        self._choose(now)

    def dialing(self, now: float) -> set[str]:
        """Return the nodes that have not joined only because they were chosen a moment ago."""
        self._due = {name: due for name, due in self._due.items() if now < due}
        return set(self._due)

    def _choose(self, now: float) -> None:
        names, is_large = set(self.listed), len(self.listed) > _FEW_NODES
        if is_large and not self._is_wide:
            ring = sorted(names, key=ring_rank)
            start = self._seed % len(ring)
            working = self._granted.union((ring * 2)[start : start + _FIRST_NODES])
            partners = (ring[at + 1 - len(ring)] for at, name in enumerate(ring) if name in working)
            names &= working.union(partners, self._chosen)
        if is_large:
            self._due |= dict.fromkeys(names - self._chosen, now + _DIAL_SECONDS)
        self._chosen |= names
        self.wanted = {name: member for name, member in self.listed.items() if name in names}
