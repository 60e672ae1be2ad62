"""Finding a job's store, also after its folder was renamed, moved or copied."""

import os
import shutil
import stat
from collections.abc import Iterator
from contextlib import suppress

from tessel.system import renames
from tessel.system.removal import remove
from tessel.undo import files, flags, looks, machines, seals, stores, survivors
from tessel.undo.choices import AS_THEY_ARE, Choice, Refused
from tessel.undo.jobs import Index, Job, LoggedRun
from tessel.undo.records import DESTRUCTIVE, Kind, changed_paths

_NO_COPIES = "no-copies"  # A stopped run's list of the folders that began with other files.


def find(job: Job) -> Index | None:
    """Return the index of the job that was begun in this folder, or at its path."""
    title, place, identity = job.name.split("-")
    found = [
        index
        for folder in _stores(job, title, job.directory)
        if place in (name := os.path.basename(folder)) or identity in name
        if (index := Index.load(folder))
    ]
    for index in found:
        if machines.is_same(index.identity, job.identity):
            return index
    flag = flags.read(job)
    for index in found:
        if flag.token.startswith(index.id) if flag else _has_come_back(index):
            return index
    return None


def choose(job: Job, choice: Choice, expected: str | None) -> Index | None:
    """Return the index that a run is to use. Refuse if there must be one that is not here."""
    index, flag = find(job), flags.read(job)
    if choice.moved_from and not index:
        index = find_moved(job, os.path.realpath(choice.moved_from))
    if choice.keep or choice.fresh:
        return index
    if index:
        for token in filter(None, (expected, flag and flag.token)):
            if flags.is_behind(index, token):
                raise stale(index)
        if flag and not flag.token.startswith(index.id) and not index.is_finished:
            raise missing(flag.folder)
        if expected and not (expected.startswith(index.id) or index.is_finished or choice.undo):
            raise superseded()
    elif flag and not machines.is_same(flag.identity, job.identity):
        check_copy(job, flag)
    elif flag or expected:
        raise missing(flag.folder if flag else stores.root_for(job.directory))
    else:
        check_unflagged(job)
    return index


def missing(where: str) -> Refused:
    return Refused(
        f"a stopped run of this job may have changed files here, and its undo log in {where} is"
        f" missing or out of reach. Put that back, or run where it can be reached. {AS_THEY_ARE}"
    )


def superseded() -> Refused:
    return Refused(
        "the heads offer a job that has ended, and another of this command is unfinished here."
        " Their records may be from a backup: put back their latest. To resume the later job"
        " without its done tasks, add --undo"
    )


def stale(index: Index) -> Refused:
    return Refused(
        f"the undo log in {index.folder} is older than the job's files, as when it comes from a"
        f" backup. Put the latest one there. {AS_THEY_ARE}"
    )


def bring(index: Index, job: Job) -> None:
    """Make a job belong to the folder that it is now run in. Its store follows."""
    folder = f"{stores.root_of(index.folder)}/{job.name}"
    if not _is_above(folder, job.directory) or (
        not files.is_same_mount(index.folder, job.directory)
    ):
        folder = f"{stores.root_for(job.directory)}/{job.name}"
    if (folder, job.directory, job.identity) == (index.folder, index.directory, index.identity):
        return
    is_needed_there = _is_still_in_use(index, job)
    index.directory, index.identity = job.directory, job.identity
    if folder == index.folder:
        return index.save()
    stores.make(os.path.dirname(folder))
    remove(folder)
    if files.is_same_mount(index.folder, os.path.dirname(folder)) and not is_needed_there:
        os.rename(index.folder, folder)
    else:
        _copy_store(index.folder, folder)
    index.folder = folder
    index.save()
    files.sync_names([folder])


def _is_still_in_use(index: Index, job: Job) -> bool:
    """Whether the folder that this is a copy of is still there, and so needs the originals too."""
    if machines.is_same(index.identity, job.identity) or not _is_above(
        index.folder, index.directory
    ):
        return False
    places = index.directory, *renames.new_places(index.directory, index.directory)
    found = map(machines.identity_of, filter(files.is_folder, places))
    return any(machines.is_same(each, index.identity) for each in found)


def _is_above(store: str, directory: str) -> bool:
    return stores.root_of(store) in stores.roots_above(directory)


def _copy_store(source: str, target: str) -> None:
    remove(draft := f"{os.path.dirname(target)}/draft-{os.path.basename(target)}")
    shutil.copytree(source, draft, symlinks=True)
    files.sync(path for path, _ in files.walk(draft))
    os.rename(draft, target)


def _stores(job: Job, title: str, *places: str) -> Iterator[str]:
    roots = [root for place in places for root in stores.roots_above(place)]
    if flag := flags.read(job):
        roots.append(stores.root_of(flag.folder))
    for root in dict.fromkeys(roots):
        yield from (f"{root}/{name}" for name in files.names_in(root) if name.startswith(title))


