"""Finding what strangers have done to the paths that a run changed, and planning around it."""

import os
import stat
from collections.abc import Collection
from dataclasses import replace
from os import stat_result

from tessel.undo import applying, asides, files, neighbours, outside, plans, rows, seals, stores
from tessel.undo.choices import Choice, Notify, Refused, named
from tessel.undo.jobs import ENSURED, EXEMPT, LoggedRun
from tessel.undo.metadata import Metadata
from tessel.undo.plans import Plan, Restyle
from tessel.undo.records import CHANGES, Kind, Look, Record, changed_paths
from tessel.undo.rewinding import Node, Rewound
from tessel.undo.seals import Seal


def plan_undo(
    run: LoggedRun, seal: Seal, choice: Choice, notify: Notify, others: Collection[str] = ()
) -> Plan:
    """Refuse if that would undo a stranger's change, unless the user has chosen to.

    `others` are the paths of other members than the next run's. Their changes just stay.
    """
    doubtful = [path for path in seal.doubtful if files.exists(path)]
    records = run.records() + seals.as_new(doubtful)
    kept = [*choice.kept_paths, *_untracked(run, records), *_others_temporaries(run, records, seal)]
    model = Rewound(records, kept, is_copy=run.is_copy)
    model.leave(set(seal.vacant))
    set_aside = {run.relocate(item): run.relocate(path) for path, item in run.noted(asides.LIST)}
    followed = set(map(run.relocate, run.noted(asides.FOLLOWED)))
    purged = {item: item for item in model.vanished - followed if item in set_aside}
    for path, image in (model.lost | purged).items():
        if files.is_within(path := set_aside.get(path, path), choice.kept_paths):
            continue
        raise Refused(
            f"the stopped job changed {path}, and its original is missing from {image}. Put it"
            f" there, or put the original at its own path and add --keep {path}"
        )
    survey = _Survey(run, records, model, seal)
    changed = survey.changed | _changed_meanwhile(records)
    removed = survey.removed() | model.vanished
    changed, removed, unsure = (
        {path for path in paths if not files.is_within(path, choice.kept_paths)}
        for paths in (changed - set(doubtful), removed, doubtful)
    )
    late_rows = _late_rows(records, seal, changed & {node.now for node in model.nodes})
    late_rows |= {path: start for path, start in survey.late_rows.items() if path in changed}
    if not choice.undo:
        added = changed - seal.paths.keys() - set(seal.edited) - changed_paths(records)
        added -= {node.now for node in model.nodes}  # The rest lie in folders that are to go.
        # With `--keep`, the user has since chosen to go on with all of those.
        staying = added if run.entry.kept_for else _may_stay(run, records, seal, added)
        staying = staying | (changed | removed).intersection(others)
        if staying := staying | _refreshed_indexes(records, changed):
            choice = replace(choice, kept_paths=[*choice.kept_paths, *staying])
            return plan_undo(run, seal, choice, notify, others)
        removed = {path for path in removed if not stores.is_inside(path)}
        _ask(changed - added - late_rows.keys(), added, removed, unsure)
    if gone := [path for path in model.vanished if not stores.is_inside(path)]:
        notify(f"{named(gone)} cannot come back, since it was removed after the job changed it")
    for image in model.unused:
        os.unlink(image)  # The file would keep its second link.
    plan = plans.make(run, model, survey.own_rows, applying.FOLDER, changed | unsure)
    _keep_new_modes(plan, model, seal)
    plan.kept, plan.late_rows = list(choice.kept_paths), late_rows
    made = {*seal.paths, *(each.path for each in records if each.kind == Kind.NEW)}
    plan.removed = [path for path in made if not files.exists(path)]
    if shared := [each.then for each in plan.rewrites if each.theirs]:
        notify(f"the rows that others added to {named(shared)} stay, and come before the job's")
    return plan


def _untracked(run: LoggedRun, records: list[Record]) -> list[str]:
    """Return the exempt paths that would otherwise go with a new folder."""
    new = {each.path for each in records if each.kind == Kind.NEW}
    exempt = filter(files.exists, map(run.relocate, run.noted(EXEMPT)))
    # A file that was made while it was tracked goes back, since its making is repeated.
    staying = (path for path in exempt if path not in new or files.is_folder(path))
    return [path for path in staying if files.is_within(path, new)]


