"""Asks Slurm for the nodes that a job lacks, and gives back those that it can spare.

The master says what it wants; see `tessel.core.demand`. No answer depends on anything here.
"""

import heapq
import itertools
import math
import re
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from tessel.launch import logs
from tessel.launch.demand.queue import Entry, Queue, Unanswered
from tessel.launch.demand.tickets import Tickets
from tessel.net.cluster import Cluster, Supply
from tessel.protocol.supply import Lease, Review, Wants
from tessel.protocol.wording import as_text, format_duration, harmless, plural, some_of
from tessel.system.errors import ClusterError

# Slurm's controller serves the whole site, so it is asked less often the longer nothing changes.
_LOOK_SECONDS, _LONGEST_LOOK_SECONDS, _QUIET_OVER_LOOK = 1.0, 30.0, 4
# An idle allocation is kept for as long as it took to get, within these bounds.
_LINGER_SECONDS, _LONGEST_LINGER_SECONDS = 10.0, 300.0
_RETRY_SECONDS, _LONGEST_RETRY_SECONDS = 1.0, 300.0
_NOTICE_SECONDS = 10.0
_ABSENT_SECONDS = 180.0  # For nodes to join, or to come back.
_UNHEARD_SECONDS = 1800.0  # As long as nodes keep the results of tasks that have lost their script.
_COMPLETING_SECONDS = 60.0  # A dead machine can keep its job in that state for hours.
_MOST_BARREN = 3
_SUBMITTED_AT_ONCE = 8
_TICKETS_A_ROUND = 32  # Each look at one goes to the shared file system's server.
_ALLOCATIONS_A_SECOND = 64  # Each so many add a second between looks at the queue.
#: A node whose allocation has ended runs beside the script, in 20 MB and seven threads.
LOGIN_NODES = 128
_RESUME = "Then run the script again to resume."
_ENDED = re.compile("COMPLETED|CANCELLED|.*FAIL(ED)?|TIMEOUT|PREEMPTED|OUT_OF_MEMORY|DEADLINE")
#: Reasons for pending that no wait will mend.
_HOPELESS = re.compile(
    "Partition(TimeLimit|NodeLimit|Config)|.*Max.*Per(Job|Node).*|QOSMin.*|BadConstraints"
    "|Invalid(Account|QOS)|(Account|QOS)NotAllowed|DependencyNeverSatisfied"
)


@dataclass(eq=False)
class Allocation:
    id: str
    ticket: str
    nodes: list[str]
    asked_at: float
    wanted_at: float  #: When the job last lacked it.
    seen_at: float = 0.0  #: When its nodes were last in reach, or it started.
    entry: Entry | None = None
    started_at: float | None = None
    ends_at: float = math.inf
    over_at: float | None = None  #: When it ended or was given up.
    polled_at: float = -math.inf  #: When its ticket was last looked at.
    is_held: bool = False  #: Its batch script is running.
    is_warned: bool = False
    has_worked: bool = False


