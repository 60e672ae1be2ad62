"""The conversation between a node and a *branch*: its process for one admitted account.

The account can take its own branch over, so every figure from one has bounds.
"""

from typing import Annotated

import msgspec

from tessel.protocol.framing import Message, Record
from tessel.protocol.heads import JobsEnded, Member, RunsCancelled

MAX_PACKET_BYTES = 2**16
MOST = 2**48
Amount = Annotated[int, msgspec.Meta(ge=0, le=MOST)]
Measure = Annotated[float, msgspec.Meta(ge=0, le=MOST)]


class Assignment(Record):
    """The first packet to a branch. Each later one brings a connection."""

    member: Member
    folder: bytes
    local: bytes | None
    store_limit: int


class Claimed(Message):
    """This and the next four stand for the methods of `tessel.node.cores.Cores`."""

    tenant: int
    cores: Measure


class Left(Message):
    tenant: int


class Queued(Message):
    tenant: int
    booking: int
    cores: Amount
    memory: Annotated[int, msgspec.Meta(ge=0)]
    seconds: Measure
    gpus: Amount = 0
    may_overbook: bool = False


class HandedOver(Message):
    tenant: int
    booking: int


class Released(Message):
    booking: int


class Report(Message):
    """See `tessel.protocol.heads.NodeStatus`."""

    stored_bytes: Amount = 0
    sent_bytes: Amount = 0
    jobs: dict[str, Amount] = msgspec.field(default_factory=dict)
    orphaned: list[str] = msgspec.field(default_factory=list)
    disk_bytes: Amount = 0
    awaited_cores: dict[int, Amount] = msgspec.field(default_factory=dict)  #: By tenant.


class MemoryUse(Message):
    """One process's, with its workers, or the sum for the others. See `tessel.node.budget`."""

    used: Amount = 0
    charged: Amount = 0  #: With what its running units are expected to reach.
    busy: Amount = 0  #: How many of these processes run a unit.
    wanted: Amount = 0  #: By a unit that does not fit,
    waited: Measure = 0  #: and for how many seconds.


class Started(Message):
    booking: int
    devices: list[str]


class Standing(Message):
    """Sent at each of the node's ticks."""

    shares: dict[int, tuple[int, int]]  #: By tenant: the cores that are due, and within reach.
    are_wanted: bool
    others_bytes: int  #: What the rest of the node has on the disk,
    most_stored: int  #: and its largest job.
    others_memory: MemoryUse = msgspec.field(default_factory=MemoryUse)


Booked = Claimed | Left | Queued | HandedOver | Released
FromBranch = Booked | Report | MemoryUse
ToBranch = Started | Standing | JobsEnded | RunsCancelled
