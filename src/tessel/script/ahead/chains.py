"""Guessing from its text that each turn of a loop needs the last one's results, or its draws.

Scouts would find that out too, but only after two turns, for which the slots run wrong calls. So an
inner loop such as a member's Newton steps counts as a chain from the start. It is tried again like
any other chain if that leaves slots idle.

The text also shows which outputs every turn clears away, so that the next one finds no older file.
"""

import ast
import math
import random
from collections.abc import Iterable

from tessel.script.ahead.habits import FEW_TURNS
from tessel.usercode.gating import sources, turns
from tessel.usercode.gating.syntax import root_name, walk

#: Methods of `random`'s and NumPy's generators. `np.power` and the like are left out.
_DRAWS = {name for name in random.__all__ if name.islower()} | {
    *("integers", "normal", "standard_normal", "lognormal", "multivariate_normal", "permutation"),
    *("rand", "randn", "poisson", "binomial", "exponential", "dirichlet", "spawn"),
}
_CLEARS = {"rename", "replace", "move", "remove", "unlink"}


def seems_chained(file: str, loop: turns.Loop) -> bool:
    return loop.start in _chained_loops(file)


def draws_late(file: str, loop: turns.Loop) -> bool:
    return loop.start in _drawing_loops(file)


def names_cleared(file: str, loop: turns.Loop) -> set[str]:
    return _clearing_loops(file).get(loop.start, set())


@sources.of_recent_text
def _clearing_loops(file: str) -> dict[turns.Position, set[str]]:
    return find_cleared(sources.tree_of(file))


@sources.of_recent_text
def _drawing_loops(file: str) -> set[turns.Position]:
    return find_draws(sources.tree_of(file))


@sources.of_recent_text
def _chained_loops(file: str) -> set[turns.Position]:
    return find(sources.tree_of(file))


def find(tree: ast.AST) -> set[turns.Position]:
    """Return the loops whose first call gets a variable that hangs on the last turn's results.

    Retries count too: short loops that a result can end, whose later turns are seldom wanted.
    """
    tasks = _tasks_in(tree)
    sizes = _constant_sizes(tree)
    return {
        _start(loop)
        for loop in _loops_in(tree)
        if _Flow(tasks).is_chain(loop) or _is_retry(loop, tasks, sizes)
    }


def find_draws(tree: ast.AST) -> set[turns.Position]:
    """Return the loops whose turns draw from one generator after their first call's line."""
    tasks, found = _tasks_in(tree), set()
    for loop in _loops_in(tree):
        calls = [part for part in walk(loop) if type(part) is ast.Call]
        first = _end_of_first_call(loop, tasks)
        own = _names(walk(loop), ast.Store)
        if any(
            c.lineno > first and _callee(c) in _DRAWS and root_name(c.func) not in own
            for c in calls
        ):
            found.add(_start(loop))
    return found


def find_cleared(tree: ast.AST) -> dict[turns.Position, set[str]]:
    """Return for each loop the spelled-out names of files that every turn renames or removes."""
    pairs = ((t, n.value) for n in walk(tree) if type(n) is ast.Assign for t in n.targets)
    values = {target.id: value for target, value in pairs if type(target) is ast.Name}
    found: dict[turns.Position, set[str]] = {}
    for loop in _loops_in(tree):
        for call in (line.value for line in loop.body if type(line) is ast.Expr):
            if type(call) is ast.Call and _callee(call) in _CLEARS:
                is_method = root_name(call.func) not in ("os", "shutil", _callee(call))
                for path in [getattr(call.func, "value", call)] if is_method else call.args[:1]:
                    parts = walk(values.get(path.id, path) if type(path) is ast.Name else path)
                    texts = (each.value for each in parts if type(each) is ast.Constant)
                    names = {str(text).rpartition("/")[2] for text in texts}
                    found.setdefault(_start(loop), set()).update(names)
    return found


def _constant_sizes(tree: ast.AST) -> dict[str, float]:
    """Return each name's largest whole number or count of items. Infinity stands for unknown."""
    pairs = [
        (t, node.value) for node in walk(tree) if type(node) is ast.Assign for t in node.targets
    ]
    sizes: dict[str, float] = {}
    for target, value in pairs:
        if type(target) is ast.Name:
            sizes[target.id] = max(sizes.get(target.id, 0), _size(value, sizes))
        elif type(target) is ast.Tuple and type(value) is ast.Tuple:
            pairs += zip(target.elts, value.elts, strict=False)
    return sizes


def _size(node: ast.AST, sizes: dict[str, float]) -> float:
    match node:
        case ast.Constant(int(number)):
            return number
        case ast.Name(name):
            return sizes.get(name, math.inf)
        case ast.Tuple(items) | ast.List(items) if items and ast.Starred not in map(type, items):
            return len(items)
        case ast.BinOp(left, ast.Add(), right):
            return _size(left, sizes) + _size(right, sizes)
        case ast.Call(ast.Name("range"), [end] | [_, end]) | ast.Call(
            ast.Name("enumerate"), [end, *_]
        ):
            return _size(end, sizes)
    return math.inf


