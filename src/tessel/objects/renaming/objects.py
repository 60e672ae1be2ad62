"""The rename table: for each object that tasks have written, the version that it stands for.

A written object and the mutable objects inside it that the script can also name form a *cell*. They
are trapped, and so is every array that shares memory with them. Passing one to another task passes
its version. Any other use *releases* the cell: its version is fetched and written into those very
objects, which are then the script's own again.

The table keeps its objects alive, so ids are never reused and no object dies while trapped. A sweep
lets go of those that nothing else refers to. No task and no argument depends on when it runs.
"""

import itertools
import sys
from collections.abc import Callable, Iterable, Sequence, Set
from typing import TYPE_CHECKING, Any

import numpy as np

from tessel.client.future import PENDING, Future, set_value, set_version
from tessel.cpython import native
from tessel.objects.layout import overwrite
from tessel.objects.renaming import curtain
from tessel.objects.renaming.cell import Cell, Held
from tessel.objects.renaming.census import Census, census, owner_of
from tessel.objects.renaming.memory import Block, Region, is_array
from tessel.objects.renaming.trap import Traps, disarm
from tessel.values.arrays import have_same_items
from tessel.values.codec import Buffer, decode, is_bare

if TYPE_CHECKING:
    from tessel.objects.sharing.aliases import Aliases

_FIRST_SWEEP = 8
_SWEEP_UNIT_BYTES = 2**20


