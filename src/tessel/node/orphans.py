"""One job's attempts that have lost their master, until it or a later run's is back.

Nothing new starts without a master. What was running goes on, and its outcome is held back, outside
the store. So an orphan has had no effect until its master adopts it, and then its outcome takes the
way of any other: into the open pack, to a partner, and into the ledger.

An orphan that fails is given up, since the user may be putting its cause right. So is one that
outlasts the grace, one whose files are on a disk that runs low, and one whose cores another unit
waits for, once it has been kept for as long as it had run.

A later run repeats the lines that, line by line, come before these tasks. So an orphan is *passed
on* to it only if it can neither see that nor be seen: it has used no undeclared file, has done
nothing outside, and is fenced. See `journal/adoption.md`.
"""

import itertools
import os
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Protocol

from msgspec.structs import replace

from tessel.node.attempts import Attempt
from tessel.node.checkpoints import Verdict, refuse
from tessel.node.cores import Booking, Cores, Tenant
from tessel.node.writer import Later
from tessel.protocol.checkpoints import Save
from tessel.protocol.framing import Message
from tessel.protocol.nodes import Cause, Extent, Returned, Shown, Stderr
from tessel.protocol.offers import ORPHANS_PIPE, Adopt, Lapsed, Offer
from tessel.protocol.tags import tag_of
from tessel.protocol.work import LARGE_BYTES, Corrupt, Finished, Full, Outcome, Part, Setup
from tessel.store.parts import checksum, remove_files
from tessel.store.shelf import Shelf

GRACE_SECONDS = 1800.0
_MOST_PROTECTED_SECONDS = 300.0
_MAX_MEMORY_BYTES = 256 * 2**20  # Of outcomes.
_MAX_TEXT_BYTES = 2**20
WORTH_PASSING_ON_SECONDS = 2.0  #: It may yet be given up, at the cost of the time that it has left.

News = Finished | Corrupt | Full | Returned


class Pool(Protocol):
    """The workers of a session that has ended."""

    def kill(self, unit: int) -> None: ...
    def fence(self, unit: int) -> bool: ...
    def has_used_files(self, unit: int) -> bool: ...
    def skip_unshown(self) -> None: ...
    def end_idle(self) -> None: ...
    def close(self) -> None: ...


@dataclass
class Heir:
    """The job's present session."""

    send: Callable[[Message], None]
    store: Callable[[int, Finished, Attempt], object]
    save: Callable[[int, Save, Verdict], None]


@dataclass(eq=False)
class _Orphan:
    id: int
    attempt: Attempt
    began: float
    left_at: float  # When a master last came or went.
    running: tuple[Pool, int, Booking] | None = None  # With the unit's number in that pool.
    held: list[Finished] = field(default_factory=list)
    unit: int = 0  # Its adopter's number for it.
    was_private: bool = False  # It has ended as an orphan, and had done nothing outside.
    is_passed_on: bool = False
    has_other_times: bool = False  # Than its adopter has for its inputs.

    def is_voided_by(self, news: News) -> bool:
        has_read_time = isinstance(news, Finished) and any(news.outcome.timed.values())
        is_stale = self.has_other_times and has_read_time
        return self.is_passed_on and (is_stale or not suits_any_run(news))


def went_well(news: News) -> bool:
    return isinstance(news, Finished) and not (news.outcome.failed or news.outcome.raised)


def suits_any_run(news: News) -> bool:
    """Whether an outcome rests on nothing but the calls and their inputs."""
    if not (isinstance(news, Finished) and went_well(news)):
        return False
    outcome, tickets = news.outcome, set(news.outcome.reports)
    has_files = any(tag_of(size) for version, _, _, size, _ in outcome.stored if version in tickets)
    return not (has_files or outcome.rooted or outcome.is_doubtful)


