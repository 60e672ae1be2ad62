"""Undoing what the job's earlier runs did to the user's files, so that this run finds the same.

Three sources are tried in turn.

1. Journals in this TESSEL_HOME. If one is the job's latest, it alone can tell a user's edit from
   the job's own work, and the edit is respected.
2. Other journals, or else the ledger's copies of them. They undo only what is provably theirs.
3. Receipts, which go by content, and so serve for a folder that was copied. What is still
   unexplained stops the run.

The journal of another job of this name counts as this job's, unless the run is `--fresh`: that job
neither finished nor was discarded here, so the heads have lost it. But one that a run on another
machine has taken over says nothing of the files any more.

Nothing is deleted for good. What an original displaces becomes a leftover of this run, and an
original that does not go back is saved.
"""

import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from stat import S_IMODE, S_ISREG

import msgspec

from tessel.script.files import appends, databases
from tessel.script.files.flags import Flag, Superseded
from tessel.script.files.homes import EndMark, home_of, locked, remove_if_unused
from tessel.script.files.journal import Journal
from tessel.script.files.leases import revoke
from tessel.script.files.leftovers import differences, differs
from tessel.script.files.merge import merge
from tessel.script.files.receipts import Receipts
from tessel.script.files.sealing import seal, seal_dead_run
from tessel.script.files.stashes import (
    copy_tree,
    exists,
    file_states,
    folders_above,
    is_placeholder,
    move_out,
    opened,
    packed,
    state_of,
    sync_tree,
)
from tessel.script.files.tails import Appenders
from tessel.script.files.trail import EarlierRun, Trail
from tessel.script.files.uses import READS
from tessel.store.parts import checksum_all
from tessel.values import tree
from tessel.wire.durable import sync_path


