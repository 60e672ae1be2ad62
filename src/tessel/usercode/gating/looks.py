"""Hooks before a look at a logging handler, or at what it collects from tasks' records.

seen                     logged() or seen, if a logging handler's `emit` changes `seen`
type(handler)            unwatched_class(type(handler))

What is missed here makes calls wait; see `script.printing.collectors`.
"""

import ast
from collections.abc import Callable, Collection, Iterator
from types import CodeType
from typing import Any

from tessel.usercode.gating import sources
from tessel.usercode.gating.path_flow import words
from tessel.usercode.gating.syntax import (
    calling,
    fields,
    imported_names,
    nodes_of,
    placed,
    statements,
    walk,
)

_CHANGING = words("append appendleft extend add update setdefault")

#: What the run plugs in: see `script.printing.logs`.
before_log_use: Callable[[], None] = lambda: None  # noqa: E731
must_wait: Callable[[], bool] = bool  #: Whether a handler keeps records where no hook is.
own_classes: dict[int, type] = {}  #: By the id of the class that a watched handler has instead.


def add_looks(tree: ast.AST, imported: Collection[str]) -> None:
    if "logging" not in imported:
        return
    nodes = nodes_of(tree)
    new = dict(_log_looks(statements(tree), nodes, imported))
    for node in nodes if new else ():
        for name, part in fields(node):
            if isinstance(part, list):
                part[:] = [new.get(item, item) for item in part]
            elif isinstance(part, ast.AST) and part in new:
                setattr(node, name, new[part])


def _log_looks(
    blocks: list[ast.AST], nodes: list[ast.AST], imported: Collection[str]
) -> Iterator[tuple[ast.AST, ast.expr]]:
    emits = [node for node in blocks if isinstance(node, ast.FunctionDef) and node.name == "emit"]
    names = {name for emit in emits for name in _changed_outside(emit)}.difference(imported)
    harmless = {node for emit in emits for node in walk(emit)}
    # A class is looked into only by way of an attribute.
    classes = {node.name for node in blocks if isinstance(node, ast.ClassDef)}
    owners = {node.value for node in nodes if isinstance(node, ast.Attribute)}
    harmless |= {node for node in nodes if getattr(node, "id", "") in classes} - owners
    harmless |= {part for node in nodes if isinstance(node, ast.pattern) for part in walk(node)}
    for function in blocks if names else ():
        if isinstance(function, ast.FunctionDef) and (own := names & _own_variables(function)):
            inside = walk(function)
            own -= {node.arg for node in inside if isinstance(node, ast.arg)}  # It may be the same.
            if set(emits).isdisjoint(inside):
                harmless |= {node for node in inside if _variable_of(node) in own}
    has_handlers = emits or any(getattr(node, "attr", "") == "handlers" for node in nodes)
    for node in nodes if has_handlers else ():
        match node:
            case ast.Name(name, ast.Load()) if name in names and node not in harmless:
                wait = calling("logged", placed(ast.Constant(None), node))
                yield node, ast.copy_location(ast.BoolOp(ast.Or(), [wait, node]), node)
            case ast.Assign([ast.Name(name)], value) if name in names and node not in harmless:
                if getattr(value, "id", None) not in names:
                    yield value, calling("logged", value)
            case ast.Call(ast.Name("type"), [_]):
                yield node, calling("unwatched_class", node)


def followed(code: CodeType) -> set[str]:
    """Return the variables of a handler's `emit` that have hooks, or that it only looks up in."""
    if code.co_name != "emit" or (function := sources.definition_of(code)) is None:
        return set()
    nodes = walk(function)
    looked_up = {
        n.value
        for n in nodes
        if isinstance(n, ast.Subscript) or (isinstance(n, ast.Attribute) and n.attr == "get")
    }
    names = [node for node in nodes if isinstance(node, ast.Name)]
    tables = {node.id for node in names} - {node.id for node in names if node not in looked_up}
    imported = imported_names(sources.tree_of(code.co_filename))
    return (tables | _changed_outside(function)).difference(imported)


def _variable_of(node: ast.AST) -> str | None:
    return getattr(node.targets[0] if isinstance(node, ast.Assign) else node, "id", None)


def _declared(function: ast.FunctionDef) -> set[str]:
    nodes = (node for node in walk(function) if isinstance(node, ast.Global | ast.Nonlocal))
    return {name for node in nodes for name in node.names}


def _own_variables(function: ast.FunctionDef) -> set[str]:
    own = set[str]()
    for node in walk(function):
        match node:
            case ast.arg(name) | ast.Name(name, ast.Store()):
                own.add(name)
    return own - _declared(function)


def _changed_outside(function: ast.FunctionDef) -> set[str]:
    """Return the variables, other than its own, that a function changes or changes something in."""
    changed: list[ast.expr] = []
    for node in walk(function):
        match node:
            case ast.Attribute(whole, _, ast.Store()) | ast.Subscript(whole, _, ast.Store()):
                changed.append(whole)
            case ast.Call(ast.Attribute(whole, method)) if method in _CHANGING:
                changed.append(whole)
    for whole in changed:
        if isinstance(whole, ast.Attribute | ast.Subscript):
            changed.append(whole.value)
    names = {whole.id for whole in changed if isinstance(whole, ast.Name)}
    return names - _own_variables(function) | _declared(function)


def logged(item: Any) -> Any:
    before_log_use()
    return item


def unwatched_class(cls: Any) -> Any:
    return own_classes.get(id(cls), cls)
