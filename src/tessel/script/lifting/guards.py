"""Finding `if os.path.exists(path): os.remove(path)` and its like.

The script need not know the answer: the test can go into the task that does the operation.
"""

import ast
import functools
import itertools
from types import FrameType, ModuleType
from typing import Any, NamedTuple

from tessel.script.gating import sources
from tessel.script.lifting.path_table import ROWS, Deed

_SIMPLE = (ast.Name, ast.Constant, ast.Attribute, ast.Subscript, ast.BinOp, ast.JoinedStr)
_SIMPLE_PARTS = (*_SIMPLE, ast.FormattedValue, ast.operator, ast.expr_context, ast.keyword)
_JOINING = {"os.path.join", "Path", "str"}
_GUARDED = set(Deed) - {Deed.TEST, Deed.MEASURE, Deed.OPEN, Deed.OVERWRITE}
#: For an exception, the operations that raise it only if their path is missing, or only if not.
_TOLERATED = {
    "FileNotFoundError": ("os.remove", "os.unlink", "shutil.rmtree", ".unlink"),
    "FileExistsError": ("os.mkdir", "os.makedirs"),
}


class Guard(NamedTuple):
    expected: bool  #: The result of the test that leads to the operation.
    module: str | None  #: The name of the operation's module, or None for a method of the path.
    function: str


def expected_at(frame: FrameType, path: Any) -> bool | None:
    """If the frame is at such a test of `path`, return the answer that leads to its operation."""
    code = frame.f_code
    _, line, _, column = next(itertools.islice(code.co_positions(), frame.f_lasti // 2, None))
    if (guard := _guards(code.co_filename).get((line, column))) is None:
        return None
    owner = type(path) if guard.module is None else frame.f_globals.get(guard.module)
    if guard.module and (type(owner) is not ModuleType or guard.module in code.co_varnames):
        return None
    row = ROWS.get(id(getattr(owner, guard.function, None)))
    return guard.expected if row and row.deed in _GUARDED else None


def tolerated_call(node: ast.AST) -> ast.Call | None:
    """Return the call in `try: os.remove(path)` and its like, if the exception is only ignored."""
    match node:
        case (
            ast.Try(
                body=[ast.Expr(ast.Call() as call)],
                handlers=[ast.ExceptHandler(type=ast.Name(id=error), body=[ast.Pass()])],
                orelse=[],
            )
            | ast.With(
                items=[
                    ast.withitem(
                        ast.Call(
                            func=ast.Name(id="suppress") | ast.Attribute(attr="suppress"),
                            args=[ast.Name(id=error)],
                        )
                    )
                ],
                body=[ast.Expr(ast.Call() as call)],
            )
        ):
            is_known = ast.unparse(call.func).endswith(_TOLERATED.get(error, ()))
            is_simple = all(map(_is_simple, (call.func, *call.args, *call.keywords)))
            return call if is_known and is_simple else None
    return None


def is_tolerated(frame: FrameType) -> bool:
    return frame.f_lineno in _tolerated_lines(frame.f_code.co_filename)


@functools.lru_cache(maxsize=64)
def _tolerated_lines(file: str) -> set[int]:
    calls = map(tolerated_call, ast.walk(sources.tree_of(file))) if sources.is_users(file) else ()
    return {n for call in calls if call for n in range(call.lineno, (call.end_lineno or 0) + 1)}


@functools.lru_cache(maxsize=64)
def _guards(file: str) -> dict[tuple[int | None, int | None], Guard]:
    """By the end of the test."""
    found: dict[tuple[int | None, int | None], Guard] = {}
    for node in ast.walk(sources.tree_of(file)) if sources.is_users(file) else ():
        match node:
            case ast.If(test=test, body=[ast.Expr(ast.Call() as call)], orelse=[]):
                is_denied = isinstance(test, ast.UnaryOp) and isinstance(test.op, ast.Not)
                test = test.operand if isinstance(test, ast.UnaryOp) and is_denied else test
                if isinstance(test, ast.Call) and (guard := _guard(test, call, not is_denied)):
                    found[test.end_lineno, test.end_col_offset] = guard
    return found


def _guard(test: ast.Call, call: ast.Call, expected: bool) -> Guard | None:
    subject = test.args[0] if test.args else getattr(test.func, "value", None)
    if subject is None or test.keywords or not isinstance(call.func, ast.Attribute):
        return None
    owner, text = call.func.value, ast.dump(subject)
    if not all(map(_is_simple, (owner, *call.args, *call.keywords))):
        return None
    if ast.dump(owner) == text:
        return Guard(expected, None, call.func.attr)
    if isinstance(owner, ast.Name) and text in map(ast.dump, call.args):
        return Guard(expected, owner.id, call.func.attr)
    return None


def _is_simple(node: ast.AST) -> bool:
    """Whether it can be evaluated even though, line by line, it might not have been."""
    return all(
        isinstance(part, _SIMPLE_PARTS)
        or (isinstance(part, ast.Call) and ast.unparse(part.func) in _JOINING)
        for part in ast.walk(node)
    )