class Objects:
    def __init__(
        self, drop: Callable[[int], None], release: Callable[[object], None], lock: Any
    ) -> None:
        """`release` brings a trapped object up to date, by way of `cells_behind` and `update`."""
        self.held: dict[int, Held] = {}
        self.blocks: dict[int, Block] = {}  #: By the id of their owner.
        self._release = release
        self.on_trap: Callable[[], None] = lambda: None
        self._owners: set[int] = set()  # By id: what is trapped, and is being decoded into.
        self.aliases: Aliases  #: It sets this itself.
        self._drop, self.lock = drop, lock
        self._traps = Traps(self)
        self._census: Census | None = None
        self._room = _FIRST_SWEEP  # What may still be added before the next sweep.

    def add(self, cell: Cell, members: list[object]) -> None:
        """Enter a cell that has its version and regions, and trap all that it makes stale."""
        cell.first_version = cell.version
        for index, instance in enumerate(members):
            held = self._hold(instance)
            if held.cell is not None:
                self._retire(held.cell)  # It had no other member, and is part of the new one.
                cell.first_version = 0
            held.cell, held.index = cell, index
            cell.members.append(held)
        for region in cell.regions:
            block = self.watch(members[region.index])
            for older in block.overlapping(region):
                if older.cell is not cell:
                    older.cell.covered, cell.first_version = True, 0
                    self.aliases.note_overwrite(older.cell.version)
                    if region.contains(older):
                        self._retire(older.cell)
            block.add(region)
            self._room -= (region.high - region.low) // _SWEEP_UNIT_BYTES
        if self._room < 0:
            self.sweep()

    def release(self, instance: object) -> None:
        if id(instance) in self._owners:
            with self.lock:  # Only the thread that decodes finds it there once it has the lock.
                if id(instance) in self._owners:
                    disarm(instance)  # Decoding may look at the base of a view.
                    return
        self._release(instance)

    def references_to(self, key: int) -> int:
        return (key in self.held) + (key in self.blocks)

    def watch(self, array: object) -> Block:
        """Trap every array that shares an owner with this one."""
        self._census = census()
        owner = owner_of(array)
        block = self.blocks.get(id(owner)) or self.blocks.setdefault(id(owner), Block(owner))
        views = [array, owner, *self._census.take_views(owner)]
        while new := {id(v): v for v in views if id(v) not in block.trapped and is_array(v)}:
            for key, view in new.items():
                held = block.trapped[key] = self._hold(view)
                held.block = block
                self.aliases.note_trapped(view)
            views = self._census.take_views(owner)  # Another thread may have made more meanwhile.
        return block

    def peek(self, instance: object, name: str | None, look: Callable[[Any], Any]) -> Any:
        with self.lock:
            held, answer = self.held.get(id(instance)), native.as_real(instance, look)
            if held is not None:
                if name and name not in held.peeked:
                    held.peeked |= {name}
                if held.block is not None and type(answer) is np.ndarray:
                    view = held.block.trapped[id(answer)] = self._hold(answer)
                    view.block = held.block
                    if self._room < 0:
                        self.sweep()
            return answer

    def cells_behind(self, instances: Iterable[object]) -> list[Cell]:
        """Return the cells that must be fetched to release these objects, in the order to write."""
        cells: dict[Cell, None] = {}
        unvisited: list[Region] = []
        for instance in instances:
            if (held := self.held.get(id(instance))) is None:
                continue
            if held.cell is not None:
                cells[held.cell] = None
            if held.cell is not None and not held.cell.covered:
                unvisited += held.cell.regions
            elif held.block is not None:
                unvisited += held.block.overlapping(Region(instance))
        seen = set(unvisited)
        while unvisited:
            region = unvisited.pop()
            cells[region.cell] = None
            if region.cell.is_plain:
                new = [other for other in region.block.overlapping(region) if other not in seen]
                seen.update(new)
                unvisited += new
        return sorted(cells, key=lambda cell: cell.regions[0].stamp if cell.regions else 0)

    def written_as(self, versions: set[int]) -> list[object]:
        """Return an object of each cell that is at one of these versions."""
        found = {
            h.cell: h.instance for h in self.held.values() if h.cell and h.cell.version in versions
        }
        return list(found.values())

    def all_cells(self) -> list[Cell]:
        self.sweep()
        return self.cells_behind([held.instance for held in self.held.values()])

    def update(self, versions: Sequence[tuple[Cell, Buffer]]) -> None:
        """Write cells' versions into their objects, and take the cells out of the table.

        Ordinary arrays are filled first, behind their traps, so that other threads wait for that.
        """
        for cell, data in versions:
            if cell.members:
                self.aliases.release_sources(cell.version, data, list(map(_receiver, cell.members)))
        versions = [(cell, data) for cell, data in versions if cell.members]
        plain = (pair for pair in versions if pair[0].is_plain)
        filled = {cell for cell, _ in itertools.takewhile(lambda pair: _fill(*pair), plain)}
        for cell, data in versions:
            if cell.is_plain:
                self._update(cell, data, is_filled=cell in filled)
                continue
            with curtain.hidden(list(map(_receiver, cell.members)), self.lock) as trapped:
                self._update(cell, data, is_filled=False, trapped=trapped)

    def _update(
        self, cell: Cell, data: Buffer, *, is_filled: bool, trapped: Set[int] = frozenset()
    ) -> None:
        from_cell = [held for held in cell.members if held is not None]
        into = [_receiver(held) for held in cell.members]
        blocks = {region.block for region in cell.regions}
        if any(cell.members[region.index] is None for region in cell.regions):
            self.aliases.note_member(cell.version)
        if cell.is_plain and into[0] is None and self.aliases.is_involved(cell.version, data):
            # The script has the memory though not the array, and may change it under a copy.
            into[0] = cell.regions[0].block.view(cell.regions[0])
        for instance in into:
            if id(instance) not in trapped:
                disarm(instance)
        outer, self._owners = self._owners, {id(block.owner) for block in blocks}.union(trapped)
        try:
            group = self.aliases.decode(cell.version, data, into, is_filled=is_filled)
            if not is_filled:
                _overwrite_unnamed(cell, group)
        except BaseException:
            for held in from_cell:
                self._hold(held.instance)
            raise
        finally:
            for held in filter(None, map(self.held.get, self._owners)):
                if held.cell is not cell:
                    self._traps.arm(held.instance)
            self._owners = outer
        for held in from_cell:
            if type(held.instance) is Future:
                set_value(held.instance, group[held.index])
            self._let_go(held)
        regions = cell.regions
        self._retire(cell)
        for block in blocks:
            self._close_if_idle(block)
        _check_peeks(from_cell, regions)

    def revert(self, cell: Cell) -> None:
        """Take a cell out of the table, and leave its objects with what they had before it."""
        blocks = {region.block for region in cell.regions}
        for held in filter(None, cell.members[:]):
            self._let_go(held)
        self._retire(cell)
        for block in blocks:
            self._close_if_idle(block)

    def touch(self, instance: object) -> None:
        """Give the script an array that no pending write overlaps. It may change it now."""
        if (held := self.held.get(id(instance))) is not None and (block := held.block) is not None:
            self._let_go(held)
            self._close_if_idle(block)

    def adopt(self, future: Future) -> Cell:
        """Move a future's version into a cell."""
        cell = Cell()
        cell.version = future._tessel_version
        set_version(future, 0)
        self.add(cell, [future])
        return cell

    def named_member(self, cell: Cell) -> object:
        """Return an object of a cell that the script can name, whether or not it has swept."""
        members = (held for held in cell.members if held is not None and _is_named(held))
        return next((held.instance for held in members), None)

    def sweep(self) -> None:
        """Let go of what the script can no longer name."""
        # Views come before their owners, which they keep alive.
        for held in sorted(self.held.values(), key=_is_owner):
            if not _is_named(held) and not _has_logs(held):
                cell = held.cell
                self._let_go(held)
                held.instance = None
                if cell is not None:
                    self._retire_if_unnamed(cell)
        weight = 0
        for block in list(self.blocks.values()):
            regions = block.regions()
            if sys.getrefcount(block.owner) > 2 or any(region.cell.logs for region in regions):
                weight += len(regions)
                continue
            for region in reversed(regions):
                block.remove(region)
                region.cell.regions.remove(region)
                self._retire_if_unnamed(region.cell)
            del self.blocks[id(block.owner)]
        self._room = _FIRST_SWEEP + len(self.held) + weight

    def close(self) -> None:
        """Give every object its type back, so that the interpreter can free it."""
        for held in self.held.values():
            disarm(held.instance)
        self.held.clear()

    def _hold(self, instance: object) -> Held:
        held = self.held.get(id(instance))
        if held is None:
            held = self.held[id(instance)] = Held(instance)
            self.on_trap()
            self._room -= 1
        if type(instance) is not Future:
            self._traps.arm(instance)
        elif instance._tessel_version and instance._tessel_value is PENDING:
            self._drop(instance._tessel_version)
            set_version(instance, 0)
        return held

    def _let_go(self, held: Held) -> None:
        disarm(held.instance)
        self.held.pop(id(held.instance), None)
        if held.cell is not None:
            held.cell.members[held.index] = None
            held.cell = None
        if held.block is not None and self._census is not None:
            del held.block.trapped[id(held.instance)]
            self._census.file(held.instance, held.block.owner)
            held.block = None

    def _retire(self, cell: Cell) -> None:
        for region in cell.regions:
            region.block.remove(region)
        for held in filter(None, cell.members):
            held.cell = None
        cell.regions, cell.members = [], []
        self._drop(cell.version)

    def _retire_if_unnamed(self, cell: Cell) -> None:
        if not cell.regions and not any(cell.members):
            self._retire(cell)

    def _close_if_idle(self, block: Block) -> None:
        if not block.is_written:
            for held in list(block.trapped.values()):
                if held.cell is None:
                    self._let_go(held)
                else:  # An empty array in a written object: it has no region.
                    held.block = None
            del self.blocks[id(block.owner)]


