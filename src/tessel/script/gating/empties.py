"""The script's `np.empty` gives zeros, so that a call which gets one is the same in every run.

np.empty(n)   cleared(np.empty(n), np.empty)
"""

import ast
import copy
import sys
from collections.abc import Collection
from typing import Any

from tessel.usercode.gating.path_flow import verb
from tessel.usercode.gating.syntax import calling, nodes_of

_MAKERS = "empty", "empty_like"


def add_hooks(tree: ast.AST, imported: Collection[str]) -> None:
    for node in nodes_of(tree):
        match node:
            case ast.Call(ast.Name(root) | ast.Attribute(ast.Name(root))) if (
                root in imported and verb(node.func) in _MAKERS
            ):
                hooked = calling("cleared", copy.copy(node), copy.deepcopy(node.func))
                vars(node).update(vars(hooked))


def cleared(array: Any, maker: object) -> Any:
    numpy = sys.modules.get("numpy")
    if numpy is None or not any(maker is getattr(numpy, name) for name in _MAKERS):
        return array
    if type(array) is not numpy.ndarray or array.dtype.kind not in "biufc":
        return array
    if array.flags.forc:  # This takes no memory until it is written.
        return numpy.zeros(array.shape, array.dtype, "F" if array.flags.fnc else "C")
    array[...] = 0
    return array
