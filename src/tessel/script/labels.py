"""Each task's source, and the names of its arguments and outputs. A call tells the master none."""

import os
import sys

import xxhash

from tessel import undo
from tessel.client.link import Link
from tessel.paths.hooks import unwatched
from tessel.protocol.deeds import Source
from tessel.protocol.insight import Outputs, Signature
from tessel.protocol.wording import as_text
from tessel.usercode.gating import sources
from tessel.usercode.modes import Mode, Shape
from tessel.usercode.sites import Site
from tessel.values.imports import loaded_modules
from tessel.values.kinds import parameter_name

_MOST_NAMED, _MOST_SOURCE_BYTES = 64, 2**20


def _identity(site: Site) -> int:
    """Return a hash of the line's text, and of how many equal lines come before it."""
    *before, own = map(str.strip, sources.text_of(site.file).split("\n")[: site.line or 1])
    return xxhash.xxh3_64_intdigest(as_text(own).encode(), before.count(own)) if own else 0


class Labels:
    def __init__(self, link: Link) -> None:
        self._link = link
        self._told: dict[str, list[str]] = {}  # Closures made in a loop are each a new task.
        self._named: dict[int, int] = {}  # By site: how many of its arguments.
        self._files: set[str] = set()  # Whose text has been sent,
        self._modules = 0  # when so many were loaded.

    def add_site(self, site: Site, count: int) -> None:
        """A site makes a call with so many positional arguments."""
        if self._named.get(site.number, -1) < (count := min(count, _MOST_NAMED)):
            self._named[site.number] = count
            names = [parameter_name(site.function, position) for position in range(count)]
            with unwatched, undo.paused():  # These reads are not the script's.
                identity = _identity(site)
                self._add_sources(site)
            self._link.observe(Signature(site.number, as_text(site.name), names, identity))

    def _add_sources(self, site: Site) -> None:
        files = [getattr(sys.modules["__main__"], "__file__", None), site.file]
        if len(sys.modules) != self._modules:
            self._modules = len(sys.modules)
            files += [getattr(module, "__file__", None) for module in loaded_modules()]
        for file in filter(None, files):
            if file not in self._files and sources.is_users(file):
                self._files.add(file)
                if 0 < len(text := as_text(sources.text_of(file)).encode()) <= _MOST_SOURCE_BYTES:
                    self._link.observe(Source(os.fsencode(file), text))

    def add(self, function: object, results: int, shape: Shape) -> None:
        task = getattr(function, "__qualname__", "")
        paths = [use for use in shape.paths if use.mode not in (Mode.READ_FILE, Mode.READ_DIR)]
        names = ["result"] * results + [use.name for use in shape.objects + paths]
        if names != self._told.get(task, ["result"]):
            self._told[task] = names
            self._link.observe(Outputs(task, names))
