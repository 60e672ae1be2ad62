"""Programs that a resumed run starts again, though the job has used up what they were given.

Nothing is assumed of a program. `Sight` tells what it did, which is its *work*. A work is *spent*
once an input that the job began with has been removed or replaced. It then goes in the journal.

- If all that it did was to change such inputs, on a line that is sure to run again, they go back.
- Otherwise its outputs cannot be made again. So a resumed run keeps *spares* of them while the same
  command runs, and looks at what that did. If it had no other input than before, the first outputs
  go back. If it has begun other work, what it overwrote is saved. If neither, the run stops.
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
from tessel.script.files.rewrites import Rewrites, fits
from tessel.script.files.sights import Deeds, Sight, size_and_time
from tessel.script.files.snapshots import Snapshots
from tessel.script.files.stashes import exists, packed, state_of
from tessel.script.files.usage import Usage
from tessel.script.files.uses import is_within
from tessel.script.files.works import Stamp, Work
from tessel.script.link import JobStopped, Link
from tessel.store.parts import checksum_all
from tessel.values import clocks, tree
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
        self,
        link: Link,
        originals: Originals,
        usage: Usage,
        rewrites: Rewrites,
        snapshots: Snapshots,
        cluster: str,
    ) -> None:
        self._link, self._originals, self._usage, self._uses = (
            link,
            originals,
            usage,
            originals.uses,
        )
        self._rewrites, self._snapshots, self._firsts = rewrites, snapshots, originals.firsts
        tessels = os.path.dirname(os.path.dirname(originals.home)), cluster, tempfile.gettempdir()
        here = originals.receipts.directory
        hidden = map(os.path.realpath, (*tessels, *_SYSTEM, *library_folders()))
        self._hidden = tuple({f"{folder}/" for folder in hidden if not is_within(here, folder)})
        self._sight = Sight(self._is_hidden)
        self._start: _Start | None = None
        self._variables, self._started_ns = dict(os.environb), time.time_ns()
        self._recent: deque[Work] = deque(maxlen=_MOST_RECENT)
        self._maker: dict[str, Work] = {}  # Of those, by where their outputs are.
        self._made: set[int] = set()  # Hashes of the paths that the script or its programs wrote.
        self._fresh: deque[str] = deque(maxlen=_MOST_FRESH)
        self._undone: set[str] = set()  # Programs' changes that go back.
        self._restored: set[str] = set()  # First outputs that have gone back.
        self._lacking: set[str] = set()  # Those that could not, since they have gone.
        self._only_output = ""  # Of the last program, if it did nothing else.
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
            self._cancel(self._undone)
            return
        words = sorted({*words, folder + "/"})
        self._turns[by := self._uses.lines()] += 1
        if earlier := self._find(words, by):
            self._due.remove(earlier.key)
            for path, output in earlier.outputs.items():
                if path == output.place and path not in earlier.undone:
                    self._spare(path, is_due=True, is_needed=path in named)
        now_ns = time.time_ns() + clocks.least_lead(folder) - _TICK_NS
        ticket, self._only_output = self._link.next_ticket, ""
        settings, is_starved = self._settings(env), bool(earlier and self._is_starved(earlier))
        self._start = _Start(words, named, settings, ticket, now_ns, earlier, is_starved)
        self._sight.open(named, folder, self._fresh)

    def saw_other_work(self) -> None:
        """A program that is running now can no longer be told from the script."""
        if self._start and threading.current_thread() is threading.main_thread():
            start, self._start = self._start, None
            self._sight.close(0)
            self._cancel(self._undone)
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
        edited = self._edited_inputs(deeds.written) if not status else set()
        is_alone = not (status or deeds.removed or work.is_built_on_spent)
        self._made.update(map(hash, deeds.written))
        self._fresh.extend(deeds.written)
        if len(deeds.written) == 1 and is_alone:
            (self._only_output,) = deeds.written
        if edited and self._uses.is_always_reached():
            work.old |= edited
            work.has_edited_input = True
            if is_alone and deeds.written <= edited | self._undone:
                work.undone |= set(filter(self._undo_edit, edited - self._undone))
            self._record(work)
        self._cancel(deeds.written - (work.undone | edited if is_alone else set()))
        self._spend(deeds.removed)
        if work.is_built_on_spent:
            self._record(work)

    def saw_change(self, path: str, *, is_append: bool) -> None:
        """The script writes, moves or removes a path."""
        self.saw_other_work()
        if path in self._undone and not self._uses.is_always_reached():
            self._cancel([path])
        if not is_append:
            due = (work for work in self._by_place.get(path, ()) if work.key in self._due)
            if any(path not in work.undone and self._is_spent(work) for work in due):
                self._spare(path, is_due=False, is_needed=False)
            self._spend([path])
        self._made.add(hash(path))
        self._fresh.append(path)

    def follow(self, source: str, target: str) -> Work | None:
        """The script moves a file. Return the work that made it, if that converts `target`."""
        work = self._maker.pop(source, None)
        if work := work if work and work.move(source, target) else None:
            self._maker[target] = work
            if work.is_recorded:
                self._record(work)
        is_sole = source == self._only_output and not self._firsts.is_task_input(target)
        if work and is_sole and target in work.inputs and self._uses.is_always_reached():
            return work
        self._cancel([target])
        return None

    def undo_conversion(self, work: Work, path: str) -> None:
        """The script replaces a program's input by its output, and no other rule covers that."""
        rewrites = self._rewrites
        is_judged = path in rewrites.kept or path in rewrites.stood
        is_due = path in self._undone or (not is_judged and rewrites.is_first(path))
        if is_due and rewrites.affords(path, at_any_size=True):
            rewrites.update(path, leaving=True)
            self._undone.add(path)
            work.undone.add(path)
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
        work = Work(
            start.words, self._uses.lines(), start.settings, self._uses.digest, start.ticket
        )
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
            work.is_built_on_spent |= maker.is_recorded and not maker.undone
        work.add_outputs(deeds.written)
        work.is_named = not (work.old | deeds.written).isdisjoint(start.named)
        return work

    def _is_old(self, path: str) -> bool:
        is_untouched = self._firsts.is_untouched(path) or self._firsts.is_task_input(path)
        return is_untouched and hash(path) not in self._made

    def _edited_inputs(self, written: set[str]) -> set[str]:
        """Return those that tasks have read as the job found them, or as programs alone changed."""
        edited = set()
        for path in filter(self._firsts.is_task_input, written & self._snapshots.known.keys()):
            signature = self._snapshots.known[path].untrusted
            started = self._started_ns + clocks.lead(os.path.dirname(path))
            is_first = len(signature) == 1 and 0 < signature[0][4] < started
            is_other = is_first and signature[0][2:4] != size_and_time(path)
            if path in self._undone or (is_other and self._is_old(path)):
                edited.add(path)
        return edited - self._firsts.updated

    def _undo_edit(self, path: str) -> bool:
        """The tasks' copy of a file serves as its original."""
        originals, snapshot = self._originals, self._snapshots.known[path]
        if not originals.is_kept(path):
            _, _, size, time_ns, *_ = snapshot.untrusted[0]
            if not snapshot.version or originals.loans.has(path) or not fits(2 * size, path):
                return False
            if not isinstance(value := self._link.fetch([snapshot.version])[0], bytes | memoryview):
                return False
            with originals.changing():
                former = originals.journal.former[path] = originals.journal.temporary(
                    originals.home
                )
                tree.Tree(value).extract(former, time_ns=time_ns)
                originals.keep([path])
                os.unlink(former)
        elif not any(path in work.undone for work in self._by_place.get(path, ())):
            return False
        self._usage.saw_removal(path)
        self._usage.saw_change(path)
        originals.journal.expect_change([path])
        self._undone.add(path)
        return True

    def _cancel(self, paths: Iterable[str]) -> None:
        """Work that cannot be undone has gone into these files, so all of theirs stands."""
        for path in self._undone.intersection(paths):
            self._undone.remove(path)
            if path not in self._firsts.updated:
                self._rewrites.let_stand(path)
                for work in list(self._recent):
                    if path in work.undone:
                        work.undone.remove(path)
                        self._record(work)

    def _spend(self, paths: Iterable[str]) -> None:
        for path in paths:
            for work in [each for each in list(self._recent) if path in each.old and each.outputs]:
                if not work.is_recorded:
                    self._record(work)
                if path not in work.undone and all(o.place != path for o in work.outputs.values()):
                    self._cancel(work.undone)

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
        """Whether an input of its own is not as it was, by the job's doing."""
        if work.undone or work.has_lost_input() or not self._lacking.isdisjoint(work.inputs):
            return True
        places = work.old.intersection(output.place for output in work.outputs.values())
        return any(self._makers(place, place) for place in places)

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
        elif earlier.undone:
            is_same = is_same and is_sure and earlier.script == work.script and bool(changed)
        elif earlier.has_edited_input and not earlier.old.isdisjoint(changed):
            is_same = False  # A task has found it changed.
        else:
            is_same &= is_sure or not changed or (earlier.is_named and not updated)
        if is_same:
            self._put_back(firsts, changed)
            self._restored.update(places[path] for path in changed)
        elif is_starved and not earlier.undone:
            is_new = any(path in work.old for path in work.inputs.keys() - earlier.inputs.keys())
            twice = [path for path in changed if places[path] in earlier.old and makers[path]]
            lost = sorted(changed.keys() - updated if earlier.missing() else twice)
            largest = max(firsts, key=lambda path: os.path.getsize(firsts[path]), default="")
            is_loss = bool(lost) and (lost == sorted(twice) or largest in lost)
            is_repeat = is_sure or (earlier.has_inputs_of(work) and not updated)
            if is_loss and is_repeat and earlier.is_whole and not is_new:
                self._put_back(firsts, changed)
                self._release_spares(earlier)
                raise self._refusal(earlier, places[lost[0]])
            for path in lost if earlier.missing() or is_repeat else ():
                if places[path] not in self._originals.journal.spares:
                    self._spare(places[path], is_due=False, is_needed=False)
                self._originals.journal.save_spare(places[path])
        for path in deeds.written.intersection(earlier.outputs) - places.keys():
            if is_starved and earlier.missing() and not earlier.outputs[path].is_like(path):
                self._lacking.add(earlier.outputs[path].place)
        self._release_spares(earlier)
        return is_same and not earlier.undone

    def _first_outputs(self, earlier: Work, deeds: Deeds) -> dict[str, str]:
        """Return where they are now, by the paths at which the program makes them."""
        journal, firsts = self._originals.journal, {}
        for path, output in earlier.outputs.items():
            if output.place in earlier.undone:
                left = journal.leftovers.get(output.place)
                first = left.item if left else ""
            elif output.place in journal.spares:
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
                f" the job had used up. So {min(changed)} is as the program first made it",
                file=sys.stderr,
            )

    def _refusal(self, earlier: Work, path: str) -> JobStopped:
        what = f"update {path} twice"
        fix = "Have the script skip this line, put the original back"
        if missing := earlier.missing():
            what = f"make {path} again without {missing[0]}, which the job has removed"
            fix = "Have the script skip this line, put back what was removed"
        return JobStopped(
            f"{self._uses.place()} runs a program that would {what}. That has been undone. {fix},"
            " or add --fresh to go on from the files as they are now"
        )
