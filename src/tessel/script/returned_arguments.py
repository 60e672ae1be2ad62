"""Whether a task that does `x += y` and returns `x` has returned its argument.

It has if `x` is an array, unless `y` takes the operator over, as a sparse matrix or a quantity with
units does. Where the script cannot tell, it goes on as if so, and a further task checks that.
"""

import ast
import itertools
from collections.abc import Mapping
from types import CodeType, FrameType
from typing import Any

import numpy as np

from tessel.script import native
from tessel.script.future import Future
from tessel.script.gating import sources
from tessel.script.gating.syntax import statements, walk
from tessel.values import arrays
from tessel.values.errors import TaskMisuse
from tessel.values.nodes import ATOMS


class Operands:
    """What a function has on the right of the operators that update one of its parameters."""

    def __init__(self, code: CodeType, parameter: str) -> None:
        function = sources.definition_of(code)
        nodes = walk(function) if function else []
        updates = [node for node in nodes if isinstance(node, ast.AugAssign)]
        unvisited = [node.value for node in updates if getattr(node.target, "id", 0) == parameter]
        names = (node for node in nodes if isinstance(node, ast.Name))
        assigned = {node.id for node in names if isinstance(node.ctx, ast.Store)} - {parameter}
        self.names: set[str] = set()  #: Parameters and globals that the operands come from.
        self.parameter, self._has_others = parameter, False
        while unvisited:
            match unvisited.pop():
                case ast.BinOp(left, operator, right) if not isinstance(operator, ast.MatMult):
                    unvisited += left, right
                case ast.UnaryOp(operand=operand):
                    unvisited.append(operand)
                case ast.Name(name) if name not in assigned:
                    self.names.add(name)
                case ast.Attribute(attr="values" | "to_numpy"):
                    self._has_others = True
                case ast.Subscript(value=source) | ast.Attribute(value=source):
                    self._has_others = True
                    unvisited.append(source)  # A frame's column takes over as the frame would.
                case ast.Call(func, args):
                    self._has_others = True
                    unvisited += func, *args
                case other:
                    self._has_others |= not isinstance(other, ast.Constant)

    def keep_the_array(self, values: Mapping[str, Any]) -> bool | None:
        """Return True if they surely do, False if they are likely not to, and otherwise None."""
        classes = {native.real_type(values.get(name, self)) for name in self.names}
        unusual = [
            cls
            for cls in classes
            if not (cls in ATOMS or cls is np.ndarray or issubclass(cls, np.generic))
        ]
        if any(map(_may_take_over, unusual)):
            return False
        return None if unusual or self._has_others else True


def _may_take_over(cls: type) -> bool:
    usual = np.ndarray.__array_ufunc__
    if issubclass(cls, np.ndarray):
        return cls.__array_ufunc__ is not usual
    has_hooks = hasattr(cls, "__array_ufunc__") or hasattr(cls, "__array_priority__")
    return has_hooks and cls is not Future


def is_discarded(caller: FrameType, task: str) -> bool:
    """Say whether a frame is in a statement that is only a call of this task."""
    code, name = caller.f_code, task.rpartition(".")[2]
    return _is_statement(code, code.co_filename, caller.f_lasti, name)


@sources.of_text
def _is_statement(code: CodeType, file: str, offset: int, task: str) -> bool:
    _, *end = next(itertools.islice(code.co_positions(), offset // 2, None))
    return any(
        task in (getattr(call.func, "id", None), getattr(call.func, "attr", None))
        for node in statements(sources.tree_of(file))
        if isinstance(node, ast.Expr) and isinstance(call := node.value, ast.Call)
        if [call.end_lineno, call.end_col_offset] == end[::2]
    )


def require_kept(result: Any, array: np.ndarray[Any, Any], task: str, parameter: str) -> None:
    """The task that checks."""
    if type(result) is not np.ndarray or _contents(result) != _contents(array):
        raise TaskMisuse(
            f"{task} returns `{parameter}`, but an operator such as += has made that a new"
            f" {type(result).__name__}, which is not the argument. Write `{parameter} ="
            f" {parameter} + ...` for a new object, or `{parameter}[...] += ...` to change it"
        )


def _contents(array: np.ndarray[Any, Any]) -> object:
    items = None if array.dtype.hasobject or array.dtype.names else arrays.content_hash(array)
    return array.shape, array.dtype, items
