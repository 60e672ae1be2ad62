"""A worker's side of a crew (see `tessel.core.crews`): values to and from the other lanes.

An output that only the crew reads is held back from the store. It is dropped if every lane that
reads it says that it has run all its calls, and is stored after all if any does not.
"""

import math
from collections.abc import Sequence
from itertools import chain

from tessel.protocol.work import GIVE_UP, LARGE_BYTES, SATISFIED, Body, Feed, Lane, Part, Stored
from tessel.store.parts import Buffer
from tessel.worker.storage import Outputs


class LaneOutputs(Outputs):
    takes_recipes = False

    def __init__(self, folder: str, body: Body, lane: Lane) -> None:
        super().__init__(folder)
        self.given_up = False  #: The node has said to wait no longer.
        self._fed = 0  # Other lanes may have read the outputs of this many calls.
        self._body, self._lane = body, lane
        self._awaited, self._passing = set(lane.awaited), set(lane.passing)
        self._unsatisfied = len(set(chain.from_iterable(lane.readers.values())))
        self._held: dict[int, bytes] = {}
        self._feeds: list[Feed] = []

    def add(self, version: int, buffers: Sequence[Buffer]) -> None:
        if version not in self._lane.readers or sum(map(len, buffers)) >= LARGE_BYTES:
            super().add(version, buffers)  # If it is too large to feed, its readers will give up.
            return
        data = b"".join(buffers)
        self._feeds.append(Feed(self._lane.readers[version], version, data))
        if version in self._passing:
            self._held[version] = data
        else:
            super().add(version, [data])

    def take(self, below: float = math.inf) -> tuple[list[Stored], list[Part]]:
        for version in list(self._held):
            if version < below:
                super().add(version, [self._held.pop(version)])
        return super().take(below)

    def take_feeds(self, count: int) -> list[Feed]:
        """Return what to send, now that `count` calls have succeeded."""
        feeds, self._feeds = self._feeds, []
        if feeds:
            self._fed = count
        if count == len(self._body.calls) and self._lane.sources:
            feeds.append(Feed(self._lane.sources, SATISFIED, b""))
        return feeds

    def separable(self, limit: int) -> int:
        """As `Body.separable`. The calls after those leave the crew, so none may have fed it."""
        count = self._body.separable(limit)
        return count if count >= self._fed else 0

    def receive(self, feed: Feed) -> None:
        if feed.version == GIVE_UP:
            self.given_up = True
        elif feed.version == SATISFIED:
            self._unsatisfied -= 1
        else:
            self._body.inline[feed.version] = feed.data
            self._awaited.discard(feed.version)

    def may_go_on(self, count: int) -> bool:
        """Whether the call after `count` has its inputs or, after the last, the unit may end."""
        if count < len(self._body.calls):
            return self._awaited.isdisjoint(self._body.calls[count].inputs)
        if not self._unsatisfied:
            self._held.clear()
        return not self._held
