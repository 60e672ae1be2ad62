"""Values that the script has synced. A resumed script asks for them again, so they are kept.

Where that would stop the job for room, the large ones are kept no longer, nor are any later ones of
their size. A resume must make them again, with all that they came from, so that is the last remedy.
"""

import math
from array import array
from collections import Counter
from collections.abc import Iterable

from tessel.core.graph import Graph
from tessel.core.step import Outbox

_ALL_OVER_NEGLIGIBLE = 100  # To free such a share would cost a resume much, and save no job.


class Synced:
    def __init__(self, graph: Graph, outbox: Outbox) -> None:
        self._graph, self._outbox = graph, outbox
        self._kept = array("i")  # A version for each of our references.
        self._too_large = math.inf

    def hold(self, versions: Iterable[int]) -> None:
        """The script has asked for these."""
        references = self._graph.versions.references
        for version in versions:
            if version > 0:
                references[version] += 1

    def keep(self, held: Iterable[int]) -> None:
        """It has been given them."""
        sizes = self._graph.versions.size
        for version in held:
            if version > 0 and sizes[version] < self._too_large:
                self._kept.append(version)
            elif version > 0:
                self._graph.release([version])

    def give_way(self, live_bytes: int) -> None:
        versions = self._graph.versions
        sizes = sorted(
            versions.size[version]
            for version, count in Counter(self._kept).items()
            if versions.extent[version] and versions.references[version] == count
        )
        left = sum(sizes)
        if left * _ALL_OVER_NEGLIGIBLE <= live_bytes:
            return
        if self._too_large == math.inf:
            self._outbox.notify(
                "the nodes' disks are full, so values that the script has synced and dropped are"
                " no longer kept. A resume would have to make them again"
            )
        while left * _ALL_OVER_NEGLIGIBLE > live_bytes:
            self._too_large = sizes[-1]
            left -= sizes.pop()
        held, self._kept = self._kept, array("i")
        self.keep(held)
