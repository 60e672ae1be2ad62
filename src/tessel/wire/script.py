"""The conversation between a script's process and its master."""

import msgspec

from tessel.wire.framing import Message, Record
from tessel.wire.insight import Observe, Snapshot
from tessel.wire.work import Define, Part, Setup

#: What an unfinished task, each of its inputs and each of its versions take of the window.
TASK_BYTES, INPUT_BYTES, VERSION_BYTES = 64, 12, 44


class Start(Message):
    cluster: str  #: The cluster's directory.
    job: str
    fresh: bool
    window: int
    setup: Setup


class Site(Message):
    """Names the next call site. Sites are numbered from 0."""

    file: str
    line: int


class Put(Message):
    """Supplies the next blob. Blobs are numbered down from -1."""

    part: Part


class Submit(Message):
    """A batch of calls, and then the versions that the script can no longer name."""

    #: Kind, site, encoded arguments, input versions, number of outputs.
    calls: list[tuple[int, int, bytes, list[int], int]]
    dropped: list[int]


class Fetch(Message):
    """Asks for versions once they are done. They are then kept until the job ends."""

    request: int
    versions: list[int]
    partial: bool  #: Give what a task that raised left in its outputs, not its failure.
    #: The answer goes on with these, as far as they are done and the master has their bytes.
    ahead: list[int] = msgspec.field(default_factory=list)


class Release(Message):
    """The script has opened the regions that a Fetch gave it."""

    request: int


class Note(Message):
    """Records a few bytes in the ledger, for the job's later runs."""

    request: int
    key: str
    value: bytes


class Fence(Message):
    """Asks whether this run still owns the job."""

    request: int


class End(Message):
    request: int
    finished: bool  #: The job is over, and everything that it stored can go.


ToMaster = Start | Define | Site | Put | Submit | Fetch | Release | Note | Fence | End | Observe


class Ready(Message):
    job_id: str
    epoch: int  #: 1 on a job's first run.
    notes: dict[str, bytes]
    spool: str  #: A folder for the files of large blobs.


class Report(Record, tag=True):
    """What a task printed or raised, or why it gave no answer."""

    ticket: int
    kind: int
    site: int
    failed: bool
    data: bytes  #: From the worker. Empty after a crash.
    crash: str  #: How the task's process ended, if it died under it.


class Region(Record, tag=True):
    """A large value, in a file on this machine."""

    path: str
    start: int
    size: int


class Values(Message):
    """Part of the answer to a Fetch, from position `first` on. A Report stands for a failure,
    and a number for the Report with that ticket, which this answer has given already."""

    request: int
    first: int
    values: list[bytes | Region | Report | int]


class Piece(Message):
    """More of the start of a long report. The next Report with this ticket has the end."""

    ticket: int
    data: bytes


class Answer(Message):
    """Ends a request."""

    request: int


class Progress(Message):
    settled: int  #: Every task with a lower ticket is done, has failed or follows a failure.
    reports: list[Report]  #: Those not yet sent of the settled tasks, in program order.
    released: int  #: Bytes given back to the window so far, less a charge for unread blobs.


class Notice(Message):
    """Something for the user to read."""

    text: str


class Stopped(Message):
    """The job cannot go on."""

    reason: str


class Summary(Message):
    executed: int
    skipped: int
    task_seconds: float
    master_peak_bytes: int
    stored_peak_bytes: int


ToScript = Ready | Values | Piece | Answer | Progress | Notice | Stopped | Summary | Snapshot


def window_cost(arguments: int, inputs: int, outputs: int, tasks: int = 1) -> int:
    """Return what unfinished tasks take of the window."""
    return TASK_BYTES * tasks + arguments + INPUT_BYTES * inputs + VERSION_BYTES * (tasks + outputs)
