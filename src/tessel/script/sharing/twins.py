"""Whether a task's code could tell two copies of one object apart.

A task that gets a result and the argument of which it holds a part gets *twins*: two objects, where
line by line there is one. Most tasks cannot tell, and may run. See `script.sharing.copies`.
"""

import ast
import functools
from collections.abc import Iterator
from types import CodeType

from tessel.script.gating import sources
from tessel.script.gating.path_flow import helpers_of

_IDENTITY_FUNCTIONS = {"id", "is_", "is_not", "shares_memory", "may_share_memory"}
_SEARCHING_METHODS = {"index", "remove", "count", "get", "pop", "discard", "add", "setdefault"}


@functools.cache
def tests_identity(code: CodeType) -> bool:
    """Say whether a function, or one of the user's that it names, asks if two objects are one."""
    first = sources.definition_of(code)
    reached = [first] if first else []
    helpers = helpers_of(code)
    for function in reached:
        nodes = list(ast.walk(function))
        own = {node.arg for node in nodes if isinstance(node, ast.arg)}
        own |= {n.id for n in nodes if isinstance(n, ast.Name) and isinstance(n.ctx, ast.Store)}
        if any(_tests_identity(node, own) for node in nodes):
            return True
        called = {_name(node.func) for node in nodes if isinstance(node, ast.Call)}
        reached += [one for name in called for one in helpers(name or "") if one not in reached]
    return False


def compared_parameters(code: CodeType) -> list[str]:
    """Return the parameters that a function compares or looks up, which may be by identity."""
    function = sources.definition_of(code)
    nodes = ast.walk(function) if function else ()
    names = {getattr(operand, "id", None) for node in nodes for operand in _compared(node)}
    parameters = code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]
    return [name for name in parameters if name in names]


def _tests_identity(node: ast.AST, own: set[str]) -> bool:
    match node:
        case ast.Compare(left, [ast.Is() | ast.IsNot()], [right]):
            return _is_data(left, own) and _is_data(right, own)
        case ast.Call(function, [ast.List() | ast.Tuple() | ast.Dict(), *_]):
            return _name(function) == "deepcopy"
        case ast.Call(function):
            return _name(function) in _IDENTITY_FUNCTIONS
    return False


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


def _is_data(node: ast.expr, own: set[str]) -> bool:
    """Say whether this is a variable or a part of one, and so not a constant or a class."""
    while isinstance(node, ast.Attribute | ast.Subscript):
        node = node.value
    return isinstance(node, ast.Name) and node.id in own


def _name(node: ast.expr) -> str | None:
    return getattr(node, "id", None) or getattr(node, "attr", None)
