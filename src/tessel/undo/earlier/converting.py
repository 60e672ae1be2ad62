"""Turning an earlier release's journal into a stopped run's log. A resume then undoes it as any.

All reasons to refuse are sought first, and the journal goes only once the log is durable. Until
then, the job can still be finished on its own release.
"""

import os
import shutil
import time
from collections.abc import Iterator, Mapping
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from tessel.protocol.job_names import EARLIER_RELEASE
from tessel.system.removal import remove
from tessel.undo import asides, files, machines, opening
from tessel.undo.choices import Choice, Notify, Refused, named
from tessel.undo.earlier import journals
from tessel.undo.earlier.doubts import Doubts
from tessel.undo.earlier.journals import ABSENT, Flag, Journal
from tessel.undo.jobs import Job, LoggedRun
from tessel.undo.records import Kind, Record

_AS_THEY_ARE = "go on from the files as they are now with --keep"
_EXIT_NS = 10**9  # How long after its seal a run may have closed its files.


class Ledger(NamedTuple):
    """That of a job which an earlier release began."""

    job_id: str
    notes: Mapping[str, bytes]
    cluster: str  #: A folder that was made as the job began, if there is one.


def convert(job: Job, title: str, ledger: Ledger | None, choice: Choice, notify: Notify) -> Doubts:
    """Call it before a run begins, with the job's whole title. Return what cannot be undone."""
    with opening.refusing():
        every, flag = list(journals.in_home()), Flag(job.directory, title)
        own = [each for each in every if _is_of(each, job.directory, title, ledger)]
        if any(each.is_running() for each in own):
            raise Refused("an earlier release is still running this job. Stop that run first")
        if choice.keep or choice.fresh or opening.is_open(job):  # Or a conversion was cut off.
            for journal in own:
                _retire(journal, notify)
            flag.take_down()
            return Doubts()
        if not own:
            _check_reach(flag, ledger)
        if not (own or ledger):
            return Doubts(paths=list(_changed_by_strangers(every, job.directory)))
        marks = [*(each.file for each in own), *([ledger.cluster] if ledger else [])]
        if not own:
            return _doubt(marks, ledger, notify)
        own[-1].directory = journals.directory_of(own[-1], ledger.notes if ledger else {})
        conversion = _Conversion(own[-1], job.directory, choice)
        conversion.check(is_alone=len(own) == 1)
        doubts = _doubt(marks, ledger, notify)
        doubts = doubts._replace(kept=choice.kept_paths, noted=conversion.noted())
        doubts = doubts._replace(is_blind=not own[-1].title)
        if own[-1].is_sealed:
            doubts = doubts._replace(until_ns=os.lstat(own[-1].file).st_mtime_ns + _EXIT_NS)
        opening.adopt(job, partial(conversion.records, doubts.since_ns))
        _remove(own[-1])
        flag.take_down()
        return doubts


def convert_late(job: Job, title: str, ledger: Ledger, notify: Notify) -> Doubts:
    """The same once a first run has begun, with no journal in sight."""
    _check_reach(Flag(job.directory, title), ledger)
    return _doubt([ledger.cluster], ledger, notify)


def give_up(directory: str, title: str, job_id: str, notify: Notify) -> None:
    """The job is discarded, so no later run is to undo it. Its directory may be unknown."""
    with opening.refusing():
        for journal in journals.in_home():
            if os.path.basename(journal.file).startswith(f"{job_id}.") and not journal.is_running():
                _retire(journal, notify)
                Flag(journal.directory or directory, journal.title or title).take_down()


def may_concern(job: Job, title: str) -> bool:
    """Whether a journal may be this job's. Only its ledger can say so of the oldest."""
    return any(
        _is_of(each, job.directory, title, None)
        or any(files.is_within(path, {job.directory}) for path in each.originals if not each.title)
        for each in journals.in_home()
    )


