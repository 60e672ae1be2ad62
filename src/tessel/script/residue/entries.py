"""The script's own fill of a cache or a `cached_property`, which tasks may have filled before it.

The first such fill waits for the calls that may have, and later ones do if any has left residue
there. If a call that was not waited for turns out to have changed the entry, the job stops.
"""

import os
import sys
from collections.abc import Callable
from typing import Any

from tessel.client.link import Link
from tessel.client.threads import is_own_thread
from tessel.script.printing.output import Output
from tessel.script.residue.judge import Judge
from tessel.script.residue.lines import users_line
from tessel.values import caches, hooks
from tessel.values.entries import Entry
from tessel.values.residue import Lookups, Variable


class Entries:
    def __init__(self, link: Link, judge: Judge, output: Output) -> None:
        self._link, self._judge, self._output = link, judge, output
        self._process = os.getpid()
        self._filled: set[str] = set()  # Holders.
        hooks.make_entry, hooks.name_of = self._make, judge.objects.name_of
        hooks.before_entry, hooks.forget_entries = self._wait, self._forget

    def _wait(self, variable: Variable, owner: Any) -> None:
        link, judge = self._link, self._judge
        # Tasks reach a property only through calls that bring its object.
        last_call = judge.objects.last_call.get(id(owner), link.next_ticket - 1)
        if last_call < link.settled or is_own_thread() or os.getpid() != self._process:
            return
        is_in_use = isinstance(owner, caches.Watched) and owner.cache.cache_info().currsize
        if variable.holder in judge.writers or not (is_in_use or variable.holder in self._filled):
            self._filled.add(variable.holder)
            self._output.drain_past_failure()
        else:
            judge.used_before[variable] = link.next_ticket

    def _make(self, variable: Variable | None, compute: Callable[[], Any], owner: Any) -> Any:
        if variable is None or is_own_thread():
            return compute()
        link, judge = self._link, self._judge
        if isinstance(owner, caches.Watched) and (limit := owner.cache.cache_info().maxsize):
            judge.filled.append(
                (link.next_ticket, variable.holder, Lookups(limit, [variable.name]))
            )
        if link.settled >= link.next_ticket:
            judge.catch_up(link.next_ticket)
        if (value := judge.state.get(variable)) is None:
            return compute()
        if value.pieces is None:
            raise judge.refusal([], variable, f"the script, at {users_line(sys._getframe())},")
        entry = Entry.made_by(variable, value) or Entry(variable, compute())
        entry.give(value)
        judge.overridden.append((link.next_ticket, variable.__eq__))  # Calls now bring it along.
        return entry.result

    def _forget(self, holder: str) -> None:
        self._judge.filled.append((self._link.next_ticket, holder, None))
        if self._link.settled < self._link.next_ticket or holder in self._judge.writers:
            self._judge.overridden.append((self._link.next_ticket, lambda v: v.holder == holder))
