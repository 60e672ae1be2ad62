"""A hook before each `with`, and each `try` that has a `finally`.

Nothing else in a frame tells one turn's block from the next one's. See `paths.cleanups`.
Another begins each `__del__`, which must not run in the middle of one of Tessel's steps.
"""

import ast
import gc
from collections.abc import Callable, Iterator
from types import CodeType, FrameType
from typing import Any

from tessel.cpython._calling import calling_frame
from tessel.usercode.gating.syntax import placed, placeholder, statements

#: Told the frame that is about to enter a block.
listeners: list[Callable[[FrameType], None]] = []
#: Given an object and the frame of its `__del__`, one may say that it will run that later.
finalizer_gates: list[Callable[[Any, FrameType], bool]] = []


def add_hooks(tree: ast.AST) -> None:
    for node in statements(tree):
        for name in "body", "orelse", "finalbody":
            if type(body := getattr(node, name, None)) is list:
                body[:] = _with_hooks(body)
        match node:
            case ast.FunctionDef("__del__", ast.arguments([], [ast.arg(name)]), body):
                start = int(ast.get_docstring(node) is not None)
                body[start:start] = [_return_if_put_off(name, each) for each in body[start:][:1]]


def _return_if_put_off(name: str, place: Any) -> ast.stmt:
    instance = placed(ast.Name(name, ast.Load()), place)
    test = placed(ast.Call(placeholder("is_put_off", place), [instance], []), place)
    return ast.copy_location(ast.If(test, [ast.copy_location(ast.Return(), test)], []), test)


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


def is_put_off(
    instance: object,
    gates: list[Callable[[Any, FrameType], bool]] = finalizer_gates,
    caller: Any = calling_frame,
    is_collected: Any = gc.is_finalized,  # Only the collector marks it so beforehand.
) -> bool:
    return bool(gates and is_collected(instance) and gates[0](instance, caller()))
