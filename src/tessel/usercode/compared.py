"""Which parameters a task seems to use as keys; see `objects.sharing.defaults`."""

import ast
from collections.abc import Iterator
from types import CodeType

from tessel.usercode.gating import sources

_SEARCHING_METHODS = {"index", "remove", "count", "get", "pop", "discard", "add", "setdefault"}


def compared_parameters(code: CodeType) -> list[str]:
    """Return the parameters that a function compares or looks up, which may be by identity."""
    function = sources.definition_of(code)
    nodes = ast.walk(function) if function else ()
    names = {getattr(operand, "id", None) for node in nodes for operand in _compared(node)}
    parameters = code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]
    return [name for name in parameters if name in names]


def _compared(node: ast.AST) -> Iterator[ast.expr]:
    match node:
        case ast.Compare(left, [ast.In() | ast.NotIn()]):
            yield left
        case ast.Compare(left, [ast.Eq() | ast.NotEq()], [right]):
            if not (isinstance(left, ast.Constant) or isinstance(right, ast.Constant)):
                yield from (left, right)
        case ast.Subscript(_, key):
            yield key
        case ast.Call(ast.Attribute(_, method), [key, *_]) if method in _SEARCHING_METHODS:
            yield key
