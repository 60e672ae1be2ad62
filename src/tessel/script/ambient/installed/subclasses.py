"""The user's classes that a library has entered in a registry, just for being defined.

A worker builds only the classes that a task reaches, and without their bases' hooks seeing what is
in them. So each such entry becomes a step.
"""

import abc
import collections
import gc
import sys
from typing import Any

from tessel.ambient.installed import packages, ways
from tessel.ambient.installed.steps import CALL
from tessel.ambient.installed.surveys import Survey
from tessel.script.ambient.installed import history
from tessel.script.gating import loader
from tessel.values.modules import is_user_class

_REGISTRIES = dict, collections.OrderedDict, list
_seen: dict[int, type] = {}


def look() -> None:
    modules = {sys.modules["__main__"], *loader.users_modules()}
    values = (each for module in modules for each in [*vars(module).values()])
    classes = {id(each): each for each in values if issubclass(type(each), type)}
    new = {cls: _hooked_by(cls) for key, cls in classes.items() if key not in _seen}
    _seen.update(classes)
    if wanted := set().union(*new.values()):
        survey = Survey(wanted)
        held = {id(each) for each in survey.objects if type(each) in _REGISTRIES}
        for cls in sorted(filter(new.get, new), key=lambda cls: cls.__qualname__):
            for registry in gc.get_referrers(cls) if any(o is cls for o in survey.objects) else ():
                found = survey.way_to(registry) if id(registry) in held else None
                if way := found and ways.through(*found):
                    _add_entries(cls, registry, way, min(new[cls]))


def _hooked_by(cls: type) -> set[str]:
    """Return the packages whose code runs when such a class is defined."""
    if not is_user_class(cls):
        return set()
    hooking = [base for base in cls.__mro__ if "__init_subclass__" in vars(base)]
    metaclasses = [] if type(cls) in (type, abc.ABCMeta) else type(cls).__mro__
    return set(map(packages.of, (*hooking, *metaclasses))) - {""}


def _add_entries(cls: type, registry: Any, way: ways.Way, package: str) -> None:
    calls: list[tuple[str, tuple[Any, ...]]]
    if type(registry) is not list:
        calls = [("__setitem__", (key, cls)) for key, item in registry.items() if item is cls]
    else:
        calls = [("append", (cls,))]
    for method, args in calls:
        whole: ways.Way = *way, (ways.ATTRIBUTE, method), (ways.CALL, (args, {}))
        history.add(history.encode(CALL, whole, package, cls.__qualname__, is_sure=False))
