"""How one call's arguments map to versions: what it reads, what it writes, and the renaming after.

Each written argument takes the cheapest of these that is right:

- it *continues* a future or a cell, whose version goes in and is replaced by a new one;
- it is *replaced* by a blank or a recorder, and its old version is not read at all;
- it starts a *new* cell, from the script's own objects or from parts of other cells.

When arguments turn out to share memory or inner objects, the call is planned again with all of them
in one new cell, so that the task sees them alias as they do in the script.
"""

import itertools
import operator
from collections.abc import Callable
from typing import Any

import numpy as np

from tessel.client.future import PENDING, Future, pending_version, unwrap
from tessel.cpython import native
from tessel.objects.layout import Layout
from tessel.objects.renaming.cell import Cell, Held
from tessel.objects.renaming.memory import Block, Region, assembled, is_array, layout_of
from tessel.objects.renaming.objects import Objects
from tessel.objects.renaming.passing import passing_views
from tessel.objects.renaming.trap import disarm
from tessel.usercode.modes import Mode
from tessel.values.builtin import identity
from tessel.values.definitions import last
from tessel.values.errors import CannotTravel
from tessel.values.fixed import is_fixed
from tessel.values.marks import Apply, Blank, Recorder, Ref, can_blank
from tessel.values.members import members

_new, _trap_classes = tuple.__new__, native.real_types


class Replan(BaseException):
    """Something must be done first that cannot be done in the middle of encoding a call."""


class NeedsRelease(Replan):
    def __init__(self, instances: list[object], *, shared: bool = False) -> None:
        self.instances = instances
        self.shared = shared  #: They are inside another written object too.


class NeedsReplay(Replan):
    pass


class NeedsCell(Replan):
    def __init__(self, instance: object) -> None:
        self.instance = instance


class Aliased(Replan):
    def __init__(self, *readers: object) -> None:
        self.readers = readers


class Reader:
    """Says what stands in a call for each object that the encoder meets."""

    def __init__(self, objects: Objects, verdicts: set[int]) -> None:
        self._verdicts = verdicts
        self.plan: Plan | None = None  #: The call's writes, if a read could alias them unseen.
        self.continued: Cell | None = None  #: Or its only write, if it needed no plan.
        self.is_replaced = False  #: Whether the task gets a blank for that.
        self.lent: list[tuple[object, type]] = []  #: Arrays to trap again after the call.
        self.hashed = False
        self._objects, self._held = objects, objects.held

    def refer(self, item: Any) -> Any:
        if self.plan is not None:
            self.plan.check_read(item)
        cls = type(item)
        if cls is Future:
            if version := pending_version(item):
                return _new(Ref, (version, 0))
            if item._tessel_version in self._verdicts:
                return Apply(last, Ref(item._tessel_version), item._tessel_value)
            if item._tessel_value is not PENDING:
                return Apply(identity, item._tessel_value)
        elif cls not in _trap_classes:
            return item if cls is Ref else None
        held = self._held[id(item)]
        cell = held.cell
        if (continued := self.continued) is not None and (
            self.is_replaced
            if cell is continued
            else held.block and any(map(Region(item).overlaps, continued.regions))
        ):
            raise Aliased(item)
        if cell is None or cell.covered:
            return self._refer_to_memory(held)
        if cell.logs:
            raise NeedsReplay
        if held.index:
            self._objects.aliases.note_member(cell.version)
        return _new(Ref, (cell.version, held.index))

    def end_call(self) -> None:
        for array, trap in self.lent:
            native.set_type(array, trap)
        self.plan = self.continued = None
        self.lent.clear()

    def _refer_to_memory(self, held: Held) -> Any:
        assert held.block is not None
        if native.real_type(held.instance) is np.ndarray:
            layout = layout_of(held.instance)
            if (cell := held.block.exactly(layout)) is not None and not cell.logs:
                return Ref(cell.version)
        wanted = Region(held.instance)
        if regions := pending_under(held, wanted):
            for region in regions:
                if region.index:
                    self._objects.aliases.note_member(region.cell.version)
            return assembled(wanted, regions)
        self.lent.append((held.instance, type(held.instance)))
        disarm(held.instance)
        return None


def cell_of(held: Held) -> Cell | None:
    """Return the cell that has exactly this object as its argument."""
    cell = held.cell
    if cell is not None and not cell.covered:
        return cell if held.index == 0 else None
    if held.block is None or native.real_type(held.instance) is not np.ndarray:
        return None
    return held.block.exactly(layout_of(held.instance))


def blank_for(cell: Cell) -> Blank | None:
    """Return what a task that overwrites this cell can get in its place, if anything."""
    return cell.regions[0].blank if cell.is_plain else None


