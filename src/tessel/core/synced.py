"""The values that the script has synced, which a resumed script will ask for again.

They are kept while there is room, so that a resumed run skips their tasks and sees the same bytes.
When they are what fills the stores, the oldest go, and lineage makes them again if need be. Small
ones share extents and always stay. See `journal/bounds-in-bytes.md`.
"""

from tessel.core.graph import Graph
from tessel.core.lineage import Lineage
from tessel.core.space import Space
from tessel.core.step import Outbox
from tessel.core.tables import DONE
from tessel.wire.work import SMALL_BYTES

_COPIES = 2
_MOST_OF_THE_STORES = 0.85


class Synced:
    def __init__(self, graph: Graph, lineage: Lineage, space: Space, outbox: Outbox) -> None:
        self._graph, self._lineage, self._space, self._outbox = graph, lineage, space, outbox
        self.has_shed = False
        self._sizes: dict[int, int] = {}  # Oldest first. Each has one reference from here.
        self._bytes = 0
        self._remade: set[int] = set()
        self._most_capacity = 0  # So that a disk that others fill for a moment costs us nothing.

    def on_asked(self, versions: list[int]) -> None:
        """Hold the versions, for good unless `on_delivered` follows."""
        columns, state = self._graph.versions, self._graph.tasks.state
        references, extent = columns.references, columns.extent
        for version in versions:
            if version > 0:
                references[version] += 1
        if self._graph.skipped:
            for version in [version for version in versions if version > 0 and not extent[version]]:
                task = columns.producer[version]
                if state[task] == DONE or task in self._lineage.revived:
                    self._remade.add(version)

    def on_delivered(self, versions: list[int]) -> None:
        """The script has these, or they are on the master's disk."""
        sizes = self._graph.versions.size
        for version in [v for v in versions if v > 0 and sizes[v] > SMALL_BYTES]:
            if version in self._sizes:
                self._graph.release([version])
            elif version in self._remade and self._space.tight:
                # An earlier run had no room for it either, and filled the stores with later ones.
                self._release([version])
            else:
                self._sizes[version] = sizes[version]
                self._bytes += sizes[version]
            self._remade.discard(version)

    def tick(self) -> None:
        self._most_capacity = max(self._most_capacity, self._space.capacity or 0)

    def make_room(self) -> None:
        """A write has failed for lack of it."""
        if _COPIES * self._bytes > _MOST_OF_THE_STORES * self._most_capacity:
            self.shed(self._bytes // 2)

    def shed(self, kept_bytes: int = 0) -> bool:
        """Let the oldest go, as soon as nothing else needs them. Return whether there were any."""
        leaving = []
        for version, size in self._sizes.items():
            if self._bytes <= kept_bytes:
                break
            leaving.append(version)
            self._bytes -= size
        for version in leaving:
            del self._sizes[version]
        self._release(leaving)
        return bool(leaving)

    def _release(self, versions: list[int]) -> None:
        self._graph.release(versions)
        if versions and not self.has_shed:
            self.has_shed = True
            self._outbox.notify(
                "the nodes are short of room, so the oldest values that the script has synced are"
                " freed. A resumed run would compute those again."
            )
