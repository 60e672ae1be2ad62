"""What the user's code has put into libraries: assigned attributes, and tables' entries.

The user's modules are never imported on workers, so these travel as part of the process's state.
"""

import copy
import sys
import types
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from tessel.ambient.installed import places, settings, steps
from tessel.ambient.libraries import TABLES
from tessel.ambient.tables import ABSENT
from tessel.values import hooks
from tessel.values.errors import CannotTravel
from tessel.values.modules import find_compiled, is_user_class, is_user_module
from tessel.values.patches import displaced, replaced

#: A library's module or class, the name of a table of `libraries`, or the module and name of a
#: library's object; a key; and its value. Or else None, and a `settings.Setting`.
Patch = tuple[Any, Any, Any]

_NEVER = ("sys", "tessel")
#: The places that the user's code has assigned to, with what the library had there.
_assigned: dict[tuple[Any, str], Any] = {}
_on_objects: dict[tuple[tuple[str, str], str], Any] = {}
_tables: dict[int, tuple[Any, list[tuple[Any, str]]]] = {}  # By id, with their places in libraries.


def note(owner: Any, name: str, *, is_done: bool = False) -> None:
    """Note an assignment to an attribute, which may be a library's."""
    if type(owner) is types.ModuleType and not is_user_module(owner):
        package = owner.__name__
    elif issubclass(type(owner), type) and not is_user_class(owner):
        package = owner.__module__
    else:
        _note_on_object(owner, name)
        return
    if package.partition(".")[0] not in _NEVER:
        _assigned.setdefault((owner, name), ABSENT if is_done else vars(owner).get(name, ABSENT))
        if callable(old := _assigned[owner, name]):
            replaced[id(old)] = owner, name
        elif any(step.kind == steps.ENTER for step in steps.taken):
            _assigned[owner, name] = ABSENT  # That may be a block's value, and not the library's.
        hooks.state_changed()
    elif owner is sys and name == "argv":
        hooks.state_changed()


def watch_mock() -> None:
    """Have `unittest.mock.patch` note its assignments, as the user's own code does."""
    if mock := sys.modules.get("unittest.mock"):
        vars(mock)["setattr"] = _note_and_set


def _note_and_set(owner: Any, name: str, value: Any) -> None:
    if not (issubclass(type(owner), type) and owner.__module__ == "unittest.mock"):
        note(owner, name)  # Each mock fills a class of its own, which is no library's.
    setattr(owner, name, value)


def note_contents(owner: Any, name: str) -> None:
    """Note a change inside an attribute, which may be a library's table."""
    if type(owner) is types.ModuleType and type(vars(owner).get(name)) in (dict, list, set):
        note(owner, name, is_done=True)
    elif _is_fortran(owner):
        _note_on_object(owner, name)


def note_table(table: Any) -> None:
    """The same, for a table that was imported by name."""
    if id(table) not in _tables:
        modules = [m for m in list(sys.modules.values()) if type(m) is types.ModuleType]
        homes = [(m, name) for m in modules for name, item in [*vars(m).items()] if item is table]
        is_kept = any(module.__name__.partition(".")[0] in _NEVER for module, _ in homes)
        _tables[id(table)] = (
            table,
            [] if is_kept else [h for h in homes if not is_user_module(h[0])],
        )
    for module, name in _tables[id(table)][1]:
        note(module, name, is_done=True)


def _note_on_object(owner: Any, name: str) -> None:
    """Libraries keep settings in such objects as `iris.FUTURE`, and f2py a module's variables."""
    if home := find_compiled(owner) if _is_fortran(owner) else _home_of(owner):
        _on_objects[home, name] = owner
        hooks.state_changed()


def follows(owner: Any, name: str) -> bool:
    """Say whether an assignment to this attribute, which has been noted, travels as a patch."""
    is_noted = any(each is owner for (_, key), each in _on_objects.items() if key == name)
    return is_noted or any(each is owner for each, key in _assigned if key == name)


def has_table(table: Any) -> bool:
    """The same for the contents of a dict, list or set."""
    is_table = type(table) in (dict, list, set)
    return is_table and any(vars(owner).get(name) is table for owner, name in _assigned)