class Recovery:
    """Use it under the lock of the journal's folder."""

    def __init__(self, journal: Journal, trail: Trail, receipts: Receipts) -> None:
        self._journal, self._trail, self._receipts = journal, trail, receipts
        self._home = os.path.dirname(journal.file)
        self._read: set[str] = set()  # Journals' file names.
        self._superseded = Superseded(journal.directory)
        self._displaced: set[str] = set()
        self._never_there: set[str] = set()  # Paths that the job began without.
        self._intact: set[str] = set()  # Files that hold the job's work, with new times or modes.
        self.made: set[str] = set()  #: See `Disk.made_earlier`.
        self.parents_made: set[str] = set()  #: See `Disk.parents_made_earlier`.
        self.created: set[str] = set()  #: Paths that the script made, and that have gone.
        self.settled: set[str] = set()  #: Originals' paths on which a journal has the last word.
        self.ours: set[str] = set()  #: Those that hold what an earlier run put there.

    def from_home(self, job: str, strays: list[str], spared: set[str], *, is_fresh: bool) -> None:
        """Clear up after earlier runs of this name, and restore this directory's originals."""
        files = [f"{self._home}/{name}" for name in os.listdir(self._home) if name.endswith(".log")]
        files = [file for file in files if file != self._journal.file and file not in spared]
        files += filter(exists, strays)
        files.sort(key=lambda file: (job in file, file), reverse=True)
        runs = {os.path.basename(run.file): run for run in self._trail.earlier()}
        for file in files:
            name, earlier = os.path.basename(file), Journal.read(file)
            seal(earlier, taking_over=True)
            if not self._is_from_here(earlier, is_same_job=name.startswith(job)):
                earlier.close(delete=not earlier.needed())
                continue
            is_superseded = name in self._superseded.names()
            if is_fresh and not is_superseded:
                _refuse_uneven(earlier)
            elif not is_fresh and (name in runs or not is_superseded):
                if name in runs and runs[name].inherited:
                    earlier.ends.clear()  # A later run's journal has them, and it has added more.
                earlier.changing |= self._half_restored(name)
                lost = _lost_originals(earlier)
                if lost and not name.startswith(job):
                    raise _without_original(lost[0], earlier.originals[lost[0]])
                if name.startswith(job):
                    lost += _purged_originals(earlier)
                if self._is_latest(name if name.startswith(job) else ""):
                    earlier.unchanged.update(self._only_touched(earlier))
                    _refuse_unexplained(earlier)
                    self._judge_edits(earlier)
                    self.settled.update(earlier.originals.keys() - lost)
                if not name.startswith(job):
                    appends.note_lost_job(self._journal, earlier)
                self._restore(earlier)
                self._read.add(name)
            for path in earlier.shared() - self._journal.shared():
                Appenders(path, file).leave()
            earlier.save_originals()
            earlier.close(delete=True)
            self._superseded.discard(name)

    def displace(self, path: str, *, is_doubtful: bool = False) -> None:
        """Clear the way for an original. What cannot be moved is copied, and left in place."""
        journal = self._journal
        if not exists(path) or is_placeholder(path):
            return
        if self._displaced.isdisjoint((path, *folders_above(path))):
            if path not in journal.leftovers:
                journal.expect_leftover(path, is_doubtful=is_doubtful)
            journal.displace(path)
            self._displaced.add(path)
        elif is_doubtful:  # Otherwise it is a step on the way to that leftover.
            copy_tree(path, spare := journal.temporary(self._home))
            journal.save(spare, path)

    def strip_created(self) -> None:
        """A folder's original has what the script made in it before a task took the folder."""
        for path in sorted(filter(exists, self._never_there)):
            if not self._displaced.isdisjoint(folders_above(path)):
                left = self._journal.leftovers.get(path)
                files = {name for name, status in tree.walk(path) if S_ISREG(status.st_mode)}
                is_other = not files.isdisjoint(differences(path, left.item if left else ""))
                self.displace(path, is_doubtful=is_other)
                with opened(os.path.dirname(path)):
                    tree.remove(path)

    @contextmanager
    def from_elsewhere(self, directory: str) -> Iterator[None]:
        """The receipts are to be used inside, while the stashes that they name still exist."""
        copies: dict[Journal, EarlierRun] = {}
        try:
            for run in self._trail.earlier():
                if not run.inherited:
                    copy = self._copy(run)
                    copies[copy] = run
                    if run.directory != directory:
                        self._remove_created(moved := copy.moved(run.directory, directory))
                        self._adopt(moved)
                        for path in copy.originals.keys() & copy.states.keys():
                            place = path.replace(run.directory, directory, 1)
                            if state_of(place) in copy.states[path]:
                                self.ours.add(place)
                    elif os.path.basename(run.file) not in self._read:
                        seal(copy, taking_over=True)
                        copy.changing |= self._half_restored(os.path.basename(run.file))
                        self._restore(copy)
            yield
            for copy, run in copies.items():
                if run.directory == directory:
                    name = os.path.basename(run.file)
                    if name not in self._read and copy.needed() and not exists(run.file):
                        self._superseded.add(name)
                    copy.save_originals()
                    _delete(copy, run)
                    # Files that it had set aside go back as this run meets their placeholders.
                    for stash in filter(exists, copy.stashes):
                        self._journal.record("stash", stash)
                elif not exists(run.directory):  # It has been moved here.
                    for path, item in copy.originals.items():
                        copy.save_if_other(item, path.replace(run.directory, directory, 1))
                    _delete(copy, run)
            self._journal.sync()
            self._trail.mark_inherited()
        finally:
            for copy in copies:
                copy.close(delete=False)
                Path(copy.file).unlink(missing_ok=True)

    def _copy(self, run: EarlierRun) -> Journal:
        file = Path(self._home, os.path.basename(run.file) + ".copy")
        file.write_bytes(Path(run.file).read_bytes() if exists(run.file) else run.lines)
        return Journal.read(str(file), written_as=run.file)

    def _is_latest(self, name: str) -> bool:
        """Whether no run has changed files since the one whose journal has this file name."""
        later = (run for run in self._trail.earlier() if os.path.basename(run.file) > name)
        return all(Journal.parse(run.file, run.lines).is_idle for run in later)

    def _half_restored(self, name: str) -> set[str]:
        """Return the paths of a journal that a later run may have been cut off while restoring."""
        later = (run for run in self._trail.earlier() if os.path.basename(run.file) > name)
        return {path for run in later for path in Journal.parse(run.file, run.lines).restoring}

    def _is_from_here(self, earlier: Journal, *, is_same_job: bool) -> bool:
        here = self._journal.directory
        if earlier.directory:
            return earlier.directory == here
        return is_same_job or any(path.startswith(here) for path in earlier.originals)

    def _only_touched(self, earlier: Journal) -> list[str]:
        """Return the paths whose times have changed, but not their content."""
        return [*filter(self._receipts.is_published, earlier.originals.keys() - earlier.unchanged)]

    def _judge_edits(self, earlier: Journal) -> None:
        """Raise if a file that has changed since the run may still hold its update."""
        for path in earlier.traces.keys() & earlier.originals.keys() - earlier.unchanged:
            item, kinds = earlier.originals[path], {use.kind for use in earlier.uses.get(path, ())}
            is_mixed = Appenders(path, earlier.file).are_mixed()
            for name, trace in earlier.traces[path].items():
                file, first = path + name, item + name if trace.has_original else ""
                if not exists(file) or (first and not exists(first)):
                    continue
                if trace.is_intact(file):
                    self._intact.add(file)
                    if first and (mode := os.lstat(file).st_mode) != trace.mode:
                        os.chmod(first, S_IMODE(mode))
                elif not kinds.isdisjoint(READS) and differs(first, file):  # noqa: SIM102
                    if is_mixed or trace.may_be_in(file):
                        raise _updated_and_changed(file, first)
            if path in self._intact:
                earlier.unchanged.add(path)
            elif not kinds.isdisjoint(READS) and _holds_earlier_version(earlier, path):
                raise _updated_and_changed(path, item)

    def _restore(self, earlier: Journal) -> None:
        """Put the originals back, where nobody else has changed their paths."""
        journal, same = self._journal, earlier.unchanged
        self._remove_created(earlier)
        self._settle_databases(earlier)
        self.ours |= same & earlier.originals.keys()
        for path, uses in earlier.uses.items():
            journal.add_uses(path, uses)
        for path in earlier.held.keys() & same:
            journal.record("held", path, sorted(earlier.held[path]))
        for path in same if earlier.originals else ():
            journal.record("restoring", path)
        # One sync serves all but those inside another's original.
        for path, item in earlier.originals.items():
            above = {path, *folders_above(path)}
            is_top = above & earlier.originals.keys() == {path} and not above & self._displaced
            if is_top and path in same and exists(path) and (not item or exists(item)):
                journal.expect_leftover(path, is_doubtful=path in earlier.changed)
        journal.sync()
        restored = []
        for path, item in reversed(earlier.originals.items()):
            if item and not exists(item):
                continue
            if path not in same and not exists(path) and _was_left_there(earlier, path):
                self.settled.add(path)  # The user has removed it.
            elif path in same or not exists(path):
                self.displace(path, is_doubtful=path in earlier.changed)
                _put(item, path)
                restored.append(path)
            elif path in earlier.files and path not in self._displaced:
                restored += [path] * self._restore_around_edits(earlier, path)
        for path in sorted(earlier.made & same & earlier.changed - earlier.originals.keys()):
            self.displace(path, is_doubtful=True)
            tree.remove(path)
        self._adopt(earlier)
        if restored:
            print(
                f"tessel: resuming, so {len(restored)} path(s) that this job used and then"
                f" overwrote go back to how it found them, such as {restored[-1]}",
                file=sys.stderr,
            )
        for folder in filter(exists, {*map(os.path.dirname, earlier.originals), *journal.stashes}):
            sync_path(folder)

    def _remove_created(self, earlier: Journal) -> None:
        """Make leftovers of what the script created. Originals in there are of no more use."""
        journal, created = self._journal, earlier.created
        tops = [path for path in created if created.isdisjoint(folders_above(path))]
        gone = [path for path in tops if exists(path) and not is_placeholder(path)]
        for path in gone:
            journal.record("created", path)
            if path not in journal.leftovers:
                is_own = (
                    state_of(path) in earlier.states.get(path, ()) and path not in earlier.changed
                )
                journal.expect_leftover(path, is_doubtful=not is_own)
        for path in gone:
            self.displace(path, is_doubtful=True)
            with opened(os.path.dirname(path)):
                tree.remove(path)
        self.created.update(gone)
        self._never_there.update(tops)
        for path in list(earlier.originals):
            if not created.isdisjoint((path, *folders_above(path))):
                self._give_up(earlier, path)

    def _settle_databases(self, earlier: Journal) -> None:
        """One that others have written to, or have open, is left as it is."""
        for path in earlier.databases & earlier.originals.keys():
            is_mixed = Appenders(path, earlier.file).are_mixed()
            is_edited = exists(path) and path not in earlier.unchanged
            if is_mixed or is_edited or not databases.settle(path):
                appends.say_kept(path, "something else has used")
                self._give_up(earlier, path)
            else:
                self._journal.record("database", path)

    def _give_up(self, earlier: Journal, path: str) -> None:
        earlier.save_if_other(earlier.originals.pop(path), path)
        self.settled.add(path)

    def _restore_around_edits(self, earlier: Journal, path: str) -> bool:
        """Undo the job's part, if any, of a folder in which the user has changed some files."""
        then, now, item = earlier.files[path], file_states(path), earlier.originals[path]
        now |= {name: then[name] for name in then if path + name in self._intact}
        if not then.items() & now.items():
            return False
        for name in {name for name, _ in then.items() ^ now.items()}:
            if item and exists(item + name):
                earlier.save_if_other(item + name, path + name)
        edited = item or self._journal.temporary(self._home)
        for name, _ in now.items() - then.items():
            with opened(*(edited + folder for folder in ("", *folders_above(name)))):
                os.makedirs(os.path.dirname(edited + name), exist_ok=True)
                copy_tree(path + name, edited + name)
        self.displace(path, is_doubtful=path in earlier.changed)
        _put(edited if exists(edited) else "", path)
        return True

    def _adopt(self, earlier: Journal) -> None:
        """Carry on the record of what a run created, since its own is about to go."""
        for path in filter(exists, earlier.made & earlier.unchanged):
            self.made.add(path)
            self._journal.record("made", path)
            self._journal.note_state(path)
        for path in earlier.unverified():
            self.parents_made.add(path)
            self._journal.record("made", path)
        appends.inherit(self._journal, earlier)
        for key, work in earlier.works.items():
            self._journal.record("work", key, msgspec.to_builtins(work))
        for path, tasks in earlier.applied.items():
            for task in tasks:
                self._journal.record("applied", path, task)
        for path, ticket in (*earlier.tickets.items(), *earlier.placing.items()):
            self._journal.record("awaited", path, ticket)
        for path, tickets in earlier.awaited.items():
            for ticket in tickets:
                self._journal.record("awaited", path, ticket)
        self._journal.sync()


