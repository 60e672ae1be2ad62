"""Which statements of the user's could catch a task's exception."""

import ast
from types import CodeType, FrameType

from tessel.script._calling import nearest, place_of
from tessel.script.gating import sources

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


class Stacks:
    """Remembers the places that calls are made from."""

    def __init__(self) -> None:
        # By `place_of`, which holds while the code is alive. None if the frames further out decide.
        self._is_uncaught: dict[int, bool | None] = {}
        self._codes: list[CodeType] = []

    def is_uncaught(self, frame: FrameType) -> bool:
        """Say whether an exception here is sure to end the script."""
        while isinstance(answer := nearest(frame, self._is_uncaught), FrameType):
            self._codes.append(answer.f_code)
            self._is_uncaught[place_of(answer)] = _judge(answer)
        return bool(answer)


def _judge(frame: FrameType) -> bool | None:
    """A library's frame may catch anything, and so may code whose text is unknown."""
    file = frame.f_code.co_filename
    if not sources.is_users(file) or not sources.tree_of(file).body:
        return False
    if catching_line(file, frame.f_lineno) or _answers_python(frame.f_code):
        return False
    is_top = frame.f_code.co_name == "<module>" and frame.f_globals.get("__name__") == "__main__"
    return is_top or None


def _answers_python(code: CodeType) -> bool:
    """`hasattr` and `for` catch some exceptions of properties and special methods, unseen."""
    decorators = getattr(sources.definition_of(code), "decorator_list", [])
    is_special = code.co_name.startswith("__") and code.co_name not in ("__init__", "__call__")
    return is_special or any("property" in ast.unparse(each) for each in decorators)
