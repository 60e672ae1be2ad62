"""What is said about the user's own files, so that their bytes need not pass through the script.

Paths are bytes, since a file's name need not be UTF-8.
"""

from enum import IntEnum

from tessel.protocol.framing import Message, Record

#: A version of a path is staged if it is at least this large. Others travel in batches.
STAGED_BYTES = 2**20


class Stage(Message):
    """Has versions unpacked on their paths' file systems, as soon as they are done.

    Each gets one Staged, or is named in a Small. None is kept alive or made again for it.
    """

    new: dict[bytes, list[int]]  #: By the folder to put them in.
    due: list[int]  #: The script is waiting for these.
    dropped: list[int]


class Staged(Message):
    version: int
    path: bytes = b""  #: Empty if it could not be done.
    tail: bytes = b""  #: The version's bytes after its files' contents.
    checksum: int = 0  #: Of the bytes that packing those files would give.
    is_lent: bool = False  #: The path is a Loan's, and must not be moved.


class Small(Message):
    """These are done, and too small to be staged one by one. The script may fetch them."""

    versions: list[int]


class Late(IntEnum):
    ADDED = 0  #: A helper has added to a log.
    DURING = 1  #: One has changed the path during the call, perhaps unasked. Any data were added.
    SIGNAL = 2  #: The running call has made the file, and is polling.
    LOST = 3  #: A helper has written it, and no call can take that.
    UNBOUND = 4  #: A helper has missed a global, which is named in place of a path.
    STAYS = 5  #: The worker has one that may wake unasked. The node and the master keep this,
    DIED = 6  #: and pass it on in this form if they lose that worker.
    LEFT = 7  #: The worker has its first helper, so it is due a `LastLook`.
    PRINTED = 8  #: A helper has printed or logged this, and no call will bring it.


class LateWrite(Message):
    """From a worker to the script, about a write that a call's ticket may not bring."""

    how: Late
    ticket: int  #: Of the worker's latest call.
    path: bytes
    data: bytes
    helper: str
    starter: int  #: The ticket of the call that left that running,
    call: str = ""  #: which the master describes.
    attempt: int = 0  #: A number that this attempt's ticket has too.
    #: Of what the attempt left there. 0 if it changed nothing, and None if that says too little.
    digest: int | None = None
    site: int = 0  #: Of `starter`. The master fills it in.
    is_users: bool = False  #: The helper runs the user's code or program, and so may owe a file.


class LastLook(Message):
    """From a script that is ending, by way of its master and nodes, to workers with helpers.

    Workers and nodes send it back, after any `LateWrite` that they had yet to tell of.
    """

    request: int


class Loan(Record):
    """A user's file that stands for a blob or a version: their bytes are its own, and a tail."""

    path: bytes  #: Empty while the file is being moved.
    tail: bytes


class Lend(Message):
    """Says where the file is now. A version that has one needs no copy in the stores."""

    version: int
    loan: Loan | None  #: None once nothing is likely to want it.
    is_guess: bool = False  #: It was at the version's path. That helps only if the stores lack it.


class Reclaim(Message):
    """The script is about to change a lent file. The answer comes when no task depends on it."""

    request: int
    version: int
