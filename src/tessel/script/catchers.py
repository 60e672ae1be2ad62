"""Which statements of the user's could catch a task's exception."""

import ast

from tessel.script.gating import sources
from tessel.script.lifting.guards import tolerated_call

_NEVER_FROM_TASKS = {"KeyboardInterrupt", "GeneratorExit"}


def catching_line(file: str, line: int) -> int:
    """Return where the innermost such statement around a line begins, or 0."""
    around = (start for start, first, last in _guarded(file) if first <= line <= last)
    return max(around, default=0)


@sources.of_recent_text
def _guarded(file: str) -> list[tuple[int, int, int]]:
    nodes = [node for node in ast.walk(sources.tree_of(file)) if catches(node)]
    return [(n.lineno, n.body[0].lineno, n.body[-1].end_lineno) for n in nodes]  # type: ignore[attr-defined]


def catches(node: ast.AST) -> bool:
    """Say whether a script could go on after an exception in this statement's body."""
    if tolerated_call(node):
        return False  # If it is lifted, its task does the catching.
    if isinstance(node, ast.Try | ast.TryStar):
        return any(
            getattr(handler.type, "id", None) not in _NEVER_FROM_TASKS
            and not (isinstance(last := handler.body[-1], ast.Raise) and last.exc is None)
            for handler in node.handlers
        )
    if isinstance(node, ast.With):
        calls = [item.context_expr for item in node.items]
        names = [ast.unparse(call.func) for call in calls if isinstance(call, ast.Call)]
        return any("suppress" in name or "raises" in name.lower() for name in names)
    return False
