"""Whether a task's code could tell two copies of one object apart.

A task that gets a result and the argument of which it holds a part gets *twins*: two objects, where
line by line there is one. Most tasks cannot tell, and may run. See `objects.sharing.copies`.
"""

import ast
import functools
from collections.abc import Iterator
from types import CodeType

from tessel.usercode.gating import sources, syntax
from tessel.usercode.gating.path_flow import helpers_of

_IDENTITY_FUNCTIONS = {"id", "is_", "is_not", "shares_memory", "may_share_memory"}
_SEARCHING_METHODS = {"index", "remove", "count", "get", "pop", "discard", "add", "setdefault"}


@functools.cache
def tests_identity(code: CodeType) -> bool:
    """Say whether a function, or one of the user's that it names, asks if two objects are one."""
    first = sources.definition_of(code)
    reached = [first] if first else []
    helpers, met = helpers_of(code), set[str | None]()
    for function in reached:
        nodes = syntax.walk(function)
        own = {node.arg for node in nodes if type(node) is ast.arg}
        own |= {n.id for n in nodes if type(n) is ast.Name and type(n.ctx) is ast.Store}
        nodes = [node for node in nodes if type(node) in (ast.Compare, ast.Call, ast.Assign)]
        if any(_tests_identity(node, own) for node in nodes) or _copies_together(nodes):
            return True
        called = {_name(node.func) for node in nodes if isinstance(node, ast.Call)}
        reached += [one for name in called - met for one in helpers(name or "")]
        met |= called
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
        case ast.Call(function):
            return _name(function) in _IDENTITY_FUNCTIONS
    return False


def _copies_together(nodes: list[ast.AST]) -> bool:
    """Say whether a function copies or pickles something that it has put together."""
    built: set[str | None] = set()
    for node in nodes:
        match node:
            case ast.Assign(targets, value) if _puts_together(value):
                built.update(map(_name, targets))
            case ast.Assign([ast.Subscript(whole) | ast.Attribute(whole)], ast.Name()):
                built.add(_name(whole))
    calls = (node for node in nodes if isinstance(node, ast.Call) and node.args)
    copied = (call.args[0] for call in calls if _is_copier(call.func))
    return any(_puts_together(each) or _name(each) in built for each in copied)


def _is_copier(function: ast.expr) -> bool:
    is_text = _name(getattr(function, "value", function)) in ("json", "toml")
    return _name(function) in ("deepcopy", "dumps", "dump") and not is_text


def _puts_together(node: ast.expr) -> bool:
    if isinstance(node, ast.Call):
        given = [*node.args, *(keyword.value for keyword in node.keywords)]
        return sum(isinstance(each, ast.Name) for each in given) > 1
    return isinstance(node, ast.List | ast.Tuple | ast.Dict | ast.ListComp | ast.DictComp)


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
