"""Tasks that change a library's setting, which line by line stays changed after them.

A call of one waits, and the script takes on what it left. Calls stop waiting once one has shown
that they have nothing left to change, from the state that the script is in.
"""

from tessel.script.printing.output import Output
from tessel.script.setters import changes_in, code_of, varies
from tessel.script.sites import Site, Sites
from tessel.values import leftovers, process
from tessel.values.errors import TaskMisuse

_FIX = "Make the change in the script, or in a `with` block in the task"


class Leftovers:
    def __init__(self, output: Output, sites: Sites) -> None:
        self._output, self._sites = output, sites
        self._waited: Site | None = None
        self._left: list[bytes] = []
        self._quiet: set[tuple[int, int]] = set()  # Ids of functions, with digests of states.
        self._restless: set[int] = set()  # Those whose changes depend on their arguments.
        output.notices["leftovers"] = self._hear
        sites.after_setter = self._after_call

    def _hear(self, encoded: bytes) -> None:
        site = self._sites.by_number[self._output.site]
        if site is self._waited:
            self._left.append(encoded)
        elif site.may_set:
            problem = f"a task leaves a library's setting changed, on only some calls. {_FIX}"
            self._output.object_to(TaskMisuse(problem), site.number)

    def _after_call(self, site: Site) -> None:
        code = code_of(site.function)
        if (id(code), process.current().digest) in self._quiet:
            return
        self._waited = site
        try:
            self._output.drain()
        finally:
            self._waited = None
        changes = changes_in(site.function)
        # Of several changes, the last may put back what was there.
        if (self._left or len(changes) == 1) and any(varies(each, code) for each in changes):
            self._restless.add(id(code))
        if self._left or id(code) in self._restless:
            site.advise_if_repeated(f"calls of {site.name} wait, as they change a setting. {_FIX}.")
        while self._left:
            leftovers.take_on(self._left.pop(0))
        if id(code) not in self._restless:
            self._quiet.add((id(code), process.current().digest))
