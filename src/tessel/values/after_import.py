"""Acting on a library once it is loaded, without loading it."""

import importlib.machinery
import sys
from collections.abc import Callable
from types import ModuleType
from typing import Any

END_OF_PANDAS = "pandas.testing"  #: One of the last modules that `import pandas` loads.
_actions: dict[str, Callable[[Any], None]] = {}


class _Finder:
    def find_spec(self, name: str, path: Any, target: Any = None) -> Any:
        spec: Any = name in _actions and importlib.machinery.PathFinder.find_spec(name, path)
        if not spec:
            return None
        load = spec.loader.exec_module

        def load_and_act(module: ModuleType) -> None:
            load(module)
            _actions[name](module)

        spec.loader.exec_module = load_and_act
        return spec


def once(name: str, action: Callable[[Any], None]) -> None:
    """Call `action` with a module, now or when it is imported. Later requests do nothing."""
    if not _actions:
        sys.meta_path.insert(0, _Finder())
    if name not in _actions:
        _actions[name] = action
        if name in sys.modules:
            action(sys.modules[name])
