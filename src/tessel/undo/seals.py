"""The seal: how the paths that a run changed were when its last process had gone.

The watcher makes it at once. If that died with the run, the next run makes it late. It leaves out
what has changed since both the watcher's last beat and the run's lease: see `intercept/leases.c`.
If the machine was lost too, the watcher's last *inspection* says what strangers had changed before.
"""

import os
import stat
from contextlib import suppress
from dataclasses import asdict, dataclass, field
from functools import cache, partial
from os import lstat, stat_result
from pathlib import Path
from typing import NamedTuple

from tessel.intercept import observer
from tessel.undo import asides, files, machines, rows, stores
from tessel.undo.jobs import LoggedRun
from tessel.undo.records import Head, Kind, Look, Record, changed_paths
from tessel.undo.rewinding import Node, Rewound

BEAT_SECONDS = 1.0
_INSPECTION = "inspection"
_TICK_NS = 20_000_000  # File systems' clocks are this coarse.
_MOST_HASHED_BYTES, _LARGEST_HASHED = 256 << 20, 16 << 20


class Sealed(NamedTuple):
    """One path."""

    mode: int
    size: int
    time_ns: int
    digest: str  #: Of a file that is not large, or a link's text.

    def is_at(self, path: str, status: stat_result) -> bool:
        """New permissions or times are no change of what it holds."""
        if stat.S_IFMT(status.st_mode) != stat.S_IFMT(self.mode):
            return False
        if stat.S_ISDIR(self.mode):
            return True
        if status.st_size != self.size:
            return False
        if self.digest:
            return _digest_of(path, status) == self.digest
        return status.st_mtime_ns in (self.time_ns, self.time_ns // 10**9 * 10**9)  # As by `tar`.


@dataclass
class Seal:
    directory: str
    folder: str
    ended_ns: int
    log_bytes: int
    #: Without those that a stranger had changed already.
    paths: dict[str, Sealed] = field(default_factory=dict)
    own_rows: dict[str, list[rows.Rows]] = field(default_factory=dict)
    unchanged: list[str] = field(default_factory=list)  #: Files whose bytes are the originals.
    doubtful: list[str] = field(default_factory=list)  #: Their records may be lost, or never were.
    removed: list[str] = field(default_factory=list)  #: By a stranger, while the run was alive.
    edited: list[str] = field(default_factory=list)  #: Likewise.
    mapped: list[str] = field(default_factory=list)  #: For a while, their changes were unseen.
    cut: list[str] = field(default_factory=list)  #: The run was killed in a write to them.
    vacant: list[str] = field(default_factory=list)  #: New names that it has removed again.
    is_late: bool = False
    is_by_times: bool = False  #: How the run had left each file was lost with its machine.

    def contents(self) -> dict[str, tuple[int, str]]:
        own = (path for path in self.paths if not stores.is_inside(path))
        return {path: (self.paths[path].size, self.paths[path].digest) for path in own}


def load(run: LoggedRun) -> Seal | None:
    if (fields := files.load(f"{run.folder}/seal")) is None:
        return None
    seal = Seal(**{name: fields[name] for name in fields.keys() & Seal.__dataclass_fields__})
    seal.doubtful += fields.get("unlogged", [])  # An earlier format took these for the job's.

    def now(path: str) -> str:
        return run.index.relocate(path, seal.directory, seal.folder)

    seal.paths = {now(path): Sealed(*each) for path, each in seal.paths.items()}
    seal.own_rows = {now(p): [rows.Rows(*r) for r in each] for p, each in seal.own_rows.items()}
    unseen = seal.mapped, seal.cut
    for paths in seal.unchanged, seal.doubtful, seal.removed, seal.edited, seal.vacant, *unseen:
        paths[:] = map(now, paths)
    return seal


def save(run: LoggedRun, seal: Seal) -> None:
    files.store(f"{run.folder}/seal", asdict(seal))


def inspect(run: LoggedRun) -> None:
    """Write down which of a live run's paths strangers have changed. Only its machine can tell."""
    (clock := Path(run.folder, "clock")).touch()
    began_ns, model = lstat(clock).st_mtime_ns, Rewound(run.records(), is_copy=False)
    paths = {path for node in model.nodes for path, _ in subjects(node)} | set(model.coming())
    observer.note_ended_programs(run.folder)
    foreign = observer.changed_by_others(run.folder, paths)
    foreign = observer.changed_by_others(run.folder, foreign)  # A write may have been ending.
    files.store(f"{run.folder}/{_INSPECTION}", [began_ns, foreign])


def last_active_ns(run: LoggedRun) -> int:
    """Return a time after which neither a run nor its watcher is known to have changed a file."""
    sealed = files.status_of(f"{run.folder}/seal")
    return sealed.st_mtime_ns if sealed else max(_last_beat(run), run.log[Head.LEASE])


def make(run: LoggedRun, put_back: set[str]) -> Seal:
    """`put_back` is empty at first; see `asides.put_back`."""
    ended = files.status_of(f"{run.folder}/ended")
    own_until = end = ended.st_mtime_ns if ended else max(_last_beat(run), run.log[Head.LEASE])
    foreign = set[str]()
    if has_lost_writes := run.entry.cache != machines.cache_of(run.folder):
        inspected_ns, others = files.load(f"{run.folder}/{_INSPECTION}") or (0, ())
        own_until = min(end, max(inspected_ns, run.entry.began_ns, run.log[Head.LEASE]))
        foreign.update(map(run.relocate, others))
        asides.log_unrecorded(run)
    restored = asides.put_back(run, put_back)
    seal = Seal(run.index.directory, run.index.folder, end, run.log.whole_bytes())
    seal.is_late, records = not ended, run.records()
    if has_lost_writes:
        seal.is_by_times = True
        _find_unlogged(run, records, seal)
    device, appends, room = lstat(run.folder).st_dev, rows.Appends(records), _MOST_HASHED_BYTES
    lead_of = cache(partial(_lead_of, run))

    def is_strangers(path: str, status: stat_result) -> bool:
        if stores.is_inside(path) or files.is_within(path, restored):
            return False
        changed = status.st_mtime_ns if run.is_copy else status.st_ctime_ns
        with suppress(OSError):
            changed -= lead_of(run.store_near(path)) if status.st_dev != device else 0
        return changed > own_until

    model = Rewound(records, is_copy=run.is_copy)
    found = {node: subjects(node) for node in model.nodes}
    paths = {path for pairs in found.values() for path, _ in pairs} | set(model.coming())
    is_known = not (has_lost_writes or run.is_copy)
    foreign.update(observer.changed_by_others(run.folder, paths - restored) if is_known else ())
    seal.removed = [path for path in foreign if not files.exists(path)]
    if is_known and foreign:
        present = foreign.difference(seal.removed)
        seal.edited = observer.changed_by_others(run.folder, present, or_added=False)
    seal.edited += [node.now for node in found if is_known and appends.may_be_edited(node)]
    foreign.update(edited := set(seal.edited))
    seal.vacant = [e.path for e in records if e.kind == Kind.NEW and not files.exists(e.path)]
    for node, pairs in found.items():
        for path, status in pairs:
            is_folder = stat.S_ISDIR(status.st_mode)  # Its time says nothing of who made it.
            if path not in foreign and (is_folder or not is_strangers(path, status)):
                is_hashed = status.st_size <= min(room, _LARGEST_HASHED)
                room -= status.st_size * is_hashed
                digest = _digest_of(path, status) if is_hashed else ""
                seal.paths[path] = Sealed(
                    status.st_mode, status.st_size, status.st_mtime_ns, digest
                )
        with suppress(PermissionError):
            is_exact = appends.is_exact(node) and not has_lost_writes and node.now not in edited
            if rows.is_appended(node) and (node.now in seal.paths or is_exact):
                spans = (appends if is_exact else rows.Appends([])).own(node)
                seal.own_rows[node.now] = rows.describe(node.now, spans)
            if node.now in seal.paths and node.size and has_original_bytes(node):
                seal.unchanged.append(node.now)
    if is_known:
        seal.mapped = observer.mapped(run.folder, seal.contents().keys() - seal.unchanged)
        seal.cut = observer.cut_short(run.folder, seal.contents().keys() - seal.unchanged)
    return seal


def subjects(node: Node) -> list[tuple[str, stat_result]]:
    """Return the paths at which an undo of a node would move or overwrite a stranger's change."""
    if node.status is None:
        return []
    return [(node.now, node.status)] if node.then else list(files.walk(node.now))


def as_new(paths: list[str]) -> list[Record]:
    return [Record(Kind.NEW, path) for path in paths]


def has_original_bytes(node: Node) -> bool:
    assert node.size and node.status
    return node.status.st_size == node.size.a and all(
        files.exists(image) and files.share_bytes(image, node.now, start, stop)
        for image, start, stop in node.blocks
    )


def is_on_disk(run: LoggedRun) -> bool:
    """Whether any file is at its path as the run left it."""
    if seal := load(run):
        found = ((path, each, files.status_of(path)) for path, each in seal.paths.items())
        return any(
            status and stat.S_ISREG(each.mode) and each.is_at(path, status)
            for path, each, status in found
            if files.is_within(path, {run.index.directory}) and path not in seal.unchanged
            if each.size and not stores.is_inside(path)
        )
    statuses = filter(None, map(files.status_of, changed_paths(run.records())))
    return any(run.entry.began_ns <= s.st_mtime_ns <= _last_beat(run) for s in statuses)


def _last_beat(run: LoggedRun) -> int:
    """Return a time at which the run was alive, and before which all its records are durable."""
    beat = files.status_of(f"{run.folder}/beat")
    return beat.st_mtime_ns if beat else run.entry.began_ns


def _lead_of(run: LoggedRun, store: str) -> int:
    """Return by how much the clock of another of its stores is ahead of the log's."""

    def time_in(folder: str) -> int:
        (clock := Path(folder, "clock")).touch()
        return lstat(clock).st_mtime_ns

    before, other, after = map(time_in, (run.folder, store, run.folder))
    return 0 if before - _TICK_NS <= other <= after else other - before + _TICK_NS


def _find_unlogged(run: LoggedRun, records: list[Record], seal: Seal) -> None:
    """A name can lack its record only if it was made in haste, and since the last beat."""
    since, until = max(_last_beat(run) - _TICK_NS, run.entry.began_ns), run.log[Head.HASTE]
    if until < since:
        return
    known = changed_paths(records) | {run.relocate(run.entry.script)}
    known |= {each.path for each in records if each.kind == Kind.LOOK and each.a == Look.READ}
    own = lstat(run.folder)
    for folder in {os.path.dirname(each.path) for each in records if each.kind == Kind.INSIDE}:
        lead = 0
        if files.is_folder(folder) and lstat(folder).st_dev != own.st_dev:
            lead = _lead_of(run, run.store_near(f"{folder}/"))
        for path in (f"{folder}/{name}" for name in files.names_in(folder)):
            if path in known or stores.is_inside(path) or not (status := files.status_of(path)):
                continue
            birth = 0 if run.is_copy else machines.birth_of(path)
            changed = status.st_mtime_ns if run.is_copy else status.st_ctime_ns
            is_of_then = since <= birth - lead <= until if birth else since <= changed - lead
            if is_of_then and status.st_uid in (own.st_uid, os.geteuid()):
                seal.doubtful.append(path)


def _digest_of(path: str, status: stat_result) -> str:
    with suppress(OSError):
        if stat.S_ISLNK(status.st_mode):
            return os.readlink(path)
        if stat.S_ISREG(status.st_mode):
            return files.digest(path, 0, status.st_size)
    return ""
