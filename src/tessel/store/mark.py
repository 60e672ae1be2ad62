"""A node's memory of how far a job's records had got, by which older ones are recognised.

A mark can stop a job, so one that is damaged must count as none. That costs only a second line of
defence: other nodes have marks too, and the next append brings a new one.
"""

from typing import NamedTuple

from tessel.protocol.nodes import Position
from tessel.store.parts import checksum


class Mark(NamedTuple):
    epoch: int = 0
    position: Position = Position()

    def encode(self) -> bytes:
        """All have one length, within a sector, so that one can overwrite another in place."""
        text = b"%20d %20d %20d" % (self.epoch, self.position.length, self.position.digest)
        return b"%s %016x\n" % (text, checksum(text))


def decode_mark(data: bytes) -> Mark:
    try:
        epoch, *position = map(int, data.split()[:3])
    except ValueError:
        return Mark()
    mark = Mark(epoch, Position(*position))
    first_format = b"%20d %20d\n" % (epoch, mark.position.length)  # Up to release 0.2.0.
    return mark if data.startswith(mark.encode()) or data == first_format else Mark()
