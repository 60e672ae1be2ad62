"""What people call each task's arguments and outputs. The master cannot read that from a call."""

import xxhash

from tessel.client.link import Link
from tessel.protocol.insight import Outputs, Signature
from tessel.protocol.wording import as_text
from tessel.usercode.gating import sources
from tessel.usercode.modes import Mode, Shape
from tessel.usercode.sites import Site
from tessel.values.kinds import parameter_name

_MOST_NAMED = 64


def _identity(site: Site) -> int:
    """Return a hash of the line's text, and of how many equal lines come before it."""
    *before, own = map(str.strip, sources.text_of(site.file).split("\n")[: site.line or 1])
    return xxhash.xxh3_64_intdigest(as_text(own).encode(), before.count(own)) if own else 0


class Labels:
    def __init__(self, link: Link) -> None:
        self._link = link
        self._told: dict[str, list[str]] = {}  # Closures made in a loop are each a new task.
        self._named: dict[int, int] = {}  # By site: how many of its arguments.

    def add_site(self, site: Site, count: int) -> None:
        """A site makes a call with so many positional arguments."""
        if self._named.get(site.number, -1) < (count := min(count, _MOST_NAMED)):
            self._named[site.number] = count
            names = [parameter_name(site.function, position) for position in range(count)]
            self._link.observe(Signature(site.number, as_text(site.name), names, _identity(site)))

    def add(self, function: object, results: int, shape: Shape) -> None:
        task = getattr(function, "__qualname__", "")
        paths = [use for use in shape.paths if use.mode not in (Mode.READ_FILE, Mode.READ_DIR)]
        names = ["result"] * results + [use.name for use in shape.objects + paths]
        if names != self._told.get(task, ["result"]):
            self._told[task] = names
            self._link.observe(Outputs(task, names))
