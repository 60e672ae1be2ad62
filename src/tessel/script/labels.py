"""What to call each task's outputs, for `tessel graph`. The master cannot read that from a call."""

from tessel.client.link import Link
from tessel.protocol.insight import Outputs
from tessel.usercode.modes import Mode, Shape


class Labels:
    def __init__(self, link: Link) -> None:
        self._link = link
        self._told: dict[str, list[str]] = {}  # Closures made in a loop are each a new task.

    def add(self, function: object, results: int, shape: Shape) -> None:
        task = getattr(function, "__qualname__", "")
        paths = [use for use in shape.paths if use.mode not in (Mode.READ_FILE, Mode.READ_DIR)]
        names = ["result"] * results + [use.name for use in shape.objects + paths]
        if names != self._told.get(task, ["result"]):
            self._told[task] = names
            self._link.observe(Outputs(task, names))
