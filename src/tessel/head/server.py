"""Answers questions from the records, and once a second compares them with the soft state.

That sweep tells masters that they have lost their job, tells nodes which data can go, and finds the
jobs that need a caretaker. It only makes these things prompt: no promise rests on it.
"""

import asyncio
import contextlib
import logging
import os
import socket
from pathlib import Path
from typing import TYPE_CHECKING

from tessel.head import rights
from tessel.head.admissions import Admissions
from tessel.head.begun import check_not_begun
from tessel.head.caretakers import Caretakers
from tessel.head.grants import Grants
from tessel.head.kept import surplus
from tessel.head.masters import Masters
from tessel.head.roster import Roster
from tessel.net.background import spawn
from tessel.net.cluster import Cluster
from tessel.net.connection import Connection
from tessel.net.head_client import HeadClient
from tessel.protocol import heads as wire
from tessel.protocol.accounts import Admission
from tessel.records.jobs import Jobs
from tessel.records.store import StoreUnavailable

if TYPE_CHECKING:
    from tessel.head.keeper import Keeper
    from tessel.head.site_room import SiteRoom

SWEEP_SECONDS = 1.0
_PEER_SECONDS = 2.0

log = logging.getLogger(__name__)


class Head:
    def __init__(
        self,
        cluster: Cluster,
        name: str,
        data_dir: Path,
        jobs: Jobs,
        keeper: "Keeper | None",
        site: "SiteRoom | None" = None,
    ) -> None:
        """`keeper` looks after this head's etcd member, if it has one, or `site` after a site's."""
        self._name, self._data_dir = name, data_dir
        self._jobs, self._keeper, self._carer = jobs, keeper, keeper or site
        self.admissions = Admissions(cluster, self.accept)
        self._owner = cluster.settings().owner
        self._prove = cluster.credentials().prove if cluster.settings().site_etcd else None
        self._format_checked = False
        self._roster = Roster(node.name for node in cluster.settings().nodes)
        self._grants = Grants(self._roster)
        self._caretakers = Caretakers(cluster)
        self._peers = HeadClient(cluster)
        self._masters = Masters()
        self._strays: list[str] = []
        self._dropped: set[str] = set()  # Kept jobs.
        self._replies: set[asyncio.Task[None]] = set()
        self._is_stopping = False

    def accept(self, connection: Connection) -> None:
        connection.on_message = lambda message: self._take(connection, message)
        connection.on_close = lambda: self._drop(connection)

    async def sweep_forever(self) -> None:
        """Raises ClusterError if the records are of another format."""
        trouble = ""
        try:
            while True:
                try:
                    await self._sweep()
                    trouble = ""
                except StoreUnavailable as error:
                    if trouble != (trouble := str(error)):
                        log.warning("the records are out of reach: %s", error)
                await asyncio.sleep(SWEEP_SECONDS)
        finally:
            self._caretakers.close()
            self._peers.close()

    async def stop_answering(self) -> None:
        """The records are about to close. Whoever still waits asks again, of any head."""
        self._is_stopping = True
        for reply in self._replies:
            reply.cancel()
        await asyncio.gather(*self._replies, return_exceptions=True)

    def _take(self, connection: Connection, message: wire.ToHead) -> None:
        if admission := self.admissions.holders.get(connection):
            message = rights.allowed_message(admission, message)
        match message:
            case wire.Ask() if not self._is_stopping:
                self._replies.add(reply := spawn(self._reply(connection, message, admission)))
                reply.add_done_callback(self._replies.discard)
            case wire.NodeReport():
                self._roster.report(connection, message)
            case wire.JobReport():
                self._masters.on_report(connection, message)
            case wire.Demand():
                self._grants.on_demand(connection, message)
            case wire.Join(presence):
                self._roster.join(connection, presence)
            case wire.Watch():
                self._roster.watch(connection)

    def _drop(self, connection: Connection) -> None:
        self.admissions.holders.pop(connection, None)
        self._masters.drop(connection)
        self._grants.drop(connection)
        self._roster.drop(connection)

    async def _reply(
        self, connection: Connection, ask: wire.Ask, admission: Admission | None
    ) -> None:
        try:
            if admission:
                answer = await self._answer(rights.allowed_question(admission, ask.question))
                answer = rights.allowed_answer(admission.account, answer)
            else:
                answer = await self._answer(ask.question)
        except wire.Fenced as error:
            answer = wire.Refused(str(error))
        except StoreUnavailable as error:
            answer = wire.Unavailable(str(error))
        except Exception as error:
            log.exception("failed to answer a %s", type(ask.question).__name__)
            answer = wire.Unavailable(f"{self._name} failed: {error!r}")
        if isinstance(answer, wire.Opened):
            self._masters.on_opened(connection, answer.job)
        connection.send(wire.Reply(ask.number, answer))
        connection.flush()

    async def _answer(self, question: wire.Question) -> wire.Answer:
        match question:
            case wire.Append(job, position, entry, premise):
                await self._count_departures()
                news = await (await self._records()).append(job, position, entry, premise)
                return news or wire.Done()
            case wire.Fold(job, volume, is_doubted=True):
                await (await self._records()).fold_doubted(job, volume)
            case wire.Fold(job, volume):
                await (await self._records()).fold(job, volume)
            case wire.CheckEpoch(job):
                await (await self._records()).check(job)
            case wire.ReadLedger(job_id, first):
                return wire.Page(*await (await self._records()).read(job_id, first))
            case wire.AskSecret(job_id):
                return wire.Secret(self._prove(b"job " + job_id.encode()) if self._prove else b"")
            case wire.FindJob(name, user, account):
                return wire.Found(await (await self._records()).find(name, user, account))
            case wire.ListJobs(user, account):
                jobs = await (await self._records()).unfinished()
                return wire.Listed([j for j in jobs if (j.user, j.account) == (user, account)])
            case wire.OpenJob(name, user):
                self._check_is_owner(question)
                records = await self._records()
                is_clear = await check_not_begun(question, records, self._roster, self.admissions)
                if is_clear and (opened := await (await self._records()).open(question)):
                    log.info("job %s: %r began run %d of %r", opened.id, user, opened.epoch, name)
                    return wire.Opened(opened)
                return await self._answer(wire.FindJob(name, user, question.account))
            case wire.FinishJob(job, keep=True):
                await (await self._records()).keep(job)
                log.info("job %s: finished, and kept for --reuse", job.id)
            case wire.FinishJob(job):
                await (await self._records()).finish(job)
                log.info("job %s: finished", job.id)
                spawn(self._release(job.id))
            case wire.CancelJob(job_id, epoch, discard):
                await (await self._records()).cancel(job_id, epoch, discard)
                self._roster.announce_cancelled({job_id: epoch}, to_all=True)
                log.info("job %s: %s", job_id, "discarded" if discard else "cancelled")
            case wire.Survey(nodes, seconds):
                return await self._overview(nodes, seconds)
            case wire.Admit(admission):
                await (await self._records()).admit(admission)
                deed = "revoked" if admission.is_revoked else "admitted"
                log.info("account %s: %s", admission.account.user, deed)
            case wire.ListAdmitted():
                return wire.Admitted(await self._read_admissions())
            case wire.DrainNode(name, stop):
                self._roster.drain(question)
                if stop and name in self._roster.retired:
                    await (await self._records()).retire(name, self._roster.retired[name])
            case wire.AskStanding() if self._keeper is not None:
                return self._keeper.standing
            case wire.Recover() if self._keeper is not None:
                self._keeper.recover(question)
        return wire.Done()

    async def _records(self) -> Jobs:
        if self._keeper is not None and not self._keeper.trusted:
            raise StoreUnavailable(self._keeper.problem or "etcd is restarting")
        if not self._format_checked:
            await self._jobs.check_format()
            self._format_checked = True
        return self._jobs

    async def _read_admissions(self) -> list[Admission]:
        admissions = await self.admissions.read(await self._records())
        self._roster.announce_admissions(admissions)
        return admissions

    def _check_is_owner(self, request: wire.OpenJob) -> None:
        """Whoever has the key could lie. This keeps anyone from acting as the owner unawares."""
        if self._owner is None or request.account or request.uid in (0, self._owner, os.geteuid()):
            return
        raise wire.Fenced(
            f"this cluster's key is for its owner, account {self._owner}, and your tasks would not"
            f" run as you. Ask for a credential of your own: `tessel admit {request.user}`"
        )

    async def _count_departures(self) -> None:
        """See that no entry which rests on a node that has left can land, through any head."""
        if uncounted := dict(self._roster.uncounted):
            await (await self._records()).count_departures(uncounted)
            self._roster.on_counted(uncounted)

    async def _release(self, job_id: str) -> None:
        await self._roster.refresh()
        self._roster.announce_end({job_id})

    async def _overview(self, with_nodes: bool, seconds: float) -> wire.Overview:
        if with_nodes:
            await self._roster.refresh()
        problem, jobs = self._jobs.damage or (self._carer.problem if self._carer else ""), None
        try:
            async with asyncio.timeout(seconds):
                jobs = self._masters.views(await (await self._records()).unfinished())
        except (StoreUnavailable, TimeoutError) as error:
            problem = problem or f"the records are out of reach: {str(error) or 'no answer'}"
        nodes = self._roster.views() if with_nodes else []
        place = socket.gethostname(), os.getpid(), str(self._data_dir)
        roster = self._roster
        sight = sorted(roster.stored_jobs()), roster.live_count, roster.settled
        return wire.Overview(self._name, *place, problem, jobs, nodes, self._strays, *sight)

    async def _sweep(self) -> None:
        stored = self._roster.stored_jobs()
        heard_of = self._roster.jobs_heard_of()  # First, so that no new job can look like a stray.
        jobs = await (await self._records()).unfinished()
        await self._read_admissions()
        self._roster.retire(await self._jobs.retired())
        await self._tell_fenced({(job.id, job.epoch) for job in jobs if not job.cancelled})
        self._roster.announce_cancelled({job.id: job.epoch for job in jobs if job.cancelled})
        await self._drop_surplus(jobs)
        unlisted = heard_of - {job.id for job in jobs}
        ended = {job_id for job_id in unlisted if await self._jobs.has_ended(job_id)}
        self._roster.announce_end(ended)
        self._strays = sorted(unlisted - ended)
        masterless = {view.job.id for view in self._masters.views(jobs) if view.status is None}
        due = self._caretakers.due(masterless & stored, self._roster.changes)
        for job_id in await self._left_to_us(due):
            self._caretakers.start(job_id, self._roster.changes)
        await self._count_departures()  # Last, since full records refuse these.
        for job in () if self._is_stopping else self._masters.misrecorded(jobs):
            await self._jobs.note_presence(job, has_left=not job.has_left)

    async def _drop_surplus(self, jobs: list[wire.Job]) -> None:
        """Nodes count a dropped job's bytes until they are erased, so it waits for that."""
        self._dropped &= self._roster.stored_jobs()
        if self._dropped or not self._roster.settled or not any(job.kept for job in jobs):
            return
        nodes = [view.status for view in self._roster.views() if view.alive]
        are_records_full = self._carer is not None and self._carer.is_nearly_full
        is_idle = all(view.status is None for view in self._masters.views(jobs))
        for job in surplus(
            jobs,
            nodes,
            are_records_full=are_records_full,
            is_idle=is_idle,
            is_whole=self._roster.is_whole,
        ):
            with contextlib.suppress(wire.Fenced):  # A run has just taken it up.
                await self._jobs.cancel(job.id, job.epoch, discard=True)
                self._dropped.add(job.id)
                log.info("job %s: its kept results were dropped, to make room", job.id)

    async def _tell_fenced(self, owners: set[tuple[str, int]]) -> None:
        for connection, report in list(self._masters.reports.items()):
            if (report.job.id, report.job.epoch) not in owners:
                try:
                    await self._jobs.check(report.job)  # It may have opened since the scan.
                except wire.Fenced as error:
                    connection.send(wire.Refused(str(error)))

    async def _left_to_us(self, due: list[str]) -> list[str]:
        """Return the jobs for which no head sees a master, and no head is better placed than we.

        That is the first of those in service that see the job's data, and the most nodes.
        """
        if not due:
            return []
        answers = await self._peers.ask_all(wire.Survey(nodes=False), _PEER_SECONDS)
        own_rank = -self._roster.live_count, self._name
        for name, answer in answers.items():
            if isinstance(answer, wire.Overview) and answer.jobs is not None:
                tended = {view.job.id for view in answer.jobs if view.status is not None}
                if name != self._name and (-answer.live_nodes, name) < own_rank:
                    tended.update(answer.stored)
                due = [job_id for job_id in due if job_id not in tended]
        return due