def _doubt(marks: list[str], ledger: Ledger | None, notify: Notify) -> Doubts:
    """The marks are paths that were made while the job ran."""
    notify(
        "an earlier release began this job, and noted only some of its changes of files. The"
        " others, such as its programs', are not undone"
    )
    now = time.time_ns()
    began = min(filter(None, map(machines.birth_of, marks)), default=now)
    return Doubts(began, now, earliest_ns=_earliest(ledger))


def _earliest(ledger: Ledger | None) -> int:
    """Return a time that the job is no older than. A mark may be a later run's, or a copy."""
    if ledger and (began := float(ledger.notes.get(EARLIER_RELEASE) or 0)):
        return int(began * 10**9)
    key = files.status_of(f"{ledger.cluster}/key") if ledger and ledger.cluster else None
    return key.st_mtime_ns if key else 1


def _is_of(journal: Journal, directory: str, title: str, ledger: Ledger | None) -> bool:
    """That of a job which the heads have lost counts too."""
    if ledger and os.path.basename(journal.file).startswith(f"{ledger.job_id}."):
        return True
    return (journal.directory, journal.title) == (directory, title)


def _check_reach(flag: Flag, ledger: Ledger | None) -> None:
    """There is no journal here. Refuse if there should be one."""
    copy = journals.in_ledger(ledger.notes) if ledger else None
    folder = os.path.dirname(copy.file) if copy else flag.home()
    if folder or (ledger and journals.has_receipts(ledger.notes)):
        where = f" ({os.path.dirname(os.path.dirname(folder))})" if folder else ""
        raise Refused(
            "an earlier release has changed files for this job, and its journal is out of reach, so"
            f" this run could update them twice. Resume with that run's TESSEL_HOME{where}, or"
            f" {_AS_THEY_ARE}"
        )


def _changed_by_strangers(every: list[Journal], directory: str) -> Iterator[str]:
    """Yield what unfinished jobs here have updated, whose journals do not say their command."""
    for journal in every:
        for path in () if journal.directory else journal.originals:
            is_here = files.is_within(path, {directory})
            if is_here and journals.state_of(path) in journal.states[path]:
                yield path


