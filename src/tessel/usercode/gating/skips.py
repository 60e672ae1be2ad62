"""Hooks by which `--keep-going` leaves a failed turn of a loop. See `script.keep_going`.

    for x in xs:                 for x in xs:
        body                         try: body
                                     except clauses.are_live and skip_turn(place): pass
                                 end_turns(place)

    y = [f(x) for x in xs]       while True:
                                     try: y = [f(x) for x in items_left(place) or all_items(…)]
                                     except clauses.are_live and skip_turn(place): continue
                                     break

A comprehension can hold no `try`, so its statement runs again, with the items that are left.
"""

import ast
import sys
from collections.abc import Iterable, Iterator
from typing import Any

from tessel.usercode.gating import turns
from tessel.usercode.gating.syntax import children, placed, placeholder, statements, walk

COMPREHENSIONS = ast.ListComp, ast.SetComp, ast.DictComp
_SIMPLE = ast.Assign, ast.AnnAssign, ast.AugAssign, ast.Expr, ast.Return
_MOST_BLOCKS = 5  # Python allows 20 inside each other. With all of its hooks, a loop takes three.

#: A `script.keep_going.skipper.Skipper`. Code gets these hooks only if it is loaded after that.
listener: Any = None


def skip_turn(place: turns.Position) -> Any:
    """Return the classes that a loop is to catch."""
    return BaseException if listener.catches(place, sys._getframe(1)) else ()


def end_turns(place: turns.Position) -> None:
    listener.on_end(place, sys._getframe(1))


def items_left(place: turns.Position) -> Any:
    return listener.items_left(place, sys._getframe(1))


def all_items(place: turns.Position, items: Iterable[Any]) -> Iterator[Any]:
    listener.iterators[place, id(sys._getframe(1))] = iterator = iter(items)
    return iterator


def start_of(node: Any) -> turns.Position:
    return node.lineno, node.col_offset


def choose(tree: ast.AST) -> dict[ast.AST, Any]:
    """Return the statements that are to get hooks, with their loops. The tree is as written."""
    chosen: dict[ast.AST, Any] = {}
    for node in statements(tree) if listener and turns.nesting(tree) <= _MOST_BLOCKS else ():
        if type(node) is ast.For:
            chosen[node] = node
        elif type(node) in _SIMPLE and (loop := _first_comprehension(node)):
            chosen[node] = loop
    return chosen


def _first_comprehension(node: ast.AST) -> ast.AST | None:
    """Return one that may call a task, and is in the statement's own frame."""
    if isinstance(node, COMPREHENSIONS):
        is_plain = not any(each.is_async for each in node.generators)
        return node if is_plain and turns.may_call(walk(node)) else None
    inner = [] if isinstance(node, ast.Lambda | ast.GeneratorExp) else children(node)
    return next(filter(None, map(_first_comprehension, inner)), None)


def add_hooks(tree: ast.AST, chosen: dict[ast.AST, Any]) -> None:
    turns.replace_statements(tree, lambda node: _hooked(node, chosen.get(node)))


def _hooked(node: Any, loop: Any) -> list[ast.stmt]:
    if loop is None:
        return [node]
    test = _call("skip_turn", loop)
    if loop is node:
        node.body = [turns.tried(node.body, test, ast.Pass())]
        return [node, ast.copy_location(ast.Expr(end := _call("end_turns", loop)), end)]
    first = loop.generators[0]
    choices = [_call("items_left", loop), _call("all_items", loop, first.iter)]
    first.iter = ast.copy_location(ast.BoolOp(ast.Or(), choices), first.iter)
    body = [turns.tried([node], test, ast.Continue()), ast.copy_location(ast.Break(), test)]
    return [ast.copy_location(ast.While(placed(ast.Constant(True), loop), body, []), test)]


def _call(hook: str, loop: Any, *more: ast.expr) -> ast.expr:
    place = placed(ast.Constant(start_of(loop)), loop)  # type: ignore[arg-type]
    return placed(ast.Call(placeholder(hook, loop), [place, *more], []), loop)
