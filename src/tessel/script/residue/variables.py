"""The script's own use of environment variables, which tasks may have set before it.

A read waits for the calls so far if any may set that variable, and the script then makes their
value its own. If a call that was not waited for turns out to have set it, the job stops. Compiled
code cannot wait, so each sync that leaves no task unfinished *lends* it their values.
"""

import math
import os
import sys
from collections.abc import Iterable, Set
from typing import Any

from tessel.ambient import imported, state, variables
from tessel.client.link import Link
from tessel.client.threads import is_own_thread
from tessel.intercept import variables as touches
from tessel.intercept.variables import COMPILED, PYTHONS
from tessel.paths import hooks as file_hooks
from tessel.script.printing.output import Output
from tessel.script.residue.judge import Judge
from tessel.script.residue.lines import users_line
from tessel.usercode.gating import sources
from tessel.values import hooks
from tessel.values.residue import Settings, Touches, differing_keys

_NOTICED_WAITS = 4
_ON_THE_WAY = "tessel.", "os", "collections.abc"  # Modules, from the user to `os.environ`.


class Variables:
    def __init__(self, link: Link, judge: Judge, output: Output) -> None:
        self._link, self._judge, self._output = link, judge, output
        self._environment, self._process = judge.environment, os.getpid()
        self._is_expected = False  # Whether any task seems to set a variable.
        self._asked: set[str] | None = None  # Keys, since the last that seems to work names out.
        self._set_at: dict[str, int] = {}  # By key: the next ticket when the script last set it.
        self._waits = 0
        self._first_call = 0  # The ticket of the latest call that is its line's first.
        self._first_importer = 0  # The same, among those that seem to import a library.
        self._lent_imported: Settings = {}
        imported.on_change, variables.on_load = self._on_import, self._lend_imported
        variables.on_read, variables.on_capture = self._on_read, self._read_log
        file_hooks.listen(dict.fromkeys(file_hooks.SPAWNS, self._on_program))
        output.notices["variables"] = self._on_unchecked_call

    def expect(self, site: int, words: Set[str] | None, may_import: bool) -> None:
        """Come before a site's first call. It has `words` if it seems to set variables."""
        self._read_log()
        self._first_call = self._link.next_ticket
        self._first_importer = self._first_call if may_import else self._first_importer
        if words is not None:
            self._is_expected = True
            self._asked = self._asked if any(map(variables.is_watched, words)) else set()
        if self._may_be_set:
            self._judge.suspect(site)
        is_doubted = self._may_be_set or may_import or self._environment.imported.first
        for name, holds in (
            (variables.SET_BY_TASKS, is_doubted),
            (imported.SET_BY_CALLS, self._may_be_set),
        ):
            if holds and name not in state.watched:
                state.watched.add(name)
                hooks.state_changed()

    @property
    def _may_be_set(self) -> bool:
        return self._is_expected or bool(self._environment.first_left)

    def after_sync(self) -> None:
        self._lend_imported()
        if (self._environment.first_left or self._environment.left) and self._is_settled:
            self._read_log()
            left = self._environment.catch_up(self._link.next_ticket)
            if keys := differing_keys(state.lent, left):
                own = variables.read() | variables.unseen
                variables.put({k: left.get(k, own.get(k[1:])) for k in keys if k[0] == COMPILED})
                self._lend(left)

    def before_library(self, *, lists_variables: bool) -> None:
        """The script is about to run compiled code of the user's."""
        if self._may_be_set and not self._is_settled:
            self._read_log()
            self._output.before_use()
        elif lists_variables:
            with self._environment.lock:
                self._miss(COMPILED)
        self.after_sync()

    @property
    def _is_settled(self) -> bool:
        return self._link.settled >= self._link.next_ticket

    def _on_read(self, name: str) -> None:
        if self._environment.left or not self._is_settled:
            frame: Any = sys._getframe(1)
            while frame.f_globals is vars(variables) and frame.f_back:
                frame = frame.f_back
            if touches.log.is_on and users_line(frame, stop="tessel."):
                self._before_read(PYTHONS + name)

    def _on_program(self, _: tuple[Any, ...]) -> None:
        self._before_read(COMPILED)

    def _before_read(self, key: str) -> None:
        if is_own_thread() or os.getpid() != self._process or self._output.is_replaying():
            return
        self._read_log()
        environment, name, ticket = self._environment, key[1:], self._link.next_ticket
        if self._set_at.get(key) == ticket:
            return
        first = self._first_importer if name else self._first_call
        if first >= self._link.settled and (not name or (first and _is_users_read())):
            self._output.before_use()  # That call shows what its line's imports set.
        with environment.lock:
            self._take_imported(name)
            is_foreseen = not name or variables.is_watched(name) or self._is_new(key)
            if not ((self._may_be_set and is_foreseen) or key in environment.first_left):
                self._miss(key, by_import=bool(name and imported.importers()))
                return
        self._waits += not self._is_settled
        if self._waits == _NOTICED_WAITS and not self._is_settled:
            self._link.on_notice(
                f"{users_line(sys._getframe())} waits for all earlier calls, since they may set"
                f" {f'${name}' if name else 'environment variables'}. To avoid that, have tasks"
                " give variables to their programs with `env=`"
            )
        self._output.before_use()
        self._take_imported(name)
        left = environment.catch_up(min(ticket, self._link.settled))
        self.after_sync()
        if taken := {
            each: value
            for each, value in left.items()
            if name in ("", each[1:]) and each[0] != imported.MARK
        }:
            variables.put(taken)
            self._override(taken)

    def _imports_left(self) -> Settings:
        environment = self._environment
        with environment.lock:
            found = environment.imported
            return {
                key: environment.left[key]
                for key, (ticket, _) in found.first.items()
                if key in environment.left and key not in environment.first_left
                if key[0] != imported.MARK and key not in found.own
                if self._set_at.get(key, 0) <= ticket
            }

    def _take_imported(self, name: str) -> None:
        if taken := {k: value for k, value in self._imports_left().items() if name in ("", k[1:])}:
            variables.put(taken)
            self._override(taken)

    def _lend_imported(self) -> None:
        """Give them to the script's compiled code."""
        if self._environment.imported.first and not is_own_thread():
            self._read_log()
            left = {key: value for key, value in self._imports_left().items() if key[0] == COMPILED}
            variables.put(dict(left.items() - self._lent_imported.items()))
            self._lent_imported |= left

    def _is_new(self, key: str) -> bool:
        """A task may work a name out, so the user's own first read of each waits."""
        if self._asked is None or key in self._asked:
            return False
        self._asked.update([key] * _is_users_read())
        return key in self._asked

    def _miss(self, key: str, *, by_import: bool = False) -> None:
        """An import that goes on to set the variable has missed no other import's."""
        found = self._environment.imported
        others = [] if key in found.own else [found.doubted if by_import else found.missed]
        for missed in self._environment.missed, *others:
            first = missed.get(key, range(self._set_at.get(key, 0), 0)).start
            missed[key] = range(first, self._link.next_ticket)

    def _read_log(self) -> None:
        """Take in what the script has set, and what its compiled code has read."""
        if not (touches.log.count or imported.reads):
            return
        environment, written = self._environment, set()
        with environment.lock:
            behind = differing_keys(state.lent, environment.left)
            had = self._lent_imported.keys() | environment.imported.own.keys()
            behind = [key for key in behind if key not in had or key in environment.first_left]
            by_imports, imported.reads = imported.reads, set()
            for sets, key in *touches.take(), *((False, key) for key in by_imports):
                if sets:
                    written.add(key)
                elif key[1:] and key not in written:
                    self._miss(key, by_import=key in by_imports)
                    if key in behind and all(key != each for _, each in environment.overridden):
                        self._object(key, "the script's compiled code")
        if COMPILED in written:
            written.update(COMPILED + name for name in variables.read())
        if written := written - {COMPILED, PYTHONS}:
            self._override(written)

    def _override(self, keys: Iterable[str]) -> None:
        """From now on, calls bring these along."""
        self._set_at |= (own := dict.fromkeys(keys, self._link.next_ticket))
        with self._environment.lock:
            self._environment.catch_up(self._link.settled)
            self._environment.overridden += ((ticket, key) for key, ticket in own.items())
        variables.note_unseen({key[1:] for key in own})
        self._lend({key: value for key, value in state.lent.items() if key not in own})

    def _lend(self, left: Settings) -> None:
        state.lent = left
        hooks.state_changed()

    def _on_unchecked_call(self, reads: list[str], listed: dict[str, list[str]]) -> None:
        """Nothing said that a task would set a variable, so its results were not withheld."""
        found, output = Touches({}, reads, listed), self._output
        for key, (ticket, _) in self._environment.firsts().items():
            if ticket < output.ticket < self._set_at.get(key, math.inf) and found.has_read(key):
                self._object(key, "a later task")

    def _on_import(self, mark: str, change: imported.Change) -> None:
        """The script's own import has set a variable. A task's may have come first."""
        environment = self._environment
        with environment.lock:
            if mark in environment.left:
                variables.put(change.old)
                self._take_imported(imported.parts_of(mark)[0])
                return
            environment.imported.note_own({mark: "", **change.new}, self._link.next_ticket)
            self._read_log()
            set_at = max(self._set_at.get(key, 0) for key in change.new)
            environment.imported.missed[mark] = range(set_at)

    def _object(self, key: str, user: str) -> None:
        site = self._environment.firsts()[key][1]
        self._output.object_to(self._judge.missed_variable(site, key[1:], user), site)


def _is_users_read() -> bool:
    frame: Any = sys._getframe()
    while frame.f_back and frame.f_globals.get("__name__", "").startswith(_ON_THE_WAY):
        frame = frame.f_back
    return sources.is_users(frame.f_code.co_filename)
