"""What the user's code did to libraries before Tessel was there to see it, read from its text."""

import ast
import inspect
import sys
from collections.abc import Iterator
from typing import Any

from tessel.ambient import compiled, data, patches
from tessel.ambient.generators import GENERATORS, watchers
from tessel.script.ambient.installed import early
from tessel.script.gating import loader, sources
from tessel.script.gating.notices import changed_table


def catch_up(script: ast.Module, next_line: int) -> None:
    modules = loader.users_modules()
    for module in sorted(modules, key=lambda module: module.__name__ == "__main__"):
        if loader.is_gated(module):
            continue
        if module is sys.modules["__main__"]:
            nodes = [node for node in _run_at_import(script) if node.lineno < next_line]
            body = [statement for statement in script.body if statement.lineno < next_line]
        else:
            body = (tree := sources.tree_of(str(module.__file__))).body
            nodes = list(_run_at_import(tree))
        for node in nodes:
            if isinstance(node, ast.Attribute) and isinstance(node.ctx, ast.Store):
                patches.note(early.find(node.value, vars(module)), node.attr, is_done=True)
            elif table := changed_table(node):
                patches.note_contents(early.find(table.value, vars(module)), table.attr)
            elif isinstance(node, ast.Call):
                data.notice(function := early.find(node.func, vars(module)), is_done=True)
                compiled.note_call(getattr(node.func, "attr", "") or getattr(node.func, "id", ""))
                if node.args or node.keywords:
                    _note_if_seeding(function)
        early.catch_up(body, vars(module), str(module.__file__), is_sure=True)
        names = vars(module)  # It may have imported `seed` by name.
        names |= {name: watchers[id(item)] for name, item in names.items() if id(item) in watchers}


def _note_if_seeding(function: Any) -> None:
    if inspect.isroutine(function) and getattr(function, "__name__", "") == "seed":
        function = inspect.unwrap(function)
        for generator in GENERATORS:
            if function == inspect.unwrap(generator.original_seed):
                generator.set_seeded(True)


def _run_at_import(parent: ast.AST) -> Iterator[Any]:
    for node in ast.iter_child_nodes(parent):
        if isinstance(node, ast.Attribute | ast.Call | ast.Subscript):
            yield node
        if not isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda):
            yield from _run_at_import(node)