def _others_temporaries(run: LoggedRun, records: list[Record], seal: Seal) -> list[str]:
    """Return what others have since put in the run's temporary folders, as each `mpirun` does."""
    new = (each.path for each in records if each.kind == Kind.NEW)
    tops = (path for path in new if not files.is_within(path, {run.index.directory}))
    shared = (
        top for top in tops if files.is_folder(top) and stores.is_common(os.path.dirname(top))
    )
    paths = (f"{top}/{name}" for top in shared for name in files.names_in(top))
    return [path for path in paths if path not in seal.paths and files.is_folder(path)]


def _keep_new_modes(plan: Plan, model: Rewound, seal: Seal) -> None:
    """A stranger's `chmod` of a path that the run changed goes for what that path gets back."""
    styles = {each.then: each for each in plan.restyles}
    for node in model.nodes:
        path = node.then if node.home is None else node.now
        sealed, status = seal.paths.get(path), files.status_of(path)
        if not (node.then and node.status and sealed and status) or sealed.mode == status.st_mode:
            continue
        if (
            stat.S_IFMT(node.status.st_mode)
            == stat.S_IFMT(sealed.mode)
            == stat.S_IFMT(status.st_mode)
        ):
            now = Metadata.of(node.now)
            style = styles.get(
                node.then, Restyle(node.now, node.then, now, now._replace(time_ns=None))
            )
            changed = sealed.mode ^ status.st_mode
            mode = style.old.mode & ~changed | status.st_mode & changed
            styles[node.then] = style._replace(old=style.old._replace(mode=mode))
    plan.restyles = list(styles.values())


def _may_stay(run: LoggedRun, records: list[Record], seal: Seal, added: set[str]) -> set[str]:
    """Return the files in a run's new folders that it was waiting for, or would not have noticed.

    It has missed them, has left their folder empty, or only made sure of that. The folder then
    stays too, so the run must have done nothing because it was missing, but to make it.
    """
    if seal.is_by_times:
        return set()  # They may be the run's own, edited.
    looks = ((at, each) for at, each in enumerate(records) if each.kind == Kind.LOOK)
    missed = {each.path: at for at, each in looks if each.a == Look.MISSED}
    own = [p for p, each in seal.paths.items() if not stat.S_ISDIR(each.mode)]
    filled = {each for path in own for each in files.upwards(path)}
    changes = (at for at, each in enumerate(records) if each.kind in CHANGES | {Kind.ROWS})
    paths = ((at, records[at].path) for at in changes)
    last = max((at for at, p in paths if p in filled or not files.is_folder(p)), default=-1)
    wanted, empty = missed.keys() - seal.paths.keys(), seal.paths.keys() - filled
    kinds = Kind.LOOK, Kind.OWN_LISTING, Kind.DECLARED, Kind.MOVED, Kind.GONE, Kind.FOLDER
    used = {path for each in records if each.kind in kinds for path in (each.path, each.other)}
    ensured = set(map(run.relocate, run.noted(ENSURED))) - used
    listed = {each.path for each in records if (each.kind, each.a) == (Kind.LOOK, Look.LISTED)}
    ensured = {folder for folder in ensured if os.path.dirname(folder) not in listed}

    def is_unnoticed(path: str) -> bool:
        above = seal.paths.keys() & files.upwards(path)
        return os.path.dirname(path) in above and above <= ensured

    return {
        path
        for path in added
        if (status := files.status_of(path)) and status.st_ctime_ns >= seal.ended_ns
        if status.st_size or status.st_ctime_ns > seal.ended_ns
        if files.is_within(path, wanted) or os.path.dirname(path) in empty or is_unnoticed(path)
        if all(missed.get(each, last) >= last for each in files.upwards(path) if each in seal.paths)
    }


def _refreshed_indexes(records: list[Record], changed: set[str]) -> set[str]:
    """Git rewrites its index whenever it is asked for the status. Alone, that is no work."""
    indexes = {path for path in changed if path.endswith("/.git/index")}
    others = changed_paths(records) - indexes - {f"{path}.lock" for path in indexes}
    return {
        path
        for path in indexes
        if not any(files.is_within(each, {os.path.dirname(path)}) for each in others)
    }


def _late_rows(records: list[Record], seal: Seal, changed: set[str]) -> dict[str, int]:
    """Return where strangers' rows begin, in the tables that a run added to and then rewrote."""
    tables = changed & {each.path for each in records if each.kind == Kind.ROWS}
    return {
        path: sealed.size
        for path in tables - _changed_meanwhile(records)
        if (sealed := seal.paths.get(path)) and files.is_file(path)
        if sealed.size < os.path.getsize(path)
        and files.digest(path, 0, sealed.size) == sealed.digest
    }


