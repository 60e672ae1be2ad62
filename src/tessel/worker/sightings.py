"""What libraries have found in the environment as a worker's tasks imported them.

Line by line a module is imported once, and it may keep what it saw. So the script compares each
such *sighting* with the one that counts; see `script.residue.sightings`. A module cannot be
imported anew, so a worker whose sighting was wrong takes no more calls.
"""

import sys
from collections import defaultdict
from collections.abc import Mapping

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest as hash64

from tessel.ambient import imported, variables
from tessel.intercept import variables as touches
from tessel.intercept.variables import PYTHONS
from tessel.protocol.environment import NODES_OWN
from tessel.values.allocation import SESSION_FOLDERS
from tessel.values.residue import Settings, Sighting

#: Those that the running task has made or relies on, by module.
running: dict[str, Sighting] = {}
_made: dict[str, Sighting] = {}
_by_package: dict[str, set[str]] = defaultdict(set)  # The modules that its import has led to.
_module_count = 0


def note_reads(module: str, keys: list[str], given: Settings) -> None:
    if not (keys and touches.log.is_on):
        return
    sighting = _open(module, given)
    if sighting.unlisted is not None and keys[0][0] == PYTHONS:  # It is making a copy.
        return
    now, own = variables.both(), touches.keys_set()
    sighting.reads += [key for key in keys if key not in own]
    _add(sighting, {key[1:]: now.get(key) for key in keys})


def note_listing(module: str, given: Settings) -> None:
    sighting = _open(module, given)
    if sighting.unlisted is None:
        sighting.unlisted = touches.keys_set()
    _add(sighting, variables.read())


def inherit(module: str) -> None:
    """The running task has imported a module that was loaded already."""
    if touches.log.is_on and _are_inherited():
        for each in _by_package.get(module.partition(".")[0], ()):
            running.setdefault(each, replace(_made[each], is_inherited=True))


def take_modules_to_listen_to() -> list[str]:
    """Return those whose further imports `inherit` has to hear of, if there may be new ones."""
    global _module_count
    if not _are_inherited() or _module_count == len(sys.modules):
        return []
    _module_count = len(sys.modules)
    return [name for name in [*sys.modules] if name.partition(".")[0] in _by_package]


def take() -> dict[str, Sighting]:
    found = running.copy()
    running.clear()
    return found


def has_any(names: list[int]) -> bool:
    return any(sighting.name_in(module) in names for module, sighting in _made.items())


def _are_inherited() -> bool:
    """A call that reports one is withheld until it retires, and few jobs have a use for that."""
    return bool(_made) and variables.is_watched(imported.SET_BY_CALLS)


def _open(module: str, given: Settings) -> Sighting:
    if module not in running or running[module].is_inherited:
        running[module] = _made[module] = Sighting(given)
        running[module].has_silent_heirs = not variables.is_watched(imported.SET_BY_CALLS)
        for each in module, *imported.importers():
            _by_package[each.partition(".")[0]].add(module)
    return running[module]


def _add(sighting: Sighting, values: Mapping[str, str | None]) -> None:
    found = sorted(each for each in values.items() if not _differs_by_worker(each[0]))
    sighting.digest = hash64(ascii(found).encode(), sighting.digest)


def _differs_by_worker(name: str) -> bool:
    return name in SESSION_FOLDERS or bool(NODES_OWN.fullmatch(name))
