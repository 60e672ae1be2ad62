"""pint's quantities, whose pickle moves each to the application registry.

One of a registry that the script has made arrives in a *twin* of that, which has its settings, and
whose quantities return to it. That will do only for a registry with pint's own definitions.
"""

import functools
import importlib
import sys
from typing import Any

from tessel.values import hooks
from tessel.values.errors import CannotTravel
from tessel.values.nodes import ATOMS

Settings = tuple[tuple[str, Any], ...]
Name = tuple[int, Settings, Settings]  #: A registry's number, its settings and its formatter's.

_sent: list[Any] = []  # The script's registries, by number.
_twins: dict[int, Name] = {}  # By id.


def reduce(value: Any) -> Any:
    registry, reduction = value._REGISTRY, value.__reduce_ex__(4)
    if (name := _twins.get(id(registry))) is None:
        if registry is sys.modules["pint"].get_application_registry().get():
            return reduction
        if hooks.in_worker:  # A task has made it, and it ends with that task.
            _require_usual_units(value)
            return reduction
        if not any(registry is each for each in _sent):
            _sent.append(registry)
        name = [*map(id, _sent)].index(id(registry)), *_settings_of(registry)
    elif name[1:] != _settings_of(registry) or own_definition(registry):
        raise CannotTravel("a task has changed its unit registry")
    cls, *arguments = reduction[1]
    return _make, (name, cls.__name__.removeprefix("Plain"), *arguments)


def doubt_about(value: Any) -> str:
    """Return what a quantity's registry has that its twin would lack, if anything."""
    if f"{type(value).__module__}.{type(value).__name__}" not in NAMES:
        return ""
    is_usual = value._REGISTRY is sys.modules["pint"].get_application_registry().get()
    return "" if is_usual else own_definition(value._REGISTRY)


def own_definition(registry: Any) -> str:
    usual = _pristine()
    if type(registry) is not type(usual) or registry.non_int_type is not float:
        return "class"
    if registry._active_ctx.contexts or len(registry.preprocessors) > len(usual.preprocessors):
        return "rules"
    for table in "_contexts", "_systems", "_groups", "_prefixes", "_dimensions":
        if names := getattr(registry, table).keys() ^ getattr(usual, table).keys():
            return f"`{min(names)}`"
    if getattr(registry, "default_preferred_units", None):
        return "preferred units"
    return next((f"`{name}`" for name in _own_units(registry)), "")


def _own_units(registry: Any) -> list[str]:
    """A registry adds a prefixed unit as that is first used."""
    usual, checked = _pristine(), _checked(registry)
    found = []
    for name, unit in (pair for table in registry._units.maps for pair in table.items()):
        if checked.get(name) is not unit:
            other = usual._units[usual.get_name(name)] if name in usual else None
            if other and _meaning(other) == _meaning(unit):
                checked[name] = unit
            else:
                found.append(name)
    return found


def _meaning(unit: Any) -> object:
    return unit.name, unit.symbol, unit.converter, unit.reference


def _require_usual_units(quantity: Any) -> None:
    """Only units that share a dimension with it matter, since it converts to no others."""
    own, known = quantity._REGISTRY, sys.modules["pint"].get_application_registry().get()._units
    for name, unit in own._units.items():
        other = known.get(name, unit)
        if (unit.converter, unit.reference) != (other.converter, other.reference):
            dimensions = {*own.get_dimensionality(name)}
            if not dimensions or not dimensions.isdisjoint(quantity.dimensionality):
                raise CannotTravel(f"its unit registry has its own definition of `{name}`")


def _settings_of(registry: Any) -> tuple[Settings, Settings]:
    own, formats = (
        tuple(sorted((name, item) for name, item in vars(each).items() if type(item) in ATOMS))
        for each in (registry, getattr(registry, "formatter", registry))
    )
    return own, formats


def _make(name: Name, kind: str, *arguments: Any) -> Any:
    registry = _sent[name[0]] if name[0] < len(_sent) else _twin(name)
    for unit in arguments[-1]:
        registry.get_name(unit)  # That adds it, if it has a prefix.
    return getattr(registry, kind)(*arguments)


@functools.cache
def _twin(name: Name) -> Any:
    registry = _pristine.__wrapped__()
    vars(registry).update(name[1])
    vars(getattr(registry, "formatter", registry)).update(name[2])
    _twins[id(registry)] = name
    return registry


@functools.cache
def _pristine() -> Any:
    return importlib.import_module("pint").UnitRegistry()


@functools.cache
def _checked(registry: Any) -> dict[str, Any]:
    """Return the table of its units that are known to be pint's own."""
    return {}


NAMES = "pint.Quantity", "pint.Unit"
