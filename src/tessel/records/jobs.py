"""Jobs and their ledgers, on any store.

    name/HASH       the latest claim on a user's job name; it never takes the same value twice
    job/ID          a job that is unfinished, or kept for `--reuse`
    owner/ID        the epoch that may write; absent while the job is cancelled or kept
    length/ID       the number of entries in the ledger
    ledger/ID/N     one entry
    ledger/ID/N+    a volume, in place of a run of entries that ends with N
    folded/ID       where the latest volume of an admitted account's job ends
    ended/ID        the tombstone, which lets nodes delete the job's data
    account/TAG     an admitted account's latest credential
    retired/NAME    when a node began that was drained while it was silent
    departures      a count that rises after any node leaves; absent while it is 0
    departed        the nodes behind its latest rises; see `departures.py`

Every change is one conditional write, which either leaves its condition false for good or, for a
volume, writes the same again. So a request may be repeated, through any head, and a copy of it that
arrives late changes nothing.
"""

import asyncio
import contextlib
import hashlib
import time
from collections.abc import Collection, Iterable

import msgspec
from msgspec.msgpack import decode, encode

from tessel.protocol.accounts import Admission, start_of_job_id
from tessel.protocol.framing import Record
from tessel.protocol.heads import (
    ANYONE,
    MAX_VOLUME_ENTRIES,
    Departures,
    Fenced,
    Job,
    JobRecord,
    OpenJob,
    Premise,
    Volume,
)
from tessel.records import departures
from tessel.records.checked import CheckedStore
from tessel.records.store import Span, StoreUnavailable, only, under
from tessel.system.errors import ClusterError

FORMAT = 2
_OLDER_FORMAT = b"1"  # It differs only in having no volumes.
_PAGE_KEYS, _LEDGERS_AT_ONCE = 64, 4
_VOLUME_MARK = "+"
_DISCARDED = "the job was discarded"
_FINISHED = "the job has finished"
_FINISHED_LATER = "a later run took the job over and finished it"


class _Claim(Record):
    job_id: str
    epoch: int
    token: bytes
    since: int = 1
    discarded: str = ""


class _Tombstone(Record):
    epoch: int
    reason: str


def next_run(job: Job | None, claim: bytes | None) -> JobRecord:
    """Return what opening a name would give, but for the counts, and a new job's real id."""
    if job is None or claim is None:
        return JobRecord(start_of_job_id(""), 1, 0)
    since = job.epoch + 1 if job.kept else decode(claim, type=_Claim).since
    return JobRecord(job.id, job.epoch + 1, 0, since=since)


