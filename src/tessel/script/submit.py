"""Submitting a call, and renaming what it writes.

Nearly every call only reads, or writes one thing that an earlier task made or wrote. Those take a
short way. All others, and any of those that meets an alias, are planned by `tessel.script.plan`.
"""

from collections.abc import Mapping, Sequence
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
    cell_of,
    for_each_written,
)
from tessel.script.replays import Replays
from tessel.script.sites import Site, Sites
from tessel.values import builtin, tree
from tessel.values.calls import PackedTask, Packer
from tessel.values.flat import FlatCalls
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


class Form:
    """A task, and one shape of call."""

    def __init__(
        self, packed: PackedTask, results: int, shape: Shape, keys: Sequence[int | str]
    ) -> None:
        """`keys` has the position or keyword of each argument."""
        self.packed, self.results, self.shape = packed, results, shape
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
        self.flat = FlatCalls(packed, keys, list(self.slots), self.sole and self.sole.key)


def _replaced(
    args: tuple[Any, ...], kwargs: dict[str, Any], marks: Mapping[Any, object]
) -> tuple[tuple[Any, ...], dict[str, Any]]:
    positional, keywords = [*args], {**kwargs}
    for key, mark in marks.items():
        (positional if type(key) is int else keywords)[key] = mark
    return tuple(positional), keywords


class Submitter:
    def __init__(
        self, link: Link, waiter: "Waiter", sites: Sites, files: Files, output: Output
    ) -> None:
        self._link, self._waiter, self._objects = link, waiter, waiter.objects
        self._files, self._before_call = files, output.before_call
        self._reader = Reader(waiter.objects)
        self.packer = Packer(link, self._reader.refer, waiter.aliases.note_call)
        replay = self.packer.task(builtin.replay, results=0)
        self.replays = Replays(link, replay, sites, output)
        self._empty_replay = Form(replay, 0, Shape.writing_first(_READ_WRITE), [0])

    def submit(
        self, form: Form, site: Site, args: tuple[Any, ...], kwargs: dict[str, Any]
    ) -> tuple[int, Any, bool]:
        """Return the ticket, the argument behind each object output, and whether to wait."""
        reader = self._reader
        try:
            if form.only_reads:
                self._before_call()
                ticket = form.flat.submit(site.number, args, kwargs)
                return ticket or form.packed.submit(site.number, args, kwargs), (), False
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
        # This may sync, so it comes before the look at what is pending.
        files = self._describe(form, args, kwargs) if form.paths else None
        if form.sole is None:
            return self._send_short(form, site, args, kwargs, 0, files), (), False
        key, _, mode, depth = form.sole
        item = args[key] if type(key) is int else kwargs[key]  # type: ignore[index]
        if depth:
            return None
        if type(item) is Future and (version := item._tessel_version):
            if mode is _ACCUMULATE or item._tessel_value is not PENDING:
                return None
            ticket = self._send_short(form, site, args, kwargs, version, files)
            set_version(item, ticket + 1 + form.results)
            self._link.drop(version)
            return ticket, (item,), False
        held = self._objects.held.get(id(item))
        if held is None or (cell := cell_of(held)) is None:
            return None
        if mode is _ACCUMULATE and cell.logs:  # With logs waiting, no read of it can go unseen.
            recorder = Recorder()
            marked = _replaced(args, kwargs, {**form.slots, key: recorder})
            ticket = self._send(form, site, *marked, ([recorder],), files)
            if self.replays.add(cell, ticket + 1 + form.results, site):
                self.replays.submit_due([cell])
        elif mode is _READ_WRITE and not cell.logs:
            self._reader.continued, version = cell, cell.version
            ticket = self._send_short(form, site, args, kwargs, version, files)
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
        given.update(form.slots)
        plan = Plan(self._objects, aliased)
        for key, _, mode, depth in form.shape.objects:
            given[key] = for_each_written(given[key], mode, depth, plan.write)
        if plan.finish():
            self._reader.plan = plan
        return self._send(form, site, *form.shape.gather(given), plan.writes, files), plan

    def _describe(self, form: Form, positional: Any, keywords: Any) -> tuple[bytes, list[int], int]:
        uses = []
        for key, mode in form.paths:
            uses.append((mode, positional[key] if type(key) is int else keywords[key]))
        return self._files.describe(uses)

    def _send_short(
        self, form: Form, site: Site, args: tuple[Any, ...], kwargs: Any, version: int, files: Any
    ) -> int:
        """Send a call that still has its paths, and that writes `version` unless that is 0."""
        self._before_call()
        if not (ticket := form.flat.submit(site.number, args, kwargs, version, files)):
            marks = {**form.slots, form.sole.key: Ref(version)} if form.sole else form.slots
            args, kwargs = _replaced(args, kwargs, marks)
            writes = (version,) if version else ()
            ticket = form.packed.submit(site.number, args, kwargs, writes, files)
        if files:
            self._files.commit(ticket, self._link.next_ticket)
        return ticket

    def _send(self, form: Form, site: Site, args: Any, kwargs: Any, writes: Any, files: Any) -> int:
        self._before_call()
        ticket = form.packed.submit(site.number, args, kwargs, writes, files)
        if files:
            self._files.commit(ticket, self._link.next_ticket)
        return ticket

    def _rename(self, plan: Plan, first: int, site: Site) -> bool:
        """Give what a call writes its new versions. Return whether the call must wait."""
        drop, must_wait = self._link.drop, site.has_escapes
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
                    must_wait = has_escapes(site, members, self._objects.blocks) or must_wait
                    self._objects.add(cell, members)
                elif self.replays.add(cell, version, site):
                    due.append(cell)
        if due:
            self.replays.submit_due(due)
        return must_wait
