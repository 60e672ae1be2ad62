"""Settings that a task leaves changed: its worker undoes them, and the script takes them on."""

import decimal
from typing import Any

import numpy as np
from numpy._core.printoptions import format_options

from tessel.values import codec, hooks, patches, settings

DECIMAL_FIELDS = "prec", "rounding", "Emin", "Emax", "capitals", "clamp"
_before: dict[tuple[str, Any], Any] = {}


def begin(is_watched: bool) -> None:
    """The worker has just taken on the script's state."""
    global _before
    _before = _read() if is_watched else {}


def end_task() -> None:
    if not _before:
        return
    known = {table for table, _ in _before}
    now = {place: value for place, value in _read().items() if place[0] in known}
    changes = [
        (*place, value)
        for place, value in now.items()
        if place in _before and settings.differs(value, _before[place])
    ]
    for table, key, _ in changes:
        _write(table, key, _before[table, key])
    changes += [change for change in settings.find(options_only=True) if change[0] not in known]
    if changes := list(filter(patches.can_travel, changes)):
        hooks.tell("leftovers", b"".join(codec.encode([changes])))


def take_on(encoded: bytes) -> None:
    for change in codec.decode(encoded)[0]:
        _write(*change)


def _read() -> dict[tuple[str, Any], Any]:
    found = {("context", name): getattr(decimal.getcontext(), name) for name in DECIMAL_FIELDS}
    found |= {("errors", kind): action for kind, action in np.geterr().items()}
    found |= {("printing", name): value for name, value in format_options.get().items()}
    return found | settings.options()


def _write(table: str, key: Any, value: Any) -> None:
    if table == "context":
        setattr(decimal.getcontext(), key, value)
    elif table == "errors":
        np.seterr(**{key: value})
    elif table == "printing":
        options: Any = format_options.get()
        format_options.set(options | {key: value})
    else:
        settings.swap(table, key, value)
