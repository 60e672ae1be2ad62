"""A node's *branches*: for each admitted account, a process that runs as that account.

A branch is a whole node to the account's jobs, with its own store, workers and carriers. The node
hands it each connection that shows the account's card, before TLS. So nothing that an account sends
is decoded here, and no file of its is opened here: the kernel keeps the accounts apart. What is
left for the node is to share out the cores and the memory, and to tell the heads what the branches
hold.
"""

import asyncio
import logging
import socket
from contextlib import suppress

import msgspec

from tessel.launch.accounts import groups_of, make_folder_for, start_as
from tessel.net.background import spawn
from tessel.net.cluster import Cluster
from tessel.net.connection import Connection, Unwelcome, adopt
from tessel.node.admissions import LatestAdmissions
from tessel.node.budget import sum_up
from tessel.node.cores import Cores
from tessel.node.directory import DataDirectory
from tessel.node.shared_cores import LentCores
from tessel.protocol import branches as wire
from tessel.protocol.accounts import Admission, revoked, tag_on
from tessel.protocol.framing import Message
from tessel.protocol.heads import JobsEnded, Member, NodeStatus, RunsCancelled
from tessel.protocol.wording import harmless
from tessel.system.errors import ClusterError

# Ticks are counted, so that the node's own pause is not held against a branch.
_IDLE_TICKS, _RESTART_TICKS, _UNKNOWN_TICKS = 600, 20, 50
_SILENT_TICKS = 1200  # Longer than one that waits for its disk is silent.
#: With no word from a head for so long, any account may have been revoked, and none is served.
_LEASE_TICKS = 18_000
_MOST_JOBS = 4096
_BRANCH = "tessel.node.branch"

log = logging.getLogger(__name__)


class _Process:
    """One spell of a branch."""

    def __init__(
        self, cluster: Cluster, admission: Admission, assignment: wire.Assignment, cores: Cores
    ) -> None:
        self.report: wire.Report | None = None
        self.memory = self.others_memory = wire.MemoryUse()
        self.last_words = ""
        self.groups = groups_of(admission.account)
        self.idle_ticks = self.silent_ticks = 0
        self.lent = LentCores(cores, admission.account.user, self.send)
        self._account, self._has_local = admission.account, assignment.local is not None
        self._line: Connection | None = None
        self._is_ending = False
        line, their_line = socket.socketpair()
        self._door, their_door = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with their_line, their_door:
            ends = their_line.fileno(), their_door.fileno()
            self.child = start_as(cluster, admission, _BRANCH, *map(str, ends), descriptors=ends)
            self._door.send(msgspec.msgpack.encode(assignment))
        self._door.setblocking(False)
        self._reading = spawn(self._log_output())
        spawn(adopt(line, wire.FromBranch, self._opened))

    @property
    def has_ended(self) -> bool:
        return self.child.poll() is not None

    @property
    def may_have_local_copies(self) -> bool:
        return self._has_local and self.report is not None and self.idle_ticks <= _IDLE_TICKS

    def end(self) -> None:
        self._is_ending = True
        self.child.terminate()

    def give(self, connection: socket.socket) -> None:
        if self._is_ending:
            return
        self.idle_ticks = 0
        with suppress(OSError):  # The peer dials again.
            socket.send_fds(self._door, [b"."], [connection.fileno()])

    def send(self, message: Message) -> None:
        if self._line:
            self._line.send(message)

    def close(self) -> None:
        """Call once it has ended."""
        self._door.close()
        self._reading.cancel()
        if self._line:
            self._line.abort(ConnectionError("the branch has ended"))
        self.lent.take_back()

    def _opened(self, line: Connection) -> None:
        self._line, line.may_brace = line, False
        line.on_message, line.on_close = self._on_message, self._on_close

    def _on_close(self) -> None:
        if self.report:  # Otherwise it could not start, and is about to say why.
            self.end()

    def _on_message(self, message: wire.FromBranch) -> None:
        if self._door.fileno() < 0:
            return
        self.silent_ticks = 0
        if isinstance(message, wire.Report):
            own = [job for job in message.jobs if self._account.owns(job)][:_MOST_JOBS]
            message.jobs = {job: message.jobs[job] for job in own}
            message.orphaned = sorted(message.jobs.keys() & message.orphaned)
            self.report = message
            self.lent.note_awaited(message.awaited_cores)
        elif isinstance(message, wire.MemoryUse):
            self.memory = message
        else:
            self.lent.on_message(message)

    async def _log_output(self) -> None:
        """It is not given the log itself, which it could then read or cut short."""
        reader = asyncio.StreamReader()
        pipe, _ = await asyncio.get_running_loop().connect_read_pipe(
            lambda: asyncio.StreamReaderProtocol(reader), self.child.stdout
        )
        try:
            while data := await reader.read(wire.MAX_PACKET_BYTES):
                for line in filter(None, data.decode(errors="replace").splitlines()):
                    self.last_words = harmless(line[:1000])
                    log.info("for %s: %s", self._account.user, self.last_words)
        finally:
            pipe.close()


class _Branch:
    def __init__(self, admission: Admission) -> None:
        self.admission = admission
        self.process: _Process | None = None
        self.report = wire.Report()  #: The last, which stands while it is down.
        self.problem = ""  #: Why it could not start, until it is tried again.
        self.rest_ticks = 0


