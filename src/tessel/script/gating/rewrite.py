"""Rewrites the user's code so that futures are synced wherever a stand-in would give itself away.

Each change is a call to `script.gating.gate`, which the code knows as `__tessel__`:

    f(a, b)            finish(callee(f)(a, b))()
    a is b, x[b]       known(a) is known(b), x[known(b)]
    a + b, a.x + b     a + beside(a, b), leading(a.x) + beside_text("a.x", b)
    a == b             compared(a) == compared(b)
    a in b             known(a) in haystack(value(b))
    library.x = a      patching(library, "x").x = a
    library.x[i] = a   filling(library, "x").x[i] = a
    x[i] = a           target(x)[i] = a
    a + [b], return a  operand(a) + [b], return returned(a)
    match a:           match deep(a):

A future on the left of an operator needs nothing, since its own method runs first.
"""

import ast
import sys
from collections.abc import Collection
from types import FrameType
from typing import Any, TypeVar

from tessel.values.settings import SETTERS

NAME = "__tessel__"
#: Expressions that cannot give a future.
_NEVER_FUTURES = (
    ast.Constant
    | ast.JoinedStr
    | ast.BinOp
    | ast.UnaryOp
    | ast.Compare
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
#: Left as written: annotations may be kept as text, and patterns allow no calls.
_UNTOUCHED = {"annotation", "returns", "pattern", "type_params"}
_MAKE_LISTS = {"list", "tuple", "sorted", "len"}
_EFFECTS = ast.Call | ast.NamedExpr | ast.Await | ast.Yield | ast.YieldFrom
#: Functions of these names get at more than their arguments.
_CALLEES = {"compile": "compiling", "sort": "sorting"}
_CALLEES |= dict.fromkeys(("query", "eval", "evaluate"), "querying")
_CALLEES |= dict.fromkeys(("run_path", "run_module"), "running")
_DISPLAYS = ast.List | ast.ListComp | ast.Tuple
_ORDERINGS = ast.Eq | ast.NotEq | ast.Lt | ast.LtE | ast.Gt | ast.GtE
_CHANGING_METHODS = {"update", "setdefault", "pop", "append", "extend", "insert", "add", "remove"}
_OPTIMIZED = 1  # The flag of a function's code.
Node = TypeVar("Node", bound=ast.AST)


def through(function: str, node: ast.expr, *more: ast.expr, module: str = NAME) -> ast.expr:
    gate = ast.copy_location(ast.Name(module, ast.Load()), node)
    # Without a width of its own, the compiler does not move the call's line to the attribute's.
    method = ast.copy_location(ast.Attribute(gate, function, ast.Load()), node)
    method.end_lineno, method.end_col_offset = node.lineno, node.col_offset
    return ast.copy_location(ast.Call(method, [node, *more], []), node)


def _gated(function: str, node: ast.expr) -> ast.expr:
    return node if isinstance(node, _NEVER_FUTURES) else through(function, node)


def _gated_result(node: ast.expr) -> ast.expr:
    is_computed = isinstance(node, ast.Constant | ast.BinOp | ast.Compare | ast.JoinedStr)
    return node if is_computed else through("returned", node)


def _is_literal(node: ast.expr) -> bool:
    return all(isinstance(item, ast.Constant) for item in getattr(node, "elts", [node]))


def _gated_index(node: ast.expr) -> ast.expr:
    if isinstance(node, ast.Tuple | ast.List):
        node.elts = [_gated_index(item) for item in node.elts]
    elif isinstance(node, ast.Slice):
        node.lower = node.lower and _gated("known", node.lower)
        node.upper = node.upper and _gated("known", node.upper)
    return _gated("known", node)


def _constant(text: str, place: ast.expr) -> ast.expr:
    return ast.copy_location(ast.Constant(text), place)


def _witness(left: ast.expr) -> str:
    """Return text that can be evaluated again to tell if an operand is a list, or else "None"."""
    while isinstance(left, ast.BinOp):
        left = left.left
    is_list = isinstance(left, ast.Call) and getattr(left.func, "id", "") in _MAKE_LISTS
    if is_list or isinstance(left, ast.List | ast.ListComp | ast.Tuple):
        return "[]"
    has_effects = any(isinstance(node, _EFFECTS) for node in ast.walk(left))
    return "None" if has_effects else ast.unparse(left)


def _gated_right(witness: str, right: ast.expr) -> ast.expr:
    if isinstance(right, _DISPLAYS) or not _may_be_list(right):
        return right
    return ast.copy_location(through("beside_text", _constant(witness, right), right), right)


def _may_be_list(node: ast.expr) -> bool:
    if isinstance(node, ast.BinOp):
        joins = isinstance(node.op, ast.Add | ast.Mult)
        return joins and (_may_be_list(node.left) or _may_be_list(node.right))
    if isinstance(node, _DISPLAYS):
        return not _is_literal(node)
    return not isinstance(node, _NEVER_FUTURES)


def _gated_pair(left: ast.expr, right: ast.expr) -> tuple[ast.expr, ast.expr]:
    """Gate the operands of a comparison. A literal is no library's object."""
    if _is_literal(left) or _is_literal(right):
        return left, _gated("value", right)
    return (
        through("compared", left) if _may_be_list(left) else left,
        through("compared", right) if _may_be_list(right) else right,
    )


def _plain_resize(call: ast.Call, array: ast.expr) -> ast.expr:
    """NumPy counts the array's references, so the call itself must stay as it is written."""
    call.args = [a if isinstance(a, ast.Starred) else through("deep", a) for a in call.args]
    for keyword in call.keywords:
        keyword.value = through("deep", keyword.value)
    return ast.copy_location(ast.BoolOp(ast.Or(), [through("before_resize", array), call]), call)


def _notice_in(function: ast.expr) -> ast.expr | None:
    """Return the call of `changing` or `filling` that a dotted name has been given, if any."""
    while isinstance(function, ast.Attribute):
        function = function.value
    return function if isinstance(function, ast.Call) else None


def look_up(witness: str, frame: FrameType) -> Any:
    """Evaluate what `_witness` gave, or return None."""
    variables = frame.f_locals
    try:
        return eval(witness, frame.f_globals, variables)
    except Exception:
        return None
    finally:
        # Before 3.13 a function's variables are a copy that its frame keeps, alive.
        is_copy = frame.f_code.co_flags & _OPTIMIZED and type(variables) is dict
        if is_copy and sys.getrefcount(variables) == 3:
            variables.clear()


def imported_names(tree: ast.AST) -> set[str]:
    aliases = (node for node in ast.walk(tree) if isinstance(node, ast.alias))
    return {alias.asname or alias.name.partition(".")[0] for alias in aliases}


def root_name(node: ast.expr) -> str | None:
    """Return the first part of a dotted name."""
    while isinstance(node, ast.Attribute):
        node = node.value
    return node.id if isinstance(node, ast.Name) else None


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


class Rewriter(ast.NodeTransformer):
    def __init__(self, imported: Collection[str] = ()) -> None:
        self._imported = imported

    def generic_visit(self, node: Node) -> Node:
        if type(node).__name__ == "TypeAlias":
            return node
        table = changed_table(node)
        is_librarys = table is not None and root_name(table) in self._imported
        named = _changed_name(node) in self._imported
        for field, old in ast.iter_fields(node):
            if field in _UNTOUCHED:
                continue
            if isinstance(old, list):
                old[:] = [self.visit(item) if isinstance(item, ast.AST) else item for item in old]
            elif isinstance(old, ast.AST):
                setattr(node, field, self.visit(old))
        if table is not None and is_librarys:
            table.value = through("filling", table.value, _constant(table.attr, table))
        if named:
            node.value = through("filling_imported", node.value)  # type: ignore[attr-defined]
        if decorators := getattr(node, "decorator_list", None):
            decorators[:] = [through("decorator", decorator) for decorator in decorators]
        return node

    def visit_Constant(self, node: ast.Constant) -> ast.AST:
        return node

    def visit_Call(self, node: ast.Call) -> ast.AST:
        name = getattr(node.func, "attr", "") or getattr(node.func, "id", "")
        is_named = name == "resize" and root_name(node.func) not in (None, *self._imported)
        may_call_first = root_name(node.func) and any(
            isinstance(part, ast.Call) and part is not node for part in ast.walk(node)
        )
        self.generic_visit(node)
        notice = _notice_in(node.func) if may_call_first else None
        if is_named and isinstance(node.func, ast.Attribute):
            return _plain_resize(node, node.func.value)
        values = [*node.args, *(keyword.value for keyword in node.keywords)]
        # Text may be a path.
        if all(
            isinstance(v, ast.Constant) and not isinstance(v.value, str | bytes) for v in values
        ):
            return node
        node.func = through(_CALLEES.get(name, "callee"), node.func)
        call = ast.copy_location(ast.Call(through("finish", node), [], []), node)
        # A task among the arguments is called between the notice of a change and the change.
        return call if notice is None else through("first", call, notice)

    def visit_Compare(self, node: ast.Compare) -> ast.AST:
        self.generic_visit(node)
        by_identity = all(isinstance(operator, ast.Is | ast.IsNot) for operator in node.ops)
        if isinstance(node.ops[0], _ORDERINGS) and len(node.ops) == 1:
            node.left, node.comparators[0] = _gated_pair(node.left, node.comparators[0])
            return node
        function = "known" if by_identity else "value"
        if isinstance(node.ops[0], ast.Is | ast.IsNot | ast.In | ast.NotIn):
            node.left = _gated("known", node.left)
        node.comparators = [_gated(function, item) for item in node.comparators]
        if isinstance(node.ops[-1], ast.In | ast.NotIn) and not _is_literal(node.comparators[-1]):
            node.comparators[-1] = through("haystack", node.comparators[-1])
        return node

    def visit_BinOp(self, node: ast.BinOp) -> ast.AST:
        witness = _witness(node.left) if _may_be_list(node.right) else ""
        self.generic_visit(node)
        if isinstance(node.right, _DISPLAYS):
            node.left = through("operand", node.left)
        elif isinstance(node.left, ast.Name) and not isinstance(node.right, ast.Constant):
            again = ast.copy_location(ast.Name(node.left.id, ast.Load()), node.right)
            node.right = through("beside", again, node.right)
        elif not isinstance(node.right, ast.Constant):
            node.right = _gated_right(witness, node.right)
            if _may_be_list(node.left):
                node.left = through("leading", node.left)
        return node

    def visit_AugAssign(self, node: ast.AugAssign) -> ast.AST:
        witness = _witness(node.target)
        self.generic_visit(node)
        node.value = _gated_right(witness, node.value)
        if isinstance(node.target, ast.Subscript | ast.Attribute):
            assert isinstance(node.target.value, ast.Call)
            node.target.value = node.target.value.args[0]  # It reads too, and stores no future.
        return node

    def visit_Subscript(self, node: ast.Subscript) -> ast.AST:
        self.generic_visit(node)
        node.slice = _gated_index(node.slice)
        if isinstance(node.ctx, ast.Store):
            node.value = through("target", node.value)
        return node

    def visit_Attribute(self, node: ast.Attribute) -> ast.AST:
        is_imported = root_name(node) in self._imported
        self.generic_visit(node)
        if node.attr in SETTERS:
            node.value = through("changing", node.value)
        if is_imported and not isinstance(node.ctx, ast.Load):
            node.value = through("patching", node.value, _constant(node.attr, node))
        if isinstance(node.ctx, ast.Store):
            node.value = through("target", node.value)
        return node

    def visit_Name(self, node: ast.Name) -> ast.AST:
        is_setter = node.id in SETTERS and node.id in self._imported
        return through("changing", node) if is_setter and type(node.ctx) is ast.Load else node

    def visit_Return(self, node: ast.Return) -> ast.AST:
        self.generic_visit(node)
        node.value = node.value and _gated_result(node.value)
        return node

    def visit_Yield(self, node: ast.Yield) -> ast.AST:
        self.generic_visit(node)
        node.value = node.value and _gated_result(node.value)
        return node

    def visit_Lambda(self, node: ast.Lambda) -> ast.AST:
        self.generic_visit(node)
        node.body = _gated_result(node.body)
        return node

    def visit_ClassDef(self, node: ast.ClassDef) -> ast.AST:
        self.generic_visit(node)
        node.bases = [_gated("known", base) for base in node.bases]
        for keyword in node.keywords:
            keyword.value = _gated("known", keyword.value)
        return node

    def visit_ExceptHandler(self, node: ast.ExceptHandler) -> ast.AST:
        self.generic_visit(node)
        node.type = node.type and _gated("known", node.type)
        return node

    def visit_Match(self, node: ast.Match) -> ast.AST:
        self.generic_visit(node)
        node.subject = through("deep", node.subject)
        return node

    def visit_Raise(self, node: ast.Raise) -> ast.AST:
        self.generic_visit(node)
        node.exc = node.exc and _gated("value", node.exc)
        node.cause = node.cause and _gated("value", node.cause)
        return node


class CellRewriter(Rewriter):
    """For a notebook, which shows a cell's last value by its type."""

    def visit_Module(self, node: ast.Module) -> ast.AST:
        self._imported = {*self._imported, *imported_names(node)}
        self.generic_visit(node)
        if node.body and isinstance(last := node.body[-1], ast.Expr):
            last.value = _gated("known", last.value)
        return node
