"""The conversation with a head.

Questions are about the records. Any head can answer one, and asking twice does no harm. The other
messages carry soft state (who is alive, how far a job is), which is told to every head alike.
"""

from typing import Literal

import msgspec

from tessel.protocol.accounts import Admission
from tessel.protocol.framing import Address, Message, Record
from tessel.protocol.insight import Insight
from tessel.protocol.job_names import Folder
from tessel.protocol.work import Size
from tessel.system.runs import Runner

MAX_ENTRY_BYTES = 2**20
MAX_VOLUME_ENTRIES = 4096
MAX_NAME_CHARACTERS = 8192
ANYONE = ""  #: In place of the name of a node that has left, if the heads cannot say which.


class _Fixed(msgspec.Struct, array_like=True, gc=False, frozen=True):
    """A record that cannot change, so it can be shared, compared and hashed."""


class Member(_Fixed, frozen=True):
    """A node."""

    name: str
    machine: str
    address: Address
    cores: int  #: With none, it only stores. See `tessel.launch.demand`.
    memory: int
    draining: bool = False  #: It is about to leave: move its data, and give it no more work.
    processor: str = ""  #: See `tessel.system.processor`.
    gpus: tuple[str, ...] = ()  #: See `tessel.system.devices`.

    @property
    def size(self) -> Size:
        return Size(self.cores, self.memory, len(self.gpus))


class JobRecord(Record):
    """One run's hold on a job."""

    id: str
    epoch: int  #: 1 on the first run.
    length: int  #: Entries in the ledger when the run took over.
    departures: int = 0  #: The records' count of them, then. See `Premise`.
    #: The first epoch since the job last finished and was kept. Its files count from there.
    since: int = 1
    discarded: str = ""  #: The id of the job that last had its name, if that was discarded.


class Premise(Record):
    """What an entry rests on: none of these nodes has left since the records' count was this."""

    departures: int
    holders: list[str]


class Volume(Record):
    """A ledger's entries from `first` up to `end`, compressed. See `tessel.protocol.volumes`."""

    first: int
    end: int
    data: bytes


class NodeStatus(Record):
    stored_bytes: int
    sent_bytes: int
    busy_cores: int
    jobs: dict[str, int]  #: The bytes of each that has data on the node's disk, by id.
    room: int = 2**50  #: Bytes that it can store before it touches its reserve. May be negative.
    #: The jobs of which it has attempts that have outlived a master.
    orphaned: list[str] = msgspec.field(default_factory=list)
    problem: str = ""  #: Why it cannot tell what an account's folder holds.
    losses: int = 0  #: How often a branch has ended, and taken its local copies with it.


class JobStatus(Record):
    submitted: int
    done: int
    skipped: int
    running: int
    failed: int
    insight: Insight | None = None
    address: Address | None = None  #: The master's.


class Needs(Record):
    cores: int  #: That the job could keep busy.
    width: int  #: The most cores that one of its tasks takes.
    avoid: list[str]  #: Nodes that it cannot use.


class Job(_Fixed, frozen=True):
    """A job that is unfinished or kept, as the records hold it."""

    id: str
    name: str
    user: str
    epoch: int
    opened: float  #: When its latest run began, in Unix time.
    cancelled: bool = False
    folder: Folder | None = None  #: Where its latest run began. Unknown before 0.3.0.
    title: str = ""  #: Its latest run's. Before 0.3.0, only its name says.
    kept: bool = False  #: Its latest run finished, and left its results for `--reuse`.
    runner: Runner | None = None  #: Its latest run's master. Unknown before 0.3.0.
    has_left: bool = False  #: A head has seen that one hang up.
    account: str = ""  #: Its tag, if the job is an admitted account's.
    #: When its first run since it last finished began, if a later one has. 0.4.0 did not keep it.
    began: float = 0.0


class Presence(_Fixed, frozen=True):
    """One process's spell as a member."""

    member: Member
    started: float  #: Tells a restarted node from its former self.
    pid: int
    data_dir: str
    uid: int = 0


# Questions


class FindJob(Message):
    name: str
    user: str
    account: str = ""  #: The head fills this in, here and in the next two.


class ListJobs(Message):
    """Asks for a user's jobs; see `tessel.protocol.job_names`."""

    user: str
    account: str = ""


class OpenJob(Message):
    """Takes a job over, unless someone has since `seen`: so a late copy of this does nothing."""

    name: str
    user: str
    fresh: bool
    token: bytes  #: Random, for a run to know its own claim.
    seen: bytes | None
    folder: Folder | None = None
    title: str = ""
    runner: Runner | None = None
    uid: int = 0  #: The asker's, by its own word.
    account: str = ""
    login: str = ""  #: The asker's, by its own word. Its jobs went by that while it had the key.
    #: The id of the job that the asker's logbook says is unfinished, if it has looked.
    remembered: str | None = None


class ReadLedger(Message):
    job_id: str
    first: int


class AskSecret(Message):
    job_id: str


class Append(Message):
    job: JobRecord
    position: int
    entry: bytes
    premise: Premise | None = None


class Fold(Message):
    """Keep a volume in place of its entries, all of which this run has seen land."""

    job: JobRecord
    volume: Volume
    is_doubted: bool = False  #: The head does not take that on trust.


class CheckEpoch(Message):
    job: JobRecord


class FinishJob(Message):
    job: JobRecord
    keep: bool = False  #: Its ledger and data stay, for `--reuse`.


