"""The conversation between a node and a job's template process, one message a packet."""

import signal

import msgspec

from tessel.protocol.framing import Message
from tessel.protocol.work import Contact

MAX_PACKET_BYTES = 2**16
BROKEN_STATUS = 70  #: A worker exits with this after an error in its own code.
#: Those that people and batch systems send, and that no mistake in a task's code brings about.
OUTSIDE_SIGNALS = (
    *(signal.SIGKILL, signal.SIGTERM, signal.SIGINT, signal.SIGHUP),
    *(signal.SIGQUIT, signal.SIGUSR1, signal.SIGUSR2),
)


class Lead(Message):
    """The role of a worker whose task has several nodes. See `tessel.worker.ranks`."""

    job: str
    attempt: tuple[int, int, int]  #: The epoch, the task and the unit.
    contacts: list[Contact]


class Assist(Message):
    """The role of a worker on each of that task's other nodes."""

    host: str  #: To listen on.
    devices: list[str] | None


Role = Lead | Assist | None


class Fork(Message):
    """Start a worker. Its socket and its gauge come with the packet."""

    worker: int
    role: Role = None
    devices: list[str] | None = None  #: All the GPUs that it is to see, from its first import on.


class Kill(Message):
    worker: int


class Forked(Message):
    worker: int
    pid: int


class Exited(Message):
    worker: int
    status: int  #: Negative for a signal.
    met_full_disk: bool = False  #: It died of SIGBUS, with no room left for its files.


class Unprepared(Message):
    reason: str


encode = msgspec.msgpack.encode
decode_order = msgspec.msgpack.Decoder(Fork | Kill).decode
decode_news = msgspec.msgpack.Decoder(Forked | Exited | Unprepared).decode
