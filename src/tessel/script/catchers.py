"""Which statements of the user's could catch a task's exception."""

import ast
import inspect
import re
from types import CodeType, FrameType

from tessel.script._calling import nearest, place_of
from tessel.script.gating import sources
from tessel.script.gating.syntax import statements

_NEVER_FROM_TASKS = {"KeyboardInterrupt", "GeneratorExit"}
#: What libraries call their context managers and decorators that act on an exception.
_CATCHER = re.compile(r"suppress|raises|retry|^backoff\.|\bon_exception$|\.catch$", re.IGNORECASE)


def catching_line(file: str, line: int, *, managers: bool = True) -> int:
    """Return where the innermost such statement around a line begins, or 0.

    `managers` is whether the user's own context managers count.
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
    if any(map(_CATCHER.search, _entered(node, file))):
        return True
    return _is_manager(node, file) or _has_handler(node)


def _entered(node: ast.AST, file: str) -> list[str]:
    """Return the names of what made a statement's context managers or decorators."""
    if isinstance(node, ast.With):
        parts = [item.context_expr for item in node.items]
    else:
        parts = node.decorator_list if isinstance(node, ast.FunctionDef) else []
    names = [ast.unparse(part.func if isinstance(part, ast.Call) else part) for part in parts]
    return [*names, *(maker for name in names for maker in _makers(file).get(name, ()))]


@sources.of_recent_text
def _makers(file: str) -> dict[str, list[str]]:
    """Return, for each variable, the functions whose results it is set to."""
    makers: dict[str, list[str]] = {}
    for node in statements(sources.tree_of(file)):
        match node:
            case ast.Assign([ast.Name(name)], ast.Call(maker)) | ast.For(
                ast.Name(name), ast.Call(maker)
            ):
                makers.setdefault(name, []).append(ast.unparse(maker))
    return makers


def _is_manager(node: ast.AST, file: str) -> bool:
    return any(name.rpartition(".")[2] in _managers_for(file) for name in _entered(node, file))


def _managers_for(file: str) -> set[str]:
    """Return a file's own such managers, and those of the user's other files that it may import."""
    others = {name for other in [*sources.texts] for name in _exported_managers(other)}
    return _catching_managers(file) | (others and others - _defined_in(file))


@sources.of_text
def _exported_managers(file: str) -> set[str]:
    """Leave out methods, whose names say too little, and those that only report an exception."""
    names = _catching_managers(file)
    return {
        node.name
        for node in (sources.tree_of(file).body if names else ())
        if isinstance(node, ast.FunctionDef | ast.ClassDef) and node.name in names
        if isinstance(node, ast.ClassDef) or any(map(_may_go_on, ast.walk(node)))
    }


def _may_go_on(node: ast.AST) -> bool:
    if not isinstance(node, ast.ExceptHandler):
        return False
    returns = any(isinstance(part, ast.Return) for part in ast.walk(node))
    return returns or not isinstance(node.body[-1], ast.Raise)


def _defined_in(file: str) -> set[str]:
    nodes = statements(sources.tree_of(file))
    return {node.name for node in nodes if isinstance(node, ast.FunctionDef | ast.ClassDef)}


def _has_handler(node: ast.AST) -> bool:
    return isinstance(node, ast.Try | ast.TryStar) and any(
        getattr(handler.type, "id", None) not in _NEVER_FROM_TASKS
        and not (isinstance(first := handler.body[0], ast.Raise) and first.exc is None)
        for handler in node.handlers
    )


@sources.of_text
def _catching_managers(file: str) -> set[str]:
    """Return the names of a file's own context managers that may swallow an exception."""
    names = set()
    has_any = any(word in sources.text_of(file) for word in ("yield", "__exit__"))
    for node in statements(sources.tree_of(file)) if has_any else ():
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
