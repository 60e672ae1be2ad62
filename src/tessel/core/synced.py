"""Values that the script has synced. A resumed script asks for them again, so they are kept.

Where that would stop the job for room, those that nothing else needs go, largest first. A resume
must then make them again, with all that they came from, so that is the last remedy of all.
"""

from array import array
from collections import Counter
from collections.abc import Iterable

from tessel.core.graph import Graph
from tessel.core.step import Outbox

_STORED_OVER_WORTHWHILE = 100  # To free less would cost a resume much, and save no job.


class Synced:
    def __init__(self, graph: Graph, outbox: Outbox) -> None:
        self.has_given_way = False
        self._graph, self._outbox = graph, outbox
        self._kept = array("i")  # A version for each of our references.

    def keep(self, versions: Iterable[int]) -> None:
        references = self._graph.versions.references
        for version in versions:
            if version > 0:
                references[version] += 1
                self._kept.append(version)

    def give_way(self, live_bytes: int, in_use: set[int]) -> None:
        """Free half of their bytes."""
        versions, counts = self._graph.versions, Counter(self._kept)
        sizes = {
            version: versions.size[version]
            for version, count in counts.items()
            if versions.extent[version] and versions.references[version] == count
            if version not in in_use
        }
        left = total = sum(sizes.values())
        if total * _STORED_OVER_WORTHWHILE <= live_bytes:
            return
        for version in sorted(sizes, key=sizes.__getitem__, reverse=True):
            if 2 * left > total:
                left -= sizes[version]
                self._graph.release([version] * counts.pop(version))
        self._kept = array("i", counts.elements())
        if not self.has_given_way:
            self.has_given_way = True
            self._outbox.notify(
                "the nodes' disks are full, so values that the script has synced and dropped are"
                " no longer kept. A resume would have to make them again"
            )
