"""A run's right to change the user's files, and the originals that it keeps before it does."""

import os
import threading
from collections.abc import Container, Iterator
from contextlib import contextmanager
from functools import cached_property, partial
from pathlib import Path
from typing import cast

from tessel.script.files.firsts import FirstUses
from tessel.script.files.flags import Flag, LostJob
from tessel.script.files.handles import Rivals
from tessel.script.files.homes import home_of, place_of, strays
from tessel.script.files.journal import Journal
from tessel.script.files.leases import Leases
from tessel.script.files.loans import Loans
from tessel.script.files.names import parents
from tessel.script.files.receipts import Receipts
from tessel.script.files.replay import Replay
from tessel.script.files.siblings import Siblings
from tessel.script.files.tails import Appenders
from tessel.script.files.trail import Trail
from tessel.script.files.uses import Uses
from tessel.script.link import Link
from tessel.values import tree
from tessel.wire.durable import sync_path
from tessel.wire.job_names import new_name


class Originals:
    def __init__(self, link: Link, name: str, cluster: str, *, is_fresh: bool) -> None:
        self._link = link
        self.home = home_of(name, cluster)
        self.lock = threading.RLock()  #: Held while files change, and never in a wait for a task.
        self.receipts = Receipts(link, lambda path, now: self.journal.record("held", path, [now]))
        self.loans, self.rivals, self._is_fresh = Loans(link), Rivals(self.home), is_fresh
        self.trail = Trail(link, self.receipts.directory)
        self.uses, self.firsts = Uses(), FirstUses()
        self._explained: set[str] = set()
        self.turns: dict[str, int] = {}  #: See `Log.turns`.
        self.is_recovering = True
        self.replay: Replay | None = None
        place = place_of(link.title, self.receipts.directory, cluster)
        self.strays = strays(self.home, place)
        self._place = "" if name == new_name(link.title, os.getcwdb()) else place
        self.flag = Flag(self.receipts.directory, link.title)
        self.siblings = Siblings(self.home, self.receipts.directory, "" if is_fresh else link.title)
        if is_fresh:
            self.flag.lower()
        self.lost = None if is_fresh else LostJob.find(self.flag, link, self.home, self.strays)

    @property
    def has_journal(self) -> bool:
        """Making one waits for the master."""
        return "journal" in self.__dict__

    @cached_property
    def journal(self) -> Journal:
        ready = self._link.ready()
        stem = f"{self.home}/{ready.job_id}.{ready.epoch:06}"
        # A cluster that was put back from a copy uses epochs again. Names must stay in order.
        last = max(map(str, Path(self.home).glob(f"{ready.job_id}.*.log")), default="")
        journal = Journal(f"{stem}.log" if f"{stem}.log" > last else f"{last[:-4]}.more.log")
        journal.directory, journal.turns = self.receipts.directory, self.turns
        journal.title, journal.place = self._link.title, self._place
        journal.variables = self._link.variables
        journal.on_sync = partial(self.trail.extend, journal.file)
        return cast(Journal, vars(self).setdefault("journal", journal))  # Two threads may be here.

    @property
    def is_resumed(self) -> bool:
        return self._link.ready().epoch > 1

    @cached_property
    def _leases(self) -> Leases:
        return Leases(self._link, self.journal)

    @contextmanager
    def changing(self, *, has_asked: bool = False) -> Iterator[None]:
        """Hold the right to change files. `has_asked` says that `fence` has just been called."""
        with self.lock, self._leases.held(ask=not has_asked):
            self.journal.sync()
            yield

    @contextmanager
    def moving_aside(self) -> Iterator[None]:
        """Hold the right to put files in a stash."""
        with self.lock, self._leases.held(ask=False):
            yield

    def fence(self) -> None:
        with self.lock:
            leases = self._leases
        leases.ask()

    def stop_if_replaced(self) -> None:
        """The script is about to change a file by itself, and may just have woken."""
        self._leases.stop_if_replaced()

    def before_emptying(self, path: str) -> None:
        """The script is about to write anew a file that is there."""
        if (self._is_fresh or self.is_resumed) and path in self.rivals.files:
            with self.changing():
                self.rivals.detach([path], self.journal)

    def is_kept(self, path: str) -> bool:
        return self.journal.has_original(path)

    def keep(
        self, paths: list[str], *, leaving: bool = False, missing: Container[str] = ()
    ) -> None:
        if paths:
            if self.lost:
                self.lost.before_overwriting(paths)
            for path in paths:
                if not self.is_recovering:
                    self.siblings.before_update(path)
                if path in self.firsts.created or path in missing:
                    self.journal.record("original", path, "")
                else:
                    self.journal.keep(path, leaving=leaving)
                self.explain(path)
                if not self.is_recovering:
                    Appenders(path, self.journal.file).tell_others()
            originals = {path: self.journal.originals[path] for path in paths}
            for stash in {os.path.dirname(item) for item in originals.values() if item}:
                sync_path(stash)
                sync_path(os.path.dirname(stash))
            self.journal.sync()
            self.receipts.add(originals)
            if not self.lost:
                self.flag.raise_for(self._link.ready().job_id, self.journal, originals)

    def release(self, path: str, *, is_outdated: bool = True) -> None:
        """Give up an original. One that a task's update has outdated is saved."""
        with self.changing():
            item = self.journal.originals.get(path)
            if item == self.journal.aside.get(path):
                item = None  # A write is pending, so this is the file itself.
            if item and is_outdated:
                self.journal.save_if_other(item, path)
            self.journal.record("released", path)
            self.journal.sync()
            self.receipts.withdraw(path)
            if item:
                tree.remove(item)

    def before_write(self, path: str) -> None:
        """A leftover's original is kept already, so this run's uses of it are added here."""
        assert self.replay
        self.replay.before_write(path)
        for kept in self.kept_around(path):
            if kept not in self._explained and kept not in self.replay.given_back:
                self.explain(kept)

    def explain(self, path: str) -> None:
        """Record what the run has done with the first content of a path."""
        if self.is_recovering:  # A list with no uses would say that earlier runs made none.
            return
        self._explained.add(path)
        self.journal.add_uses(path, self.uses.around(path))
        # The script may skip the calls that made a folder, if it finds that.
        is_made = path in self.journal.made and not self.is_kept(path)
        if is_made and not self.firsts.has_gone(path) and self.uses.was_sought(path):
            self.journal.record("created", path)

    def kept_around(self, path: str) -> list[str]:
        if not self.has_journal:
            return []
        return [each for each in (path, *parents(path)) if each in self.journal.uses]

    def created_around(self, path: str) -> list[str]:
        if not self.has_journal or not self.journal.created:
            return []
        return [each for each in (path, *parents(path)) if each in self.journal.created]

    def drop_remade(self, path: str) -> None:
        journal = self.journal
        if not journal.leftovers or self.is_recovering:
            return
        for each in self.replay.overlapping(path) if self.replay else (path, *parents(path)):
            if leftover := journal.leftovers.get(each):
                leftover.drop_remade(max(path, each, key=len), journal.originals.get(each, ""))
