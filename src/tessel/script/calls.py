"""Submitting calls. This is the hot path: what can be is worked out once per task or per site."""

import array
import threading
import time
from types import FrameType
from typing import TYPE_CHECKING, Any

import numpy as np

from tessel.script import loader, native, sources
from tessel.script.aliases import Loan
from tessel.script.cell import Cell
from tessel.script.containers import ATOMS, Search
from tessel.script.escapes import has_escapes
from tessel.script.files import Files
from tessel.script.future import Future, make_future, set_value, set_version
from tessel.script.link import Link
from tessel.script.modes import Mode, Shape, Use
from tessel.script.output import Output
from tessel.script.plan import (
    Aliased,
    NeedsCell,
    NeedsRelease,
    NeedsReplay,
    Plan,
    Reader,
    for_each_written,
    unwrap,
)
from tessel.script.sites import Site, Sites
from tessel.script.tasks import Task
from tessel.values import builtin, tree
from tessel.values.calls import PackedTask, Packer
from tessel.values.catalog import catalog
from tessel.values.codec import encode
from tessel.values.marks import Ref, Slot

if TYPE_CHECKING:
    from tessel.script.waits import Waiter

#: Updates are replayed when one accumulator has this many, and after this many in all. Counts, not
#: times or sizes, so that every run of a script submits the same tasks.
_LOGS_PER_REPLAY, _LOGS_IN_ALL = 64, 2048
_NO_USES = Shape([], [], (), {}, {})
_WRITES_FIRST = _NO_USES._replace(objects=[Use(0, "target", Mode.READ_WRITE, each=False)])
_PATH_MODES = {
    Mode.READ_FILE: tree.READ,
    Mode.WRITE_FILE: tree.WRITE,
    Mode.READ_WRITE_FILE: tree.READ | tree.WRITE,
    Mode.READ_DIR: tree.READ | tree.DIRECTORY,
    Mode.WRITE_DIR: tree.WRITE | tree.DIRECTORY,
    Mode.READ_WRITE_DIR: tree.READ | tree.WRITE | tree.DIRECTORY,
}


class Prepared:
    """What all calls of one task share."""

    __slots__ = ("lends", "packed", "results", "returned", "returned_array", "shapes", "sites")

    def __init__(self, task: Task, packer: Packer) -> None:
        cores, memory, timeout, retries, returns = task.options
        #: How many futures a call gives as a tuple, or 0 if it gives a single one.
        self.results = returns if returns and returns > 1 else 0
        self.packed = packer.task(
            task.function,
            results=self.results or 1,
            split=bool(self.results),
            cores=cores,
            memory=memory,
            timeout=timeout,
            retries=retries,
        )
        code = getattr(task.function, "__code__", None)
        #: The parameter whose argument is sure to be the result: always, and if it is an array.
        self.returned, self.returned_array = (
            (code and not self.results and sources.returned_parameter(code, in_place=kept)) or ""
            for kept in (False, True)
        )
        #: Whether any other argument might be, or be part of, the result.
        self.lends = not self.returned and (not code or sources.may_return_an_argument(code))
        self.shapes: dict[object, Shape] = {}
        self.sites: dict[int, Site] = {}  # By offset in the calling code.


