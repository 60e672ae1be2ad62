"""Which of the script's own changes a resumed run undoes, and which stand.

A *guard* is a look at a path, such as `if exists(done): continue`, with the lines that it can skip.
A path that the script then changes is its *marker*. A marker and what its guard covers go back
together, or stand together:

- They go back if the guard covers anything that a resume undoes or loses: an update, an append, or
  a task whose files are not on disk. The script then takes the same way, and skips done tasks.
- They stand if it covers *lasting* work, which cannot be undone or is too dear to do again: a
  program, a connection, or seconds of the script's own time. Then the marker waits for tasks.
- If it covers neither, the marker is left alone, as a cache should be, once it is whole.

A file that the job began with, and that the script moves, or reads and removes, may be the only
copy of what tasks have yet to convert. So it goes back too, or else the change waits for them.
"""

import os
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from tessel.script.files import hooks, uses
from tessel.script.files.branches import Reach
from tessel.script.files.creations import Creations
from tessel.script.files.merge import is_folder
from tessel.script.files.names import parents
from tessel.script.files.originals import Originals
from tessel.script.files.publish import Publisher
from tessel.script.files.rewrites import Rewrites
from tessel.script.files.scratch import Scratch
from tessel.script.files.stashes import exists
from tessel.script.files.table import Table
from tessel.script.files.uses import Found
from tessel.script.link import Link

_LASTING_S, _LEAST_COUNTED_S = 2.0, 0.1  # The script's own time under a guard: in all, and a pass.
_IMPORT_S = 0.02  # For each module. A resumed run would import it anyway, so that is not work.
_HANDLES = "handles"  # In place of a look, for guards whose marker may be written at any time.

_Stack = tuple[int, ...]  # Lines of the script.


class _Pass(NamedTuple):
    """When a guard last looked, or its marker was written."""

    ticket: int
    wall: float
    cpu: float
    modules: int


@dataclass(eq=False)
class _Guard:
    by: str
    lines: frozenset[int]
    is_bare: bool  # It covers nothing but the change of its marker.
    is_cache: (
        bool  # It neither ends the script, nor goes by a listing, which may say where to begin.
    )
    left_alone: list[str] = field(default_factory=list)  # Markers that it has created.
    goes_back: bool = False
    is_lasting: bool = False
    has_overwritten: bool = False  # One of its markers replaced or removed what cannot come back.
    seconds: float = 0.0
    is_untimed: bool = False  # It moves a folder away, and would do so to the job's own next time.

    @property
    def stack(self) -> _Stack:
        """One that stands for it, since a marker may be written outside its lines."""
        return tuple(sorted(self.lines)[:1])


