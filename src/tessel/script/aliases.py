"""Outputs that share an object with an argument, as when a task returns its own parameter.

This is the script's part of `tessel.script.copies`: it logs each call and sync, and what becomes of
the script's own objects. A sync also heals: where a version holds a copy of an object that the
script has, the script's own is put in its place, and the two are one again.

An object is sampled at each call that gets it, and when it goes. A change between two samples
counts from the first, which could refuse a script that used a copy in between and only then made
the change. So calls that read versions sample every object, as far as an allowance goes.
"""

import functools
import gc
import time
from collections.abc import Sequence
from contextlib import AbstractContextManager
from typing import Any

import numpy as np

from tessel.script import native
from tessel.script.copies import CALL, DROP, OVERWRITE, SYNC, Copies
from tessel.script.future import Future
from tessel.script.kept import Keeper, Kept
from tessel.script.link import Link
from tessel.script.objects import Objects
from tessel.script.sites import Sites
from tessel.values import codec, hooks
from tessel.values.errors import TaskMisuse
from tessel.values.members import decoded_identities
from tessel.values.outlines import Allowance
from tessel.values.report import Review, Window
from tessel.values.windows import through

#: The share of the script's time for optional samples: at first, and once anything is shared.
_SHARE_IN_CASE, _SHARE_IN_NEED = 0.02, 0.25
_LONG_LOG = 8192
_NO_CHECKSUMS: dict[int, int] = {}