def _ask(changed: set[str], added: set[str], removed: set[str], unsure: set[str]) -> None:
    if changed:
        cause = f"the stopped job changed {named(changed)}, and so has someone else"
    elif added:
        cause = f"someone else has added {named(added)} to a folder that the stopped job made"
    elif removed:
        cause = f"the stopped job changed {named(removed)}, and someone else has removed it"
    elif unsure:
        cause = f"{named(unsure)} changed as the last run's machine was lost, maybe not by that run"
    else:
        return
    first = min(changed or added or removed or unsure)
    raise Refused(
        f"{cause}. To start from it as it is now, add --keep {first}."
        " To start from what the job began with, add --undo, which saves what is there now"
    )


def _changed_meanwhile(records: list[Record]) -> set[str]:
    """Return what strangers changed between two of the run's changes.

    Removing a file that the run had made is no conflict: an undo would do the same.
    """
    return {each.path for each in records if each.kind == Kind.FOREIGN and not (each.a and each.c)}


class _Survey:
    """Compares the disk with the seal."""

    def __init__(self, run: LoggedRun, records: list[Record], model: Rewound, seal: Seal) -> None:
        self._run, self._records = run, records
        self.late_rows: dict[str, int] = {}  #: See `Plan.late_rows`.
        self.changed: set[str] = set()
        self.own_rows: dict[str, list[rows.Span]] = {}
        self._model, self._seal, self._unchanged = model, seal, set(seal.unchanged)
        self._coming = model.coming()
        for node in model.nodes:
            self._check(node)

    def removed(self) -> set[str]:
        """Return the paths that the run left in use, that are free, and that an undo would fill."""
        used = {*self._seal.paths, *self._seal.removed}
        return {path for path in self._coming if path in used and not files.exists(path)}

    def _check(self, node: Node) -> None:
        differing = [path for path, status in seals.subjects(node) if self._differs(path, status)]
        if rows.is_appended(node) and self._finds_rows(node, is_same=not differing):
            return
        if not differing:
            return
        if node.now in self._unchanged or (node.blocks and seals.has_original_bytes(node)):
            node.size = node.time_ns = None  # None of its bytes are the run's.
        elif not node.size and not node.must_move:
            node.time_ns = None  # The run changed only its metadata.
        elif not stores.is_inside(node.now):
            self.changed.update(path for path in differing if not self._is_original(path))

    def _differs(self, path: str, status: stat_result) -> bool:
        if sealed := self._seal.paths.get(path):
            return not sealed.is_at(path, status)
        if stat.S_ISDIR(status.st_mode):
            return not files.names_in(path)  # Otherwise what it holds is named.
        return not asides.is_placeholder(path)

    def _finds_rows(self, node: Node, is_same: bool) -> bool:
        assert node.status
        if (sealed := self._seal.own_rows.get(node.now)) is None:
            return False
        spans = rows.locate(node.now, sealed)
        if spans is None and node.size and node.status.st_size == node.size.a:
            spans = []  # The user has taken them out.
        if spans is None:
            return False
        theirs = rows.gaps(spans, 0, node.status.st_size)
        if theirs and not (node.then or self._model.is_free(node.now)):
            return False  # The others' rows have no file to stay in.
        was_begun = theirs and theirs[0][0] and not (node.size and node.size.a)
        if was_begun and not self._may_come_first(node.now, spans):
            return False
        self.own_rows[node.now] = spans
        if not is_same and not spans:
            node.time_ns = None
        return True

    def _may_come_first(self, path: str, own: list[rows.Span]) -> bool:
        """Ask about others' rows in a table that the run began, perhaps with a header.

        They follow the next run's instead, unless their own job has yet to find them there, or
        they may be the run's own unseen work.
        """
        must_stay = outside.has_effects(self._run) or path in neighbours.tables_of_others(self._run)
        if len(own) == 1 and not must_stay:
            self.late_rows[path] = own[0][1]
            return False
        looks = (each for each in self._records if each.kind == Kind.LOOK)
        return not any(each.path == path and each.a == Look.MISSED for each in looks)

    def _is_original(self, path: str) -> bool:
        """Whether the user has put back what the undo would."""
        original = self._coming.get(path)
        return bool(
            original
            and original.is_file
            and not original.size
            and files.are_equal(path, original.now)
        )
