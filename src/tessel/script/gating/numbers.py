"""Finds the expressions of a function that are sure to give plain numbers, and so need no hook.

A local variable is a number if all that is ever assigned to it is. A global is never sure to be
one, since any module can assign to it.
"""

import ast
from collections import defaultdict
from collections.abc import Iterator
from itertools import chain

from tessel.usercode.gating.syntax import children, statements, walk

#: Given only numbers, these give one.
_BUILT_IN = {"abs", "float", "int", "max", "min", "pow", "round"}
_NOT_OF_MATH = {"frexp", "modf"}
_COUNTERS = {"range", "enumerate"}
_FUNCTIONS = ast.FunctionDef | ast.AsyncFunctionDef
_NAME_FIELDS = "name", "arg", "asname", "rest", "names"
_MAX_DEPTH = 20


def is_literal(node: ast.expr) -> bool:
    while isinstance(node, ast.UnaryOp):
        node = node.operand
    return isinstance(node, ast.Constant) and not isinstance(node.value, str | bytes)


def find(tree: ast.AST, module: ast.Module) -> set[ast.AST]:
    """Return such expressions of those functions in `tree` that loop. It is part of `module`."""
    functions = [node for node in statements(tree) if isinstance(node, _FUNCTIONS) and _loops(node)]
    trusted = _untouched_names(module) if functions else set()
    return {node for function in functions for node in _Scope(function, trusted).expressions()}


def _loops(function: ast.AST) -> bool:
    kinds = set(map(type, statements(function)))
    # A class's body may look past the function for a name.
    return ast.ClassDef not in kinds and not kinds.isdisjoint((ast.For, ast.While))


def _untouched_names(module: ast.Module) -> set[str]:
    """Return those of `math` and the built-in functions that mean nothing else in a module."""
    nodes = walk(module)
    imports = [alias for node in nodes if isinstance(node, ast.Import) for alias in node.names]
    of_math = [alias for alias in imports if alias.name == "math" and not alias.asname]
    bound = {name for node in nodes if node not in of_math for name in _names_bound(node)}
    return (
        set() if "*" in bound else {*_BUILT_IN, *_COUNTERS, *(["math"] if of_math else [])} - bound
    )


def _names_bound(node: ast.AST) -> Iterator[str]:
    if isinstance(node, ast.Name):
        if not isinstance(node.ctx, ast.Load):
            yield node.id
    elif not isinstance(node, ast.expr | ast.keyword):
        for value in (getattr(node, field, None) for field in _NAME_FIELDS):
            names = value if isinstance(value, list) else [value]
            yield from (name for name in names if isinstance(name, str))


class _Scope:
    """One function. A name counts only if it is a number in the functions inside it too."""

    def __init__(self, function: ast.FunctionDef | ast.AsyncFunctionDef, trusted: set[str]) -> None:
        self._trusted = trusted
        self._nodes = [node for statement in function.body for node in walk(statement)]
        values: dict[ast.AST, ast.expr] = dict(chain(*map(self._assigned, self._nodes)))
        sources: dict[str, list[ast.expr | None]] = defaultdict(list)
        for node in (*walk(function.args), *self._nodes):
            for name in _names_bound(node):
                sources[name].append(values.get(node))
        own = _own_statements(function)
        self._names = {name.id for node in own for name, _ in self._assigned(node)}
        while others := {n for n in self._names if not all(map(self._is_number, sources[n]))}:
            self._names -= others

    def expressions(self) -> Iterator[ast.AST]:
        return filter(self._is_number, self._nodes)

    def _assigned(self, node: ast.AST) -> list[tuple[ast.Name, ast.expr]]:
        """Return the names that a node assigns to, each with what must be a number for it to be."""
        match node:
            case ast.Assign(targets=[ast.Tuple(elts=targets)], value=ast.Tuple(elts=values)):
                is_even = len(targets) == len(values) and ast.Starred not in map(type, values)
                pairs = list(zip(targets, values, strict=True)) if is_even else []
            case ast.Assign(targets=targets, value=value):
                pairs = [(target, value) for target in targets]
            case (
                ast.AugAssign(target=one, value=value)
                | ast.AnnAssign(target=one, value=ast.expr() as value)
            ):
                pairs = [(one, value)]
            case ast.For(target=target, iter=items) | ast.comprehension(target=target, iter=items):
                pairs = [(counter, ast.Constant(0)) for counter in self._counters(target, items)]
            case _:
                return []
        return [(target, value) for target, value in pairs if isinstance(target, ast.Name)]

    def _counters(self, target: ast.expr, items: ast.expr) -> list[ast.expr]:
        match target, items:
            case _, ast.Call(func=ast.Name(id="range")) if "range" in self._trusted:
                return [target]
            case ast.Tuple(elts=[first, _]), ast.Call(func=ast.Name(id="enumerate")):
                return [first] if "enumerate" in self._trusted else []
        return []

    def _is_number(self, node: ast.AST | None, depth: int = _MAX_DEPTH) -> bool:
        parts: list[ast.expr]
        match node:
            case ast.Constant(value=value):
                return isinstance(value, int | float | complex)
            case ast.Name(id=name):
                return name in self._names
            case ast.UnaryOp(operand=operand):
                parts = [operand]
            case ast.BinOp(left=left, right=right) | ast.IfExp(body=left, orelse=right):
                parts = [left, right]
            case ast.Attribute(value=ast.Name(id="math"), attr="pi" | "e" | "tau" | "inf" | "nan"):
                return "math" in self._trusted
            case ast.Call(func=function, args=parts, keywords=[]) if self._keeps_numbers(function):
                pass
            case _:
                return False
        return depth > 0 and all(self._is_number(part, depth - 1) for part in parts)

    def _keeps_numbers(self, function: ast.expr) -> bool:
        match function:
            case ast.Name(id=name):
                return name in _BUILT_IN and name in self._trusted
            case ast.Attribute(value=ast.Name(id="math"), attr=name):
                return "math" in self._trusted and name not in _NOT_OF_MATH
        return False


def _own_statements(function: ast.AST) -> list[ast.AST]:
    nodes = children(function)
    for node in nodes:
        if not isinstance(node, _FUNCTIONS | ast.expr):
            nodes += children(node)
    return nodes
