"""Whether a `try` around a loop of calls can still do what it would have line by line.

Such calls do not wait, so the loop runs past one that fails. The handler then finds the variables
as the whole loop left them, which is harmless only if it does not read them. Nor can any
`try` do that with `CannotTravel`, which line by line is never raised.
"""

import ast
import sys
from collections.abc import Iterator
from types import FrameType

from tessel.script.gating import loader, sources
from tessel.script.gating.path_flow import verb, words
from tessel.script.sites import Site
from tessel.values.errors import CannotTravel

_LOOPS = (ast.For, ast.While, ast.ListComp, ast.SetComp, ast.DictComp)
_CHANGING = words("append extend insert add update setdefault pop popleft remove discard")


class TooLateToCatch(BaseException):
    """It takes the place of a task's exception, and passes the handlers for that."""


def in_place_of(error: BaseException, site: Site) -> BaseException:
    """Return what to raise for the exception of a site's call, where the script now is."""
    if complaint := _passed_over(error) or _overrun(site, error):
        cause, error = error, TooLateToCatch(complaint)
        error.__cause__ = cause
    return error


def _passed_over(error: BaseException) -> str | None:
    if isinstance(error, CannotTravel) and loader.has_script:
        for frame, statement, _, handler in _handlers(error):
            named = ast.unparse(handler.type) if handler.type else ""
            if "CannotTravel" in named or named == "TypeError":
                break
            if not isinstance(handler.body[-1], ast.Raise):
                return (
                    f"The `try` at {frame.f_code.co_filename}:{statement.lineno} would go on"
                    f" without a call that works line by line: {error}"
                )
    return None


def _overrun(site: Site, error: BaseException) -> str | None:
    for frame, statement, later, handler in _handlers(error):
        file = frame.f_code.co_filename
        changed = _changed_since_call(statement.body, site, file, frame.f_lineno)
        if names := sorted(changed.intersection(_read_after(handler, statement, later))):
            return (
                f"The `try` at {file}:{statement.lineno} cannot catch this. Its loop went on"
                f" past the call that failed, so `{names[0]}` is not as it would be line by"
                " line. Put the `try` straight around the call, inside the loop, or call"
                " tessel.sync on each result there."
            )
    return None


def _handlers(
    error: BaseException,
) -> Iterator[tuple[FrameType, ast.Try, list[ast.stmt], ast.ExceptHandler]]:
    """Yield each `try` around the running code that has a handler for this, innermost first."""
    frame: FrameType | None = sys._getframe()
    while frame is not None:
        file = frame.f_code.co_filename
        tries = _tries(file, frame.f_lineno) if sources.is_users(file) else []
        for statement, later in sorted(tries, key=lambda pair: -pair[0].lineno):
            handlers = [each for each in statement.handlers if _catches(each, error, frame)]
            if handlers:
                yield frame, statement, later, handlers[0]
        frame = frame.f_back


def _tries(file: str, line: int) -> list[tuple[ast.Try, list[ast.stmt]]]:
    """Return each `try` whose body has this line, with the statements that follow it."""
    return [(node, later) for node, later in _all_tries(file) if _holds(node.body, line)]


@sources.of_recent_text
def _all_tries(file: str) -> list[tuple[ast.Try, list[ast.stmt]]]:
    bodies = (getattr(parent, "body", None) for parent in ast.walk(sources.tree_of(file)))
    return [
        (node, block[at:])
        for block in bodies
        if isinstance(block, list)
        for at, node in enumerate(block, 1)
        if isinstance(node, ast.Try) and node.handlers
    ]


def _catches(handler: ast.ExceptHandler, error: BaseException, frame: FrameType) -> bool:
    if handler.type is None:
        return True
    own = {cls.__name__ for cls in type(error).__mro__}
    for kind in getattr(handler.type, "elts", [handler.type]):
        found = frame.f_globals.get(verb(kind))
        if verb(kind) in own or (type(found) is tuple and isinstance(error, found)):
            return True
    return False


def _holds(nodes: list[ast.stmt], line: int) -> bool:
    return nodes[0].lineno <= line <= (nodes[-1].end_lineno or 0)


def _changed_since_call(body: list[ast.stmt], site: Site, file: str, line: int) -> set[str]:
    def makes_call(node: ast.AST) -> bool:
        if not isinstance(node, ast.Call):
            return False
        is_here = site.file == file and node.lineno == site.line
        return is_here or verb(node.func) == site.code.co_name

    def has_loop_of_calls(statement: ast.stmt) -> bool:
        loops = (node for node in ast.walk(statement) if isinstance(node, _LOOPS))
        return any(makes_call(node) for loop in loops for node in ast.walk(loop))

    finished = [statement for statement in body if (statement.end_lineno or 0) < line]
    first = next((at for at, each in enumerate(finished) if has_loop_of_calls(each)), len(body))
    return {name for statement in finished[first:] for name in _changed(statement)}


def _changed(statement: ast.stmt) -> Iterator[str]:
    nodes = list(ast.walk(statement))
    targets = (node.target for node in nodes if isinstance(node, ast.comprehension))
    private = {part for target in targets for part in ast.walk(target)}
    for node in nodes:
        match node:
            case ast.Name(name, ast.Store()) if node not in private:
                yield name
            case ast.Subscript(whole, _, ast.Store()):
                yield ast.unparse(whole)
            case ast.Attribute(ctx=ast.Store()):
                yield ast.unparse(node)
            case ast.Call(ast.Attribute(whole, method)) if method in _CHANGING:
                yield ast.unparse(whole)


def _read_after(
    handler: ast.ExceptHandler, statement: ast.Try, later: list[ast.stmt]
) -> Iterator[str]:
    """Yield what is read, before it is set, by the code that is sure to follow an exception."""
    known: set[str] = set()
    steps = [*handler.body, *statement.finalbody]
    for step in steps if _leaves(handler.body[-1]) else [*steps, *later]:
        if step in later and isinstance(step, ast.If):
            break
        parts = [node for node in ast.walk(step) if isinstance(node, ast.Name | ast.Attribute)]
        known |= {ast.unparse(part) for part in parts if isinstance(part.ctx, ast.Store)}
        yield from set(map(ast.unparse, parts)) - known


def _leaves(statement: ast.stmt) -> bool:
    match statement:
        case ast.Expr(ast.Call(function)):
            return verb(function) == "exit"
    return isinstance(statement, ast.Raise | ast.Return | ast.Continue | ast.Break)
