"""A worker's record of the variables that imports have set; see `ambient.imported`.

They are undone after each task. To import such a library again sets them again, unless the task has
been given their marks.
"""

import sys
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any

from tessel.ambient import imported, variables
from tessel.ambient.imported import Change
from tessel.intercept import variables as touches
from tessel.values.own_errors import watching
from tessel.values.residue import Settings
from tessel.worker import sightings

given: Settings = {}  #: To the running task.
_known: dict[str, Change] = {}  # By mark.
_marks: dict[str, set[str]] = {}  # By each module whose import has led to them.
_made: set[str] = set()  # The running task's marks.
_module_count = 0


class _Spec(ModuleSpec):
    """Python asks for this attribute at each import of a module that is loaded already."""

    @property
    def _initializing(self) -> Any:
        if not (answer := vars(self).get("_initializing", False)):
            with watching:
                _import_again(self.name)
                sightings.inherit(self.name)
        return answer

    @_initializing.setter
    def _initializing(self, value: Any) -> None:
        vars(self)["_initializing"] = value


def watch() -> None:
    imported.on_change = _on_change
    variables.follow()


def listen_for_sightings() -> None:
    _listen_to(sightings.take_modules_to_listen_to())


def take() -> Settings:
    """Return what the task's imports have set, and the marks."""
    global _module_count
    found: Settings = {}
    for mark in filter(_made.__contains__, _known):
        found |= {mark: "", **_known[mark].new}
    _made.clear()
    if _known and _module_count != len(sys.modules):
        _module_count = len(sys.modules)
        _listen_to([name for name in [*sys.modules] if _marks_of(name)])
    return found


def _on_change(mark: str, change: Change) -> None:
    if touches.log.is_on and mark in given:
        variables.put(change.old)
        return
    earlier = _known.pop(mark, Change({}, {}))
    old, new = change.old | earlier.old, earlier.new | change.new
    if old != new:  # Or it has put the variable back.
        _known[mark] = Change(old, new)
        _note_importers({mark}, imported.parts_of(mark)[1])
        _note_set(mark)


def _import_again(module: str) -> None:
    _note_importers(marks := _marks_of(module))
    for mark in filter((marks - _made).__contains__, _known) if touches.log.is_on else ():
        if mark not in given and not any(mark in _marks.get(e, ()) for e in imported.in_script):
            (old, new), now = _known[mark], variables.both()
            if all(now.get(key) in (old[key], new[key]) for key in new):
                touches.note_walk()
                variables.put(new)
                _note_set(mark)
            imported.reads.update(new)


def _note_set(mark: str) -> None:
    if touches.log.is_on:
        _made.add(mark)
        for key in _known[mark].new:
            touches.note_set(key)


def _note_importers(marks: set[str], *others: str) -> None:
    modules = [*others, *imported.importers()] if marks else []
    for module in modules:
        _marks.setdefault(module, set()).update(marks)
    _listen_to(modules)


def _marks_of(module: str) -> set[str]:
    """To import a module is to import its package."""
    package = module.rpartition(".")[0]
    return _known.keys() & _marks.get(module, ()) | (_marks_of(package) if package else set())


def _listen_to(names: list[str]) -> None:
    for module in map(sys.modules.get, names):
        spec = vars(module).get("__spec__") if issubclass(type(module), ModuleType) else None
        if type(spec) is ModuleSpec:
            spec.__class__ = _Spec
