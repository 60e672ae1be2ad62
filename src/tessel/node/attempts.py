"""What a node must remember of a unit in order to offer it to another master."""

from array import array
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import partial

import msgspec

from tessel.protocol.nodes import Run
from tessel.protocol.offers import Offer, digest
from tessel.protocol.work import Body, Kind, Outcome, Stored
from tessel.store.parts import checksum

_FINGERPRINT_BYTES = 8


@dataclass(slots=True)
class Attempt:
    """Some of the calls of a Run. However often it is adopted, it keeps that one's numbers."""

    run: Run
    epoch: int
    kinds: dict[int, Kind]
    places: Sequence[int]  #: In the body.
    earlier: Sequence[Stored] = ()  #: What the calls before them have handed over.

    @classmethod
    def whole(cls, run: Run, epoch: int, kinds: dict[int, Kind]) -> "Attempt":
        return cls(run, epoch, kinds, range(len(run.fingerprints) // _FINGERPRINT_BYTES))

    def only(self, places: Sequence[int]) -> "Attempt":
        return replace(self, places=places)

    def after(self, outcome: Outcome) -> "Attempt":
        """Return what the worker goes on with."""
        places = self.places[outcome.count : outcome.count + outcome.continuing]
        return replace(self, places=places, earlier=outcome.stored)

    @property
    def is_self_contained(self) -> bool:
        """Whether it has only inputs that an offer sums up, and none lies in the user's folder."""
        body = msgspec.msgpack.decode(self.run.body, type=Body)
        has_more = body.starts or body.given or body.remade or body.ahead
        return not (has_more or any(want.loan for want in self.run.inputs))

    def offer(self, number: int, seconds: float, cores: int, *, is_passed_on: bool) -> Offer:
        body, own = msgspec.msgpack.decode(self.run.body, type=Body), set(self.places)
        calls, fingerprints = [body.calls[at] for at in self.places], array("Q")
        fingerprints.frombytes(self.run.fingerprints)
        checksums = {version: place[3] for version, place in body.places.items()}
        checksums |= {version: checksum(data) for version, data in body.inline.items()}
        checksums |= {entry[0]: entry[4] for entry in self.earlier}
        made = {v for call in calls for v in call.outputs}
        # A worker stores what a call that it does not reach would have read.
        made -= {v for at, call in enumerate(body.calls) if at not in own for v in call.inputs}
        sum_up = partial(digest, calls, self.kinds, lambda version: checksums.get(version, 0))
        return Offer(
            number,
            self.epoch,
            [fingerprints[at] for at in self.places],
            [call.ticket for call in calls],
            sum_up(),
            sorted(made.intersection(body.unstored)),
            self.run.floor,
            seconds,
            cores,
            sum_up(is_loose=True) if is_passed_on else 0,
        )