class Jobs:
    """Every method may raise StoreUnavailable."""

    def __init__(self, store: CheckedStore) -> None:
        self._store = store

    @property
    def damage(self) -> str:
        return self._store.damage

    async def check_format(self) -> None:
        """Stamp records that are new or older, and refuse those of another format."""
        store = self._store.unchecked  # Another format may checksum in another way.
        while (found := (await store.get("format"))[0]) is None or found == _OLDER_FORMAT:
            # Full records take only writes that delete, and no job could be discarded before this.
            await store.commit({"format": found}, {"format": _number(FORMAT)}, [under("format")])
        if found != _number(FORMAT):
            stamp = found.decode(errors="replace")
            raise ClusterError(f"the records have format {stamp}; this Tessel reads {FORMAT}")

    async def audit(self) -> None:
        """Check all records but the ledgers, and that they agree. Others may write meanwhile."""
        for span in ("", "format"), (only("format")[1], "ledger/"), (under("ledger")[1], "\x7f"):
            await self._store.scan(span)
        jobs = {
            _name_key(job.name, job.user, job.account): job.id for job in await self.unfinished()
        }
        claims = await self._store.scan(under("name"))
        claimed = {key: decode(value, type=_Claim).job_id for key, value in claims.items()}
        ended = await self._store.scan(under("ended"))
        for name_key, job_id in {*jobs.items(), *claimed.items()}:
            if f"ended/{job_id}" not in ended:
                with contextlib.suppress(Fenced):  # It has ended since.
                    await self._audit_job(name_key, job_id)

    async def audit_ledgers(self) -> None:
        """Read every ledger through, which checks it. This can take a minute."""
        jobs = iter(await self.unfinished())

        async def read_some() -> None:
            for job in jobs:
                with contextlib.suppress(Fenced):  # It has ended since.
                    await self._read_through(job.id)

        readers = [read_some() for _ in range(_LEDGERS_AT_ONCE)]
        for error in filter(None, await asyncio.gather(*readers, return_exceptions=True)):
            raise error

    async def unfinished(self) -> list[Job]:
        found = await self._store.scan(under("job"))
        return [decode(value, type=Job) for value in found.values()]

    async def has_ended(self, job_id: str) -> bool:
        return await self._store.get(f"ended/{job_id}") != [None]

    async def forgotten(self, request: OpenJob, stored: Iterable[str]) -> list[str]:
        """Return those of the stored jobs that had this name, and of which there is no record."""
        return [
            job_id
            for job_id in sorted(stored)
            if job_id.endswith(_name_tag(request)) and await self.is_unknown(job_id)
        ]

    async def is_unknown(self, job_id: str) -> bool:
        return not any(await self._store.get(f"job/{job_id}", f"ended/{job_id}"))

    async def find(self, name: str, user: str, account: str = "") -> bytes | None:
        """Return the latest claim on a name, for `open`."""
        return (await self._store.get(_name_key(name, user, account)))[0]

    async def has_job(self, claim: bytes | None) -> bool:
        """Return whether the job of a claim is still there to be taken over."""
        return claim is not None and not await self.has_ended(decode(claim, type=_Claim).job_id)

    async def open(self, request: OpenJob) -> JobRecord | None:
        """Take a job over or make one. Return None if the name has had a claim since `seen`."""
        while True:
            found = await self.find(request.name, request.user, request.account)
            claim = None if found is None else decode(found, type=_Claim)
            if claim is not None and claim.token == request.token:
                # Read only now, when the earlier run can no longer append.
                length = await self._length(claim.job_id)
                count = (await self._departures()).count
                return JobRecord(
                    claim.job_id, claim.epoch, length, count, claim.since, claim.discarded
                )
            if found != request.seen:
                return None
            await self._claim(request, claim)

    async def read(self, job_id: str, first: int) -> tuple[list[bytes | Volume], int]:
        """Return some entries from `first` on, and a length that the ledger has reached."""
        length = await self._length(job_id)
        items: list[bytes | Volume] = []
        position = first
        for key, value in (await self._store.scan(_page_span(job_id, first), _PAGE_KEYS)).items():
            if position >= length:
                break
            item = decode(value, type=Volume) if key.endswith(_VOLUME_MARK) else value
            if isinstance(item, Volume) and item.first <= position:
                position = item.end
            elif key == _entry_key(job_id, position):
                position += 1
            else:
                raise await self._missing(job_id)
            items.append(item)
        if not items and first < length:
            raise await self._missing(job_id)
        return items, length

    async def append(
        self, job: JobRecord, index: int, entry: bytes, premise: Premise | None = None
    ) -> Departures | None:
        """Add an entry, unless a node of its premise has left. Return any news of departures.

        The write is conditional on a count up to which no such node has left. So once one has, no
        copy of the request can land, through any head: a refusal is final.
        """
        length, key = f"length/{job.id}", _entry_key(job.id, index)
        expect: dict[str, bytes | None] = {**_owned(job), length: _number(index)}
        news = None
        while True:
            count = news.count if news else premise.departures if premise else 0
            if premise:
                expect[departures.COUNT_KEY] = departures.stored_count(count)
            if await self._store.commit(expect, {length: _number(index + 1), key: entry}):
                return news
            await self.check(job)
            found, *stored = await self._store.get(key, *departures.KEYS)
            if found == entry:
                return None
            log = departures.DepartureLog.read(*stored)
            if premise is None or log.count <= count:
                raise Fenced(
                    f"the job's ledger does not hold what this run wrote before entry {index};"
                    " the heads' records may have been put back from an old copy"
                )
            left = log.since(premise.departures)
            is_refusal = ANYONE in left or not left.isdisjoint(premise.holders)
            news = Departures(log.count, sorted(left), is_refusal)
            if is_refusal:
                return news

    async def fold(self, job: JobRecord, volume: Volume) -> None:
        """Put a volume in place of its entries, if this run still owns the job."""
        if await self._length(job.id) >= volume.end:  # Or the records are from an old copy.
            key = _entry_key(job.id, volume.end - 1) + _VOLUME_MARK
            entries = _entry_key(job.id, volume.first), key
            await self._store.commit(_owned(job), {key: encode(volume)}, [entries])

    async def fold_doubted(self, job: JobRecord, volume: Volume) -> None:
        """Do so only if it leaves no gap, which would pass for damage to everyone's records."""
        if 0 <= volume.first < volume.end <= volume.first + MAX_VOLUME_ENTRIES:
            first, last = _entry_key(job.id, volume.first), _entry_key(job.id, volume.end - 1)
            # Of two folds that overlap, and have both seen their ends in place, one is refused.
            [latest] = await self._store.get(folded := f"folded/{job.id}")
            if None not in await self._store.get(first, last):
                put = {last + _VOLUME_MARK: encode(volume), folded: _number(volume.end)}
                entries = first, last + _VOLUME_MARK
                await self._store.commit({**_owned(job), folded: latest}, put, [entries])

    async def admissions(self) -> list[Admission]:
        found = await self._store.scan(under("account"))
        return [decode(value, type=Admission) for value in found.values()]

    async def admit(self, admission: Admission) -> None:
        key = f"account/{admission.account.tag}"
        while (found := (await self._store.get(key))[0]) != encode(admission):
            if found and decode(found, type=Admission).serial >= admission.serial:
                raise Fenced("another command has changed that account meanwhile; try again")
            # Full records take only writes that delete, and must still let the owner revoke.
            await self._store.commit({key: found}, {key: encode(admission)}, [under(key)])

    async def retired(self) -> dict[str, float]:
        found = await self._store.scan(under("retired"))
        return {key.partition("/")[2]: decode(value, type=float) for key, value in found.items()}

    async def retire(self, node: str, started: float) -> None:
        await self._store.commit({}, {f"retired/{node}": encode(started)})

    async def count_departures(self, names: Collection[str]) -> None:
        """See that the count rises for these nodes, after this call has begun."""
        log, missing = await self._departures(), set(names)
        while missing:
            expect = {departures.COUNT_KEY: departures.stored_count(log.count)}
            if await self._store.commit(expect, log.raised(missing)):
                return
            before, log = log.count, await self._departures()
            missing -= log.since(before)  # Another head may have seen the same ones leave.

    async def check(self, job: JobRecord) -> None:
        """Raise Fenced unless this run owns the job."""
        if await self._store.get(f"owner/{job.id}") != [_number(job.epoch)]:
            raise await self._fenced(job.id, job.epoch)

    async def finish(self, job: JobRecord) -> None:
        tombstone = {f"ended/{job.id}": encode(_Tombstone(job.epoch, _FINISHED))}
        if await self._store.commit(_owned(job), tombstone, _everything_of(job.id)):
            return
        if await self._store.get(*tombstone) != [*tombstone.values()]:
            raise await self._fenced(job.id, job.epoch)

    async def keep(self, job: JobRecord) -> None:
        """Finish a job, but leave its ledger, and so its data, for a later run."""
        key = f"job/{job.id}"
        while True:
            [found] = await self._store.get(key)
            known = None if found is None else decode(found, type=Job)
            if known is None or known.epoch != job.epoch or known.cancelled:
                raise await self._fenced(job.id, job.epoch)
            if known.kept:
                return
            put = {key: encode(msgspec.structs.replace(known, kept=True))}
            if await self._store.commit({key: found}, put, [only(f"owner/{job.id}")]):
                return

    async def note_presence(self, job: Job, *, has_left: bool) -> None:
        """Record whether a run has left, unless the job has changed since it was read."""
        key = f"job/{job.id}"
        [found] = await self._store.get(key)
        if found is not None and decode(found, type=Job) == job:
            changed = msgspec.structs.replace(job, has_left=has_left)
            await self._store.commit({key: found}, {key: encode(changed)})

    async def cancel(self, job_id: str, epoch: int, discard: bool) -> None:
        """Fence the run of this epoch. `discard` ends the job, even one with no record left."""
        key, ended = f"job/{job_id}", f"ended/{job_id}"
        while True:
            found, tombstone = await self._store.get(key, ended)
            job = None if found is None else decode(found, type=Job)
            if job is not None and job.epoch != epoch:
                raise await self._fenced(job_id, epoch)
            if discard and tombstone is None:
                put = {ended: encode(_Tombstone(epoch, _DISCARDED))}
                delete = _everything_of(job_id)
            elif job is not None and not job.kept:
                put = {key: encode(msgspec.structs.replace(job, cancelled=True))}
                delete = [only(f"owner/{job_id}")]
            else:
                return
            if await self._store.commit({key: found, ended: None}, put, delete):
                return

    async def _audit_job(self, name_key: str, job_id: str) -> None:
        keys = (f"{kind}/{job_id}" for kind in ("job", "owner", "length", "ended"))
        claimed, found, owner, length, ended = await self._store.get(name_key, *keys)
        if ended is not None:
            return
        if claimed is None or found is None or length is None:
            raise self._store.damaged(f"records of job {job_id} are missing")
        claim, job = decode(claimed, type=_Claim), decode(found, type=Job)
        rightful = None if job.cancelled or job.kept else _number(job.epoch)
        beyond = await self._store.scan(_page_span(job_id, int(length)), 1)
        if (claim.job_id, claim.epoch, owner) != (job_id, job.epoch, rightful) or (
            beyond and await self._length(job_id) == int(length)
        ):
            raise self._store.damaged(f"the records of job {job_id} disagree")

    async def _read_through(self, job_id: str) -> None:
        position, length = 0, await self._length(job_id)
        while position < length:
            for item in (await self.read(job_id, position))[0]:
                position = item.end if isinstance(item, Volume) else position + 1

    async def _claim(self, request: OpenJob, previous: _Claim | None) -> None:
        name_key = _name_key(request.name, request.user, request.account)
        expect = {name_key: request.seen}
        put: dict[str, bytes] = {}
        delete: list[Span] = []
        job_id, epoch, since = start_of_job_id(request.account) + _name_tag(request), 1, 1
        first_opened = 0.0
        if previous is not None and not await self.has_ended(previous.job_id):
            ended = f"ended/{previous.job_id}"
            expect[ended] = None
            if request.fresh:
                reason = "a later run with --fresh discarded the job"
                put[ended] = encode(_Tombstone(previous.epoch, reason))
                delete = _everything_of(previous.job_id)
            else:
                job_id, epoch = previous.job_id, previous.epoch + 1
                [found] = await self._store.get(key := f"job/{job_id}")
                expect[key] = found
                old = decode(found, type=Job) if found else None
                since = epoch if old and old.kept else previous.since
                if old and not old.kept:
                    first_opened = old.opened if old.epoch == since else old.began
        discarded = previous.discarded if previous and epoch > 1 else ""
        if previous and await self._was_discarded(previous.job_id):
            discarded = previous.job_id
        if epoch == 1:
            put[f"length/{job_id}"] = _number(0)
        put[name_key] = encode(_Claim(job_id, epoch, request.token, since, discarded))
        began = job_id, request.name, request.user, epoch, time.time()
        job = Job(*began, folder=request.folder, title=request.title, runner=request.runner)
        job = msgspec.structs.replace(job, account=request.account, began=first_opened)
        put[f"job/{job_id}"] = encode(job)
        put[f"owner/{job_id}"] = _number(epoch)
        await self._store.commit(expect, put, delete)

    async def _departures(self) -> departures.DepartureLog:
        return departures.DepartureLog.read(*await self._store.get(*departures.KEYS))

    async def _was_discarded(self, job_id: str) -> bool:
        [tombstone] = await self._store.get(f"ended/{job_id}")
        return tombstone is not None and decode(tombstone, type=_Tombstone).reason == _DISCARDED

    async def _length(self, job_id: str) -> int:
        [length] = await self._store.get(f"length/{job_id}")
        if length is None:
            raise await self._fenced(job_id, 0)
        return int(length)

    async def _missing(self, job_id: str) -> StoreUnavailable:
        await self._length(job_id)  # The job may have ended meanwhile.
        return self._store.damaged(f"entries of the ledger of job {job_id} are missing")

    async def _fenced(self, job_id: str, epoch: int) -> Fenced:
        """Say why the run of this epoch does not own the job."""
        found, tombstone = await self._store.get(f"job/{job_id}", f"ended/{job_id}")
        if tombstone is not None:
            ending = decode(tombstone, type=_Tombstone)
            if ending.reason == _FINISHED and ending.epoch > epoch:
                return Fenced(_FINISHED_LATER)
            return Fenced(ending.reason)
        job = None if found is None else decode(found, type=Job)
        if job is None or job.epoch < epoch:
            return Fenced("the heads have no record of this run; their disk was lost or is old")
        if job.kept:
            return Fenced(_FINISHED if job.epoch == epoch else _FINISHED_LATER)
        if job.epoch == epoch:
            return Fenced("the job was cancelled; run the same command to resume it")
        return Fenced("a later run took the job over")


def _number(number: int) -> bytes:
    return b"%d" % number


def _owned(job: JobRecord) -> dict[str, bytes]:
    return {f"owner/{job.id}": _number(job.epoch)}


def _name_key(name: str, user: str, account: str) -> str:
    parts = (user, name, account) if account else (user, name)
    return "name/" + hashlib.sha256(encode(parts)).hexdigest()


def _name_tag(request: OpenJob) -> str:
    """Return how a job's id ends, so that its data can be recognised if its records are lost."""
    return _name_key(request.name, request.user, request.account)[-12:]


def _entry_key(job_id: str, index: int) -> str:
    return f"ledger/{job_id}/{index:012}"


def _page_span(job_id: str, first: int) -> Span:
    """Return a span that has the key of entry `first`, or of its volume. etcd walks all of it."""
    return _entry_key(job_id, first), _entry_key(job_id, first + MAX_VOLUME_ENTRIES)


def _everything_of(job_id: str) -> list[Span]:
    keys = [only(f"{kind}/{job_id}") for kind in ("job", "owner", "length", "folded")]
    return [*keys, under(f"ledger/{job_id}")]
