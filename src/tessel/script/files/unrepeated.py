"""Earlier runs' changes that a run has left alone, and that must still be undone after its end.

Runs of one command that differ by a variable are one job, since the variable may only say where to
stop. But it may choose a member instead. So the run that finishes the job keeps, in its journal,
the originals that it never came to, if a run with other variables changed them. The next run of
the command finds that journal as it would a lost job's.
"""

from collections.abc import Callable, Iterable
from pathlib import Path

from tessel.script.files.journal import Journal
from tessel.script.files.names import parents
from tessel.script.files.originals import Originals
from tessel.script.files.stashes import exists, state_of
from tessel.script.files.tails import Appenders


def _changes(journal: Journal) -> set[str]:
    return {*journal.originals, *journal.created, *journal.ends}


def _forget(journal: Journal, paths: Iterable[str]) -> None:
    """What these paths hold is to stay."""
    for path in paths:
        item = journal.originals.get(path)
        Appenders(path, journal.file).leave()
        for event in "released", "no-end", "unmade":
            journal.record(event, path)
        if item:
            journal.delete(item, path)


class Unrepeated:
    def __init__(self, originals: Originals, notify: Callable[[str], None]) -> None:
        self._originals, self._notify = originals, notify
        self._owners: dict[str, str] = {}  # See `Log.owners`.
        self._states: dict[str, str] = {}  # As earlier runs left them.

    def before_recovery(self) -> None:
        journal = self._originals.journal
        for file in {*map(str, Path(self._originals.home).glob("*.log"))} - {journal.file}:
            earlier = Journal.read(file)
            owners = {
                path: owner
                for path in _changes(earlier)
                if (owner := earlier.owners.get(path, earlier.variables))
                if owner != journal.variables
            }
            if earlier.has_finished:
                self._drop_outdated(earlier, owners.keys() - earlier.ends.keys())
            self._owners |= owners
            earlier.close(delete=False)

    def after_recovery(self) -> None:
        journal = self._originals.journal
        if owners := {path: self._owners[path] for path in _changes(journal) & set(self._owners)}:
            journal.record("owners", owners)
        self._states = {path: state_of(path) for path in journal.ends}
        self._states |= {path: state_of(left.item) for path, left in journal.leftovers.items()}

    def of_other_variables(self) -> set[str]:
        """Return what is to outlast the job. The files must be as they are to stay."""
        journal = self._originals.journal
        paths = self._left_alone(self._owners.keys() & _changes(journal))
        paths -= set(journal.ends if journal.has_own_progress else ())
        return paths if any(journal.originals.get(p) or p in journal.ends for p in paths) else set()

    def keep_only(self, paths: set[str]) -> None:
        """The job has finished."""
        journal = self._originals.journal
        known = journal.made | journal.shared() | _changes(journal)
        _forget(journal, [path for path in known if paths.isdisjoint((path, *parents(path)))])
        journal.record("finished")
        if updated := [path for path, item in journal.originals.items() if item]:
            self._notify(
                f"a run with other variables stopped after it had updated {updated[0]}. Unless it"
                " has --fresh, the next run that updates that file starts from its original"
            )

    def let_the_rest_stand(self) -> None:
        """No later run is to undo this one's changes. Call it while the master is there."""
        originals, journal = self._originals, self._originals.journal
        own = _changes(journal) - self._left_alone(self._states)
        for path in own & journal.originals.keys():
            originals.release(path, is_outdated=False)
        _forget(journal, own)
        journal.sync()

    def _left_alone(self, paths: Iterable[str]) -> set[str]:
        journal, replay = self._originals.journal, self._originals.replay
        same = (path for path in paths if self._states.get(path) == state_of(path))
        return {path for path in same if path in journal.ends or (replay and replay.spares(path))}

    def _drop_outdated(self, earlier: Journal, paths: set[str]) -> None:
        """The user has gone on with these in another way. That must not stop this run."""
        for path in paths:
            item = earlier.originals.get(path)
            if state_of(path) not in earlier.states.get(path, ()) or (item and not exists(item)):
                if item:
                    earlier.save_if_other(item, path)
                _forget(earlier, [path])
