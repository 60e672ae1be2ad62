"""What masters and nodes say to nodes, and what nodes answer."""

from enum import Enum

import msgspec

from tessel.wire.framing import Address, Message, Record
from tessel.wire.work import Define, Outcome, Setup


class Extent(msgspec.Struct, array_like=True, gc=False, frozen=True):
    """A run of stored bytes: one version, or all of a unit's small ones.

    A pack's number holds the epoch that made it, and offsets are never reused, so the name stands
    for the same bytes on every node and for all time.
    """

    pack: int
    offset: int
    size: int
    checksum: int


class Want(Record):
    """An extent, and who to ask for it."""

    extent: Extent
    sources: list[Address]
    #: Whom to ask before the sources, for each lane: chunk `n` is in lane `n % len(routes)`. They
    #: may themselves still be fetching it.
    routes: list[list[Address]] = msgspec.field(default_factory=list)


def pack_number(epoch: int, counter: int) -> int:
    return epoch << 32 | counter


def pack_epoch(pack: int) -> int:
    return pack >> 32


class Attach(Message):
    """A master's first message. A caretaker has no setup, and only ever adds copies."""

    job: str
    user: str
    epoch: int
    setup: Setup | None
    node: str = ""  #: Who is meant. Another node may have come to listen at its address.
    next_pack: int = 0  #: The master has stopped counting on the node to mirror any before this.
    #: The master's machine, and its folder of blobs. A node there reads them in place.
    spool: tuple[str, str] | None = None


class Claim(Message):
    """The job's weight when jobs compete for the node. Without one, it expects to run nothing."""

    cores: float


class Open(Message):
    """Seal the pack that outputs go to, and start this one."""

    pack: int
    partner: Address


class Seal(Message):
    """Seal the pack that outputs go to. No more work follows before the next Open."""


class Crew(Record):
    """What a node needs to know of a unit that is a lane."""

    first: int  #: The unit that is lane 0. The others follow it.
    mates: dict[int, Address]  #: The nodes of the lanes that this one deals with.
    patience: float  #: How long after its start it may go on waiting for them.


class Run(Message):
    unit: int
    kind: int  #: Whose claims and limits apply.
    inputs: list[Want]
    body: bytes
    urgent: bool  #: Somebody may be waiting for it to be done.
    crew: Crew | None = None
    #: For a bundle: each piece's calls, by place in the body. Their numbers follow the unit's.
    pieces: list[list[int]] = msgspec.field(default_factory=list)
    seconds: float = 0.0  #: Expected, if there is anything to go by.


class Cancel(Message):
    unit: int


class Recall(Message):
    """Give back units that have not started, up to this many cores' worth."""

    cores: int
    widest: int  #: The most cores that one of them may claim.


class Hold(Message):
    """Make these extents of a sealed pack durable, fetching those that are absent or damaged."""

    pack: int
    extents: list[Extent]  #: All that are live. A master's Hold erases the rest.
    sources: list[Address]
    doubted: list[Extent]  #: Read these again, even if they were checked before.


class Free(Message):
    """Erase extents and whole packs."""

    extents: list[Extent]
    packs: list[int]
    position: int  #: The length of the ledger that allows it.


class Vacate(Message):
    """To a draining node: all that the sender knows it to have of the job is safe elsewhere.

    From a master, that is everything, and the node erases it. From a caretaker it only ends the
    wait: a paused master may yet commit what the ledger lacks.
    """


class Discard(Message):
    """The job has finished. The node closes the connection when its data is gone."""


class Ping(Message):
    """Asks for a Pong, which shows that the node has outlived all that the sender knows of."""


class Read(Message):
    """Ask for one chunk of an extent."""

    request: int
    job: str
    extent: Extent
    position: int
    patient: bool  #: Wait a little even if the extent is not yet on its way.


class Keep(Message):
    """Writer to partner: make these extents durable. Those without data are to be fetched."""

    request: int
    job: str
    extents: list[Extent]
    data: list[bytes | None]
    writer: Address


class Relay(Message):
    """A Feed on its way to lanes on another node. It is not answered."""

    job: str
    epoch: int
    units: list[int]
    version: int
    data: bytes


class Reply(Message):
    """Answers a Read with the chunk, or a Keep with no bytes. None means that it failed."""

    request: int
    data: bytes | None


FromMaster = Define | Claim | Open | Seal | Run | Cancel | Recall | Hold | Free | Vacate | Discard
ToNode = Attach | Ping | FromMaster | Read | Keep | Relay


class Attached(Message):
    packs: list[int]  #: Those of which the node has anything, checked or not.
    epoch: int  #: The highest that the node has seen,
    position: int  #: and the longest ledger that it has obeyed.


class Unfit(Message):
    """The node cannot run this job's tasks. It can still hold its data."""

    reason: str


class Ran(Message):
    unit: int
    outcome: Outcome
    pack: int
    extents: list[Extent]  #: One for each part.
    small: bytes | None  #: The first part, if it is short, for the master to pass on.


class Split(Message):
    """Some of a bundle's pieces are now one unit of their own. News of it follows."""

    bundle: int
    unit: int
    tickets: list[int]
    pieces: int


class Cause(Enum):
    RECALLED = 0
    NO_INPUT = 1  #: No source gave the input.
    FULL = 2  #: The disk is full.
    KILLED = 3  #: Something outside killed the worker.
    CRASHED = 4  #: The task ended its process, or broke its own limits.


class Returned(Message):
    """A unit left no outcome."""

    unit: int
    cause: Cause
    detail: str = ""
    missing: Extent | None = None


class Stored(Message):
    """The first `count` outcomes written to the pack are synced on both of its holders."""

    pack: int
    count: int
    stored_bytes: int


class Stranded(Message):
    """The pack's partner has failed to keep something, and will be sent no more."""

    pack: int


class Sealed(Message):
    """Nothing more will be written to the pack, and the writer's copy is synced."""

    pack: int


class Held(Message):
    pack: int
    missing: list[int]  #: Offsets.


class Usage(Message):
    share: int  #: Cores that are due to the job.
    blocked: int  #: Those of them that it won't get soon, since others' long units have them.
    stored_bytes: int
    room: int  #: Bytes that the node can take before it is into its reserve. May be negative.


class Pong(Message):
    pass


class Stderr(Message):
    data: bytes


FromNode = (
    Attached
    | Unfit
    | Split
    | Ran
    | Returned
    | Stored
    | Stranded
    | Sealed
    | Held
    | Usage
    | Pong
    | Stderr
)
