"""A hook before each `with`, and each `try` that has a `finally`.

Nothing else in a frame tells one turn's block from the next one's. See `paths.cleanups`.
"""

import ast
from collections.abc import Callable, Iterator
from types import CodeType, FrameType
from typing import Any

from tessel.cpython._calling import calling_frame
from tessel.usercode.gating.syntax import placed, placeholder, statements

#: Told the frame that is about to enter a block.
listeners: list[Callable[[FrameType], None]] = []


def add_hooks(tree: ast.AST) -> None:
    for node in statements(tree):
        for name in "body", "orelse", "finalbody":
            if type(body := getattr(node, name, None)) is list:
                body[:] = _with_hooks(body)


def _with_hooks(body: list[Any]) -> Iterator[ast.stmt]:
    for node in body:
        is_with = isinstance(node, ast.With | ast.AsyncWith)
        if is_with or getattr(node, "finalbody", None):
            place = node.items[0].context_expr if is_with else node
            call = placed(ast.Call(placeholder("before_block", place), [], []), place)
            yield ast.copy_location(ast.Expr(call), call)
        yield node


def is_hooked(code: CodeType) -> bool:
    return any(each is before_block for each in code.co_consts)


def before_block(
    told: list[Callable[[FrameType], None]] = listeners, caller: Any = calling_frame
) -> None:
    for listener in told:  # A finalizer may outlive this module's globals.
        listener(caller())
