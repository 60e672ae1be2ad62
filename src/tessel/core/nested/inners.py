"""Inner calls as rows of the graph.

Each is a row from `FAR` on, which is run, copied and recorded like a scout's attempt, and fenced
like one. It reads only blobs, and no row reads it. It never enters the ready queue: `outers` says
when and where it runs.

A done one is kept until its *owner*, the outer task's row, is done. So a second attempt of that
finds it here, and a resumed run finds its record.
"""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

import xxhash
from msgspec.structs import replace

from tessel.core.attempts import Stage, Unit
from tessel.core.columns import gather
from tessel.core.commits import Commits
from tessel.core.dispatch import Dispatcher
from tessel.core.graph import Graph
from tessel.core.hosts import Host
from tessel.core.ledger import Ledger
from tessel.core.resume import Resume
from tessel.core.tables import DONE, FAILED, WAITING
from tessel.protocol.ahead import INNER
from tessel.protocol.nested import Fate, InnerCall

if TYPE_CHECKING:
    from tessel.core.nested.outers import Outer

_MOST_ROWS = 2**18  # At once. Each takes about a kilobyte of our memory.


@dataclass(eq=False, slots=True)
class Inner:
    row: int
    owner: int
    key: bytes
    offered_at: float
    askers: dict["Outer", None] = field(default_factory=dict)  #: That want its answer.
    unit: Unit | None = None  #: Its latest.
    sends: int = 0
    fate: Fate = Fate.DONE  #: Once it has ended.
    stored_by: float = 0.0  #: If it is awaited, and has run.
    gives_up_at: float = 0.0  #: On a result that is out of reach.


class Inners:
    def __init__(
        self, graph: Graph, dispatcher: Dispatcher, commits: Commits, resume: Resume, ledger: Ledger
    ) -> None:
        self._graph, self._dispatcher, self._commits = graph, dispatcher, commits
        self._resume, self._ledger = resume, ledger
        self.by_row: dict[int, Inner] = {}
        self.counted = Counter[str]()
        self._by_owner = defaultdict[int, dict[bytes, Inner]](dict)
        self._kinds: dict[tuple[int, str], int] = {}  # By the owner's, and the function's name.

    def unfinished(self) -> int:
        return sum(self._graph.unfinished[kind] for kind in set(self._kinds.values()))

    def is_held(self, inner: Inner) -> bool:
        """Whether it has yet to be sent, or to be sent again."""
        is_waiting = self._graph.tasks.state[inner.row] == WAITING
        return is_waiting and inner.fate is Fate.DONE and inner.row in self.by_row

    def has_ended(self, inner: Inner) -> bool:
        return inner.fate is not Fate.DONE or self._graph.tasks.state[inner.row] >= DONE

    def enter(self, owner: int, call: InnerCall, blobs: list[int], now: float) -> Inner | None:
        """Return the call's row, which may be done already, or None if it can have none."""
        if known := self._by_owner[owner].get(call.key):
            self.counted["found again"] += self.has_ended(known)
            return known
        if len(self.by_row) >= _MOST_ROWS or not all(blobs):
            return None
        graph, kind = self._graph, self._kind_for(owner, call.name)
        try:
            fingerprint = graph.draft((kind, graph.tasks.site[owner], call.arguments, blobs, 1))
        except (OSError, OverflowError):  # TMPDIR is full, or the process has limits.
            return None
        inner = Inner(graph.enter_draft(), owner, call.key, now)
        self.by_row[inner.row] = self._by_owner[owner][call.key] = inner
        if record := self._resume.record_for_scout(fingerprint, blobs):
            self._resume.show(record, inner.row)
            self.counted["found again"] += 1
        return inner

    def send(self, inner: Inner, hosts: dict[Host, None], now: float) -> None:
        dispatcher, row = self._dispatcher, inner.row
        self._graph.take(row)
        plan = dispatcher.describe([row], dispatcher.estimates.seconds[self._graph.tasks.kind[row]])
        plan.body.ahead = INNER
        inner.unit, inner.sends = dispatcher.send_inner(plan, hosts, now), inner.sends + 1
        inner.stored_by = 0.0

    def give_up(self, inner: Inner, fate: Fate) -> None:
        """Stop its unit, unless that is on its way to the ledger."""
        if inner.unit and inner.unit.stage is not Stage.RECORDING:
            self._commits.squash(inner.unit)
        inner.fate = fate

    def forget(self, inner: Inner) -> None:
        """It must have no askers. If it is on its way to the ledger, a later `sweep` does this."""
        graph, row = self._graph, inner.row
        self.give_up(inner, Fate.DECLINED)
        if graph.tasks.state[row] == WAITING:
            graph.finish([row])
        elif graph.tasks.state[row] == DONE:
            self._ledger.batch.revoked.append(graph.tasks.fingerprint[row])
        elif graph.tasks.state[row] != FAILED:
            return
        made = [graph.tasks.ticket[row], *graph.outputs(row)]
        if graph.tasks.state[row] == FAILED:  # It has kept all that it stored.
            made += [version for version in made if graph.versions.extent[version]]
        graph.release(made)
        del self.by_row[row], self._by_owner[inner.owner][inner.key]

    def sweep(self, *, spares_none: bool) -> None:
        """Forget those that nobody asks for, if their owners will not run again."""
        owners = list(self._by_owner)
        for owner, state in zip(owners, gather(self._graph.tasks.state, owners), strict=True):
            if state >= DONE or spares_none:
                for inner in [each for each in self._by_owner[owner].values() if not each.askers]:
                    self.forget(inner)
            if not self._by_owner[owner]:
                del self._by_owner[owner]

    def _kind_for(self, owner: int, name: str) -> int:
        """It has its owner's code and claims, as it would inline, but is timed by itself."""
        outer = self._graph.tasks.kind[owner]
        if (outer, name) not in self._kinds:
            kind = self._graph.kinds[outer]
            digest = xxhash.xxh3_64_intdigest(name.encode(), kind.digest)
            kind = replace(kind, name=name, digest=digest, retries=0, duration=0.0)
            self._kinds[outer, name] = self._dispatcher.enter_kind(kind)
        return self._kinds[outer, name]
