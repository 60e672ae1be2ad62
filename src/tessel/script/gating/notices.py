"""Hooks by which the user's code gives notice that it may change the state of a library.

library.x = a      patching(library, "x").x = a
library.x[i] = a   filling(library, "x").x[i] = a
library.pickle(a)  changed(changing(library).pickle(a)), for the registries that are known by name
library.set_x(a)   setting(library, "set_x").set_x(a), also for any call that is a statement
x.__dict__         opening(x).__dict__, and likewise `vars(x)`, `del x.a` and `delattr(x, a)`
@library.f         @decorator(library.f)
"""

import ast
import copy
import sys
import types
from collections.abc import Collection, Iterator
from typing import Any

from tessel.ambient import data, patches
from tessel.ambient.installed import packages
from tessel.ambient.libraries import SETTERS
from tessel.script.ambient.installed.hooks import decorating
from tessel.script.gating import kinds, originals
from tessel.usercode.gating.syntax import calling, fields, nodes_of, placed, root_name
from tessel.values import hooks

_CHANGING_METHODS = {"update", "setdefault", "pop", "append", "extend", "insert", "add", "remove"}


def add_notices(tree: ast.AST, imported: Collection[str]) -> None:
    setters = SETTERS.intersection(imported)
    nodes = nodes_of(tree)
    called = {node.func for node in nodes if isinstance(node, ast.Call)}
    possible_setters = list(_possible_setters(nodes, imported))
    for node in nodes:
        if isinstance(node, ast.Call) and _may_call_after_notice(node, imported):
            inner = copy.copy(node)
            vars(node).update(vars(calling("changed", inner)))
            node = inner
        if (table := changed_table(node)) and root_name(table) in imported:
            table.value = calling("filling", table.value, placed(ast.Constant(table.attr), table))
        if _changed_name(node) in imported:
            node.value = calling("filling_imported", node.value)  # type: ignore[attr-defined]
        if isinstance(node, ast.Attribute):
            owner = node.value.func if isinstance(node.value, ast.Call) else node.value
            is_patch = not isinstance(node.ctx, ast.Load) and root_name(owner) in imported
            if node.attr in SETTERS:
                node.value = calling("changing", node.value)
            if is_patch:
                node.value = calling("patching", node.value, placed(ast.Constant(node.attr), node))
        if setters:
            for name, part in fields(node):
                is_list = isinstance(part, list)
                parts = [_noticed(item, setters) for item in (part if is_list else [part])]  # type: ignore[attr-defined]
                setattr(node, name, parts if is_list else parts[0])
        if decorators := getattr(node, "decorator_list", None):
            decorators[:] = [calling("decorator", decorator) for decorator in decorators]
    for node in possible_setters:
        if isinstance(node, ast.Attribute):
            hook = "setting" if node in called else "passing_setter"
            node.value = calling(hook, node.value, placed(ast.Constant(node.attr), node))
        else:
            node.func = calling("setter", node.func)
    for node in nodes:
        _add_opening(node)


def _add_opening(node: ast.AST) -> None:
    match node:
        case ast.Attribute(_, "__dict__") | ast.Attribute(_, _, ast.Del()):
            node.value = calling("opening", node.value)
        case ast.Call(ast.Name("vars" | "delattr") | ast.Attribute(_, "__delattr__"), [first, *_]):
            if not isinstance(first, ast.Starred):
                node.args[0] = calling("opening", first)


def _possible_setters(
    nodes: list[ast.AST], imported: Collection[str]
) -> Iterator[ast.Attribute | ast.Call]:
    """Yield attributes that may be a library's setters, and calls of plain names that may."""
    statements = (
        node.value if isinstance(node, ast.Expr) else node.context_expr
        for node in nodes
        if isinstance(node, ast.Expr | ast.withitem)
    )
    for_effect = {call.func for call in statements if isinstance(call, ast.Call)}
    for node in nodes:
        match node:
            case (ast.Attribute(_, name, ast.Load()) as function) | ast.Call(
                ast.Name(name) as function
            ):
                if (function in for_effect or data.SETTER.fullmatch(name)) and root_name(
                    function
                ) in imported:
                    yield node


def _noticed(node: Any, setters: Collection[str]) -> Any:
    is_setter = isinstance(node, ast.Name) and node.id in setters and type(node.ctx) is ast.Load
    return calling("changing", node) if is_setter else node


def _may_call_after_notice(call: ast.Call, imported: Collection[str]) -> bool:
    """A task among the arguments is called between the notice of a change and the change."""
    name, root = (
        getattr(call.func, "attr", "") or getattr(call.func, "id", ""),
        root_name(call.func),
    )
    gives_notice = (name in _CHANGING_METHODS and root in imported) or (name in SETTERS and root)
    parts = ast.walk(call) if gives_notice else ()
    return any(isinstance(part, ast.Call) and part is not call for part in parts)


def changed_table(node: ast.AST) -> ast.Attribute | None:
    """Return `a.b` if this is `a.b[c] = d`, `a.b.update(c)` or their like."""
    match node:
        case ast.Subscript(ast.Attribute() as table, _, ast.Store() | ast.Del()):
            return table
        case ast.Attribute(ast.Attribute() as table, method) if method in _CHANGING_METHODS:
            return table
    return None


def _changed_name(node: ast.AST) -> str | None:
    """Return `a` if this is `a[c] = d`, `a.update(c)` or their like."""
    match node:
        case ast.Subscript(ast.Name(name), _, ast.Store() | ast.Del()):
            return name
        case ast.Attribute(ast.Name(name), method) if method in _CHANGING_METHODS:
            return name
    return None


def changing(item: Any) -> Any:
    """Pass on a function that changes a library's setting, or what may be the owner of one."""
    if type(item) is types.ModuleType or not kinds.keeps_futures(type(item)):
        hooks.state_changed()
        patches.watch_mock()
    return item


def setter(function: Any) -> Any:
    if not packages.of(function):  # Those are watched by `library_calls`.
        data.notice(function)
    return function


def setting(owner: Any, name: str) -> Any:
    if type(owner) is types.ModuleType or data.SETTER.fullmatch(name):
        setter(data.attribute(owner, name))
    return owner


def passing_setter(owner: Any, name: str) -> Any:
    """Nothing sees the calls of one that is passed on, as to `map`."""
    data.notice(data.attribute(owner, name))
    return owner


def changed(result: Any) -> Any:
    hooks.state_changed()
    return result


def patching(owner: Any, name: str) -> Any:
    if owner is sys and name == "stdout":
        hooks.before_redirect()
    patches.note(owner, name)
    return hooks.assigning(owner) if type(owner).__name__ == "fortran" else owner


def opening(item: Any) -> Any:
    if hooks.has_sent_properties:
        hooks.before_opening(item)
    return item


def filling(owner: Any, name: str) -> Any:
    patches.note_contents(owner, name)
    return owner


def filling_imported(table: Any) -> Any:
    if type(table) is dict or type(table) is list or type(table) is set:
        patches.note_table(table)
    return table


def decorator(function: Any) -> Any:
    package = kinds.package_of(function)
    if package == "numba":
        return lambda decorated: function(originals.restore(decorated))
    return decorating(function)
