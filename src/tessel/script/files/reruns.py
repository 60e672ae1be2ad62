"""Programs that a resumed run starts again, though the job has used up what they were given.

Nothing is assumed of a program. `Sight` tells what it did, which is its *work*. A work is *spent*
once an input that the job began with has been removed, for its outputs cannot then be made again.

A resumed run keeps *spares* of those while the same command runs, and looks at what that did. If it
had no other input than before, the first outputs go back, and the new ones are saved. If it has
begun other work, what it overwrote is saved. If neither, the run stops.

A program's change to a file that is still there is never undone: what else has gone into that file
is not known. See journal/bugs/program-used-up-its-inputs.md.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict, deque
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from traceback import walk_stack
from types import ModuleType

import xxhash

from tessel.script.files.leftovers import differs
from tessel.script.files.merge import begins
from tessel.script.files.originals import Originals
from tessel.script.files.rewrites import fits
from tessel.script.files.sights import Deeds, Sight, size_and_time
from tessel.script.files.snapshots import Snapshots
from tessel.script.files.stashes import exists, packed, state_of
from tessel.script.files.uses import is_within
from tessel.script.files.works import Stamp, Work
from tessel.script.link import JobStopped, Link
from tessel.store.parts import checksum_all
from tessel.values import clocks
from tessel.values.modules import library_folders
from tessel.values.untracked import is_untracked

_MOST_RECENT, _SYNCED_SINGLY = 1024, 64  # Works.
_MOST_HASHED_BYTES = 2**22  # Of one program's inputs.
_TICK_NS = 20 * 10**6  # Files' times lag behind the clock by less.
_MOST_FRESH = 64  # Of the paths that were written last, whose times say little.
_SYSTEM = "/bin", "/dev", "/etc", "/proc", "/sys", "/usr/bin", "/usr/lib", "/usr/local", "/usr/sbin"
_RUN = subprocess.run.__code__
_MOST_INHERITED = 64  # Of the old files that have gone into an input.


@dataclass
class _Start:
    words: list[str]
    named: list[str]
    settings: str
    ticket: int
    time_ns: int
    earlier: Work | None  #: The spent work that it may repeat.
    is_starved: bool  #: If not, that only read the output of another.


def _own_modules(paths: set[str]) -> set[str]:
    """Tessel's threads and workers read those at any time."""
    if not (sources := {path for path in paths if path.endswith(".py")}):
        return sources
    names = (vars(each) for each in list(sys.modules.values()) if type(each) is ModuleType)
    files = {file for each in names if type(file := each.get("__file__")) is str}
    bases = set(map(os.path.basename, sources))
    return sources & {os.path.realpath(file) for file in files if os.path.basename(file) in bases}