class Guards:
    """Each `saw_` method is called just before what it reports."""

    def __init__(
        self,
        lock: threading.RLock,
        link: Link,
        originals: Originals,
        table: Table,
        scratch: Scratch,
        publisher: Publisher,
    ) -> None:
        self._lock, self._link, self._originals, self._uses = lock, link, originals, originals.uses
        self._table, self._scratch, self._publisher = table, scratch, publisher
        self.rewrites = Rewrites(originals)
        self._creations = Creations(self._uses, self.rewrites, self._stops_script)
        self._reaches: dict[tuple[str, str, bool], Reach] = {}
        self._users: dict[_Stack, frozenset[int]] = {}  # Of the handles that these lines open.
        self._guards: dict[tuple[str, frozenset[int]], _Guard] = {}
        self._passes: dict[str, _Pass] = {}  # By the look's lines.
        self._sought: dict[str, str] = {}  # The same: the path that it last asked about.
        self._awaited: dict[str, _Guard] = {}  # Markers that a program may be writing.
        self._marked: dict[str, set[_Guard]] = {}  # Since the guard last looked.
        # Lines on the stack at lasting work, at updates, and at appends.
        self._lasting: set[int] = set()
        self._updating: set[int] = set()
        self._appending: set[int] = set()
        #: Changes that go back, by the stack that made them.
        self._changes: defaultdict[_Stack, set[str]] = defaultdict(set)
        self._cached: dict[str, _Guard] = {}  # Markers that libraries made, and are left alone.
        #: Markers that go back until their guards look again, by the look's lines.
        self._half_written: dict[str, list[tuple[_Guard, str]]] = {}
        self._read: set[int] = set()  # Hashes of the paths that the script has opened to read.
        self._removed: set[int] = set()
        self._converted: set[int] = set()  # The same for those that were a converter's only input.
        self._packed: dict[int, _Stack] = {}  # Those that a program has packed, and its lines.
        self._unpacked: set[_Stack] = set()  # Such lines, if some of their files go back.
        self._carried: set[str] = set()  # Where moves that go back have put files.
        self._only_copies: set[str] = set()  # Where moves that stand have put the job's inputs.
        self._has_logs = False  # A library holds a file open to append, so any line may add to it.
        self._last_output = 0  # The ticket of the last call that writes a declared file.

    def saw_look(self, by: str, asked: str = "") -> None:
        if self._awaited:
            self._see_programs_markers()
        self._passes[by] = self._now()
        self._marked.pop(by, None)
        self._creations.saw_look(by)
        self._take_for_whole(by)
        if asked:
            self._sought[by] = asked

    def saw_read(self, path: str) -> None:
        self._read.add(hash(path))

    def saw_given(self, paths: list[str], *, are_packed: bool, are_converted: bool) -> None:
        """A program's command names these. A final slash stands for a pattern in that folder."""
        self.rewrites.refuse_program()
        if len(hashes := set(map(hash, paths))) == 1 and are_converted:
            self._converted |= hashes
        else:
            self._converted -= hashes
        if are_packed:
            self._packed |= dict.fromkeys(hashes, self._stack())

    def saw_lasting_work(self) -> None:
        self._creations.saw_lasting_work()
        for by in list(self._half_written):
            self._take_for_whole(by)
        self._lasting.update(here := self._uses.numbers())
        self._settle(self._marked_over(here))
        for by, path in list(self._sought.items()):
            if not exists(path) and not (lines := self._reach(by, True).lines).isdisjoint(here):
                self._awaited[path] = self._guard(by, lines)

    def saw_append(self, path: str) -> None:
        self._see_programs_markers()
        users = self._handle_users()
        self._has_logs |= not users and self._uses.is_called_by("logging")
        self._appending.update(here := self._uses.numbers(), users)
        # A list of what is done is a marker too, and may grow at any time from now on.
        for use in self._uses.looks_at(path):
            if not (lines := self._reach(use.by, True).lines).isdisjoint((*here, *users)):
                guard = self._guard(use.by, lines)
                guard.is_lasting = self._is_lasting(guard)
                self._marked.setdefault(_HANDLES, set()).add(guard)
        self._settle(self._marked_over(here))

    def saw_output(self, ticket: int, path: str, *, is_update: bool) -> None:
        """A call writes a declared file."""
        self._last_output = ticket
        self._originals.firsts.note_pending(path)
        if self._originals.replay:
            self._originals.replay.saw_pending(path)
        if is_update and self._passes:
            self._updating.update(self._uses.numbers())
            self._changes[self._stack()].add(path)
        if self._marked:
            for guard in self._marked_over(self._uses.numbers()):
                if not guard.is_lasting:
                    with hooks.unwatched:
                        self._send_back(guard)

    def saw_folder(self, path: str, if_found: Found) -> None:
        """The script makes a folder or a link."""
        guards, here = self._guards_of(path, is_new=True, is_folder=True), self._uses.numbers()
        if if_found is Found.BRANCH:
            guards.append(self._attempt())
        if if_found is Found.FAIL and not guards and not self._is_cleared_first(path):
            above = self._marked_over(here)
            if above and not any(guard.goes_back for guard in above):
                above[0].left_alone.append(path)
            else:
                self.rewrites.create([path], is_marker=False)
                self._changes[self._stack()].add(path)
        elif not guards and self._is_open_to_undo(path) and self._creations.admits_folder(path):
            self.rewrites.create([path], is_marker=True)
            self._changes[self._stack()].add(path)
        self._mark(path, guards, is_new=True)

    def saw_folder_placed(self, source: str, target: str) -> None:
        """The script moves a folder to a free path. `saw_move` sees to one that holds inputs."""
        is_input = source in self.rewrites.kept or target in self._only_copies
        if not (is_input or self._guards_of(target, is_new=True)):
            is_caught = self._uses.catches("FileExistsError")
            self.saw_folder(target, Found.BRANCH if is_caught else Found.FAIL)

    def saw_write(self, path: str, *, in_place: bool, is_exclusive: bool) -> None:
        """The script writes a file, other than at its end, or replaces it."""
        rewrites = self.rewrites
        self._spare_only_copy(path)
        if not exists(path) and path not in rewrites.databases:
            is_claim = is_exclusive and self._uses.catches("FileExistsError")
            self._saw_new_file(path, is_noticed=in_place or is_exclusive, is_claim=is_claim)
        elif hash(path) not in self._read:
            self._mark(path, guards := self._guards_of(path, is_new=False), is_new=False)
            if not guards:
                self._saw_input_replaced(path)
        else:
            # The file is its own marker if it says which lines to skip, as a checkpoint does.
            guards = self._guards_of(path, is_new=False, is_update=True)
            if any(map(self._is_lasting, guards)):
                self._mark(path, guards, is_new=False)
            else:
                rewrites.saw_rewrite(path)
                self._undo(path, is_new=False, in_place=in_place)

    def _saw_input_replaced(self, path: str) -> None:
        """A program's output may replace its input. All of its inputs go back then, or none."""
        is_converted, program = hash(path) in self._converted, self._packed.get(hash(path))
        if program in self._unpacked or (is_converted and self._uses.is_always_reached()):
            self._undo(path, is_new=False)
        elif program and not self._originals.is_kept(path):
            self._packed = {key: stack for key, stack in self._packed.items() if stack != program}

    def saw_removal(self, path: str) -> None:
        self._spare_only_copy(path)
        if exists(path):
            is_input = hash(path) in self._read and not self._originals.firsts.is_task_input(path)
            is_input = is_input or self._may_be_read_unheard(path)
            if is_input and path not in self.rewrites.unmade and self.rewrites.is_first(path):
                self._take_away(path, leaving=True)
            elif program := self._program_that_needs(path):
                self._take_away(path, leaving=True, program=program)
                if path in self.rewrites.kept:
                    self._unpacked.add(program)
            else:
                guards = self._guards_of(path, is_new=False)
                if guards and self._is_listed_input(path) and not self._has_own_marker(path):
                    guards = [guard for guard in guards if not self._would_lose_results(guard)]
                self._mark(path, guards, is_new=False, leaving=True)
        self._removed.add(hash(path))

    def _program_that_needs(self, path: str) -> _Stack:
        """Return the lines of a program that has packed what the job began with at a path."""
        given, rewrites = self._packed, self.rewrites
        names = (path, path + "/", os.path.dirname(path) + "/", *parents(path)) if given else ()
        stack = next(filter(None, map(given.get, map(hash, names))), ())
        if not stack or path in rewrites.unmade or not rewrites.kept.isdisjoint(parents(path)):
            return ()
        is_first = rewrites.holds_first if is_folder(path) else rewrites.is_first
        is_unheard = not self._originals.firsts.is_task_input(path)
        return stack if is_unheard and is_first(path) else ()

    def _may_be_read_unheard(self, path: str) -> bool:
        """Whether a task has listed a file, which an unsettled one may then read undeclared."""
        if self._link.settled >= self._link.next_ticket:
            return False
        is_known = self._originals.firsts.is_task_input(path) or self._uses.listings_above(path)
        return not is_known and self._uses.is_listed_by_task(path)

    def _has_own_marker(self, path: str) -> bool:
        """Whether the script skips this line, and lasting work, by another path that it makes."""
        here, rewrites = self._uses.numbers(), self.rewrites
        for by, sought in list(self._sought.items()):
            lines = self._reach(by, True).lines
            if sought != path and not lines.isdisjoint(here) and lines & self._lasting:
                is_old = is_folder(sought) or rewrites.is_first(sought)
                if by in self._marked or sought in rewrites.unmade or not is_old:
                    return True
        return False

    def _would_lose_results(self, guard: _Guard) -> bool:
        return self._is_lasting(guard) and self._uses.branches.gathers(guard.lines)

    def _is_listed_input(self, path: str) -> bool:
        """Whether the job began with a path, found it in a listing, and gave it to a task."""
        if not (self._uses.listings_above(path) or self._uses.is_listed_by_task(path)):
            return False
        if all(use.kind not in (uses.TASK_READ, uses.UPDATE) for use in self._uses.around(path)):
            return False
        is_first = self.rewrites.holds_first if is_folder(path) else self.rewrites.is_first
        return is_first(path) or self._originals.is_kept(path)

    def saw_move(self, source: str, target: str, *, is_input: bool) -> None:
        """If it is a task's input, its original has been kept."""
        rewrites, originals = self.rewrites, self._originals
        if not exists(source) or os.path.islink(source) or source in rewrites.unmade:
            return
        is_back = False
        if source in self._carried and originals.is_kept(source):
            is_back = True
        elif is_input:
            is_back = originals.has_journal and source in originals.journal.originals
        elif rewrites.holds_first(source) if is_folder(source) else rewrites.is_first(source):
            if originals.created_around(target):
                self._undo(source, is_new=False)
            else:
                self._take_away(source, leaving=False)
            if not (is_back := source in rewrites.kept):
                self._only_copies.add(target)
                self._removed.add(hash(source))
        elif source in self._only_copies:
            self._only_copies.add(target)
        if is_back and not exists(target):
            self._carried.add(target)
            self._undo(target, is_new=True)

    def saw_unlink(self, link: str) -> None:
        """The script removes or replaces a link, which may have led tasks to their input."""
        if self.rewrites.is_first(link):
            self._take_away(link, leaving=True)
        self._removed.add(hash(link))

    def saw_addition(self, path: str) -> None:
        """The script makes a path. A task that has read its folder must miss it again."""
        guards = self._guards_of(path, is_new=True)
        if any(map(self._is_lasting, guards)):
            self._mark(path, guards, is_new=True)
        else:
            self._undo(path, is_new=True)

    def _attempt(self) -> _Guard:
        """The script would catch this line's failure, so the attempt is a look."""
        self.saw_look(by := self._uses.lines())
        return self._guard(by, self._reach(by, True).lines.union(self._uses.numbers()[:1]))

    def _take_away(self, path: str, *, leaving: bool, program: _Stack = ()) -> None:
        """The script moves or removes what the job began with."""
        guards = self._guards_of(path, is_new=False)
        if self._uses.catches("FileNotFoundError"):
            guards.append(self._attempt())
        for guard in guards:
            guard.is_untimed |= guard.is_cache and not leaving and is_folder(path)
            guard.is_lasting = self._is_lasting(guard)
        if lasting := [guard for guard in guards if guard.is_lasting]:
            self._wait_for_files()
            self._mark(path, lasting, is_new=False)
        elif not self.rewrites.affords(path, at_any_size=bool(program) or not is_folder(path)):
            self._wait_for_files()
            if program:
                self.rewrites.forbid_program(path, program)
            self.rewrites.update(path)
        else:
            self._undo(path, is_new=False, leaving=leaving)
            for guard in guards:
                self._send_back(guard)
            self._mark(path, guards, is_new=False, leaving=leaving)

    def _spare_only_copy(self, path: str) -> None:
        if self._only_copies and not self._only_copies.isdisjoint((path, *parents(path))):
            self._wait_for_files()

    def finish(self) -> None:
        self.rewrites.check_repeats()

    def _saw_new_file(self, path: str, *, is_noticed: bool, is_claim: bool) -> None:
        self._read.discard(hash(path))
        is_moved = any(use.kind == uses.MOVE for use in self._uses.of(path))
        if is_moved or not self._originals.firsts.is_untouched(path):
            return
        if looks := self._uses.looks_at(path):
            self.rewrites.unmade.add(path)
        if guards := self._guards_of(path, is_new=True):
            self._mark(path, guards, is_new=True)
            if path in guards[0].left_alone[-1:] and self._is_kept_open():
                self.rewrites.update(path)
                self._half_written.setdefault(guards[0].by, []).append((guards[0], path))
        elif any(self._reach(use.by, True).is_test for use in looks):
            self._undo(path, is_new=True)  # It skips nothing, but the next run would build on it.
        elif (
            not is_claim
            and self._is_open_to_undo(path)
            and self._creations.admits_file(path, is_noticed=is_noticed)
        ):
            self._undo(path, is_new=True)

    def _is_kept_open(self) -> bool:
        """Whether the script calls tasks while it writes the file that it opens."""
        if not ((here := self._uses.numbers()) and self._uses.is_by_user()):
            return False
        last = max(self._handle_users(), default=0)
        return self._uses.branches.calls_task(range(here[0] + 1, last + 1))

    def _take_for_whole(self, by: str) -> None:
        for guard, path in self._half_written.pop(by, ()):
            if not guard.goes_back:
                self.rewrites.let_stand(path)

    def _is_open_to_undo(self, path: str) -> bool:
        """Whether a new path has yet to be judged, with a folder or a marker above it."""
        is_lasting = any(guard.is_lasting for guard in self._marked_over(self._uses.numbers()))
        return not (
            is_lasting or self._originals.created_around(path) or hash(path) in self._removed
        )

    def _is_cleared_first(self, folder: str) -> bool:
        """Whether the script removes a folder that it finds, before it makes one."""
        reaches = (self._reach(use.by, True).lines for use in self._uses.looks_at(folder))
        removes = (self._uses.mentions(rb"rmtree|rmdir|rm -", lines) for lines in reaches)
        return hash(folder) in self._removed or any(removes)

    def _see_programs_markers(self) -> None:
        while self._awaited:
            path, guard = self._awaited.popitem()
            if exists(path):
                self._mark(path, [guard], is_new=False)

    def _undo(
        self, path: str, *, is_new: bool, in_place: bool = False, leaving: bool = False
    ) -> None:
        """Have a change go back, unless a guard above it stands."""
        self._see_programs_markers()
        for folder in self._cached.keys() & parents(path):  # It is no cache, if it changes.
            self._send_back(self._cached.pop(folder))
        if is_new:
            self.rewrites.create([path], is_marker=not self._creations.is_only_listed(path))
        elif self.rewrites.is_first(path) or is_folder(path):
            self.rewrites.update(path, leaving=leaving)
        self._updating.update(here := self._uses.numbers())
        self._changes[tuple(here)].add(path)
        if in_place:  # What the script then reads through the handle may make it skip lines.
            self._updating.update(self._handle_users())
            by = self._uses.lines()
            self._marked.setdefault(_HANDLES, set()).add(
                self._guard(by, self._reach(by, False).lines)
            )
        self._settle(self._marked_over(here))

    def _mark(
        self, path: str, guards: list[_Guard], *, is_new: bool, leaving: bool = False
    ) -> None:
        if not guards:
            return
        for guard in guards:
            guard.is_lasting = self._is_lasting(guard)
            if not guard.is_lasting and (
                (is_new and not guard.is_cache) or self._is_unfinished(guard)
            ):
                self._send_back(guard)
            self._marked.setdefault(guard.by, set()).add(guard)
        self._settle(guards)
        self._passes |= {guard.by: self._now() for guard in guards}
        if any(guard.is_lasting for guard in guards):
            self.rewrites.note_marker()
            self._let_stand(path)
        elif any(guard.goes_back for guard in guards):
            if is_new:
                self.rewrites.create([path], is_marker=True)
            elif self.rewrites.is_first(path):
                self.rewrites.update(path, leaving=leaving)
            self._changes[guards[0].stack].add(path)
        elif is_new:
            guards[0].left_alone.append(path)
            self._creations.saw_standing(path)
            if not self._uses.is_by_user():
                self._cached[path] = guards[0]
            for stack in self._changes_under(guards[0]):  # Only folders, which it will skip.
                for folder in self._changes.pop(stack, ()):
                    self.rewrites.let_stand(folder)
                    guards[0].left_alone.append(folder)
        elif path not in self.rewrites.unmade and not guards[0].is_bare:
            guards[0].has_overwritten = True

    def _settle(self, guards: Iterable[_Guard]) -> None:
        """Bring what the journal says into line with all that these guards have covered so far."""
        for guard in guards:
            guard.is_lasting |= not guard.lines.isdisjoint(self._lasting)
            appends = not guard.lines.isdisjoint(self._appending)
            if (appends or not guard.lines.isdisjoint(self._updating)) and not guard.is_lasting:
                self._send_back(guard)
            stands = guard.is_lasting or not guard.goes_back
            if stands and (appends or (self._has_logs and not guard.is_bare)):
                self.rewrites.keep_appends()
            if guard.is_lasting:
                self._catch_up(guard)
                for path in {p for s in self._changes_under(guard) for p in self._changes.pop(s)}:
                    self._let_stand(path)

    def _send_back(self, guard: _Guard) -> None:
        guard.is_lasting = guard.has_overwritten
        if not guard.is_lasting and not guard.goes_back:
            guard.goes_back = True
            self.rewrites.create(guard.left_alone, is_marker=True)
            self._changes[guard.stack].update(guard.left_alone)

    def _catch_up(self, guard: _Guard) -> None:
        """A later run will skip what the guard covers, so that must be on disk."""
        for file in list(hooks.queued_files):
            file.flush()
        if self._is_unfinished(guard):
            self._wait_for_files()

    def _wait_for_files(self) -> None:
        self._link.wait()
        with self._lock:
            root = self._scratch.root
            self._publisher.publish([p for p in self._table.entries if not p.startswith(root)])

    def _let_stand(self, path: str) -> None:
        if path in self.rewrites.kept:
            stacks = {stack for stack, paths in list(self._changes.items()) if path in paths}
            others = set(map(self._uses.exactly, stacks - {self._stack()}))
            self.rewrites.forbid_repeat(path, others)
        self._creations.saw_standing(path)
        self.rewrites.let_stand(path)

    def _changes_under(self, guard: _Guard) -> list[_Stack]:
        """A handle that was opened above a guard counts if it is used under that."""
        stacks = list(self._changes)
        return [s for s in stacks if not guard.lines.isdisjoint((*s, *self._users.get(s, ())))]

    def _is_lasting(self, guard: _Guard) -> bool:
        if guard.is_lasting or not guard.lines.isdisjoint(self._lasting):
            return True
        then, now = self._passes[guard.by], self._now()
        # With calls in it, the time by the clock may have been the tasks'.
        spent = now.wall - then.wall if now.ticket == then.ticket else now.cpu - then.cpu
        spent -= _IMPORT_S * (now.modules - then.modules)
        if spent >= _LEAST_COUNTED_S and not self._is_unfinished(guard):
            guard.seconds += spent
        self._passes[guard.by] = now._replace(ticket=then.ticket)
        return guard.seconds >= _LASTING_S and not guard.is_untimed

    def _is_unfinished(self, guard: _Guard) -> bool:
        """Whether a call of this pass may have files that are not on disk."""
        first, link = self._passes[guard.by].ticket, self._link
        is_running = link.next_ticket > max(first, link.settled)
        return is_running or (self._last_output >= first and bool(self._table.entries))

    def _guards_of(
        self, path: str, *, is_new: bool, is_folder: bool = False, is_update: bool = False
    ) -> list[_Guard]:
        """Return the guards for which this line's change of a path may be a marker."""
        looks = self._uses.looks_at(path) or self._uses.listings_above(path)
        here, guards = self._uses.numbers() if looks else [], []
        if is_update:
            reads = [use for use in looks if use.kind == uses.READ]
            looks = looks if path in self.rewrites.unmade and not reads else reads
        for use in looks:
            if use.by == self._uses.lines() and self._creations.is_in_store(path):
                continue
            reach = self._reach(use.by, not is_update)
            if use.kind == uses.LIST and is_new and not reach.is_test:
                continue
            if use.by == self._uses.lines() and not is_update and use.kind != uses.LIST:
                # Another file of the user's has looked, and its text is not known.
                reach = reach._replace(lines=reach.lines | {here[0]})
            is_skipping = not is_folder and use.kind != uses.LIST and reach.lines & self._lasting
            if not reach.lines.isdisjoint(here) or (is_skipping and not is_update):
                guards.append(self._guard(use.by, reach.lines, is_listing=use.kind == uses.LIST))
        return guards

    def _stack(self) -> _Stack:
        return tuple(self._uses.numbers())

    def _handle_users(self) -> frozenset[int]:
        if (stack := self._stack()) not in self._users:
            self._users[stack] = self._uses.branches.users([[line] for line in stack])
        return self._users[stack]

    def _guard(self, by: str, lines: frozenset[int], *, is_listing: bool = False) -> _Guard:
        if (by, lines) not in self._guards:
            self._passes.setdefault(by, self._now())
            is_bare = len(lines) == 2 and self._uses.numbers()[:1] == [max(lines)]
            may_count = is_listing and self._uses.branches.calls_task(lines)
            refuses = self._uses.branches.ends_script(min(lines, default=0), self._uses.numbers())
            is_cache = not (may_count or refuses)
            self._guards[by, lines] = _Guard(by, lines, is_bare, is_cache)
        return self._guards[by, lines]

    def _stops_script(self, by: str) -> bool:
        return self._uses.branches.stops_by(self._reach(by, True).users, self._uses.numbers()[0])

    def _reach(self, by: str, missed: bool) -> Reach:
        """Return the reach of a look, as far as it explains what the script is doing now."""
        if (key := (by, self._uses.lines(), missed)) not in self._reaches:
            look, here = self._uses.numbers_of(by), self._uses.numbers()
            self._reaches[key] = self._uses.branches.reach(look, here, missed)
        return self._reaches[key]

    def _marked_over(self, here: list[int]) -> list[_Guard]:
        marked = [guard for guards in list(self._marked.values()) for guard in guards]
        return [guard for guard in marked if not guard.lines.isdisjoint(here)]

    def _now(self) -> _Pass:
        return _Pass(self._link.next_ticket, time.monotonic(), time.thread_time(), len(sys.modules))
