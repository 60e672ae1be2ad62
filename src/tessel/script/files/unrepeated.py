"""Earlier runs' changes that a run has left alone, and that must still be undone after its end.

Runs of one command that differ by a variable are one job, since the variable may only say where to
stop. But it may choose a member instead. So the run that finishes the job keeps, in its journal,
the originals that it never came to, if a run with other variables changed them. The next run with
those variables finds that journal as it would a lost job's. Others pass it over.
"""

from collections.abc import Callable, Iterable
from pathlib import Path

from tessel.script.files.journal import Journal
from tessel.script.files.names import parents
from tessel.script.files.originals import Originals
from tessel.script.files.stashes import exists, state_of
from tessel.script.files.tails import Appenders, size_of


def _changes(journal: Journal) -> set[str]:
    return {*journal.originals, *journal.created, *journal.ends}


def _is_worth_keeping(journal: Journal, paths: set[str]) -> bool:
    return any(journal.originals.get(path) or path in journal.ends for path in paths)


def _forget(journal: Journal, paths: Iterable[str]) -> None:
    """What these paths hold is to stay."""
    for path in paths:
        item = journal.originals.get(path)
        Appenders(path, journal.file).leave()
        for event in "released", "no-end", "unmade":
            journal.record(event, path)
        if item:
            journal.delete(item, path)


def _drop_outdated(journal: Journal) -> None:
    """Once the user has gone on with a stopped run's files in another way, its work stands."""
    paths, ends = _changes(journal) & journal.owners.keys(), journal.ends.keys()
    outdated = {
        journal.owners[path]
        for path in paths - ends
        if state_of(path) not in journal.states.get(path, ())
        or ((item := journal.originals.get(path)) and not exists(item))
    }
    for path in paths:
        if journal.owners[path] in outdated or (
            path in ends and journal.sizes.get(path) != size_of(path)
        ):
            if item := journal.originals.get(path):
                journal.save_if_other(item, path)
            _forget(journal, [path])


class Unrepeated:
    def __init__(self, originals: Originals, notify: Callable[[str], None]) -> None:
        self._originals, self._notify = originals, notify
        self._owners: dict[str, str] = {}  # See `Log.owners`.
        self._states: dict[str, str] = {}  # As earlier runs left them.

    def before_recovery(self) -> set[str]:
        """Return the journals that are kept only for runs with other variables."""
        journal, others = self._originals.journal, set()
        for file in {*map(str, Path(self._originals.home).glob("*.log"))} - {journal.file}:
            if (earlier := Journal.read(file)).has_finished:
                _drop_outdated(earlier)
            owners = {
                path: owner
                for path in _changes(earlier)
                if (owner := earlier.owners.get(path, earlier.variables))
                if owner != journal.variables
            }
            mine = _changes(earlier) & earlier.owners.keys() - owners.keys()
            if earlier.has_finished and _is_worth_keeping(earlier, _changes(earlier)) and not mine:
                others.add(file)
            else:
                self._owners |= owners
            earlier.close(delete=False)
        return others

    def after_recovery(self) -> None:
        journal = self._originals.journal
        if owners := {path: self._owners[path] for path in _changes(journal) & set(self._owners)}:
            journal.record("owners", owners)
        self._states = {path: state_of(path) for path in journal.ends}
        self._states |= {path: state_of(left.item) for path, left in journal.leftovers.items()}

    def of_other_variables(self) -> set[str]:
        """Return what is to outlast the job. The files must be as they are to stay."""
        journal = self._originals.journal
        replay = self._originals.replay
        seen = {self._owners.get(path) for path in replay.given_back} if replay else set()
        # Once a run has been built on, all of its work stands.
        paths = self._left_alone(path for path, by in self._owners.items() if by not in seen)
        paths &= _changes(journal)
        paths -= set(journal.ends if journal.has_own_progress else ())
        return paths if _is_worth_keeping(journal, paths) else set()

    def keep_only(self, paths: set[str]) -> None:
        """The job has finished."""
        journal = self._originals.journal
        known = journal.made | journal.shared() | _changes(journal)
        _forget(journal, [path for path in known if paths.isdisjoint((path, *parents(path)))])
        journal.record("finished")
        if updated := [path for path, item in journal.originals.items() if item]:
            self._notify(
                f"a run with other variables stopped after it had updated {updated[0]}. Unless it"
                " has --fresh, the next run with those variables starts from the original"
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