def _is_retry(loop: ast.For | ast.While, tasks: set[str], sizes: dict[str, float]) -> bool:
    """A result may come in a file, so any way out after the first call counts."""
    if type(loop) is not ast.For or _size(loop.iter, sizes) > FEW_TURNS:
        return False
    inner = [part for each in _loops_in(loop) if each is not loop for part in walk(each)]
    exits = (
        n for n in walk(loop) if type(n) is ast.Return or (type(n) is ast.Break and n not in inner)
    )
    return any(each.lineno > _end_of_first_call(loop, tasks) for each in exits)


def _end_of_first_call(loop: ast.stmt, tasks: set[str]) -> float:
    calls = (part for part in walk(loop) if type(part) is ast.Call and _callee(part) in tasks)
    return min((call.end_lineno or 0 for call in calls), default=math.inf)


def _loops_in(tree: ast.AST) -> list[ast.For | ast.While]:
    return [node for node in walk(tree) if isinstance(node, ast.For | ast.While)]


def _start(loop: ast.stmt) -> turns.Position:
    return loop.lineno, loop.col_offset


def _tasks_in(tree: ast.AST) -> set[str]:
    """Return the names of the tasks, and of the functions that lead to one."""
    functions = [node for node in walk(tree) if type(node) is ast.FunctionDef]
    names = {f.name for f in functions if any("task" in ast.unparse(d) for d in f.decorator_list)}
    callees = [(each.name, set(map(_callee, walk(each)))) for each in functions]
    while more := {name for name, called in callees if called & names} - names:
        names |= more
    return names


def _callee(node: ast.AST) -> str:
    function = node.func if type(node) is ast.Call else None
    return getattr(function, "id", None) or getattr(function, "attr", "")


def _names(nodes: Iterable[ast.AST], use: type[ast.expr_context]) -> set[str]:
    return {node.id for node in nodes if type(node) is ast.Name and type(node.ctx) is use}


class _Flow:
    """Follows results through plain variables. An item, `states[m]`, may be a member's own."""

    def __init__(self, tasks: set[str]) -> None:
        self._tasks, self._results = tasks, set[str]()
        self._first_needs_result: bool | None = None

    def is_chain(self, loop: ast.For | ast.While) -> bool:
        for _ in range(2):
            self._first_needs_result = None
            self._results -= _names(walk(getattr(loop, "target", ast.Pass())), ast.Store)
            self._follow(loop.body, is_decided=False, is_sure=True)
        return bool(self._first_needs_result)

    def _follow(self, body: list[ast.stmt], *, is_decided: bool, is_sure: bool) -> None:
        """Results decide whether it runs if `is_decided`, and each turn runs it if `is_sure`."""
        for node in body:
            if isinstance(node, ast.Try):
                self._follow(node.body, is_decided=is_decided, is_sure=is_sure)
                rest = [line for each in node.handlers for line in each.body] + node.orelse
                self._follow(rest, is_decided=is_decided or self._calls_in(node), is_sure=False)
            elif isinstance(node, ast.With):
                self._follow(node.body, is_decided=is_decided, is_sure=is_sure)
            elif isinstance(node, ast.If | ast.While | ast.For):
                head = node.iter if isinstance(node, ast.For) else node.test
                is_result = self._take(head, is_decided=is_decided, is_sure=False)
                self._results -= _names(walk(getattr(node, "target", ast.Pass())), ast.Store)
                is_run = is_sure and isinstance(node, ast.For)
                self._follow(node.body, is_decided=is_result, is_sure=is_run)
                self._follow(node.orelse, is_decided=is_result, is_sure=False)
            elif not isinstance(node, ast.FunctionDef | ast.ClassDef):
                is_replaced = is_sure and not isinstance(node, ast.AugAssign)
                self._take(node, is_decided=is_decided, is_sure=is_replaced)

    def _take(self, node: ast.AST, *, is_decided: bool, is_sure: bool) -> bool:
        """Note what a statement or a test binds. Return whether that hangs on results."""
        parts = walk(node)
        calls = [part for part in parts if _callee(part) in self._tasks]
        if calls and self._first_needs_result is None:
            given = _names([part for call in calls for part in walk(call)], ast.Load)
            self._first_needs_result = bool(given & self._results)
        is_result = bool(is_decided or calls or _names(parts, ast.Load) & self._results)
        own = [n for part in parts if type(part) is ast.comprehension for n in walk(part.target)]
        bound = _names(parts, ast.Store) - _names(own, ast.Store)
        if is_result:
            self._results |= bound
        elif is_sure:
            self._results -= bound
        return is_result

    def _calls_in(self, node: ast.AST) -> bool:
        return any(_callee(part) in self._tasks for part in walk(node))