def find_moved(job: Job, old: str) -> Index | None:
    flag, copies = flags.read(job), dict[tuple[str, str], Index]()
    for folder in _stores(job, job.name.partition("-")[0], job.directory, old):
        if (index := Index.load(folder)) and files.is_within(index.directory, {old}):
            copies.setdefault((index.id, index.directory), index)  # The nearest copy of its store.

    def rank(index: Index) -> tuple[bool, bool, int]:
        """Each folder that a job has left keeps the store as it was then."""
        is_flagged = flag is not None and flag.directory == index.directory
        return index.directory == old, is_flagged, len(index.runs)

    found = {index.id: index for index in sorted(copies.values(), key=rank)}
    if flag and (index := found.get(flag.token.partition(".")[0])):
        return _unless_shared(index, job)
    exact = [index for index in found.values() if index.directory == old] or list(found.values())
    if len({index.directory for index in exact}) > 1:
        raise Refused(f"several folders under {old} have such a job. Give --moved-from one of them")
    latest = max(exact, key=lambda index: [run.began_ns for run in index.runs[-1:]], default=None)
    return latest and _unless_shared(latest, job)


def _unless_shared(index: Index, job: Job) -> Index:
    """Refuse if a path outside the folder could mean either the old one's or the copy's."""
    for path in changed_paths(run.records()) if (run := index.standing()) else ():
        if stores.is_inside(path) or files.is_within(path, {index.directory}):
            continue
        twin = os.path.normpath(f"{job.directory}/{os.path.relpath(path, index.directory)}")
        if twin != path and files.exists(twin) and files.exists(path):
            raise Refused(
                f"the stopped job changed {path}, which lies outside its folder, and {twin} may be"
                f" a copy of that. Move the one away that the script is not to use. {AS_THEY_ARE}"
            )
    return index


def check_copy(job: Job, flag: flags.Flag) -> None:
    """A copy may begin a job of its own, unless the files that it starts from are half updated."""
    if (index := Index.load(flag.folder)) and flag.token.startswith(index.id):
        records = run.records() if (run := index.standing()) else []
        has_updates = any(each.kind in DESTRUCTIVE or each.kind == Kind.ROWS for each in records)
        if not (has_updates or (run and looks.early_markers(run))):
            return
    raise _copied(job, flag.directory, flag.folder)


def check_unflagged(job: Job) -> None:
    """A plain copy has no flag. It has all of a stopped job's files, and is younger than those."""
    born_ns = machines.birth_of(job.directory) or os.lstat(job.directory).st_ctime_ns
    for folder in _stores(job, job.name.partition("-")[0], job.directory):
        run = seal = None
        with suppress(OSError, Refused):  # That job may be ending, or a later release's.
            if (index := Index.load(folder)) and (run := index.standing()):
                survivors.await_seal(run)
                seal = seals.load(run)
        if not (run and seal and _last_change_ns(run, seal) <= born_ns):
            continue
        if _has_updates_of(run, seal, job.directory) and job.identity not in run.noted(_NO_COPIES):
            raise _copied(job, run.index.directory, folder)
        with suppress(OSError):
            run.note(_NO_COPIES, job.identity)  # Its own job may come to leave the same files.


def _last_change_ns(run: LoggedRun, seal: seals.Seal) -> int:
    """The run's end may have been noticed long after."""
    times = (each.time_ns for each in seal.paths.values() if each.time_ns <= seal.ended_ns)
    return max([run.entry.began_ns, *times])


def _has_updates_of(run: LoggedRun, seal: seals.Seal, directory: str) -> bool:
    """Equal bytes are no proof. So it must lie beside the job's folder, or have its times too."""
    source = run.index.directory
    own = (p for p in seal.paths if p.startswith(f"{source}/") and not stores.is_inside(p))
    twins = {path: directory + path[len(source) :] for path in own}
    if not all(_is_copy(seal.paths[path], twin) for path, twin in twins.items()):
        return False
    updates = [e for e in run.records() if e.kind in DESTRUCTIVE or e.kind == Kind.ROWS]
    updated = {path for each in updates for path in (each.path, each.other)} - set(seal.unchanged)
    moves = [each for each in updates if each.kind == Kind.MOVED]
    back = {(e.path, e.inode) for e in moves} & {(e.other, e.inode) for e in moves}
    updated -= {p for p, _ in back if p in twins and seal.paths[p].time_ns < run.entry.began_ns}
    updated |= looks.early_markers(run)
    times = ((seal.paths[p].time_ns, files.status_of(twins[p])) for p in updated & twins.keys())
    is_beside = os.path.dirname(source) == os.path.dirname(directory)
    return any(is_beside or (s and s.st_mtime_ns in (t, t - t % 10**9)) for t, s in times)


def _is_copy(sealed: seals.Sealed, path: str) -> bool:
    """It may have another time, and a link may have been followed."""
    if not (status := files.status_of(path)) or not stat.S_ISREG(sealed.mode):
        return bool(status)
    return sealed._replace(time_ns=status.st_mtime_ns).is_at(path, status)


def _copied(job: Job, source: str, store: str) -> Refused:
    return Refused(
        f"{job.directory} is a copy of {source}, made while a job was unfinished there. To"
        f" resume that job here, add --moved-from {source}; that needs its undo log,"
        f" {store}, in this folder or one above it. {AS_THEY_ARE}"
    )


def _has_come_back(index: Index) -> bool:
    """Whether another folder at a job's path holds that job's changes, and so is a copy of it."""
    if run := index.standing():
        survivors.await_seal(run)
    return run is not None and seals.is_on_disk(run)
