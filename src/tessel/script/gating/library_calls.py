"""Puts hooks where the user's code may be changing an installed library; see `installed.hooks`.

    library.f(a)                for_statement(library.f, library)(a)
    old = library.set_x(a)      old = for_effect(library.set_x, library)(a)
    with library.f(a):          with entering(for_block(library.f, library)(a)):
    library.f().x = a           assigning(for_value(library.f, library)(), library).x = a
    x = library.f(a)            x = for_use(library.f, library)(a)
    @library.f(a)               @decorating(for_decorator(library.f, library)(a)), in `notices`

This only says where to look. What a statement did is observed.
"""

import ast
import sys
from collections.abc import Collection, Iterator

from tessel.ambient import data
from tessel.usercode.gating.syntax import Placeholder, calling, nodes_of, placed

_FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef
_BY_NAME = {"__enter__": "entering", "__exit__": "leaving"}
_NOT_INSTALLED = {*sys.stdlib_module_names, "np", "numpy", "tessel", "sync", "task"}
_aliases_so_far: set[str] = set()


class Places:
    """Find them in a tree as it was written."""

    def __init__(self, tree: ast.AST, imported: Collection[str], *, is_whole: bool) -> None:
        """A notebook compiles each statement alone, so that none `is_whole`."""
        self._imported, nodes = imported, nodes_of(tree)
        self._aliases = set() if is_whole else _aliases_so_far
        self._calls: dict[ast.Call, tuple[str, str | None]] = {}  # With a hook and a root.
        self._targets: list[tuple[ast.Attribute | ast.Subscript, str, str | None]] = []
        self._items = [node for node in nodes if isinstance(node, ast.With)]
        self._stacked = [node for node in nodes if _enters(node)]
        self._by_name = [n for n in nodes if isinstance(n, ast.Attribute) and n.attr in _BY_NAME]
        self._given: set[str] = set()
        self._named = [pair for node in nodes for pair in _named(node)]
        self._find_aliases()
        self._find_effects(nodes, is_whole)
        self._find_blocks(nodes)
        self._find_passed(nodes)
        for node in nodes:
            for decorator in getattr(node, "decorator_list", ()):
                self._note(decorator, "for_decorator")
        self._find_uses(nodes)

    def is_for_effect(self, call: ast.Call) -> bool:
        return self._calls.get(call, ("",))[0] in ("for_effect", "for_statement")

    def is_assigned(self, node: ast.AST) -> bool:
        return any(node is target for target, hook, _ in self._targets if hook == "assigning")

    def hook_calls(self) -> None:
        """It comes last, so that the gate sees the function itself."""
        for call, (hook, root) in self._calls.items():
            while isinstance(call.func, Placeholder):  # Another hook has taken the node over.
                call = call.args[0]  # type: ignore[assignment]
            call.func = calling(hook, call.func, self._root_node(hook, root, call))

    def hook_operands(self) -> None:
        for target, hook, root in self._targets:
            target.value = calling(hook, target.value, self._root_node(hook, root, target))
        for method in self._by_name:
            method.value = calling(_BY_NAME[method.attr], method.value)
        for item in (item for node in self._items for item in node.items):
            item.context_expr = calling("entering", item.context_expr)
        for stacking in self._stacked:
            stacking.args[0] = calling("entering", stacking.args[0])  # type: ignore[attr-defined]

    def _root_node(self, hook: str, root: str | None, place: ast.expr) -> ast.expr:
        is_given = root is not None and (root in self._imported or hook.endswith("passed"))
        return placed(ast.Name(root, ast.Load()) if is_given else ast.Constant(None), place)  # type: ignore[arg-type]

    def _find_aliases(self) -> None:
        """A name may stand for a library's own object if it was got without arguments."""
        for name, value, is_entered in self._named * 2:
            calls = [node for node in chain(value) if isinstance(node, ast.Call)]
            has_arguments = any(call.args or call.keywords for call in calls if not _gets(call))
            if self._root(value) and (is_entered or not has_arguments):
                self._aliases.add(name)
                self._note(value, "for_value")

    def _find_effects(self, nodes: list[ast.AST], is_whole: bool) -> None:
        read = {n.id for n in nodes if isinstance(n, ast.Name) and isinstance(n.ctx, ast.Load)}
        unused = [node.value for node in nodes if isinstance(node, ast.Expr)]
        dropped = {*unused} if is_whole else set()  # A notebook shows a cell's last value.
        unread = {name for name, _, _ in self._named if is_whole and name.islower()} - read
        unused += [value for name, value, _ in self._named if name in unread or name == "_"]
        statements = [call for each in unused for call in _branches(each) if self._root(call)]
        callees = {ast.dump(call.func) for call in statements if isinstance(call, ast.Call)}
        for node in nodes:
            if isinstance(node, ast.Call) and self._root(node):
                name = getattr(node.func, "attr", "") or getattr(node.func, "id", "")
                if (
                    data.SETTER.fullmatch(name)
                    or name.endswith("seed")
                    or (callees and ast.dump(node.func) in callees)
                ):
                    self._note(node, "for_statement" if node in dropped else "for_effect")
        # A library may keep what it is given, and the script go on to change that.
        given = (each for call in statements for each in getattr(call, "args", ()))
        self._given = {each.id for each in given if isinstance(each, ast.Name)}
        for target in (node for node in nodes if isinstance(node, ast.Attribute | ast.Subscript)):
            if type(target.ctx) is not ast.Load and (root := self._root(target.value)):
                self._targets.append((target, "assigning", root))
                self._note(target.value, "for_value")

    def _find_blocks(self, nodes: list[ast.AST]) -> None:
        entered = [item.context_expr for node in self._items for item in node.items]
        entered += [node.args[0] for node in self._stacked]  # type: ignore[attr-defined]
        entered += [node.value for node in self._by_name]
        words = {n.id for each in entered for n in ast.walk(each) if isinstance(n, ast.Name)}
        entered += [value for name, value, _ in self._named if name in words]
        for function in (n for n in nodes if isinstance(n, _FUNCTIONS) and n.name in words):
            returns = (node for node in ast.walk(function) if isinstance(node, ast.Return))
            entered += [node.value for node in returns if node.value]
        for each in entered:
            for branch in _branches(each):
                self._note(branch, "for_block")

    def _find_passed(self, nodes: list[ast.AST]) -> None:
        names = {node.arg for node in nodes if isinstance(node, ast.arg)} - {"self", "cls"}
        loops = (node.target for node in nodes if isinstance(node, ast.For))
        names |= {n.id for target in loops for n in ast.walk(target) if isinstance(n, ast.Name)}
        names |= self._given | {name for name, value, _ in self._named if _is_partial(value)}
        for node in nodes:
            match node:
                case ast.Expr(ast.Call(function) as call) if _is_partial(function):
                    self._calls[call] = "for_passed", None
                # On several lines, a hook would change the line that the call is on.
                case ast.Expr(ast.Call(function) as call) if function.end_lineno == call.lineno:
                    if (root := _first_name(function)) in names:
                        self._calls.setdefault(call, ("for_passed", root))
                case ast.Attribute(ctx=ast.Store()) | ast.Subscript(ctx=ast.Store()):
                    has_attribute = any(isinstance(part, ast.Attribute) for part in chain(node))
                    if has_attribute and not self._root(node) and _first_name(node) in names:
                        self._targets.append((node, "assigning_passed", _first_name(node)))

    def _find_uses(self, nodes: list[ast.AST]) -> None:
        for call in (node for node in nodes if isinstance(node, ast.Call) and not _gets(node)):
            root, is_one_line = _first_name(call), call.func.end_lineno == call.lineno
            if root in self._imported and root not in _NOT_INSTALLED and is_one_line:
                self._calls.setdefault(call, ("for_use", root))

    def _note(self, node: ast.expr, hook: str) -> None:
        """A later hook takes the place of an earlier one, but for that of a mere value."""
        if root := self._root(node):
            for part in chain(node):
                if isinstance(part, ast.Call) and not _gets(part):
                    if part is node and hook != "for_value":
                        self._calls[part] = hook, root
                    else:
                        self._calls.setdefault(part, ("for_value", root))

    def _root(self, node: ast.expr) -> str | None:
        name = _first_name(node)
        return name if name in self._imported or name in self._aliases else None


