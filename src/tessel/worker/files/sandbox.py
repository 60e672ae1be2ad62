"""The files of one call at a time: laid out before it, then checked, stored and cleared away."""

import errno
import marshal
import os
from collections.abc import Iterable
from itertools import islice
from pathlib import Path
from stat import S_ISREG

from tessel.ambient.installed.replayer import GoneTooFar
from tessel.protocol.work import Call
from tessel.trees import tree
from tessel.trees.sights import FOLDER, MISSING, UNSTEADY
from tessel.values import errors
from tessel.values.codec import Encoding
from tessel.values.untracked import is_untracked
from tessel.values.uses import Read, Shown, name_of
from tessel.worker import rooting
from tessel.worker.files import (
    footprint,
    inodes,
    last_lines,
    logins,
    mentions,
    peeks,
    stand_ins,
    untraced,
)
from tessel.worker.files.collect import Collector, Notes
from tessel.worker.files.faults import DISK_ERRORS, DiskFaults
from tessel.worker.files.footprint import How, Kind
from tessel.worker.files.layout import FileFault, Layout
from tessel.worker.files.new_folders import NewFolders
from tessel.worker.files.open_files import OpenFiles
from tessel.worker.files.remarks import Remarks
from tessel.worker.files.shelf import Shelf
from tessel.worker.files.statuses import LOCKED_SHARED, Asking
from tessel.worker.files.table import (
    COPIED,
    DATED,
    DECLARED,
    DIVERTED,
    FULL,
    HAS_CONNECTED,
    HAS_DATES,
    HAS_LISTENED,
    HAS_OWNERS,
    HAS_REMOVED,
    HAS_UNTRACED,
    KERNEL_MAY_SIGNAL,
    LOCKED,
    LOST_PROGRAM,
    LOST_TO_PROCESS,
    MAY_SIGNAL,
    MODE_SET,
    NOTED,
    OUT_OF_TURN,
    REMOVED,
    REPLACED,
    SENT_SIGNAL,
    TOOK_TURN,
    UNLINKED,
    WRITTEN,
    Entry,
)
from tessel.worker.files.undeclared import Undeclared
from tessel.worker.files.view import View
from tessel.worker.late_writes import LATE_WRITES
from tessel.worker.storage import Inputs, Outputs

_USED = How.READ | How.EXECUTED | How.LOADED | How.APPENDED | WRITTEN | REMOVED
_NODE_ERRORS = {*DISK_ERRORS, errno.ENOMEM, errno.ENFILE}


