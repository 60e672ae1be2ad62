"""Making the undeclared writes of retiring tasks."""

import os
from contextlib import suppress
from itertools import groupby
from os import lstat, utime  # By name, because the ones in `os` get wrapped.
from stat import S_IMODE, S_IRWXU, S_ISDIR, S_ISGID, S_ISLNK, S_IWUSR
from typing import NamedTuple

from tessel.client.link import JobStopped
from tessel.paths.dates import Dates, show_file
from tessel.paths.disk import Disk
from tessel.paths.merge import is_folder
from tessel.paths.names import Names, shown
from tessel.paths.placing import Layer
from tessel.paths.probes import opened
from tessel.paths.renamed import keeping_undeclared_links
from tessel.paths.table import Table
from tessel.paths.twins import Twins, changed_by
from tessel.paths.undeclared.looks import Looks
from tessel.paths.undeclared.past import Past
from tessel.paths.undeclared.written import Written
from tessel.paths.updates import Base
from tessel.protocol.script import Report
from tessel.script.retirement import live_databases
from tessel.script.retirement.checks import Settled, restamps, touches
from tessel.system import reading
from tessel.trees import sights, tree
from tessel.trees.sights import FOLDER, MISSING
from tessel.trees.tree import Tree
from tessel.usercode.sites import Sites
from tessel.values.errors import blame
from tessel.values.untracked import is_untracked
from tessel.values.uses import Deed, Read, Write

_LARGEST_DATED_BYTES = 64 * 2**20
_UNSEEN = "{}, which the task did not see. Run the same command again, or declare the path"


class _Step(NamedTuple):
    report: Report
    write: Write
    contents: list[Tree]  #: Several appends to one file are made together.
    later: int  #: How many more writes its task has.
    reads: dict[str, Read]  #: Its task's reads of files' contents and of folders' names.
    times: dict[int, str]  #: The files whose times its task may have copied.


