"""Hearing of libraries' imports. Each process makes its own, so what they change is no setting."""

import sys
import threading
from collections.abc import Callable
from types import ModuleType
from typing import Any

from tessel.ambient.installed import _around
from tessel.values.modules import is_user_module

#: Each is called before an import that is not part of another library's, and its result afterwards.
listeners: list[Callable[[], Callable[[], object]]] = []
_names: dict[int, list[str]] = {}  # Of the imports that are under way, by thread.


def listen(listener: Callable[[], Callable[[], object]]) -> None:
    if not listeners:
        machinery: Any = sys.modules["_frozen_importlib"]
        machinery._find_and_load = _around.around(machinery._find_and_load, _before)
    listeners.append(listener)


def is_under_way() -> bool:
    return any(map(_is_library, _names.get(threading.get_ident(), ())))


def is_any_under_way() -> bool:
    return bool(_names.get(threading.get_ident()))


def _before(args: tuple[Any, ...], _: object) -> Callable[..., None] | None:
    if args[0] in sys.modules or is_under_way():
        return None
    endings = [listener() for listener in listeners]
    (names := _names.setdefault(threading.get_ident(), [])).append(args[0])

    def after(*_: object) -> None:
        if _is_library(name := names.pop()) or name not in sys.modules:
            for ending in endings:
                ending()

    return after


def _is_library(name: str) -> bool:
    module = sys.modules.get(name)
    return module is not None and not (type(module) is ModuleType and is_user_module(module))