class Branches:
    def __init__(
        self, cluster: Cluster, member: Member, directory: DataDirectory, cores: Cores
    ) -> None:
        self._cluster, self._member = cluster, member
        self._directory, self._cores = directory, cores
        self._all: dict[str, _Branch] = {}  # By the account's tag.
        self._unopened = directory.stored_accounts()  # Until their branches say what they hold.
        self._latest = LatestAdmissions(directory.path / "accounts" / "admissions.json")
        self._ticks = self._losses = self._unconfirmed_ticks = 0

    def on_admissions(self, admissions: list[Admission]) -> list[Admission]:
        """Return the later ones that this head lacks. It may be behind, or have old records."""
        latest, self._unconfirmed_ticks = self._latest.merge(admissions), 0
        for admission in latest:
            branch = self._all.setdefault(admission.account.tag, _Branch(admission))
            if admission.serial > branch.admission.serial:
                branch.admission = admission
                if branch.process:
                    branch.process.end()
        self._directory.is_shared = not all(b.admission.is_revoked for b in self._all.values())
        return [one for one, heard in zip(latest, admissions, strict=True) if one != heard]

    async def on_card(self, card: bytes, connection: socket.socket) -> None:
        branch = self._all.get(tag_on(card))
        if branch and card == branch.admission.card and (process := branch.process):
            groups = await asyncio.to_thread(groups_of, branch.admission.account)
            if groups != process.groups:
                process.end()
        if branch is None or card > branch.admission.card:
            return  # The heads have yet to tell us, and the peer dials again.
        if card != branch.admission.card:
            raise Unwelcome(revoked(branch.admission.account))
        if not (branch.process or branch.rest_ticks):
            self._start(branch)
        if branch.process:
            branch.process.give(connection)
        elif branch.problem:
            raise Unwelcome(branch.problem)

    def on_finished(self, jobs: list[str]) -> None:
        for branch in self._all.values():
            if branch.process and (own := list(filter(branch.admission.account.owns, jobs))):
                branch.process.send(JobsEnded(own))

    def on_stopped(self, epochs: dict[str, int]) -> None:
        for branch in self._all.values():
            if branch.process and (own := list(filter(branch.admission.account.owns, epochs))):
                branch.process.send(RunsCancelled({job: epochs[job] for job in own}))

    def add_to(self, status: NodeStatus) -> NodeStatus:
        status.stored_bytes += len(self._unopened)  # So that a drain does not take us for empty.
        status.jobs |= {job: 0 for jobs in self._unopened.values() for job in jobs[:_MOST_JOBS]}
        status.losses = self._losses
        for branch in self._all.values():
            status.stored_bytes += branch.report.stored_bytes
            status.sent_bytes += branch.report.sent_bytes
            status.jobs |= branch.report.jobs
            status.orphaned += branch.report.orphaned
        status.problem = next(filter(None, map(self._why_unopened, sorted(self._unopened))), "")
        return status

    def tick(self) -> None:
        self._ticks += 1
        self._unconfirmed_ticks += 1
        directory, reports = self._directory, [branch.report for branch in self._all.values()]
        directory.others_bytes = sum(report.disk_bytes for report in reports)
        directory.others_most = max((n for one in reports for n in one.jobs.values()), default=0)
        self._share_memory()
        for tag, branch in self._all.items():
            branch.rest_ticks = max(0, branch.rest_ticks - 1)
            if branch.process:
                self._tend(branch, branch.process)
            elif (branch.report.jobs or tag in self._unopened) and not branch.rest_ticks:
                self._start(branch)

    def _share_memory(self) -> None:
        budget = self._directory.budget
        processes = [branch.process for branch in self._all.values() if branch.process]
        own = budget.use() if processes else wire.MemoryUse()
        budget.others = sum_up([process.memory for process in processes], own)
        for process in processes:
            others = [own, *(other.memory for other in processes if other is not process)]
            process.others_memory = sum_up(others, process.memory)

    def _why_unopened(self, tag: str) -> str:
        unknown = "no head names its account" * (self._ticks > _UNKNOWN_TICKS)
        cause = self._all[tag].problem if tag in self._all else unknown
        return cause and f"{self._directory.path}/accounts/{tag} may hold jobs' data, and {cause}"

    def _tend(self, branch: _Branch, process: _Process) -> None:
        directory = self._directory
        others = directory.taken_bytes + directory.others_bytes - branch.report.disk_bytes
        if process.report:
            branch.report = process.report
            self._unopened.pop(branch.admission.account.tag, None)
        if process.has_ended:
            process.close()
            self._losses += process.may_have_local_copies
            has_failed = not process.report and process.child.returncode > 0
            self._rest(branch, process.last_words if has_failed else "")
            return
        process.silent_ticks += 1
        process.idle_ticks = 0 if branch.report.jobs else process.idle_ticks + 1
        has_lapsed = self._unconfirmed_ticks > _LEASE_TICKS
        if has_lapsed or process.silent_ticks > _SILENT_TICKS or process.idle_ticks > _IDLE_TICKS:
            process.end()
        shares, are_wanted = process.lent.shares(), self._cores.are_wanted
        most_stored = directory.last_room.most_stored
        process.send(wire.Standing(shares, are_wanted, others, most_stored, process.others_memory))

    def _start(self, branch: _Branch) -> None:
        if self._unconfirmed_ticks > _LEASE_TICKS:
            return
        account, directory = branch.admission.account, self._directory
        try:
            lasting, near = directory.open_to_accounts(self._cluster, self._member.name)
            folder = bytes(make_folder_for(account, lasting))
            local = bytes(make_folder_for(account, near)) if near else None
            assignment = wire.Assignment(self._member, folder, local, directory.limit)
            branch.process = _Process(self._cluster, branch.admission, assignment, self._cores)
        except (OSError, ClusterError) as error:
            self._rest(branch, str(error))

    def _rest(self, branch: _Branch, failure: str) -> None:
        problem = failure and f"it cannot work as {branch.admission.account.user}: {failure}"
        if problem and problem != branch.problem:
            log.warning("%s", problem)
        branch.process, branch.problem = None, problem
        branch.rest_ticks = _RESTART_TICKS if failure else 2
