"""Puts the gate into a notebook's cells.

IPython compiles a cell one statement at a time, so this reaches the rest of the running cell too.
"""

import ast
import contextlib
import itertools
import types
from typing import Any

from tessel.script.ambient.installed import early
from tessel.script.gating import loader
from tessel.script.gating.syntax import imported_names


def gate_compiler(compiler: Any, namespace: dict[str, Any]) -> None:
    imported = {name for name, item in namespace.items() if type(item) is types.ModuleType}
    _catch_up(namespace)

    class Gating(type(compiler)):  # type: ignore[misc]
        def __call__(self, source: Any, *args: Any, **kwargs: Any) -> Any:
            if isinstance(source, ast.AST):
                imported.update(imported_names(source))
                loader.put_hooks(source, imported)
                loader.add_gate(namespace)  # `%reset` empties it.
            return loader.bind(super().__call__(source, *args, **kwargs))

    compiler.__class__ = Gating


def _catch_up(namespace: dict[str, Any]) -> None:
    """The last cell has run as far as the import of Tessel. An earlier one may have failed."""
    cells = namespace.get("In", [])
    for number, text in enumerate(cells):
        with contextlib.suppress(SyntaxError):
            body, is_last = ast.parse(text).body, number == len(cells) - 1
            if is_last:
                body = list(itertools.takewhile(lambda s: "tessel" not in ast.unparse(s), body))
            early.catch_up(body, namespace, f"In[{number}]", is_sure=is_last)