class _Conversion:
    def __init__(self, journal: Journal, directory: str, choice: Choice) -> None:
        self._journal, self._directory, self._choice = journal, directory, choice
        originals = journal.aside | journal.originals
        self._originals = {
            path: item if files.exists(item) else self._now(item)
            for path, item in originals.items()
            if path in journal.originals or asides.is_placeholder(self._now(path))
        }

    def check(self, *, is_alone: bool) -> None:
        if obstacle := self._obstacle(is_alone):
            raise Refused(
                f"an earlier release left this job unfinished, and this one cannot undo its files:"
                f" {obstacle}. Nothing has been changed. Finish it on that release, or"
                f" {_AS_THEY_ARE}"
            )
        kept = self._choice.kept_paths
        changed = [p for p in map(self._now, self._changed()) if not files.is_within(p, kept)]
        if changed and not self._choice.undo:
            raise Refused(
                f"an earlier release changed {named(changed)} for this job, and someone else may"
                f" have since. To start from it as it is now, add --keep {min(changed)}. To start"
                " from what the job began with, add --undo, which saves what is there now"
            )

    def noted(self) -> list[str]:
        return list(map(self._now, [*self._originals, *self._journal.ends]))

    def records(self, began_ns: int, run: LoggedRun) -> Iterator[Record]:
        """Yield them oldest first, and bring the originals into the run's stores."""
        journal, time_ns = self._journal, began_ns - 10**9  # Their own times were not noted.
        absent = (path for path, (size, _) in journal.ends.items() if size == ABSENT)
        for path in sorted(journal.new.union(absent).difference(self._originals)):
            yield Record(Kind.NEW, self._now(path))
        for path, (size, _) in journal.ends.items():
            if size != ABSENT and files.is_file(self._with_rows(path)):
                yield Record(Kind.SIZE, self._now(path), a=size, b=time_ns)
        for number, (path, original) in enumerate(self._originals.items()):
            if not original or journal.ends.get(path, [0])[0] == ABSENT:
                yield Record(Kind.NEW, self._now(path))
            elif files.exists(original):
                item = f"{run.store_near(self._now(path))}/items/{number}"
                _copy(original, item)
                yield Record(Kind.OLD, self._now(path), c=1, other=item)

    def _obstacle(self, is_alone: bool) -> str:
        journal, kept = self._journal, self._choice.kept_paths
        if journal.has_markers:
            return "its done-markers stand, and the work that they mark was not noted"
        if journal.has_spent_inputs:
            return "one of its programs has used up its inputs"
        if not is_alone:
            return "its last run was cut off as it resumed"
        if paths := journal.unfinished + list(filter(journal.is_shared, journal.ends)):
            return f"it cannot tell how the job found {named(paths)}"
        for path, item in self._originals.items():
            if item and not files.exists(item) and not files.is_within(self._now(path), kept):
                return f"the original of {self._now(path)} is missing from {item}"
        for path, end in journal.ends.items():
            is_kept = files.is_within(self._now(path), kept)
            if not (is_kept or journals.begins_as_found(self._with_rows(path), *end)):
                return f"{self._now(path)} no longer begins with what the job found there"
        return ""

    def _changed(self) -> Iterator[str]:
        """Yield the paths that are not known to be as the last run left them."""
        journal = self._journal
        whole = {*journal.originals, *journal.new}
        for path in whole:
            now, item = self._now(path), self._originals.get(path)
            is_inside = files.is_within(os.path.dirname(path), whole)
            if not (is_inside or asides.is_placeholder(now) or not (item or files.exists(now))):
                known = [*journal.states[path], journals.state_of(item or "")]
                if journals.state_of(now) not in known:
                    yield path
        for path in journal.ends:
            status = files.status_of(self._now(path))
            is_same = not status or status.st_size in (
                journal.sizes.get(path),
                journal.ends[path][0],
            )
            if not (is_same or files.is_within(path, whole)):
                yield path

    def _with_rows(self, path: str) -> str:
        """Return where the file is that the script had added to."""
        for top in files.upwards(path):
            if item := self._originals.get(top):
                return item + path[len(top) :]
        return self._now(path)

    def _now(self, path: str) -> str:
        """The job's folder may have moved."""
        old = self._journal.directory
        return self._directory + path[len(old) :] if old and files.is_within(path, {old}) else path


def _copy(original: str, item: str) -> None:
    os.makedirs(os.path.dirname(item), 0o700, exist_ok=True)
    if files.is_folder(original):
        shutil.copytree(original, item, symlinks=True, copy_function=_link_or_copy)
    else:
        _link_or_copy(original, item)
    files.sync([os.path.dirname(item), *(path for path, _ in files.walk(item))])


def _link_or_copy(source: str, target: str) -> None:
    try:
        os.link(source, target, follow_symlinks=False)
    except OSError:  # It lay on another file system.
        shutil.copy2(source, target, follow_symlinks=False)


def _remove(journal: Journal) -> None:
    """Whatever else a stash holds is not ours to delete."""
    known = [*journal.originals.values(), *journal.litter]
    known += [item for path, item in journal.aside.items() if asides.is_placeholder(path)]
    fixtures = "journal", "placeholder", "next", "lease"
    known += [f"{stash}/{name}" for stash in journal.stashes for name in fixtures]
    os.unlink(journal.file)
    home = os.path.dirname(journal.file)
    entries = journal.entries()
    for path in filter(None, [*known, *map(str, entries), f"{home}/lock"]):
        with suppress(OSError):
            remove(path)
    for folder in *journal.stashes, home, *map(os.path.dirname, entries):
        with suppress(OSError):
            os.rmdir(folder)


def _retire(journal: Journal, notify: Notify) -> None:
    """Leave the job's files as they are, and its originals too."""
    for path, item in journal.aside.items():
        if asides.is_placeholder(path) and files.exists(item):
            os.unlink(path)
            shutil.move(item, path)
    os.rename(journal.file, f"{journal.file}.kept")
    if items := list(filter(files.exists, filter(None, journal.originals.values()))):
        notify(f"the originals that an earlier release kept stay in {os.path.dirname(items[0])}")