def _first_name(node: ast.expr) -> str | None:
    return getattr(chain(node)[-1], "id", None)


def chain(node: ast.expr) -> list[ast.expr]:
    """Return an expression, and each that it is an attribute, an item or a call of."""
    parts = [node]
    while isinstance(node, ast.Attribute | ast.Subscript | ast.Call):
        if isinstance(node, ast.Call):
            node = node.args[0] if _gets(node) else node.func
        else:
            node = node.value
        parts.append(node)
    return parts


def _gets(call: ast.Call) -> bool:
    return getattr(call.func, "id", "") == "getattr" and len(call.args) > 1


def _is_partial(node: ast.expr) -> bool:
    return isinstance(node, ast.Call) and ast.unparse(node.func).endswith("partial")


def _enters(node: ast.AST) -> bool:
    is_call = isinstance(node, ast.Call) and getattr(node.func, "attr", "") == "enter_context"
    return is_call and len(node.args) == 1 and not isinstance(node.args[0], ast.Starred)  # type: ignore[attr-defined]


def _branches(node: ast.expr) -> list[ast.expr]:
    match node:
        case ast.IfExp(_, first, second):
            return _branches(first) + _branches(second)
        case ast.BoolOp(_, values) | ast.Tuple(values) | ast.List(values):
            return [branch for value in values for branch in _branches(value)]
        case ast.ListComp(item):
            return _branches(item)
    return [node]


def _named(node: ast.AST) -> Iterator[tuple[str, ast.expr, bool]]:
    """Yield each name that a node binds, its value, and whether that is entered first."""
    match node:
        case ast.Assign(targets, value):
            yield from ((each.id, value, False) for each in targets if isinstance(each, ast.Name))
        case ast.AnnAssign(ast.Name(name), _, ast.expr() as value):
            yield name, value, False
        case ast.withitem(value, ast.Name(name)):
            yield name, value, True
