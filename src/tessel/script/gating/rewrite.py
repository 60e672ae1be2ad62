"""Rewrites the user's code so that futures are synced wherever a stand-in would give itself away.

Each change passes a value through a hook of `_hooks`:

    f(a, b)            callee[f](a, b)
    f(1)               entrant[f](1)
    a + b              pair[a:b] + -pair
    a += b             a += beside[a:b]
    x[i] = a           target[x][i] = a
    x[i] += a          updated[x][i] += a
    a is b, x[b]       known[a] is known[b], x[index[b]]
    {a, b}             {index[a], index[b]}
    a == b             compared[a:b] == -compared
    a in b             known[a] in haystack[b]
    return a, yield a  return returned[a], yield yielded[a]
    yield from a       yield from delegated[a]
    match a:           match deep[a]:

Plain code cannot tell. Each expression is still evaluated once and in its order, a hook gives a
plain value back as it is, and the operation itself is still done from the user's frame. `-pair` is
the right operand that `pair` has just been given.
"""

import ast
import builtins
import sys
from collections.abc import Callable, Collection
from typing import Any

from tessel.script.gating import numbers
from tessel.script.lifting.path_table import CALLED_BARE
from tessel.usercode.gating.syntax import Placeholder, hooked, nodes_of, placed, placeholder

#: Expressions that cannot give a future, though they may hold some.
_NEVER_FUTURES = (
    ast.Compare
    | ast.Lambda
    | ast.List
    | ast.Tuple
    | ast.Set
    | ast.Dict
    | ast.ListComp
    | ast.SetComp
    | ast.DictComp
    | ast.GeneratorExp
    | ast.Slice
    | ast.Starred
)
_ORDERINGS = ast.Eq | ast.NotEq | ast.Lt | ast.LtE | ast.Gt | ast.GtE
#: Libraries' functions of these names get at more than their arguments.
_INQUIRERS = {"query", "eval", "evaluate", "sort", "resize"}
#: `pair` makes a sum three times as deep, and the compiler's depth is limited.
_MAX_TERMS = 40
_MAX_METHOD_ARGUMENTS = 30  # The compiler's own limit for its quicker kind of call.


def rewrite(tree: ast.AST, imported: Collection[str], module: ast.Module | None) -> None:
    """Put the hooks into a tree. `imported` has the names that its module binds by importing.

    `module` is all the code that shares its globals, if that is known.
    """
    rules = _Rules(imported, numbers.find(tree, module) if module else set())
    for node in nodes_of(tree):
        rule: Callable[[Any], None] | None = getattr(rules, type(node).__name__, None)
        if rule is not None:
            rule(node)


def _is_constant(node: ast.expr, depth: int = 3) -> bool:
    match node:
        case ast.UnaryOp(operand=operand) if depth:
            return _is_constant(operand, depth - 1)
        case ast.BinOp(left=left, right=right) if depth:
            return _is_constant(left, depth - 1) and _is_constant(right, depth - 1)
        case ast.Tuple(elts=items) | ast.List(elts=items) | ast.Set(elts=items) if depth:
            return all(_is_constant(item, depth - 1) for item in items)
    return isinstance(node, ast.Constant)


def _is_pythons(callee: ast.expr) -> bool:
    module = getattr(getattr(callee, "value", None), "id", None)
    return module in sys.stdlib_module_names or getattr(callee, "id", "") in vars(builtins)


def _paired(hook: str, left: ast.expr, right: ast.expr, place: ast.expr) -> tuple[Any, Any]:
    both = hooked(hook, placed(ast.Slice(left, right), place))
    return both, placed(ast.UnaryOp(ast.USub(), placeholder(hook, place)), place)


def _has_many_terms(node: ast.expr) -> bool:
    for _ in range(_MAX_TERMS):
        if not isinstance(node, ast.BinOp):
            return False
        node = node.left
    return True


