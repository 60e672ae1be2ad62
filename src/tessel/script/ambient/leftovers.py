"""Tasks that change a setting, which line by line stays changed after them.

A library reads its settings unseen, so no later use can be told. A call that may change one waits
instead, and the script takes on what it left. Calls stop waiting once one has shown that they have
nothing left to change, from the state that the script is in.
"""

from typing import Any

from tessel.ambient import data, state
from tessel.ambient.guest import SETTINGS
from tessel.script.ambient.foresight import Change
from tessel.script.printing.output import Output
from tessel.script.sites import Site
from tessel.values import codec, hooks
from tessel.values.errors import TaskMisuse

_FIX = "Make the change in the script, or in a `with` block in the task"
_OPTIONS = ("printing", "context", "pandas", "xarray", "matplotlib", "zarr")


class Leftovers:
    def __init__(self, output: Output) -> None:
        self._output = output
        self._foreseen: dict[int, list[Change]] = {}  # By site.
        self._waited: int | None = None
        self._left: list[bytes] = []
        self._quiet: set[tuple[object, int]] = set()  # Changes, with digests of states.
        self._restless: set[object] = set()  # Changes that depend on a task's arguments.
        output.notices["leftovers"] = self._hear

    def expect(self, site: Site, changes: list[Change]) -> None:
        self._foreseen[site.number] = changes
        if not state.watched.issuperset(wanted := {SETTINGS, *(each.watch for each in changes)}):
            state.watched.update(wanted)
            hooks.state_changed()

    def after_call(self, site: Site, function: object) -> None:
        changes = self._foreseen[site.number]
        key = getattr(function, "__code__", site), *changes
        if (key, state.current().digest) in self._quiet:
            return
        self._waited = site.number
        try:
            self._output.drain()
        finally:
            self._waited = None
        # Of several changes, the last may put back what was there.
        is_sure = self._left or (len(changes) == 1 and changes[0].is_sure)
        if is_sure and any(each.varies for each in changes):
            self._restless.add(key)
        if self._left or key in self._restless:
            site.advise_if_repeated(f"calls of {site.name} wait, as they change a setting. {_FIX}.")
        while self._left:
            state.EVERYTHING.apply(codec.decode(self._left.pop(0))[0])
            hooks.state_changed()
        if key not in self._restless:
            self._quiet.add((key, state.current().digest))

    def _hear(self, encoded: bytes, places: Any = ()) -> None:
        """`places` has the table and name of each change, but for a library's lazy start."""
        if (site := self._output.site) == self._waited:
            self._left.append(encoded)
            return
        watched = {each.watch for each in self._foreseen.get(site, ())}
        tables = [
            *_OPTIONS,
            *("errors", data.NAME) * bool(watched),
        ]
        if names := [f"{name} ({table})" for table, name in places if table in tables]:
            problem = f"a task leaves the setting {names[0]} changed, on only some calls. {_FIX}"
            self._output.object_to(TaskMisuse(problem), site)