class Reruns:
    """Each `saw_` method is called just before what it reports, unless it says otherwise."""

    def __init__(
        self, link: Link, originals: Originals, snapshots: Snapshots, cluster: str
    ) -> None:
        self._link, self._originals, self._uses = link, originals, originals.uses
        self._snapshots, self._firsts = snapshots, originals.firsts
        tessels = os.path.dirname(os.path.dirname(originals.home)), cluster, tempfile.gettempdir()
        here = originals.receipts.directory
        hidden = map(os.path.realpath, (*tessels, *_SYSTEM, *library_folders()))
        self._hidden = tuple({f"{folder}/" for folder in hidden if not is_within(here, folder)})
        self._sight = Sight(self._is_hidden)
        self._start: _Start | None = None
        self._variables = dict(os.environb)
        self._recent: deque[Work] = deque(maxlen=_MOST_RECENT)
        self._maker: dict[str, Work] = {}  # Of those, by where their outputs are.
        self._made: set[int] = set()  # Hashes of the paths that the script or its programs wrote.
        self._fresh: deque[str] = deque(maxlen=_MOST_FRESH)
        self._restored: set[str] = set()  # First outputs that have gone back.
        self._lacking: set[str] = set()  # Those that could not, since they have gone.
        self._recorded = 0
        self._turns = Counter[str]()  # How many programs each stack of lines has started.
        self._earlier = list(originals.journal.works.values()) if originals.has_journal else []
        self._due = {work.key for work in self._earlier}
        self._by_word: defaultdict[str, list[Work]] = defaultdict(list)
        self._by_place: defaultdict[str, list[Work]] = defaultdict(list)
        for work in self._earlier:
            for word in work.words:
                self._by_word[word].append(work)
            for output in work.outputs.values():
                self._by_place[output.place].append(work)

    def saw_start(self, words: list[str], named: list[str], folder: str, env: object) -> None:
        self.saw_other_work()
        if threading.current_thread() is not threading.main_thread():
            return
        words = sorted({*words, folder + "/"})
        self._turns[by := self._uses.lines()] += 1
        if earlier := self._find(words, by):
            self._due.remove(earlier.key)
            for path, output in earlier.outputs.items():
                if path == output.place:
                    self._spare(path, is_due=True, is_needed=path in named)
        now_ns = time.time_ns() + clocks.least_lead(folder) - _TICK_NS
        ticket = self._link.next_ticket
        settings, is_starved = self._settings(env), bool(earlier and self._is_starved(earlier))
        self._start = _Start(words, named, settings, ticket, now_ns, earlier, is_starved)
        self._sight.open(named, folder, self._fresh)

    def saw_other_work(self) -> None:
        """A program that is running now can no longer be told from the script."""
        if self._start and threading.current_thread() is threading.main_thread():
            start, self._start = self._start, None
            self._sight.close(0)
            self._release_spares(start.earlier)

    def saw_end(self, status: int) -> None:
        """This is called just after."""
        if not (start := self._start) or threading.current_thread() is not threading.main_thread():
            return
        if start.ticket != self._link.next_ticket:
            self.saw_other_work()
            return
        self._start, deeds = None, self._sight.close(start.time_ns)
        deeds.read -= _own_modules(deeds.read)
        work = self._work_of(start, deeds, is_whole=not status)
        if start.earlier and self._judge(start.earlier, work, deeds, start.is_starved):
            work = start.earlier
        self._remember(work, deeds.written)
        self._made.update(map(hash, deeds.written))
        self._fresh.extend(deeds.written)
        self._spend(deeds.removed)
        if work.is_built_on_spent:
            self._record(work)

    def saw_change(self, path: str, *, is_append: bool) -> None:
        """The script writes, moves or removes a path."""
        self.saw_other_work()
        if not is_append:
            due = (work for work in self._by_place.get(path, ()) if work.key in self._due)
            if any(map(self._is_spent, due)):
                self._spare(path, is_due=False, is_needed=False)
            self._spend([path])
        self._made.add(hash(path))
        self._fresh.append(path)

    def saw_move(self, source: str, target: str) -> None:
        if (work := self._maker.pop(source, None)) and work.move(source, target):
            self._maker[target] = work
            if work.is_recorded:
                self._record(work)

    def close(self) -> None:
        """A program that has been interrupted may have removed some of its inputs."""
        if (start := self._start) and not start.earlier:
            work = self._work_of(start, deeds := self._sight.close(start.time_ns), is_whole=False)
            if not work.old.isdisjoint(deeds.removed):
                self._originals.journal.record("work", work.key, work.encoded())
        self._sight.end()

    def _remember(self, work: Work, written: set[str]) -> None:
        if len(self._recent) == _MOST_RECENT:
            for output in (oldest := self._recent[0]).outputs.values():
                if self._maker.get(output.place) is oldest:
                    del self._maker[output.place]
        self._recent.append(work)
        self._maker |= dict.fromkeys(written, work)

    def _is_hidden(self, path: str) -> bool:
        return "/.tessel-" in path or f"{path}/".startswith(self._hidden) or is_untracked(path)

    def _settings(self, env: object) -> str:
        """Return a digest of what counts in a program's environment, and of its standard input."""
        given = env.items() if isinstance(env, dict) else os.environb.items()
        items = {(os.fsencode(name), os.fsencode(value)) for name, value in given}
        frames = (frame for frame, _ in walk_stack(sys._getframe()))
        texts = [frame.f_locals.get("input") for frame in frames if frame.f_code is _RUN]
        changes = sorted(items - self._variables.items()), self._link.ready().salt, texts
        return xxhash.xxh3_64_hexdigest(ascii(changes).encode())

    def _work_of(self, start: _Start, deeds: Deeds, *, is_whole: bool) -> Work:
        work = Work(start.words, self._uses.lines(), start.settings, start.ticket)
        work.turn, work.is_whole, room = self._turns[work.by], is_whole, _MOST_HASHED_BYTES
        for path in sorted(deeds.read):
            size, time_ns = size_and_time(path) or (None, None)
            known, checksum = self._snapshots.known.get(path), None
            if known and hash(path) not in self._made and path not in deeds.written:
                checksum = known.checksum
            elif size is not None and size <= room:
                room -= size
                with suppress(OSError):
                    checksum = checksum_all(packed(path))
            work.inputs[path] = Stamp(size, time_ns, checksum)
            if self._is_old(path):
                work.old.add(path)
        makers = {maker.key: maker for maker in map(self._maker.get, deeds.read) if maker}
        for maker in makers.values():
            work.old.update(sorted(maker.old, key=exists)[:_MOST_INHERITED])
            work.is_built_on_spent |= maker.is_recorded
        work.add_outputs(deeds.written)
        work.is_named = not (work.old | deeds.written).isdisjoint(start.named)
        return work

    def _is_old(self, path: str) -> bool:
        is_untouched = self._firsts.is_untouched(path) or self._firsts.is_task_input(path)
        return is_untouched and hash(path) not in self._made

    def _spend(self, paths: Iterable[str]) -> None:
        for path in paths:
            for work in list(self._recent):
                if path in work.old and work.outputs and not work.is_recorded:
                    self._record(work)

    def _record(self, work: Work) -> None:
        journal, work.is_recorded = self._originals.journal, True
        with self._originals.lock:
            journal.record("work", work.key, work.encoded())
            if (recorded := self._recorded) < _SYNCED_SINGLY:
                journal.sync()
            self._recorded = recorded + 1

    def _find(self, words: list[str], by: str) -> Work | None:
        """A command that is made from a listing has lost the words for the files that have gone."""
        if not self._due:
            return None
        given = set(words)
        for work in min((self._by_word.get(word, []) for word in words), key=len):
            if work.key in self._due and given.issubset(work.words) and self._is_spent(work):
                return work
        if not self._uses.is_always_reached():
            return None
        for work in (work for work in self._earlier if work.turn == self._turns[by]):
            is_edited = not all(self._uses.numbers_of(work.by))
            is_edited = is_edited and 2 * len(given.intersection(work.words)) > len(given)
            if (work.by == by or is_edited) and work.key in self._due and work.has_lost_input():
                return work
        return None

    def _is_spent(self, work: Work) -> bool:
        return self._is_starved(work) or not self._restored.isdisjoint(work.inputs)

    def _is_starved(self, work: Work) -> bool:
        """Whether an input of its own has gone."""
        return work.has_lost_input() or not self._lacking.isdisjoint(work.inputs)

    def _makers(self, place: str, content: str) -> list[Work]:
        """Return the earlier works that left at a place what is now at `content`."""
        state = state_of(content)
        return [work for work in self._by_place.get(place, ()) if work.has_left(place, state)]

    def _spare(self, path: str, *, is_due: bool, is_needed: bool) -> None:
        journal, found = self._originals.journal, size_and_time(path)
        if path not in journal.spares and found and not fits(found[0], path):
            if is_needed:
                raise JobStopped(
                    f"{self._uses.place()} would run its program again, though an earlier run of"
                    f" this job used up what that was given, and there is no room to keep {path}."
                    " Have the script skip this line, or add --fresh to go on from the files as"
                    " they are now"
                )
        elif found or path in journal.spares:
            with self._originals.changing():
                journal.spare(path, is_due=is_due)

    def _release_spares(self, work: Work | None) -> None:
        for output in work.outputs.values() if work else ():
            if output.place in self._originals.journal.spares:
                with self._originals.changing():
                    self._originals.journal.release_spare(output.place)

    def _judge(self, earlier: Work, work: Work, deeds: Deeds, is_starved: bool) -> bool:
        """Deal with what a second run of a program has done. Return whether it was a repeat."""
        firsts = self._first_outputs(earlier, deeds)
        changed = {path: first for path, first in firsts.items() if differs(first, path)}
        places = {path: earlier.outputs[path].place for path in firsts}
        makers = {path: self._makers(places[path], first) for path, first in changed.items()}
        added = {path for path, first in changed.items() if exists(path) and begins(first, path)}
        for path in list(changed):
            is_reproduced = earlier.outputs[path].is_like(path)
            if is_reproduced or (path in added and not makers[path]):  # As to another's log.
                del changed[path], firsts[path]
        updated = {path for path in changed if path in added or places[path] in deeds.read}
        is_sure = self._uses.is_always_reached()
        is_same = earlier.has_inputs_of(work) and all(
            any(maker.ticket == earlier.ticket for maker in makers[path]) for path in changed
        )
        if not is_starved:  # Its input is whole again, and it must not add that a second time.
            is_same = is_same and (changed.keys() <= added or (is_sure and bool(updated)))
        else:
            is_same &= is_sure or not changed or (earlier.is_named and not updated)
            is_same &= self._is_starved(earlier)  # It may have made that input again, as a cache.
        if is_same:
            self._put_back(firsts, changed)
            self._restored.update(places[path] for path in changed)
        elif is_starved:
            is_new = any(path in work.old for path in work.inputs.keys() - earlier.inputs.keys())
            lost = sorted(changed.keys() - updated)
            largest = max(firsts, key=lambda path: os.path.getsize(firsts[path]), default="")
            is_repeat = is_sure or (earlier.has_inputs_of(work) and not updated)
            is_loss = largest in lost and bool(earlier.missing())
            if is_loss and is_repeat and earlier.is_whole and not is_new:
                self._put_back(firsts, changed)
                self._release_spares(earlier)
                raise self._refusal(earlier, places[lost[0]])
            for path in lost:
                if places[path] not in self._originals.journal.spares:
                    self._spare(places[path], is_due=False, is_needed=False)
                self._originals.journal.save_spare(places[path])
        for path in deeds.written.intersection(earlier.outputs) - places.keys():
            if is_starved and earlier.missing() and not earlier.outputs[path].is_like(path):
                self._lacking.add(earlier.outputs[path].place)
        self._release_spares(earlier)
        return is_same

    def _first_outputs(self, earlier: Work, deeds: Deeds) -> dict[str, str]:
        """Return where they are now, by the paths at which the program makes them."""
        journal, firsts = self._originals.journal, {}
        for path, output in earlier.outputs.items():
            if output.place in journal.spares:
                first = journal.spares[output.place][0]
            else:
                first = output.place * (output.place != path)
            if size_and_time(first) and (path == output.place or path in deeds.written):
                firsts[path] = first
        return firsts

    def _put_back(self, firsts: dict[str, str], changed: dict[str, str]) -> None:
        with self._originals.changing():
            for path, first in firsts.items():
                if path in changed:
                    self._originals.journal.overwrite(first, path)
                else:
                    with suppress(PermissionError):  # Only a file's owner can set its time.
                        shutil.copystat(first, path)
        if changed:
            print(
                f"tessel: {self._uses.place()} has run its program again, without the files that"
                f" the job had used up. So {min(changed)} is as the program first made it, and"
                " what it made this time is saved as said above",
                file=sys.stderr,
            )

    def _refusal(self, earlier: Work, path: str) -> JobStopped:
        return JobStopped(
            f"{self._uses.place()} runs a program that would make {path} again without"
            f" {earlier.missing()[0]}, which the job has removed. That has been undone. Have the"
            " script skip this line, put back what was removed, or add --fresh to go on from the"
            " files as they are now"
        )