class _Rules:
    """A method for each class of node. It wraps the node's parts, which are still as written."""

    def __init__(self, imported: Collection[str], sure_numbers: set[ast.AST]) -> None:
        self._imported, self._numbers = imported, sure_numbers
        self._updated: set[ast.expr] = set()

    def _is_number(self, node: ast.expr) -> bool:
        """A number leaves an operation with a stand-in to the stand-in, and only repeats a list."""
        return node in self._numbers or numbers.is_literal(node)

    def _is_sure(self, node: ast.expr) -> bool:
        return node in self._numbers or _is_constant(node)

    def _checked(self, hook: str, node: ast.expr) -> ast.expr:
        return node if self._is_sure(node) or isinstance(node, ast.Starred) else hooked(hook, node)

    def _known(self, node: ast.expr, hook: str = "known") -> ast.expr:
        return node if isinstance(node, _NEVER_FUTURES) else self._checked(hook, node)

    def _known_index(self, node: ast.expr) -> ast.expr:
        if isinstance(node, ast.Tuple | ast.List):
            node.elts = [self._known_index(item) for item in node.elts]
        elif isinstance(node, ast.Slice):
            node.lower = node.lower and self._known(node.lower)
            node.upper = node.upper and self._known(node.upper)
        elif isinstance(node, ast.ListComp | ast.Dict | ast.DictComp):
            return self._checked("index", node)
        return self._known(node, "index")

    def Call(self, node: ast.Call) -> None:
        name = getattr(node.func, "attr", "") or getattr(node.func, "id", "")
        values = [*node.args, *(keyword.value for keyword in node.keywords)]
        if isinstance(node.func, Placeholder):
            return
        hook = "inquirer" if name in _INQUIRERS else "callee"
        # Text may be a path.
        if name != "resize" and name not in CALLED_BARE and all(map(self._is_number, values)):
            if _is_pythons(node.func):
                return
            hook = "entrant"
        if isinstance(node.func, ast.Attribute):
            self._move_to_name(node, node.func)
        node.func = hooked(hook, node.func)

    def _move_to_name(self, call: ast.Call, method: ast.Attribute) -> None:
        """The compiler puts the call of a method on the line of its name, so do the same."""
        if (
            method.lineno != method.end_lineno
            and getattr(method.value, "id", None) not in self._imported
            and not any(isinstance(argument, ast.Starred) for argument in call.args)
            and all(keyword.arg for keyword in call.keywords)
            and len(call.args) + len(call.keywords) + bool(call.keywords) < _MAX_METHOD_ARGUMENTS
        ):
            assert method.end_lineno and method.end_col_offset
            call.lineno = method.end_lineno
            call.col_offset = max(0, method.end_col_offset - len(method.attr.encode()))

    def BinOp(self, node: ast.BinOp) -> None:
        if self._is_number(node.left) or self._is_number(node.right) or _is_constant(node):
            return
        if _has_many_terms(node):
            node.right = self._checked("deep", node.right)
            return
        node.left, node.right = _paired("pair", node.left, node.right, node)

    def Assign(self, node: ast.Assign) -> None:
        """Python's error for too many values depends on their container's class."""
        if any(isinstance(target, ast.Tuple | ast.List) for target in node.targets):
            node.value = self._known(node.value)

    def AugAssign(self, node: ast.AugAssign) -> None:
        target = node.target
        self._updated.add(target)
        if self._is_number(node.value):
            return
        if isinstance(target, ast.Name):
            left = ast.copy_location(ast.Name(target.id, ast.Load()), target)
            node.value = hooked("beside", placed(ast.Slice(left, node.value), target))
        else:
            target.value = hooked("updated", target.value)

    def Compare(self, node: ast.Compare) -> None:
        if isinstance(node.ops[0], _ORDERINGS) and len(node.ops) == 1:
            if not (self._is_sure(node.left) or self._is_sure(node.comparators[0])):
                pair = _paired("compared", node.left, node.comparators[0], node)
                node.left, node.comparators[0] = pair
            elif not (_is_constant(node.left) or _is_constant(node.comparators[0])):
                node.left, node.comparators[0] = map(self._known, (node.left, *node.comparators))
            return
        node.left = self._known(node.left)
        by_identity = all(isinstance(operator, ast.Is | ast.IsNot) for operator in node.ops)
        *others, last = node.comparators
        hook = "known" if by_identity else "value"
        is_search = isinstance(node.ops[-1], ast.In | ast.NotIn)
        last = self._checked("haystack", last) if is_search else self._known(last, hook)
        node.comparators = [*(self._known(item, hook) for item in others), last]

    def Subscript(self, node: ast.Subscript) -> None:
        if isinstance(node.value, Placeholder):
            return
        node.slice = self._known_index(node.slice)
        self.Attribute(node)

    def Attribute(self, node: ast.Attribute | ast.Subscript) -> None:
        if isinstance(node.ctx, ast.Store) and node not in self._updated:
            node.value = hooked("target", node.value)

    def Set(self, node: ast.Set) -> None:
        node.elts = list(map(self._known_index, node.elts))

    def SetComp(self, node: ast.SetComp) -> None:
        node.elt = self._known_index(node.elt)

    def Return(self, node: ast.Return) -> None:
        node.value = node.value and self._checked("returned", node.value)

    def Lambda(self, node: ast.Lambda) -> None:
        node.body = self._checked("returned", node.body)

    def Yield(self, node: ast.Yield) -> None:
        node.value = node.value and self._checked("yielded", node.value)

    def YieldFrom(self, node: ast.YieldFrom) -> None:
        node.value = self._checked("delegated", node.value)

    def GeneratorExp(self, node: ast.GeneratorExp) -> None:
        node.elt = self._checked("yielded", node.elt)

    def ClassDef(self, node: ast.ClassDef) -> None:
        node.bases = [self._known(base) for base in node.bases]
        for keyword in node.keywords:
            keyword.value = self._known(keyword.value)

    def ExceptHandler(self, node: ast.ExceptHandler) -> None:
        node.type = node.type and self._known(node.type)

    def Match(self, node: ast.Match) -> None:
        node.subject = self._checked("deep", node.subject)

    def Assert(self, node: ast.Assert) -> None:
        node.msg = node.msg and self._checked("deep", node.msg)

    def Raise(self, node: ast.Raise) -> None:
        node.exc = node.exc and self._known(node.exc, "value")
        node.cause = node.cause and self._known(node.cause, "value")

    def Interactive(self, node: ast.Interactive) -> None:
        """A notebook shows a cell's last value by its type."""
        for statement in node.body:
            if isinstance(statement, ast.Expr):
                statement.value = self._known(statement.value)