class CancelJob(Message):
    """Stops the run of this epoch, and with `discard` ends the job too."""

    job_id: str
    epoch: int
    discard: bool


class Survey(Message):
    nodes: bool  #: Include the nodes, with figures that they are asked for now.
    seconds: float = 1.0  #: How long to wait for the records.


class DrainNode(Message):
    name: str
    stop: bool  #: It is empty now, and should exit.


class AskStanding(Message):
    """From one head to another, about its etcd member."""


class Recover(Message):
    """The operator's word that the heads out of reach are lost, so must not be waited for."""

    alone: str | None  #: Start etcd again from the disk of this head only.
    generation: int = 0  #: Which this begins. See `tessel.head.return_rules`.


class Admit(Message):
    """Record an account's credential, unless it has a later one."""

    admission: Admission


class ListAdmitted(Message):
    pass


Question = (
    FindJob
    | ListJobs
    | OpenJob
    | ReadLedger
    | AskSecret
    | Append
    | Fold
    | CheckEpoch
    | FinishJob
    | CancelJob
    | Survey
    | DrainNode
    | AskStanding
    | Recover
    | Admit
    | ListAdmitted
)


# Answers


class Done(Message):
    pass


class Found(Message):
    """The latest claim on a job's name."""

    claim: bytes | None


class Listed(Message):
    jobs: list[Job]


class Opened(Message):
    job: JobRecord


class Page(Message):
    entries: list[bytes | Volume]  #: A volume may begin before the entry that was asked for.
    length: int  #: Of the whole ledger.


class Secret(Message):
    """A key for a job's digests of variables. Empty if only the owner can read the records."""

    key: bytes


class Refused(Message):
    """The asker no longer owns the job."""

    reason: str


class Departures(Message):
    """Answers an Append, if nodes have left since the count in its premise."""

    count: int  #: The records', now.
    names: list[str]  #: Those nodes. One may be `ANYONE`.
    is_refusal: bool  #: The entry rests on one of them. It has not landed, and never will.


class Unavailable(Message):
    """This head cannot reach the records. What was asked may or may not have happened."""

    reason: str


class NodeView(Record):
    presence: Presence
    alive: bool
    status: NodeStatus


class JobView(Record):
    job: Job
    status: JobStatus | None  #: None while it has no master.
    is_unheard: bool = False  #: Its master is starting, or went silent, and may be alive.


class Overview(Message):
    """All that one head knows."""

    name: str
    machine: str
    pid: int
    data_dir: str
    problem: str  #: Why it is not in full service. Empty if it is.
    jobs: list[JobView] | None  #: None if it cannot reach the records.
    nodes: list[NodeView]
    strays: list[str]  #: Jobs with data on nodes, of which the records know nothing.
    stored: list[str] = msgspec.field(default_factory=list)  #: Jobs with data on nodes in reach,
    live_nodes: int = 0  #: and how many those are.
    is_settled: bool = True  #: It has been up long enough for all who are alive to connect.


class Standing(Message):
    """How a head's etcd member stands. See `tessel.head.return_rules`."""

    phase: Literal["busy", "waiting", "electing", "serving"]
    #: While waiting or electing: the term and index at which its log ends, if it has a sound one.
    log_end: tuple[int, int] | None = None
    founded: bool = False  #: This head knows that the cluster's etcd has run before.
    #: What its audit found, while it serves or has dropped out. etcd itself accepts much damage.
    data: Literal["unchecked", "sound", "damaged"] = "unchecked"
    generation: int = 0  #: Of the records on its disk. Each recovery begins a later one.


class Admitted(Message):
    """Nodes are also sent this at each sweep. It is empty if they have had the same before."""

    admissions: list[Admission]


Answer = (
    Admitted
    | Done
    | Found
    | Listed
    | Opened
    | Page
    | Secret
    | Refused
    | Departures
    | Unavailable
    | Overview
    | Standing
)


# Messages to a head


class Ask(Message):
    number: int
    question: Question


class Join(Message):
    presence: Presence


class NodeReport(Message):
    status: NodeStatus
    probe: int  #: The number of the latest Probe.


class Watch(Message):
    """Asks for Members, now and at each change."""


class JobReport(Message):
    job: JobRecord
    status: JobStatus


class Demand(Message):
    user: str
    needs: Needs
    claims: dict[str, float]  #: From the last Grant, whichever head gave it.
    asking: bool  #: This head is to give the next.


ToHead = Ask | Join | NodeReport | Watch | JobReport | Demand


# Messages from a head


class Reply(Message):
    number: int
    answer: Answer


class Members(Message):
    """What has changed since the last of these on this connection."""

    joined: list[Presence]
    left: list[str]
    settled: bool  #: The head has been up long enough for every live node to have found it.


class Probe(Message):
    """Asks a node for a NodeReport now."""

    number: int


class JobsEnded(Message):
    ids: list[str]


class RunsCancelled(Message):
    epochs: dict[str, int]  #: By job.


class NameTaken(Message):
    by: Presence


class Grant(Message):
    claims: dict[str, float]  #: Cores, by node.


FromHead = (
    Admitted
    | Reply
    | Members
    | Grant
    | Probe
    | JobsEnded
    | RunsCancelled
    | NameTaken
    | Refused
    | DrainNode
)


class Fenced(Exception):
    """A later run took the job over, or it was cancelled or discarded. The text says which."""