def _is_named(held: Held) -> bool:
    return sys.getrefcount(held.instance) > 2 + _is_owner(held)  # Ours, and the argument's.


def _is_owner(held: Held) -> bool:
    return held.block is not None and held.block.owner is held.instance


def _has_logs(held: Held) -> bool:
    return held.cell is not None and bool(held.cell.logs)


def _receiver(held: Held | None) -> object:
    return None if held is None or type(held.instance) is Future else held.instance


def _fill(cell: Cell, data: Buffer) -> bool:
    """Write an ordinary array's memory, unless the task changed more than its items."""
    group, window = decode(data), cell.regions[0].window
    if not (is_bare(group) and window.flags.writeable) or _form(group[0]) != _form(window):
        return False
    window[...] = group[0]
    return True


def _form(array: Any) -> object:
    return array.shape, array.dtype, array.flags.writeable


def _overwrite_unnamed(cell: Cell, group: list[Any]) -> None:
    """Update the memory of arrays that are gone, since other views may still show it."""
    for region in cell.regions:
        if cell.members[region.index] is None:
            new = group[region.index]
            # A sync may have put a trapped array here, and a look at that would start another.
            new = Region(new).window if type(new) in native.real_types else new
            if region.writeable or not have_same_items(region.window, new):
                overwrite(region.view_of(None, is_unlocked=True), new)


def _check_peeks(members: list[Held], regions: list[Region]) -> None:
    """Raise if a task changed something that was given out earlier without waiting."""
    before = {region.index: region.layout for region in regions}
    for held in members:
        if not held.peeked:
            continue
        if is_array(held.instance):
            now = Region(held.instance).layout
            changed = {"shape"} if before.get(held.index, now)[1:] != now[1:] else set()
        else:
            changed = set(held.peeked.intersection(getattr(held.instance, "__dict__", ())))
        if changed:
            raise RuntimeError(
                f"a task changed .{min(changed)} of this {type(held.instance).__name__}, and the"
                " script has used the old one; call tessel.sync on it straight after that task"
            )
