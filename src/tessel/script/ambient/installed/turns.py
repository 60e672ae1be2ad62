"""Stops a job in which one process draws from a library's generator that another has seeded.

The script and each task tell what they did to those generators; see `ambient.installed.seedings`.
In program order, that gives the last seeding before each draw. What `draws` and the workers'
steps carry from one process to another is left to them.
"""

from collections.abc import Callable

from tessel.ambient.installed import seedings
from tessel.script.printing.output import Output

_SCRIPT = -1  # In place of a site.


class Turns:
    def __init__(self, output: Output, keep_home: Callable[[str, str, list[int]], None]) -> None:
        """`keep_home` gets a problem, its package, and the sites to run in the script next time."""
        self._output, self._keep_home = output, keep_home
        self._seeder: dict[str, int | None] = {}  # By generator. None if it is not repeatable.
        output.notices["task used"] = lambda *uses: self._hear(output.site, *uses)
        output.notices["script used"] = lambda *uses: self._hear(_SCRIPT, *uses)
        seedings.on_find = output.watch_prints
        if seedings.KEPT:
            output.watch_prints()

    def look(self) -> None:
        for kept, drew, seeded in seedings.take_uses():
            self._output.tell("script used", kept.name, drew, seeded)

    def _hear(
        self,
        site: int,
        name: str,
        drew: bool,
        seeded: bool | None,
        began_seeded: bool = False,
        is_followed: bool = False,
        is_hidden: bool = False,
    ) -> None:
        seeder = self._seeder.get(name, _SCRIPT if began_seeded else None)
        if drew and seeder is not None and seeder != _SCRIPT:
            who = "the script" if site == _SCRIPT else "a later task"
            self._stop(name, f"a task seeds it, and {who} then draws from it", seeder, site)
        elif drew and seeder == _SCRIPT and site != _SCRIPT and not is_followed:
            self._stop(name, "a task draws from it, and it was seeded before the call", site)
        elif seeded and is_hidden and not is_followed:
            self._stop(name, "a task seeds it, and later draws from it cannot be seen", site)
        if seeded is not None:
            self._seeder[name] = None if not seeded else _SCRIPT if is_followed else site

    def _stop(self, name: str, problem: str, *sites: int) -> None:
        package = name.partition(".")[0]
        self._keep_home(
            f"{package} keeps a generator (`{name}`): {problem}. Seed it wherever you draw",
            package,
            [site for site in sites if site != _SCRIPT],
        )
