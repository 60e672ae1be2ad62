"""Telling a handler that is a part of a loop's ordinary work from one that tidies up.

A resume discards no done results for the sake of a handler, since the next run may not come that
way. But if an edit has put a read into a handler that every run enters, each would stop there.
"""

import ast

from tessel.usercode.gating import sources
from tessel.usercode.gating.syntax import walk

_EXITS = "exit", "_exit", "quit", "abort", "kill"


def is_detour(error: BaseException) -> bool:
    """Say whether the user's `except` block has this error, and will go on with its `for` loop."""
    trace = error.__traceback__
    if trace is None or error.__context__ or not isinstance(error, Exception):
        return False
    file = trace.tb_frame.f_code.co_filename
    lines = trace.tb_lineno, trace.tb_frame.f_lineno
    return sources.is_users(file) and all(lines) and _leads_on(file, *lines)


@sources.of_text
def _leads_on(file: str, raised_at: int, now_at: int) -> bool:
    loops = (node for node in walk(sources.tree_of(file)) if isinstance(node, ast.For))
    tries = (each for loop in loops for each in loop.body if isinstance(each, ast.Try))
    return any(
        _spans(handler.body, now_at) and not any(map(_leaves, walk(handler)))
        for each in tries
        if _spans(each.body, raised_at)
        for handler in each.handlers
    )


def _spans(block: list[ast.stmt], line: int) -> bool:
    return block[0].lineno <= line <= (block[-1].end_lineno or 0)


def _leaves(node: ast.AST) -> bool:
    if isinstance(node, ast.Call):
        return ast.unparse(node.func).rpartition(".")[2] in _EXITS
    return isinstance(node, ast.Raise | ast.Return | ast.Break | ast.Assert)
