"""Which part of an `Accumulate` array a task updates, told from its text.

A later call's update can go ahead of an earlier one's only if that is known before either has run.
"""

import ast
from collections.abc import Callable, Iterator
from types import FunctionType
from typing import Any

import numpy as np

from tessel.usercode.gating import sources
from tessel.values.slabs import UFUNCS

#: A call's *reach* is the number of the one row that it updates, or one of these: it updates each
#: item by itself; it may mix items; it may even change the array's shape.
EACH, MIXED, UNKNOWN = -1, -2, -3
#: Given a call's arguments by key, and the array's length.
Reach = Callable[[dict[Any, Any], int], int]

_PRYING = {"locals", "vars", "eval", "exec", "f_locals"}
_ARITHMETIC = ast.Name, ast.Constant, ast.BinOp, ast.UnaryOp, ast.operator, ast.unaryop, ast.Load


def reach_of(function: Any, parameter: str, keys: dict[str, Any]) -> Reach:
    """`keys` says where each parameter's argument is."""
    is_plain = type(function) is FunctionType and not hasattr(function, "__wrapped__")
    tree = sources.definition_of(function.__code__) if is_plain else None
    if tree is None or parameter in function.__code__.co_cellvars:
        return _always(UNKNOWN)
    code, names = function.__code__, [node for node in ast.walk(tree) if isinstance(node, ast.Name)]
    updates = dict(_updates(tree, function))
    uses = [updates.get(name) for name in names if name.id == parameter]
    is_prying = not _PRYING.isdisjoint(code.co_names)
    if not uses or None in uses or is_prying or _is_bound_otherwise(tree, parameter):
        return _always(UNKNOWN)
    if all(use == EACH for use in uses):
        return _always(EACH)
    rows = {ast.dump(use): use for use in uses if isinstance(use, ast.expr)}
    if len(rows) != 1 or not all(isinstance(use, ast.expr) for use in uses):
        return _always(MIXED)
    (row,) = rows.values()
    variables = {node.id for node in ast.walk(row) if isinstance(node, ast.Name)}
    own = {*code.co_varnames, *code.co_cellvars, *code.co_freevars}
    if (
        not all(isinstance(node, _ARITHMETIC) for node in ast.walk(row))
        or any(type(keys.get(name)) not in (int, str) for name in variables & own)
        or any(name.id in variables and not isinstance(name.ctx, ast.Load) for name in names)
        or any(_is_bound_otherwise(tree, name) for name in variables)
    ):
        return _always(MIXED)
    index = compile(ast.Expression(row), "<row>", "eval")

    def reach(given: dict[Any, Any], length: int) -> int:
        scope = function.__globals__
        values = {name: given[keys[name]] if name in own else scope.get(name) for name in variables}
        if not all(map(_is_integer, values.values())):
            return MIXED
        try:
            with np.errstate(all="raise"):
                number = eval(index, {}, values)
        except Exception:
            return MIXED
        return int(number) % length if _is_integer(number) and -length <= number < length else MIXED

    return reach


def _updates(tree: ast.FunctionDef, function: Any) -> Iterator[tuple[ast.AST, int | ast.expr]]:
    """Yield the names that are updated or indexed, each with a reach or a row's expression."""
    # Under `errstate`, an update may raise in one slab and not in another.
    is_watched = not {"errstate", "seterr"}.isdisjoint(function.__code__.co_names)
    each = MIXED if is_watched else EACH
    for node in ast.walk(tree):
        match node:
            case ast.AugAssign(ast.Name() as name, operation):
                yield name, MIXED if isinstance(operation, ast.MatMult) else each
            case ast.Subscript(name, key):
                yield name, key.elts[0] if isinstance(key, ast.Tuple) and key.elts else key
            case ast.Expr(
                ast.Call(
                    ast.Attribute(ast.Name(module), ufunc),
                    [ast.Name() as name, operand],
                    [ast.keyword("out", ast.Name() as out)],
                )
            ) if name.id == out.id and ufunc in UFUNCS and not isinstance(operand, ast.Starred):
                if module in function.__code__.co_names and function.__globals__.get(module) is np:
                    yield from ((name, each), (out, each))


def _is_bound_otherwise(tree: ast.FunctionDef, name: str) -> bool:
    """Whether an import, a pattern or the like has the name, or an inner function's parameter."""
    inner = (node for statement in tree.body for node in ast.walk(statement))
    fields = "name", "asname", "rest", "arg"
    return any(
        not isinstance(node, ast.keyword) and name in (getattr(node, key, None) for key in fields)
        for node in inner
    )


def _is_integer(value: object) -> bool:
    return type(value) is int or issubclass(type(value), np.integer)


def _always(reach: int) -> Reach:
    return lambda given, length: reach