class Aliases:
    def __init__(self, link: Link, sites: Sites, objects: Objects) -> None:
        self._link, self._sites, self._objects = link, sites, objects
        self._copies = Copies()
        self._log, self._newest = self._copies.log.add, self._copies.log.newest
        self._keeper = Keeper(objects, self._log)
        self._allowance = Allowance(_SHARE_IN_CASE)
        self._ticket = 0  # Of the last call.
        #: The versions that calls have read, and have written. No other can hold an unmarked copy.
        self._read: set[int] = set()
        self._written: set[int] = set()
        self._last_synced = 0
        self._heals = False
        link.on_dropped, objects.aliases = self._note_dropped, self
        hooks.let_go, hooks.kept_references = self.sweep, self._keeper.references_to
        hooks.is_pending = lambda item: type(item) is Future or type(item) in native.real_types

    def take_reports(self, settled: int, reviews: dict[int, list[Review]]) -> None:
        """It is called on the link's thread."""
        with self._copies.lock:
            self._copies.reviews |= reviews
            self._copies.advance(settled)

    def note_call(
        self, ticket: int, site: int, inputs: list[int], writes: Sequence[Any], first: int,
        objects: dict[int, Any], written: int = 0, checksums: dict[int, int] = _NO_CHECKSUMS,
    ) -> None:  # fmt: skip
        """See `tessel.values.calls.Note`."""
        keeper, self._ticket = self._keeper, ticket
        if keeper.by_id:
            self._look_around(ticket, in_full=bool(inputs or writes))
        tokens = {}
        for number, item in objects.items():
            # A written object that no call has read has no copies.
            if type(item) is not Future and (number >= written or id(item) in keeper.by_id):
                kept = keeper.lend(item, ticket, checksums.get(number))
                tokens[number] = kept.token
                if kept.views and number < written:
                    keeper.absorb_views(kept)
        carried = [group if type(group) is int else 0 for group in writes] if writes else ()
        self._log((CALL, ticket, site, inputs, carried, first, tokens))
        if written and tokens:
            bare = {id(g[0]) for g in writes if type(g) is list and codec.is_bare(g)}
            for number, token in tokens.items():
                if number < written and (given := keeper.by_token.get(token)):
                    keeper.hand_over(given, ticket, is_changed=id(given.instance) in bare)
        self._read.update(inputs)
        if writes:
            self._written.update(range(first, first + len(writes)))
        if len(self._newest) > _LONG_LOG:
            with self._copies.lock:
                self._copies.log.compress()

    def note_overwrite(self, version: int) -> None:
        """The last call writes over the memory of this version, and does not carry on from it."""
        self._log((OVERWRITE, self._ticket, version))

    def is_involved(self, version: int, data: codec.Buffer) -> bool:
        """Say whether a version could have anything in common with another."""
        if version in self._read or codec.is_shared(data):
            return data[0] != codec.ATOM_FORM[0]
        return version in self._written and data[0] != codec.ARRAY_FORM[0]

    def decode(self, version: int, data: codec.Buffer, into: Sequence[Any] = ()) -> list[Any]:
        """Do as `codec.decode`, for a version that the script syncs."""
        if not self.is_involved(version, data):
            return codec.decode(data, into)
        keeper, now = self._keeper, self._link.next_ticket - 1
        self._last_synced = max(self._last_synced, version if version <= now else 0)
        self._heals |= codec.is_shared(data)
        healed: list[int] = []
        group, objects = codec.load(data, into, self._stand_ins(version, healed))
        if keeper.by_id:
            self._look_around(now + 1, in_full=False)
        # A bare array's stand-in may be trapped, and so not look like one.
        tagged = {codec.WHOLE: group[0]} if codec.WHOLE in healed else None
        tagged = tagged or decoded_identities(group, objects)
        tokens = {tag: keeper.lend(item, now).token for tag, item in tagged.items()}
        with self._copies.lock:
            self._copies.expect_sync(version, tokens)
        self._log((SYNC, now, version, tokens, healed))
        return group

    def releasing(self) -> AbstractContextManager[None]:
        """Return a context in which to bring written objects up to date."""
        return self._keeper.releasing(self._link.next_ticket - 1)

    def after_sync(self) -> None:
        if self._heals:
            self._advance()
            self._raise_fault()

    def check(self) -> None:
        """Raise if a stale copy has been used. Every task must have settled."""
        self.sweep()
        self._sample_all(self._link.next_ticket - 1)
        self._advance()
        self._raise_fault()

    def sweep(self, time: int = 0) -> None:
        reached, copied = self._advance(), self._copies.in_script
        self._keeper.sweep(
            time or self._link.next_ticket - 1,
            lambda kept: kept.lent + 1 >= reached or kept.token in copied,
        )

    def forget(self, instance: object) -> None:
        """Give up every reference to an array that is about to be resized."""
        if (kept := self._keeper.by_id.get(id(instance))) is not None:
            self._keeper.absorb_views(kept)
            self._keeper.hand_over(kept, self._link.next_ticket, is_changed=True)
        if type(instance) is np.ndarray:
            gc.collect(1)

    def _note_dropped(self, versions: list[int]) -> None:
        self._read.difference_update(versions)
        self._written.difference_update(versions)
        self._log((DROP, 0, versions))

    def _advance(self) -> float:
        with self._copies.lock:
            return self._copies.advance(self._link.settled)

    def _look_around(self, ticket: int, *, in_full: bool) -> None:
        """Note what has become of the script's objects before the call with this ticket."""
        keeper = self._keeper
        keeper.sweep_young(ticket - 1)
        if in_full and self._allowance.is_left():
            began = time.perf_counter()
            self.sweep(ticket - 1)
            self._sample_all(ticket)
            self._allowance.share = _SHARE_IN_NEED if self._copies.has_shared else _SHARE_IN_CASE
            self._allowance.spend(began)
        elif len(keeper.by_id) > keeper.sweep_at:
            self.sweep(ticket - 1)

    def _sample_all(self, time: int) -> None:
        for kept in list(self._keeper.by_id.values()):
            if kept.outline is not None:
                self._keeper.sample(kept, time)

    def _stand_ins(self, version: int, used: list[int]) -> codec.StandIns:
        """Return ways to the script's own objects. `used` gets the tags of those that work."""
        if not self._heals:
            return {}
        # What is healed shows in later calls, so it must not depend on when reports arrive.
        self._link.wait(self._last_synced)
        self._advance()
        with self._copies.lock:
            heirs = list(self._copies.heirs(version))
        found: codec.StandIns = {}
        for tag, token, window in heirs:
            if (kept := self._keeper.by_token.get(token)) is not None and tag not in found:
                found[tag] = functools.partial(self._stand_in, kept, window, used, tag)
        return found

    def _stand_in(
        self, kept: Kept, window: Window | None, used: list[int], tag: int, copy: Any
    ) -> Any:
        own = kept.instance
        if window is not None:
            look = functools.partial(through, window=window, writeable=copy.flags.writeable)
            is_trapped = type(own) in native.real_types
            own = self._objects.peek(own, None, look) if is_trapped else look(own)
        if own is None:
            return copy
        used.append(tag)
        return own

    def _raise_fault(self) -> None:
        if not (causes := self._copies.fault):
            return
        sites = [self._sites.by_number[cause.site] for cause in causes]
        error = TaskMisuse(
            f"{sites[0].name} returned or stored an object that {causes[0].parameter} also holds,"
            " and one of the two was changed while the other was still in use. Line by line the"
            " change would show in both, but here they are copies. Have the task return or store a"
            " copy (`x.copy()`)"
        )
        for site in dict.fromkeys(sites):
            error.add_note(f"The task {site.name} was called here:\n{site}")
        raise error