def _delete(copy: Journal, run: EarlierRun) -> None:
    copy.close(delete=True)
    Path(run.file).unlink(missing_ok=True)


def _refuse_unexplained(earlier: Journal) -> None:
    """Raise if an original's path holds what may be the job's work, or may be the user's."""
    same, suspects = earlier.unchanged, earlier.changed - earlier.touched
    for path, item in earlier.originals.items():
        is_clear = path in same or (earlier.is_sealed and path not in suspects)
        is_clear = is_clear and path not in earlier.overtaken
        if is_clear or not (exists(item) and exists(path)) or state_of(path) == state_of(item):
            continue
        what = "was alive when another program changed"
        if not earlier.is_sealed and path not in earlier.overtaken:
            what = "was cut off while changing"
        raise RuntimeError(
            f"an earlier run of this job {what} {path}. To resume, move its original back "
            f"from {item}, or delete that to keep what is there"
        )


def _holds_earlier_version(earlier: Journal, path: str) -> bool:
    """As when it has come back from a backup, which was made while the job was unfinished."""
    item, held = earlier.originals[path], earlier.held.get(path)
    if not (held and exists(item) and exists(path)):
        return False
    return checksum_all(packed(path)) in held and differs(item, path)


def _refuse_uneven(earlier: Journal) -> None:
    """Raise, once, if a fresh run would start from files that no line-by-line run leaves."""
    if path := earlier.behind:
        earlier.record("behind", "")
        raise RuntimeError(
            f"the last run stopped before an update of {path} was on disk, though later changes of"
            " other files are. To start over from the files that it began with, run this without"
            " --fresh. To go on from the files as they are now, use --fresh once more"
        )


