"""Calls inside a task: what its worker and the master say to each other, by way of its node.

The *outer* task's worker makes *requests*, from its first `Offer` to its `Leave`. The master
answers a call at most once unasked, and always if it is awaited. Any answer may be that the call
has not run, and the outer task then runs it inline. See `tessel.worker.nested`.
"""

from enum import IntEnum

from tessel.protocol.framing import Message, Record
from tessel.protocol.work import Part

BRIEF_SECONDS = 0.02  #: A shorter call is not worth another slot.
MOST_BYTES = 64 * 2**20  #: Of a call's arguments, and of its result. Both pass through the master.

PieceName = tuple[int, int]  #: A checksum and a size.


class InnerCall(Record):
    key: bytes  #: The same for the same call in each attempt of the outer task.
    name: str
    arguments: bytes
    pieces: list[PieceName]  #: Its inputs.


class Offer(Message):
    """Calls that the outer task is expected to make. They may take idle slots."""

    ticket: int  #: The outer task's.
    call: InnerCall
    parts: list[Part]  #: The pieces that have not been sent,
    forgets: bool = False  #: and whether the earlier ones will not be named again.


class Await(Message):
    """The outer task has reached a call, and needs no slot until the answer."""

    key: bytes


class Withdraw(Message):
    """The outer task wants no answers to these calls."""

    keys: list[bytes]


class Leave(Message):
    """The outer task has ended. Its node answers with the same, and sends nothing more."""

    is_lost: bool = False  #: It may run again.


Request = Offer | Await | Withdraw | Leave


class Asked(Message):
    """A node passes a request on."""

    unit: int
    cores: int  #: That the unit has.
    request: Request


class RanInline(Message):
    """A line of a task has made long calls, one after another."""

    file: str
    line: int
    name: str  #: Of the task that it called.
    count: int
    seconds: float
    advice: str  #: Why, and what would change that.


class Fate(IntEnum):
    DONE = 0
    DECLINED = 1  #: It has not run, or its result is out of reach.
    FAILED = 2  #: It raised, or crashed.
    ENDED = 3  #: Its worker was ended, as it is before a use of a file, a program or a server.


class Answer(Message):
    """Master to worker. If the call was awaited, the unit takes its cores back on the way."""

    unit: int
    key: bytes
    fate: Fate
    was_awaited: bool = False
    report: bytes = b""
    value: bytes = b""
    errors: bytes = b""  #: What it wrote to standard error.


class Started(Message):
    """Master to worker: a call has a slot, or has ended. Any other can run inline unasked."""

    unit: int
    key: bytes


class Lend(Message):
    """Master to node: a unit waits, so others may have its cores."""

    unit: int


class Rush(Message):
    """Master to node: start a unit even if no core is free. A task has lent its own, and waits."""

    unit: int


FromMaster = Answer | Started | Lend | Rush
