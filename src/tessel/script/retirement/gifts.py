"""What becomes of a task whose read was stale: it runs again, and is given what it should find.

The tasks behind it are looked at too, so that a mistake that all of them made is mended at once. A
task that misses the same write twice needs a task that itself has to run again. Its line is then
one whose calls depend on each other, and from then on they run in order.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from os import W_OK, access  # By name, because the one in `os` gets wrapped.
from stat import S_IFDIR, S_IFREG, S_ISREG

import xxhash

from tessel.client.link import JobStopped, Link
from tessel.paths.history import NEEDS_REPLACED, Left
from tessel.paths.names import shown
from tessel.paths.turns import updated_by
from tessel.paths.undeclared.past import Held, Past
from tessel.protocol.script import FEWEST_TRUSTED_CALLS, Redo, Report
from tessel.protocol.wording import as_text
from tessel.script.retirement.checks import Cause, Checker, Settled, Stale
from tessel.script.retirement.guards import Guards
from tessel.script.retirement.keepers import keeping_of
from tessel.script.retirement.order import Order
from tessel.trees import sights
from tessel.trees.sights import FOLDER, MISSING, Shape, Sight
from tessel.trees.tree import Buffer, Packed, Tree, pack_one
from tessel.trees.wildcards import matching
from tessel.usercode.sites import Sites
from tessel.values.errors import blame
from tessel.values.uses import (
    Deed,
    Keeping,
    Old,
    Read,
    Shown,
    Uses,
    decode_reading,
    packed_folder,
    path_of,
)

_MAX_GIVEN_BYTES = 2**30  # To one task.
_MAX_LACKING, _MAX_STANDING, _MAX_STANDING_BYTES = 4096, 64, 256 * 2**20  # For one function.
# With one path stale, once a task is the oldest: with no other news, and while it gets further.
_MAX_TRIES, _MAX_FURTHER_TRIES = 4, 64
_MAX_VAIN_GIFTS = 8
_PLAIN = Shape.FILE, Shape.LINK
_BY_TASKS = Cause.TASK, Cause.SIZE
_OF_LIBRARIES = Cause.KEPT, Cause.UNTRIED, Cause.TRIED
_MAX_BLANK_BYTES = 2**24
_FIX = "Give the task a ReadFile or ReadDir parameter for it"
_CHANGED = (
    "it has changed since an earlier call. Give each content a name of its own, or write it before"
    " the first call"
)
_IMPORTED = (
    "the task's node had something else there. Put it on every node before the run, or pass it"
    " through tessel.untracked if any content will do",
    "it has changed since an earlier run. Put it back, or add --fresh to run all tasks again",
)
_UNFOLLOWED = (
    "runs `{}`, which Tessel cannot follow, so it cannot see what that opens. It must use the job's"
    " files only by the paths that it is handed"
)
_SERVER = (
    "talks to a server, and the disk may not have its version of {}. If the server is to read that"
    " path, sync the file before the call, and the result after it"
)
_OTHER_LOGIN = (
    "runs again: it may have read ${0}, which has changed since. If that makes no difference, set"
    " TESSEL_IGNORE_ENV={0}"
)
_REASONS = {
    Cause.TASK: "which an earlier task writes. To avoid that, declare it in both tasks",
    Cause.SCRIPT: "which the script changed after the call. To avoid that, make it a ReadFile",
    Cause.RESUME: "which has changed since",
    Cause.NODE: "which was not the same on its node. To avoid that, make it a ReadFile",
    Cause.OLD: "where there is an older file. To avoid that, make it a ReadWriteFile",
    Cause.HELD: "which the script locks too",
    Cause.SIZE: "whose size earlier calls change. To avoid that, give each call a file of its own",
    Cause.OPENED: "or may have, on the disk, through a program that Tessel cannot follow",
    Cause.KEPT: "or may have, through a library that had read it before it changed",
    Cause.UNTRIED: "which has changed, so this call has to show that no library keeps it",
    Cause.TIME: "whose time was not settled. To avoid that, sync it before the call",
    Cause.LOCK: "a lock, so its calls now run in order. To avoid that, untrack the lock too",
    Cause.GONE: "an old file that has gone. To rule out a cleaner, remove it outside the container",
    Cause.SPLIT: "which it changed while it was open. To avoid that, make it a ReadWriteFile",
}


@dataclass
class _Needs:
    """Of one task, over all its attempts."""

    stale: dict[tuple[str, bool], Stale] = field(default_factory=dict)
    misses: Counter[str] = field(default_factory=Counter)  # Of earlier tasks' writes.
    tries: Counter[str] = field(default_factory=Counter)
    writers: set[int] = field(default_factory=set)
    times: dict[object, Shown] = field(default_factory=dict)  # Those that it has to be given.
    latest: str = ""  # The path for which it last ran again as the oldest task,
    vain_gifts: int = 0  # and how often it has then had no use for that.
    group: int = 0  # These two are as in `Keeping`.
    is_trial: bool = False
    #: What it was given when it was the oldest task. That stands, whatever has changed since.
    certain: dict[str, Sight] = field(default_factory=dict)


class _CannotGive(Exception):
    """Its arguments are a path, and why."""


class Gifts:
    def __init__(self, link: Link, past: Past, sites: Sites, order: Order) -> None:
        self._link, self._past, self._sites, self.order = link, past, sites, order
        self.guards = Guards(link, sites)
        self._needs: dict[int, _Needs] = {}
        self._blobs: dict[tuple[object, ...], int] = {}  # Of one `plan`.
        self._plans = 0
        self.passed: Counter[int] = Counter()  #: By site: checked calls with undeclared uses.
        self._told: set[tuple[int, Cause | str | None]] = set()
        self._redo, self._needs_replaced = Redo(0, {}, {}, [], []), False
        # By kind, the paths that its nodes lack: each with the first task to find that, or 0 once
        # a second has, for then every task will.
        self._lacking: defaultdict[int, dict[str, int]] = defaultdict(dict)

    def standing(self, task: Settled, stale: list[Stale]) -> list[Stale]:
        """Return the stale reads of the oldest task that it does have to run again for."""
        if (needs := self._needs.get(task.report.ticket)) is None or task.uses is None:
            return stale
        reads, updated = task.uses.reads, updated_by(task.uses)
        seen = {read.path: read.sight for read in reads if read.was_given and read.locks is None}
        return [
            each
            for each in stale
            if each.cause in (Cause.HELD, Cause.IMPORT, Cause.TIME)
            or seen.get(each.path, ()) != needs.certain.get(each.path)
            or (each.path in updated and self._is_overtaken(each.path, task.report.ticket))
        ]

    def _is_overtaken(self, path: str, ticket: int) -> bool:
        """Whether another program has changed a file since the oldest task was given it."""
        given = self._needs[ticket].certain.get(path)
        return given is not None and given != self._past.at(path, ticket).sight

    def note_unfollowed(self, report: Report, program: str) -> None:
        """Such a program reads the disk, and can be given nothing."""
        site = self._sites.by_number[report.site]
        for path, line in self._past.rewritten_since(report.ticket):
            raise JobStopped(
                blame(
                    f"Tessel cannot follow `{program}`, in the task {site.name}, called at"
                    f" {site.file}:{site.line}. It may read {shown(path)}, which the script"
                    f" overwrote at {line} before that task had ended. Give each call a file of"
                    " its own, or pass the path through tessel.untracked if the program does not"
                    " read it",
                    site.number,
                )
            )
        self._tell(report.site, Cause.UNSEEN, _UNFOLLOWED.format(program))

    def note_server(self, site: int, path: str) -> None:
        self._tell(site, _SERVER, _SERVER.format(shown(path)))

    def has_strayed(self, site: int) -> bool:
        """Whether an earlier run found a call stale, after its line may have earned trust."""
        return self._link.has_earlier_note(self._key_of_straying(site))

    def _key_of_straying(self, site: int) -> str:
        return (
            f"strayed {xxhash.xxh3_64_hexdigest(ascii(self._sites.by_number[site].key).encode())}"
        )

    def forget_before(self, ticket: int) -> None:
        self._needs = {each: needs for each, needs in self._needs.items() if each >= ticket}

    def plan(
        self, first: Settled, stale: list[Stale], rest: list[Settled], checker: Checker
    ) -> None:
        """Decide what runs again, and with what. All before `first` must have retired."""
        for each in stale:
            if each.cause is Cause.IMPORT:
                raise self._read_once(first.report, each.path, _IMPORTED[first.report.floor < 0])
        self._plans += 1
        if first.report.floor >= 0 and self.passed[first.report.site] >= FEWEST_TRUSTED_CALLS:
            del self.passed[first.report.site]  # Its inputs may be gone, which stops the job.
            self._link.note(self._key_of_straying(first.report.site), b"1")
        self._isolate(first, stale, rest, checker)
        if stale[0].cause is not Cause.TRIED:
            self._note_oldest(first.report, stale)
        self._limit_vain_gifts(first, stale[0].path)
        try:
            self._give(first.report, stale, is_oldest=True)
        except _CannotGive as error:
            raise self._refusal(first.report, *error.args) from None
        checker.add_writes(first)
        is_kept = stale[0].cause is Cause.KEPT
        for task in rest:
            stale = checker.stale_reads(task) if checker.can_tell(task) else []
            if stale or is_kept:  # Otherwise the first may yet show that nothing is kept.
                stale += [each for each in checker.doubts(task) if each.cause is Cause.KEPT]
            if stale:
                try:
                    self._give(task.report, stale, is_oldest=False)
                except _CannotGive:
                    break  # That may change by the time that it is the oldest.
            checker.add_writes(task)
        self._give_to_all(first.report)

    def send(self) -> None:
        redo, blobs, self._redo, self._blobs = self._redo, self._blobs, Redo(0, {}, {}, [], []), {}
        redo.missing_kinds = sorted(set(redo.missing_kinds))
        self._link.redo(redo)
        for blob in blobs.values():
            self._link.drop(blob)

    def _note_oldest(self, report: Report, stale: list[Stale]) -> None:
        needs = self._needs.setdefault(report.ticket, _Needs())
        is_further = any((each.path, each.is_listed) not in needs.stale for each in stale)
        is_further |= any(self._is_overtaken(each.path, report.ticket) for each in stale)
        for each in stale:
            needs.tries[each.path] += 1
            if each.cause is Cause.OPENED:
                self._past.reserved[each.path] = report.ticket
                if needs.tries[each.path] > _MAX_TRIES:
                    raise self._opened_by_name(report, each.path)
            if needs.tries[each.path] > (_MAX_FURTHER_TRIES if is_further else _MAX_TRIES):
                raise self._refusal(report, each.path, "it keeps changing")
            if each.cause in _BY_TASKS and needs.misses[each.path] and not report.is_early:
                self._redo.ordered_sites.append(report.site)
                self._tell(
                    report.site, None, f"now runs in order, since it uses {shown(each.path)}"
                )
        cause, path = stale[0].cause, shown(stale[0].path)
        self._redo.cause = as_text(f"${stale[0].path}" if cause is Cause.LOGIN else path)
        if report.is_ahead:  # Only a scout's guess was wrong.
            return
        if cause is Cause.LOGIN:
            self._tell(report.site, cause, _OTHER_LOGIN.format(stale[0].path))
        elif not (stale[0].old and self._past.replaces_nothing(stale[0].path, report.ticket)):
            self._tell(report.site, cause, f"runs again: it used {path}, {_REASONS[cause]}")

    def _isolate(
        self, task: Settled, stale: list[Stale], rest: list[Settled], checker: Checker
    ) -> None:
        """Decide whether the oldest task needs a new worker, or a trial; see `keepers`."""
        needs, keeping = self._needs.setdefault(task.report.ticket, _Needs()), keeping_of(task.uses)
        if (cause := stale[0].cause) in _OF_LIBRARIES:
            if needs.is_trial and cause is not Cause.TRIED:
                raise self._read_once(task.report, stale[0].path, _CHANGED)
            # Attempts often follow later ones in a worker. One trial may clear all their reads.
            is_worth = cause is Cause.KEPT and task.report.is_ahead and not keeping.is_long
            needs.is_trial = cause is Cause.UNTRIED or is_worth
        edited = {each.path for each in stale if each.cause is Cause.RESUME}
        for data in keeping.own if edited else ():  # A trial may save its heirs' records.
            each = decode_reading(data)
            if path_of(each.name) in edited and checker.keepers.may_keep(each.reader, each.name):
                has_heirs = any(data in keeping_of(other.uses).inherited for other in rest)
                needs.is_trial |= has_heirs or not keeping.is_long
        if needs.is_trial or needs.group or checker.doubts(task):
            needs.group = -self._plans

    def _limit_vain_gifts(self, task: Settled, path: str) -> None:
        """A task that picks a new name in each attempt gets no further."""
        needs = self._needs[task.report.ticket]
        used = {read.path for read in task.uses.reads} if task.uses else set()
        needs.vain_gifts += bool(needs.latest) and needs.latest not in used
        needs.latest = path
        if needs.vain_gifts > _MAX_VAIN_GIFTS:
            raise self._refusal(task.report, path, "it has another name in each attempt")

    def _give(self, report: Report, stale: list[Stale], *, is_oldest: bool) -> None:
        needs = self._needs.setdefault(report.ticket, _Needs())
        lacking = self._lacking[report.kind]
        for each in stale:
            if each.cause is Cause.IMPORT:
                raise _CannotGive(each.path, "a library has read it already")
            if each.cause in (Cause.OPENED, Cause.LOGIN, Cause.GONE):
                continue
            if each.cause is Cause.TIME:
                needs.times |= {(one.name or one.time_ns, one.is_change): one for one in each.times}
                continue
            if each.cause in _OF_LIBRARIES:
                needs.group = needs.group if is_oldest else self._plans
                continue
            if each.cause is Cause.LOCK:
                self._redo.ordered_sites.append(report.site)
                continue
            if each.old:
                if each.old is Old.PERMISSIONS and any(
                    o.old != each.old for o in stale if o.path == each.path
                ):
                    continue  # It gets the real file.
                is_absent = self._past.replaces_nothing(each.path, report.ticket)
                is_known = is_oldest and (is_absent or each.old is Old.PERMISSIONS)
                if not (is_known or self._past.is_first_write(each.path, report.ticket)):
                    if not is_oldest:
                        raise _CannotGive(each.path, "an earlier task may yet change it")
                    if not self._needs_replaced:
                        self._needs_replaced = True
                        self._link.note(NEEDS_REPLACED, b"1")
                needs.stale[each.path, False] = each
                continue
            earlier = needs.stale.get(key := (each.path, each.is_listed))
            if each.cause is Cause.SIZE:
                needs.misses[each.path] += not report.is_early
                if not is_oldest and each.size > _MAX_BLANK_BYTES:
                    self._redo.ordered_sites.append(report.site)
                    raise _CannotGive(each.path, "it is large")
                is_sent = each.size <= _MAX_BLANK_BYTES or needs.tries[each.path] > 1
                real = each._replace(cause=Cause.NODE if is_sent else Cause.TASK)
                needs.stale[key] = real if is_oldest else each
                continue
            if each.cause is Cause.NODE and len(lacking) < _MAX_LACKING:
                lacking.setdefault(each.path, report.ticket)
            if lacking.get(each.path, report.ticket) != report.ticket:
                lacking[each.path] = 0
            is_elsewhere = each.path in lacking or needs.tries[each.path] > 1
            is_elsewhere |= bool(earlier and earlier.cause is Cause.NODE)
            is_split = Cause.SPLIT in (each.cause, earlier and earlier.cause)
            cause = Cause.SPLIT if is_split else Cause.NODE if is_elsewhere else each.cause
            needs.stale[key] = each._replace(cause=cause)
            needs.writers.update(each.writers)
            if each.cause is Cause.TASK and not report.is_early:
                needs.misses[each.path] += 1
                self._redo.missing_kinds.append(report.kind)
        wanted: dict[str, tuple[Held, bool]] = {}
        for each in needs.stale.values():
            for path, held in self._wanted(each, report.ticket):
                hides = (
                    path == each.path
                    and each.is_listed
                    and not each.patterns
                    and each.cause is Cause.NODE
                )
                wanted[path] = held, hides or wanted.get(path, (held, False))[1]
        any_size = {
            each.path for each in needs.stale.values() if each.old or each.cause is Cause.SPLIT
        }
        if sum(wanted[path][0].sight.size for path in wanted.keys() - any_size) > _MAX_GIVEN_BYTES:
            raise _CannotGive(stale[0].path, "it is out of date there, and too large to send")
        blobs = [self._blob(path, *wanted[path], report.ticket) for path in sorted(wanted)]
        blobs += [self._orders(needs)] if needs.group else []
        blobs += [self._times(needs, report.ticket)] if needs.times else []
        self._redo.given[report.ticket] = [*blobs, *(() if is_oldest else sorted(needs.writers))]
        if is_oldest:
            needs.certain = {path: held.sight for path, (held, _) in wanted.items()}

    def _give_to_all(self, report: Report) -> None:
        """Spare the function's later calls a first attempt that finds its program missing, say."""
        blobs, room = list[int](), _MAX_STANDING_BYTES
        for path in sorted(path for path, first in self._lacking[report.kind].items() if not first):
            held = self._past.at(path, report.ticket)
            is_plain = held.sight.shape in (Shape.FOLDER, Shape.FILE, Shape.LINK)
            is_lasting = held.place == path and self._past.is_settled(path)
            if is_plain and is_lasting and held.sight.size <= room and len(blobs) < _MAX_STANDING:
                blobs.append(self._blob(path, held, False, 0))
                room -= held.sight.size
        self._redo.standing[report.kind] = blobs

    def _wanted(self, stale: Stale, ticket: int) -> Iterable[tuple[str, Held]]:
        """Yield what the task would not find on its node's disk."""
        folder, is_elsewhere = stale.path, stale.cause is Cause.NODE
        if stale.cause is Cause.SIZE:  # Earlier tasks will probably add as much as they did before.
            blank = Tree(pack_one(S_IFREG | 0o644, bytes(stale.size)))
            yield folder, Held(sights.in_tree(blank), None, blank)
            return
        if stale.old and self._past.replaces_nothing(folder, ticket):
            yield folder, Held(MISSING)
            return
        left = self._past.replaced(folder, ticket) if stale.old else None
        if left and S_ISREG(left.mode) and (stale.old is Old.PERMISSIONS or not left.size):
            yield folder, self._past.stand_in(left)  # Its task need not run again for that.
            return
        held, paths = self._past.at(folder, ticket), {folder}
        status = sights.status_of(held.place) if held.place and stale.old else None
        if status and S_ISREG(status.st_mode) and stale.old is Old.PERMISSIONS:
            yield folder, self._past.stand_in(Left(status.st_mode, status.st_size))
            return
        if stale.old:
            yield folder, Held(MISSING) if held.sight == FOLDER else held
            return
        if stale.is_listed:
            paths |= self._past.unsettled(folder)
            if is_elsewhere or held.place != folder:
                names = self._past.names_in(folder, held) | sights.names_in(folder)
                paths.update(f"{folder}/{name}" for name in names)
        names = matching((path[len(folder) + 1 :] for path in paths - {folder}), stale.patterns)
        for path in folder, *(f"{folder}/{name}" for name in names):
            held = self._past.at(path, ticket)
            if is_elsewhere or held.place != path or stale.cause in (Cause.HELD, Cause.SPLIT):
                yield path, held

    def _blob(self, path: str, held: Held, hides_disk: bool, ticket: int) -> int:
        locks, expires = self._past.locks.at(path, ticket), self._past.may_be_awaited(path, ticket)
        if (key := (path, held.sight, held.mode, hides_disk, expires, *locks)) not in self._blobs:
            gift = Uses()
            if hides_disk or held.sight == MISSING:
                gift.add(path, Deed.REMOVE, MISSING, Packed(""))
            if held.sight == FOLDER:
                folder = packed_folder(held.mode or self._past.usual_mode(S_IFDIR))
                write = gift.add(path, Deed.MAKE_FOLDER, FOLDER, folder)
                write.found_mode = 0 if held.place and access(held.place, W_OK) else None
            elif held.sight != MISSING:
                write = gift.add(path, Deed.PUT, *self._content(path, held))
                status = sights.status_of(held.place) if held.place else None
                write.mtime_ns = status.st_mtime_ns if status else held.mtime_ns
            gift.writes[-1].locks, gift.writes[-1].expires = locks, expires
            self._blobs[key] = self._link.put(gift.dump())
        return self._blobs[key]

    def _orders(self, needs: _Needs) -> int:
        if (key := (needs.group, needs.is_trial)) not in self._blobs:
            gift, orders = Uses(), Keeping(group=needs.group, is_trial=needs.is_trial)
            gift.reads.append(Read(b"", FOLDER, keeping=orders))
            self._blobs[key] = self._link.put(gift.dump())
        return self._blobs[key]

    def _times(self, needs: _Needs, ticket: int) -> int:
        gift = Uses()
        gift.reads.append(Read(b"", FOLDER, times=self.order.real([*needs.times.values()], ticket)))
        return self._blobs.setdefault((Cause.TIME, ticket), self._link.put(gift.dump()))

    def _content(self, path: str, held: Held) -> tuple[Sight, Buffer | Packed]:
        if held.content is not None:
            return held.sight, held.content.alone(held.part)
        if held.place is None or held.sight.shape not in _PLAIN:
            changes = self._past.later(path, self._link.settled)
            line = next((f" at {change.line}" for change in changes if change.line), "")
            raise _CannotGive(path, f"it was changed{line} before the task had run")
        status = sights.status_of(held.place)
        return self._past.viewer.sight(held.place, status, whole=True), Packed(held.place)

    def _tell(self, number: int, cause: Cause | str | None, text: str) -> None:
        if (number, cause) not in self._told:
            self._told.add((number, cause))
            site = self._sites.by_number[number]
            self._link.on_notice(f"{site.name} ({site.file}:{site.line}) {text}")

    def _opened_by_name(self, report: Report, path: str) -> JobStopped:
        site = self._sites.by_number[report.site]
        return JobStopped(
            blame(
                f"Tessel cannot follow a program in the task {site.name}, called at"
                f" {site.file}:{site.line}. Each time that it runs, {shown(path)} is opened on the"
                " disk, which has another version than the task. Have it use only the path that"
                " it is handed, or give each call a file of its own",
                site.number,
            )
        )

    def _read_once(self, report: Report, path: str, trouble: str) -> JobStopped:
        """It blames all lines, since any may have been the first to make the library read."""
        site = self._sites.by_number[report.site]
        return JobStopped(
            blame(
                f"the task {site.name}, called at {site.file}:{site.line}, has a library that reads"
                f" {shown(path)} only once, and {trouble}"
            )
        )

    def _refusal(self, report: Report, path: str, why: str) -> JobStopped:
        site = self._sites.by_number[report.site]
        stale = self._needs[report.ticket].stale.get((path, False))
        if stale and stale.old:
            return JobStopped(
                blame(
                    f"the task {site.name}, called at {site.file}:{site.line}, needs the older"
                    f" file at {shown(path)}, which cannot be sent. Declare the parameter as"
                    " ReadWriteFile",
                    site.number,
                )
            )
        return JobStopped(
            blame(
                f"the task {site.name}, called at {site.file}:{site.line}, reads {shown(path)}"
                f" without declaring it, and {why}. {_FIX}, or pass it through tessel.untracked if"
                " any content will do",
                site.number,
            )
        )