def _lost_originals(earlier: Journal) -> list[str]:
    """Return the paths that hold the job's work, and whose originals have gone with their stash."""
    items = earlier.originals.items()
    gone = (path for path, item in items if item and not exists(os.path.dirname(item)))
    return [path for path in gone if path in earlier.unchanged]


def _purged_originals(earlier: Journal) -> list[str]:
    """The same, though the stash is there. One that a refusal offered to delete is left out."""
    gone = (path for path, item in earlier.originals.items() if item and not exists(item))
    return [path for path in gone if path in earlier.unchanged and path not in earlier.overtaken]


def _was_left_there(earlier: Journal, path: str) -> bool:
    """Whether a path that is not as the run left it is known to have held something then."""
    return earlier.is_sealed and path in earlier.states and path not in earlier.changed


def _without_original(path: str, item: str) -> RuntimeError:
    return RuntimeError(
        f"an earlier run of this command changed its input {path}, whose original is no longer at"
        f" {item}. Put it back, or add --fresh to go on from the files as they are now"
    )


def _updated_and_changed(file: str, original: str) -> RuntimeError:
    fix = f"move its original back from {original}, or delete that to keep what is there"
    return RuntimeError(
        f"an earlier run of this job wrote {file}, and something else has changed it since, so"
        " this run could update it twice. To resume, "
        + (fix if original else "move it away; or add --fresh to go on from it as it is")
    )


