"""Draws from a global random generator that a task has seeded.

Line by line they continue that task's stream, which here is in another process. So a draw, by the
script or by a later task, is an error until the script seeds the generator itself.
"""

import collections
import threading

from tessel.script.sites import Site
from tessel.values.errors import TaskMisuse
from tessel.values.generators import GENERATORS


class _Stream:
    def __init__(self) -> None:
        self.seeded_at = 0  #: The next ticket when the script last seeded it.
        #: Pairs of `seeded_at`, and the next ticket at the script's last draw since then.
        self.draws: collections.deque[list[int]] = collections.deque()
        self.seeder: tuple[int, Site] | None = None  #: The last task known to have seeded it.


class Draws:
    def __init__(self) -> None:
        self._streams: dict[str, _Stream] = collections.defaultdict(_Stream)
        self._fault: tuple[str, str, Site] | None = None
        self._lock = threading.Lock()

    def look(self, next_ticket: int) -> None:
        """Note what the script has done to the generators since the last look."""
        for generator in GENERATORS:
            if generator.moved() or generator.reseeded:
                with self._lock:
                    stream = self._streams[generator.name]
                    if generator.drew_first or not generator.reseeded:
                        self._note_draw(generator.name, stream, next_ticket)
                    if generator.reseeded:
                        stream.seeded_at = next_ticket
                generator.mark()

    def take_report(
        self, ticket: int, site: Site, seeded: tuple[str, ...], drew: tuple[str, ...]
    ) -> None:
        """Reports come in program order."""
        with self._lock:
            for name in drew:
                if (seeder := self._streams[name].seeder) is not None:
                    self._fault = self._fault or (name, f"the later task {site.name}", seeder[1])
            for name in seeded:
                stream = self._streams[name]
                stream.seeder = ticket, site
                while stream.draws and stream.draws[0][1] <= ticket:
                    stream.draws.popleft()
                if stream.draws and stream.draws[0][0] <= ticket:
                    self._fault = self._fault or (name, "the script", site)

    def check(self) -> None:
        if self._fault is not None:
            name, drawer, site = self._fault
            error = TaskMisuse(
                f"the task {site.name} seeded the global generator of {name}, and {drawer} then"
                " drew from it. Give each its own generator, such as np.random.default_rng(seed),"
                " or seed it again before drawing"
            )
            error.add_note(f"The task {site.name} was called here:\n{site}")
            raise error

    def _note_draw(self, name: str, stream: _Stream, next_ticket: int) -> None:
        if stream.seeder is not None and stream.seeder[0] >= stream.seeded_at:
            self._fault = self._fault or (name, "the script", stream.seeder[1])
        if stream.draws and stream.draws[-1][0] == stream.seeded_at:
            stream.draws[-1][1] = next_ticket
        elif stream.seeded_at < next_ticket:
            stream.draws.append([stream.seeded_at, next_ticket])
