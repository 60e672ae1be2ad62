"""Hearing a helper's thread ask for a global that went when another task's program was bound."""

import builtins
import sys
import threading
from collections.abc import Callable
from functools import partial
from typing import Any

from tessel.values import unnamed

_gone: dict[tuple[int, str], Callable[[str], None]] = {}  # By the id of a module's names.
_decoys: set[str] = set()
_id, _hash, _main = id, hash, threading.main_thread  # A decoy must not look any built-in up.


class _Decoy(str):
    """A key in `builtins` with a global's hash. Python compares it when that global is missing."""

    def __hash__(self) -> int:
        return _hash(self.removeprefix("_unbound_"))

    def __eq__(self, other: Any) -> bool:
        _hear(sys._getframe(1).f_globals, other)
        return self is other


def watch(names: dict[str, Any], name: str, tell: Callable[[str], None]) -> None:
    """One of a module's globals is about to go."""
    _gone[id(names), name] = tell
    hear_misses(names)
    if name not in _decoys:
        _decoys.add(name)
        table, rows = vars(builtins), dict[str, Any]({_Decoy(f"_unbound_{name}"): None})
        if name in table:  # The decoy has to be met first.
            rows[name] = table[name]
            del table[name]
        table |= rows


def hear_misses(names: dict[str, Any]) -> None:
    names.setdefault("__getattr__", partial(_on_attribute, names))


def stop_hearing(names: dict[str, Any]) -> None:
    """A task that has all of a module may list it."""
    if not _gone and getattr(names.get("__getattr__"), "func", None) is _on_attribute:
        del names["__getattr__"]


def _on_attribute(names: dict[str, Any], name: str) -> None:
    if not _hear(names, name):
        unnamed.before_missing(names, name, sys._getframe(1))
    raise AttributeError(f"module {names.get('__name__')!r} has no attribute {name!r}")


def _hear(names: dict[str, Any], name: str) -> bool:
    if (tell := _gone.get((_id(names), name))) and threading.get_ident() != _main().ident:
        tell(name)
        return True
    return False