class Allocations:
    def __init__(
        self,
        cluster: Cluster,
        supply: Supply,
        queue: Queue,
        tickets: Tickets,
        log: Callable[[str], None],
        *,
        is_on_login_machine: bool = True,
    ) -> None:
        self._most_nodes = LOGIN_NODES if is_on_login_machine else math.inf
        self._cluster, self._supply, self._queue, self._log = cluster, supply, queue, log
        self._tickets = tickets
        self._all: dict[str, Allocation] = {}
        self._notices: list[str] = []
        self._said: set[str] = set()
        self._verdict = ""
        self._proven: set[int] = set()  # Sizes of allocations that have worked.
        self._now = 0.0
        self._looked_at = self._changed_at = self._retry_at = -math.inf
        self._is_stale = False  # The queue is known to have changed since that look.
        self._heard_at = math.inf
        self._setbacks = self._barren = 0
        self._notice_after = _NOTICE_SECONDS
        self._may_have_strays = True  # Of an earlier run, or from an sbatch that did not answer.

    @property
    def away(self) -> set[str]:
        """The nodes that run in allocations just now."""
        return {name for one in self._all.values() if one.is_held for name in one.nodes}

    def look(self, now: float) -> Review:
        """Find out what has become of the allocations, and return the news for the master."""
        self._now = now
        for one in heapq.nsmallest(_TICKETS_A_ROUND, self._all.values(), lambda one: one.polled_at):
            one.polled_at = now
            if one.is_held != (is_held := self._tickets.is_held(one.ticket)):
                one.is_held, self._changed_at, self._is_stale = is_held, now, True
            self._heed_warning(one)
        if self._is_time_to_look() and (self._all or self._may_have_strays):
            self._looked_at, self._is_stale = now, False
            try:
                self._read(self._queue.entries())
            except ClusterError as error:
                self._notify_once(f"Slurm does not answer ({error}); running tasks go on")
        leases = [
            Lease(
                one.id,
                one.nodes,
                0.0 if one.is_warned else one.ends_at - now,
                one.entry.limit,
                _linger(one.started_at - one.asked_at),
            )
            for one in self._live()
            if one.entry and one.started_at is not None
        ]
        return Review(0, leases, list(self._notices), as_text(self._verdict))

    def act(self, wants: Wants | None, is_free: Callable[[str], bool]) -> None:
        """Act on the master's answer to the last look, or on its silence.

        A node's name `is_free` unless some process that we cannot stop still has it.
        """
        now = self._now
        if wants is None:
            for one in self._live():
                one.seen_at = now
                if now - self._heard_at > _UNHEARD_SECONDS:
                    self._give_back(one, "the script is silent")
            return
        self._heard_at, self._verdict = now, ""
        self._notices.clear()
        for one in self._live():
            if one.id in wants.working:
                if not one.has_worked:
                    self._proven.add(len(one.nodes))
                    self._barren, self._notice_after = 0, _NOTICE_SECONDS
                one.has_worked, one.seen_at = True, now
            if one.id in wants.spare:
                self._give_back(one, "it has nothing to do")
                if not one.has_worked:
                    self._on_barren(one, "has no node that can run the tasks that are waiting")
            elif one.started_at is not None and now - one.seen_at > _ABSENT_SECONDS:
                self._give_back(one, "its nodes are out of reach")
                span = format_duration(_ABSENT_SECONDS)
                self._on_barren(one, f"has had nodes out of this machine's reach for {span}")
        sizes = self._match_pending(wants.lacking)
        for size in sizes[:_SUBMITTED_AT_ONCE]:
            if now < self._retry_at or self._may_have_strays or size > self._room():
                break
            if self._all and self._count_nodes() + size > self._most_nodes:
                self._notify_once(
                    f"the job could use more nodes, and keeps to {LOGIN_NODES}, since each that is"
                    " given back runs on this machine. For more, put this command in a batch job,"
                    " or use `tessel up --slurm`"
                )
                break
            self._submit(size, is_free)
        if not wants.working:
            self._tell_of_wait()

    def _is_time_to_look(self) -> bool:
        pause = max((self._now - self._changed_at) / _QUIET_OVER_LOOK, _LOOK_SECONDS)
        pause = max(0.0 if self._is_stale else pause, len(self._all) // _ALLOCATIONS_A_SECOND)
        return self._now - self._looked_at >= min(pause, _LONGEST_LOOK_SECONDS)

    def _heed_warning(self, one: Allocation) -> None:
        if not one.is_warned and self._tickets.is_warned(one.ticket):
            one.is_warned = True
            self._notify(
                f"Slurm warns that job {one.id} is about to end. No more tasks start on"
                f" {some_of(one.nodes)}, and those that it cuts off will run again"
            )

    def _live(self) -> list[Allocation]:
        return [one for one in self._all.values() if one.over_at is None]

    def _pending(self) -> list[Allocation]:
        return [one for one in self._live() if one.started_at is None]

    def _room(self) -> int:
        return self._supply.max_nodes - self._count_nodes()

    def _count_nodes(self) -> int:
        return sum(len(one.nodes) for one in self._all.values())

    def _read(self, entries: dict[str, Entry]) -> None:
        now = self._now
        queued = {job for job, entry in entries.items() if not _ENDED.fullmatch(entry.state)}
        active = {job for job in queued if entries[job].state != "COMPLETING"}
        for one in self._live():
            before, one.entry = one.entry, entries.get(one.id)
            if one.entry is None or one.id not in active:
                self._on_ended(one)
            elif one.entry.state == "RUNNING":
                if one.started_at is None:
                    one.started_at = one.seen_at = self._changed_at = now
                    self._log(f"job {one.id} has started")
                one.ends_at = now + one.entry.left
            elif before and _is_hopeless(before) and _is_hopeless(one.entry):
                self._give_back(one, one.entry.reason)
                self._on_refused(len(one.nodes), "will never start a job for", one.entry.reason)
        for job, one in list(self._all.items()):
            if one.over_at is not None and (
                job not in queued or now - one.over_at > _COMPLETING_SECONDS
            ):
                self._tickets.void(self._all.pop(job).ticket)
        if unwanted := active - {one.id for one in self._live()}:
            self._may_have_strays = True
            self._queue.cancel(*sorted(unwanted))
        self._may_have_strays = False

    def _on_ended(self, one: Allocation) -> None:
        self._heed_warning(one)
        one.over_at = self._changed_at = self._now
        state = one.entry.state if one.entry else "COMPLETING"
        how = "has ended" if state == "COMPLETING" else f"has ended ({state})"
        if state == "TIMEOUT" or one.ends_at <= self._now:
            how = "has reached its walltime"
        if one.has_worked:
            self._notify(f"Slurm job {one.id} {how}. Done tasks are kept, and its others run again")
        else:
            self._on_barren(one, f"{how} before its nodes joined")

    def _on_barren(self, one: Allocation, what: str) -> None:
        """An allocation has been of no use, and the next may well be the same."""
        name = f"slurm-{one.id}"
        lines = [line.strip() for line in logs.tail(self._cluster, name, 4) if line]
        clue = f"Its log, {self._cluster.log_file(name)}, ends: {harmless('; '.join(lines))}"
        if not lines:
            clue = f"It wrote no log to {self._cluster.path}"
        news = f"Slurm job {one.id} {what}. {clue}"
        self._barren += 1
        self._back_off(self._barren)
        if self._barren < _MOST_BARREN or self._live() or self._proven:
            self._notify(news)
        else:
            self._verdict = (
                f"{self._barren} allocations in a row were of no use. {news}. The nodes must see"
                " TESSEL_HOME and this Python at the same paths, and be able to connect to this"
                f" machine on any port. {_RESUME}"
            )

    def _on_refused(self, size: int, deed: str, reason: str) -> None:
        """A limit on one user's jobs passes, as theirs end. A wrong option does not."""
        self._setbacks += 1
        self._back_off(self._setbacks)
        news = f"Slurm {deed} {plural(size, 'node')} ({reason})"
        if size in self._proven or any(not _is_hopeless(one.entry) for one in self._live()):
            self._notify_once(f"{news}. The job goes on with what it has, and will ask again")
        else:
            self._verdict = f"{news}. Correct the options in --slurm. {_RESUME}"

    def _back_off(self, failures: int) -> None:
        pause = min(_RETRY_SECONDS * 2 ** min(failures, 16), _LONGEST_RETRY_SECONDS)
        self._retry_at = self._now + pause

    def _match_pending(self, lacking: dict[int, int]) -> list[int]:
        """Return the sizes to ask for, widest first. Withdraw what has long been unneeded."""
        unmatched, sizes = [one for one in self._live() if not one.has_worked], []
        for width, count in sorted(lacking.items(), reverse=True):
            for one in list(unmatched):
                if count > 0 and len(one.nodes) >= width:
                    count -= len(one.nodes) // width * width
                    one.wanted_at = self._now
                    unmatched.remove(one)
            size = max(width, self._supply.nodes_each)
            sizes += [size] * min(-(-count // (size // width * width)), self._supply.max_nodes)
        for one in filter(unmatched.__contains__, self._pending()):
            if self._now - one.wanted_at > _linger(one.wanted_at - one.asked_at):
                self._give_back(one, "it is no longer needed")
        return sizes

    def _submit(self, size: int, is_free: Callable[[str], bool]) -> None:
        taken = {name for one in self._all.values() for name in one.nodes}
        names: Iterable[str] = (f"node{number}" for number in itertools.count())
        nodes = [*itertools.islice((n for n in names if n not in taken and is_free(n)), size)]
        ticket, self._changed_at = self._tickets.issue(), self._now
        try:
            job = self._queue.submit(self._supply.options, ticket, nodes)
        except ClusterError as error:
            self._tickets.void(ticket)
            self._may_have_strays = True
            if isinstance(error, Unanswered):
                self._notify_once(f"Slurm does not answer ({error}); the job will ask again")
            else:
                self._on_refused(size, "refused a job for", str(error))
            return
        self._all[job], self._setbacks = Allocation(job, ticket, nodes, self._now, self._now), 0
        self._log(f"job {job} was submitted, for {some_of(nodes)}")

    def _give_back(self, one: Allocation, reason: str) -> None:
        """The next look cancels it, with any others."""
        one.over_at, self._changed_at, self._is_stale = self._now, self._now, True
        self._log(f"job {one.id} is given back: {reason}")

    def _tell_of_wait(self) -> None:
        for one in self._pending()[:1]:
            if one.entry and (waited := self._now - one.asked_at) > self._notice_after:
                self._notice_after = 6 * waited
                start = one.entry.start
                self._notify(
                    f"waiting for nodes: Slurm job {one.id} has been queued for"
                    f" {format_duration(waited)} ({harmless(one.entry.reason)}), and "
                    + (f"should start at {start}" if start[:1].isdigit() else "has no start time")
                )

    def _notify(self, text: str) -> None:
        self._log(text)
        self._notices.append(as_text(text))

    def _notify_once(self, text: str) -> None:
        if text not in self._said:
            self._said.add(text)
            self._notify(text)


def _linger(waited: float) -> float:
    return min(max(waited, _LINGER_SECONDS), _LONGEST_LINGER_SECONDS)


def _is_hopeless(entry: Entry | None) -> bool:
    """With several partitions, the reason is only that of one."""
    return bool(entry and "," not in entry.partitions and _HOPELESS.fullmatch(entry.reason))