def _is_fortran(owner: Any) -> bool:
    return type(owner).__name__ == "fortran"


def _home_of(owner: Any) -> tuple[str, str] | None:
    defining = str(type(owner).__module__)
    package = defining.partition(".")[0]
    if package not in sys.stdlib_module_names and not is_user_class(type(owner)):
        for module in package, defining:
            for name, value in [*getattr(sys.modules.get(module), "__dict__", {}).items()]:
                if value is owner:
                    return module, name
    return None


def _object_at(home: tuple[str, str]) -> Any:
    """Return None if this process has had no use for its library."""
    return getattr(sys.modules.get(home[0]), home[1], None)


def find() -> list[Patch]:
    return assigned() + list(filter(can_travel, TABLES.changes()))


def assigned() -> list[Patch]:
    return list(filter(can_travel, noted()))


def noted() -> list[Patch]:
    found: list[Patch] = [
        (owner, name, value)
        for (owner, name), old in _assigned.items()
        if (value := vars(owner).get(name, old)) is not old
    ]
    for (home, name), owner in _on_objects.items():
        if (value := getattr(owner, name, ABSENT)) is not ABSENT:
            found.append((home, name, value))
    found += [(None, *setting) for setting in other_settings()]
    return found


def streams(found: list[Patch]) -> list[tuple[str, Any]]:
    """Return the generators among them, with their places' names."""
    return [
        (places.describe(name) if owner is None else str(name), value)
        for owner, name, held in found
        for value in (held if owner is None else [held])
        if type(value).__name__ in ("Random", "RandomState", "Generator")
    ]


def other_settings() -> list[settings.Setting]:
    """Return those that a library's own code has changed."""
    owners = ((places.find(path[:-1]), path, value) for path, value in settings.current())
    return [(p, v) for owner, p, v in owners if not (follows(owner, p[-1]) or has_table(owner))]


def stranded() -> list[tuple[Any, str]]:
    """Return the places of functions that are replaced by what cannot travel.

    A `Mock` can, but would count its calls in the worker.
    """
    now = ((owner, name, vars(owner).get(name)) for owner, name in [*replaced.values()])
    return [
        (owner, name)
        for owner, name, value in now
        if type(value).__module__ == "unittest.mock" or not can_travel(value)
    ]


def carries(symbol: str, address: int, size: int) -> bool:
    """Say whether a compiled library's variable is one of f2py's that travels as a patch."""
    for (_, name), owner in _on_objects.items():
        value: Any = getattr(owner, name, None) if _is_fortran(owner) else None
        is_inside = hasattr(value, "ctypes") and 0 <= value.ctypes.data - address < size
        if is_inside or symbol.endswith(f"_MOD_{name}"):
            return True
    return False


def undo() -> None:
    settings.undo()
    while displaced:
        (owner, name), old = displaced.popitem()
        owner = _object_at(owner) if type(owner) is tuple else owner
        if type(owner) is str:
            TABLES.swap(owner, name, old)
        elif old is ABSENT:
            delattr(owner, name)
        else:
            setattr(owner, name, old)


@contextmanager
def once_more(patches: list[Patch], given: list[tuple[Any, Any, Any]]) -> Iterator[None]:
    """For code that puts back what it found under these patches, when `settings` had `given`."""
    apply([patch for patch in patches if patch[0] is not None])
    try:
        yield
    finally:
        settings.given.extend(given)
        undo()


def apply(patches: list[Patch]) -> None:
    for owner, name, value in patches:
        if owner is None:
            settings.apply(name, value)
        elif type(owner) is str:
            displaced[owner, name] = TABLES.swap(owner, name, value)
        elif type(owner) is tuple:
            if (holder := _object_at(owner)) is not None:
                old = getattr(holder, name, ABSENT)
                displaced[owner, name] = copy.copy(old) if _is_fortran(holder) else old
                setattr(holder, name, value)
        else:
            displaced[owner, name] = vars(owner).get(name, ABSENT)
            setattr(owner, name, value)


def can_travel(value: Any) -> bool:
    """Such things as a lock or an open file belong to the script's process alone."""
    from tessel.values import codec  # Not earlier: it imports NumPy.

    try:
        codec.Encoding([value])
    except CannotTravel:
        return False
    return True
