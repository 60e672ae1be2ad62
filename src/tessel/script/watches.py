"""Evidence about a site's first calls, kept so that it outlasts the objects concerned.

Whether a call shared anything is known only later, when the script may have changed one side and
dropped it. So a watched call *pins* each side that a task writes or that the script gets to hold,
and notes which others were there to see it. A watch ends when its call turns out to share nothing.
"""

import collections
import sys
import weakref
from collections.abc import Container
from typing import Any

from tessel.script import native
from tessel.script.future import PENDING, Future
from tessel.script.kept import Keeper, Kept
from tessel.script.link import Link
from tessel.script.loans import Handle, Loan, Watch, gone, own_fingerprint, own_parts
from tessel.script.plan import is_fixed, unwrap
from tessel.script.sites import Site

#: How many calls of each site are watched, and how many uses of the result of each.
_CALLS, _USES = 16, 4
_PINNED_REFERENCES = 2  # The pin's, and one while they are being counted.


class Watches:
    def __init__(self, line: Link, keeper: Keeper, sharing: Container[int]) -> None:
        """`sharing` has the tickets of the calls that have shared something."""
        self._line, self._keeper, self._sharing = line, keeper, sharing
        self._counts: collections.Counter[Site] = collections.Counter()
        self._open: list[tuple[int, Loan]] = []  # Those that may yet turn out to share nothing.
        # These three go by the id of a side's handle.
        self._by_side: dict[int, tuple[Handle, list[Loan]]] = {}
        self._unsynced: dict[int, Handle] = {}
        self._pins: dict[int, Any] = {}

    def consider(self, loan: Loan, ticket: int) -> bool:
        """Return whether a new loan is watched. If so, it is for this one call."""
        if self._counts[loan.site] >= _CALLS:
            return False
        self._counts[loan.site] += 1
        self._open.append((ticket, loan))
        loan.watch = watch = Watch()
        for side in loan.arguments:
            self._follow(side, loan)
            if isinstance(side, Kept) and (parts := own_parts(side())):
                watch.parts[id(side)] = [self._keeper.keep(part, watched=True) for part in parts]
                for part in watch.parts[id(side)][1:]:
                    self._follow(part, loan, side)
        return True

    def note_writer(self, writer: Loan) -> None:
        """Pin what a task writes for the watched calls that had it, and note who could see it."""
        for side in writer.written:
            for loan in self._by_side.get(id(side), (side, ()))[1]:
                assert loan.watch is not None
                if len(loan.watch.sides) > 1 or loan is not writer:
                    self._pins[id(side)] = side()
                if loan is not writer:
                    self._note_witnesses(loan.watch, writer, side)

    def note_use(self, result: Future, loan: Loan) -> None:
        """A task gets this result, and would see what has happened to the arguments so far."""
        if (watch := loan.watch) is None or len(watch.glances) >= _USES:
            return
        version, handle = result._tessel_version, weakref.ref(result)
        if any(writer.tickets[-1] > version for writer in watch.writers):
            watch.witnesses[id(handle)] = handle
        parts = [part for parts in watch.parts.values() for part in parts]
        found = {id(p): p.last if p() is None else own_fingerprint(p()) for p in parts}
        watch.glances.append((version, found))

    def follow_result(self, result: Future, loan: Loan) -> None:
        if loan.watch is not None:
            self._follow(weakref.ref(result), loan)

    def after_sync(self) -> None:
        """Pin the futures whose values the script now holds, since it may change those unseen."""
        if self._open:
            self.close_settled()
        for key, side in list(self._unsynced.items()) if self._unsynced else ():
            if (future := side()) is None:
                del self._unsynced[key]
            elif future._tessel_value is not PENDING:
                del self._unsynced[key]
                self._pins[key] = future
                if not is_fixed(value := unwrap(future)) and type(value) is not Future:
                    for loan in self._by_side[key][1]:
                        self._follow(self._keeper.keep(value), loan, side)

    def close_settled(self) -> None:
        loans, self._open, settled = self._open, [], self._line.settled
        for ticket, loan in loans:
            if ticket >= settled:
                self._open.append((ticket, loan))
            elif ticket not in self._sharing:
                self._close(loan)

    def let_go(self) -> None:
        """Drop what only Tessel holds. When a watch would end by itself is a matter of timing."""
        for ticket, loan in self._open:
            assert loan.watch is not None
            if any(map(self._is_held_in_vain, loan.watch.followed)):
                self._line.wait(ticket)
        self.close_settled()
        self._keeper.sweep()

    def unpin(self, instance: object) -> None:
        self._pins.pop(id(self._keeper.keep(instance)), None)

    def is_named(self, side: Handle) -> bool:
        pins = id(side) in self._pins
        if isinstance(side, Kept):
            return self._keeper.is_named(side, besides=pins)
        if not pins or sys.getrefcount(side()) > _PINNED_REFERENCES:
            return side() is not None
        value = self._keeper.find(unwrap(side()))
        return value is not None and self._keeper.is_named(
            value, besides=1 + (id(value) in self._pins)
        )

    def _is_held_in_vain(self, side: Handle) -> bool:
        """Say whether a pin alone keeps objects that could be inside the script's own."""
        cls = type(unwrap(self._pins.get(id(side))))
        is_pending = cls is Future or cls in native.real_types
        return id(side) in self._pins and not is_pending and not self.is_named(side)

    def _note_witnesses(self, watch: Watch, writer: Loan, written: Handle) -> None:
        watch.writers = [*watch.writers[-_USES:], writer]
        owner = watch.owners.get(id(written), written)
        for other in watch.sides:
            if other is not owner and self.is_named(other):
                seen = other, *watch.parts.get(id(other), ())
                watch.witnesses |= {id(each): each for each in seen}

    def _follow(self, side: Handle, loan: Loan, owner: Handle | None = None) -> None:
        """`owner` is the side that this one is inside, if any."""
        if side is gone or (watch := loan.watch) is None or any(side is s for s in watch.followed):
            return
        watch.followed.append(side)
        self._by_side.setdefault(id(side), (side, []))[1].append(loan)
        if owner is not None:
            watch.owners[id(side)] = owner
        else:
            watch.sides.append(side)
        if not isinstance(side, Kept) and id(side) not in self._pins:
            self._unsynced[id(side)] = side

    def _close(self, loan: Loan) -> None:
        assert loan.watch is not None
        for key in map(id, loan.watch.followed):
            loans = self._by_side[key][1]
            loans.remove(loan)
            if not loans:
                for table in self._by_side, self._unsynced, self._pins:
                    table.pop(key, None)
        loan.watch = None