def _put(item: str, path: str) -> None:
    """Put an original at its path, whose content has been displaced."""
    if not item:
        tree.remove(path)
    elif not exists(path):
        os.makedirs(os.path.dirname(path), exist_ok=True)
        with opened(os.path.dirname(path)):
            move_out(item, path)
    else:  # Reach the files' other names too. The original stays whole until that is done.
        copy_tree(item, spare := item + ".spare")
        merge(spare, path, set(), set(), set())
        sync_tree(path)
        tree.remove(spare)
        os.rename(item, spare)
        sync_path(os.path.dirname(item))
        tree.remove(spare)


def forget(name: str, cluster: str, job_id: str) -> None:
    """Leave a discarded job's files as they are, and save its originals."""
    if (mark := EndMark(home := home_of(name, cluster))).job().startswith(job_id):
        mark.clear()
    if exists(home):
        with locked(home):
            for file in os.listdir(home):
                if file.endswith(".log"):
                    journal = Journal.read(f"{home}/{file}")
                    seal(journal)
                    journal.save_originals()
                    Flag(journal.directory, journal.title or name).lower(file.partition(".")[0])
                    for path in journal.shared():
                        Appenders(path, journal.file).leave()
                    journal.close(delete=True)
            remove_if_unused(home)


def stop_earlier_runs(runs: list[EarlierRun]) -> None:
    """Take their leases, and put back what they had set aside if their journals are in reach."""
    for run in runs:
        for lease in Journal.parse(run.file, run.lines).leases:
            revoke(lease, run.file)
        seal_dead_run(run.file, taking_over=True)
