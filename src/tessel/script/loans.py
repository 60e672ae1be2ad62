"""What the script remembers of a call until its report says whether anything is shared."""

import array
import collections
import re
import weakref
from collections.abc import Callable
from typing import Any

import numpy as np

from tessel.script import native
from tessel.script.containers import ATOMS, is_users_class
from tessel.script.future import Future
from tessel.script.kept import Keeper, Kept
from tessel.script.plan import is_fixed
from tessel.script.sites import Site
from tessel.values.codec import fingerprint
from tessel.values.errors import CannotTravel
from tessel.values.kinds import parameter_name
from tessel.values.marks import Ref
from tessel.values.members import mutable_objects
from tessel.values.reducers import is_plain
from tessel.values.report import Shared

#: Gives an object, or None once the script has let go of it. An object has one handle at a time.
Handle = Callable[[], Any]
_MAX_PARTS = 64
#: How many calls of each site are watched, and how many uses of the results of each.
_WATCHED_CALLS, _WATCHED_USES = 16, 4
_PLAIN = frozenset({list, dict, set, np.ndarray})


def gone() -> None:
    return None


class Watch:
    """The evidence that a site's first calls keep, so that it outlasts the objects concerned."""

    __slots__ = ("glances", "parts", "pins", "synced", "witnesses", "writers")

    def __init__(self) -> None:
        self.parts: dict[int, list[Kept]] = {}  #: The objects inside an argument, by its handle.
        self.pins: dict[int, object] = {}  #: Sides that a later task wrote, by handle.
        self.writers: list[Loan] = []  #: Of those.
        self.witnesses: dict[int, Handle] = {}  #: Sides that may have been read since, by id.
        self.synced: list[Handle] = []  #: Results.
        #: A result's version, and the fingerprints that the parts had when a task read it.
        self.glances: list[tuple[int, dict[int, int | None]]] = []


class Loan:
    """The arguments of one call, or of a run of calls from one site with the same ones."""

    __slots__ = ("arguments", "keywords", "results", "site", "tickets", "watch", "written")

    def __init__(self, site: Site, arguments: list[Handle], keywords: tuple[str, ...]) -> None:
        self.site, self.arguments, self.keywords = site, arguments, keywords
        self.tickets = array.array("q")  #: Only of calls that write.
        self.results: list[Handle] = []  #: Only of a call that has several.
        self.written: list[Handle] = []
        self.watch: Watch | None = None

    def is_for(self, values: tuple[Any, ...]) -> bool:
        if self.results or len(self.arguments) != len(values):
            return False
        for handle, value in zip(self.arguments, values):  # noqa: B905
            if handle is gone:
                if type(value) not in ATOMS and not is_fixed(value):
                    return False
            elif handle() is not value:
                return False
        return True

    def find(self, shared: Shared, handle_of: Callable[[Any], Handle]) -> Handle:
        """Return the other side of what a worker reported."""
        outputs = [*(self.results or [gone]), *self.written]
        if shared.partner is not None and shared.partner < len(outputs):
            return outputs[shared.partner]
        count = len(self.arguments) - len(self.keywords)
        names = [parameter_name(self.site.function, position) for position in range(count)]
        for name, argument in zip([*names, *self.keywords], self.arguments, strict=True):
            if name == shared.parameter:
                return argument
        if found := re.fullmatch(r"the global `(\w+)`", shared.parameter):
            return handle_of(getattr(self.site.function, "__globals__", {}).get(found[1]))
        return gone


class Watches:
    def __init__(self, keeper: Keeper) -> None:
        self._keeper = keeper
        self._counts: collections.Counter[Site] = collections.Counter()
        self._open: list[tuple[int, Loan]] = []  # Those that may yet turn out to share nothing.
        self._by_side: dict[int, list[tuple[Loan, Handle]]] = {}

    def consider(self, loan: Loan, ticket: int) -> bool:
        """Return whether a new loan is watched. If so, it is for this one call."""
        if self._counts[loan.site] >= _WATCHED_CALLS:
            return False
        self._counts[loan.site] += 1
        self._open.append((ticket, loan))
        loan.watch = watch = Watch()
        for side in loan.arguments:
            self._follow(side, loan)
            if isinstance(side, Kept) and (parts := own_parts(side())):
                watch.parts[id(side)] = [self._keeper.keep(part, watched=True) for part in parts]
                for part in watch.parts[id(side)][1:]:
                    self._follow(part, loan)
        return True

    def note_writer(self, writer: Loan) -> None:
        """Keep what a task writes for the watched calls that had it, and note who could see it."""
        for side in writer.written:
            for loan, _ in self._by_side.get(id(side), ()):
                if loan is writer or (watch := loan.watch) is None:
                    continue
                watch.pins[id(side)] = side()
                watch.writers = [*watch.writers[-_WATCHED_USES:], writer]
                for other in *loan.arguments, *watch.synced:
                    if other is not side and self.is_named(other):
                        seen = other, *watch.parts.get(id(other), ())
                        watch.witnesses |= {id(each): each for each in seen}

    def note_use(self, result: Future, loan: Loan) -> None:
        """A task gets this result, and would see what has happened to the arguments so far."""
        if (watch := loan.watch) is None or len(watch.glances) >= _WATCHED_USES:
            return
        version, handle = result._tessel_version, weakref.ref(result)
        if any(writer.tickets[-1] > version for writer in watch.writers):
            watch.witnesses[id(handle)] = handle
        parts = [part for parts in watch.parts.values() for part in parts]
        found = {id(p): p.last if p() is None else own_fingerprint(p()) for p in parts}
        watch.glances.append((version, found))

    def note_sync(self, result: Handle, loan: Loan) -> bool:
        """Return whether this result is watched."""
        if (watch := loan.watch) is None:
            return False
        watch.synced.append(result)
        self._follow(result, loan)
        return True

    def close_settled(self, settled: int, sharing: set[Site]) -> None:
        """Stop watching the calls that shared nothing."""
        loans, self._open = self._open, []
        for ticket, loan in loans:
            if ticket >= settled:
                self._open.append((ticket, loan))
            elif loan.site not in sharing:
                loan.watch = None

    def unpin(self, instance: object) -> None:
        for loan, _ in self._by_side.get(key := id(self._keeper.keep(instance)), ()):
            if loan.watch is not None:
                loan.watch.pins.pop(key, None)

    def is_named(self, side: Handle) -> bool:
        return self._keeper.is_named(side) if isinstance(side, Kept) else side() is not None

    def _follow(self, side: Handle, loan: Loan) -> None:
        if side is not gone:
            self._by_side.setdefault(id(side), []).append((loan, side))


def own_fingerprint(value: object) -> int | None:
    return fingerprint(value) if own_parts(value) else None


def own_parts(value: object) -> list[Any]:
    """Return the mutable objects in a small, plain value with nothing pending in it, or none."""
    pending = []

    def refer(item: object) -> Ref | None:
        if type(item) is Future or type(item) in native.real_types:
            pending.append(item)
            return Ref(0)
        return None

    try:
        parts = mutable_objects([value], refer)
    except CannotTravel:
        return []
    classes = set(map(type, parts)) - _PLAIN
    plain = all(is_users_class(cls) and is_plain(cls) for cls in classes)
    return parts if plain and not pending and len(parts) <= _MAX_PARTS else []
