"""Looks after one head's etcd member, by the rules in `tessel.head.return_rules`.

The member goes round one loop: wait until it may start, run until it dies or must stand down, stop.
Heads learn each other's standing by asking, so they need nothing but their own connections.
"""

import asyncio
import contextlib
import logging
import time
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from tessel.head import return_rules as rules
from tessel.head.etcd_member import EtcdMember
from tessel.head.return_rules import Start, Wait
from tessel.head.upkeep import Upkeep
from tessel.launch.etcd import client_url, peer_url
from tessel.net.cluster import Cluster, HeadPlan
from tessel.net.head_client import HeadClient
from tessel.net.tls import client_context
from tessel.protocol.heads import AskStanding, Recover, Standing
from tessel.records.checked import CheckedStore
from tessel.records.etcd import EtcdStore
from tessel.records.gateway import Gateway
from tessel.records.jobs import Jobs
from tessel.records.store import StoreUnavailable
from tessel.system.durable import write_durably
from tessel.system.errors import ClusterError

_POLL_SECONDS, _SERVING_POLL_SECONDS = 0.1, 1.0
_ANSWER_SECONDS = 2.0
_PATIENCE_SECONDS = 3.0  # Longer than an election.
_ORDER_SECONDS = 60.0  # An operator's order is about the outage at hand, not a later one.
_MOST_FAILED_STARTS = 2
_SECOND_LOOK_SECONDS = 5.0

log = logging.getLogger(__name__)


