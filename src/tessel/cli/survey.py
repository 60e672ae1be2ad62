"""A cluster's state, put together from its heads, its settings and this machine's processes."""

import asyncio
import contextlib
import re
from collections import Counter
from pathlib import Path

import msgspec

from tessel.head.return_rules import NO_DISK
from tessel.launch import embedded, processes
from tessel.net.accounts import user_name
from tessel.net.cluster import Cluster
from tessel.net.head_client import HeadClient
from tessel.protocol import heads as wire
from tessel.protocol.accounts import REVOKED
from tessel.protocol.framing import Address
from tessel.protocol.insight import Insight
from tessel.protocol.job_names import Folder, title_of
from tessel.protocol.wording import harmless
from tessel.system.errors import ClusterError

SHORT_ID = 8  #: How much of a job's id people see.
_SHORT_NAME = 200
_ANSWER_SECONDS = 3.0
_SLOW_RECORDS_SECONDS = 20.0


class NoHead(ClusterError):
    """None can reach the records, as between two allocations."""


class MemberState(msgspec.Struct):
    name: str
    machine: str | None = None
    pid: int | None = None
    data_dir: str | None = None
    alive: bool = False
    ready: bool = False  #: A head is in full service; a node is in touch with a head.
    problem: str = ""  #: Why it is not ready, or what else is amiss.


class HeadState(MemberState):
    @property
    def needs_operator(self) -> bool:
        """It is stuck for lack of a sound disk, which waiting will not mend."""
        return self.problem.startswith(NO_DISK)


class NodeState(MemberState):
    """The figures are the last that a head heard, or 0 if none has."""

    draining: bool = False
    cores: int = 0
    memory: int = 0
    gpus: int = 0
    busy_cores: int = 0
    stored_bytes: int = 0
    sent_bytes: int = 0
    jobs: list[str] = []


class JobState(msgspec.Struct):
    id: str
    name: str
    user: str
    state: str  #: running, stopped (no master), cancelled, kept, or unknown (only data).
    epoch: int
    opened: float
    cluster: str  #: Its cluster's directory.
    stored_bytes: int = 0  #: In all copies, on the nodes that are up.
    submitted: int = 0
    done: int = 0
    skipped: int = 0
    running: int = 0
    failed: int = 0
    insight: Insight | None = None
    address: Address | None = None  #: Its master's.
    folder: str = ""  #: Where its latest run began, if that is known.
    account: str = ""  #: Its tag, if the job is an admitted account's.
    is_confirmed: bool = True  #: If not, only a logbook tells of it, and not of its size.

    @property
    def is_foreign(self) -> bool:
        """The owner is looking at an admitted account's job, whose paths may be anything."""
        return bool(self.account) and not Cluster(Path(self.cluster)).is_credential

    @property
    def is_ours(self) -> bool:
        return not self.is_foreign if self.account else self.user == user_name()

    @property
    def short_name(self) -> str:
        """For the terminal. A name holds the script's arguments, which can be a thousand files."""
        rest = "..." if self.name[_SHORT_NAME:] else ""
        return harmless(self.name[:_SHORT_NAME] + rest)


class ClusterState(msgspec.Struct):
    heads: list[HeadState]
    nodes: list[NodeState]
    jobs: list[JobState]
    knows_jobs: bool  #: Some head could reach the records.


def survey(cluster: Cluster) -> ClusterState:
    """Return what can be learned, whichever members are down."""
    answers = ask_heads(cluster, wire.Survey(nodes=True))
    if not _lists_jobs(answers):  # They may only be slow. Those that are down fail at once.
        patient = wire.Survey(nodes=True, seconds=_SLOW_RECORDS_SECONDS)
        answers = ask_heads(cluster, patient, patient.seconds + _ANSWER_SECONDS)
    overviews = [answer for answer in answers.values() if isinstance(answer, wire.Overview)]
    heads = {name: _head(name, answer) for name, answer in answers.items()}
    nodes = {
        plan.name: NodeState(plan.name, plan.machine or None, cores=plan.slots, memory=plan.memory)
        for plan in cluster.settings().nodes
    }
    views = [view for overview in overviews for view in overview.nodes]
    holdings = {}
    for view in sorted(views, key=lambda view: (view.alive, view.presence.started)):
        name, drained = view.presence.member.name, view.presence.member.draining and not view.alive
        if name in nodes or not drained:
            nodes[name] = _node(view)
        if view.alive:
            holdings[name] = view.status.jobs
    for name, process in processes.local_processes(cluster).items():
        running = processes.is_running(cluster, name)
        if process.role == "node":
            # A node that the heads can't hear is dead to the cluster, though its process may live.
            alive = running and not overviews
            _add_process(nodes.setdefault(name, NodeState(name)), process, running, alive)
        elif name in heads:
            _add_process(heads[name], process, running, False)
    for node in nodes.values():
        node.problem = node.problem if node.ready else "no head hears from it"
    stored: Counter[str] = Counter()
    for held in holdings.values():
        stored.update(held)
    return ClusterState(
        sorted(heads.values(), key=_in_counting_order),
        sorted(nodes.values(), key=_in_counting_order),
        _jobs(cluster, overviews, stored),
        _lists_jobs(answers),
    )