class Writes:
    """Its users hold the disk's lock."""

    def __init__(
        self,
        disk: Disk,
        table: Table,
        names: Names,
        dates: Dates,
        past: Past,
        looks: Looks,
        written: Written,
        sites: Sites,
        twins: Twins,
    ) -> None:
        self._twins = twins
        self._disk, self._table, self._names, self._dates = disk, table, names, dates
        self._past, self._looks, self._written, self._sites = past, looks, written, sites
        self._ranks = 1  # The most writes that a task of this batch has.
        # The modes that this batch's folders get once they are filled, and for which tickets.
        self._modes: dict[str, tuple[int, int]] = {}
        self._large: dict[str, Base] = {}  # Updated files that are not known by their content.

    @property
    def has_twins(self) -> bool:
        return self._twins.may_have_any

    def before_check(self, tasks: list[Settled]) -> None:
        """Another program's change of a file from now on must not go with a task's update."""
        self._large.clear()
        for uses in (task.uses for task in tasks if task.uses and task.uses.writes):
            written = {write.name for write in uses.writes if write.deed is not Deed.APPEND}
            for read in uses.reads:
                if read.name in written and read.sight.mtime_ns and not read.sight.digest:
                    self._large[read.path] = Base.now(read.path, is_linked=True)

    def reach_twins(self, writes: list[Write]) -> bool:
        """Whether one is to a file that a task has linked, which the disk does not show yet."""
        return bool(self._twins) and any(self._twins.around(write.path) for write in writes)

    def make(self, tasks: list[Settled]) -> None:
        for task in tasks:
            self._refuse_if_aliased(task)
            for names in (
                (read.twins for read in task.uses.reads if read.twins) if task.uses else ()
            ):
                self._twins.add(task.report.ticket, self._call(task.report), names)
        steps = self._without_live_databases(self._steps(tasks), tasks)
        if not steps:
            return
        for step in steps:
            self._refuse_if_overtaken(step)
        self._disk.run.expect_undeclared()
        tickets = {step.write.path: step.report.ticket for step in steps}
        self._ranks = 1 + max(step.later for step in steps)
        self._dates.reach(tickets, self._ranks)
        changed = {step.write.path for step in steps if step.write.sets_folder_mode}
        around = {os.path.dirname(step.write.path) for step in steps}
        around = (around & changed) | (around & self._disk.protectors.keys())
        with self._disk.publishing():
            with opened(*around):
                for ticket, its_steps in groupby(steps, lambda step: step.report.ticket):
                    with self._disk.acting_for(ticket):
                        self._make_all(list(its_steps))
            for folder, (mode, ticket) in sorted(self._modes.items(), reverse=True):
                if is_folder(folder) and S_IMODE(lstat(folder).st_mode) != mode:
                    with self._disk.acting_for(ticket):
                        os.chmod(folder, mode)
            self._modes.clear()
        if any(step.write.sight.shape is sights.Shape.LINK for step in steps):
            self._names.forget()

    def _without_live_databases(self, steps: list[_Step], tasks: list[Settled]) -> list[_Step]:
        """Make the steps for those, and return the others."""
        writers = [task.uses for task in tasks if task.uses and task.uses.writes]
        if not (live := live_databases.among(writers) if reading.may_hold_locks else None):
            return steps
        lasts = {live_databases.database_of(step.write.path): step for step in steps}
        for path in live:
            with self._disk.publishing():
                if live_databases.update(path, writers):
                    self._past.saw_task_write(path)
                    self._record(lasts[path], [path, path + "-wal"], is_new_or_gone=False)
        return [step for step in steps if live_databases.database_of(step.write.path) not in live]

    def _steps(self, tasks: list[Settled]) -> list[_Step]:
        steps, appending = [], dict[bytes, _Step]()
        for task in tasks:
            reads = {r.path: r for r in task.uses.reads if r.sight.digest} if task.uses else {}
            times = {r.time_ns: r.path for r in task.uses.reads if r.time_ns} if task.uses else {}
            for index, write in enumerate(task.uses.writes) if task.uses else ():
                assert task.uses is not None
                content = task.uses.content(index)
                if write.deed is Deed.APPEND and write.name in appending:
                    appending[write.name].contents.append(content)
                    continue
                later = len(task.uses.writes) - index - 1
                steps.append(_Step(task.report, write, [content], later, reads, times))
                if write.deed is Deed.APPEND:
                    appending[write.name] = steps[-1]
                elif write.deed is Deed.REMOVE:
                    appending.clear()
                else:
                    appending.pop(write.name, None)
        return steps

    def _refuse_if_aliased(self, task: Settled) -> None:
        """A task does not find its change to a declared file under an undeclared name of that."""
        reads = task.uses.reads if task.uses else ()
        files = [
            read.path for read in reads if read.sight.shape is sights.Shape.FILE and not read.old
        ]
        for changed in changed_by(task.report.data) if files else ():
            if (status := sights.status_of(changed)) and status.st_nlink > 1:
                for path in files:
                    if path != changed and sights.identity_of(path) == sights.identity(status):
                        raise JobStopped(
                            blame(
                                f"{self._call(task.report)} changed {shown(changed)} and used"
                                f" {shown(path)}, which are one file by a hard link; declare both",
                                task.report.site,
                            )
                        )

    def _refuse_if_overtaken(self, step: _Step) -> None:
        """The script, or a declared write, must not have got to the path first."""
        path, ticket = step.write.path, step.report.ticket
        if step.write.sets_folder_mode:
            self._refuse_if_mode_was_used(step)
        if step.write.deed is Deed.MAKE_FOLDER:
            return
        is_below = step.write.deed is Deed.REMOVE and path in self._table.below
        inside = self._past.changed_inside(path) if step.write.deed is Deed.REMOVE else ()
        changes = [change for each in (path, *inside) for change in self._past.later(each, ticket)]
        is_declared = self._table.covers(path) or path in self._table.parked(path)
        if is_below or is_declared or any(not change.line for change in changes):
            raise self._refusal(step, path, "Another call declares it, so declare it here too")
        if changes:
            raise self._too_early(step, path, f"changed it at {changes[0].line}")

    def _refuse_if_mode_was_used(self, step: _Step) -> None:
        path, ticket = step.write.path, step.report.ticket
        status = sights.status_of(path)
        if status and not (status.st_mode ^ step.contents[0].items[0][1]) & 0o777:
            return
        for change in self._past.later(path, ticket):
            if change.is_sure and change.old.sight == FOLDER:
                raise self._too_early(step, path, f"changed it at {change.line}")
        if status and (look := self._looks.too_early(path, ticket, is_new_or_gone=False)):
            raise self._too_early(step, path, f"used it at {look.line}")

    def _make_all(self, steps: list[_Step]) -> None:
        """Take one task's. A folder gets its time once it is filled."""
        for step in steps if steps[0].report.floor < 0 else ():
            self._renew_copied_time(step)
        with keeping_undeclared_links([step.write for step in steps]):
            for step in steps:
                self._make(step)
        for write, stamp in ((step.write, step.contents[-1].stamps.get("")) for step in steps):
            is_dated = write.deed is Deed.MAKE_FOLDER and write.mtime_ns is not None
            if not (is_dated or stamp) or self._table.covers(write.path):
                continue
            if stamp and stamp.owner:
                tree.set_owner(write.path, stamp.owner)
            if is_dated and write.mtime_ns is not None:
                with suppress(OSError):  # Only its owner can.
                    utime(write.path, ns=(write.mtime_ns, write.mtime_ns))

    def _renew_copied_time(self, step: _Step) -> None:
        """A file that is written in each run has a new time, and so must a done task's copy."""
        if source := step.times.get(step.write.mtime_ns or 0):
            held = self._past.at(source, step.report.ticket)
            status = sights.status_of(held.place) if held.place else None
            when = status.st_mtime_ns if status else held.mtime_ns
            step.write.mtime_ns = when or step.write.mtime_ns

    def _make(self, step: _Step) -> None:
        path, deed, sight = step.write.path, step.write.deed, step.write.sight
        stamp = step.contents[0].stamps.get("", tree.FRESH)
        if self._twins and (deed is Deed.REMOVE or stamp.is_replaced):
            self._twins.forget(path)
        elif self._twins and deed is not Deed.MAKE_FOLDER:
            self._twins.join([path])
        ticket, status = step.report.ticket, sights.status_of(path)
        if deed is Deed.MAKE_FOLDER:
            self._make_folder(step)
            return
        base, read = self._large.pop(path, None), step.reads.get(path)
        if not status or status.st_nlink > 1:  # An earlier step may have used another name.
            base = None
        if status and deed is not Deed.APPEND and read and not read.is_listing:
            base = Base({"": tree.item_of("", status)}, is_linked=True)
            now = self._past.viewer.sight(path, status)
            if now.size != read.sight.size or now.digest not in (0, read.sight.digest):
                raise self._refusal(step, path, _UNSEEN.format("Another program has changed it"))
        is_alike = deed is Deed.PUT and status is not None and status.st_size == sight.size
        if restamps(step.write, step.contents[0], status):
            self._written.restamped.add(path)
            is_alike = False
        is_same = (
            is_alike and self._past.viewer.sight(path, status, whole=True).digest == sight.digest
        )
        if is_same and touches(step.write):
            self._written.touch(path, ticket)
        if is_same and sight.size > _LARGEST_DATED_BYTES and step.report.floor < 0:
            return  # Its readers know it by its time, which a resumed run must not change.
        gone = self._before_removal(step) if deed is Deed.REMOVE else [path]
        if deed is not Deed.REMOVE and status and S_ISDIR(status.st_mode):
            raise self._refusal(step, path, _UNSEEN.format("That is now a folder"))
        span, when = self._dates.of(path, ticket), step.write.mtime_ns
        changed_ns = span[-1] - len(span) * step.later // self._ranks
        when = changed_ns if when is None else when
        if deed is Deed.APPEND:
            self._disk.append(path, step.contents, when)
        else:
            layer = Layer("", step.contents[0], range(when, when + 1))
            self._disk.publish(path, [layer], guarded=status is None, base=base)
        show_file(path, when, changed_ns)
        self._past.saw_task_write(path)
        if is_same and touches(step.write) and (look := self._looks.asked_after(path, ticket)):
            raise self._too_early(step, path, f"used it at {look.line}")
        # A listing shows which names are links.
        is_kept = status and S_ISLNK(status.st_mode) == (sight.shape is sights.Shape.LINK)
        self._record(step, [] if is_same else gone, is_new_or_gone=not is_kept or sight == MISSING)

    def _make_folder(self, step: _Step) -> None:
        path, ticket, mode = step.write.path, step.report.ticket, step.contents[0].items[0][1]
        changes = self._past.later(path, ticket)
        self._past.saw_folder_made(path)
        self._disk.saw_folder_made(path)
        if self._table.covers(path):
            self._past.unmade[path] = ticket, mode
            return
        if is_new := not is_folder(path):
            self._disk.make_folder(path, mode)
            self._record(step, [] if changes else [path], is_new_or_gone=True)
        now = S_IMODE(lstat(path).st_mode)
        if (found := step.write.found_mode) is not None:
            mode = S_IMODE(mode) | now & ~found & S_ISGID  # A private folder does not inherit that.
        elif is_new:
            mode = now & (mode | ~S_IWUSR)
        else:
            return
        if not mode & S_IWUSR:
            self._disk.protectors[path] = ticket
        if not mode & S_IWUSR or (not is_new and mode != now):
            self._written.set_modes.add(path)
        self._modes[path] = mode, ticket
        if mode | S_IRWXU != now:
            os.chmod(path, mode | S_IRWXU)

    def _before_removal(self, step: _Step) -> list[str]:
        """Return all that is to go. The task must have seen each name, as it emptied a folder."""
        found = [(step.write.path + name, status) for name, status in tree.walk(step.write.path)]
        if len(found) > 1:
            for folder in (path for path, status in found if S_ISDIR(status.st_mode)):
                names, read = sights.names_in(folder), step.reads.get(folder)
                names.difference_update(read.declared_names if read else ())
                is_watched = not ("/__pycache__" in folder or "/.tessel-" in folder)
                is_seen = not names or (read and read.sight == sights.listing(names))
                if is_watched and not is_seen and not is_untracked(folder):
                    raise self._refusal(step, folder, _UNSEEN.format("Something is in it"))
        for path, _ in found:
            self._modes.pop(path, None)
        return [path for path, _ in found]

    def _record(self, step: _Step, paths: list[str], *, is_new_or_gone: bool) -> None:
        """This comes after the change, so that it misses no look that came before."""
        for path in paths:
            self._written.add(path, step.report.ticket, is_new_or_gone=is_new_or_gone)
            look = self._looks.too_early(path, step.report.ticket, is_new_or_gone=is_new_or_gone)
            if step.write.sight.shape is sights.Shape.LINK:
                look = look or self._looks.passed_after(path, step.report.ticket)
            if look:
                raise self._too_early(step, path, f"used it at {look.line}")

    def _too_early(self, step: _Step, path: str, deed: str) -> JobStopped:
        mode = "ReadWriteDir" if step.write.sets_folder_mode else "WriteFile"
        stop = self._refusal(
            step,
            path,
            f"The script {deed}, before the task had run. Give the task a {mode} parameter for"
            " it, or call tessel.barrier() before that line",
        )
        if step.write.sets_folder_mode:
            blame(str(stop), step.report.site)
        return stop

    def _refusal(self, step: _Step, path: str, why: str) -> JobStopped:
        verb = "removes" if step.write.deed is Deed.REMOVE else "writes"
        return JobStopped(
            f"{self._call(step.report)} {verb} {shown(path)} without declaring it. {why}"
        )

    def _call(self, report: Report) -> str:
        site = self._sites.by_number[report.site]
        return f"the task {site.name}, called at {site.file}:{site.line},"
