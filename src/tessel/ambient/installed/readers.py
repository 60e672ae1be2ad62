"""Whether a process has run code that reads a place which a task changed on the side.

Such a change is mostly a lazy start, a count or scratch space, and stays in its worker. It matters
to another process only if that reads the place without making it. Calls that began before the
change was known are tried instead; see `script.residue.private`.
"""

import ast
import dis
import functools
import sys
from types import CodeType, FunctionType
from typing import Any, NamedTuple

from tessel.ambient.installed import packages, places, purposes, setters, settings, surveys
from tessel.cpython.warmth import cold, has_run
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
    owners: tuple[str, ...] = ()  #: The names of what holds it, and of that object's classes.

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
        self._changed: set[str] = set()  # Keys,
        self._by_task: set[str] = set()  # and those of the running task.
        self._watched: dict[str, Place] = {}

    def watch(self, names: list[str], guard: Guard) -> None:
        told = (Place(*ast.literal_eval(n[len(PREFIX) :])) for n in names if n.startswith(PREFIX))
        self._watched |= {place.key: place for place in told}
        if self._watched:
            guard.expect_same(self._has_news, False)

    def take(self, path: places.Path) -> bool:
        """Say whether a change that the running task has made can stay here."""
        if not (place := place_of(path)):
            return False
        settings.leave(path)
        self.news += [place] * (place.key not in self._changed)
        self._changed.add(place.key)
        self._by_task.add(place.key)
        self._watched[place.key], keys = place, tuple(map(str, path))
        hooks.tell("changed", tuple(place), keys, sign_at(keys), callable(places.find(path)))
        is_option = type(places.find(path)) in (bool, int, float, str) and settings.was_there(path)
        if is_option and place.makers and can_be_read(place):
            hooks.tell("readable", place.key, sorted(_readers(place)))
        return True

    def tell_reads(self) -> None:
        """Those of a task that has not stored there. The next task's are then counted anew."""
        watched = [*filter(can_be_read, self._watched.values())]
        for place in watched:
            is_own = place.key in self._changed  # Otherwise a maker may have run at the import.
            has_stored = place.key in self._by_task or (is_own and _ran(place) & {*place.makers})
            for name in () if has_stored else have_run(place)[:1]:
                hooks.tell("read", place.key, name, is_own)
        for function in {each for place in filter(_ran, watched) for each in _users(place)}:
            function.__code__ = cold(function.__code__)
        self._by_task.clear()

    def _has_news(self) -> bool:
        return any(map(_ran, filter(can_be_read, self._watched.values())))


def place_of(path: places.Path) -> Place | None:
    """Return None for an option that compiled code, or any code by `getattr`, may read."""
    if str(path[-1]) == setters.CALL:
        return None
    named = purposes.named_part(path)
    while not (place := _place_at(named)).makers and len(named) > 2 and not can_be_read(place):
        named = purposes.named_part(named[:-1])
    is_named = place.makers or can_be_read(place) or not places.is_public(path)
    words = place.name, *place.owners[:1]
    return place if is_named and not surveys.compiled_code_has(words, place.homes) else None


def sign_at(path: places.Path) -> str:
    """Return what any process knows its value by, if anything. Equal counts may be by chance."""
    if type(value := places.find(path)) in (bool, str, float, type(None)):
        return repr(value)
    return str((packages.is_definition(value) and find_import(value)) or "")


def names_for(place: Place) -> set[str]:
    """Return those by which the user's code could read more of a cache than it would fill."""
    whole = (code for code in _codes_using(place) if purposes.takes_whole(code, place.name))
    found = new = set(map(_called_as, whole))
    known = [each for home in place.homes for each in settings.functions.get(home, ())]
    codes = [code for each in (known if found else ()) for code in _codes_in(each)]
    while new := {_called_as(code) for code in codes if not new.isdisjoint(code.co_names)} - found:
        found = found | new
    return {place.name, *_readers(place), *found}


