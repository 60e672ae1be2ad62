"""Which of a path's two contents a second run sees: the original, or what the last run left.

A use that an earlier run made before it first wrote the path is a replay, and sees the original.
Any other use, if it comes before this run's first write and could tell the two apart, means that
the script has taken another way. The leftover then goes back at once. To update it as the earlier
run did would be to apply that update twice, so that stops the run.
"""

import os
from collections import defaultdict
from collections.abc import Callable
from contextlib import AbstractContextManager

from tessel.script.files import uses
from tessel.script.files.journal import Journal
from tessel.script.files.leftovers import differences, differs
from tessel.script.files.merge import is_folder
from tessel.script.files.names import parents
from tessel.script.files.stashes import exists
from tessel.script.files.uses import Use, Uses, is_within
from tessel.script.link import JobStopped
from tessel.values import tree

_LOOKS = uses.ASK, uses.LIST
_UPDATES = uses.UPDATE, uses.UPDATE_AGAIN


class Replay:
    def __init__(
        self,
        journal: Journal,
        mine: Uses,
        changing: Callable[[], AbstractContextManager[None]],
        release: Callable[[str], None],
    ) -> None:
        """`changing` holds the right to change paths. `release` gives up a path's original."""
        self._journal, self._mine, self._changing, self._release = journal, mine, changing, release
        self._waiting = set(journal.leftovers)  # Not yet written by this run, or given back.
        #: For those given back: the line that asked, and their files that are not the original's.
        self.given_back: dict[str, tuple[str, set[tuple[str, int]]]] = {}
        self._judged: set[Use] = set()
        self._below: defaultdict[str, list[str]] = defaultdict(list)
        self._paths = {*journal.leftovers, *journal.applied}
        for path in self._paths:
            for folder in (*parents(path), ""):
                self._below[folder].append(path)

    def before_use(self, use: Use) -> None:
        if use in self._judged:
            return
        for path in self.given_back.keys() & self.overlapping(use.path) if self.given_back else ():
            if use.kind != uses.RUN and use in self._journal.uses.get(path, ()):
                self.take_away(path)
        self._judged.add(use)
        if due := [path for path in self.overlapping(use.path) if self._is_new(use, path)]:
            self._give_back(due)

    def take_away(self, path: str) -> None:
        """What the script created has been shown to a new line, and an old one must not find it."""
        journal = self._journal
        if path in self.given_back and path in journal.created and exists(path):
            with self._changing():
                journal.expect_leftover(path, is_doubtful=True)
                journal.displace(path)
                tree.remove(path)
            del self.given_back[path]
            self._waiting.add(path)

    def _is_new(self, use: Use, path: str) -> bool:
        earlier = self._journal.uses.get(path)  # None for a run of 0.2.0 or before.
        if path not in self._waiting or earlier is None:
            return False
        return not self._mine.is_among(use, earlier) and self._tells(use, path)

    def before_update(self, use: Use) -> None:
        journal = self._journal
        for path in self.overlapping(use.path):
            if use.by in journal.applied.get(path, ()):
                raise twice(self._mine.place(), use.path, "")
            if path in self.given_back:
                updates = [each for each in journal.uses.get(path, ()) if each.kind in _UPDATES]
                if any(each.by == use.by or self._mine.is_gone(each) for each in updates):
                    self._refuse(path, use.path)
                    continue
                # Another task builds on the earlier run's work, so that is the original from now.
                for task in {each.by for each in updates}:
                    journal.record("applied", path, task)
                del self.given_back[path]
                self._release(path)
            self._waiting.discard(path)

    def saw_pending(self, written: str) -> None:
        """A call writes a path. What later tasks read there is not its first content."""
        if self._waiting:
            self._waiting.difference_update((written, *self._below.get(written, ())))

    def before_write(self, written: str) -> None:
        """Something is about to replace what is at `written`, perhaps from what it read there."""
        for path in self.overlapping(written):
            if path in self.given_back:
                earlier = self._journal.uses.get(path, ())
                was_update = any(
                    each.path == written and each.kind in uses.READS for each in earlier
                )
                is_cells = not self._mine.place() and path == written and not is_folder(path)
                if is_cells and {uses.UPDATE} <= {each.kind for each in earlier} <= {*_UPDATES}:
                    del self.given_back[path]  # A notebook's user edits what only tasks had used.
                    self._release(path)
                # One that has only asked about it, as before removing it, builds nothing on it.
                elif was_update and any(
                    use.kind not in _LOOKS for use in self._mine.around(written)
                ):
                    self._refuse(path, written)
            elif is_within(path, written):
                self._waiting.discard(path)

    def spares(self, path: str) -> bool:
        """Whether this run has yet to make a leftover's path again."""
        return path in self._waiting or path in self.given_back

    def concerns(self, path: str) -> bool:
        """Whether a path is at, under or above one that earlier runs updated."""
        return path in self._below or not self._paths.isdisjoint((path, *parents(path)))

    def holds(self, path: str) -> bool:
        """Whether a leftover is at, under or above a path."""
        above = path, *parents(path)
        return path in self._below or not self._journal.leftovers.keys().isdisjoint(above)

    def overlapping(self, path: str) -> list[str]:
        """Return the paths at, under and above this one that may matter, outermost first."""
        return [*reversed(parents(path)), path, *sorted(self._below.get(path, ()))]

    def _tells(self, use: Use, path: str) -> bool:
        """Whether the use would go differently with the leftover in place of the original."""
        item, original = self._journal.leftovers[path].item, self._journal.originals[path]
        if not self._journal.written.isdisjoint((use.path, *parents(use.path))):
            return False
        if not is_within(use.path, path):
            if use.kind in (uses.ASK, uses.LIST, uses.READ, uses.PASS):
                is_listed = use.kind == uses.LIST and use.path == os.path.dirname(path)
                return not exists(path) and (is_listed or not exists(use.path or "/"))
            return differs(item, original)
        inside = use.path[len(path) :]
        left, first = item + inside, original and original + inside
        if use.kind in (uses.ASK, uses.LIST, uses.READ) and is_folder(left) and is_folder(first):
            return use.kind == uses.LIST and set(os.listdir(left)) != set(os.listdir(first))
        return differs(left, first)

    def _give_back(self, paths: list[str]) -> None:
        journal, place = self._journal, self._mine.place()
        changed = [
            set(differences(journal.leftovers[path].item, journal.originals[path]))
            for path in paths
        ]
        self._waiting.difference_update(paths)
        with self._changing():
            journal.give_back(paths)
        for path, names in zip(paths, changed, strict=True):
            self.given_back[path] = place, {file for file in _files(path) if file[0] in names}

    def _refuse(self, path: str, written: str) -> None:
        asker, files = self.given_back[path]
        if any(is_within(path + name, written) for name, _ in files & _files(path)):
            self._journal.add_uses(path, self._mine.around(path))
            self._journal.sync()
            raise twice(self._mine.place(), written, asker)


def _files(path: str) -> set[tuple[str, int]]:
    return {(item[0], item[3]) for item in tree.signature(path) if item[5]}


def twice(place: str, path: str, asker: str) -> JobStopped:
    why = f", and {asker} has used the result. Run the same command again to start from the"
    fix = f"{why} files that the job began with, or add" if asker else ". Add"
    return JobStopped(
        f"{place} would update {path} twice: an earlier run of this job did that already{fix}"
        " --fresh to go on from the files as they are now"
    )
