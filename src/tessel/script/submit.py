"""Submitting a call, and renaming what it writes.

Nearly every call only reads, or writes one thing that an earlier task made or wrote. Those take a
short way. All others, and any of those that meets an alias, are planned by `tessel.script.plan`.
"""

from typing import TYPE_CHECKING, Any

from tessel.script.cell import Cell
from tessel.script.escapes import has_escapes
from tessel.script.files import Files
from tessel.script.future import PENDING, Future, set_version
from tessel.script.link import Link
from tessel.script.modes import Mode, Shape
from tessel.script.output import Output
from tessel.script.plan import (
    Aliased,
    NeedsCell,
    NeedsRelease,
    NeedsReplay,
    Plan,
    Reader,
    Replan,
    for_each_written,
)
from tessel.script.replays import Replays
from tessel.script.sites import Site, Sites
from tessel.values import builtin, tree
from tessel.values.calls import PackedTask, Packer
from tessel.values.marks import Recorder, Ref, Slot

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
_new = tuple.__new__


class Form:
    """A task, and one shape of call."""

    __slots__ = ("is_simple", "only_reads", "packed", "paths", "results", "shape", "sole")

    def __init__(self, packed: PackedTask, results: int, shape: Shape) -> None:
        self.packed, self.results, self.shape = packed, results, shape
        self.paths = [
            (use.key, _PATH_MODES[use.mode], Slot(index)) for index, use in enumerate(shape.paths)
        ]
        self.only_reads = not (shape.objects or shape.paths)
        #: Whether it writes one object at most, and every argument with a mode is given as it is.
        self.is_simple = len(shape.objects) <= 1 and not (
            shape.more_args or shape.more_kwargs or shape.tuples
        )
        self.sole = shape.objects[0] if shape.objects else None


class Submitter:
    def __init__(
        self, link: Link, waiter: "Waiter", sites: Sites, files: Files, output: Output
    ) -> None:
        self._link, self._waiter, self._objects = link, waiter, waiter.objects
        self._files, self._before_call = files, output.before_call
        self._reader = Reader(waiter.objects, waiter.aliases.note_read)
        self.packer = Packer(link, self._reader.refer)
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
                return form.packed.submit(site.number, args, kwargs), (), False
            if form.is_simple and (done := self._continue(form, site, args, kwargs)):
                return done
        except Replan:
            pass
        finally:
            if reader.continued or reader.lent or reader.hashed:
                reader.end_call()
        return self._submit_with_plan(form, site, args, kwargs)

    def _continue(
        self, form: Form, site: Site, args: tuple[Any, ...], kwargs: dict[str, Any]
    ) -> tuple[int, Any, bool] | None:
        """The short way. Return None if it does not apply."""
        positional: Any = [*args]
        keywords: Any = dict(kwargs) if kwargs else None
        # This may sync, so it comes before the look at what is pending.
        files = self._describe(form, positional, keywords) if form.paths else None
        if form.sole is None:
            return self._send(form, site, positional, keywords, (), files), (), False
        key, _, mode, depth = form.sole
        box = positional if type(key) is int else keywords
        item = box[key]
        if depth:
            return None
        if type(item) is Future and (version := item._tessel_version):
            if mode is _ACCUMULATE or item._tessel_value is not PENDING or item._tessel_loan:
                return None
            ticket = self._send(form, site, positional, keywords, (version,), files)
            set_version(item, ticket + 1 + form.results)
            self._link.drop(version)
            return ticket, (item,), False
        held = self._objects.held.get(id(item))
        if held is None or (cell := held.cell) is None or held.index or cell.covered:
            return None
        if mode is _ACCUMULATE and cell.logs:  # With logs waiting, no read of it can go unseen.
            box[key] = recorder = Recorder()
            ticket = self._send(form, site, positional, keywords, ([recorder],), files)
            if self.replays.add(cell, ticket + 1 + form.results, site):
                self.replays.submit_due([cell])
        elif mode is _READ_WRITE and not cell.logs:
            self._reader.continued, version = cell, cell.version
            box[key] = _new(Ref, (version, 0))
            ticket = self._send(form, site, positional, keywords, (version,), files)
            cell.version = ticket + 1 + form.results
            self._link.drop(version)
        else:
            return None
        return ticket, (item,), site.has_escapes

    def _submit_with_plan(
        self, form: Form, site: Site, args: tuple[Any, ...], kwargs: dict[str, Any]
    ) -> tuple[int, Any, bool]:
        aliased: list[object] | None = None  # Once known to be: the read arguments involved.
        while True:
            try:
                try:
                    ticket, plan = self._try_plan(form, site, args, kwargs, aliased)
                finally:
                    self._reader.end_call()
                return ticket, plan.items, self._rename(plan, ticket + 1 + form.results, site)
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
        args: tuple[Any, ...],
        kwargs: dict[str, Any],
        aliased: list[object] | None,
    ) -> tuple[int, Plan]:
        given = form.shape.spread(args, kwargs)
        files = self._describe(form, given, given) if form.paths else None
        plan = Plan(self._objects, aliased)
        for key, _, mode, depth in form.shape.objects:
            given[key] = for_each_written(given[key], mode, depth, plan.write)
        if plan.finish():
            self._reader.plan = plan
        return self._send(form, site, *form.shape.gather(given), plan.writes, files), plan

    def _describe(self, form: Form, positional: Any, keywords: Any) -> tuple[bytes, list[int], int]:
        """Take the paths out of a call's arguments."""
        uses = []
        inputs: list[int] = []
        for key, mode, slot in form.paths:
            box = positional if type(key) is int else keywords
            uses.append((mode, box[key]))
            box[key] = slot
        description, outputs = self._files.describe(uses, inputs)
        return description, inputs, outputs

    def _send(self, form: Form, site: Site, args: Any, kwargs: Any, writes: Any, files: Any) -> int:
        self._before_call()
        ticket = form.packed.submit(site.number, args, kwargs, writes, files)
        if files:
            self._files.commit(ticket, self._link.next_ticket - ticket - 1)
        return ticket

    def _rename(self, plan: Plan, first: int, site: Site) -> bool:
        """Give what a call writes its new versions. Return whether the call must wait."""
        drop, must_wait = self._link.drop, site.has_escapes
        due: list[Cell] = []
        for version, output in enumerate(plan.outputs, first):
            if type(output) is Future:
                if output._tessel_loan is not None:
                    self._waiter.aliases.note_write(output)
                drop(output._tessel_version)
                set_version(output, version)
            elif isinstance(output, Cell):
                drop(output.version)
                output.version = version
            elif isinstance(output, tuple):
                cell, members = output
                if members is not None:
                    cell.version = version
                    must_wait = has_escapes(site, members, self._objects.blocks) or must_wait
                    self._objects.add(cell, members)
                elif self.replays.add(cell, version, site):
                    due.append(cell)
        if due:
            self.replays.submit_due(due)
        return must_wait
