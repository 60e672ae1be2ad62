"""What the script and its tasks do with the files on disk, and what a resume needs of that."""

import itertools
import os
import re
import time
from stat import S_ISDIR

from tessel.script.files import uses
from tessel.script.files.appends import Appends
from tessel.script.files.handles import stop_writing
from tessel.script.files.hooks import unwatched
from tessel.script.files.merge import (
    is_folder,
    open_paths,
)
from tessel.script.files.names import parents
from tessel.script.files.originals import Originals
from tessel.script.files.stashes import (
    exists,
    state_of,
)
from tessel.script.files.uses import Use
from tessel.values import clocks, tree
from tessel.values.untracked import is_untracked

_FILE_NAME = re.compile(r"\.[a-zA-Z]\w*$")


class Usage:
    """Each `saw_` method is called just before what it reports."""

    def __init__(self, originals: Originals) -> None:
        self._originals, self._uses, self.firsts = originals, originals.uses, originals.firsts
        self._started_ns = time.time_ns()
        self._opened = set(map(hash, open_paths()))  # Files that the script may be writing to.
        self._appended: set[int] = set()  # Those that it has opened to add to.
        self._emptied: set[int] = set()  # Those that it has opened to write anew.
        #: Those that it may be reading, and the folders above them.
        self._followed = {hash(each) for path in open_paths() for each in (path, *parents(path))}
        self._updates: set[Use] = set()
        self._appends: Appends | None = None
        self._turns = itertools.count(1)

    def resume(self) -> None:
        """What earlier runs did has been undone."""
        journal = self._originals.journal
        self.firsts.forget()
        self._started_ns = time.time_ns()  # Putting a file back has made it look new.
        if journal.ends:
            self._appends = Appends(journal, self._uses, self._originals.changing)

    def is_open_to_write(self, path: str) -> bool:
        return hash(path) in self._opened and path in open_paths(to_write=True)

    def give_up_open_files(self, is_resumed: bool) -> None:
        """They are a later run's now. This one would write its buffered rows as it unwinds.

        A run with --fresh, or whose markers stand, may skip the lines that made them. So then they
        are written, unless that run has written the file anew.
        """
        originals = self._originals
        is_repeated = (
            is_resumed and originals.has_journal and not originals.journal.has_own_progress
        )

        def is_wanted(path: str, appends: bool, is_adrift: bool) -> bool:
            if appends:
                return is_repeated and hash(path) in self._appended and not is_untracked(path)
            return is_adrift and hash(path) in self._emptied and not is_untracked(path)

        with unwatched:
            stop_writing(is_wanted)

    def saw_use(self, kind: str, path: str, task: str = "") -> Use:
        """The script, or one of its tasks, is about to use what is on disk at `path`."""
        originals = self._originals
        use = Use(kind, path, task or self._uses.lines())
        self._uses.add(use)
        self.firsts.has_run_programs |= kind == uses.RUN
        if kind == uses.UPDATE:
            originals.siblings.before_update(path)
            self.firsts.updated.add(path)
            self._note_if_overtaken(path)
            if path in self.firsts.only_appended:
                originals.journal.appended_anew.discard(path)
            self.firsts.only_appended.discard(path)
            for folder in originals.created_around(path):
                originals.journal.add_uses(folder, [use])
        if originals.lost:
            originals.lost.before_use(use)
        if originals.replay and originals.replay.concerns(path):  # Other paths wait for no lock.
            with originals.lock:
                originals.replay.before_use(use)
                if kind == uses.UPDATE:
                    originals.replay.before_update(use)
        if self._appends and path in originals.journal.ends:
            with originals.lock:
                self._appends.before_use(use)
        return use

    def saw_append(self, path: str) -> None:
        """The script opens a file to add to it. That is reported as a read and a write too."""
        originals = self._originals
        is_first = hash(path) not in self._appended
        self._appended.add(hash(path))
        self.firsts.note_pending(path)
        # A file whose original is kept goes back with that.
        if path in originals.journal.ends or not originals.is_kept(path):
            if path not in self.firsts.updated:
                self.firsts.only_appended.add(path)
            self._uses.add(use := Use(uses.APPEND, path, self._uses.lines()))
            with originals.lock:
                self._appends = self._appends or Appends(
                    originals.journal, self._uses, originals.changing
                )
                self._appends.before_use(use)
                end, tail = originals.journal.ends.get(path), originals.journal.tails.get(path)
                is_anew = is_first and end and not end.has_additions(path)
                if is_anew and (not tail or tail.is_repeated):
                    originals.journal.appended_anew.add(path)

    def saw_passed(self, path: str, *, is_use: bool = True) -> None:
        """The script gives compiled code a text that may be this path. Most are no path at all."""
        if (
            exists(path)
            or _FILE_NAME.search(path)
            or (self._originals.replay and self._originals.replay.holds(path))
        ):
            if is_use:
                self.saw_use(uses.PASS, path)
            if exists(path) and not is_folder(path):
                self.firsts.note_read(path, by_task=False)

    def saw_update(self, path: str, task: str) -> None:
        """A call updates a path that is at or under one of `updated`."""
        self.firsts.only_appended.discard(path)
        self._originals.turns[path] = next(self._turns)
        if (use := Use(uses.UPDATE_AGAIN, path, task)) not in self._updates:
            self._updates.add(use)
            with self._originals.lock:
                self._uses.add(use)
                for kept in self._originals.kept_around(path):
                    self._originals.journal.add_uses(kept, [use])

    def saw_version(self, path: str, content: tree.Tree) -> None:
        """Tasks have made a folder of `awaited` again, and go on to change it."""
        with self._originals.lock:
            for name, mode, _ in content.items:
                if not S_ISDIR(mode):
                    self._originals.journal.record("written", path + name)

    def saw_read(self, path: str, *, by_task: bool) -> str:
        """Return the script's lines, if it is the reader."""
        self.firsts.note_read(path, by_task=by_task)
        if by_task:
            return ""
        self._followed.update(map(hash, (path, *parents(path))))
        return self.saw_use(uses.READ, path).by

    def is_followed(self, path: str) -> bool:
        """Whether the script holds a file at or under `path` open for reading."""
        if hash(path) not in self._followed:
            return False
        held = open_paths() - open_paths(to_write=True)
        if not any(uses.is_within(each, path) and os.path.isfile(each) for each in held):
            self._followed.discard(hash(path))
        return hash(path) in self._followed

    def saw_look(self, path: str, task: str = "") -> str:
        """The script has asked about a path itself, or (with a final slash) listed a folder."""
        self.firsts.note_look(path)
        kind = uses.LIST if path.endswith("/") else uses.ASK
        return self.saw_use(kind, path.removesuffix("/"), task).by

    def saw_mkdir(self, path: str, *, is_strict: bool) -> None:
        """What earlier runs left in the folder comes back at the end, unless it is made again."""
        if (replay := self._originals.replay) and replay.concerns(path):
            with self._originals.lock:
                if is_strict:
                    replay.take_away(path)
                if not exists(path):
                    replay.before_write(path)

    def saw_opened_to_write(self, path: str, *, is_anew: bool) -> None:
        if is_anew:
            self._emptied.add(hash(path))
        self.firsts.note_opened_to_write(path)
        self.saw_creation(path)
        self._opened.add(hash(path))
        self.saw_removal(path)

    def saw_progress(self, path: str) -> None:
        """The script writes a file. One that it has looked at may say how far the work has got."""
        originals = self._originals
        if originals.has_journal and originals.journal.awaits and self._uses.looks_at(path):
            with originals.lock:
                originals.journal.note_reached(next(self._turns))

    def saw_creation(self, path: str) -> None:
        """If the script has looked for this path first, a resumed run must not find it either."""
        askers = {use.by for use in self._uses.of(path) if use.kind == uses.ASK}
        if askers and askers != {self._uses.lines()} and not exists(path):
            self.firsts.created.add(path)

    def saw_removal(self, path: str) -> None:
        """The script is about to remove or overwrite all that is at `path`."""
        originals = self._originals
        if originals.replay and originals.replay.concerns(path):
            with originals.lock:
                originals.replay.before_write(path)
                if originals.replay.holds(path):
                    originals.journal.record("written", path)
        elif originals.has_journal and path in originals.journal.leftovers:
            with originals.lock:  # This run's own output has displaced it.
                originals.journal.record("written", path)
        inherited = originals.journal.originals if originals.replay else {}
        if inherited and (kept := inherited.keys() & {path, *parents(path)}):
            with originals.lock:  # After a power cut, only this line can explain the change.
                originals.journal.expect_change(kept)
                originals.journal.sync()

    def saw_move(self, path: str) -> None:
        """The script renames a path. To move what an earlier run left is no update of it."""
        self.saw_use(uses.MOVE, path)
        replay = self._originals.replay
        if replay and replay.given_back.keys().isdisjoint(replay.overlapping(path)):
            self.saw_removal(path)

    def saw_change(self, path: str) -> None:
        """The script, or a library or program that it calls, may change what is at or in `path`."""
        if not self._originals.has_journal:
            return
        journal = self._originals.journal
        made = [folder for folder in parents(path) if folder in journal.made]
        if made := [folder for folder in made if folder in journal.states]:
            journal.expect_change(made)
            journal.sync()
        if not (originals := journal.originals):
            return
        affected = originals.keys() & {path, *parents(path)}
        if len(journal.touched) < len(originals) and is_folder(path or "/"):
            affected.update(each for each in list(originals) if each.startswith(path + "/"))
        for each in affected - journal.touched:
            journal.record("touched", each)

    def saw_replacement(self, path: str, source: str) -> None:
        """The script moves a file onto a path. A journal that is never sealed must say so."""
        if not self._originals.has_journal:
            return
        if path in (journal := self._originals.journal).originals and os.path.isfile(source):
            journal.record("state", path, state_of(source))
            journal.record("changed", path)
            journal.sync()

    def keep_from_script(self, path: str, *, leaving: bool, is_append: bool) -> None:
        """Keep a file that tasks have read, and that running the script again would not remake."""
        if not self.firsts.is_task_input(path) or self._originals.is_kept(path):
            return
        started = self._started_ns + clocks.lead(os.path.dirname(path))
        # With no program to make it, a newer file has come from outside.
        is_foreign = leaving and not self.firsts.has_run_programs and os.path.isfile(path)
        journal = self._originals.journal
        is_old = not is_append and journal.can_unappend(path)
        if is_old or is_foreign or any(0 < item[4] < started for item in tree.signature(path)):
            with self._originals.changing():
                if is_append:
                    journal.appended_anew.discard(path)
                self._originals.keep([path], leaving=leaving)
        self.firsts.note_replaced(path)

    def _note_if_overtaken(self, path: str) -> None:
        """Another program's change between two of the job's would be undone with them."""
        if not self._originals.has_journal or path not in self._originals.journal.originals:
            return
        journal = self._originals.journal
        with self._originals.lock:
            is_own = path in journal.touched or path in journal.changing or is_folder(path)
            if not is_own and path in journal.states and not journal.is_accounted_for(path):
                journal.record("overtaken", path)
