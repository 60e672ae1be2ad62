"""The script's use of a lazy attribute, which tasks may have filled; see `values.lazy`."""

from collections.abc import Callable
from types import FrameType
from typing import Any

from tessel.client.link import Link
from tessel.script.residue.judge import Judge
from tessel.values import hooks, lazy
from tessel.values.residue import Variable


class Lazy:
    def __init__(
        self,
        link: Link,
        judge: Judge,
        wait: Callable[[Variable], None],
        refusal: Callable[[Variable], BaseException],
    ) -> None:
        self._link, self._judge, self._wait, self._refusal = link, judge, wait, refusal
        self._handles: dict[tuple[str, str], tuple[Variable, lazy.Handle]] = {}  # By two names.
        self._untouched: set[tuple[str, str]] = set()
        hooks.setting_attribute = self._setting

    def is_owed(self, owner: object, name: str) -> bool:
        return name in self._judge.objects.lazy.get(id(owner), ())

    def new_tables(self, owner: object) -> list[str]:
        """Return the names of its lazy dicts, unless the script has not had them since it asked."""
        names = self._judge.objects.lazy.get(id(owner), ())
        tables = ((hooks.name_of(owner), n) for n in names if lazy.length_of(owner, n) is not None)
        self._untouched.update(new := [each for each in tables if each not in self._untouched])
        return [name for _, name in new]

    def take_all(self, owner: object) -> None:
        for name in [*self._judge.objects.lazy.get(id(owner), ())]:
            self.take(owner, name)

    def take(self, owner: object, name: str) -> None:
        """Give it what tasks have left. Later calls bring that along."""
        holder = self._judge.objects.lazy[id(owner)][name]
        variable = Variable(holder, hooks.name_of(owner))
        if self._judge.objects.last_call[id(owner)] >= self._link.settled:
            self._wait(variable)
        if (value := self._judge.state.get(variable)) is not None:
            handle = lazy.give(owner, name, value)
            if value.pieces is None or (handle and handle.is_changed):
                raise self._refusal(variable)
            if handle:
                self._handles[variable.name, name] = variable, handle
        self._end(owner, name)

    def _setting(self, owner: object, name: str, value: Any, setter: FrameType) -> None:
        if self.is_owed(owner, name):
            self._end(owner, name)
        found = self._handles.pop((hooks.name_of(owner), name), None)
        if found and value is not None and lazy.source_of(owner, setter) != found[1].source:
            raise self._refusal(found[0])

    def _end(self, owner: object, name: str) -> None:
        if holder := self._judge.objects.lazy[id(owner)].pop(name, None):
            variable = Variable(holder, hooks.name_of(owner))
            self._untouched.discard((variable.name, name))
            self._judge.overridden.append((self._link.next_ticket, variable.__eq__))
