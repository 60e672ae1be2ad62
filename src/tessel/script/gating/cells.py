"""Puts the gate into a notebook's cells.

IPython compiles a cell one statement at a time, so this reaches the rest of the running cell too.
"""

import ast
import types
from typing import Any

from tessel.script.gating import loader
from tessel.usercode.gating.syntax import imported_names


def gate_compiler(compiler: Any, namespace: dict[str, Any]) -> None:
    imported = {name for name, item in namespace.items() if type(item) is types.ModuleType}

    class Gating(type(compiler)):  # type: ignore[misc]
        def __call__(self, source: Any, *args: Any, **kwargs: Any) -> Any:
            if isinstance(source, ast.AST):
                imported.update(imported_names(source))
                loader.put_hooks(source, imported)
                loader.add_gate(namespace)  # `%reset` empties it.
            return loader.bind(super().__call__(source, *args, **kwargs))

    compiler.__class__ = Gating
