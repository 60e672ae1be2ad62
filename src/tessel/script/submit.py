"""Submitting a call, and renaming what it writes.

Nearly every call only reads, or writes one thing that an earlier task made or wrote. Those take a
short way. All others, and any of those that meets an alias, are planned by `tessel.script.plan`.
"""

from typing import TYPE_CHECKING, Any

from tessel.script.cell import Cell
from tessel.script.escapes import has_escapes
from tessel.script.files import Files
from tessel.script.files.describe import UnusualPaths
from tessel.script.future import Future, pending_version, set_version
from tessel.script.link import Link
from tessel.script.modes import Mode, Shape
from tessel.script.output import Output
from tessel.script.path_containers import take_apart
from tessel.script.plan import (
    Aliased,
    NeedsCell,
    NeedsRelease,
    NeedsReplay,
    Plan,
    Reader,
    Replan,
    blank_for,
    cell_of,
    for_each_written,
    unwrap,
)
from tessel.script.replays import Replays
from tessel.script.sites import Site, Sites
from tessel.values import builtin, tree
from tessel.values.calls import (
    NO_FILES,
    WRITTEN_OBJECT,
    WRITTEN_VERSION,
    Known,
    PackedTask,
    Packer,
    Writes,
)
from tessel.values.calls import Files as CallFiles
from tessel.values.catalog import catalog
from tessel.values.encoder import Encoder
from tessel.values.marks import Recorder, Slot

if TYPE_CHECKING:
    from tessel.script.waits import Waiter

_PATH_MODES = {
    Mode.READ_FILE: tree.READ,
    Mode.WRITE_FILE: tree.WRITE,
    Mode.READ_WRITE_FILE: tree.READ | tree.WRITE,
    Mode.READ_DIR: tree.READ | tree.DIRECTORY,
    Mode.WRITE_DIR: tree.WRITE | tree.DIRECTORY,
    Mode.READ_WRITE_DIR: tree.READ | tree.WRITE | tree.DIRECTORY,
}
_ACCUMULATE, _READ_WRITE = Mode.ACCUMULATE, Mode.READ_WRITE
_RECORDING = ([Recorder()],)


class Form:
    """A task, and one shape of call."""

    def __init__(self, packed: PackedTask, results: int, shape: Shape) -> None:
        self.packed, self.shape = packed, shape
        self.first_written = 1 + results  #: That version, counted from the ticket.
        self.paths = [
            (use.key, _PATH_MODES[use.mode] | tree.DATED * (use.key in shape.dated))
            for use in shape.paths
        ]
        self.slots = {use.key: Slot(index) for index, use in enumerate(shape.paths)}
        self.only_reads = not (shape.objects or shape.paths)
        #: Whether it writes one object at most, and every argument with a mode is given as it is.
        self.is_simple = len(shape.objects) <= 1 and not (
            shape.more_args or shape.more_kwargs or shape.tuples
        )
        self.sole = shape.objects[0] if shape.objects else None
        #: What stands for those arguments, if the call reads the object's version, and if not.
        self.continuing: Known = {key: Encoder().node(slot) for key, slot in self.slots.items()}
        self.replacing = dict(self.continuing)
        if self.sole is not None:
            self.continuing[self.sole.key] = WRITTEN_VERSION
            self.replacing[self.sole.key] = WRITTEN_OBJECT


