"""What has changed in libraries before anything watched them, by comparison with a new process."""

import contextlib
import enum
import importlib
import marshal
import os
import subprocess
import sys
from collections.abc import Collection, Iterator
from typing import Any

from tessel.ambient.installed import packages, places, setters
from tessel.ambient.installed.inventory import HARMLESS, Change, is_same
from tessel.ambient.installed.places import Path
from tessel.ambient.tables import ABSENT

_ATOMS = str, bytes, int, float, complex, bool, type(None)
_Readings = list[dict[Any, Any] | None]


def changes(holders: list[tuple[Path, Any]], wanted: Collection[str]) -> Iterator[Change]:
    """What differs in two new ones does not count. If one fails, raise `CalledProcessError`."""
    holders = [*holders, *((path, None) for path in setters.getters)]
    holders = [each for each in holders if each[0][0].partition(".")[0] in wanted]
    modules = [name for name in [*sys.modules] if name.partition(".")[0] in wanted]
    request = marshal.dumps(([*map(str, sys.path)], modules, [path for path, _ in holders]))
    for (path, owner), first, second in zip(holders, _ask(request), _ask(request), strict=True):
        if first is None or second is None or (now := _read(path)) is None:
            continue
        for key in first | now:
            old, again, new = (each.get(key, ABSENT) for each in (first, second, now))
            if is_same(old, new) or not is_same(old, again):
                continue
            if path[-1] == setters.CALL:
                setters.follow_getter(path, old)
            elif places.storage(owner) is owner or not HARMLESS.search(str(key)):
                value = places.entries(owner).get(key, ABSENT)
                if not packages.names_of(value):
                    yield Change((*path, key), owner, old, value, (*path, key))


def _ask(request: bytes) -> _Readings:
    words = [sys.executable, "-P", "-c", f"import {__name__} as fresh; fresh.answer()"]
    reply = subprocess.run(words, input=request, capture_output=True, check=True).stdout
    return marshal.loads(reply)  # type: ignore[no-any-return]


def answer() -> None:
    sys.path[:], modules, paths = marshal.load(sys.stdin.buffer)
    with open(os.dup(1), "wb") as reply:
        os.dup2(2, 1)  # An import may print.
        for name in sorted(modules, key=lambda name: "." in name):
            with contextlib.suppress(Exception):  # A library may have made it as it ran.
                setters.tap_module(name, packages.names_of(importlib.import_module(name)))
        marshal.dump([*map(_read, paths)], reply)
    os._exit(0)


def _read(path: Path) -> dict[Any, Any] | None:
    if path[-1] == setters.CALL:
        with contextlib.suppress(Exception):
            if type(value := setters.getters[path]()) in _ATOMS:
                return {setters.CALL: value}
    elif (owner := places.find(path)) is not ABSENT:
        found = ((key, each) for key, each in places.entries(owner).items() if type(key) in _ATOMS)
        return {k: _outline(v, 3 * (k == places.WHOLE or type(v) is not list)) for k, v in found}
    return None


def _outline(value: Any, depth: int) -> Any:
    """A list, a dict or an object has a path of its own."""
    if (cls := type(value)) in _ATOMS:
        return value
    if cls in (list, tuple) and depth:
        return [_outline(each, depth - 1) for each in value]
    if cls in (set, frozenset):
        return sorted(repr(_outline(each, 0)) for each in value)
    if issubclass(cls, type) or cls is type(_outline):
        return [value.__qualname__]
    is_shown = issubclass(cls, (*_ATOMS, enum.Enum, os.PathLike)) or (
        cls.__module__ in ("numpy", "numpy.dtypes", "datetime") and not places.is_array(cls)
    )
    return [repr(value) if is_shown else cls.__name__]
