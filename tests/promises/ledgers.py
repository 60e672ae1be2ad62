"""Reads jobs' ledgers as any holder of the key can, and compares them with what disks hold."""

import asyncio
import contextlib
import itertools
import operator
import os
import threading
import time
from pathlib import Path

import xxhash

from tessel.core.ledger import read_batches
from tessel.net.cluster import Cluster
from tessel.net.head_client import Fenced, HeadClient
from tessel.protocol.heads import Overview, Survey
from tessel.protocol.job_names import title_of
from tessel.protocol.work import LARGE_BYTES

_ANSWER_SECONDS = 3.0


class Heads:
    """A head client for threads. Each method gives None if the heads don't answer in time."""

    def __init__(self, folder):
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()
        self._client = HeadClient(Cluster(Path(folder)))

    def job_ids(self):
        """Return the unfinished jobs' ids, by name."""
        answers = self._await(self._client.ask_all(Survey(nodes=False), _ANSWER_SECONDS / 2)) or {}
        overviews = [answer for answer in answers.values() if isinstance(answer, Overview)]
        lists = [overview.jobs for overview in overviews if overview.jobs is not None]
        jobs = [view.job for one in lists for view in one]
        return {title_of(job.name): job.id for job in jobs} if lists else None

    def read(self, job_id):
        return self._await(self._client.read(job_id))

    def close(self):
        self._loop.call_soon_threadsafe(self._client.close)

    def _await(self, question):
        with contextlib.suppress(TimeoutError, ConnectionError, Fenced):
            timed = asyncio.wait_for(question, _ANSWER_SECONDS)
            return asyncio.run_coroutine_threadsafe(timed, self._loop).result()


class LedgerWatch:
    """Notes in the history how one job's ledger differs each time that it is read."""

    def __init__(self, heads, history, job, earlier_views=()):
        self._heads, self._history, self._job = heads, history, job
        self._lock = threading.Lock()
        self.id = next((view["id"] for view in earlier_views), None)
        self._digests = [digest for view in earlier_views for digest in view["digests"]]
        self._batches = sum(len(view["batches"]) for view in earlier_views)

    def read(self):
        """Return the ledger's batches, or None if it can't be read just now."""
        with self._lock:
            self.id = self.id or (self._heads.job_ids() or {}).get(self._job)
            asked = time.time()
            entries = self._heads.read(self.id) if self.id else None
            if entries is None:
                return None
            digests = [xxhash.xxh32_intdigest(entry) for entry in entries]
            batches = list(read_batches(entries))
            alike = map(operator.eq, digests, self._digests)
            unchanged = sum(itertools.takewhile(bool, alike))
            self._history.note(
                "ledger",
                job=self._job,
                id=self.id,
                asked=asked,
                length=len(entries),
                unchanged=unchanged,
                epoch=batches[-1].epoch if batches else 0,
                digests=digests[unchanged:],
                batches=[_describe(batch) for batch in batches[self._batches :]],
            )
            self._digests, self._batches = digests, len(batches)
            return batches

    def audit(self, disks, lost_disks):
        """Count the copies of all that is done and live. Return whether each has two on `disks`."""
        before = self.read()
        if before is None:
            return False
        copies = {
            number: (extent, self._count(disks, extent), self._count(lost_disks, extent))
            for number, extent in _live_extents(before).items()
        }
        after = self.read()  # What was freed meanwhile may rightly have been erased.
        if after is None:
            return False
        found = [copies[number] for number in _live_extents(after) if number in copies]
        self._history.note(
            "audit",
            job=self._job,
            extents=len(found),
            never_on_two=[str(extent) for extent, here, lost in found if here + lost < 2],
            on_none=[str(extent) for extent, here, _ in found if not here],
        )
        return all(here >= 2 for _, here, _ in found)

    def _count(self, disks, extent):
        return sum(_holds(Path(disk, "packs-1", self.id), extent) for disk in disks)


def note_holdings(heads, history, label, disk):
    """Note which of all that is done and live is intact on one disk. Return whether it could."""
    ids = heads.job_ids()
    ledgers = {name: heads.read(job_id) for name, job_id in (ids or {}).items()}
    if ids is None or None in ledgers.values():
        return False
    for name, entries in ledgers.items():
        live = _live_extents(read_batches(entries))
        folder = Path(disk, "packs-1", ids[name])
        held = [number for number, extent in live.items() if _holds(folder, extent)]
        history.note("holdings", job=name, label=label, live=list(live), held=held)
    history.note("disk read", label=label)
    return True


def _describe(batch):
    tasks = [pair for one in batch.units for pair in zip(one.tasks, one.fingerprints, strict=True)]
    return {
        "epoch": batch.epoch,
        "done": [task for task, fingerprint in tasks if fingerprint],  # Failures have none.
        "fingerprints": [fingerprint for _, fingerprint in tasks if fingerprint],
        "revoked": batch.revoked,
        "renamed": batch.renamed,
        "redone": [task for unit in batch.units for task, _ in unit.redone],
    }


def _live_extents(batches):
    live = {}
    for batch in batches:
        for unit in batch.units:
            live.update(enumerate(unit.extents, unit.first_extent))
        for number in batch.freed:
            live.pop(number, None)
    return {number: extent for number, extent in live.items() if extent.size}


def _holds(folder, extent):
    """Read the files directly, so that no node's word is taken for what it has."""
    large = extent.size >= LARGE_BYTES
    try:
        with open(folder / f"{extent.pack}.{extent.offset if large else 'log'}", "rb") as file:
            data = os.pread(file.fileno(), extent.size, 0 if large else extent.offset)
    except FileNotFoundError:
        return False
    return xxhash.xxh3_64_intdigest(data) == extent.checksum
