"""*Fills*: the plain data that the script's calls have left where a library keeps a cache.

They travel with each call, as settings do. A module's places may depend on each other, so all its
fills travel, or none. Only those that are worked out from an argument other than their key count in
a call's fingerprint, so that a warmer cache does not make a resume run anything again.
"""

import contextlib
import importlib
import pickle
import tempfile
from collections import Counter, defaultdict
from collections.abc import Container
from typing import Any

from tessel.ambient.installed import packages, places, purposes
from tessel.ambient.installed.inventory import Change, Inventory, is_same
from tessel.ambient.installed.places import Path
from tessel.ambient.tables import ABSENT
from tessel.values.modules import by_class, find_import

#: By their owner's path and their key, each in a tuple, which is empty if the place has no value.
Tables = dict[Path, dict[Any, tuple[Any, ...]]]

_ATOMS = {str, bytes, float, complex, type(None)}
_LEAST_ADDRESS = 2**32
#: A large cache that keeps changing is given up after so much, since each change sends it whole.
_LARGE_BYTES, _MOST_RESENT_BYTES = 2**20, 2**27
_OWN_WAYS = "__new__", "__del__", "__getattr__", "__getstate__", "__reduce__", "__reduce_ex__"

_places: dict[str, dict[Path, dict[Any, None]]] = defaultdict(dict)  # By module and owner.
_chosen: dict[str, dict[Path, None]] = defaultdict(dict)  # By module, those that count.
_sent: dict[str, bytes] = {}  # By module, until it changes.
_counted: dict[str, list[tuple[str, Path, Any]]] = {}
_resent = Counter[str]()  # Bytes, by module.
_own: set[str] = set()  # Modules that have made something which is this process's alone.
_given: list[tuple[Any, dict[Any, tuple[Any, Any]]]] = []  # Owners, with new and old values by key.


def note(change: Change, inventory: Inventory) -> bool:
    """Take a change that is no setting, and say whether tasks are to hear of it."""
    path = change.shared
    if (module := path[0]) in _own:
        return False
    size = len(_sent.pop(module, b""))
    _resent[module] += size * (size > _LARGE_BYTES and not _chosen[module])
    is_data = _is_data(change.new, inventory.imported) and _is_key(change.path[-1])
    if not is_data or _resent[module] > _MOST_RESENT_BYTES:
        _own.add(module)
        return size > 0
    _places[module].setdefault(path[:-1], {})[path[-1]] = None
    if purposes.is_chosen(change, inventory.functions):
        _chosen[module][path] = None
    return True


def current() -> dict[str, bytes]:
    """Return each module's pickled `Tables`."""
    for module in _places.keys() - _sent.keys() - _own:
        with contextlib.suppress(pickle.PicklingError):
            _sent[module] = _pickle(module)
    _own.update(_places.keys() - _sent.keys())
    return dict(_sent)


def chosen() -> list[tuple[str, Path, Any]]:
    """Return those of `current` that count in a fingerprint."""
    return [each for module in sorted(_sent) for each in _counted[module]]


def apply(fills: dict[str, bytes]) -> None:
    """Give them to a worker, until `undo`."""
    for module, pickled in fills.items():
        with contextlib.suppress(ImportError):  # The script may need what its tasks do not.
            importlib.import_module(module)
        for path, table in pickle.loads(pickled).items():
            if (owner := places.find(path)) is ABSENT:
                continue
            had = places.entries(owner)
            pairs = {k: (v[0] if v else ABSENT, had.get(k, ABSENT)) for k, v in table.items()}
            for key, (new, old) in pairs.items():
                if new is not old:
                    places.write(owner, key, new)
            _given.append((owner, pairs))


def undo() -> None:
    while _given:
        owner, pairs = _given.pop()
        now = places.entries(owner)
        for key, (new, old) in pairs.items():
            if new is not old and is_same(now.get(key, ABSENT), new):
                places.write(owner, key, old)


def _pickle(module: str) -> bytes:
    tables: Tables = {}
    for path, keys in _places[module].items():
        now = places.entries(places.find(path))
        tables[path] = {key: (now[key],) if key in now else () for key in keys}
    if not _is_data([*tables.values()]):
        raise pickle.PicklingError
    _counted[module] = [("fill", path, tables[path[:-1]][path[-1]]) for path in _chosen[module]]
    return pickle.dumps(tables, 5)


def _is_key(key: Any) -> bool:
    if type(key) is tuple:
        return all(map(_is_key, key))
    return key < _LEAST_ADDRESS if type(key) in (int, bool) else type(key) in _ATOMS


def _is_data(value: Any, imported: Container[int] = ()) -> bool:
    """An integer may be a handle, a flag a compiled library's start, and a path a scratch file."""
    unvisited, seen = [value] * (value is not ABSENT), set()
    for each in unvisited:
        if (cls := type(each)) in (dict, list, tuple, set, frozenset):
            if cls is dict and not all(map(_is_key, each)):
                return False
            unvisited += () if id(each) in seen else each.values() if cls is dict else each
            seen.add(id(each))
        elif cls.__module__ == "numpy" and hasattr(cls, "dtype"):
            if each.dtype.hasobject:
                return False
        elif cls in _ATOMS:
            if cls is str and _is_scratch(each):
                return False
        elif _is_record(cls) and vars(each) and id(each) not in imported:  # Or `is` may test it.
            unvisited.append(vars(each))
        else:
            return False
    return True


@by_class
def _is_record(cls: type) -> bool:
    """Say whether a library's class has instances that are no more than their dicts."""
    is_bare = cls.__dictoffset__ and cls.__basicsize__ == Inventory.__basicsize__
    has_ways = any(name in vars(base) for base in cls.__mro__[:-1] for name in _OWN_WAYS)
    return bool(is_bare and not has_ways and packages.of(cls) and find_import(cls))


def _is_scratch(text: str) -> bool:
    return tempfile.tempdir is not None and text.startswith(tempfile.tempdir)
