"""The path that a task returns, if its source shows how its arguments spell it.

`post(run(member, folder))` has to know which file `post` reads before `run` has ended. If `run`
returns `f"{folder}/history.nc"`, the call can give that text at once, and a use of the file waits.

The script evaluates the very expression, on plain values. For any other the call gives a future,
which costs only a wait.
"""

import ast
import copy
import os
from pathlib import Path, PosixPath
from types import CodeType, FunctionType
from typing import Any

from tessel.usercode.gating import sources
from tessel.usercode.modes import Shape

_PLAIN = (str, int, float, bool, PosixPath)
_JOINERS: dict[str, object] = {"Path": Path, "os": os, "str": str}
_MEMBERS = {"join", "joinpath", "name", "parent", "path", "stem", "with_name", "with_suffix"}
_NODES = (ast.Name, ast.Constant, ast.JoinedStr, ast.FormattedValue, ast.BinOp, ast.Call, ast.Load)


class ReturnedPath:
    def __init__(self, function: FunctionType, formula: ast.expr, shape: Shape) -> None:
        self._globals, self._keys = function.__globals__, shape.keys
        self._code = compile(ast.fix_missing_locations(ast.Expression(formula)), "", "eval")
        self._names = {node.id for node in ast.walk(formula) if isinstance(node, ast.Name)}
        self._outputs = [use.key for use in shape.paths if "Write" in use.mode.value]

    def of(self, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
        """Return None unless it is in an output, so that syncing it still waits for the task."""
        given, values = dict(enumerate(args)) | kwargs, {}
        for name in self._names:
            if name in self._keys:
                value = values[name] = given.get(self._keys[name])
            else:
                value = values[name] = self._globals.get(name, str if name == "str" else None)
            if type(value) not in _PLAIN and value is not _JOINERS.get(name, self):
                return None
        try:
            path = eval(self._code, values)
        except (AttributeError, TypeError, ValueError, ArithmeticError):
            return None  # The task will say what is wrong.
        if type(path) not in (str, PosixPath) or ".." in Path(path).parts:
            return None
        outputs = (given[key] for key in self._outputs if key in given)
        is_output = any(
            type(o) in (str, PosixPath) and Path(path).is_relative_to(o) for o in outputs
        )
        return path if is_output else None


def returned_path(function: object, shape: Shape) -> ReturnedPath | None:
    if type(function) is not FunctionType or hasattr(function, "__wrapped__"):
        return None
    if not any("Write" in use.mode.value for use in shape.paths):
        return None
    formula = _formula(
        function.__code__, {k for k, at in shape.keys.items() if type(at) in (int, str)}
    )
    return None if formula is None else ReturnedPath(function, formula, shape)


def _formula(code: CodeType, given: set[str]) -> ast.expr | None:
    """Return the function's only result, in terms of the `given` parameters and of globals."""
    if (function := sources.definition_of(code)) is None:
        return None
    *steps, last = function.body
    leaving = ast.Return | ast.Yield | ast.YieldFrom | ast.Nonlocal | ast.Global
    if not isinstance(last, ast.Return) or last.value is None:
        return None
    if any(isinstance(node, leaving) for step in steps for node in ast.walk(step)):
        return None
    own = {*code.co_varnames, *code.co_cellvars, *code.co_freevars}
    known: dict[str, ast.expr | None] = dict.fromkeys(own - given)
    for step in steps:
        match step:
            case ast.Assign(targets=[ast.Name(id=name)], value=value) if _is_simple(value):
                known[name] = _spelled_out(value, known)
            case _:
                known |= dict.fromkeys(filter(None, map(_bound_by, ast.walk(step))))
    return _spelled_out(last.value, known) if _is_simple(last.value) else None


def _bound_by(node: ast.AST) -> Any:
    if isinstance(node, ast.Name):
        return not isinstance(node.ctx, ast.Load) and node.id
    return next((getattr(node, f) for f in ("asname", "name", "rest") if getattr(node, f, 0)), None)


def _is_simple(value: ast.expr) -> bool:
    return all(
        node.attr in _MEMBERS
        if isinstance(node, ast.Attribute)
        else isinstance(node, (*_NODES, ast.Add, ast.Sub, ast.Div, ast.Mod))
        for node in ast.walk(value)
    )


def _spelled_out(value: ast.expr, known: dict[str, ast.expr | None]) -> ast.expr | None:
    names = (node.id for node in ast.walk(value) if isinstance(node, ast.Name))
    if any(known.get(name, value) is None for name in names):
        return None

    class Substituting(ast.NodeTransformer):
        def visit_Name(self, node: ast.Name) -> ast.expr:
            return known.get(node.id) or node

    result: ast.expr = Substituting().visit(copy.deepcopy(value))
    return result
