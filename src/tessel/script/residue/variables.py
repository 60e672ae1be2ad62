"""The script's own use of environment variables, which tasks may have set before it.

A read waits for the calls so far if any may set that variable, and the script then makes their
value its own. If a call that was not waited for turns out to have set it, the job stops. Compiled
code cannot wait, so each sync that leaves no task unfinished *lends* it their values.
"""

import os
import sys
from collections.abc import Iterable, Set
from typing import Any, NamedTuple

from tessel.ambient import state, variables
from tessel.client.link import Link
from tessel.client.threads import is_own_thread
from tessel.intercept import variables as touches
from tessel.intercept.variables import COMPILED, PYTHONS
from tessel.paths import hooks as file_hooks
from tessel.script.printing.output import Output
from tessel.script.residue.environment import differing
from tessel.script.residue.judge import Judge
from tessel.script.residue.lines import users_line
from tessel.usercode.gating import sources
from tessel.values import hooks
from tessel.values.residue import Settings, Touches

_NOTICED_WAITS = 4
_ON_THE_WAY = "tessel.", "os", "collections.abc"  # Modules, from the user to `os.environ`.


class _Imported(NamedTuple):
    """A variable that a library has set as a call imported it."""

    value: str | None
    ticket: int
    site: int


class Variables:
    def __init__(self, link: Link, judge: Judge, output: Output) -> None:
        self._link, self._judge, self._output = link, judge, output
        self._environment, self._process = judge.environment, os.getpid()
        self._is_expected = False  # Whether any task seems to set a variable.
        self._asked: set[str] | None = None  # Keys, since the last that seems to work names out.
        self._set_at: dict[str, int] = {}  # By key: the next ticket when the script last set it.
        self._waits = 0
        self._imported: dict[str, _Imported] = {}  # By name.
        variables.on_read, variables.on_capture = self._on_read, self._read_log
        file_hooks.listen(dict.fromkeys(file_hooks.SPAWNS, self._on_program))
        output.notices["variables"] = self._on_unchecked_call
        output.notices["imported variables"] = self._on_imports

    def expect(self, site: int, words: Set[str] | None) -> None:
        """Come before a site's first call. It has `words` if it seems to set variables."""
        self._read_log()
        if words is not None:
            self._is_expected = True
            self._asked = self._asked if any(map(variables.is_watched, words)) else set()
        if self._may_be_set:
            self._judge.suspect(site)
            if variables.SET_BY_TASKS not in state.watched:
                state.watched.add(variables.SET_BY_TASKS)
                hooks.state_changed()

    @property
    def _may_be_set(self) -> bool:
        return self._is_expected or bool(self._environment.first_left)

    def after_sync(self) -> None:
        if self._environment.first_left and self._is_settled:
            self._read_log()
            left = self._environment.catch_up(self._link.next_ticket)
            if keys := differing(state.lent, left):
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
        is_told = self._output.cleared() >= self._link.next_ticket
        if self._environment.left or name in self._imported or not (self._is_settled and is_told):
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
        with environment.lock:
            self._take_imported(name)
            is_foreseen = not name or variables.is_watched(name) or self._is_new(key)
            if not ((self._may_be_set and is_foreseen) or key in environment.first_left):
                self._miss(key)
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
        if taken := {each: value for each, value in left.items() if name in ("", each[1:])}:
            variables.put(taken)
            self._override(taken)

    def _take_imported(self, name: str) -> None:
        keys = PYTHONS + name, COMPILED + name
        if (found := self._imported.get(name)) and self._set_at.get(keys[0], 0) <= found.ticket:
            variables.put(dict.fromkeys(keys, found.value))
            hooks.state_changed()

    def _is_new(self, key: str) -> bool:
        """A task may work a name out, so the user's own first read of each waits."""
        if self._asked is None or key in self._asked:
            return False
        frame: Any = sys._getframe()
        while frame.f_back and frame.f_globals.get("__name__", "").startswith(_ON_THE_WAY):
            frame = frame.f_back
        self._asked.update([key] * sources.is_users(frame.f_code.co_filename))
        return key in self._asked

    def _miss(self, key: str) -> None:
        first = self._environment.missed.get(key, range(self._set_at.get(key, 0), 0)).start
        self._environment.missed[key] = range(first, self._link.next_ticket)

    def _read_log(self) -> None:
        """Take in what the script has set, and what its compiled code has read."""
        if not touches.log.count:
            return
        environment, written = self._environment, set()
        with environment.lock:
            behind = differing(state.lent, environment.left)
            for sets, key in touches.take():
                if sets:
                    written.add(key)
                elif key[1:] and key not in written:
                    self._miss(key)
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
        for key, (ticket, _) in [*self._environment.first_left.items()]:
            if ticket < output.ticket and found.has_read(key):
                self._object(key, "a later task")

    def _on_imports(self, asked: Settings, imported: Settings) -> None:
        """A call has found these values, and its imports have set those. Both are by name."""
        ticket, environment = self._output.ticket, self._environment
        late = []
        with environment.lock:
            for name in imported.keys() - self._imported.keys():
                self._imported[name] = _Imported(imported[name], ticket, self._output.site)
                was_missed = ticket in environment.missed.get(PYTHONS + name, ())
                if was_missed and variables.value_of(name) != imported[name]:
                    late.append((name, "the script"))
            for name in asked.keys() & self._imported.keys():
                value, first, _ = self._imported[name]
                is_overridden = first < self._set_at.get(PYTHONS + name, 0)
                if first < ticket and asked[name] != value and not is_overridden:
                    late.append((name, "a later task"))
        for name, user in late:
            site = self._imported[name].site
            self._output.object_to(self._judge.missed_variable(site, name, user), site)

    def _object(self, key: str, user: str) -> None:
        site = self._environment.first_left[key][1]
        self._output.object_to(self._judge.missed_variable(site, key[1:], user), site)
