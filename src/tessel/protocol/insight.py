"""What a master tells people about a run, and what it needs from the script for that."""

from typing import Literal

import msgspec

from tessel.protocol.deeds import Deeds, Source
from tessel.protocol.framing import Message, Record

#: What the script is doing: running, or waiting for the window, for results, at its end, or for
#: a notebook's next cell.
Activity = Literal["running", "window", "results", "end", "idle"]


class Doing(Message):
    """A sample of what the script does. It holds until the next."""

    activity: Activity = "running"
    site: str = ""  #: The `file:line` that waits.
    repeats: int = 0  #: How often that line has waited before, with new calls in between.
    advice: tuple[str, str] | None = None  #: The problem and the remedy, unless it is a sync.


class Recording(Message):
    """Asks for files that describe the run. An empty path asks for none."""

    trace: str
    graph: str


class Cell(Message):
    """A notebook's cell, whose file does not exist."""

    file: str
    name: str  #: Such as `In[4]`.
    lines: list[str]


class Outputs(Message):
    """What to call a task's outputs, if each of its written arguments gives one."""

    task: str
    names: list[str]


class Signature(Message):
    """What a site calls."""

    site: int
    task: str
    parameters: list[str]  #: The names of its positional arguments.
    identity: int  #: Of its line within its file. It stays when an edit only moves the line.


Observe = Doing | Recording | Cell | Outputs | Signature | Source | Deeds


class Limit(msgspec.Struct):
    """One reason why slots are not running the user's functions."""

    cause: str
    site: str  #: `file:line`, or empty if no line is to blame.
    source: str  #: That line's text.
    recent: float  #: The share of all slots' time that it cost in the last minute or so,
    overall: float  #: and since the run began.
    problem: str
    remedy: str
    ahead: float = 0.0  #: The share of the time left that it will add, if that can be foreseen.


class Insight(msgspec.Struct):
    """How a run is going, beyond its counts of tasks."""

    seconds: float
    slots: int  #: On the nodes in reach.
    busy_slots: int
    rate: float  #: Tasks done in a second, lately.
    seconds_left: float | None  #: For the tasks submitted so far.
    ideal_seconds: float  #: What the done tasks need if every slot runs one all the time.
    activity: Activity
    window_used: float
    stored_bytes: int
    packs: int
    short_packs: int  #: Those with live data and fewer than two whole copies in reach.
    limits: list[Limit]  #: The worst of late comes first.
    may_take_longer: bool = True  #: More calls may follow, or some tasks' time is unknown.


class Failed(Record):
    """A task that has just failed for good."""

    task: str  #: Its name and line.
    ticket: int


class Snapshot(Message):
    """Sent to the script twice a second, and at its end."""

    submitted: int
    done: int
    skipped: int
    running: int
    waiting: int
    failed: int
    insight: Insight
    failures: list[Failed]  #: Since the last snapshot; only each line's first few.
    lost_nodes: list[str]  #: Since the last snapshot.
    ahead: int = 0  #: Tasks that have run before their calls, and are in no other count.
    trials: int = 0  #: Second runs of done tasks that are under way. Nor are those.