class Caller:
    def __init__(
        self,
        link: Link,
        waiter: "Waiter",
        sites: Sites,
        files: Files,
        output: Output,
        lock: threading.RLock,
    ) -> None:
        self.helper_tasks = 0  #: How many of the submitted tasks are not the user's.
        self.first_call = self.last_call = 0.0
        self._link, self._waiter, self._objects, self._sites = link, waiter, waiter.objects, sites
        self._files, self._output, self._lock = files, output, lock
        self._aliases, self._look_for_draws = waiter.aliases, waiter.draws.look
        self._reader = Reader(waiter.objects)
        self._packer = Packer(link, self._reader.refer)
        self._replay = self._packer.task(builtin.replay, results=0)
        self._identity = self._packer.task(builtin.identity)
        self._unreplayed: dict[Cell, None] = {}
        self._logs = 0
        self._noticed = False

    def call(
        self, task: Task, args: tuple[Any, ...], kwargs: dict[str, Any], caller: FrameType
    ) -> Any:
        with self._lock:
            prepared = task.prepared or self._prepare(task)
            site = prepared.sites.get(caller.f_lasti)
            if site is None or site.code is not caller.f_code:
                site = self._find_site(task, prepared, caller)
            key = (len(args), *kwargs) if kwargs else len(args)
            shape = prepared.shapes.get(key) or prepared.shapes.setdefault(
                key, task.shape(args, kwargs)
            )
            self._look_for_draws(self._link.next_ticket)
            ticket, plan = self._submit(prepared.packed, site, shape, args, kwargs)
            cells: list[Cell] = []
            waits, loan = False, None
            if plan is not None and plan.outputs:
                waits = self._rename(plan, ticket + 1 + (prepared.results or 1), site, cells)
            if (prepared.lends or (plan and plan.items and len(args) + len(kwargs) > 1)) and (
                kwargs or not ATOMS.issuperset(map(type, args))
            ):
                values, written = (*args, *kwargs.values()), plan.items if plan else []
                loan = self._aliases.lend(site, values, kwargs, written, ticket)
            result: Any
            if prepared.results:
                result = tuple(map(make_future, range(ticket + 1, ticket + 1 + prepared.results)))
                self._aliases.lend_results(loan or Loan(site, [], ()), result)
            else:
                result = make_future(ticket + 1, loan if prepared.lends else None)
                if (place := shape.keys.get(prepared.returned_array)) is not None:
                    argument = unwrap(args[place] if type(place) is int else kwargs[str(place)])
                    if prepared.returned or native.real_type(argument) is np.ndarray:
                        set_value(result, argument)
            self.last_call = time.perf_counter()
            if site.may_wait and not waits:
                waits = site.is_direct or self._waits_for_try(site, caller)
        return self._waiter.wait_for_call(result, ticket, cells) if waits else result

    def put(self, value: object, caller: FrameType) -> Future:
        with self._lock:
            search = Search(paths=False)
            search.add((value,))
            if not (search.met_future or search.trapped):
                return make_future(self._link.put(encode([value])))
            # Some of it may be on the cluster already, so a task puts it together.
            site = self._sites.find(caller, "put")
            ticket, _ = self._submit(self._identity, site, _NO_USES, (value,), {})
            self.helper_tasks += 1
            return make_future(ticket + 1)

    def replay(self, cells: list[Cell] | None = None) -> None:
        """Submit the tasks that apply pending `Accumulate` updates: these cells', or all."""
        for cell in list(self._unreplayed) if cells is None else cells:
            if not (logs := cell.logs):
                continue
            self._output.before_call()
            args = (Ref(cell.version), *map(Ref, logs))
            ticket = self._replay.submit(cell.sites[0], args, None, [cell.version])
            for version in cell.version, *logs:
                self._link.drop(version)
            if len(set(cell.sites)) > 1:
                self._sites.of_replays[ticket] = array.array("i", cell.sites)
            cell.version, cell.logs, cell.sites = ticket + 1, [], []
            del self._unreplayed[cell]
            self.helper_tasks += 1

    def _find_site(self, task: Task, prepared: Prepared, caller: FrameType) -> Site:
        site = prepared.sites[caller.f_lasti] = self._sites.find(caller, task.name)
        site.function = task.function
        if loader.is_ungated(caller) and self._notice_ungated(site):
            site.is_direct = site.may_wait = True
        return site

    def _prepare(self, task: Task) -> Prepared:
        self.first_call = self.first_call or time.perf_counter()
        task.prepared = Prepared(task, self._packer)
        return task.prepared

    def _submit(
        self,
        packed: PackedTask,
        site: Site,
        shape: Shape,
        args: tuple[Any, ...],
        kwargs: dict[str, Any],
    ) -> tuple[int, Plan | None]:
        aliased: list[object] | None = None  # Once known to be: the read arguments involved.
        reader = self._reader
        while True:
            try:
                try:
                    if shape.objects or shape.paths:
                        return self._submit_with_modes(packed, site, shape, args, kwargs, aliased)
                    self._output.before_call()
                    return packed.submit(site.number, args, kwargs), None
                finally:
                    if reader.plan or reader.lent or reader.hashed:
                        reader.end_call()
            except NeedsReplay:
                self.replay()
            except NeedsRelease as need:
                if need.shared:
                    self._advise_on_sharing(site, need.instances[0])
                self._waiter.release(need.instances)
            except NeedsCell as need:
                self._start_accumulator(need.instance, site)
            except Aliased as need:
                aliased = [*(aliased or ()), *need.readers]

    def _submit_with_modes(
        self,
        packed: PackedTask,
        site: Site,
        shape: Shape,
        args: tuple[Any, ...],
        kwargs: dict[str, Any],
        aliased: list[object] | None,
    ) -> tuple[int, Plan | None]:
        positional: Any = [*args, *shape.more_args]
        keywords: Any = {**kwargs, **shape.more_kwargs} if kwargs or shape.more_kwargs else None
        uses = []
        for key, _, mode, _ in shape.paths:
            box = positional if type(key) is int else keywords
            uses.append((_PATH_MODES[mode], box[key]))
            box[key] = Slot(len(uses) - 1)
        files = None
        if uses:
            inputs: list[int] = []
            description, outputs = self._files.describe(uses, inputs)
            files = description, inputs, outputs
        plan = Plan(self._objects, aliased)
        for key, _, mode, each in shape.objects:
            box = positional if type(key) is int else keywords
            box[key] = for_each_written(box[key], mode, each, plan.write)
        if plan.finish():
            self._reader.plan = plan
        self._output.before_call()
        ticket = packed.submit(site.number, tuple(positional), keywords, plan.writes, files)
        if files:
            self._files.commit(ticket, self._link.next_ticket - ticket - 1)
        return ticket, plan

    def _rename(self, plan: Plan, version: int, site: Site, cells: list[Cell]) -> bool:
        """Give what a call writes its new versions. Return whether the call must wait."""
        drop, escapes, logged = self._link.drop, False, False
        for output in plan.outputs:
            if type(output) is Future:
                if output._tessel_loan is not None:
                    self._aliases.note_write(output)
                drop(output._tessel_version)
                set_version(output, version)
            elif type(output) is Cell:
                drop(output.version)
                output.version = version
                cells.append(output)
            else:
                cell, members = output  # type: ignore[misc,attr-defined]
                cells.append(cell)
                if members is None:
                    self._log(cell, version, site)
                    logged = True
                else:
                    cell.version = version
                    escapes = has_escapes(site, members) or escapes
                    self._objects.add(cell, members)
            version += 1
        if logged:
            self._replay_if_due(cells)
        return escapes or site.has_escapes

    def _log(self, cell: Cell, version: int, site: Site) -> None:
        self._unreplayed[cell] = None
        cell.sites.append(site.number)
        cell.logs.append(version)
        self._logs += 1

    def _replay_if_due(self, cells: list[Cell]) -> None:
        if self._logs >= _LOGS_IN_ALL:
            self._logs = 0
            self.replay()
        for cell in cells:
            # An `add` method of the user's must see the globals as they are now.
            may_run_users_code = catalog.portable and not cell.is_plain
            if len(cell.logs) >= _LOGS_PER_REPLAY or may_run_users_code:
                self.replay([cell])

    def _start_accumulator(self, instance: object, site: Site) -> None:
        """Put an object on the cluster, by a task that writes it and changes nothing."""
        ticket, plan = self._submit(self._replay, site, _WRITES_FIRST, (instance,), {})
        assert plan is not None
        self.helper_tasks += 1
        self._rename(plan, ticket + 1, site, [])

    def _notice_ungated(self, site: Site) -> bool:
        """Say once that the gate is missing at a site. Return whether its calls must wait."""
        if loader.has_script:
            advice = "its calls wait. Import tessel at the top of the script, or use `tessel run`."
        else:
            advice = "call tessel.sync on a result before `is`, `type` or a library sees it."
        if not self._noticed:
            self._noticed = True
            site.advise(f"this code was running before Tessel could check it, so {advice}")
        return loader.has_script

    def _waits_for_try(self, site: Site, caller: FrameType) -> bool:
        if not self._sites.is_in_try(caller):
            return False
        site.waits += 1
        if site.waits == 3:
            site.advise(
                f"each call of {site.name} waits, so that the `try` around it can catch its"
                " exception. To run them in parallel, put the `try` around tessel.sync instead."
            )
        return True

    def _advise_on_sharing(self, site: Site, instance: object) -> None:
        site.waits += 1
        if site.waits == 3:
            site.advise(
                f"calls of {site.name} wait for each other, since the objects that they write share"
                f" a {instance.__class__.__name__}. Give each its own copy, or pass it separately."
            )
