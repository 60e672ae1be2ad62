"""Whether a task that does `x += y` and returns `x` has returned its argument.

It has if `x` is an array, unless `y` takes the operator over, as a sparse matrix or a quantity with
units does. Where the script cannot tell, it goes on as if so, and a further task checks that. If
it has cause to suspect one, the line's calls wait until one has given the array back.
So a miss is refused. So is an accumulator that is returned in a way that the text does not show.
"""

import ast
import collections
import itertools
import re
import sys
from collections.abc import Mapping
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import Any

import numpy as np

from tessel.client.future import Future
from tessel.cpython import native
from tessel.usercode.gating import sources
from tessel.usercode.gating.syntax import statements, walk
from tessel.values import arrays, builtin
from tessel.values.errors import Unfit
from tessel.values.modules import is_user_module
from tessel.values.nodes import ATOMS
from tessel.values.recorder import may_take_over

_TAKING_OVER = re.compile(r"(pandas|xarray|pint|scipy\.sparse|astropy\.units)\b")
_REDUCTIONS = {"mean", "median", "sum", "prod", "min", "max", "std", "var", "count"}
#: Their operators such as `+=` change them in place, as an array's do.
CONTAINERS = {list, set, dict, collections.deque, collections.Counter, collections.defaultdict}


class Operands:
    """What a function has on the right of the operators that update one of its parameters."""

    def __init__(self, code: CodeType, parameter: str) -> None:
        function = sources.definition_of(code)
        nodes = walk(function) if function else []
        updates = [node for node in nodes if isinstance(node, ast.AugAssign)]
        unvisited = [node.value for node in updates if getattr(node.target, "id", 0) == parameter]
        names = (node for node in nodes if isinstance(node, ast.Name))
        assigned = {node.id for node in names if isinstance(node.ctx, ast.Store)} - {parameter}
        self._reduced: set[str] = set()  # Those that are used as in `series.mean()`.
        self._whole: set[str] = set()  # Those that are used in any other way.
        self.parameter, self._has_others = parameter, False
        self.sources = _sources(nodes, unvisited)  #: Also by way of variables; with attributes.
        while unvisited:
            match unvisited.pop():
                case ast.BinOp(left, operator, right) if not isinstance(operator, ast.MatMult):
                    unvisited += left, right
                case ast.UnaryOp(operand=operand):
                    unvisited.append(operand)
                case ast.Name(name) if name not in assigned:
                    self._whole.add(name)
                case ast.Call(ast.Attribute(ast.Name(name), method), [], []) if (
                    method in _REDUCTIONS and name not in assigned
                ):
                    self._has_others = True
                    self._reduced.add(name)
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
        #: Parameters and globals that the operands come from.
        self.names = self._whole | self._reduced

    def keep_the_array(self, values: Mapping[str, Any]) -> bool | None:
        """Return True if they surely do, False if they are likely not to, and otherwise None."""
        numbers = {name for name in self._reduced if _reduces_to_number(values.get(name))}
        names = self._whole | (self._reduced - numbers)
        classes = {native.real_type(values.get(name, self)) for name in names}
        unusual = [
            cls
            for cls in classes
            if not (cls in ATOMS or cls is np.ndarray or issubclass(cls, np.generic))
        ]
        if any(may_take_over(cls) for cls in unusual if cls is not Future):
            return False
        return None if unusual or self._has_others else True


def _reduces_to_number(value: Any) -> bool:
    is_series = type(value) is getattr(sys.modules.get("pandas"), "Series", None)
    return is_series and isinstance(value.dtype, np.dtype) and value.dtype.kind in "biufc"


def _sources(nodes: list[ast.AST], operands: list[ast.expr]) -> set[str]:
    values: dict[str, list[ast.expr]] = collections.defaultdict(list)
    for node in nodes:
        for target in node.targets if isinstance(node, ast.Assign) else ():
            values[getattr(target, "id", "")].append(node.value)  # type: ignore[attr-defined]
    found, parts = set[str](), operands[:]
    for part in parts:  # The list grows as it is read.
        match part:
            case ast.Attribute(attr="values" | "to_numpy" | "toarray" | "magnitude" | "item"):
                pass
            case ast.Call(ast.Name("float" | "int" | "len")):
                pass
            case ast.Name(name):
                parts += values.pop(name, [])
                found.add(name)
            case _:
                found.add(getattr(part, "attr", ""))
                parts += (each for each in ast.iter_child_nodes(part) if isinstance(each, ast.expr))
    return found


def leads_to_taking_over(names: set[str], values: Mapping[str, Any]) -> bool:
    """Say whether one of these names is of a library whose objects take operators over.

    A function of the user's stands for the names in what it returns.
    """
    found = [(values[name], names) for name in names if name in values]
    for value, names in found:  # The list grows as it is read.
        cls = native.real_type(value)
        if cls is FunctionType or (cls is ModuleType and is_user_module(value)):
            inner = names if cls is ModuleType else _names_in_result(value.__code__)
            scope = vars(value) if cls is ModuleType else value.__globals__
            more = (scope[name] for name in inner if name in scope)
            found += [(new, inner) for new in more if not any(new is old for old, _ in found)]
        if cls is ModuleType:
            homes = [value.__name__, *(f"{value.__name__}.{name}" for name in names)]
        else:
            homes = [(value if cls is FunctionType or issubclass(cls, type) else cls).__module__]
        if any(_TAKING_OVER.match(str(home)) for home in homes):
            return True
    return False


def may_return_one_that_takes_over(function: Any) -> bool:
    return type(function) is FunctionType and leads_to_taking_over(
        _names_in_result(function.__code__), function.__globals__
    )


@sources.of_text
def _names_in_result(code: CodeType) -> set[str]:
    nodes = walk(definition) if (definition := sources.definition_of(code)) else []
    return _sources(nodes, [n.value for n in nodes if isinstance(n, ast.Return) and n.value])


def is_named_in_result(code: CodeType, parameter: str) -> bool:
    """Say whether a function may return a parameter, by itself or among other things."""
    function = sources.definition_of(code)
    parts = (
        [node.value for node in walk(function) if isinstance(node, ast.Return)] if function else []
    )
    for part in parts:  # The list grows as it is read.
        match part:
            case ast.Tuple(items) | ast.List(items) | ast.Dict(_, items):
                parts += items
            case ast.IfExp(_, first, second):
                parts += first, second
    return any(isinstance(part, ast.Name) and part.id == parameter for part in parts)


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


def is_built_in(function: Any) -> bool:
    """Say whether a task is one of Tessel's to which it is all one if two objects are copies."""
    home = getattr(function, "__module__", None)  # A worker may have only a copy of the function.
    return function is None or home in {__name__, *(each.__module__ for each in builtin.PURE)}


def require_kept(result: Any, array: np.ndarray[Any, Any], task: str, parameter: str) -> None:
    """The task that checks."""
    if type(result) is not np.ndarray or _contents(result) != _contents(array):
        raise Unfit(
            f"{task} returns `{parameter}`, but an operator such as += has made that a new"
            f" {type(result).__name__}, which is not the argument. Write `{parameter} ="
            f" {parameter} + ...` for a new object, or `{parameter}[...] += ...` to change it"
        )


def _contents(array: np.ndarray[Any, Any]) -> object:
    items = None if array.dtype.hasobject or array.dtype.names else arrays.content_hash(array)
    return array.shape, array.dtype, items
