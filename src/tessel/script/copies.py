"""Objects that are one line by line and copies here, and whether they still agree."""

import collections
import functools
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

from tessel.script import native
from tessel.script.future import Future
from tessel.script.kept import Kept
from tessel.script.link import Link as Line
from tessel.script.loans import Handle, Watch
from tessel.script.plan import unwrap
from tessel.script.sites import Site
from tessel.values.codec import fingerprint
from tessel.values.errors import TaskMisuse
from tessel.values.members import mutable_objects
from tessel.values.report import Window
from tessel.values.windows import through

if TYPE_CHECKING:
    from tessel.script.waits import Waiter


_MAX_JOINED = 8


class Copy(NamedTuple):
    """One side's copy of a shared object."""

    side: Handle
    fingerprint: int
    since: int  #: A future with a version up to this one has not been written since the call.
    is_side: bool = False  #: It is the side itself, and not something to look for inside it.
    window: Window | None = None  #: It is this part of the side's memory.

    @property
    def key(self) -> tuple[int, int, Window | None]:
        return id(self.side), self.fingerprint, self.window

    @property
    def has_dropped_changed(self) -> bool:
        """Whether the script changed it, and then let go of it."""
        is_known = isinstance(self.side, Kept) and self.is_side and self.window is None
        return is_known and self.side.last not in (None, self.fingerprint)  # type: ignore[attr-defined]

    def may_differ(self) -> bool:
        return self.side() is not None or self.has_dropped_changed


class Link(NamedTuple):
    holder: Copy
    source: Copy
    site: Site
    parameter: str
    watches: tuple[Watch, ...]
    kept: object  #: A side that must not go before the other.

    def has_witness(self, copy: Copy) -> bool:
        return any(id(copy.side) in watch.witnesses for watch in self.watches)

    def was_read_stale(self) -> bool:
        """Say whether a task read the holder after the script had changed the source."""
        source = self.source
        return (
            source.is_side
            and source.window is None
            and any(
                version == self.holder.since
                and found.get(id(source.side)) not in (None, source.fingerprint)
                for watch in self.watches
                for version, found in watch.glances
            )
        )

    def refusal(self) -> TaskMisuse:
        name = self.parameter if " " in self.parameter else f"`{self.parameter}`"
        error = TaskMisuse(
            f"{self.site.name} returned or stored an object that {name} also holds, and one of the"
            " two has changed it since. Line by line the change would show in both, but here they"
            " are copies. Have the task return or store a copy (`x.copy()`)"
        )
        error.add_note(f"The task {self.site.name} was called here:\n{self.site}")
        return error


class Chains:
    """Links the two ends of a chain of links, since the objects between them may go."""

    def __init__(self) -> None:
        self._others: dict[object, dict[object, tuple[Copy, Link]]] = collections.defaultdict(dict)

    def extend(self, link: Link) -> list[Link]:
        """Return the links that follow from this one."""
        if max(len(self._others.get(copy.key, ())) for copy in link[:2]) >= _MAX_JOINED:
            return []
        holders = [(link.holder, link), *self._others.get(link.holder.key, {}).values()]
        sources = [(link.source, link), *self._others.get(link.source.key, {}).values()]
        links = [
            link._replace(
                holder=holder,
                source=source,
                watches=(*{*link.watches, *near.watches, *far.watches},),
            )
            for holder, near in holders
            for source, far in sources
            if holder.side is not source.side
            and source.key not in self._others.get(holder.key, ())
            and (holder is not link.holder or source is not link.source)
        ]
        for each in link, *links:
            self._others[each.holder.key][each.source.key] = each.source, each
            self._others[each.source.key][each.holder.key] = each.holder, each
        return links


class Contents:
    """Looks for copies in their sides. `clear` it before the script goes on."""

    def __init__(self, line: Line, waiter: "Waiter") -> None:
        self._line, self._waiter = line, waiter
        #: By a side's id: it, the objects in it, their fingerprints so far, and the rest of those.
        self._inside: dict[int, tuple[object, list[Any], set[int], Iterator[int]]] = {}
        self._whole: dict[int, tuple[object, int]] = {}

    def clear(self) -> None:
        self._inside.clear()
        self._whole.clear()

    def is_unchanged(self, copy: Copy) -> bool:
        side = copy.side()
        if side is None:
            return not copy.has_dropped_changed
        version = side._tessel_version if type(side) is Future else 0
        if version and not copy.since < version < self._line.next_ticket:  # A `put` is above.
            return True
        if copy.window is not None:
            found = self._read(side, functools.partial(_fingerprint_through, copy.window))
            return bool(found == copy.fingerprint)
        if copy.is_side:
            if id(side) not in self._whole:
                self._whole[id(side)] = side, self._read(side, fingerprint)
            return self._whole[id(side)][1] == copy.fingerprint
        _, _, found_so_far, rest = self._look_inside(side)
        while copy.fingerprint not in found_so_far and (more := next(rest, None)) is not None:
            found_so_far.add(more)
        return copy.fingerprint in found_so_far

    def count(self, copy: Copy) -> int:
        """Return how many mutable objects there are in a copy's side."""
        return len(self._look_inside(copy.side())[1])

    def _look_inside(self, side: Any) -> tuple[object, list[Any], set[int], Iterator[int]]:
        if id(side) not in self._inside:
            parts = mutable_objects([self._waiter.sync(side, paths=False)])
            self._inside[id(side)] = side, parts, set(), map(fingerprint, parts)
        return self._inside[id(side)]

    def _read(self, side: Any, look: Any) -> Any:
        """A large read array keeps its trap, or its next call would hash it again."""
        objects, side = self._waiter.objects, unwrap(side)
        if native.real_type(side) is np.ndarray and objects.is_current(side):
            return objects.peek(side, "shape", look)
        return look(self._waiter.sync(side, paths=False))


def _fingerprint_through(window: Window, array: Any) -> int | None:
    view = through(array, window)
    return None if view is None else fingerprint(view)
