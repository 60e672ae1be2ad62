"""Arrays whose raw address the script keeps. No trap sees a read through that.

p = a.ctypes.data   p = addressed(a).ctypes.data
"""

import ast
import sys
import weakref
from typing import Any

from tessel.script import native
from tessel.script.future import value_of
from tessel.script.gating.path_flow import verb, words
from tessel.script.gating.syntax import calling, nodes_of

_PASSING_ON = words("data_as cast c_void_p from_address int as_array append POINTER")
_owners: "weakref.WeakValueDictionary[int, Any]" = weakref.WeakValueDictionary()


def add_hooks(tree: ast.AST) -> None:
    kept: list[ast.AST | None] = []
    for node in nodes_of(tree):
        match node:
            case ast.Assign() | ast.AnnAssign() | ast.NamedExpr() | ast.Return():
                kept.append(node.value)
            case ast.Expr(ast.Call(ast.Attribute(attr="append"), args)):
                kept += args
    for part in kept:  # The list grows as it is read.
        match part:
            case ast.Attribute(array, "ctypes" | "__array_interface__"):
                part.value = calling("addressed", array)
            case ast.Attribute(inner) | ast.Subscript(inner):
                kept.append(inner)
            case ast.ListComp(inner) | ast.DictComp(_, inner):
                kept.append(inner)
            case ast.List(parts) | ast.Tuple(parts) | ast.Dict(_, parts):
                kept += parts
            case ast.BinOp(left, ast.Add(), right):
                kept += left, right
            case ast.Call(function, args) if verb(function) in _PASSING_ON:
                kept += function, *args


def addressed(item: Any) -> Any:
    if (owner := _outermost(value_of(item))) is not None:
        _owners[id(owner)] = owner
    return item


def forget(array: object) -> None:
    """NumPy will not resize an array that has a weak reference."""
    _owners.pop(id(array), None)


def is_taken(item: object) -> bool:
    return bool(_owners) and id(_outermost(item)) in _owners


def _outermost(item: object) -> object:
    found, array = None, getattr(sys.modules.get("numpy"), "ndarray", ())
    while issubclass(native.real_type(item), array):
        found, item = item, native.array_base(item)
    return found