def pending_under(held: Held, wanted: Region) -> list[Region]:
    """Return the regions that an array can be assembled from."""
    regions = held.block.overlapping(wanted) if held.block else []
    if any(region.cell.logs for region in regions):
        raise NeedsReplay
    if regions and not (wanted.is_plain and all(region.is_plain for region in regions)):
        raise NeedsRelease([held.instance])
    return regions


def _refuse_overlapping_objects(regions: list[Region]) -> None:
    """Arrays of objects travel item by item, so a task would get two that share nothing."""
    block = Block(None)
    for region in regions:
        if region.layout.dtype.hasobject and region.writeable:
            if block.overlapping(region):
                raise CannotTravel(
                    "it has an array of dtype object and a view of that, which a task would get as"
                    " two copies; keep a copy or the indices in place of the view",
                    "a written argument",
                )
            block.add(region)


class Plan:
    """The writes of one call."""

    __slots__ = (
        "_claimed",
        "_objects",
        "_passing",
        "_readers",
        "_records",
        "_regions",
        "_replaced",
        "_together",
        "has_records",
        "items",
        "outputs",
        "writes",
    )

    def __init__(self, objects: Objects, aliased: list[object] | None) -> None:
        """`aliased` is None on the first try, and then the read objects that alias written ones."""
        self._together: list[object] | None = None if aliased is None else []
        self._readers = aliased
        self._passing: set[Layout] = set()  # Of views that only a pickle of the arguments has.
        self.writes: list[Any] = []
        #: For each write: a future or cell that continues, a cell's logs, or a new cell's members.
        self.outputs: list[Future | Cell | tuple[Cell, list[object] | None]] = []
        self.items: list[object] = []  #: For each write, the argument.
        self.has_records = False  #: No trap can guard a record, so the call must wait.
        self._objects = objects
        self._claimed: set[int] = set()  # Ids of the cells and objects that the task gets.
        self._replaced: set[int] = set()  # Ids of those that it gets a stand-in for.
        self._regions: list[Region] = []
        self._records: list[object] = []  # Marks that belong in the next new group.

    def finish(self) -> bool:
        """Return whether the call's reads must go through `check_read`."""
        if self._together is not None:
            self._passing = passing_views(self._together, self._is_pending)
            readers = itertools.filterfalse(self._is_passing, self._readers or ())
            self._write_together([*self._together, *readers])
            self.items += self._together
        return bool(self._regions or self._replaced)

    def write(self, item: Any, mode: Mode) -> object:
        """Plan to write one object, and return what to pass in its place."""
        if issubclass(type(item), np.void):  # It is made again, from a view that is written.
            self.has_records = True
            self._records.append(record := Apply(operator.getitem, view := item[...], ()))
            self.write(view, Mode.READ_WRITE)
            return record
        if self._together is not None:
            self._together.append(item)
            return item
        mark = self._write(item, mode)
        if len(self.items) < len(self.writes):
            self.items.append(item)
        return mark

    def _write(self, item: Any, mode: Mode) -> object:
        if type(item) is Future and item._tessel_version:
            if mode is Mode.ACCUMULATE:
                return self._accumulate(self._objects.adopt(item))
            self._claim(item)
            self.writes.append(item._tessel_version)
            self.outputs.append(item)
            return item
        held = self._objects.held.get(id(item))
        cell = None if held is None else cell_of(held)
        if mode is Mode.ACCUMULATE:
            if cell is None:
                raise NeedsCell(item)
            return self._accumulate(cell)
        if cell is not None:
            return self._continue(cell, mode)
        if held is None:
            if mode is Mode.WRITE and can_blank(item) and item.flags.writeable:
                return self._replace_array(item, Region(item), Blank(item))
            self._write_together([item])
        elif id(held.cell) not in self._claimed:
            return self._write_over(held, mode)
        return item

    def _write_together(self, roots: list[object]) -> None:
        group = self._members(roots)
        cell = Cell()
        for index, instance in enumerate(group):
            self._claim(instance)
            if is_array(instance) and (region := Region(instance)).high:
                region.cell, region.index = cell, index
                cell.regions.append(region)
        _refuse_overlapping_objects(cell.regions)
        self._occupy(cell.regions)
        self.writes.append(group + self._records)
        self._records = []
        self.outputs.append((cell, group))

    def note_copy(self, container: object) -> None:
        self._replaced.add(id(container))

    def check_read(self, item: object) -> None:
        """Raise if the task could reach through `item` something that it writes by another name."""
        held = self._objects.held.get(id(item))
        cell = id(held.cell) if held is not None else 0
        if id(item) in self._replaced or cell in self._replaced:
            raise Aliased(item)
        if self._regions and cell not in self._claimed and is_array(item):
            is_other = id(item) not in self._claimed and not self._is_passing(item)
            if is_other and any(map(Region(item).overlaps, self._regions)):
                raise Aliased(item)

    def _is_passing(self, item: object) -> bool:
        return bool(self._passing) and is_array(item) and layout_of(item) in self._passing

    def _is_pending(self, item: object) -> bool:
        return type(item) is Future or id(item) in self._objects.held

    def _continue(self, cell: Cell, mode: Mode) -> object:
        if cell.logs:
            raise NeedsReplay
        self.outputs.append(cell)
        self._occupy(cell.regions)
        if mode is Mode.WRITE and (blank := blank_for(cell)) is not None:
            return self._replace(cell, blank)
        self._claim(cell)
        self.writes.append(cell.version)
        return Ref(cell.version)

    def _accumulate(self, cell: Cell) -> object:
        self.outputs.append((cell, None))
        self._occupy(cell.regions)
        return self._replace(cell, Recorder())

    def _write_over(self, held: Held, mode: Mode) -> object:
        """Write an array on top of the regions that it overlaps."""
        if held.block is not None and (held.cell is None or held.cell.covered):
            wanted = Region(held.instance)
            regions = pending_under(held, wanted)
            if wanted.is_plain and all(region.cell.is_plain for region in regions):
                if mode is Mode.WRITE and wanted.blank is not None:
                    return self._replace_array(held.instance, wanted, wanted.blank)
                if regions:
                    return self._replace_array(held.instance, wanted, assembled(wanted, regions))
                if held.cell is None:  # Releasing it needs no wait, and so no second plan.
                    self._objects.touch(held.instance)
                    return self._write(held.instance, mode)
        raise NeedsRelease([held.instance])

    def _replace_array(self, array: object, region: Region, mark: object) -> object:
        cell = Cell()
        if region.high:
            region.cell, region.index = cell, 0
            cell.regions.append(region)
        self._occupy(cell.regions)
        self.outputs.append((cell, [array]))
        return self._replace(array, mark)

    def _replace(self, replaced: object, mark: object) -> object:
        if id(replaced) in self._claimed or id(replaced) in self._replaced:
            raise Aliased
        self._replaced.add(id(replaced))
        self.writes.append([mark])
        return mark

    def _claim(self, claimed: object) -> None:
        if id(claimed) in self._claimed or id(claimed) in self._replaced:
            raise Aliased
        self._claimed.add(id(claimed))

    def _occupy(self, regions: list[Region]) -> None:
        if self._regions and any(new.overlaps(old) for new in regions for old in self._regions):
            raise Aliased
        self._regions += regions

    def _members(self, roots: list[object]) -> list[object]:
        """Return the members of a new cell. Pending ones that it can take over are among them."""
        table = self._objects.held
        roots = list({id(root): root for root in roots}.values())
        group = members(*roots, stop=self._is_pending)
        known = {id(item): unwrap(item) for item in group if unwrap(item) is not item}
        values = [value for value in known.values() if not any(value is root for root in roots)]
        if values:
            return self._members(roots + values)
        group = [item for item in group if id(item) not in known and not is_fixed(item)]
        group = list(itertools.filterfalse(self._is_passing, group))
        pending = [table[id(item)] for item in group if id(item) in table]
        if stuck := [held for held in pending if not self._take_over(held)]:
            shared = any(held.index for held in stuck)
            raise NeedsRelease([held.instance for held in stuck], shared=shared)
        return group

    def _take_over(self, held: Held) -> bool:
        cell = held.cell
        if cell is None or len(cell.members) > 1 or cell.covered:
            return False
        if any(len(region.block.overlapping(region)) > 1 for region in cell.regions):
            return False
        if cell.logs:
            raise NeedsReplay
        self._claim(cell)
        return True


def for_each_written(
    item: Any,
    mode: Mode,
    depth: int,
    write: Callable[[Any, Mode], object],
    note_copy: Callable[[object], None] = lambda container: None,
) -> object:
    """Call `write` on the mutable objects that a written argument consists of.

    Return the argument, or a copy with what `write` returned in their place.
    """
    item = unwrap(item)
    cls = type(item)
    if cls is Future or cls in native.real_types:
        return write(item, mode)
    if depth and cls in (list, tuple, dict):
        olds = item.values() if cls is dict else item
        news = [for_each_written(part, mode, depth - 1, write, note_copy) for part in olds]
        if all(map(operator.is_, olds, news)):
            return item
        if cls is not tuple:
            note_copy(item)
        return dict(zip(item, news, strict=True)) if cls is dict else cls(news)
    if issubclass(cls, tuple | frozenset):
        for part in item:
            for_each_written(part, Mode.READ_WRITE, 0, write)
        return item
    is_view = issubclass(cls, np.void) and item.base is not None
    return item if is_fixed(item) and not is_view else write(item, mode)