def _called_as(code: CodeType) -> str:
    """A special method goes by its class."""
    *outer, name = code.co_qualname.partition(".<")[0].split(".")
    return outer[-1] if outer and name.endswith("__") else name


def can_be_read(place: Place) -> bool:
    return bool(_readers(place))


def have_run(place: Place) -> list[str]:
    """Return those of the functions that read what another has to have stored."""
    return sorted(_ran(place).difference(place.makers))


def _readers(place: Place) -> set[str]:
    return set().union(*_users(place).values()).difference(place.makers)


def _ran(place: Place) -> set[str]:
    return {code.co_qualname for code in _codes_using(place) if has_run(code)}


def _codes_using(place: Place) -> list[CodeType]:
    return [c for e, names in _users(place).items() for c in _codes_in(e) if c.co_qualname in names]


@functools.cache
def _place_at(path: places.Path) -> Place:
    homes = {module.partition(".")[0] for module in purposes.modules_near(path)}
    bases = [*filter(packages.of, purposes.classes_at(path[:-1]))]
    classes = (cls.__name__ for cls in bases if cls.__module__ == bases[0].__module__)
    owners = str(path[-2]).rpartition(".")[2], *classes
    place = Place(path[0], str(path[-1]), len(path) == 2, tuple(sorted(homes)), (), owners)
    codes = _codes_using(place)
    # A property's getter and setter have one name.
    others = {code.co_qualname for code in codes if not purposes.only_makes(code, place.name)}
    return place._replace(makers=tuple(sorted({code.co_qualname for code in codes} - others)))


def _users(place: Place) -> dict[FunctionType, set[str]]:
    """Return the functions that name it, each with the names of its parts that do."""
    count = sum(len(settings.functions.get(home, ())) for home in place.homes)
    return _find_users(place, count) if place.module in sys.modules else {}


@functools.lru_cache(maxsize=1024)
def _find_users(place: Place, function_count: int) -> dict[FunctionType, set[str]]:
    module, name = packages.names_of(sys.modules.get(place.module)), place.name
    caches = (each for each in [*module.values()] if type(each) is functools._lru_cache_wrapper)
    outer = [*caches, *(each for home in place.homes for each in settings.functions.get(home, ()))]
    whole = {*outer, *(getattr(each, "__wrapped__", each) for each in outer)}
    found: dict[FunctionType, set[str]] = {}
    for function in (each for each in whole if type(each) is FunctionType):
        for code in _codes_in(function):
            is_named = name in code.co_names or name in code.co_freevars
            if place.is_global:
                is_computed = function.__globals__ is module and "globals" in code.co_names
                is_named = is_computed or (is_named and _uses_global(code, function, place))
            if is_named or _may_work_out(code, function.__globals__, place):
                found.setdefault(function, set()).add(code.co_qualname)
    return found


def _may_work_out(code: CodeType, names: dict[str, Any], place: Place) -> bool:
    """Say whether it asks a place's owner for attributes by name, or has a helper do that."""
    owners = {*place.owners, *["modules"] * (names.get("__name__") == place.module)}
    if not owners.isdisjoint(code.co_qualname.split(".")[:-1]):
        owners |= {"self", "cls"}
    elif owners.isdisjoint(code.co_names):
        return False
    helpers = [w for w in code.co_names if type(e := names.get(w)) is FunctionType and _asks(e)]
    if purposes.BY_NAME.isdisjoint(code.co_names) and not helpers:
        return False
    return bool(owners & purposes.asked_for(place.name, purposes.nodes_of(code), helpers))


@functools.cache
def _asks(helper: FunctionType) -> bool:
    code = helper.__code__
    nodes = [] if purposes.BY_NAME.isdisjoint(code.co_names) else purposes.nodes_of(code)
    return not purposes.asked_for("", nodes).isdisjoint(code.co_varnames[: code.co_argcount])


def _codes_in(function: FunctionType) -> list[CodeType]:
    codes = [function.__code__]
    for code in codes:
        codes += (each for each in code.co_consts if type(each) is CodeType)
    return codes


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
