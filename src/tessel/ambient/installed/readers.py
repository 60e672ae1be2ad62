"""Whether a process has run code that reads a place which a task changed on the side.

Such a change is mostly a lazy start, a count or scratch space, and stays in its worker. It matters
to another process only if that reads the place without making it. Calls that began before the
change was known are tried instead; see `script.residue.private`.
"""

import ast
import dis
import functools
import sys
from collections.abc import Callable, Iterator
from types import CodeType, FunctionType
from typing import NamedTuple

from tessel.ambient.installed import packages, places, purposes, setters, settings
from tessel.cpython.warmth import has_run
from tessel.values import hooks
from tessel.values._guard import Guard
from tessel.values.modules import find_import

PREFIX = "=read "  #: Among the watched names, before a `Place`.


class Place(NamedTuple):
    module: str
    name: str  #: By which code gets at it.
    is_global: bool
    homes: tuple[str, ...]  #: The packages whose code may.
    makers: tuple[str, ...] = ()  #: The functions that store into it, and do not build on it.
    helpers: tuple[str, ...] = ()  #: Those that read it, but call a maker too.

    @property
    def key(self) -> str:
        return f"{self.module}.{self.name}"

    @property
    def watched_name(self) -> str:
        return PREFIX + repr(tuple(self))


class Aside:
    """A worker's part."""

    def __init__(self) -> None:
        self.news: list[Place] = []  #: Those that tasks are first to change here, until taken.
        self._changed: set[str] = set()  # Keys.
        self._watched: dict[str, Place] = {}
        self._excused: set[tuple[str, str]] = set()  # They ran in a task that made the change.

    def watch(self, names: list[str], guard: Guard) -> None:
        told = (Place(*ast.literal_eval(n[len(PREFIX) :])) for n in names if n.startswith(PREFIX))
        self._watched |= {place.key: place for place in told}
        if self._watched:
            guard.expect_equal(self._reads, set())

    def take(self, path: places.Path) -> bool:
        """Say whether a change that the running task has made can stay here."""
        if not (place := place_of(path)):
            return False
        settings.leave(path)
        self.news += [place] * (place.key not in self._changed)
        self._changed.add(place.key)
        self._watched[place.key] = place
        self._excused.update((place.key, name) for name in have_run(place))
        keys = tuple(map(str, path))
        hooks.tell("changed", tuple(place), keys, sign_at(keys), callable(places.find(path)))
        return True

    def tell_reads(self) -> None:
        for read in sorted(self._reads()):
            hooks.tell("read", *read)

    def _reads(self) -> set[tuple[str, str]]:
        found = {(key, name) for key, place in self._watched.items() for name in have_run(place)}
        return found - self._excused


def place_of(path: places.Path) -> Place | None:
    """Return None for an option that compiled code, or any code by `getattr`, may read."""
    if str(path[-1]) == setters.CALL:
        return None
    named = purposes.named_part(path)
    while not (place := _place_at(named)).makers and len(named) > 2 and not can_be_read(place):
        named = purposes.named_part(named[:-1])
    return place if place.makers or can_be_read(place) or not places.is_public(path) else None


def sign_at(path: places.Path) -> str:
    """Return what any process knows its value by, if anything. Equal counts may be by chance."""
    if type(value := places.find(path)) in (bool, str, float, type(None)):
        return repr(value)
    return str((packages.is_definition(value) and find_import(value)) or "")


def names_for(place: Place) -> set[str]:
    """Return those by which the user's code could read it. A method's has its class's."""
    return {place.name, *(name for name, _ in _readers(place, len(sys.modules)))}


def can_be_read(place: Place) -> bool:
    return bool(_readers(place, len(sys.modules)))


def have_run(place: Place) -> list[str]:
    """Return those of the functions that read what another has to have stored."""
    is_own = place.key in settings.changed_here
    found = (name for name, test in _readers(place, len(sys.modules)) if test())
    return [name for name in found if not (is_own and name in place.helpers)]


@functools.cache
def _place_at(path: places.Path) -> Place:
    homes = {module.partition(".")[0] for module in purposes.modules_near(path)}
    place = Place(path[0], str(path[-1]), len(path) == 2, tuple(sorted(homes)))
    users = [*_users(place)]
    makers = [code for code in users if purposes.only_makes(code, place.name)]
    helpers = (code for code in users if any(each.co_name in code.co_names for each in makers))
    return place._replace(
        makers=tuple(sorted({code.co_qualname for code in makers})),
        helpers=tuple(sorted({code.co_qualname for code in helpers})),
    )


@functools.lru_cache(maxsize=1024)
def _readers(place: Place, module_count: int) -> list[tuple[str, Callable[[], bool]]]:
    return [(c.co_qualname, has_run(c)) for c in _users(place) if c.co_qualname not in place.makers]


def _users(place: Place) -> Iterator[CodeType]:
    module, name = packages.names_of(sys.modules.get(place.module)), place.name
    caches = (each for each in [*module.values()] if type(each) is functools._lru_cache_wrapper)
    outer = [*caches, *(each for home in place.homes for each in settings.functions.get(home, ()))]
    found = {*outer, *(getattr(each, "__wrapped__", each) for each in outer)} if module else set()
    for function in (each for each in found if type(each) is FunctionType):
        codes = [function.__code__]
        for code in codes:
            codes += (each for each in code.co_consts if type(each) is CodeType)
            is_named = name in code.co_names or name in code.co_freevars
            if is_named and (not place.is_global or _uses_global(code, function, place)):
                yield code


def _uses_global(code: CodeType, function: FunctionType, place: Place) -> bool:
    module, names = sys.modules[place.module], function.__globals__
    if names is not packages.names_of(module):
        last = place.module.rpartition(".")[2]
        if any(word == last or names.get(word) is module for word in code.co_names):
            return True
        if names.get(place.name, names) is not packages.names_of(module).get(place.name):
            return False
    steps = dis.get_instructions(code)
    return any(step.opname.endswith("_GLOBAL") and step.argval == place.name for step in steps)
