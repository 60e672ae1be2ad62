"""Refuses a use of something that, line by line, another process would have changed first.

Every process tells when it *sets* a place and what it *sees* there. A place is the working
directory or a global random generator. Going through those events in program order gives the value
that each reader should have seen.
"""

from tessel.ambient import generators, workdir
from tessel.script.ambient.names import text_with
from tessel.script.printing.output import Output
from tessel.values.errors import Unfit


class Uses:
    def __init__(self, output: Output) -> None:
        self._output = output
        self._latest: dict[str, tuple[str, int]] = {}  # With the site of the task that set each.
        self._missed: tuple[str, str] | None = None  # What the last read should have seen.
        output.notices |= {"set": self.set, "saw": self.saw, "imported": self._imported}
        self._files: dict[str, str] = {}  # Of the modules that tasks have imported for themselves.

    def _imported(self, module: str, file: str) -> None:
        is_other = self._files.setdefault(module, file) != file
        if is_other and not any(map(text_with().spells, ("modules", "reload"))):
            problem = (
                f"a task imports {module} from {file}, though an earlier one has from another"
                " file. Load each with runpy.run_path"
            )
            self._output.object_once(Unfit(problem), self._output.site)

    def set(self, place: str, value: str) -> None:
        if self._missed == (place, value):  # It only looked to see if it must set a default.
            self._output.objection = None
        self._latest[place], self._missed = (value, self._output.site), None

    def has_task_set(self, place: str) -> bool:
        return bool(self._latest.get(place, ("", 0))[0])

    def saw(self, place: str, value: str) -> None:
        expected, site = self._latest.get(place, (value, 0))
        self._missed = None
        if value != expected and self._output.objection is None:
            self._missed = None if place.startswith(generators.PLACE) else (place, expected)
            self._output.object_once(Unfit(_problem(place)), site)


def _problem(place: str) -> str:
    if place == workdir.NAME:
        return (
            "a task leaves the working directory changed, and the script or a later task depends on"
            " it. Use `with contextlib.chdir(...)` in the task, or change it in the script"
        )
    return (
        f"a task seeds the global generator of {place.removeprefix(generators.PLACE)}, and the"
        " script or a later task then draws from it. Give each its own generator, such as"
        " np.random.default_rng(seed), or seed it again before drawing"
    )
