"""How masters, nodes and commands use the heads.

The client stays connected to every head. A question goes to the head that answered last, and to
the next if that one fails or is slow, until one gives the outcome. Soft state goes to all of them
(see `head_roles`).
"""

import asyncio
import contextlib
import logging
import os
import random
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from tessel.net import head_roles as roles
from tessel.net.accounts import user_name
from tessel.net.background import spawn
from tessel.net.cluster import Cluster
from tessel.net.head_link import HeadLink
from tessel.protocol import heads as wire
from tessel.protocol import job_names, volumes
from tessel.protocol.accounts import Admission
from tessel.protocol.heads import Fenced, JobRecord, JobStatus, Member, NodeStatus
from tessel.system.runs import Runner

__all__ = ["Fenced", "HeadClient"]

FIRST_ANSWER_SECONDS = 30.0
REPORT_SECONDS = 1.0
_PATIENCE_SECONDS = 0.25  # Before asking again. It grows with each request still unanswered.
_RETRY_SECONDS = 0.05
_WARNING_SECONDS = 15.0

log = logging.getLogger(__name__)
AnswerT = TypeVar("AnswerT", bound=wire.Answer)


class HeadClient:
    """Use it inside a running event loop. It connects at its first use."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._links: list[HeadLink] = []  # The one to ask first comes first.
        self._roles: list[roles.Role] = []
        self._changed = asyncio.Event()
        self._appending = asyncio.Lock()
        self._folders: defaultdict[str, volumes.Folder] = defaultdict(volumes.Folder)  # By job.
        self._answered = False
        self._timer: asyncio.TimerHandle | None = None

    async def open_wanted(
        self,
        wanted: job_names.Wanted,
        chosen: str | None,
        user: str,
        fresh: bool,
        notify: Callable[[str], None],
        recall: Callable[[], str] = str,
    ) -> tuple[str, JobRecord]:
        """Open the job that a run belongs to, or the `chosen` one, and return its name too."""
        remembered = None  # See `OpenJob`.
        while True:
            name = chosen or await self._choose(wanted, user, notify)
            seen = (await self._expect(wire.FindJob(name, user), wire.Found)).claim
            # A run with other arguments may be taking up the same kept job, and must be left to it.
            if (
                chosen
                or not wanted.reuse
                or name == await self._choose(wanted, user, lambda text: None)
            ):
                token, run = os.urandom(16), (wanted.folder, wanted.title, Runner.ourselves())
                request = wire.OpenJob(
                    name, user, fresh, token, seen, *run, os.geteuid(), login=user_name()
                )
                request.remembered = remembered
                if job := await self._try_open(request):
                    return name, job
                remembered = await asyncio.to_thread(recall)

    async def look_up(
        self, wanted: job_names.Wanted, user: str, notify: Callable[[str], None]
    ) -> tuple[str, wire.Job | None, bytes | None]:
        """Return the name that `open_wanted` would use, any job that has it, and its claim."""
        name = await self._choose(wanted, user, notify)
        jobs = await self.list_jobs(user)
        claim = (await self._expect(wire.FindJob(name, user), wire.Found)).claim
        return name, next((job for job in jobs if job.name == name), None), claim

    async def list_jobs(self, user: str) -> list[wire.Job]:
        return (await self._expect(wire.ListJobs(user), wire.Listed)).jobs

    async def open_job(
        self, name: str, user: str, fresh: bool, folder: job_names.Folder | None = None
    ) -> JobRecord:
        """Take the user's job of this name over, or make one. `fresh` ends it first."""
        while True:
            seen = (await self._expect(wire.FindJob(name, user), wire.Found)).claim
            request = wire.OpenJob(name, user, fresh, os.urandom(16), seen, folder)
            if job := await self._try_open(request):
                return job

    async def read(self, job_id: str) -> list[bytes]:
        """Return the whole ledger. Raises Fenced if the job has ended."""

        async def read_page(first: int) -> tuple[list[bytes | wire.Volume], int]:
            page = await self._expect(wire.ReadLedger(job_id, first), wire.Page)
            return page.entries, page.length

        return await volumes.read_all(read_page)

    async def secret_of(self, job_id: str) -> bytes:
        return (await self._expect(wire.AskSecret(job_id), wire.Secret)).key

    async def append(
        self, job: JobRecord, index: int, entry: bytes, premise: wire.Premise | None = None
    ) -> wire.Departures | None:
        """Add entry number `index` durably, if this run still owns the job. Raises Fenced.

        Return any news of departures, which may be a refusal.
        """
        if len(entry) > wire.MAX_ENTRY_BYTES:
            raise ValueError(f"a ledger entry is limited to {wire.MAX_ENTRY_BYTES} bytes")
        async with self._appending:
            answer = await self.ask(wire.Append(job, index, entry, premise))
        news = answer if isinstance(answer, wire.Departures) else None
        if not (news and news.is_refusal) and (due := self._folders[job.id].add(index, entry)):
            spawn(self._fold(job, *due))
        return news

    async def fence(self, job: JobRecord) -> None:
        """Raise Fenced if this run had lost the job when this was called."""
        await self.ask(wire.CheckEpoch(job))

    async def finish(self, job: JobRecord, *, keep: bool = False) -> None:
        """End the job, so that its ledger and data go, unless they are kept. Raises Fenced."""
        self._roles = [role for role in self._roles if not isinstance(role, roles.Reporter)]
        await self.ask(wire.FinishJob(job, keep))

    async def local_host(self) -> str:
        """Return our address on the network that leads to a head."""
        connection = (await self._connected(time.monotonic(), ""))[0].connection
        assert connection is not None
        return connection.local_host

    def watch_members(self, on_change: Callable[[list[Member]], None]) -> None:
        """Pass on the live nodes as soon as a head names them, and at each change."""
        self._play(roles.Watcher(on_change))

    def watch_admissions(self, on_change: Callable[[list[Admission]], None]) -> None:
        """For a node that has joined: pass on what any head says of the admitted accounts."""
        self._play(roles.AdmissionsWatcher(on_change))

    def report_job(
        self, job: JobRecord, status: Callable[[], JobStatus], on_fenced: Callable[[Fenced], None]
    ) -> None:
        """Keep telling the heads that the job has a master, and how far it is."""
        self._play(roles.Reporter(job, status, on_fenced))

    def seek_grants(
        self,
        user: str,
        needs: Callable[[], wire.Needs],
        on_grant: Callable[[dict[str, float]], None],
    ) -> None:
        """Keep telling the heads what a job needs, and pass on the cores that it is granted."""
        self._start()
        self._play(roles.Applicant(user, needs, on_grant, self._links))

    def join(
        self,
        member: Member,
        data_dir: Path,
        status: Callable[[], NodeStatus],
        on_finished: Callable[[list[str]], None],
        on_cancelled: Callable[[dict[str, int]], None] = lambda epochs: None,
    ) -> None:
        """Keep a node in the cluster. `on_finished` gets those of its jobs that have ended."""
        presence = wire.Presence(member, time.time(), os.getpid(), str(data_dir), os.geteuid())
        self._play(roles.Resident(presence, status, on_finished, on_cancelled))

    async def ask(self, question: wire.Question) -> wire.Answer:
        """Ask until a head gives the outcome. Raises Fenced if that is a refusal."""
        began, problem, warned = time.monotonic(), "", False
        asked: dict[asyncio.Future[wire.Answer], HeadLink] = {}
        while True:
            links = await self._connected(began, problem)
            # A slow head is asked again too: etcd silently drops what it sent to a dead leader.
            link = min(links, key=list(asked.values()).count)
            asked[link.ask(question)] = link
            patience = _PATIENCE_SECONDS * 1.3 ** len(asked)
            ready, _ = await asyncio.wait(
                asked, timeout=patience, return_when=asyncio.FIRST_COMPLETED
            )
            for future in ready:
                link, answer = asked.pop(future), future.result()
                self._links.remove(link)
                if isinstance(answer, wire.Unavailable):
                    self._links.append(link)
                    problem = answer.reason
                    continue
                self._links.insert(0, link)
                self._answered = True
                if isinstance(answer, wire.Refused):
                    raise Fenced(answer.reason)
                return answer
            if problem and not warned and time.monotonic() - began > _WARNING_SECONDS:
                warned = True
                log.warning("waiting for the cluster's records: %s", problem)
            if ready:
                await asyncio.sleep(_RETRY_SECONDS)

    async def ask_all(self, question: wire.Question, seconds: float) -> dict[str, wire.Answer]:
        """Ask each head once. One that is down or takes over `seconds` gives Unavailable."""

        async def ask_one(link: HeadLink) -> tuple[str, wire.Answer]:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(seconds):
                    while link.connection is None and not link.problem:
                        await self._changed.wait()
                    if link.connection is not None:
                        return link.name, await link.ask(question)
            return link.name, wire.Unavailable(link.problem or "it does not answer")

        self._start()
        return dict(await asyncio.gather(*map(ask_one, self._links)))

    def check_kinship(self) -> None:
        """Raise ConnectionError if every head has turned out to be of another key or version."""
        if all(link.foreign for link in self._links):
            raise ConnectionError(f"refused by the cluster {self._cluster.path}: {self._why()}")

    def close(self) -> None:
        self._roles = []
        if self._timer is not None:
            self._timer.cancel()
        for link in self._links:
            link.close()

    async def _choose(
        self, wanted: job_names.Wanted, user: str, notify: Callable[[str], None]
    ) -> str:
        known = []
        for job in await self.list_jobs(user):
            title, folder = job.title or job_names.title_of(job.name), job.folder
            with contextlib.suppress(Fenced):  # It has ended since.
                if not folder and title == wanted.title:
                    folder = job_names.folder_in_ledger(await self.read(job.id), wanted.folder)
                known.append(job_names.Known(job.name, title, folder, job.kept, job.opened))
        return job_names.choose(wanted, known, notify)

    async def _try_open(self, request: wire.OpenJob) -> JobRecord | None:
        if len(request.name) + len(request.user) > wire.MAX_NAME_CHARACTERS:
            raise ValueError(f"a job's name is limited to {wire.MAX_NAME_CHARACTERS} characters")
        answer = await self.ask(request)
        return answer.job if isinstance(answer, wire.Opened) else None

    async def _fold(self, job: JobRecord, first: int, entries: list[bytes]) -> None:
        volume = await asyncio.to_thread(volumes.fold, first, entries)
        with contextlib.suppress(Fenced, ConnectionError):  # The next append will say so.
            await self.ask(wire.Fold(job, volume))

    async def _expect(self, question: wire.Question, kind: type[AnswerT]) -> AnswerT:
        answer = await self.ask(question)
        assert isinstance(answer, kind)
        return answer

    async def _connected(self, began: float, problem: str) -> list[HeadLink]:
        """Wait for links that are up. Give up in time, but only if no head has ever answered."""
        self._start()
        while True:
            if not self._answered or all(link.is_unwelcome for link in self._links):
                self.check_kinship()
                if time.monotonic() - began > FIRST_ANSWER_SECONDS:
                    raise ConnectionError(
                        f"no head of the cluster {self._cluster.path} has answered in"
                        f" {FIRST_ANSWER_SECONDS:.0f} s ({problem or self._why()});"
                        " see `tessel status`, or start it with `tessel up`"
                    )
            if links := [link for link in self._links if link.connection is not None]:
                return links
            await self._changed.wait()

    def _why(self) -> str:
        return "; ".join(f"{link.name}: {link.problem}" for link in self._links if link.problem)

    def _start(self) -> None:
        if not self._links:
            heads = self._cluster.settings().heads
            self._links = [HeadLink(self._cluster, h, self._on_link, self._take) for h in heads]
            random.shuffle(self._links)  # Spreads the masters over the heads.

    def _play(self, role: roles.Role) -> None:
        self._start()
        self._roles.append(role)
        for link in self._links:
            if link.connection is not None:
                role.connected(link)
        if self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(REPORT_SECONDS, self._tick)

    def _tick(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(REPORT_SECONDS, self._tick)
        for role in self._roles:
            role.tick(self._links)

    def _on_link(self, link: HeadLink) -> None:
        changed, self._changed = self._changed, asyncio.Event()
        changed.set()
        for role in self._roles:
            if link.connection is None:
                role.lost(link)
            else:
                role.connected(link)

    def _take(self, link: HeadLink, message: wire.FromHead) -> None:
        for role in self._roles:
            role.take(link, message)
