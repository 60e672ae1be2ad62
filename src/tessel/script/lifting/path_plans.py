"""What the task of an operation on paths must declare, and what it is sure to leave."""

import os
from pathlib import PosixPath
from typing import Any, NamedTuple

from tessel.paths import hooks
from tessel.paths.names import is_within, parents
from tessel.paths.operands import (
    BY_SCRIPT,
    FILE,
    FOLDER,
    GONE,
    LEAVES_FOLDER,
    LINK,
    NEW,
    Operand,
)
from tessel.paths.scratch import ScratchPath, unwrap
from tessel.paths.whereabouts import Place, Whereabouts
from tessel.script.lifting.path_table import Deed, Row
from tessel.trees.tree import READ, WRITE

UPDATE = READ | WRITE
FROM_TASK = object()  #: As a plan's result: only the task can tell.


class Use(NamedTuple):
    place: Place
    mode: int
    leaves: int = 0  #: What the path is then sure to hold.
    goal: str = ""  #: Of a link.


class Plan(NamedTuple):
    uses: list[Use]
    result: Any = None


class Planner:
    """A plan of None means that the script must wait, and do the operation itself."""

    def __init__(self, whereabouts: Whereabouts) -> None:
        self._whereabouts = whereabouts

    def find(self, path: Any) -> Place | None:
        if type(path) is ScratchPath:
            path = unwrap(path)[0]
        if type(path) not in (str, PosixPath) or not (spelling := str(path)):
            return None
        with self._whereabouts.lock, hooks.unwatched:
            place = self._whereabouts.find(spelling)
            return None if place and self._whereabouts.is_behind_link(place) else place

    def change(self, row: Row, place: Place, first: Any, options: dict[str, Any]) -> Plan | None:
        """Plan an operation on one path."""
        if row.deed is Deed.REMOVE:
            if place.known == GONE:  # There is nothing to do, or else it is an error.
                is_tolerant = options.get("ignore_errors") or options.get("missing_ok")
                return Plan([]) if is_tolerant and place.is_covered else None
            is_sure = not options.get("ignore_errors") or place.kind & (FOLDER | GONE)
            return None if place.is_linked else Plan([Use(place, UPDATE, GONE if is_sure else 0)])
        if not place.is_covered:
            return None
        if row.deed is Deed.LINK:
            if place.is_linked or type(target := plain(first)) not in (str, PosixPath):
                return None
            goal = os.path.normpath(os.path.join(os.path.dirname(place.real), target))
            return Plan([Use(place, UPDATE, LINK, goal)])
        if place.known == LINK:
            return None
        if row.deed is Deed.MAKE_FOLDER:
            return self.make_folder(place, "makedirs" in row.name or options.get("parents"))
        if row.deed is Deed.OVERWRITE:
            return Plan([overwriting(place)], FROM_TASK)
        return Plan([Use(place, UPDATE, place.known & (FILE | FOLDER))])

    def make_folder(self, place: Place, with_parents: Any) -> Plan | None:
        if place.known != GONE:
            return Plan([Use(place, UPDATE, place.known & FOLDER)])
        first = self.first_missing(place) if with_parents else place
        return Plan([Use(first, UPDATE, FOLDER | NEW if first is place else FOLDER)])

    def lacks_folder(self, place: Place) -> bool:
        above = self.find(os.path.dirname(place.real))
        return above is not None and above.known in (GONE, FILE)

    def first_missing(self, place: Place) -> Place:
        """Return the outermost of the missing folders that a path is in, or else the path."""
        above = self.find(os.path.dirname(place.real))
        if above is None or above.known != GONE:
            return place
        return self.first_missing(self._whereabouts.respelled(place, above.real))

    def transfer(self, row: Row, source: Place, target: Place, given: Any) -> Plan | None:
        """Plan an operation from one path to another."""
        deed, result = row.deed, plain(given)
        is_moved = deed in (Deed.RENAME, Deed.MOVE)
        mode = WRITE
        if deed in (Deed.MOVE, Deed.COPY) and target.kind == FOLDER:
            result = os.path.join(target.spelling, os.path.basename(source.spelling.rstrip("/")))
            if (inside := self.find(result)) is None:
                return None
            target, mode = inside, UPDATE if is_moved else WRITE
        elif deed in (Deed.MOVE, Deed.COPY) and not target.kind:
            result = FROM_TASK
        if deed is Deed.RENAME:
            result = PosixPath(result) if row.name.startswith("pathlib") else None
        if not (source.is_covered or source.has_inside or target.is_covered):
            return None
        if source.known == GONE and not source.is_covered:  # A task may write it undeclared.
            return None
        if is_within(source.real, target.real) or is_within(target.real, source.real):
            return None
        if is_moved and (source.is_linked or target.is_linked):
            return None
        if LINK in (source.known, target.known):
            return None
        kind = source.kind if is_moved else FOLDER if deed is Deed.COPY_TREE else FILE
        if deed is Deed.COPY_CONTENT:
            written = overwriting(target)
        elif deed is Deed.COPY_TREE and target.known == GONE:
            written = Use(self.first_missing(target), UPDATE, FOLDER)
        elif target.kind == GONE or (target.kind == FILE and kind != FOLDER):
            # What depends on a path's being free must find it so in a second run too.
            written = Use(target, mode if kind == FILE else UPDATE, kind & (FILE | FOLDER))
        else:
            written = Use(target, UPDATE)
        read = Use(source, UPDATE, GONE) if is_moved else Use(source, READ)
        return Plan([read, written], result)

    def operands(self, uses: list[Use]) -> list[Operand]:
        whereabouts, operands = self._whereabouts, {}
        for place, mode, leaves, _ in sorted(uses, key=lambda use: use.mode & WRITE):
            if mode & WRITE and (whole := whereabouts.enclosing(place)) is not place:
                place, mode, leaves = whole, UPDATE, 0
            if leaves == GONE and whereabouts.is_in_implied_folder(place):
                leaves |= LEAVES_FOLDER
            mode |= mode & WRITE and BY_SCRIPT | leaves
            operands[place.real] = Operand(place.spelling, mode)
        # A worker would make the folders above one that lies in another.
        updated = {path for path, each in operands.items() if each.mode & UPDATE == UPDATE}
        return [each for path, each in operands.items() if updated.isdisjoint(parents(path))]


def overwriting(place: Place) -> Use:
    """Only the old content can show what permissions the file keeps, or if it is a link."""
    is_plain = place.known == GONE or place.declared == FILE or not place.is_covered
    return Use(place, WRITE if is_plain else UPDATE, FILE if is_plain else place.known & FILE)


def plain(value: Any) -> Any:
    return PosixPath(unwrap(value)[0]) if type(value) is ScratchPath else value