class Keeper:
    def __init__(self, cluster: Cluster, plan: HeadPlan, data_dir: Path) -> None:
        settings, tls = cluster.settings(), client_context(cluster.tls_folder)
        self._plan, self._heads = plan, settings.heads
        self._member = EtcdMember(cluster, plan, data_dir)
        self._gateways = {head.name: Gateway([client_url(head)], tls) for head in self._heads}
        self._own = self._gateways[plan.name]
        self._peers = HeadClient(cluster)
        self._founded_mark = cluster.path / "founded"
        self._order: tuple[Recover, float] | None = None
        self._failed_starts = 0  # In a row: etcd exited before its data had been audited.
        self._has_dropped_out = False
        self._store = EtcdStore(self._own, settings.id)
        self.records = CheckedStore(self._store)
        self._upkeep = Upkeep(self._own, self._store, settings.etcd_quota)
        self._standing = Standing("busy")
        self._next_generation = 0  # Which the member begins once it has a majority.
        #: The member votes, and all its data but the ledgers has passed an audit. Those are checked
        #: whenever they are read, so jobs need not wait for the rest of it, as other heads must.
        self.trusted = False
        self._auditing = False  # The rest is unfinished.
        self.problem = "etcd is starting"  #: Empty while all is well.

    @property
    def is_nearly_full(self) -> bool:
        return bool(self._store.nearly_full)

    @property
    def standing(self) -> Standing:
        return replace(self._standing, generation=self._member.generation)

    @standing.setter
    def standing(self, standing: Standing) -> None:
        self._standing = standing

    def recover(self, order: Recover) -> None:
        log.warning("told to recover without the heads that are out of reach")
        self._order = order, time.monotonic() + _ORDER_SECONDS
        if self.problem.startswith(rules.NO_DISK):
            self._note("etcd is being recovered")

    async def run_forever(self) -> None:
        try:
            while True:
                await asyncio.to_thread(self._member.undo_failed_start)
                try:
                    await self._start_when_safe()
                    await self._watch()
                except StoreUnavailable as error:
                    self._note(f"could not join etcd: {error}")
                self.standing = Standing("busy")
                self._member.stop()
                self.trusted, self.records.damage = False, ""
                await asyncio.sleep(5 * _POLL_SECONDS)
        finally:
            self._member.stop()
            self._peers.close()
            for gateway in self._gateways.values():
                await gateway.close()

    async def _start_when_safe(self) -> None:
        looked_at = time.monotonic()
        while True:
            heads = await self._standings()
            for name in rules.sponsors(self._plan.name, heads):
                if await self._gateways[name].has_quorum(_ANSWER_SECONDS):
                    generation = max(one.generation for one in heads.values() if one)
                    return await self._join_afresh(self._gateways[name], generation)
            if self.standing.phase == "busy":
                sound = self._failed_starts < _MOST_FAILED_STARTS
                log_end = await self._member.read_log_end() if sound else None
                self.standing = Standing("waiting", log_end, self._founded_mark.exists())
                if self._has_dropped_out:  # The others must know if no copy is better than theirs.
                    self._standing.data, self._has_dropped_out = "damaged", False
                looked_at = time.monotonic()
                continue
            decision = rules.decide(self._plan.name, heads, order := self._current_order())
            if decision is Start.ALONE:
                decision = await self._prepare_alone()
            if not isinstance(decision, Wait):
                return self._start(decision, order)
            self._note(decision.reason)
            is_missed = decision.reason.startswith(rules.NO_DISK) and self.standing.log_end is None
            if is_missed and time.monotonic() - looked_at > _SECOND_LOOK_SECONDS:
                self.standing, self._failed_starts = Standing("busy"), 0  # It may have been full.
            await asyncio.sleep(_POLL_SECONDS)

    async def _prepare_alone(self) -> Start | Wait:
        try:
            await asyncio.to_thread(self._member.prepare_alone)
        except ClusterError as error:
            self._note(reason := f"cannot recover: {error}")
            await asyncio.sleep(_SECOND_LOOK_SECONDS)
            return Wait(reason)
        return Start.ALONE

    def _start(self, how: Start, order: Recover | None) -> None:
        log.info("starting etcd (%s), with a log to %s", how.name.lower(), self.standing.log_end)
        if self.standing.log_end is None:
            self._member.wipe()
            self._member.mark_as_voter(0)
        self._next_generation = order.generation if order else 0
        if how is Start.ALONE:
            self._begin_generation()
            if self.standing.log_end:
                self._member.commit_log(self.standing.log_end[1])
        self._member.start(self._heads, new=how is Start.FOUND, alone=how is Start.ALONE)
        if how is Start.ALONE:
            self._order = None
        self.standing = Standing("electing", self.standing.log_end, self.standing.founded)
        self._note("etcd is electing a leader")

    def _begin_generation(self) -> None:
        if self._next_generation > self._member.generation:
            self._member.mark_as_voter(self._next_generation)

    async def _join_afresh(self, other: Gateway, generation: int) -> None:
        """Take our old member's place, through a member that has a majority without it."""
        self.standing = Standing("busy")
        self._note("etcd is catching up with the other heads")
        ours = [peer_url(self._plan)]
        for member in (await other.call("cluster/member/list", {}))["members"]:
            if member["peerURLs"] == ours:
                await other.call("cluster/member/remove", {"ID": member["ID"]})
        added = await other.call("cluster/member/add", {"peerURLs": ours, "isLearner": True})
        # The disk is given up only now that the others have committed without it.
        self._member.wipe()
        self._failed_starts = 0
        urls = [member["peerURLs"] for member in added["members"]]
        self._member.start([head for head in self._heads if [peer_url(head)] in urls])
        await self._become_voter(other, added["member"]["ID"])
        # etcd saves its commit index only along with later entries. Without some, a restart could
        # find the promotion uncommitted on every disk, and no two voters to elect a leader.
        for _ in range(2):
            await self._own.call("kv/deleterange", {"key": b"nothing"})
        self._member.mark_as_voter(generation)
        self._next_generation = 0
        self.standing = Standing("serving")

    async def _become_voter(self, other: Gateway, member_id: Any) -> None:
        supported = time.monotonic()
        while self._member.running and time.monotonic() - supported < _PATIENCE_SECONDS:
            await asyncio.sleep(_POLL_SECONDS)
            with contextlib.suppress(StoreUnavailable):
                # It answers only once it has loaded the others' data. Promotion checks the log.
                await self._own.call("maintenance/status", {}, seconds=_ANSWER_SECONDS)
                await other.call("cluster/member/promote", {"ID": member_id})
            if await self._own.has_quorum(_ANSWER_SECONDS):  # A learner refuses such a read.
                return
            if await other.has_quorum(_ANSWER_SECONDS):
                supported = time.monotonic()
        raise StoreUnavailable("the new member stopped, or the others lost their majority")

    async def _watch(self) -> None:
        """Return when the member has died, or should stop."""
        supported = time.monotonic()
        while self._member.running:
            if await self._own.has_quorum(_ANSWER_SECONDS):
                self._member.has_worked()
                self._begin_generation()
                heads = await self._standings()
                if rules.is_abandoned(self._plan.name, heads):
                    log.warning("the cluster was recovered without this head's records")
                    return
                if rules.should_drop_out(self._plan.name, heads):
                    self._failed_starts, self._has_dropped_out = _MOST_FAILED_STARTS, True
                    return
                await self._serve(heads)
                await asyncio.sleep(_SERVING_POLL_SECONDS)
                supported = time.monotonic()
            elif time.monotonic() - supported > _PATIENCE_SECONDS:
                heads = await self._standings()
                absent = [name for name, standing in heads.items() if standing is None]
                self._note(f"etcd has no majority; out of reach: {', '.join(absent) or 'none'}")
                if rules.should_stand_down(self._plan.name, heads, self._current_order()):
                    return
            await asyncio.sleep(_POLL_SECONDS)
        self._failed_starts += not self.trusted or self._auditing
        self._note("etcd has exited; see this head's log")

    async def _serve(self, heads: dict[str, Standing | None]) -> None:
        if not self._founded_mark.exists():
            write_durably(self._founded_mark, b"")
        self._order = None
        if self.standing.phase != "serving":
            self.standing = Standing("serving")
        if not self.trusted and not self.records.damage:
            self._note("etcd's data is being checked")
        try:
            if self.records.damage:
                # If no copy is better, the jobs that the damage does not touch must carry on.
                self._auditing = False
                self.trusted = len(rules.damaged_heads(heads)) == len(heads)
                if not self.trusted:
                    await self._upkeep.give_up_leading()  # New members copy the leader's data.
            elif not self.trusted or self._auditing or rules.damaged_heads(heads):
                await self._audit()  # A damaged head may have copied from us.
            await self._upkeep.run_once()
        except StoreUnavailable as error:
            log.info("etcd's upkeep is put off: %s", error)
        if self.records.damage:
            self.standing = Standing("serving", data="damaged")
            self._note(self.records.damage)
        elif self.trusted and not self._auditing:
            self.standing = Standing("serving", data="sound")
            self._note(self._store.nearly_full)

    async def _audit(self) -> None:
        if await self._store.has_damaged_keys():
            raise self.records.damaged("some of its keys are damaged")
        jobs = Jobs(self.records)
        await jobs.audit()
        self.trusted = self._auditing = True
        await jobs.audit_ledgers()
        self._auditing, self._failed_starts = False, 0

    async def _standings(self) -> dict[str, Standing | None]:
        answers = await self._peers.ask_all(AskStanding(), _ANSWER_SECONDS)
        heads = {name: one if isinstance(one, Standing) else None for name, one in answers.items()}
        return heads | {self._plan.name: self.standing}

    def _current_order(self) -> Recover | None:
        return self._order[0] if self._order and time.monotonic() < self._order[1] else None

    def _note(self, problem: str) -> None:
        if problem != self.problem:
            self.problem = problem
            log.info("%s", problem or "etcd is in service")