class Submitter:
    def __init__(
        self, link: Link, waiter: "Waiter", sites: Sites, files: Files, output: Output
    ) -> None:
        self._link, self._waiter, self._objects = link, waiter, waiter.objects
        self._files, self._before_call = files, output.before_call
        self._drop, self._held = link.drop, waiter.objects.held
        self._reader = Reader(waiter.objects)
        self.packer = Packer(link, self._reader.refer, waiter.aliases.note_call)
        link.on_dropped.append(self.packer.holdings.forget)
        replay = self.packer.task(builtin.replay, results=0)
        self.replays = Replays(link, replay, sites, output)
        self._empty_replay = Form(replay, 0, Shape.writing_first(_READ_WRITE))

    def submit(
        self, form: Form, site: Site, args: tuple[Any, ...], kwargs: dict[str, Any]
    ) -> tuple[int, Any, bool]:
        """Return the ticket, the argument behind each object output, and whether to wait."""
        reader = self._reader
        try:
            if form.only_reads:
                self._before_call()
                return form.packed.submit_reading(site.number, args, kwargs), (), False
            if form.is_simple and (done := self._continue(form, site, args, kwargs)):
                return done
        except (Replan, UnusualPaths):
            pass
        finally:
            reader.continued = None
            if reader.lent or reader.hashed:
                reader.end_call()
        return self._submit_with_plan(form, site, args, kwargs)

    def _continue(
        self, form: Form, site: Site, args: tuple[Any, ...], kwargs: dict[str, Any]
    ) -> tuple[int, Any, bool] | None:
        """The short way. Return None if it does not apply."""
        # This may sync, so it comes before the look at what is pending.
        files = self._files.describe(form.paths, args, kwargs) if form.paths else NO_FILES
        if form.sole is None:
            return self._send(form, site, args, kwargs, (), files, form.continuing), (), False
        key, _, mode, depth = form.sole
        item = args[key] if type(key) is int else kwargs[key]  # type: ignore[index]
        if depth:
            return None
        if type(item) is Future:
            if version := pending_version(item):
                if mode is _ACCUMULATE:
                    return None
                ticket = self._send(form, site, args, kwargs, (version,), files, form.continuing)
                set_version(item, ticket + form.first_written)
                self._drop(version)
                return ticket, (item,), False
            item = unwrap(item)
        held = self._held.get(id(item))
        if held is None or (cell := cell_of(held)) is None:
            return None
        if mode is _ACCUMULATE and cell.logs:  # With logs waiting, no read of it can go unseen.
            ticket = self._send(form, site, args, kwargs, _RECORDING, files, form.replacing)
            if self.replays.add(cell, ticket + form.first_written, site):
                self.replays.submit_due([cell])
        elif mode is _ACCUMULATE or cell.logs:
            return None
        else:
            blank = None if mode is _READ_WRITE else blank_for(cell)
            self._reader.continued, self._reader.is_replaced = cell, blank is not None
            if blank is None:
                ticket = self._send(
                    form, site, args, kwargs, (cell.version,), files, form.continuing
                )
            else:
                ticket = self._send(form, site, args, kwargs, ([blank],), files, form.replacing)
            if mode is not _READ_WRITE:
                self._waiter.aliases.note_overwrite(cell.version)
            version, cell.version = cell.version, ticket + form.first_written
            self._drop(version)
            if catalog.is_tracking and cell.is_plain:
                self.packer.holdings.forget([cell.version])
        return ticket, (item,), site.has_escapes

    def _submit_with_plan(
        self, form: Form, site: Site, args: tuple[Any, ...], kwargs: dict[str, Any]
    ) -> tuple[int, Any, bool]:
        aliased: list[object] | None = None  # Once known to be: the read arguments involved.
        given, slots = form.shape.spread(args, kwargs), dict[int | str, object](form.slots)
        while True:
            try:
                try:
                    ticket, plan = self._try_plan(form, site, given, slots, aliased)
                finally:
                    self._reader.end_call()
                return ticket, plan.items, self._rename(plan, ticket + form.first_written, site)
            except UnusualPaths:
                for key, slot in slots.items():
                    given[key], slots[key] = take_apart(given[key], slot, self._files.plain)
            except NeedsReplay:
                self.replays.submit()
            except NeedsRelease as need:
                if need.shared:
                    site.advise_on_sharing(need.instances[0])
                self._waiter.release(need.instances)
            except NeedsCell as need:
                # An accumulator gets onto the cluster by a task that writes it and changes nothing.
                self._submit_with_plan(self._empty_replay, site, (need.instance,), {})
                self.replays.submitted += 1
            except Aliased as need:
                aliased = [*(aliased or ()), *need.readers]

    def _try_plan(
        self,
        form: Form,
        site: Site,
        given: dict[Any, Any],
        slots: dict[int | str, object],
        aliased: list[object] | None,
    ) -> tuple[int, Plan]:
        """`slots` has what the task gets in place of each argument with paths."""
        files = self._files.describe(form.paths, given, given) if form.paths else NO_FILES
        given = given | slots
        plan = Plan(self._objects, aliased)
        for key, _, mode, depth in form.shape.objects:
            given[key] = for_each_written(given[key], mode, depth, plan.write, plan.note_copy)
        if plan.finish():
            self._reader.plan = plan
        args, kwargs = form.shape.gather(given)
        return self._send(form, site, args, kwargs, tuple(plan.writes), files, {}), plan

    def _send(
        self,
        form: Form,
        site: Site,
        args: tuple[Any, ...],
        kwargs: dict[str, Any],
        writes: Writes,
        files: CallFiles,
        known: Known,
    ) -> int:
        self._before_call()
        ticket = form.packed.submit(site.number, args, kwargs, writes, files, known)
        if files is not NO_FILES:
            self._files.commit(ticket, self._link.next_ticket)
        return ticket

    def _rename(self, plan: Plan, first: int, site: Site) -> bool:
        """Give what a call writes its new versions. Return whether the call must wait."""
        drop, must_wait = self._link.drop, site.has_escapes or plan.has_records
        due: list[Cell] = []
        for version, output in enumerate(plan.outputs, first):
            if type(output) is Future:
                drop(output._tessel_version)
                set_version(output, version)
            elif isinstance(output, Cell):
                self._waiter.aliases.note_overwrite(output.version)
                drop(output.version)
                output.version = version
            elif isinstance(output, tuple):
                cell, members = output
                if members is not None:
                    cell.version = version
                    must_wait |= has_escapes(site, members, self._objects.blocks)
                    must_wait |= site.has_finalizers(members)
                    self._objects.add(cell, members)
                elif self.replays.add(cell, version, site):
                    due.append(cell)
        if due:
            self.replays.submit_due(due)
        return must_wait
