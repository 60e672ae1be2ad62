"""Refuses a use of a variable or of the directory that, line by line, a task would have changed."""

from tessel.script.printing.output import Output
from tessel.values import workdir
from tessel.values.errors import TaskMisuse

_MOVED = (
    "a task leaves the working directory changed, and the script or a later task depends on it."
    " Use `with contextlib.chdir(...)` in the task, or change it in the script"
)


class Variables:
    def __init__(self, output: Output) -> None:
        self._output = output
        self._latest: dict[str, tuple[str, int]] = {}  # With the site of the task that set each.
        self._missed: tuple[str, str] | None = None  # What the last read should have seen.
        output.notices |= {"set": self._set, "saw": self._saw}

    def _set(self, name: str, value: str) -> None:
        if self._missed == (name, value):  # It only looked to see if it must set a default.
            self._output.objection = None
        self._latest[name], self._missed = (value, self._output.site), None

    def _saw(self, name: str, value: str) -> None:
        expected, site = self._latest.get(name, (value, 0))
        self._missed = None
        if value != expected and self._output.objection is None:
            self._missed = name, expected
            problem = (
                f"a task leaves the environment variable {name} changed, and the script or a later"
                " task reads it. Set it in the script, or pass its value as an argument"
            )
            self._output.object_to(TaskMisuse(_MOVED if name == workdir.NAME else problem), site)
