"""Which statements of the user's could catch a task's exception."""

import ast
import inspect
from types import CodeType, FrameType

from tessel.script._calling import nearest, place_of
from tessel.script.gating import sources

_NEVER_FROM_TASKS = {"KeyboardInterrupt", "GeneratorExit"}


def catching_line(file: str, line: int, *, managers: bool = True) -> int:
    """Return where the innermost such statement around a line begins, or 0.

    `managers` is whether the file's own context managers count.
    """
    around = (
        start
        for start, first, last, is_manager in _guarded(file)
        if first <= line <= last and (managers or not is_manager)
    )
    return max(around, default=0)


@sources.of_recent_text
def _guarded(file: str) -> list[tuple[int, int, int, bool]]:
    return [
        (node.lineno, node.body[0].lineno, node.body[-1].end_lineno or 0, _is_manager(node, file))
        for node in ast.walk(sources.tree_of(file))
        if isinstance(node, ast.With | ast.Try | ast.TryStar) and catches(node, file)
    ]


def catches(node: ast.AST, file: str) -> bool:
    """Say whether a script acts on an exception in this statement's body."""
    if any("suppress" in name or "raises" in name.lower() for name in _entered(node)):
        return True
    return _is_manager(node, file) or _has_handler(node)


def _entered(node: ast.AST) -> list[str]:
    calls = [item.context_expr for item in node.items] if isinstance(node, ast.With) else []
    return [ast.unparse(call.func) for call in calls if isinstance(call, ast.Call)]


def _is_manager(node: ast.AST, file: str) -> bool:
    return any(name.rpartition(".")[2] in _catching_managers(file) for name in _entered(node))


def _has_handler(node: ast.AST) -> bool:
    return isinstance(node, ast.Try | ast.TryStar) and any(
        getattr(handler.type, "id", None) not in _NEVER_FROM_TASKS
        and not (isinstance(first := handler.body[0], ast.Raise) and first.exc is None)
        for handler in node.handlers
    )


@sources.of_recent_text
def _catching_managers(file: str) -> set[str]:
    """Return the names of a file's own context managers that may swallow an exception."""
    names = set()
    for node in ast.walk(sources.tree_of(file)):
        if isinstance(node, ast.FunctionDef) and node.decorator_list:
            guarded = (each for t in ast.walk(node) if _has_handler(t) for each in ast.walk(t))
            if any(isinstance(each, ast.Yield) for each in guarded):
                names.add(node.name)
        elif isinstance(node, ast.ClassDef):
            exits = (each for each in node.body if getattr(each, "name", "") == "__exit__")
            results = (r.value for e in exits for r in ast.walk(e) if isinstance(r, ast.Return))
            if any(value and getattr(value, "value", True) for value in results):
                names.add(node.name)
    return names


def has_reached_handler(error: BaseException) -> bool:
    """Say whether an exception has got as far as a `try` of the user's, and no further.

    One that Python or a library has swallowed has not. A context manager does not count: the call
    may have been made before it, and one that is made under it waits.
    """
    last = error.__traceback__
    if last is None or last.tb_frame.f_code.co_flags & inspect.CO_GENERATOR:  # `@contextmanager`.
        return False
    file, line = last.tb_frame.f_code.co_filename, last.tb_lineno
    return sources.is_users(file) and bool(catching_line(file, line, managers=False))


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
