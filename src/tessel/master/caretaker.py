"""One pass of repair for a job that has no master: `python -m tessel.master.caretaker DIR JOB`.

It only reads the ledger, adds copies and gives up third ones, so it needs no epoch. It can't
disturb a master that was merely paused or that starts meanwhile, which checks all copies anew.

An admitted account can put anything in its ledger, so that is never read as root.
"""

import asyncio
import contextlib
import math
import os
import sys
import time
from collections.abc import Iterable, Mapping
from functools import partial
from pathlib import Path

from tessel.core.copies import Copies
from tessel.core.extents import Extents
from tessel.core.history import History
from tessel.core.hosts import Host
from tessel.core.ledger import read_batches
from tessel.core.resume import load_packs
from tessel.core.step import Outbox
from tessel.launch.accounts import start_as
from tessel.master.dialer import Dialer
from tessel.net.cluster import Cluster
from tessel.net.head_client import Fenced, HeadClient
from tessel.net.loop import run_and_exit
from tessel.protocol.accounts import Admission
from tessel.protocol.heads import Admitted, ListAdmitted, Member, Overview, Survey
from tessel.protocol.nodes import Attach, Attached, FromNode, Held, Position
from tessel.protocol.wording import harmless
from tessel.system.errors import ClusterError

GIVES_WAY, SHORT_STATUS = "gives-way", 3
_FOR_AN_ACCOUNT = "tessel.master.account_caretaker"
_SURVEY_SECONDS = 10.0
_ROOM_PARTS = 4  # A job's third copies must fit in one of this many parts of the nodes' room.
_TICK_SECONDS = 0.1
_IDLE_SECONDS = 300.0  # With no copy made, after which other jobs get their turn.


class Caretaker:
    def __init__(
        self, entries: Iterable[bytes], now: float, room: Mapping[str, int] | None = None
    ) -> None:
        """`room` has the bytes that each node can store outside its reserve."""
        self._room = room or {}
        self.now = self._began = self._heard_at = now
        extents = Extents()
        self.outbox = Outbox()
        self._copies = Copies(extents, self.outbox)
        self._members: set[str] = set()
        self._history = History()
        self.witness = ""  #: A node that has seen records which were not among these,
        self.witnessed = Position()  #: and how far those went.
        for batch in read_batches(self._history.replay(entries)):
            load_packs(batch, extents, self._copies, now)
        # What a job leaves behind lives long, so it leaves most of the room to others.
        spare = sum(max(0, one) for one in room.values()) // _ROOM_PARTS if room else math.inf
        for pack in self._copies.packs.values():
            pack.wanted, pack.born = 3 if self._copies.live_bytes <= spare else 2, math.inf

    @property
    def has_two_copies(self) -> bool:
        """Whether all of the job is on two of the nodes in reach."""
        packs = (pack for pack in self._copies.packs.values() if pack.live)
        return all(sum(not lacks for lacks in pack.copies.values()) >= 2 for pack in packs)

    def give_way(self) -> None:
        """Call when the pass has ended."""
        self._copies.give_way()

    def on_members(self, members: list[Member]) -> None:
        self._members = {member.name for member in members}

    def on_attached(self, host: Host, message: Attached) -> None:
        if message.position not in self._history:  # Its later packs would pass for garbage.
            self.witness, self.witnessed = host.member.name, message.position
        self._copies.join(host, message.packs)
        self._copies.pass_on(message.position)
        if host.member.name in self._room:
            self._copies.room[host] = self._room[host.member.name]

    def on_node(self, host: Host, message: FromNode) -> None:
        if isinstance(message, Held):
            self._heard_at = self.now
            self._copies.on_held(host, message, self.now)

    def on_lost(self, host: Host) -> None:
        host.alive = False
        self._copies.leave(host)

    def tick(self) -> bool:
        """Return whether there is more to do."""
        if self.witness:
            return False
        copies = self._copies
        connected = bool(self._members) and self._members <= copies.hosts.keys()
        if not connected and self.now - self._began < _SURVEY_SECONDS:
            return True
        copies.tick(self.now)
        copies.review(self.now, may_copy=True)
        return not copies.at_rest() and self.now - self._heard_at < _IDLE_SECONDS


async def repair(cluster: Cluster, job: str, *, gives_way: bool = False) -> bool:
    """Return whether the job now has two copies of all that it needs."""
    # It is fenced if the job has ended.
    with contextlib.closing(HeadClient(cluster)) as heads, contextlib.suppress(Fenced):
        if not cluster.is_credential:
            admitted = await heads.ask(ListAdmitted())
            assert isinstance(admitted, Admitted)
            for admission in admitted.admissions:
                if admission.account.owns(job):
                    return await _repair_as(cluster, admission, job, *[GIVES_WAY] * gives_way)
        entries = await heads.read(job)
        answers = (await heads.ask_all(Survey(nodes=True), _SURVEY_SECONDS)).values()
        views = [view for one in answers if isinstance(one, Overview) for view in one.nodes]
        room = {view.presence.member.name: view.status.room for view in views if view.alive}
        caretaker = Caretaker(entries, time.monotonic(), room)
        del entries
        dialer = Dialer(cluster.credentials(), partial(Attach, job, "", 0, None), caretaker, print)

        def on_members(members: list[Member]) -> None:
            caretaker.on_members(members)
            dialer.on_members(members)

        heads.watch_members(on_members)
        working = True
        while working:
            caretaker.now = time.monotonic()
            working = caretaker.tick()
            if caretaker.witness:
                dialer.hang_up()
                if caretaker.witnessed in History.of(await heads.read(job)):
                    return False  # A run has begun meanwhile, and its master does the repair.
                raise ClusterError(
                    f"the heads have lost records of the job {job[:8]} that {caretaker.witness} has"
                    " seen, so its data cannot move; put their latest records back, or run"
                    f" `tessel discard {job[:8]}`"
                )
            if gives_way and not working:
                caretaker.give_way()
            for host, message in caretaker.outbox.take().to_nodes:
                dialer.send(host, message)
            await asyncio.sleep(_TICK_SECONDS)
        is_safe = caretaker.has_two_copies
        dialer.hang_up()
        return is_safe
    return True


async def _repair_as(cluster: Cluster, admission: Admission, job: str, *words: str) -> bool:
    process = start_as(cluster, admission, _FOR_AN_ACCOUNT, job, *words, runs_tasks=False)
    printed, _ = await asyncio.to_thread(process.communicate)
    if process.returncode not in (0, SHORT_STATUS):
        last_line = printed.decode(errors="replace").strip().rpartition("\n")[2]
        raise ClusterError(f"the caretaker of job {job} failed: {harmless(last_line)}")
    return not process.returncode


async def main(cluster: Cluster, job: str) -> None:
    try:
        await repair(cluster, job, gives_way=True)
    except ClusterError as error:
        print(error, file=sys.stderr, flush=True)
        os._exit(1)


if __name__ == "__main__":
    run_and_exit(main(Cluster(Path(sys.argv[1])), sys.argv[2]))