class Orphans:
    def __init__(self, cores: Cores, shelf: Shelf, folder: Path, later: Later) -> None:
        """Held files go in `folder`, which is on the file system of the workers' own."""
        self.stopped = 0  #: The user has stopped the runs up to this epoch.
        self._cores, self._shelf, self._folder, self._later = cores, shelf, folder, later
        self._ids = itertools.count(1)
        self._all: dict[int, _Orphan] = {}
        self._pools: dict[Pool, dict[int, _Orphan]] = {}
        self._adopted: dict[int, _Orphan] = {}
        self._heir: Heir | None = None
        self._memory_bytes = 0
        self._passed = 0  # The runs up to this epoch are over.
        self._place: tuple[bytes, bytes, int | None] | None = None  # Of the latest run's script.
        self._text = bytearray()  # The end of the stream, which no master is known to have shown.
        self._stream, self._end, self._unshown = int.from_bytes(os.urandom(8)), 0, 0

    def __bool__(self) -> bool:
        return bool(self._all)

    def take_running(self, attempt: Attempt, pool: Pool, unit: int, booking: Booking) -> None:
        orphan = self._add(attempt, booking.since)
        orphan.running = pool, unit, booking
        self._pools.setdefault(pool, {})[unit] = orphan

    def take_finished(self, attempt: Attempt, finished: Finished, began: float) -> None:
        self._hold(self._add(attempt, began), finished)
        remove_files(finished.parts)

    def take_unrecorded(
        self, attempt: Attempt, outcome: Outcome, extents: list[Extent], began: float
    ) -> None:
        """Take an outcome back out of its pack, which the next master will free."""
        parts, disk = [], self._shelf.disk
        for extent in extents:
            if extent not in self._shelf or self._memory_bytes > _MAX_MEMORY_BYTES:
                return
            if extent.size >= LARGE_BYTES:
                parts.append(Part(extent.size, extent.checksum, path=disk.locate(extent)[0]))
            elif checksum(data := disk.read(extent, 0, extent.size)) == extent.checksum:
                parts.append(Part(extent.size, extent.checksum, data))
            else:
                return
        orphan = self._add(attempt.only(attempt.places[: outcome.count]), began)
        self._hold(orphan, Finished(replace(outcome, continuing=0), parts))

    def on_left(self, pool: Pool) -> None:
        """The session has ended, and has handed over what it had."""
        self._heir, self._unshown = None, 0
        self._adopted.clear()
        for orphan in self._all.values():
            orphan.unit, orphan.left_at = 0, self._cores.now
        if pool in self._pools:
            pool.end_idle()
        else:
            pool.close()
        self._skip_unshown()
        self.stop(self.stopped)

    def offers(self) -> list[Offer]:
        now = self._cores.now
        return [
            one.attempt.offer(
                one.id,
                now - one.began,
                one.running[2].cores if one.running else 0,
                is_passed_on=one.is_passed_on,
            )
            for one in self._all.values()
        ]

    def on_heir(self, heir: Heir, tenant: Tenant) -> None:
        """A session has begun, and its master has the offers."""
        self._heir = heir
        for orphan in self._all.values():
            orphan.left_at = self._cores.now
            if orphan.running:
                self._cores.hand_over(orphan.running[2], tenant)
        if self._text:
            self._send_text(heir, ORPHANS_PIPE, bytes(self._text))

    def adopt(self, order: Adopt) -> None:
        assert self._heir is not None
        if (orphan := self._all.get(order.offer)) is None:
            self._heir.send(Returned(order.unit, Cause.RECALLED))
            return
        orphan.unit, self._adopted[order.unit] = order.unit, orphan
        orphan.has_other_times = order.has_other_times
        if any(map(orphan.is_voided_by, orphan.held)):
            self._give_up(orphan)
        while orphan.held:
            self._deliver(orphan, self._unhold(orphan))

    def decline(self, offer: int) -> None:
        if orphan := self._all.get(offer):
            self._erase(orphan)

    def cancel(self, units: list[int] | None = None) -> None:
        """End these units, as far as they are adopted, or all that are."""
        for unit in list(self._adopted) if units is None else units:
            if orphan := self._adopted.get(unit):
                self._erase(orphan)

    def stop(self, epoch: int) -> None:
        """Keep nothing of the runs up to this one."""
        if epoch > self.stopped:
            self.stopped = epoch
            self._text.clear()
        for orphan in [one for one in self._all.values() if one.attempt.epoch <= self.stopped]:
            self._give_up(orphan)

    def on_attach(self, epoch: int, setup: Setup) -> None:
        """A run's master has come, and will be sent the offers."""
        place, self._place = self._place, (setup.python, setup.directory, setup.group)
        if place != self._place:
            self.stop(epoch - 1)
        self.pass_on(epoch - 1)

    def pass_on(self, epoch: int) -> None:
        """The runs up to this one are over. Keep what a later one may adopt."""
        is_news, self._passed = epoch > self._passed, max(epoch, self._passed)
        for orphan in [one for one in self._all.values() if one.attempt.epoch <= epoch]:
            orphan.is_passed_on = orphan.is_passed_on or self._may_pass_on(orphan)
            if not orphan.is_passed_on:
                self._give_up(orphan)
        if is_news and not self._all:
            self._text.clear()

    def _may_pass_on(self, orphan: _Orphan) -> bool:
        is_long = self._cores.now - orphan.began >= WORTH_PASSING_ON_SECONDS
        if not (is_long and all(map(suits_any_run, orphan.held))):
            return False
        if not orphan.attempt.is_self_contained:
            return False
        if orphan.running is None:
            return orphan.was_private
        pool, unit, _ = orphan.running
        return pool.fence(unit) and not pool.has_used_files(unit)

    def give_up_all(self) -> None:
        for orphan in list(self._all.values()):
            self._give_up(orphan)

    def on_worker(self, pool: Pool, unit: int, news: News) -> None:
        orphan = self._pools[pool][unit]
        if not (isinstance(news, Finished) and news.outcome.continuing):
            self._vacate(orphan)
            orphan.was_private = isinstance(news, Finished) and news.was_private
        is_void = orphan.is_voided_by(news)
        if orphan.unit and not is_void:
            self._deliver(orphan, news)
            return
        if isinstance(news, Finished) and went_well(news) and not is_void:
            self._hold(orphan, news)
            if self._heir and not orphan.running and orphan.id in self._all:
                self._heir.send(Lapsed(orphan.id, is_kept=True))
        else:
            self._give_up(orphan)
        remove_files(news.parts if isinstance(news, Finished) else [])

    def on_checkpoint(self, pool: Pool, unit: int, save: Save, verdict: Verdict) -> None:
        """Like its outcome, it can be stored only once the orphan is adopted."""
        if self._heir and (adopted := self._pools[pool][unit].unit):
            self._heir.save(adopted, replace(save, ticket=0), verdict)
        else:
            refuse(save, verdict)

    def on_text(self, pipe: int, data: bytes) -> None:
        """Pass on what workers write to standard error. Without a master, its end is kept."""
        self._text += data
        self._end += len(data)
        if self._heir:
            self._send_text(self._heir, pipe, data)
        else:
            del self._text[:-_MAX_TEXT_BYTES]
            self._later(0, self._skip_unshown)

    def on_shown(self, shown: Shown) -> None:
        del self._text[: max(0, len(self._text) - (self._end - shown.end))]
        if shown.pipe == ORPHANS_PIPE:
            self._unshown -= 1
            if not self._unshown:
                self._skip_unshown()

    def tick(self, *, is_short_of_room: bool) -> None:
        now = self._cores.now
        waiting = [orphan for orphan in self._all.values() if not orphan.unit]
        for orphan in sorted(waiting, key=lambda orphan: -orphan.began):
            kept, had_run = now - orphan.left_at, orphan.left_at - orphan.began
            is_unprotected = orphan.running and kept > min(had_run, _MOST_PROTECTED_SECONDS)
            has_files = any(part.path for finished in orphan.held for part in finished.parts)
            if (
                kept > GRACE_SECONDS
                or (is_unprotected and self._cores.are_wanted)
                or (has_files and is_short_of_room)
            ):
                self._give_up(orphan)

    def _send_text(self, heir: Heir, pipe: int, data: bytes) -> None:
        self._unshown += pipe == ORPHANS_PIPE
        heir.send(Stderr(pipe, data, self._stream, self._end))

    def _add(self, attempt: Attempt, began: float) -> _Orphan:
        orphan = _Orphan(next(self._ids), attempt, began, self._cores.now)
        self._all[orphan.id] = orphan
        return orphan

    def _hold(self, orphan: _Orphan, finished: Finished) -> None:
        """Its files get second names, since their folder may go."""
        held = Finished(finished.outcome, [])
        orphan.held.append(held)
        try:
            for part in finished.parts:
                path = part.path and f"{self._folder}/held-{os.urandom(8).hex()}"
                if path:
                    os.link(part.path, path)
                held.parts.append(replace(part, path=path))
                self._memory_bytes += len(part.data)
        except OSError:
            self._give_up(orphan)
            return
        if self._memory_bytes > _MAX_MEMORY_BYTES:
            self._give_up(orphan)

    def _unhold(self, orphan: _Orphan) -> Finished:
        finished = orphan.held.pop(0)
        self._memory_bytes -= sum(len(part.data) for part in finished.parts)
        return finished

    def _deliver(self, orphan: _Orphan, news: News) -> None:
        heir, unit, attempt = self._heir, orphan.unit, orphan.attempt
        assert heir is not None
        if isinstance(news, Finished):
            news.outcome.is_kept &= not orphan.is_passed_on  # Its worker is not this run's.
            if news.outcome.continuing:
                orphan.attempt = attempt.after(news.outcome)
            else:
                self._erase(orphan)
            heir.store(unit, news, attempt)
        elif isinstance(news, Returned):
            self._erase(orphan)
            heir.send(replace(news, unit=unit))
        else:
            self._give_up(orphan)

    def _give_up(self, orphan: _Orphan) -> None:
        self._erase(orphan)
        if self._heir and orphan.unit:
            self._heir.send(Returned(orphan.unit, Cause.RECALLED))
        elif self._heir:
            self._heir.send(Lapsed(orphan.id, is_kept=False))

    def _erase(self, orphan: _Orphan) -> None:
        del self._all[orphan.id]
        self._adopted.pop(orphan.unit, None)
        while orphan.held:
            remove_files(self._unhold(orphan).parts)
        if orphan.running:
            pool, unit, _ = orphan.running
            pool.kill(unit)
            self._vacate(orphan)

    def _vacate(self, orphan: _Orphan) -> None:
        assert orphan.running is not None
        (pool, unit, booking), orphan.running = orphan.running, None
        del self._pools[pool][unit]
        pool.end_idle()
        if not self._pools[pool]:
            del self._pools[pool]
            self._later(0, pool.close)  # It may be in the middle of telling us this.
        self._cores.release(booking)
        self._cores.fill()

    def _skip_unshown(self) -> None:
        for pool in list(self._pools):
            pool.skip_unshown()