def survey_all(directory: Path | None) -> ClusterState:
    """Survey a cluster or, with none named, all this user's embedded clusters as if one."""
    if directory is not None:
        return survey(Cluster(directory))
    whole = ClusterState([], [], [], knows_jobs=True)
    for cluster in map(Cluster, embedded.folders()):
        # Its script may finish, and remove the folder, at any moment.
        with contextlib.suppress(FileNotFoundError, ClusterError):
            _add_embedded(whole, cluster)
    return whole


def all_jobs(directory: Path | None) -> list[JobState]:
    state = survey_all(directory)
    if not state.knows_jobs:
        reasons = "; ".join(f"{head.name}: {head.problem}" for head in state.heads)
        kind = ClusterError if REVOKED in reasons else NoHead
        raise kind(f"no head can list the jobs ({reasons}); see `tessel status`")
    return state.jobs


def ask_heads(
    cluster: Cluster, question: wire.Question, seconds: float = _ANSWER_SECONDS
) -> dict[str, wire.Answer]:
    """Ask each head once. Raises ConnectionError if they are of another key or version."""

    async def ask() -> dict[str, wire.Answer]:
        with contextlib.closing(HeadClient(cluster)) as client:
            answers = await client.ask_all(question, seconds)
            client.check_kinship()
            return answers

    return asyncio.run(ask())


def ask_any_head(cluster: Cluster, question: wire.Question) -> wire.Answer:
    """Ask until the outcome is known. Raises Fenced or ConnectionError."""

    async def ask() -> wire.Answer:
        with contextlib.closing(HeadClient(cluster)) as client:
            return await client.ask(question)

    return asyncio.run(ask())


def _lists_jobs(answers: dict[str, wire.Answer]) -> bool:
    return any(isinstance(one, wire.Overview) and one.jobs is not None for one in answers.values())


def _add_embedded(whole: ClusterState, cluster: Cluster) -> None:
    path = cluster.path
    if processes.is_running(cluster, embedded.HEAD):
        state = survey(cluster)
        for node in state.nodes if state.jobs else []:
            node.name = f"{state.jobs[0].id[:SHORT_ID]}/{node.name}"
            whole.nodes.append(node)
        whole.jobs += state.jobs
    else:
        job_id, _, opened, size, title, is_kept = embedded.describe(path)
        user, condition = user_name(), "kept" if is_kept else "stopped"
        job = JobState(job_id, title, user, condition, 0, opened, str(path), size)
        job.folder = _shown(embedded.working_folder(path))
        whole.jobs.append(job)


def _shown(folder: Folder | None) -> str:
    return folder.path.decode(errors="replace") if folder else ""


def _add_process(
    state: MemberState, process: processes.Process, running: bool, alive: bool
) -> None:
    """Correct what the heads said with what this machine knows, which is never out of date."""
    if state.ready and (state.machine, state.pid) != (process.machine, process.pid):
        return  # The member has moved, or runs from another copy of the directory.
    state.machine, state.pid, state.data_dir = process.machine, process.pid, process.data_dir
    state.alive = running and (state.alive or alive)
    state.ready &= running


def _head(name: str, answer: wire.Answer) -> HeadState:
    if isinstance(answer, wire.Overview):
        place = answer.machine, answer.pid, answer.data_dir
        return HeadState(name, *place, True, not answer.problem, answer.problem)
    assert isinstance(answer, wire.Unavailable)
    return HeadState(name, problem=answer.reason)


def _node(view: wire.NodeView) -> NodeState:
    member, status = view.presence.member, view.status
    return NodeState(
        member.name,
        member.machine,
        view.presence.pid,
        view.presence.data_dir,
        alive=view.alive,
        ready=view.alive,
        problem=status.problem,
        draining=member.draining,
        cores=member.cores,
        gpus=len(member.gpus),
        memory=member.memory,
        busy_cores=status.busy_cores,
        stored_bytes=status.stored_bytes,
        sent_bytes=status.sent_bytes,
        jobs=list(status.jobs),
    )


def _jobs(cluster: Cluster, overviews: list[wire.Overview], stored: Counter[str]) -> list[JobState]:
    views = [view for overview in overviews for view in overview.jobs or []]
    jobs, where = {}, str(cluster.path)
    for view in sorted(views, key=lambda view: (view.job.opened, view.status is not None)):
        job = view.job
        state = "cancelled" if job.cancelled else "running" if view.status else "stopped"
        state = "kept" if job.kept else state
        figures = msgspec.structs.asdict(view.status) if view.status else {}
        known = job.id, job.title or title_of(job.name), job.user, state, job.epoch, job.opened
        figures |= {"folder": _shown(job.folder), "account": job.account}
        jobs[job.id] = JobState(*known, where, stored[job.id], **figures)
    for stray in sorted({job_id for overview in overviews for job_id in overview.strays}):
        jobs.setdefault(stray, JobState(stray, "", "", "unknown", 0, 0, where, stored[stray]))
    return list(jobs.values())


def _in_counting_order(member: MemberState) -> str:
    return re.sub(r"\d+", lambda digits: digits[0].zfill(12), member.name)