class Sandbox:
    """A worker's files. A call that has none need only `leave` if `view.table.state[0]` is set."""

    def __init__(self, folder: Path) -> None:
        real = os.path.realpath(folder)
        self.view, self._shelf = View(real), Shelf(real)
        self._table = self.view.table
        self.view.statuses.watch_python()
        tree.worker_folder = scratch = f"{real}/scratch"
        os.makedirs(scratch, exist_ok=True)
        self.view.untrack(scratch, is_shared=False)
        self.view.pass_over(str(folder.parent))
        self._open_files = OpenFiles(self._table, self._shelf.places)
        LATE_WRITES.logs = self._open_files.logs
        self._disk = DiskFaults(self.view.root)
        self.undeclared = Undeclared(self.view, self._shelf.places)
        self._remarks = Remarks(self.view)
        self._notes: Notes = []
        self._layout: Layout | None = None
        self._old_reads: list[Read] = []
        self._logs: list[tuple[str, bytes]] = []
        self._is_tidy = True
        #: Whether the last call with files may depend on which tasks wrote before which.
        self.saw_order = False
        #: Whether the unit is to end here. A later call's failure could have it all run again.
        self.must_stop = False
        self.is_void = False  #: Whether a signal surely came from outside.
        self.lost_program = (
            False  #: Whether the last call's seems to have been killed from outside.
        )
        self.has_scratch = False  #: Whether the last call to `enter` had a scratch path.

    def begin(
        self, calls: list[Call], unstored: set[int], inputs: Inputs, outputs: Outputs
    ) -> None:
        """Start a unit."""
        self._table.set_busy(is_busy=True)
        self.must_stop = self.lost_program = self.is_void = False
        self._outputs = outputs
        self._calls, self._inputs, self._counted = calls, inputs, False
        root, notes = self.view.root, self._notes
        self._collector = Collector(root, self._shelf, unstored, inputs, outputs, notes)
        for path, _ in inputs.extents:
            self.view.pass_over(path.rpartition("/")[0])
        while self._shelf.held:  # From a unit whose last outputs found no room.
            tree.remove(self._shelf.held.popitem()[1])

    def end(self) -> None:
        """End a unit."""
        self._collector.end()
        self.view.canary.end_unit()
        self.undeclared.end()
        self._table.set_busy(is_busy=self._outputs.is_doubtful)  # The worker is then killed.

    def abandon(self) -> None:
        """End a unit that will run again, and give back its room."""
        self._notes.clear()
        self.view.canary.end_unit()
        self.undeclared.end()
        for use in self._layout.uses if self._layout else ():
            if use.pins:
                use.pins.remove()
        self._is_tidy = False
        self.forget()
        self._table.set_busy(is_busy=False)

    def enter(self, description: bytes, call: Call) -> list[object]:
        """Put a call's files in place, and return the values of its path parameters."""
        if not self._counted:
            self._shelf.count_readers(self._calls)
            self._counted = True
        self._is_tidy = False
        with self._table:
            layout = Layout(description, call, self.view, self._shelf, self._inputs)
            given = self.undeclared.given.folders(call) if self.undeclared.is_busy else {}
            for each in self.undeclared.given.times(call) if self.undeclared.is_busy else ():
                if each.back is not None and each.exact_at:
                    layout.dating.settled[call.ticket - each.back, -each.later] = each.time_ns
                elif each.back is not None:
                    layout.dating.anchors.add((call.ticket - each.back, each.time_ns))
            paths = [use.real for use in layout.uses if use.mode & tree.WRITE]
            paths += (use.real for use in layout.uses for _ in use.sources)
            try:
                layout.make(new := NewFolders(description, paths, given))
            except OSError as error:
                raise self._blame(error) from None
        self._layout, self.has_scratch = layout, layout.has_scratch
        self.saw_order = False
        found = [u.real for u in layout.uses if u.catalog.has_folder or u.catalog.census.items]
        new.begin(found, self._table)
        self._new_folders = new
        if layout.occupied and not self.undeclared.is_busy:
            self._lay_old_files(call)
        return layout.values

    def give(self, call: Call) -> bool:
        """After `enter`, lay out the undeclared files that a call is given. Return whether any."""
        layout, layers = self._layout, self.undeclared.given.choose(call)
        with self._table:
            try:
                if layers:
                    self._is_tidy = False
                    self.undeclared.given.lay(layers, layout.declared if layout else set())
                self._lay_old_files(call)
            except OSError as error:
                raise self._blame(error) from None
            if not self.undeclared.admits(call):
                raise GoneTooFar
        return bool(layers)

    def leave(self, call: Call, failed: bool, began: float = 0.0) -> None:
        """Store the call's files. Unless it `failed`, raise FileFault if it misused one.

        Its function `began` at that `perf_counter`, if at all. OSError is the node's own fault.
        """
        self.undeclared.given.unlock()
        self._finish_writing()
        with self._table:
            if failed and began:
                self._logs = last_lines.of_newest(self.view.root, began)
            state = self._table.state[0]
            os.stat(self.view.root)
            self.undeclared.add_reads(self.view.canary.check())
            self._disk.check(failed=failed)
            if state & HAS_UNTRACED and (fault := untraced.find_fault(self._table, self.view.root)):
                errors.raised.append(fault)  # It stands for whatever else the task has raised.
        if state & HAS_UNTRACED and not errors.raised:
            with self._table:
                self.undeclared.add_reads(untraced.unseen_reads(self._table, self.view.root))
        self.lost_program = state & (LOST_PROGRAM | SENT_SIGNAL) == LOST_PROGRAM
        unseen = MAY_SIGNAL | HAS_UNTRACED | (0 if state & LOST_TO_PROCESS else KERNEL_MAY_SIGNAL)
        self.is_void |= self.lost_program and not state & unseen
        self.must_stop = bool(state & (TOOK_TURN | OUT_OF_TURN)) or self.lost_program
        try:
            with self._table:
                faults = self._finish(call, failed)
        except (OSError, FileFault) as error:
            if not isinstance(blamed := self._blame(error), FileFault):
                raise
            faults = [str(blamed)]
        self.forget()
        if errors.raised and not failed:
            raise errors.raised[0]
        if faults and not failed:
            raise FileFault(faults[0])

    def take_logs(self) -> list[tuple[str, bytes]]:
        """Call once after each failure."""
        logs, self._logs = self._logs, []
        return logs

    def may_have_filled_disk(self) -> bool:
        """Call once after each failure."""
        return self._disk.take_doubt()

    def forget(self) -> None:
        """Drop whatever has been done to the view since the last call left."""
        if not self._is_tidy or self._table.state[0] & NOTED:
            self._sweep()
        self._layout, self._is_tidy, self._old_reads = None, True, []
        self.view.clear()
        self.view.statuses.shown.clear()
        self.view.statuses.exact.clear()
        self.view.statuses.changed.clear()
        if self._open_files.logs:
            self._open_files.forget_closed()
            self._table.state[0] = 1  # So that the next call leaves too.

    @property
    def layout(self) -> Layout | None:
        """That of the running call."""
        return self._layout

    def flush_open_files(self) -> None:
        """While a call runs: write out what Python, C and Fortran hold back for its files."""
        self._open_files.flush()

    def is_in_doubt(self) -> bool:
        """Whether the running call has met a failing disk, or has lost a program."""
        has_lost = self._table.state[0] & (LOST_PROGRAM | SENT_SIGNAL) == LOST_PROGRAM
        return has_lost or self._disk.has_failed()

    def is_declared_output(self, path: str) -> bool:
        return self._layout is not None and self._layout.is_output(self.view.root + path)

    def search(self, made: Encoding | bytes) -> None:
        """Note the scratch paths in something that the script can get hold of."""
        self._name(mentions.in_bytes(made if isinstance(made, bytes) else made.tree))
        for _, array in () if isinstance(made, bytes) else made.encoder.arrays:
            self._name(mentions.in_array(array))

    def note(self) -> bytes:
        """Return what the script's file table has to know about the call."""
        if not self._notes:
            return b""
        notes = list(dict.fromkeys(self._notes))
        self.saw_order |= any(kind == "incomplete" for kind, _ in notes)
        self._notes.clear()
        return marshal.dumps(notes, 2)

    def _lay_old_files(self, call: Call) -> None:
        if (layout := self._layout) and layout.occupied:
            given = self.undeclared.given
            self._table.set_usual(layout.usual_mode & 0o777)
            self._old_reads = stand_ins.lay(
                self.view, layout.occupied, given.old_files, is_remade=given.is_remade(call)
            )

    def _name(self, numbers: Iterable[int]) -> None:
        self._notes += [("named", number) for number in numbers]

    def _blame(self, error: Exception) -> Exception:
        """A full or broken disk is the node's fault. A name that is too long, say, is not."""
        if not isinstance(error, OSError) or error.errno in _NODE_ERRORS:
            return error
        if not os.path.isdir(self.view.root):
            return error
        reason = str(error).replace(self.view.root, "")
        return FileFault(f"the task's paths cannot be used: {reason}")

    def _sweep(self) -> None:
        with self._table:
            has_modes = self.view.mirror.has_modes or self._table.paths_with(MODE_SET)
            if has_modes or not self.view.mirror.is_empty():
                self.view.mirror.clear()

    def _finish(self, call: Call, failed: bool) -> list[str]:
        layout, state, faults = self._layout, self._table.state[0], []
        for path in layout.occupied if layout and state & NOTED else ():
            self._table.review(path)
        entries = dict(self._table.entries()) if state & NOTED else {}
        if state & FULL:
            faults.append(
                "the task used too many undeclared paths to follow; pass their folder through "
                "tessel.untracked"
            )
        for path in self._table.paths_with(LOCKED_SHARED) if layout and state & NOTED else ():
            faults.append(
                f"a static program locked {path}, a large ReadFile that other tasks share; declare"
                " it as ReadWriteFile"
            )
        statuses = self.view.statuses
        passing = set(layout.passing_times() if layout and layout.asking() else ())
        files = (entry.found for entry in entries.values() if entry.found)
        asked = {file.mtime_ns for file in files if statuses.asking([file.inode])}
        statuses.sources, statuses.kept = passing | asked, set()
        declared = layout.uses if layout else []
        self.undeclared.add_reads(self._remarks.on_folders(declared, entries))
        if state & (HAS_CONNECTED | HAS_LISTENED) == HAS_CONNECTED:  # MPI talks only to itself.
            inputs = (use.real for use in declared if use.mode & tree.READ)
            unlike = (path for path in inputs if untraced.is_unlike_disk(path, self.view.root))
            self._notes += (("server", path) for path in islice(unlike, 1))
        if statuses.has_asked():
            self._hear_of_peeks(entries)
        if statuses.exact or (entries and statuses.shown):
            self._note_times(call, entries)
        if entries and statuses.has_asked():
            self.undeclared.add_reads(self._programs_times(entries))
        twins = []
        if state & NOTED and self._table.paths_with(inodes.LINKED):
            outputs = [use.real for use in layout.uses if use.mode & tree.WRITE] if layout else []
            twins = inodes.twins(self.view.root, outputs)
        if layout:
            has_unlinked = state & (NOTED | HAS_REMOVED)
            self._collector.unlinked = set(self._table.paths_with(UNLINKED) if has_unlinked else ())
            appended = {path for path, entry in entries.items() if entry.flags & How.APPENDED}
            for path in [path for path, entry in entries.items() if entry.flags & COPIED]:
                layout.distrust(path)
            dated = self._table.entries() if state & HAS_DATES else ()
            self._collector.dated = [path for path, entry in dated if entry.flags & DATED]
            self._collector.has_owners = bool(state & HAS_OWNERS)
            self._collector.given = {read.path for read in self._old_reads if read.sight != MISSING}
            is_open = bool(self._open_files.unfinished)
            faults += self._collector.collect(
                call, layout, appended, failed=failed, is_open=is_open
            )
            if self._collector.has_overlaid:  # Any read holds back all that is built on it.
                self.undeclared.add_reads([Read(b"", FOLDER)])
            left = [path for path, (mode, _) in self._collector.left.items() if mode]
            self.undeclared.add_reads(list(self._new_folders.reads(left, self._table)))
        self._is_tidy = not (layout or self.view.given) or self.view.mirror.is_empty()
        if entries or not self._is_tidy or self._open_files.logs:
            self._hand_over(call, entries or dict(self._table.entries()), failed)
        self.undeclared.note_helpers(self.is_declared_output)
        if passing & statuses.kept:
            self._outputs.timed[call.ticket] = True
        if entries or self._old_reads or (layout and layout.occupied):
            locks = (path for path, entry in entries.items() if entry.flags & LOCKED)
            uses = layout.uses if layout else ()
            rewritten = {use.real for use in uses if use.mode & tree.REPLACES}
            sizes, has_wants = layout.occupied if layout else {}, self._table.has_wants
            misled = stand_ins.misled(entries, sizes, rewritten, has_wants=has_wants, failed=failed)
            reads = [*self._old_reads, *misled]
            if layout and not self.undeclared.given.is_remade(call):
                replaced = set(self._table.paths_with(REPLACED))
                settled = replaced.union(read.path for read in self._old_reads)
                reads += stand_ins.inherited(sizes, self._collector.left, settled)
                reads += stand_ins.unsure(replaced & self._collector.permitted)
            if state & OUT_OF_TURN:
                reads.append(Read(name_of(next(locks, "")), UNSTEADY, is_lock=True))
            self.undeclared.add_reads(reads)
        self.undeclared.add_reads([Read(names[0], UNSTEADY, twins=names) for names in twins])
        self.undeclared.add_reads(logins.reads(self._table) if state & NOTED else [])
        self.undeclared.note_programs()
        return faults

    def _hear_of_peeks(self, entries: dict[str, Entry]) -> None:
        statuses, exact = self.view.statuses, peeks.exact(self._table)
        written = {path for path, entry in entries.items() if entry.flags & WRITTEN}
        if not (paths := exact | peeks.compared(self._table, written)):
            return
        files = {
            path: (found.inode, found.mtime_ns) for path, (_, found) in entries.items() if found
        }
        for use in self._layout.uses if self._layout else ():
            files |= {use.real + name: (i[5], i[3]) for name, i in use.catalog.census.items.items()}
        for path in paths & files.keys():
            inode, when = files[path]
            when = statuses.shown.setdefault((inode, False), statuses.finer.get(inode, when))
            if path in exact:
                statuses.exact.add(when)

    def _note_times(self, call: Call, entries: dict[str, Entry]) -> None:
        """Only the script knows a pending file's time, and where an undeclared file's belongs."""
        shown, exact, times = self.view.statuses.shown.copy(), self.view.statuses.exact, []
        for path, (flags, found) in entries.items():
            is_read = found and S_ISREG(found.mode) and not flags & DECLARED
            for key in ((found.inode, False), (found.inode, True)) if found and is_read else ():
                is_own = flags & WRITTEN and found and shown.get(key) != found.mtime_ns
                if key in shown and not (is_own or is_untracked(path)):
                    one = Shown(shown.pop(key), name_of(path), is_change=key[1])
                    if one.time_ns in exact and self.undeclared.given.at(path):
                        one.exact_at = one.name
                    times += [one] * path.startswith("/")
        if layout := self._layout:
            settled = {when: moment for moment, when in layout.dating.settled.items()}
            has_undeclared = bool(times)
            for when in set(shown.values()) if has_undeclared else exact.copy():
                origin = settled.get(when) or layout.dating.meaning_of(when)
                if isinstance(origin, tuple):
                    times.append(one := Shown(when, b"", call.ticket - origin[0], -origin[1]))
                    if when in exact and origin[0] < call.ticket:
                        use = layout.holder_of(origin)
                        one.exact_at, one.ranks = name_of(use.real), len(use.catalog.census.items)
                elif origin is not None and has_undeclared:
                    times.append(Shown(when))
        if len(times) > 1 or any(each.is_change or each.exact_at for each in times):
            self.undeclared.add_reads([Read(b"", FOLDER, times=times)])

    def _programs_times(self, entries: dict[str, Entry]) -> list[Read]:
        """A program that only asks about a file may be comparing times, as `make` does."""
        times = [
            Shown(found.mtime_ns, name_of(path), is_doubtful=bool(flags & _USED))
            for path, (flags, found) in entries.items()
            if found and S_ISREG(found.mode) and flags & (How.LOOKED | DECLARED) == How.LOOKED
            if self.view.statuses.asking([found.inode]) is Asking.MAYBE and not is_untracked(path)
        ]
        is_compared = len(times) > 1 and not all(each.is_doubtful for each in times)
        return [Read(b"", FOLDER, times=times)] if is_compared else []

    def _finish_writing(self) -> None:
        """The view is in force for this, since finalizers are part of the task."""
        layout = self._layout
        entries = self._table.entries() if self._table.state[0] & NOTED else ()
        own = {path for path, entry in entries if entry.flags & WRITTEN}
        own -= layout.declared if layout else set()
        own.update(self.view.given)

        def is_output(path: str) -> bool:
            return path in own or self.is_declared_output(path)

        if own or (layout and layout.written) or self._open_files.logs:
            self._open_files.finish(is_output, self.is_declared_output)

    def _hand_over(self, call: Call, entries: dict[str, Entry], failed: bool) -> None:
        found = footprint.take(self.view, entries)
        found.changes.extend(self._open_files.follow(found.changes))
        if any(rooting.in_file(each.private) for each in found.changes if each.kind is Kind.FILE):
            self._outputs.rooted.append(call.ticket)
        for change in found.changes if self._layout and self.has_scratch else ():
            for content in tree.Packed(change.private) if change.kind is Kind.FILE else ():
                self._name(mentions.in_file(content))
        if (found.reads or found.changes) and not self._table.state[0] & DIVERTED:
            self.undeclared.take(call, found, self._layout.declared if self._layout else set())
