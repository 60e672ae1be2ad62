"""The text of the user's code, as it was when it was loaded, and what can be told from it."""

import ast
import functools
import linecache
import warnings
from collections.abc import Iterator
from types import CodeType

from tessel.values.modules import is_user_file

#: By file name. Notebook cells, and files that the gate never loaded, come from `linecache`.
texts: dict[str, str] = {}
_COMPUTED = (type(None), ast.Constant, ast.JoinedStr, ast.Compare, ast.UnaryOp)
_ASKING = {"exists", "lexists", "isfile", "is_file", "isdir", "is_dir"}
_REMOVING = {"remove", "unlink", "rmtree"}
_SCOPES = (ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda, ast.ClassDef)


def text_of(file: str) -> str:
    return texts.get(file) or "".join(linecache.getlines(file))


def is_users(file: str) -> bool:
    return not file.startswith("<frozen") and (file.startswith("<") or is_user_file(file))


@functools.lru_cache(maxsize=64)
def tree_of(file: str) -> ast.Module:
    """Return a file's syntax tree, which must not be changed. It is empty if there is no text."""
    try:
        with warnings.catch_warnings(action="ignore"):
            return ast.parse(text_of(file), file)
    except SyntaxError:  # The file has been edited since.
        return ast.Module([], [])


def first_line(statement: ast.stmt) -> int:
    return min(node.lineno for node in (statement, *getattr(statement, "decorator_list", ())))


def nested_code(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from nested_code(constant)


def may_return_an_argument(code: CodeType) -> bool:
    """Say whether a function has a `return` of anything but a constant or a computed value."""
    function = _definitions(code.co_filename).get((code.co_name, code.co_firstlineno))
    return function is None or any(
        isinstance(node, ast.Return) and not _is_computed(node.value)
        for node in _own_nodes(function)
    )


def _is_computed(node: ast.expr | None) -> bool:
    if isinstance(node, ast.BinOp):  # These three also join containers, and keep their items.
        joins = isinstance(node.op, ast.Add | ast.Mult | ast.BitOr)
        return not joins or (isinstance(node.op, ast.Add) and _is_computed(node.right))
    return isinstance(node, _COMPUTED)


def returned_parameter(code: CodeType, *, in_place: bool) -> str | None:
    """Return the name of the parameter that a function is sure to return, if it returns at all.

    `in_place` is whether operators such as `+=` keep the argument, as they do an array.
    """
    function = _definitions(code.co_filename).get((code.co_name, code.co_firstlineno))
    if function is None or not isinstance(last := function.body[-1], ast.Return):
        return None
    name = getattr(last.value, "id", None)
    if name not in code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]:
        return None
    updated = [node.target for node in ast.walk(function) if isinstance(node, ast.AugAssign)]
    for node in ast.walk(function):
        if in_place and node in updated:
            continue
        match node:
            case ast.Name(id=other, ctx=ast.Store() | ast.Del()) if other == name:
                return None
            case ast.alias() | ast.ExceptHandler() | ast.pattern() | ast.FunctionDef() if name in (
                getattr(node, "name", None),
                getattr(node, "asname", None),
                getattr(node, "rest", None),
            ):
                return None
    returns = [node for node in _own_nodes(function) if isinstance(node, ast.Return)]
    return name if all(getattr(node.value, "id", None) == name for node in returns) else None


def asks_if_there(code: CodeType, parameter: str) -> bool:
    """Say whether a function asks if its path exists, other than to assert or to remove it."""
    function = _definitions(code.co_filename).get((code.co_name, code.co_firstlineno))
    return function is not None and _asks(function, parameter)


def _asks(node: ast.AST, parameter: str) -> bool:
    match node:
        case ast.Assert():
            return False
        case ast.If(body=[ast.Expr(ast.Call(function))], orelse=[]) if _verb(function) in _REMOVING:
            return False
        case ast.Call(function, arguments) if _verb(function) in _ASKING:
            path = arguments[0] if arguments else getattr(function, "value", None)
            if isinstance(path, ast.Call) and len(path.args) == 1:  # Such as `Path(out)`.
                path = path.args[0]
            if getattr(path, "id", None) == parameter:
                return True
    return any(_asks(child, parameter) for child in ast.iter_child_nodes(node))


def _verb(function: ast.expr) -> str:
    return getattr(function, "attr", "") or getattr(function, "id", "")


@functools.lru_cache(maxsize=64)
def _definitions(file: str) -> dict[tuple[str, int], ast.FunctionDef]:
    if not is_users(file):
        return {}
    functions = (node for node in ast.walk(tree_of(file)) if isinstance(node, ast.FunctionDef))
    return {(function.name, first_line(function)): function for function in functions}


def _own_nodes(parent: ast.AST) -> Iterator[ast.AST]:
    for node in ast.iter_child_nodes(parent):
        yield node
        if not isinstance(node, _SCOPES):
            yield from _own_nodes(node)
