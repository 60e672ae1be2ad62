"""The outcomes of finished turns, until they go back as one unit; see `tours`."""

from array import array
from operator import attrgetter

import msgspec

from tessel.node.bundles import merge
from tessel.protocol.nodes import Run
from tessel.protocol.work import SMALL_BYTES, Body, Call, Finished, Part, Stored
from tessel.store.parts import checksum, remove_files

# A leg is full at any of these. Its small versions should fit in the message that reports it.
_MAX_SMALL_BYTES, _MAX_MEMORY_BYTES, _MAX_FILE_BYTES = 200_000, 256 * 2**20, 2**30
_NOTHING = Part(0, 0)


class Holdings:
    def __init__(self) -> None:
        self.calls: list[Call] = []
        self.outputs: dict[int, Part] = {}  #: By version.
        self.load = 0.0  #: Of those, as a part of what a leg may hold.
        self.is_deferred = False  #: Legs leave it out, since it would store a large state.
        self.may_be_stale = False  #: Its last turn read undeclared files.
        self._read: dict[int, int] = {}  # The inputs' checksums.
        self._turns: list[tuple[list[int], Finished]] = []

    def __bool__(self) -> bool:
        return bool(self.calls)

    def add(self, calls: list[Call], read: dict[int, int], finished: Finished) -> dict[int, Part]:
        """Take a turn, whose inputs had these checksums. Return its outputs."""
        outcome, parts = finished.outcome, finished.parts
        small = parts[0].data
        outputs = {
            version: parts[index] if index else Part(size, digest, small[start : start + size])
            for version, index, start, size, digest in outcome.stored
        }
        outcome.stored, self.may_be_stale = [], outcome.may_be_stale
        self.calls += calls
        self.outputs |= outputs
        self.load += sum(map(_load_of, outputs.values()))
        self._read |= read
        self._turns.append(([call.ticket for call in calls], Finished(outcome, [_NOTHING])))
        return outputs

    def drop(self, version: int) -> None:
        """Its last reader has run, and nothing else can name it."""
        if part := self.outputs.pop(version, None):
            self.load -= _load_of(part)
            remove_files([part])

    def update(self, other: "Holdings") -> None:
        self.calls += other.calls
        self.outputs |= other.outputs
        self._read |= other._read
        self._turns += other._turns

    def describe(self, number: int, floor: int) -> Run:
        """Return a Run of these calls, with just enough in it for an offer; see `attempts`."""
        calls = sorted(self.calls, key=attrgetter("ticket"))
        unstored = [v for call in calls for v in call.outputs if v not in self.outputs]
        places = {version: (0, 0, 0, digest) for version, digest in self._read.items()}
        body = msgspec.msgpack.encode(Body(calls, unstored, {}, places, 0.0))
        fingerprints = array("Q", [call.fingerprint for call in calls]).tobytes()
        return Run(number, calls[0].kind, [], body, False, fingerprints=fingerprints, floor=floor)

    def finish(self) -> Finished:
        outcome, small, large = merge(self._turns).outcome, bytearray(), list[Part]()
        starts: dict[bytes, int] = {}  # Most reports are alike.
        stored: list[Stored] = []
        for version in sorted(self.outputs):
            part = self.outputs[version]
            if part.size > SMALL_BYTES:
                large.append(part)
                stored.append((version, len(large), 0, part.size, part.checksum))
            else:
                if (start := starts.setdefault(part.data, len(small))) == len(small):
                    small += part.data
                stored.append((version, 0, start, part.size, part.checksum))
        outcome.stored = stored
        return Finished(outcome, [Part(len(small), checksum(small), bytes(small)), *large])


def _load_of(part: Part) -> float:
    if part.size <= SMALL_BYTES:
        return part.size / _MAX_SMALL_BYTES
    return part.size / (_MAX_FILE_BYTES if part.path else _MAX_MEMORY_BYTES)
